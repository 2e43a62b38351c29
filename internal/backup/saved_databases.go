package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// ErrIncompleteBackup means that databases may be missing, deleted or outdated.
var ErrIncompleteBackup = errors.New("the backup is incomplete")

var (
	errAmbiguousDeletion = errors.New("a rollback or a forced recovery leaves in doubt whether a tombstone of this name covers the database")
	errUnconfirmedState  = errors.New("its last upload precedes a change of the store, and the cluster may have deleted or discarded that state")
)

// SavedDatabase is the latest state of a database in its own cluster's backup. If IsDeleted or Err is set, only Name, ID and
// Version are valid.
type SavedDatabase struct {
	Name      string
	ID        kv.Version
	IsDeleted bool
	Err       error
	// Version and Time are those of the last saved change. Version is zero if there is none.
	Version   kv.Version
	Time      time.Time
	Header    kv.Header
	Snapshots []kv.Snapshot
	// Extents is the part of the database's extent index that the manifest has, in order. The last one ends at Version.
	Extents []message.Extent

	store *Store
	chain []message.Extent
}

// ReadState returns the rows at d.Version.
func (d *SavedDatabase) ReadState(ctx context.Context) kv.State {
	return d.store.replayChain(ctx, d.chain, latestPosition)
}

// RestoreExtentIndex adds d.Extents to the database's index, and is idempotent. It first removes the surviving entries that overlap
// them, since findChain requires adjacent entries. The others stay: of the history that a former release or a former store has
// received, the manifest has only the chains of the snapshots and of the latest state.
func (d *SavedDatabase) RestoreExtentIndex(ctx context.Context, client *kvclient.Client) error {
	log := client.OpenChangeLog(d.Name)
	for list, hasMore := (&message.ListExtents{DatabaseID: d.ID}), true; hasMore; hasMore = list.Resume != nil {
		page, err := log.ListExtents(ctx, list)
		if err != nil {
			return err
		} else if err := log.UpdateExtents(ctx, &message.UpdateExtents{DatabaseID: d.ID, Removed: slices.DeleteFunc(page, d.isInUncoveredInterval)}); err != nil {
			return err
		}
	}
	for added := range slices.Chunk(d.Extents, maxUpdatedExtentCount) {
		if err := log.UpdateExtents(ctx, &message.UpdateExtents{DatabaseID: d.ID, Added: added}); err != nil {
			return err
		}
	}
	return nil
}

// RepairExtentIndex serves a database that continues from its surviving index, which may name objects that a compaction has since
// replaced by archives. Its checkpoints would then drop those archives from the manifest. It is idempotent.
func (d *SavedDatabase) RepairExtentIndex(ctx context.Context, client *kvclient.Client) error {
	var archived []*examinedExtent
	for _, extent := range d.Extents {
		if extent.Object.IsArchive {
			archived = append(archived, &examinedExtent{entry: entry{Extent: extent}})
		}
	}
	config, list := Config{Store: d.store, Client: client}, &message.ListExtents{DatabaseID: d.ID}
	for hasMore := len(archived) > 0; hasMore; hasMore = list.Resume != nil {
		page, err := client.OpenChangeLog(d.Name).ListExtents(ctx, list)
		if err == nil {
			_, err = config.repairIndex(ctx, databaseKey{name: d.Name, id: d.ID}, page, archived)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isInUncoveredInterval reports whether extent lies in a nonempty interval of versions below d.Version that none of d.Extents covers.
func (d *SavedDatabase) isInUncoveredInterval(extent message.Extent) bool {
	nextIndex, _ := slices.BinarySearchFunc(d.Extents, extent.To, func(saved message.Extent, version kv.Version) int { return cmp.Compare(saved.From, version) })
	var intervalStart kv.Version
	if nextIndex > 0 {
		intervalStart = d.Extents[nextIndex-1].To
	}
	return nextIndex < len(d.Extents) && intervalStart < d.Extents[nextIndex].From && intervalStart <= extent.From
}

// VisitSavedDatabases visits the last database of each name whose prefix under hashKey is in span, until visit fails. The deletions of other
// clusters do not count. If the manifest of span has a gap, it visits what it finds, and then returns ErrIncompleteBackup.
func (s *Store) VisitSavedDatabases(ctx context.Context, hashKey []byte, span keys.Span, visit func(*SavedDatabase) error) (err error) {
	run := &restoreRun{ClusterRestore: ClusterRestore{Source: s}}
	if prefix := keys.GetEnclosingDatabase(span); keys.DatabasesSpan.Contains(prefix) {
		run.Name = keys.GetDatabaseName(prefix)
	}
	if run.content, err = s.loadContent(ctx, hashKey, span); err != nil {
		return err
	} else if err := run.loadTombstones(ctx, span); err != nil {
		return err
	}
	for name, tombstones := range run.tombstones {
		run.tombstones[name] = slices.DeleteFunc(tombstones, func(found tombstone) bool {
			return found.clusterID != s.clusterID && found.clusterID != unknownClusterID
		})
	}
	err = run.content.visitDatabases(ctx, span, func(group *databaseGroup) error {
		extents, err := group.listExtents()
		for name, databases := range group.databasesByName {
			if database := databases[len(databases)-1]; err == nil {
				err = visit(run.describeDatabase(database, extents[database.key]))
			}
			delete(run.tombstones, name)
		}
		return err
	})
	// These databases were deleted before their first upload, or their extents have been collected.
	for name, tombstones := range run.tombstones {
		if index := slices.IndexFunc(tombstones, func(found tombstone) bool { return found.clusterID == s.clusterID }); index >= 0 && err == nil {
			err = visit(&SavedDatabase{Name: name, ID: tombstones[index].database.id, IsDeleted: true})
		}
	}
	if defects := slices.Concat(run.content.gapDescriptions, run.content.corruptions); err == nil && len(defects) > 0 {
		return fmt.Errorf("%w: %s", ErrIncompleteBackup, strings.Join(defects, "; "))
	}
	return err
}

func (r *restoreRun) describeDatabase(database *storedDatabase, extents []message.Extent) *SavedDatabase {
	saved := &SavedDatabase{Name: database.key.name, ID: database.key.id, store: r.Source}
	if database.lastTime != 0 && !database.isUnsaved {
		saved.Version = database.lastVersion
	}
	if judged, _ := r.judgeDeletions(database); judged > verdictContested {
		saved.IsDeleted = true
	} else if judged == verdictContested {
		saved.Err = errAmbiguousDeletion
	} else if database.isOnlyInFormerStore() && database.checkpointVersion < database.lastVersion {
		// A checkpoint shows that the cluster still had this chain after the change.
		saved.Err = errUnconfirmedState
	} else if saved.chain, saved.Err = database.findChain(); saved.Err == nil {
		last := saved.chain[len(saved.chain)-1]
		saved.Version, saved.Time, saved.Extents = last.To, time.UnixMicro(last.LastTime).UTC(), rebuildIndex(extents, last.To)
		if saved.Header, saved.Err = database.decodeHeader(); saved.Err == nil {
			saved.Snapshots, saved.Err = database.listSnapshots()
		}
	}
	return saved
}

// listExtents returns those of the last database of each name that no rollback has discarded, in the order of g.source.
func (g *databaseGroup) listExtents() (map[databaseKey][]message.Extent, error) {
	extents, importNonces := map[databaseKey][]message.Extent{}, map[databaseKey]uint32{}
	for _, databases := range g.databasesByName {
		database := databases[len(databases)-1]
		if snapshots, _ := database.listSnapshots(); len(snapshots) > 0 && snapshots[0].ImportedID != 0 {
			importNonces[database.key] = snapshots[0].ImportNonce
		}
	}
	// usesImport is false for an extent of an interrupted import.
	usesImport := func(imported entry) bool {
		nonce, isImported := importNonces[imported.database]
		return isImported && nonce == getImportNonce(imported)
	}
	return extents, g.source.visitEntries(func(listed entry) {
		databases := g.databasesByName[listed.database.name]
		if len(databases) == 0 || listed.origin == originSummary {
			return
		}
		database := databases[len(databases)-1]
		if database.key == listed.database && !database.isDiscarded(listed) && (!listed.IsImported() || usesImport(listed)) {
			extents[database.key] = append(extents[database.key], listed.Extent)
		}
	})
}

// rebuildIndex follows extents back from cursor. That omits the uploads that a lost leader did not record, which overlap the others.
func rebuildIndex(extents []message.Extent, cursor kv.Version) (index []message.Extent) {
	slices.SortStableFunc(extents, func(left, right message.Extent) int {
		return cmp.Or(cmp.Compare(right.To, left.To), cmp.Compare(right.From, left.From))
	})
	for _, extent := range slices.CompactFunc(extents, func(left, right message.Extent) bool { return left.From == right.From && left.To == right.To }) {
		if extent.To <= cursor {
			index, cursor = append(index, extent), extent.From
		}
	}
	slices.Reverse(index)
	return index
}
