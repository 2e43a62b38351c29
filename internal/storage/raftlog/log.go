// Package raftlog stores the Raft logs and votes of all of a node's replicas in one sequence of segment files, so that
// one fsync serves every range. Memory holds each entry's location, and its payload until it is applied.
//
// A Log and its Groups belong to one goroutine at a time. Only Frame.Write, the writes of the checkpoint and
// Compaction.RemoveSegments run beside it.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/invariants"
)

// The kinds of record in a frame. All but metadataRecord and oldestSegmentRecord continue with a GroupID.
const (
	metadataRecord      uint8 = iota + 1 // The node's metadata.
	stateRecord                          // Term, vote and commit index.
	entriesRecord                        // Entries that replace the log from their first index on, and the commit index.
	truncateRecord                       // The index and term up to which the log is discarded.
	resetRecord                          // The index and term after which an empty log continues.
	oldestSegmentRecord                  // The first sequence number of the oldest segment that the log needs. Formats 1 and 2 lack it.
)

// Log is a node's log.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes int

	groups   map[GroupID]*Group
	metadata []byte
	// oldestSequence is the value of the last oldestSegmentRecord that Open found, or zero.
	oldestSequence uint64

	// segments is in order. Its last element receives the pending frame, and may have no file yet.
	segments []*segment
	// pending is the frame under construction, header included. It starts at pendingPosition and gets nextSequence.
	pending         []byte
	pendingPosition position
	nextSequence    uint64
	salt            uint64
	// hasGroupRecords reports whether pending holds more than metadata.
	hasGroupRecords bool
	recycledBuffer  []byte

	// Everything before durablePosition is synced.
	durablePosition position
	durableSequence uint64
	writer          segmentWriter
	readBytes       int

	sentinelTime int64
	volumeID     uint32
	isCopy       atomic.Bool
}

// GetGroup returns a replica's log, which is empty if it is new.
func (l *Log) GetGroup(id GroupID) *Group {
	group := l.groups[id]
	if group == nil {
		group = &Group{log: l, id: id}
		l.groups[id] = group
	}
	return group
}

// ListGroups returns every group, ordered by ID.
func (l *Log) ListGroups() []*Group {
	return slices.SortedFunc(maps.Values(l.groups), func(a, b *Group) int {
		return cmp.Or(cmp.Compare(a.id.RangeID, b.id.RangeID), cmp.Compare(a.id.ReplicaID, b.id.ReplicaID))
	})
}

// GetMetadata returns the latest value of SetMetadata.
func (l *Log) GetMetadata() []byte { return l.metadata }

// SetMetadata replaces the node's opaque metadata.
func (l *Log) SetMetadata(metadata []byte) {
	l.metadata = metadata
	l.pending = codec.AppendBytes(append(l.pending, metadataRecord), metadata)
}

// GetDurableSequence returns a frame sequence number that covers every durable record of every group. It never decreases,
// even across restarts, and writing only metadata does not raise it.
func (l *Log) GetDurableSequence() uint64 { return l.durableSequence }

// HasPendingRecords reports whether TakeFrame has anything to return.
func (l *Log) HasPendingRecords() bool { return len(l.pending) > frameHeaderLength }

// TakeFrame returns the pending records. The caller writes the frame, and calls FinishFrame before it takes another.
func (l *Log) TakeFrame() *Frame {
	if l.pendingPosition.getOffset() == 0 {
		l.recordOldestSegment()
	}
	frame := &Frame{
		writer:          &l.writer,
		path:            l.segments[len(l.segments)-1].path,
		data:            l.pending,
		sequence:        l.nextSequence,
		salt:            l.salt,
		hasGroupRecords: l.hasGroupRecords,
	}
	l.nextSequence++
	l.pendingPosition += position(len(l.pending))
	if l.pendingPosition.getOffset() >= l.segmentBytes {
		l.startSegment()
	}
	frame.end = l.pendingPosition
	l.pending = append(l.recycledBuffer[:0], make([]byte, frameHeaderLength)...)
	l.recycledBuffer, l.hasGroupRecords = nil, false
	return frame
}

// FinishFrame records that frame is durable.
func (l *Log) FinishFrame(frame *Frame) {
	if invariants.Enabled {
		invariants.Assert(frame.sequence+1 == l.nextSequence && frame.end > l.durablePosition,
			"frame %d finished, but frame %d was taken last", frame.sequence, l.nextSequence-1)
	}
	l.durablePosition = frame.end
	if frame.hasGroupRecords {
		l.durableSequence = frame.sequence
	}
	if cap(frame.data) <= maxRecycledBufferBytes {
		l.recycledBuffer = frame.data
	}
}

// Sync writes the pending records on the caller's goroutine. No other frame may be in progress.
func (l *Log) Sync() error {
	frame := l.TakeFrame()
	if err := frame.Write(); err != nil {
		return err
	}
	l.FinishFrame(frame)
	return nil
}

// Close closes the files. Pending records are lost.
func (l *Log) Close() error {
	err := l.writer.close()
	for _, segment := range l.segments {
		err = errors.Join(err, segment.close())
	}
	return err
}

func (l *Log) startSegment() {
	l.pendingPosition = makePosition(l.addSegment(l.nextSequence).number, 0)
}

func (l *Log) addSegment(firstSequence uint64) *segment {
	added := &segment{firstSequence: firstSequence, path: l.fs.PathJoin(l.directory, fmt.Sprintf(segmentNameFormat, firstSequence))}
	if len(l.segments) > 0 {
		added.number = l.segments[len(l.segments)-1].number + 1
	}
	l.segments = append(l.segments, added)
	return added
}

// recordOldestSegment runs for each compaction and for the first frame of each segment, so every segment exposes the loss
// of the older ones.
func (l *Log) recordOldestSegment() {
	l.pending = codec.AppendUint(append(l.pending, oldestSegmentRecord), l.segments[0].firstSequence)
}

func (l *Log) startRecord(kind uint8, id GroupID) {
	l.hasGroupRecords = true
	l.pending = codec.AppendUint(codec.AppendUint(append(l.pending, kind), id.RangeID), id.ReplicaID)
}

func (l *Log) appendUints(values ...uint64) {
	for _, value := range values {
		l.pending = codec.AppendUint(l.pending, value)
	}
}

// GetReadBytes returns the size of all entries that have been read from the segments.
func (l *Log) GetReadBytes() int { return l.readBytes }

// readPayload reads an entry's type and data from its segment.
func (l *Log) readPayload(location entryLocation) ([]byte, error) {
	segment := l.segments[location.position.getSegmentNumber()-l.segments[0].number]
	payload := make([]byte, location.length)
	l.readBytes += len(payload)
	err := segment.readAt(l.fs, payload, location.position.getOffset())
	if err == nil && crc32.Checksum(payload, checksumTable) != location.checksum {
		err = ErrCorrupt
	}
	if err != nil {
		return nil, &ReadError{Path: segment.path, Offset: location.position.getOffset(), Cause: err}
	}
	return payload, nil
}

// ReadError reports that a durable entry could not be read back from its segment.
type ReadError struct {
	Path   string
	Offset int
	Cause  error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read offset %d of the Raft log %q: %v", e.Offset, e.Path, e.Cause)
}

func (e *ReadError) Unwrap() error { return e.Cause }
