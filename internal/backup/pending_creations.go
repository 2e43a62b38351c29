package backup

import (
	"context"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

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
			if record.Kind == message.ManifestCheckpoint && len(record.Extents) == 0 {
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
