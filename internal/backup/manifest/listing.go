package manifest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/keys"
)

// maxSequence is the last sequence number of a segment that replaces a whole log.
const maxSequence = math.MaxUint32

// Reader is a listing of the manifest. It has every record that was durable when OpenReader was called.
type Reader struct {
	bucket   Bucket
	segments []segment
	losses   []loss
	// LogCount, ListedSegmentCount and LastChangeTime describe the whole manifest.
	LogCount, ListedSegmentCount int
	LastChangeTime               int64
}

// loss describes missing or corrupt segments.
type loss struct {
	gapID, description string
	filter             keyFilter
}

// OpenReader lists the logs of storeIDs, and keeps the segments that may have keys in spans. Writers may be running.
func OpenReader(ctx context.Context, bucket Bucket, storeIDs []uint64, spans ...keys.Span) (*Reader, error) {
	// The later listing has the segments that the registry and these markers count, unless their log expires.
	registered, err := loadRegistry(ctx, bucket)
	if err != nil {
		return nil, err
	}
	lengths, err := listLengths(ctx, bucket, "")
	unlisted := maps.Clone(lengths)
	maps.Copy(unlisted, registered.lengths)
	maps.DeleteFunc(unlisted, func(log logID, registeredLength uint64) bool {
		markedLength, hasMarker := lengths[log]
		return hasMarker && max(markedLength, registeredLength) == 0 || !slices.Contains(storeIDs, log.storeID)
	})
	var shardNames []string
	if err == nil {
		err = bucket.ListKeys(ctx, segmentPrefix, true, func(name string, _ int64) { shardNames = append(shardNames, name) })
	}
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	reader, filter := &Reader{bucket: bucket}, makeFilter(spans...)
	addLog := func(ctx context.Context, log logID, listed []segment) error {
		segments, losses, err := checkLog(ctx, bucket, log, lengths, registered.lengths[log], listed)
		mutex.Lock()
		defer mutex.Unlock()
		delete(unlisted, log)
		reader.addLog(segments, losses, filter)
		return err
	}
	err = runConcurrently(ctx, len(shardNames), func(ctx context.Context, index int) error {
		logs, err := listSegments(ctx, bucket, segmentPrefix+shardNames[index], "")
		for log, listed := range logs {
			if err == nil && slices.Contains(storeIDs, log.storeID) {
				err = addLog(ctx, log, listed)
			}
		}
		return err
	})
	for log := range unlisted {
		if err == nil {
			err = addLog(ctx, log, nil)
		}
	}
	return reader, err
}

func (r *Reader) addLog(segments []segment, losses []loss, filter keyFilter) {
	r.LogCount, r.ListedSegmentCount, r.losses = r.LogCount+1, r.ListedSegmentCount+len(segments), append(r.losses, losses...)
	for _, listed := range segments {
		r.LastChangeTime = max(r.LastChangeTime, listed.lastChangeTime)
	}
	r.segments = append(r.segments, selectSegments(segments, filter)...)
}

func selectSegments(segments []segment, filter keyFilter) (selected []segment) {
	for _, listed := range segments {
		if filter.overlapsFilter(listed.filter) {
			selected = append(selected, listed)
		}
	}
	return selected
}

// runConcurrently calls run for each index below count, until one fails.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequestCount)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}

func listSegments(ctx context.Context, bucket Bucket, shardPrefix, namePrefix string) (map[logID][]segment, error) {
	logs := map[logID][]segment{}
	return logs, bucket.ListKeys(ctx, shardPrefix+namePrefix, false, func(name string, size int64) {
		if listed, isValid := parseSegmentName(namePrefix+name, size); isValid {
			logs[listed.log] = append(logs[listed.log], listed)
		}
	})
}

func listLog(ctx context.Context, bucket Bucket, log logID) ([]segment, error) {
	logs, err := listSegments(ctx, bucket, makeShardPrefix(log.getShard()), log.String()+".")
	return logs[log], err
}

// orderSegments removes the replaced segments of one log, and returns the indexes of those whose predecessor is missing.
func orderSegments(listed []segment) (ordered []segment, orphanIndexes []int) {
	slices.SortFunc(listed, func(left, right segment) int {
		return cmp.Or(cmp.Compare(left.firstSequence, right.firstSequence), cmp.Compare(right.lastSequence, left.lastSequence))
	})
	var nextSequence uint64
	for _, next := range listed {
		if next.firstSequence > nextSequence {
			orphanIndexes = append(orphanIndexes, len(ordered))
		}
		if next.lastSequence >= nextSequence {
			ordered, nextSequence = append(ordered, next), next.lastSequence+1
		}
	}
	return ordered, orphanIndexes
}

// findLostTail takes the result of orderSegments, and lengths and a registeredLength that were read earlier.
func findLostTail(log logID, lengths map[logID]uint64, registeredLength uint64, segments []segment) []loss {
	var listedLength uint64
	if len(segments) > 0 {
		listedLength = segments[len(segments)-1].lastSequence + 1
	}
	markedLength, hasMarker := lengths[log]
	markedLength = max(markedLength, registeredLength)
	if markedLength > listedLength {
		return []loss{makeSegmentLoss(log, markedLength-1, makeFilter(keys.DatabasesSpan))}
	} else if hasMarker || listedLength == 0 || listedLength > maxSequence {
		return nil
	}
	description := fmt.Sprintf("the manifest marker %s%v.* is missing, and the last segments of its log may be", markerPrefix, log)
	return []loss{{gapID: makeGapID(log, listedLength) + ".marker", description: description, filter: makeFilter(keys.DatabasesSpan)}}
}

func makeSegmentLoss(log logID, lastSequence uint64, filter keyFilter) loss {
	description := fmt.Sprintf("the manifest segment %s%08x.* is missing", log.makeSegmentPrefix(), lastSequence)
	return loss{gapID: makeGapID(log, lastSequence), description: description, filter: filter}
}

// checkLog returns the current segments of a log, and those that it lacks.
func checkLog(ctx context.Context, bucket Bucket, log logID, lengths map[logID]uint64, registeredLength uint64, listed []segment) (_ []segment, losses []loss, err error) {
	segments, orphanIndexes := orderSegments(listed)
	_, hasMarker := lengths[log]
	if (hasMarker || len(segments) > 0) && len(orphanIndexes) == 0 && findLostTail(log, lengths, registeredLength, segments) == nil {
		return segments, nil, nil
	}
	// A listing can miss both an object and its concurrent replacement. The next one has the replacement.
	if lengths, err = listLengths(ctx, bucket, log.String()); err != nil {
		return nil, nil, err
	} else if listed, err = listLog(ctx, bucket, log); err != nil {
		return nil, nil, err
	} else if len(listed) == 0 && len(lengths) == 0 {
		losses, err = checkAbsentLog(ctx, bucket, log)
		return nil, losses, err
	} else if len(listed) == 0 {
		return nil, findLostTail(log, lengths, registeredLength, nil), nil
	}
	segments, orphanIndexes = orderSegments(append(segments, listed...))
	losses = findLostTail(log, lengths, registeredLength, segments)
	for _, index := range orphanIndexes {
		orphan, filter := openedSegment{segment: segments[index], bucket: bucket}, makeFilter(keys.DatabasesSpan)
		if err := orphan.loadFooter(ctx); err == nil {
			filter = keyFilter(orphan.LogFilter)
		} else if !isDamage(err) {
			return nil, nil, err
		}
		losses = append(losses, makeSegmentLoss(log, orphan.firstSequence-1, filter))
	}
	return segments, losses, nil
}

// checkAbsentLog reads the registry again, since a log leaves it before its deletion.
func checkAbsentLog(ctx context.Context, bucket Bucket, log logID) ([]loss, error) {
	registered, err := loadRegistry(ctx, bucket)
	if err != nil {
		return nil, err
	} else if _, isRegistered := registered.lengths[log]; !isRegistered {
		return nil, nil
	}
	description := fmt.Sprintf("the manifest log %s* is missing", log.makeSegmentPrefix())
	return []loss{{gapID: makeGapID(log, maxSequence), description: description, filter: makeFilter(keys.DatabasesSpan)}}, nil
}
