package raftlog

import (
	"fmt"
	"math"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction starts above maxSegmentCount segments and keeps retainedSegmentCount, from which lagging followers
// catch up without a snapshot.
const (
	maxSegmentCount      = 8
	retainedSegmentCount = 5
)

// Compaction removes the oldest segments, which truncates every group at once. Its steps are:
//
//  1. StartCompaction notes what the engine has applied.
//  2. The caller flushes the engine.
//  3. TruncateGroups discards the flushed entries of those segments, and rewrites all else that they hold.
//  4. Once that frame is durable, the caller calls RemoveSegments.
type Compaction struct {
	log *Log
	// boundary is the start of the first segment that stays.
	boundary position
	groups   []groupProgress

	fs        vfs.FS
	directory string
	paths     []string
}

type groupProgress struct {
	group        *Group
	appliedIndex uint64
	isDropped    bool
}

// Retention keeps further segments for the followers that are catching up.
type Retention struct {
	// GetIndex returns the first index of a group that should stay, or zero.
	GetIndex func(group *Group) uint64
	// MaxBytes is the size of the log from which its oldest segments go all the same.
	MaxBytes int64
	// MaxIndexBytes is the same limit for the memory that locates the entries.
	MaxIndexBytes int64
}

// NeedsCompaction reports whether the log is above its usual size.
func (l *Log) NeedsCompaction() bool { return len(l.segments) > maxSegmentCount }

// GetSizeBytes returns the capacity of the log's segments.
func (l *Log) GetSizeBytes() int64 { return int64(len(l.segments)) * int64(l.segmentBytes) }

// getMaxRetainedSegmentCount assumes that the segments hold equal numbers of entries.
func (l *Log) getMaxRetainedSegmentCount(retention Retention) int {
	var indexBytes int64
	for _, group := range l.groups {
		indexBytes += int64(cap(group.locations)) * int64(unsafe.Sizeof(entryLocation{}))
	}
	return int(min(retention.MaxBytes/int64(l.segmentBytes), int64(len(l.segments))*retention.MaxIndexBytes/max(indexBytes, 1)))
}

// StartCompaction returns nil if the log is small enough, or retention keeps most of it. One compaction runs at a time.
func (l *Log) StartCompaction(retention Retention) *Compaction {
	if !l.NeedsCompaction() {
		return nil
	}
	oldestNumber, boundaryNumber := l.segments[0].number, l.segments[len(l.segments)-retainedSegmentCount].number
	minNumber := oldestNumber + len(l.segments) - l.getMaxRetainedSegmentCount(retention)
	for _, group := range l.groups {
		if minNumber >= boundaryNumber {
			break
		}
		if index := retention.GetIndex(group); index > group.baseIndex && index <= group.GetLastIndex() {
			if number := group.locations[index-group.baseIndex-1].position.getSegmentNumber(); number >= minNumber {
				boundaryNumber = min(boundaryNumber, number)
			}
		}
	}
	if boundaryNumber-oldestNumber <= maxSegmentCount-retainedSegmentCount {
		return nil
	}
	boundary := makePosition(boundaryNumber, 0)
	compaction := &Compaction{log: l, boundary: boundary, fs: l.fs, directory: l.directory}
	for _, group := range l.ListGroups() {
		compaction.groups = append(compaction.groups, groupProgress{group, group.appliedIndex, group.isDropped})
	}
	return compaction
}

// TruncateGroups is step 3.
func (c *Compaction) TruncateGroups() error {
	log := c.log
	for _, progress := range c.groups {
		if progress.isDropped {
			delete(log.groups, progress.group.id)
		} else if err := progress.group.releaseSegments(c.boundary, progress.appliedIndex); err != nil {
			return err
		}
	}
	log.SetMetadata(log.metadata)
	for log.segments[0].number < c.boundary.getSegmentNumber() {
		if err := log.segments[0].close(); err != nil {
			return err
		}
		c.paths = append(c.paths, log.segments[0].path)
		log.segments = log.segments[1:]
	}
	log.recordOldestSegment()
	return nil
}

// releaseSegments makes the group independent of the records before boundary.
func (g *Group) releaseSegments(boundary position, flushedIndex uint64) error {
	oldCount := sort.Search(len(g.locations), func(index int) bool { return g.locations[index].position >= boundary })
	lastOldIndex := g.baseIndex + uint64(oldCount)
	if index := min(lastOldIndex, flushedIndex); index > g.baseIndex {
		g.truncate(index, g.locations[index-g.baseIndex-1].term)
	}
	g.WriteHardState()
	if g.baseIndex == lastOldIndex {
		g.writeBase(truncateRecord)
		return nil
	}
	entries, err := g.Entries(g.baseIndex+1, g.GetLastIndex()+1, math.MaxUint64)
	if err != nil {
		return err
	}
	g.reset(g.baseIndex, g.baseTerm)
	g.writeBase(resetRecord)
	g.Append(entries)
	return nil
}

// RemoveSegments is step 4. It removes the oldest first, so that a crash leaves no gap.
func (c *Compaction) RemoveSegments() error {
	for _, path := range c.paths {
		err := c.fs.Remove(path)
		if err == nil {
			err = syncDirectory(c.fs, c.directory)
		}
		if err != nil {
			return fmt.Errorf("remove the Raft log segment %q: %w", path, err)
		}
	}
	return nil
}
