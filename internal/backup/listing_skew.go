package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A manifest.Reader is no snapshot of a running cluster: it lists the logs one by one, and follows merges into later segments. After
// a change of a database's leader, it can therefore have an extent from one log, and lack its predecessor from another.

// findDatabasesInSlice is findDatabases for the inventory of a slice, to which it adds such predecessors. They were durable before their
// successors were exported, so a second listing has them unless they are lost. The later extents of that listing may lack theirs, and are ignored.
func (c *backupContent) findDatabasesInSlice(ctx context.Context, decoded *inventory, isSelected func(name string) bool) (*databaseGroup, error) {
	group, err := c.findDatabases(decoded.visitInventory, isSelected)
	// The chain of another target is completed by a scan; see mayPrecedeManifest.
	if err != nil || c.target != latestPosition {
		return group, err
	}
	lastVersions := map[databaseKey]kv.Version{}
	var prefixes [][]byte
	for name, databases := range group.databasesByName {
		database := databases[len(databases)-1]
		if _, err := database.findChain(); errors.Is(err, kv.ErrHistoryGap) && !database.isDeleted() {
			lastVersions[database.key], prefixes = database.lastVersion, append(prefixes, keys.MakeDatabasePrefix(c.hashKey, name))
		}
	}
	if len(prefixes) == 0 {
		return group, nil
	}
	span := keys.Span{Start: slices.MinFunc(prefixes, bytes.Compare), End: keys.MakeSuccessor(slices.MaxFunc(prefixes, bytes.Compare))}
	later, err := c.store.loadContent(ctx, c.hashKey, span)
	if err != nil {
		return nil, err
	}
	err = later.visitManifest(ctx, span, func(_ *manifest.Slice, laterInventory *inventory) error {
		for _, listed := range laterInventory.entries {
			if lastVersion, isIncomplete := lastVersions[listed.database]; isIncomplete && listed.To <= lastVersion {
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
