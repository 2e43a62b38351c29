package manifest

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/backup/block"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
)

// A segment is blocks of records in key order, then its footer as a block of JSON, then that block's size in trailerSize bytes.
const (
	targetBlockSize, trailerSize = 64 << 10, 4
	// footerReadSize is the end of a segment that is read in the expectation that it holds the footer.
	footerReadSize = 16 << 10
)

// logID names a log.
type logID struct {
	nonce uint64
	// storeID is the identity of the store that the records describe.
	storeID uint64
	// expiryTime is the Checkpoint.WindowStart from which the log is obsolete.
	expiryTime int64
}

func (id logID) String() string {
	return fmt.Sprintf("%016x.%x.%x", id.nonce, id.storeID, id.expiryTime)
}

func (id logID) getShard() uint32 { return uint32(id.nonce % ShardCount) }

func makeShardPrefix(shard uint32) string { return fmt.Sprintf("%s%02x/", segmentPrefix, shard) }

func (id logID) makeSegmentPrefix() string { return makeShardPrefix(id.getShard()) + id.String() + "." }

// cutNumbers parses the first count fields of name as hexadecimal numbers.
func cutNumbers(name string, count int) (numbers []uint64, rest string, isValid bool) {
	for range count {
		var field string
		field, name, _ = strings.Cut(name, ".")
		number, err := strconv.ParseUint(field, 16, 64)
		if err != nil {
			return nil, "", false
		}
		numbers = append(numbers, number)
	}
	return numbers, name, true
}

func cutLogID(name string) (_ logID, rest string, isValid bool) {
	numbers, rest, isValid := cutNumbers(name, 3)
	if !isValid {
		return logID{}, "", false
	}
	return logID{nonce: numbers[0], storeID: numbers[1], expiryTime: int64(numbers[2])}, rest, true
}

// segment is what a listing shows. It replaces each segment of its log whose sequence numbers are within its own.
type segment struct {
	log                         logID
	firstSequence, lastSequence uint64
	lastChangeTime              int64
	checkpointCount             int
	filter                      keyFilter
	size                        int64
}

func (s *segment) makeKey() string {
	return fmt.Sprintf("%s%08x.%x.%x.%x.%s",
		s.log.makeSegmentPrefix(), s.lastSequence, s.firstSequence, s.lastChangeTime, s.checkpointCount, base64.RawURLEncoding.EncodeToString(s.filter[:]))
}

func parseSegmentName(name string, size int64) (_ segment, isValid bool) {
	log, rest, _ := cutLogID(name)
	numbers, rest, isValid := cutNumbers(rest, 4)
	filter, err := base64.RawURLEncoding.DecodeString(rest)
	if !isValid || err != nil || len(filter) != len(keyFilter{}) {
		return segment{}, false
	}
	return segment{
		log: log, lastSequence: numbers[0], firstSequence: numbers[1], lastChangeTime: int64(numbers[2]), checkpointCount: int(numbers[3]),
		filter: keyFilter(filter), size: size,
	}, true
}

func (s *segment) containsSegment(other *segment) bool {
	return s.firstSequence <= other.firstSequence && other.lastSequence <= s.lastSequence
}

func makeGapID(log logID, lastSequence uint64) string {
	return fmt.Sprintf("%v.%08x", log, lastSequence)
}

type footer struct {
	// HashKey is the cluster's argument of keys.MakeDatabasePrefix.
	HashKey []byte `json:"hash_key"`
	// LogFilter holds the keys of this segment and all earlier ones, and so bounds what a missing one had.
	LogFilter   []byte        `json:"log_filter"`
	Checkpoints []Checkpoint  `json:"checkpoints,omitempty"`
	Blocks      []blockHandle `json:"blocks,omitempty"`
}

// blockHandle locates a block, which starts at the end of the previous one.
type blockHandle struct {
	FirstKey  []byte `json:"key"`
	EndOffset int64  `json:"end"`
}

// encodeSegment sorts the records of batch.
func encodeSegment(batch Batch, hashKey []byte, logFilter keyFilter) ([]byte, error) {
	slices.SortFunc(batch.Records, func(left, right Record) int { return bytes.Compare(left.Key, right.Key) })
	var encoded, data, firstKey []byte
	var blocks []blockHandle
	for index, record := range batch.Records {
		if len(data) == 0 {
			firstKey = record.Key
		}
		data = codec.AppendBytes(codec.AppendBytes(data, record.Key), record.Value)
		if len(data) >= targetBlockSize || index == len(batch.Records)-1 {
			encoded, data = block.Append(encoded, data), data[:0]
			blocks = append(blocks, blockHandle{FirstKey: firstKey, EndOffset: int64(len(encoded))})
			admission.Yield()
		}
	}
	data, err := json.Marshal(footer{HashKey: hashKey, LogFilter: logFilter[:], Checkpoints: batch.Checkpoints, Blocks: blocks})
	footerOffset := len(encoded)
	encoded = block.Append(encoded, data)
	return binary.BigEndian.AppendUint32(encoded, uint32(len(encoded)-footerOffset)), err
}

// openedSegment reads the records of a segment. Its methods return codec.ErrMalformed if that is corrupt.
type openedSegment struct {
	segment
	footer
	bucket Bucket
	// data, unless it is nil, is the whole segment.
	data []byte
}

func (s *openedSegment) readRange(ctx context.Context, offset, end int64) ([]byte, error) {
	if offset < 0 || end < offset || end > s.size {
		return nil, codec.ErrMalformed
	} else if s.data != nil {
		return s.data[offset:end], nil
	}
	return s.bucket.ReadRange(ctx, s.makeKey(), offset, end-offset)
}

func (s *openedSegment) loadFooter(ctx context.Context) error {
	if s.size < trailerSize {
		return codec.ErrMalformed
	}
	tail, err := s.readRange(ctx, max(0, s.size-footerReadSize), s.size)
	if err != nil {
		return err
	} else if int64(len(tail)) == s.size {
		s.data = tail
	}
	size := int64(binary.BigEndian.Uint32(tail[len(tail)-trailerSize:])) + trailerSize
	if size > int64(len(tail)) {
		if tail, err = s.readRange(ctx, s.size-size, s.size); err != nil {
			return err
		}
	}
	data, err := block.Read(block.NewSource(tail[len(tail)-int(size):]), new([]byte))
	if err != nil || json.Unmarshal(data, &s.footer) != nil || len(s.LogFilter) != len(keyFilter{}) {
		return codec.ErrMalformed
	}
	return nil
}

// readRecords makes one request at most. The result does not retain the records of other keys.
func (s *openedSegment) readRecords(ctx context.Context, span keys.Span) (records []Record, _ error) {
	countBlocksBefore := func(key []byte) int {
		return sort.Search(len(s.Blocks), func(index int) bool { return bytes.Compare(s.Blocks[index].FirstKey, key) >= 0 })
	}
	// The records of one key can span several blocks.
	firstIndex, endIndex, offset := countBlocksBefore(span.Start)-1, countBlocksBefore(span.End), int64(0)
	if endIndex == 0 {
		return nil, nil
	} else if firstIndex > 0 {
		offset = s.Blocks[firstIndex-1].EndOffset
	}
	encoded, err := s.readRange(ctx, offset, s.Blocks[endIndex-1].EndOffset)
	var scratch []byte
	for source := block.NewSource(encoded); err == nil && source.N > 0; {
		var data []byte
		data, err = block.Read(source, &scratch)
		for decoder := codec.NewDecoder(data); err == nil && decoder.HasMore(); err = decoder.Err() {
			key, value := decoder.ReadBytes(), decoder.ReadBytes()
			if span.Contains(key) {
				pair := slices.Concat(key, value)
				records = append(records, Record{Key: pair[:len(key):len(key)], Value: pair[len(key):]})
			}
		}
		admission.Yield()
	}
	return records, err
}
