package backup

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// pendingChange is the oldest change of a database that the manifest lists without an extent. time is zero if the record has none.
type pendingChange struct {
	version kv.Version
	time    int64
	// isCreation is false for a database that is older than the change, such as an imported one.
	isCreation bool
}

func readPendingChange(record message.ManifestRecord) pendingChange {
	decoder := codec.NewDecoder(record.Header)
	header := message.ReadHeader(&decoder)
	// The ID of a large clone is the version at which its load has started, so only SchemaVersion bounds that of its creation.
	isCreation := decoder.Err() == nil && header.CreationVersion == 0 && record.PendingVersion <= header.SchemaVersion
	return pendingChange{version: record.PendingVersion, time: record.PendingTime, isCreation: isCreation}
}

// recordPendingCreations lists the databases whose first image is overdue in the manifest, so that a restore names them.
func (u *Uploader) recordPendingCreations(ctx context.Context) error {
	overdue := u.queue.listUnexaminedJobs(u.config.getTime() - message.MaxUnlistedCreationAge.Microseconds())
	var batch manifest.Batch
	for _, pending := range overdue {
		homeKey := u.config.Client.OpenChangeLog(pending.database.name).GetHomeKey()
		if state, isFound := u.readBackupState(homeKey); !isFound || state.StoreID != 0 || state.HasGap {
			continue
		}
		records, _, err := u.node.ReadCheckpointPage(keys.MakePrefixSpan(homeKey), u.config.getWindowStart())
		if err != nil {
			return err
		}
		for _, record := range records {
			if record.Kind != message.ManifestDeletion && len(record.Extents) == 0 {
				record.Kind = message.ManifestUpload
				addRecords(&batch, record)
			}
		}
	}
	if len(batch.Records) > 0 {
		if err := u.config.getManifestWriter().AppendBatch(ctx, (*u.storeIDs.Load())[0], batch); err != nil {
			return err
		}
	}
	u.queue.markExamined(overdue)
	return nil
}

// markUnsaved gives a database without extents the position of oldest among the databases, tombstones and rollbacks of its name.
// deletions are the manifest's for that name.
func (d *storedDatabase) markUnsaved(oldest pendingChange, rollbackTimes []int64, deletions []tombstone) {
	d.isUnsaved, d.startsWithCreation, d.lastVersion, d.lastTime = true, oldest.isCreation, oldest.version, oldest.time
	for _, rollbackTime := range rollbackTimes {
		if rollbackTime <= oldest.time {
			d.finder.recorded = append(d.finder.recorded, rollback{time: rollbackTime})
		}
	}
	// A database that a forced recovery has lost gets no tombstone with its ID, and this one has no state that a later deletion could spare.
	for _, deletion := range deletions {
		if d.mayBeLostUnsaved() && deletion.followsLostDatabase(d) {
			deletion.database = d.key
			d.deletions = append(d.deletions, deletion)
		}
	}
}

// mayBeLostUnsaved reports whether a forced recovery follows the dated pendingChange of an unsaved database.
func (d *storedDatabase) mayBeLostUnsaved() bool {
	return d.isUnsaved && d.lastTime != 0 && slices.ContainsFunc(d.recoveries, func(recovery RangeRecovery) bool { return d.lastVersion < recovery.Version })
}
