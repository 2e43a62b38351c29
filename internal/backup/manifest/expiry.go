package manifest

import (
	"context"
	"maps"
	"path"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
)

// DeleteObsoleteLogs deletes each log of shard that has expired by windowStart, if checkpoints of storeIDs have repeated what is still needed
// of all its keys. It returns their names. It can stop at any point, and two calls can serve the same shard.
func DeleteObsoleteLogs(ctx context.Context, bucket Bucket, storeIDs []uint64, shard uint32, windowStart int64) (deletedNames []string, _ error) {
	logs, err := listSegments(ctx, bucket, makeShardPrefix(shard), "")
	maps.DeleteFunc(logs, func(log logID, _ []segment) bool { return log.expiryTime > windowStart })
	if err != nil || len(logs) == 0 {
		return nil, err
	}
	spans := map[logID][]keys.Span{}
	for log, segments := range logs {
		var filter keyFilter
		for _, listed := range segments {
			filter.addFilter(listed.filter)
		}
		lengths, err := listLengths(ctx, bucket, log.String())
		if err != nil {
			return nil, err
		} else if ordered, orphanIndexes := orderSegments(segments); len(orphanIndexes) > 0 || findLostTail(log, lengths, ordered) != nil {
			filter = makeFilter(keys.DatabasesSpan)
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
		if len(subtractCheckpoints(spans[log], checkpoints, func(checkpoint Checkpoint) bool { return checkpoint.WindowStart >= log.expiryTime })) > 0 {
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
