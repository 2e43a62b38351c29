package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A manifest.Reader is no snapshot of a running cluster: it lists the logs one by one, and follows merges into later segments. After
// a change of a database's leader, it can therefore have an extent from one log, and lack its predecessor from another. A scan has the same skew between shards.

// incompleteChains holds the last version of each database whose latest state has no chain.
type incompleteChains map[databaseKey]kv.Version

func (c incompleteChains) mayLack(listed entry) bool {
	lastVersion, isIncomplete := c[listed.database]
	return isIncomplete && listed.To <= lastVersion
}

// findIncompleteChains ignores the target, since the restore of any state needs the role passwords of the latest.
func (g *databaseGroup) findIncompleteChains() incompleteChains {
	lastVersions := incompleteChains{}
	for _, databases := range g.databasesByName {
		database := databases[len(databases)-1]
		if _, err := cmp.Or(database.latest, &database.chainBuilder).buildChain(); errors.Is(err, kv.ErrHistoryGap) && !database.isDeleted() {
			lastVersions[database.key] = database.lastVersion
		}
	}
	return lastVersions
}

// findDatabasesInSlice is findDatabases for the inventory of a slice, to which it adds such predecessors. They were durable before their
// successors were exported, so a second listing has them unless they are lost. The later extents of that listing may lack theirs, and are ignored.
func (c *backupContent) findDatabasesInSlice(ctx context.Context, decoded *inventory, isSelected func(name string) bool) (*databaseGroup, error) {
	group, err := c.findDatabases(decoded.visitInventory, isSelected)
	if err != nil {
		return nil, err
	}
	lastVersions := group.findIncompleteChains()
	if len(lastVersions) == 0 {
		return group, nil
	}
	var prefixes [][]byte
	for key := range lastVersions {
		prefixes = append(prefixes, keys.MakeDatabasePrefix(c.hashKey, key.name))
	}
	span := keys.Span{Start: slices.MinFunc(prefixes, bytes.Compare), End: keys.MakeSuccessor(slices.MaxFunc(prefixes, bytes.Compare))}
	later, err := c.store.loadContent(ctx, c.hashKey, span)
	if err != nil {
		return nil, err
	}
	err = later.visitManifest(ctx, span, func(_ *manifest.Slice, laterInventory *inventory) error {
		for _, listed := range laterInventory.entries {
			if lastVersions.mayLack(listed) {
				decoded.entries = append(decoded.entries, listed)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	decoded.sortEntries()
	return c.findDatabases(decoded.visitInventory, isSelected)
}

// findDatabasesByScan is findDatabasesInSlice for the directories of all objects, and the manifest of span.
func (c *backupContent) findDatabasesByScan(ctx context.Context, span keys.Span, isSelected func(name string) bool) (*databaseGroup, error) {
	objects, err := c.store.listAllObjects(ctx)
	if err != nil {
		return nil, err
	}
	source := c.makeScanSource(ctx, span, objects)
	group, err := c.findDatabases(source, isSelected)
	if err != nil {
		return nil, err
	}
	lastVersions := group.findIncompleteChains()
	if len(lastVersions) == 0 {
		return group, nil
	}
	laterObjects, err := c.store.listAllObjects(ctx)
	if err != nil {
		return nil, err
	}
	isScanned := make(map[storedObject]bool, len(objects))
	for _, object := range objects {
		isScanned[object] = true
	}
	var predecessors inventory
	_, err = c.store.visitEntries(ctx, slices.DeleteFunc(laterObjects, func(object storedObject) bool { return isScanned[object] }), func(listed entry) {
		if lastVersions.mayLack(listed) {
			predecessors.entries = append(predecessors.entries, listed)
		}
	})
	if err != nil || len(predecessors.entries) == 0 {
		return group, err
	}
	return c.findDatabases(func(visit func(*inventory)) error {
		visit(&predecessors)
		return source(visit)
	}, isSelected)
}
