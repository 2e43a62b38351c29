package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
)

// manifestSliceSize is the size of the encoded records that a reader of the manifest decodes at once.
const manifestSliceSize = 16 << 20

const missingManifestDescription = "the store has objects of a cluster that writes a manifest, but no manifest for its current identity"

// backupContent finds the databases of a cluster's backup, without that cluster.
type backupContent struct {
	store    *Store
	manifest *manifest.Reader
	hashKey  []byte
	target   position
	// scansAllObjects is set for a store without a manifest.
	scansAllObjects bool

	rollbackTimes []int64
	identityTime  int64
	recoveries    []RangeRecovery

	// The following fields grow in visitDatabases.
	lastChangeTime               int64
	corruptions, gapDescriptions []string
}

// databaseGroup holds all databases of some names.
type databaseGroup struct {
	// databasesByName has the oldest first.
	databasesByName map[string][]*storedDatabase
	source          inventorySource
	// isComplete is set if the manifest has every record of the names.
	isComplete bool
}

// loadContent can then visit the keys in spans. If hashKey is nil, it takes that of the manifest.
func (s *Store) loadContent(ctx context.Context, hashKey []byte, spans ...keys.Span) (*backupContent, error) {
	content := &backupContent{store: s, hashKey: hashKey, target: latestPosition}
	storeIDs, err := s.listCurrentStoreIDs(ctx)
	if err == nil {
		content.identityTime = getIdentityTime(slices.Min(storeIDs))
	} else if !errors.Is(err, errNoIdentity) {
		return nil, err
	}
	if content.manifest, err = manifest.OpenReader(ctx, manifestBucket{s}, storeIDs, spans...); err != nil {
		return nil, err
	} else if content.rollbackTimes, err = s.listRollbackTimes(ctx); err != nil {
		return nil, err
	} else if content.recoveries, err = s.ListRangeRecoveries(ctx); err != nil {
		return nil, err
	} else if hashKey == nil {
		content.hashKey, err = content.manifest.LoadHashKey(ctx)
	}
	content.scansAllObjects, content.lastChangeTime = content.manifest.LogCount == 0, content.manifest.LastChangeTime
	return content, err
}

func (c *backupContent) isNameInSpan(name string, spans ...keys.Span) bool {
	prefix := keys.MakeDatabasePrefix(c.hashKey, name)
	return slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains(prefix) })
}

func (c *backupContent) addGapDescription(description string) {
	if !slices.Contains(c.gapDescriptions, description) {
		c.gapDescriptions = append(c.gapDescriptions, description)
	}
}

// visitManifest visits the slices of span.
func (c *backupContent) visitManifest(ctx context.Context, span keys.Span, visit func(*manifest.Slice, *inventory) error) error {
	return c.manifest.VisitSlices(ctx, span, manifestSliceSize, func(slice *manifest.Slice) error {
		decoded, err := decodeInventory(slice)
		if err != nil {
			return err
		}
		return visit(slice, decoded)
	})
}

// visitDatabases visits each name in span once. The last group has the names for which the manifest does not suffice, and needs a scan.
func (c *backupContent) visitDatabases(ctx context.Context, span keys.Span, visit func(*databaseGroup) error) (err error) {
	scannedSpans, isScanned := []keys.Span{span}, map[string]bool{}
	if c.manifest.LogCount > 0 {
		scannedSpans = nil
		err = c.visitManifest(ctx, span, func(slice *manifest.Slice, decoded *inventory) error {
			var gapSpans []keys.Span
			for _, gap := range slice.Gaps {
				c.addGapDescription(gap.Description)
				gapSpans = append(gapSpans, gap.Spans...)
			}
			if c.scansAllObjects {
				gapSpans = []keys.Span{slice.Span}
			}
			group, err := c.findDatabasesInSlice(ctx, decoded, func(name string) bool { return !c.isNameInSpan(name, gapSpans...) })
			if err != nil {
				return err
			}
			for name, databases := range group.databasesByName {
				if c.mayPrecedeManifest(databases[len(databases)-1]) {
					isScanned[name] = true
					delete(group.databasesByName, name)
				}
			}
			scannedSpans, group.isComplete = append(scannedSpans, gapSpans...), true
			return visit(group)
		})
	}
	if err != nil || len(scannedSpans)+len(isScanned) == 0 {
		return err
	}
	group, err := c.findDatabasesByScan(ctx, span, func(name string) bool { return isScanned[name] || c.isNameInSpan(name, scannedSpans...) })
	if err != nil {
		return err
	}
	return visit(group)
}

// mayPrecedeManifest reports whether the target may be in history that a former release has uploaded, that was copied from a former store,
// or whose records were in a repaired gap.
func (c *backupContent) mayPrecedeManifest(database *storedDatabase) bool {
	if c.target == latestPosition || len(database.deletions) > 0 || database.isCreatedAfterTarget() {
		return false
	}
	_, err := database.buildChain()
	return err != nil
}

// makeScanSource returns the directories of objects, and the manifest of span.
func (c *backupContent) makeScanSource(ctx context.Context, span keys.Span, objects []storedObject) inventorySource {
	return func(visit func(*inventory)) (err error) {
		c.corruptions, err = c.store.visitEntries(ctx, objects, func(listed entry) {
			if listed.requiresManifest && c.manifest.LogCount == 0 {
				c.addGapDescription(missingManifestDescription)
			}
			c.lastChangeTime = max(c.lastChangeTime, listed.LastTime)
			visit(&inventory{entries: []entry{listed}})
		})
		if err != nil {
			return err
		}
		return c.visitManifest(ctx, span, func(_ *manifest.Slice, decoded *inventory) error {
			visit(decoded)
			return nil
		})
	}
}

// findDatabases returns those of source whose name is selected.
func (c *backupContent) findDatabases(source inventorySource, isSelected func(name string) bool) (*databaseGroup, error) {
	// A database that is not selected is nil.
	byKey := map[databaseKey]*storedDatabase{}
	getDatabase := func(key databaseKey) *storedDatabase {
		database, isKnown := byKey[key]
		if !isKnown && isSelected(key.name) {
			database = &storedDatabase{key: key, finder: rollbackFinder{storeChange: storeChange{identityTime: c.identityTime}}, chainBuilder: chainBuilder{target: c.target}}
		}
		if !isKnown {
			byKey[key] = database
		}
		return database
	}
	deletions, pendingChanges := map[string][]tombstone{}, map[databaseKey]pendingChange{}
	err := source(func(listed *inventory) {
		for _, added := range listed.entries {
			if added.IsImported() {
				continue
			} else if database := getDatabase(added.database); database != nil {
				database.addEntry(added)
				database.finder.addEntry(added, c.rollbackTimes)
			}
		}
		for key, oldest := range listed.pendingChanges {
			if database := getDatabase(key); database != nil {
				database.lastVersion, pendingChanges[key] = max(database.lastVersion, oldest.version), oldest
			}
		}
		for _, deletion := range listed.deletions {
			deletion.clusterID = c.store.clusterID
			deletions[deletion.database.name] = append(deletions[deletion.database.name], deletion)
		}
	})
	maps.DeleteFunc(byKey, func(_ databaseKey, database *storedDatabase) bool { return database == nil })
	if err == nil {
		err = discardRolledBackExtents(source, byKey)
	}
	for _, deletionsOfName := range deletions {
		for _, deletion := range deletionsOfName {
			if database := byKey[deletion.database]; database != nil {
				database.deletions = append(database.deletions, deletion)
			}
		}
	}
	group := &databaseGroup{databasesByName: make(map[string][]*storedDatabase, len(byKey)), source: source}
	for key, database := range byKey {
		database.recoveries, database.hasClusterRollback = c.recoveries, len(c.rollbackTimes) > 0
		if oldest, isPending := pendingChanges[key]; isPending && database.finder.minTime == 0 {
			database.markUnsaved(oldest, c.rollbackTimes, deletions[key.name])
		}
		databases := group.databasesByName[key.name]
		index := len(databases)
		for index > 0 && database.precedes(databases[index-1]) {
			index--
		}
		group.databasesByName[key.name] = slices.Insert(databases, index, database)
	}
	return group, err
}
