package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// manyFollowedCount is the number of rows after which a request reads the rest through an iterator, past the cache.
	manyFollowedCount = 64
)

// ErrAbsentRow is a defect, unless the row was reclaimed during the read.
var ErrAbsentRow = errors.New("index entry refers to a row that is absent")

// ReadOptions applies to one Read.
type ReadOptions struct {
	Snapshot kv.Version
	// MaxCost stops a scan once Reader.Cost exceeds it, after at least one key.
	MaxCost admission.Cost
	// ShouldSkip, if set, omits rows by their key.
	// The scan then restores no row that was deleted above Snapshot: its deleter has held that row's lock.
	ShouldSkip func(rowKey []byte) bool
	// IsLocked, if set, omits rows before they are read. Unlike ShouldSkip, it has no effect.
	IsLocked func(rowKey []byte) bool
	// Selector, if set, filters a scan's rows. If IsPacked is set too, the result holds their projections.
	Selector *fields.Selector
	IsPacked bool
	Pages    PageScope
	// IsLong is set if the request reads many keys.
	IsLong bool
	// MergesChunks lets a scan read the intents of a decided commit. Reader.NewestVersion does not cover those.
	MergesChunks bool
	// Bounds, unless nil, holds the local keys. A join that leaves it fails with message.StatusWrongRange.
	Bounds *keys.Span
}

// Read executes a point read or a scan.
func (r *Reader) Read(read kv.Read, options ReadOptions) (kv.Result, error) {
	startCost := r.Cost
	resume, err := r.findDeletionLimit(read, options.Snapshot, options.MaxCost-startCost)
	if err != nil {
		return kv.Result{}, err
	}
	options.MaxCost = max(options.MaxCost, options.MaxCost+r.Cost-startCost)
	if resume == nil {
		return r.readSpan(read, options)
	}
	if !read.IndexJoin {
		// The fill of a page would step over the remaining tombstones too. The page may retain its bounds.
		bounds := options.Pages.Bounds.Intersect(read.GetCoveredSpan(resume))
		options.Pages.Bounds = keys.Span{Start: bytes.Clone(bounds.Start), End: bytes.Clone(bounds.End)}
	}
	return r.readUntil(read, options, resume)
}

// readUntil scans the part of read that precedes resume.
func (r *Reader) readUntil(read kv.Read, options ReadOptions, resume []byte) (kv.Result, error) {
	part := read.GetCoveredSpan(resume)
	read.Start, read.End = part.Start, part.End
	result, err := r.readSpan(read, options)
	if result.Resume == nil {
		result.Resume = resume
	}
	return result, err
}

func (r *Reader) readSpan(read kv.Read, options ReadOptions) (kv.Result, error) {
	s := scanner{Reader: r, read: read, options: options, pairStart: len(r.pairs), packedStart: len(r.packed), followedStart: len(r.joinedKeys)}
	if read.End == nil {
		return s.readPoint()
	}
	span := keys.Span{Start: read.Start, End: read.End}
	if err := r.CheckIntents(span); err != nil && !s.selectCommittedChunks(err) {
		return r.readBeforeIntents(read, options, err)
	}
	startCost := r.Cost
	if err := s.scanWithChunks(span); err != nil {
		return kv.Result{}, err
	}
	if options.ShouldSkip != nil {
		return s.makeResult(), nil
	} else if options.Selector == nil {
		return s.restoreDeletedPairs()
	}
	if hasDeletions, err := r.HasDeletions(read.GetCoveredSpan(s.resume), options.Snapshot); !hasDeletions {
		return s.makeResult(), err
	}
	// Deleted rows are merged by key, so the scan is repeated for whole pairs.
	options.MaxCost, options.Selector, options.IsPacked = options.MaxCost+r.Cost-startCost, nil, false
	return r.readSpan(read, options)
}

// maxAwaitedChunkCount is the number of chunks that a scan without a limit has resolved at a time.
const maxAwaitedChunkCount = 16

// readBeforeIntents handles the failure of CheckIntents for a scan, so that the scan waits only for the chunks of a large
// commit that it reaches. It returns the rows before the first chunk, or else the failure for the next few chunks.
func (r *Reader) readBeforeIntents(read kv.Read, options ReadOptions, failure error) (kv.Result, error) {
	blocker, isBlocked := errors.AsType[*IntentError](failure)
	if !isBlocked || read.AwaitsAllIntents {
		return kv.Result{}, failure
	}
	chunks := r.intents.ListChunks(blocker.ID, blocker.Span)
	if len(chunks) == 1 {
		return kv.Result{}, failure
	}
	count := 1
	if read.Limit == 0 {
		count = min(len(chunks), maxAwaitedChunkCount)
	}
	if read.Reverse {
		chunks = chunks[len(chunks)-count:]
	}
	blocker.Span = blocker.Span.Intersect(keys.Span{Start: chunks[0].firstKey, End: keys.MakePrefixEnd(chunks[count-1].lastKey)})
	resume := blocker.Span.Start
	if read.Reverse {
		resume = blocker.Span.End
	}
	if read.GetCoveredSpan(resume).IsEmpty() {
		return kv.Result{}, blocker
	}
	return r.readUntil(read, options, resume)
}

// scanner is the state of one Read.
type scanner struct {
	*Reader
	read    kv.Read
	options ReadOptions
	// The result is what follows these positions in the reader's buffers.
	pairStart, packedStart, followedStart int
	rowCount                              int
	// chunks hold intents that are visible at the snapshot.
	chunks []*Chunk
	// resume is set once the scan must stop.
	resume []byte
}

func (s *scanner) makeResult() kv.Result {
	result := kv.Result{Pairs: s.pairs[s.pairStart:], JoinedKeys: s.joinedKeys[s.followedStart:], Resume: s.resume}
	if s.options.IsPacked {
		result.Packed, result.PackedCount = s.packed[s.packedStart:], s.rowCount
	}
	return result
}

func (s *scanner) readPoint() (_ kv.Result, err error) {
	if !s.options.IsLong || !s.options.IsPacked || s.read.IndexJoin {
		s.options.Selector, s.options.IsPacked = nil, false
	}
	var value []byte
	if s.options.IsLong {
		value, err = s.getThroughPages(s.read.Start, &s.options)
	} else {
		value, err = s.Get(s.read.Start, s.options.Snapshot)
	}
	if err == nil {
		err = s.addRow(s.read.Start, value)
	}
	return s.makeResult(), err
}

// scan reads each part of span from a page if there is one, and otherwise from the engine.
func (s *scanner) scan(span keys.Span) (err error) {
	if s.snapshotCopy != nil {
		return s.scanCopy(span)
	}
	scope, isReverse := &s.options.Pages, s.read.Reverse
	fillsEagerly := s.options.IsLong && !isReverse && (s.read.Limit == 0 || s.read.Limit >= maxPageEntryCount)
	for remaining := span; err == nil && s.resume == nil && !remaining.IsEmpty(); {
		found, part := s.findPage(scope, remaining, isReverse)
		if found == nil && fillsEagerly {
			if found, err = s.fillPage(scope, remaining.Start); err != nil {
				return err
			}
		}
		if found != nil {
			part, err = found.span, s.scanPage(found, remaining)
		} else {
			err = s.scanEngine(part)
		}
		if isReverse {
			remaining.End = part.Start
		} else {
			remaining.Start = part.End
		}
	}
	return err
}

func (s *scanner) scanEngine(span keys.Span) error {
	startCost := s.Cost
	if err := s.addRecords(span); err != nil {
		return err
	}
	if s.read.Reverse && s.resume != nil {
		span.Start = s.resume
	}
	return s.recordMiss(&s.options.Pages, span.Start, s.Cost-startCost)
}

// addRecords adds the engine's records of span until the result is full.
func (s *scanner) addRecords(span keys.Span) error {
	lookup := s.makeHistoryLookup(s.options.Snapshot, s.read.Reverse)
	defer lookup.closeCursors()
	return s.Iterate(span, s.read.Reverse, func(key []byte, record *Record) (bool, error) {
		err := s.addRecord(key, record, &lookup)
		return s.resume == nil, err
	})
}

// addRecord is addRowAndCheckLimits for a record of an iterator.
func (s *scanner) addRecord(key []byte, record *Record, lookup *historyLookup) (err error) {
	s.NewestVersion = max(s.NewestVersion, record.Version)
	value := record.Value
	if !s.options.IsPacked {
		key, value = s.retain(key), s.retain(value)
	}
	if record.Version > s.options.Snapshot {
		if value, err = lookup.getReplacedValue(key, record); err != nil {
			return err
		}
	}
	return s.addRowAndCheckLimits(key, value)
}

// addRowAndCheckLimits is addRow, and sets s.resume if the result is then full.
func (s *scanner) addRowAndCheckLimits(key, value []byte) error {
	err := s.addRow(key, value)
	if err == nil && s.isFull() {
		s.resume = s.read.MakeResumeAfter(s.retain(key))
	}
	return err
}

func (s *scanner) scanPage(source *page, span keys.Span) error {
	s.Cost += admission.CachedSeekCost
	index, end := source.findRecords(span)
	if s.hasManyNewerRecords(source, index, end) {
		return s.addRecords(keys.Span{Start: source.getKey(index), End: keys.MakeSuccessor(source.getKey(end - 1))})
	}
	step, rowCost := 1, s.getCachedRowCost()
	if s.read.Reverse {
		index, end, step = end-1, index-1, -1
	}
	if count := (end - index) * step; rowCost == 0 && source.maxVersion <= s.options.Snapshot && (s.read.Limit == 0 || s.rowCount+count < s.read.Limit) {
		// The scan only counts. The cost bounds the rows that one reply stands for.
		s.rowCount, s.Cost = s.rowCount+count, s.Cost+admission.CountedRowCost*admission.Cost(count)
		if count > 0 && s.isFull() {
			s.resume = s.read.MakeResumeAfter(source.getKey(end - step))
		}
		return nil
	}
	for ; index != end; index += step {
		s.Cost += rowCost + admission.CountedRowCost
		value, err := s.getPageValue(source, index, s.options.Snapshot)
		if err == nil {
			err = s.addRow(source.getKey(index), value)
		}
		if err != nil {
			return err
		}
		if s.isFull() {
			s.resume = s.read.MakeResumeAfter(source.getKey(index))
			break
		}
	}
	return nil
}

// hasManyNewerRecords reports whether the engine reads the records [first, end) of a page faster than the page does, which needs a
// point read for each one above the snapshot.
func (s *scanner) hasManyNewerRecords(source *page, first, end int) bool {
	if source.maxVersion <= s.options.Snapshot {
		return false
	}
	savedCost := -admission.SeekCost
	for _, version := range source.versions[first:end] {
		savedCost -= admission.ScannedRowCost
		if version > s.options.Snapshot {
			savedCost += admission.SeekCost
		}
	}
	return savedCost > 0
}

// getCachedRowCost returns the cost of one row of a page, beyond counting it and the bytes of the result.
func (s *scanner) getCachedRowCost() admission.Cost {
	if !s.options.IsPacked || s.read.IndexJoin {
		return admission.CachedRowCost
	}
	if selector := s.options.Selector; selector.GetTestCount() > 0 || !selector.Projection.IsEmpty() {
		return admission.CachedRowCost
	}
	return 0
}

func (s *scanner) isFull() bool {
	return s.Cost > s.options.MaxCost || s.read.Limit > 0 && s.rowCount >= s.read.Limit
}

// addRow adds key to the result, unless value is empty or the row is skipped or filtered out. It retains both slices
// unless the result is packed.
func (s *scanner) addRow(key, value []byte) (err error) {
	if len(value) == 0 {
		return nil
	}
	if isLocked := s.options.IsLocked; isLocked != nil && (s.read.IndexJoin && isLocked(value) || !s.read.IndexJoin && isLocked(key)) {
		return nil
	}
	var rowKey []byte
	if selector := s.options.Selector; s.options.IsPacked && selector.HasKeyLayout() {
		s.Cost += admission.CachedRowCost
		if value, err = selector.BuildRow(key); err != nil {
			return err
		}
	} else if s.read.IndexJoin {
		rowKey = value
		if value, err = s.joinEntry(rowKey); err != nil {
			return err
		}
	}
	if selector := s.options.Selector; selector != nil {
		if testCount := selector.GetTestCount(); testCount > 0 {
			isPassed := selector.Passes(value)
			s.Cost += admission.FieldTestCost*admission.Cost(testCount*(1+len(value)>>8)) + admission.Cost(selector.GetSearchTime())
			if !isPassed {
				return nil
			}
		}
		if s.options.IsPacked {
			size := len(s.packed)
			s.packed = selector.AppendProjection(s.packed, key, value)
			s.rowCount, s.Cost = s.rowCount+1, s.Cost+admission.ReadByteCost*admission.Cost(len(s.packed)-size)
			return nil
		}
	}
	s.addPair(kv.Pair{Key: key, Value: value, RowKey: rowKey})
	return nil
}

func (s *scanner) addPair(pair kv.Pair) {
	if s.options.ShouldSkip == nil || !s.options.ShouldSkip(pair.GetRowKey()) {
		s.pairs, s.rowCount = append(s.pairs, pair), s.rowCount+1
		s.Cost += admission.ReturnedPairCost + admission.ReadByteCost*admission.Cost(len(pair.Key)+len(pair.Value))
	}
}

func (s *scanner) joinEntry(rowKey []byte) ([]byte, error) {
	if s.options.Bounds != nil && !s.options.Bounds.Contains(rowKey) {
		return nil, message.StatusWrongRange
	}
	if s.options.Selector != nil {
		s.joinedKeys = codec.AppendBytes(s.joinedKeys, rowKey)
	}
	if s.followedCount++; s.followedCount == manyFollowedCount {
		s.ExpectManyKeys(keys.RelativeSpan)
	}
	value, err := s.getThroughPages(rowKey, &s.options)
	if err == nil && value == nil {
		return nil, fmt.Errorf("%w at snapshot %d", ErrAbsentRow, s.options.Snapshot)
	}
	return value, err
}
