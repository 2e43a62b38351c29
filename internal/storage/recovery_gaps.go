package storage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
)

// gapRetryDelay separates the attempts of retryBackupGap, each of which waits for a leader.
const gapRetryDelay = 250 * time.Millisecond

// markBackupGaps requests a new base image of each database of which a recovered range may hold rows but not the home. None can be
// read until the recovery has ended. Unless it fails, each request has succeeded or is in nodeRecord.PendingGapNames and the backup store.
func (n *node) markBackupGaps(ctx context.Context, request control.RecoveryRequest) error {
	span := request.Descriptor.Span
	starts := [][]byte{span.Start}
	for _, other := range request.OtherDescriptors {
		starts = append(starts, other.Span.End)
	}
	names := map[string]bool{}
	for _, key := range starts {
		if span.Contains(key) && keys.IsInsideDatabase(key) {
			names[keys.GetDatabaseName(keys.GetDatabasePrefix(key))] = true
		}
	}
	var requests errgroup.Group
	for name := range names {
		requests.Go(func() error { return n.markBackupGap(ctx, name) })
	}
	return requests.Wait()
}

func (n *node) markBackupGap(ctx context.Context, name string) error {
	cause := n.client.OpenChangeLog(name).MarkGap(ctx)
	if cause == nil {
		return nil
	}
	if store := n.getBackupStore(); store != nil {
		if err := store.AddGapRequest(ctx, name); err != nil {
			return n.makeStoreError("request a new base image", err)
		}
	}
	if err := n.updateRecord(func(record *nodeRecord) error {
		record.PendingGapNames = append(slices.Clip(record.PendingGapNames), name)
		return nil
	}); err != nil {
		return err
	}
	n.logger.Warn("cannot request a new base image of a recovered database; retrying until its home range serves", "database", name, "error", cause)
	n.background.Go(func() { n.retryBackupGap(name) })
	return nil
}

// resumeBackupGaps continues the requests of an earlier process.
func (n *node) resumeBackupGaps(names []string) {
	for _, name := range names {
		n.background.Go(func() { n.retryBackupGap(name) })
	}
}

// retryBackupGap covers a home range that regains its majority without a recovery. Its backup would otherwise keep the lost rows.
func (n *node) retryBackupGap(name string) {
	for n.client.OpenChangeLog(name).MarkGap(n.workContext) != nil {
		if clock.SystemRuntime.Sleep(n.workContext, gapRetryDelay) != nil {
			return
		}
	}
	if store := n.getBackupStore(); store != nil {
		// A request that remains only causes another image.
		_ = store.DeleteGapRequest(n.workContext, name)
	}
	n.logger.Info("requested a new base image of a recovered database", "database", name)
	if err := n.updateRecord(func(record *nodeRecord) error {
		if index := slices.Index(record.PendingGapNames, name); index >= 0 {
			record.PendingGapNames = slices.Delete(slices.Clone(record.PendingGapNames), index, index+1)
		}
		return nil
	}); err != nil {
		n.logger.Error("cannot store that a base image was requested, so the next start requests another", "database", name, "error", err)
	}
}
