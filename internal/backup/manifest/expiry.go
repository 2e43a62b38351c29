package manifest

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
)

// The deletion of a log is a loss like any other, and requires checkpoints that have repaired it in advance. The expiry time alone
// does not show that they follow the log's records, since it comes from the writer's clock.

// LogListing holds the lengths of all logs at one time.
type LogListing map[logID]uint64

// ListLogs makes one listing.
func ListLogs(ctx context.Context, bucket Bucket) (LogListing, error) {
	return listLengths(ctx, bucket, "")
}

// ListDeletionGapIDs returns the Checkpoint.RepairedGapIDs that allow the deletion of the logs that have expired by windowStart. The
// checkpoint must have the effects of all records that preceded l.
func (l LogListing) ListDeletionGapIDs(windowStart int64) (gapIDs []string) {
	for log, length := range l {
		if log.expiryTime <= windowStart {
			gapIDs = append(gapIDs, makeDeletionGapID(log, length))
		}
	}
	return gapIDs
}

// makeDeletionGapID is short, because a checkpoint has one for each expired log of the cluster.
func makeDeletionGapID(log logID, length uint64) string {
	return fmt.Sprintf("%x.%x", log.nonce, length)
}

// DeleteObsoleteLogs deletes each log of shard that has expired by windowStart, if later checkpoints of storeIDs have repeated what is still needed
// of all its keys. It returns their names. It can stop at any point, and two calls can serve the same shard.
func DeleteObsoleteLogs(ctx context.Context, bucket Bucket, storeIDs []uint64, shard uint32, windowStart int64) (deletedNames []string, _ error) {
	logs, err := listSegments(ctx, bucket, makeShardPrefix(shard), "")
	maps.DeleteFunc(logs, func(log logID, _ []segment) bool { return log.expiryTime > windowStart })
	if err != nil || len(logs) == 0 {
		return nil, err
	}
	// A log whose deletion has been interrupted has no entry in gapIDs.
	spans, gapIDs := map[logID][]keys.Span{}, map[logID]string{}
	for log, segments := range logs {
		var filter keyFilter
		for _, listed := range segments {
			filter.addFilter(listed.filter)
		}
		lengths, err := listLengths(ctx, bucket, log.String())
		if err != nil {
			return nil, err
		}
		ordered, orphanIndexes := orderSegments(segments)
		lostTail := findLostTail(log, lengths, 0, ordered)
		if len(orphanIndexes) > 0 || lostTail != nil {
			filter = makeFilter(keys.DatabasesSpan)
		}
		if length, hasMarker := lengths[log]; hasMarker {
			gapIDs[log] = makeDeletionGapID(log, length)
		} else if lostTail != nil {
			gapIDs[log] = lostTail[0].gapID
		}
		spans[log] = filter.intersectSpan(keys.DatabasesSpan)
	}
	reader, err := OpenReader(ctx, bucket, storeIDs, slices.Concat(slices.Collect(maps.Values(spans))...)...)
	if err != nil {
		return nil, err
	}
	cursors, err := reader.openSegments(ctx, slices.DeleteFunc(reader.segments, func(listed segment) bool { return listed.checkpointCount == 0 }))
	if err != nil {
		return nil, err
	}
	checkpoints := listCheckpoints(cursors)
	for log, segments := range logs {
		replacesLog := func(checkpoint Checkpoint) bool {
			return checkpoint.WindowStart >= log.expiryTime && (gapIDs[log] == "" || slices.Contains(checkpoint.RepairedGapIDs, gapIDs[log]))
		}
		if len(subtractCheckpoints(spans[log], checkpoints, replacesLog)) > 0 {
			continue
		} else if err := deleteLog(ctx, bucket, log, segments); err != nil {
			return deletedNames, err
		}
		deletedNames = append(deletedNames, log.String())
	}
	return deletedNames, nil
}

// IsExpiredKey reports whether key belongs to a log that has expired by windowStart, and whose unfinished uploads are therefore abandoned.
func IsExpiredKey(key string, windowStart int64) bool {
	log, _, isValid := cutLogID(path.Base(key))
	return isValid && log.expiryTime <= windowStart
}

// deleteLog first replaces the segments by an empty one, so that no reader finds a part of them.
func deleteLog(ctx context.Context, bucket Bucket, log logID, segments []segment) error {
	emptyKey := (&segment{log: log, lastSequence: maxSequence}).makeKey()
	data, err := encodeSegment(Batch{}, nil, keyFilter{})
	if err != nil {
		return err
	} else if err := updateRegistry(ctx, bucket, log.expiryTime); err != nil {
		return err
	} else if err := bucket.WriteObject(ctx, emptyKey, data); err != nil {
		return err
	}
	var obsoleteKeys []string
	prefix := markerPrefix + log.String()
	err = bucket.ListKeys(ctx, prefix, false, func(name string, _ int64) { obsoleteKeys = append(obsoleteKeys, prefix+name) })
	if err != nil {
		return err
	}
	for _, listed := range segments {
		if key := listed.makeKey(); key != emptyKey {
			obsoleteKeys = append(obsoleteKeys, key)
		}
	}
	err = runConcurrently(ctx, len(obsoleteKeys), func(ctx context.Context, index int) error { return bucket.DeleteObject(ctx, obsoleteKeys[index]) })
	if err != nil {
		return err
	}
	return bucket.DeleteObject(ctx, emptyKey)
}
