package backup

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
)

// maxCheckpointBatchSize bounds the records of one segment of a checkpoint.
const maxCheckpointBatchSize = 4 << 20

// maxReplacingPassCount bounds the calls of writeCheckpoints per epoch whose checkpoints name the expired logs, however often leaderships move.
const maxReplacingPassCount = 8

// checkpointEpoch is a time in which a node describes each key that it leads once, however often the key's range splits, merges
// or changes its leader. Another one starts with each log period, each store identity and each known gap of the manifest.
type checkpointEpoch struct {
	storeID        uint64
	endTime        int64
	repairedGapIDs []string
	writtenSpans   []keys.Span
	passCount      int
	// logs precedes the first checkpoint of the epoch. earlierLogs is that of an epoch that has lasted a whole period, or nil.
	logs, earlierLogs manifest.LogListing
}

// selectCheckpointEpoch returns a copy of the current epoch, or a new one. It requires storeIDs.
func (u *Uploader) selectCheckpointEpoch() checkpointEpoch {
	now, last := u.config.getTime(), u.maintenance.checkpointEpoch.Load()
	next := checkpointEpoch{storeID: (*u.storeIDs.Load())[0], endTime: now + u.config.getLogPeriod()}
	if gapIDs := u.maintenance.knownGapIDs.Load(); gapIDs != nil {
		next.repairedGapIDs = *gapIDs
	}
	switch {
	case last == nil || last.storeID != next.storeID:
	case now >= last.endTime:
		next.earlierLogs = last.logs
	case slices.ContainsFunc(next.repairedGapIDs, func(id string) bool { return !slices.Contains(last.repairedGapIDs, id) }):
		next.earlierLogs = last.earlierLogs
	default:
		return *last.cloneEpoch()
	}
	return next
}

// cloneEpoch shares no writtenSpans, since keys.Span.Subtract sorts them.
func (e *checkpointEpoch) cloneEpoch() *checkpointEpoch {
	cloned := *e
	cloned.writtenSpans = slices.Clone(e.writtenSpans)
	return &cloned
}

func (e *checkpointEpoch) listDueSpans(node Node) (due []keys.Span) {
	for _, span := range node.ListLedSpans() {
		due = append(due, span.Intersect(keys.DatabasesSpan).Subtract(e.writtenSpans)...)
	}
	return due
}

// selectReplacedLogs returns logs whose records all have their effects in a later checkpoint of spans. A record precedes its index
// entry, so a recent listing qualifies only if no upload is in progress.
func (u *Uploader) selectReplacedLogs(ctx context.Context, epoch *checkpointEpoch, spans []keys.Span) (_ manifest.LogListing, err error) {
	if epoch.passCount++; epoch.passCount > maxReplacingPassCount {
		return nil, nil
	} else if epoch.logs == nil {
		if epoch.logs, err = manifest.ListLogs(ctx, manifestBucket{u.config.Store}); err != nil {
			return nil, err
		}
	}
	if progress, err := u.measureUploads(spans); err != nil || progress.PendingDatabaseCount > 0 {
		return epoch.earlierLogs, nil
	}
	return epoch.logs, nil
}

// writeCheckpoints describes the led databases that the current epoch lacks.
func (u *Uploader) writeCheckpoints(ctx context.Context, writer *manifest.Writer) error {
	epoch := u.selectCheckpointEpoch()
	due := epoch.listDueSpans(u.node)
	if len(due) == 0 {
		return nil
	}
	replacedLogs, err := u.selectReplacedLogs(ctx, &epoch, due)
	if err != nil {
		return err
	}
	for len(due) > 0 {
		var batch manifest.Batch
		checkpoint := manifest.Checkpoint{WindowStart: u.config.getWindowStart()}
		checkpoint.RepairedGapIDs = slices.Concat(epoch.repairedGapIDs, replacedLogs.ListDeletionGapIDs(checkpoint.WindowStart))
		for len(due) > 0 && batch.MeasureRecords() < maxCheckpointBatchSize {
			startTime := time.Now()
			records, end, err := u.node.ReadCheckpointPage(due[0], checkpoint.WindowStart)
			if err == nil {
				err = clock.SystemRuntime.Sleep(ctx, pauseRatio*time.Since(startTime))
			}
			if err != nil {
				return err
			} else if end != nil {
				addRecords(&batch, records...)
				checkpoint.Spans, due[0].Start = appendSpan(checkpoint.Spans, keys.Span{Start: due[0].Start, End: end}), end
			}
			if end == nil || due[0].IsEmpty() {
				due = due[1:]
			}
		}
		if len(checkpoint.Spans) == 0 {
			break
		}
		batch.Checkpoints = []manifest.Checkpoint{checkpoint}
		if err := writer.AppendBatch(ctx, epoch.storeID, batch); err != nil {
			return err
		}
		epoch.writtenSpans = slices.Concat(epoch.writtenSpans, checkpoint.Spans)
		if err := writer.MergeSegments(ctx); err != nil {
			return err
		}
		u.maintenance.checkpointEpoch.Store(epoch.cloneEpoch())
	}
	return nil
}

// addMissingCheckpoint gives exported a checkpoint of its database, unless the node has written one of its range. An upload does not wait
// for that, and a restore of what it has acknowledged must not depend on it.
func (u *Uploader) addMissingCheckpoint(exported *export) error {
	homeKey, epoch := exported.log.GetHomeKey(), u.maintenance.checkpointEpoch.Load()
	if epoch != nil && epoch.storeID == exported.storeIDs[0] && slices.ContainsFunc(epoch.writtenSpans, func(span keys.Span) bool { return span.Contains(homeKey) }) {
		return nil
	}
	windowStart := u.config.getWindowStart()
	records, end, err := u.node.ReadCheckpointPage(keys.MakePrefixSpan(homeKey), windowStart)
	if end != nil {
		exported.checkpoint = &manifest.Batch{Checkpoints: []manifest.Checkpoint{{Spans: []keys.Span{{Start: homeKey, End: end}}, WindowStart: windowStart}}}
		addRecords(exported.checkpoint, records...)
	}
	return err
}

// appendSpan extends the last of spans if added continues it.
func appendSpan(spans []keys.Span, added keys.Span) []keys.Span {
	if last := len(spans) - 1; last >= 0 && bytes.Equal(spans[last].End, added.Start) {
		spans[last].End = added.End
		return spans
	}
	return append(spans, added)
}
