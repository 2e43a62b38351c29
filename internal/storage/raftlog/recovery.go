package raftlog

import (
	"errors"
	"fmt"
	"io"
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
	log.startSegment()
	log.durablePosition, log.watermark = log.pendingPosition, log.nextSequence-1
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
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		var firstSequence uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &firstSequence); err != nil {
			continue
		}
		if len(l.segments) > 0 && firstSequence != l.nextSequence {
			return fmt.Errorf("%w: frames %d to %d are damaged or missing", ErrCorrupt, l.nextSequence, firstSequence-1)
		}
		l.nextSequence = firstSequence
		if err := l.recoverSegment(l.addSegment(firstSequence)); err != nil {
			return fmt.Errorf("segment %q: %w", name, err)
		}
		if l.nextSequence == firstSequence {
			if name != names[len(names)-1] {
				return fmt.Errorf("%w: frame %d is damaged", ErrCorrupt, firstSequence)
			}
			// The segment holds no frame, and the next one replaces it under the same name.
			l.segments = l.segments[:len(l.segments)-1]
		}
	}
	return nil
}

func (l *Log) recoverSegment(segment *segment) error {
	data, err := readSyncedFile(l.fs, segment.path)
	if err != nil {
		return err
	}
	for offset := 0; ; l.nextSequence++ {
		length, isValid := parseFrame(data[offset:], l.nextSequence)
		if !isValid {
			// A frame is synced before the next is written, so only the last can be torn.
			if _, isNextValid := parseFrame(data[offset+length:], l.nextSequence+1); isNextValid {
				return fmt.Errorf("%w: frame %d at offset %d fails its checksum", ErrCorrupt, l.nextSequence, offset)
			}
			return nil
		}
		records := data[offset+frameHeaderLength : offset+length]
		offset += length
		if err := l.recoverRecords(records, makePosition(segment.number, offset)); err != nil {
			return fmt.Errorf("%w: frame %d: %w", ErrCorrupt, l.nextSequence, err)
		}
	}
}

// readSyncedFile syncs first, because a killed process may have left a frame that is only in the page cache.
func readSyncedFile(fs vfs.FS, path string) (data []byte, err error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.SyncData(); err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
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
