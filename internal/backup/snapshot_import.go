package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The versions of two clusters have no order. A ClusterRestore therefore numbers a database's snapshots from 1 on, and writes one
// extent for each to the new cluster's store: the changes since the previous snapshot, or else a base image.

// storedSnapshot gets the extents that follow the previous snapshot.
type storedSnapshot struct {
	kv.Snapshot
	chainBuilder
	// isDamaged is set once an object of its chain has turned out to be missing or corrupt.
	isDamaged bool
}

// findSnapshots sets the snapshots of databases. It reads source again, since the extents of a scan would not fit in memory.
func findSnapshots(source inventorySource, databases map[string]*storedDatabase) error {
	byKey := map[databaseKey][]storedSnapshot{}
	for _, database := range databases {
		snapshots, err := database.listSnapshots()
		if err != nil {
			return err
		}
		for _, snapshot := range snapshots {
			database.snapshots = append(database.snapshots, storedSnapshot{Snapshot: snapshot, chainBuilder: chainBuilder{target: makeVersionPosition(snapshot.Version)}})
			byKey[database.key] = database.snapshots
		}
	}
	if len(byKey) == 0 {
		return nil
	}
	addExtent := func(database databaseKey, extent message.Extent) {
		// The extent matters from the last snapshot before it up to the first that has all of its changes.
		snapshots := byKey[database]
		earlierCount := sort.Search(len(snapshots), func(index int) bool { return snapshots[index].Version >= extent.FirstVersion })
		for index := max(0, earlierCount-1); index < len(snapshots) && (index == 0 || snapshots[index-1].Version < extent.To); index++ {
			snapshots[index].addExtent(extent)
		}
	}
	// An interrupted import leaves extents with the same versions. Without a nonce, the last attempt has succeeded.
	type importedKey struct {
		database databaseKey
		version  kv.Version
	}
	imported := map[importedKey]message.Extent{}
	err := source.visitEntries(func(listed entry) {
		key, snapshots := importedKey{listed.database, listed.To}, byKey[listed.database]
		if len(snapshots) == 0 || databases[listed.database.name].isDiscarded(listed) {
			return
		} else if !listed.IsImported() {
			addExtent(listed.database, listed.Extent)
		} else if getImportNonce(listed) == snapshots[0].ImportNonce && listed.Object.Time > imported[key].Object.Time {
			imported[key] = listed.Extent
		}
	})
	for key, extent := range imported {
		addExtent(key.database, extent)
	}
	return err
}

// getImportNonce returns zero for an imported extent of storage format 2.
func getImportNonce(imported entry) uint32 {
	if snapshots, _ := message.MergeSnapshotChanges(imported.snapshotChanges); len(snapshots) > 0 {
		return snapshots[0].ImportNonce
	}
	return 0
}

// importReviewDelay is the age at which the collector deletes the archive of an import whose process has died, unless the window is longer.
const importReviewDelay = DefaultWindow

// startImportArchive postpones the first review, because the rows of a database can take longer than the window to follow its snapshots.
func (r *restoreRun) startImportArchive(ctx context.Context, name string) (*objectWriter, error) {
	config := *r.importConfig
	archive, err := config.Store.startObject(ctx, config.getTime(), true, config.Client.OpenChangeLog(name).GetHomeKey())
	if err != nil {
		return nil, err
	}
	requestTime := config.GetWallTime().Add(max(0, importReviewDelay-config.getWindow()))
	config.GetWallTime = func() time.Time { return requestTime }
	if err := config.scheduleReview(ctx, archive.id); err != nil {
		archive.abort()
		return nil, err
	}
	return archive, nil
}

// endImport follows the attempt to create a database, which has failed with createError or succeeded. It returns the IDs of the
// snapshots of create whose state the store has lost meanwhile.
func (r *restoreRun) endImport(ctx context.Context, create *message.Create, createError error) (lostIDs []string, _ error) {
	if len(create.Extents) == 0 {
		return nil, createError
	} else if createError != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
		defer cancel()
		// After a failure, the first review deletes the archive.
		_ = r.importConfig.scheduleReview(ctx, create.Extents[0].Object)
		return nil, createError
	}
	missing, err := r.Target.Store.findMissingExtents(ctx, create.Extents[len(create.Extents)-1:])
	for index := 0; len(missing) > 0 && index < len(create.Snapshots); index++ {
		lostIDs = append(lostIDs, create.Snapshots[index].FormatID())
	}
	return lostIDs, err
}

// importSnapshots writes the states of a database's snapshots to one archive, and adds them to create.
func (r *restoreRun) importSnapshots(ctx context.Context, database *storedDatabase, create *message.Create) (lostIDs []string, err error) {
	if _, err := r.Target.Client.GetDatabase(ctx, database.key.name); !errors.Is(err, kv.ErrDatabaseNotFound) {
		return nil, cmp.Or(err, kv.ErrDatabaseExists)
	}
	var size int64
	for _, snapshot := range database.snapshots {
		size += snapshot.measureExtents()
	}
	archive, err := r.startImportArchive(withExpectedSize(ctx, size), database.key.name)
	if err != nil {
		return nil, err
	}
	defer archive.abort()
	// copiedVersion is that of the previous snapshot, or zero if there is none or it is lost.
	var copiedVersion kv.Version
	var records []message.ManifestRecord
	for index, snapshot := range database.snapshots {
		isBase := snapshot.hasImage || copiedVersion == 0
		if !isBase {
			snapshot.image, snapshot.hasImage = message.Extent{To: copiedVersion}, true
		}
		chain, err := snapshot.buildChain()
		// The snapshot's own creation is a later change. Without an extent that reaches it, the store can lack earlier ones too.
		if err != nil || snapshot.isDamaged || snapshot.next == nil && chain[len(chain)-1].To < snapshot.Version {
			lostIDs, copiedVersion = append(lostIDs, snapshot.FormatID()), 0
			continue
		}
		version := kv.Version(len(create.Snapshots) + 1)
		extent := message.Extent{IsBase: isBase, From: version - 1, To: version, FirstVersion: version}
		writer := &extentWriter{archive: archive, entry: entry{database: database.key, Extent: extent}}
		if err := r.copyChain(ctx, chain, snapshot.target, writer); isDamagedObject(err) {
			// The archive may hold a part of that snapshot.
			archive.abort()
			database.snapshots[index].isDamaged, create.Snapshots, create.Extents = true, nil, nil
			return r.importSnapshots(ctx, database, create)
		} else if err != nil {
			return nil, fmt.Errorf("copy snapshot %s: %w", snapshot.FormatID(), err)
		}
		imported := kv.Snapshot{Version: version, ImportedID: snapshot.GetID(), ImportNonce: archive.id.Nonce, CreatedAt: snapshot.CreatedAt, Label: snapshot.Label}
		writer.entry.snapshotChanges = message.AppendSnapshotChange(nil, imported, false)
		archive.addEntry(&writer.entry)
		records = append(records, r.importConfig.makeUploadRecord(&writer.entry))
		create.Snapshots, create.Extents, copiedVersion = append(create.Snapshots, imported), append(create.Extents, writer.entry.Extent), snapshot.Version
	}
	if err := archive.commit(); err != nil {
		return nil, err
	}
	return lostIDs, r.Target.Store.recordAndMerge(ctx, r.importConfig.getManifestWriter(), records)
}

func (r ClusterRestore) copyChain(ctx context.Context, chain []message.Extent, target position, writer *extentWriter) (err error) {
	if writer.entry.IsBase {
		err = writer.addState(ctx, r.Source.replayChain(ctx, chain, target))
	} else {
		err = (&replay{store: r.Source, chain: chain}).visitChain(ctx, target, func(index int, change *message.Change) error {
			// The previous snapshot has the first changes of the extent in which it lies.
			if index == 1 && change.Version <= chain[0].To {
				return nil
			}
			change.Version = writer.entry.To
			return writer.addChange(ctx, change)
		})
	}
	if err != nil {
		return err
	}
	return writer.endBlock(ctx)
}
