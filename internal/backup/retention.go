package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxUpdatedExtentCount bounds one change of an extent index.
const maxUpdatedExtentCount = 512

// scheduleReview makes the Collector examine an archive later. The due times are a window apart, so that all requests
// within one window cause one review.
func (c *Config) scheduleReview(ctx context.Context, archive message.ObjectID) error {
	window := c.getWindow().Microseconds()
	dueTime := archive.Time + (max(0, c.getTime()+jobTimeout.Microseconds()-archive.Time)/window+1)*window
	name := fmt.Sprintf("%014x.%s", dueTime, formatObjectName(archive))
	return c.Store.writeMarker(ctx, c.Store.makeShardPrefix("reviews", archive.Nonce)+name)
}

// startArchive also schedules the first review, which deletes the archive if no index comes to refer to it.
func (c *Config) startArchive(ctx context.Context, databaseName string) (*objectWriter, error) {
	archive, err := c.Store.startObject(ctx, c.getTime(), true, c.Client.OpenChangeLog(databaseName).GetHomeKey())
	if err != nil {
		return nil, err
	}
	if err := c.scheduleReview(ctx, archive.id); err != nil {
		archive.abort()
		return nil, err
	}
	return archive, nil
}

func (c *Config) removeExtents(ctx context.Context, database databaseKey, extents []message.Extent) error {
	isScheduled := map[message.ObjectID]bool{}
	for _, extent := range extents {
		if extent.Object.IsArchive && !isScheduled[extent.Object] {
			if err := c.scheduleReview(ctx, extent.Object); err != nil {
				return err
			}
			isScheduled[extent.Object] = true
		}
	}
	for removed := range slices.Chunk(extents, maxUpdatedExtentCount) {
		if err := c.Client.OpenChangeLog(database.name).UpdateExtents(ctx, &message.UpdateExtents{DatabaseID: database.id, Removed: removed}); err != nil {
			return err
		}
	}
	return nil
}

// finishDeletion uploads the tombstone of a deleted database, and then makes its extents garbage. Reader.FlushDeletions waits for
// nothing afterwards.
func (c *Config) finishDeletion(ctx context.Context, database databaseKey, storeID uint64) error {
	deletionTime, err := c.uploadTombstone(ctx, database)
	if err != nil {
		return err
	} else if err := c.recordDeletion(ctx, storeID, database, deletionTime); err != nil {
		return err
	} else if err := c.saveReplicaVersions(ctx, database.name); err != nil {
		return err
	} else if err := c.Store.checkIdentity(ctx, storeID); err != nil {
		return err
	}
	log, list := c.Client.OpenChangeLog(database.name), &message.ListExtents{DatabaseID: database.id}
	for hasMore := true; hasMore; hasMore = list.Resume != nil {
		page, err := log.ListExtents(ctx, list)
		if err == nil {
			err = c.removeExtents(ctx, database, page)
		}
		if err != nil {
			return err
		}
	}
	return log.UpdateExtents(ctx, &message.UpdateExtents{DatabaseID: database.id, EndsDeletion: true, StoreID: storeID, DeletionTime: deletionTime})
}

// pruneIndex removes the extents that neither the restore window nor a snapshot needs. It returns at least the remaining ones
// that start at or below maxFrom.
func (c *Config) pruneIndex(ctx context.Context, database databaseKey, maxFrom kv.Version) (remaining []message.Extent, err error) {
	log, list, windowStart := c.Client.OpenChangeLog(database.name), &message.ListExtents{DatabaseID: database.id}, c.getWindowStart()
	var index []message.Extent
	for hasMore := true; hasMore; {
		page, err := log.ListExtents(ctx, list)
		if err != nil {
			return nil, err
		}
		index = append(index, page...)
		hasMore = list.Resume != nil && (index[len(index)-1].From <= maxFrom || index[len(index)-1].LastTime <= windowStart)
	}
	oldCount := countExtentsBeforeWindow(index, windowStart)
	if oldCount == 0 {
		return index, nil
	}
	// A snapshot that this misses is newer than every listed extent.
	_, snapshots, err := c.Client.ListSnapshots(ctx, database.name)
	if err != nil && !errors.Is(err, kv.ErrDatabaseNotFound) {
		return nil, err
	}
	remaining, removed := divideIndex(index, oldCount, snapshots)
	return remaining, c.removeExtents(ctx, database, removed)
}

// countExtentsBeforeWindow excludes the last base image before windowStart, which the window needs with everything after it.
func countExtentsBeforeWindow(index []message.Extent, windowStart int64) (oldCount int) {
	for ordinal, extent := range index {
		if extent.IsBase && extent.LastTime <= windowStart {
			oldCount = ordinal
		}
	}
	return oldCount
}

// divideIndex removes those of the first oldCount extents that none of snapshots needs.
func divideIndex(index []message.Extent, oldCount int, snapshots []kv.Snapshot) (remaining, removed []message.Extent) {
	isPinned := make([]bool, oldCount)
	for _, snapshot := range snapshots {
		version := snapshot.Version
		if gapOrdinal := findGap(index, version); gapOrdinal >= 0 {
			// Extents that the index has lost may continue the chain before the gap.
			version = index[gapOrdinal].From
		}
		start, end, err := findChain(index, makeVersionPosition(version))
		for ordinal := start; err == nil && ordinal <= end && ordinal < oldCount; ordinal++ {
			isPinned[ordinal] = true
		}
	}
	for ordinal, extent := range index {
		if ordinal < oldCount && !isPinned[ordinal] {
			removed = append(removed, extent)
		} else {
			remaining = append(remaining, extent)
		}
	}
	return remaining, removed
}
