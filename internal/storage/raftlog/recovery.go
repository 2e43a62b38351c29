package raftlog

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rawio"
)

// Open recovers or creates the log in directory. New records go to a new segment, so a torn frame is never overwritten.
func Open(fs vfs.FS, directory string, segmentBytes int) (*Log, error) {
	log := &Log{
		fs:           fs,
		directory:    directory,
		segmentBytes: segmentBytes,
		groups:       make(map[GroupID]*Group),
		pending:      make([]byte, frameHeaderLength),
		nextSequence: 1,
		writer:       segmentWriter{fs: fs, directory: directory, paddingBytes: min(paddingBytes, segmentBytes/8)},
	}
	if err := log.recoverSegments(); err != nil {
		return nil, fmt.Errorf("open the Raft log in %q: %w", directory, err)
	}
	if log.salt == 0 {
		log.salt = uint64(1+rand.Uint32N(math.MaxUint32)) << 32
	}
	log.startSegment()
	log.durablePosition, log.durableSequence = log.pendingPosition, log.nextSequence-1
	if fs == vfs.Default {
		// Without one, every write blocks a thread, which only costs CPU time.
		log.writer.syncWriter, _ = rawio.NewSyncWriter()
	}
	return log, nil
}

func (l *Log) recoverSegments() error {
	if err := errors.Join(l.fs.MkdirAll(l.directory, 0o700), syncDirectory(l.fs, l.fs.PathDir(l.directory))); err != nil {
		return err
	}
	firstSequences, err := l.listSegments()
	if err != nil {
		return err
	}
	for index, firstSequence := range firstSequences {
		l.nextSequence = firstSequence
		segment := l.addSegment(firstSequence)
		if index+1 < len(firstSequences) {
			err = l.recoverOlderSegment(segment, firstSequences[index+1])
		} else {
			err = l.recoverNewestSegment(segment)
		}
		if err != nil {
			return fmt.Errorf("segment %q: %w", l.fs.PathBase(segment.path), err)
		}
	}
	if err := l.checkOldestSegment(firstSequences); err != nil {
		return err
	}
	return l.recoverCheckpoint()
}

// checkOldestSegment reports the loss of the log's first segments. A log without an oldestSegmentRecord starts at frame 1,
// unless a compaction has left it with at least retainedSegmentCount segments.
func (l *Log) checkOldestSegment(firstSequences []uint64) error {
	if len(firstSequences) == 0 || l.oldestSequence == 0 && len(firstSequences) >= retainedSegmentCount {
		return nil
	}
	if expected := max(1, l.oldestSequence); firstSequences[0] > expected {
		return fmt.Errorf("%w: the segments before "+segmentNameFormat+" are missing, expected frames from %d on", ErrCorrupt, firstSequences[0], expected)
	}
	return nil
}

// listSegments returns the first sequence number of each segment, in order.
func (l *Log) listSegments() (firstSequences []uint64, err error) {
	names, err := l.fs.List(l.directory)
	for _, name := range names {
		var firstSequence uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &firstSequence); err == nil {
			firstSequences = append(firstSequences, firstSequence)
		}
	}
	slices.Sort(firstSequences)
	return firstSequences, err
}

// recoverOlderSegment requires every frame before endSequence, and ignores the rest, which an earlier start found torn.
func (l *Log) recoverOlderSegment(segment *segment, endSequence uint64) error {
	data, err := readFile(l.fs, segment.path)
	if err != nil {
		return err
	}
	_, endOffset, err := l.recoverFrames(segment, data, endSequence)
	if err == nil && l.nextSequence != endSequence {
		return fmt.Errorf("%w: frames %d to %d are damaged or missing from offset %d on", ErrCorrupt, l.nextSequence, endSequence-1, endOffset)
	}
	return err
}

// recoverNewestSegment drops a torn last frame. Each frame is synced before the next is written, so an intact later frame
// proves that an invalid one is damaged, and only the last intact frame may not be durable yet.
func (l *Log) recoverNewestSegment(segment *segment) error {
	data, err := readFile(l.fs, segment.path)
	if err != nil {
		return err
	}
	lastOffset, endOffset, err := l.recoverFrames(segment, data, math.MaxUint64)
	if err != nil {
		return err
	}
	// Only a log's first segment of storage format 2 can lack the salt, and its first frame holds no tenant's data.
	if offset := l.findLaterFrame(data[endOffset:], endOffset > 0 || l.salt != 0); offset >= 0 {
		return fmt.Errorf("%w: frame %d at offset %d is damaged, and a later frame follows at offset %d",
			ErrCorrupt, l.nextSequence, endOffset, endOffset+offset)
	}
	if endOffset == 0 {
		// The segment holds no frame, and the next one replaces it under the same name.
		l.segments = l.segments[:len(l.segments)-1]
		return nil
	}
	// The last frame may be only in the page cache. A sync alone is not enough: after a failed one, Linux keeps the unwritten
	// pages and marks them clean.
	return writeDurably(l.fs, segment.path, data[lastOffset:endOffset], lastOffset)
}

// recoverFrames replays the consecutive intact frames before endSequence, and returns the bounds of the last.
func (l *Log) recoverFrames(segment *segment, data []byte, endSequence uint64) (lastOffset, endOffset int, err error) {
	for ; l.nextSequence < endSequence; l.nextSequence++ {
		frame := parseFrame(data[endOffset:])
		if frame == nil {
			break
		}
		salt := getLabel(frame) - l.nextSequence
		if uint32(salt) != 0 || endOffset > 0 && salt != l.salt {
			return 0, 0, fmt.Errorf("%w: the frame at offset %d is not frame %d", ErrCorrupt, endOffset, l.nextSequence)
		}
		l.salt, lastOffset, endOffset = salt, endOffset, endOffset+len(frame)
		if err := l.recoverRecords(frame[frameHeaderLength:], makePosition(segment.number, endOffset)); err != nil {
			return 0, 0, fmt.Errorf("%w: frame %d: %w", ErrCorrupt, l.nextSequence, err)
		}
	}
	return lastOffset, endOffset, nil
}

// findLaterFrame returns the offset of an intact frame that follows the invalid one at the start of data, or -1. It tries
// every offset, because the damage may include lengths.
func (l *Log) findLaterFrame(data []byte, isSaltKnown bool) int {
	for offset := frameHeaderLength; offset+frameHeaderLength <= len(data); offset++ {
		distance := getLabel(data[offset:]) - l.salt - l.nextSequence
		if !isSaltKnown {
			distance = uint64(uint32(distance))
		}
		if distance > 0 && distance <= uint64(offset/frameHeaderLength) && parseFrame(data[offset:]) != nil {
			return offset
		}
	}
	return -1
}

// recoverRecords replays one frame's records, which end at the position end.
func (l *Log) recoverRecords(records []byte, end position) error {
	decoder := codec.NewDecoder(records)
	for decoder.HasMore() {
		kind := uint8(decoder.ReadUint())
		if kind == metadataRecord {
			l.metadata = slices.Clone(decoder.ReadBytes())
			continue
		}
		if kind == oldestSegmentRecord {
			l.oldestSequence = decoder.ReadUint()
			continue
		}
		group := l.GetGroup(GroupID{kv.RangeID(decoder.ReadUint()), kv.ReplicaID(decoder.ReadUint())})
		switch kind {
		case stateRecord:
			group.state = HardState{Term: decoder.ReadUint(), Vote: decoder.ReadUint(), Commit: decoder.ReadUint()}
		case entriesRecord:
			group.recoverEntries(&decoder, end)
		case truncateRecord:
			group.truncate(decoder.ReadUint(), decoder.ReadUint())
		case resetRecord:
			group.reset(decoder.ReadUint(), decoder.ReadUint())
		default:
			return fmt.Errorf("unknown record kind %d", kind)
		}
	}
	return decoder.Err()
}

func (g *Group) recoverEntries(decoder *codec.Decoder, end position) {
	g.state.Commit = decoder.ReadUint()
	firstIndex := decoder.ReadUint()
	if firstIndex <= g.baseIndex || firstIndex > g.GetLastIndex()+1 {
		// The earlier entries were in a removed segment. Its compaction's record follows, and gives the base term.
		g.reset(firstIndex-1, 0)
	}
	g.locations = g.locations[:firstIndex-1-g.baseIndex]
	for range decoder.ReadCount() {
		term, payload := decoder.ReadUint(), decoder.ReadBytes()
		lookahead := *decoder
		g.addLocation(term, end-position(len(lookahead.ReadRest())+len(payload)), payload)
	}
}
