package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/blocking"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/pagetree"
)

// Changes is what a range's leader knows about writes. It covers a write before the engine shows it, so a Reader asks
// after it has read the data space. History is append-only, so no common engine snapshot is needed.
type Changes interface {
	// MayHaveDeletions reports false only if no key of span was deleted above version.
	MayHaveDeletions(span keys.Span, version kv.Version) bool
	// NarrowToDeletions returns a part of span, which is no point, outside which no key was deleted above version.
	NarrowToDeletions(span keys.Span, version kv.Version) keys.Span
	// AppendEpochsAfter is Watermarks.AppendEpochsAfter.
	AppendEpochsAfter(epochs []uint32, version kv.Version) ([]uint32, error)
	// GetIntents returns the chunks from their proposal until their removal is applied.
	GetIntents() Intents
}

// Reader reads one incarnation of a database by relative key. Its results are valid until the next Reset.
type Reader struct {
	// IgnoredIntents are read past.
	IgnoredIntents []message.CommitID
	// AssumesIntents treats every key in the interval of a large chunk as an intent, which saves reading the chunk. It is
	// for requests that can ignore an undecided commit.
	AssumesIntents bool
	// RecordPages, if it has a Set, serves ReadRecord. No write of the keys that are read may be in flight.
	RecordPages PageScope
	// Pacer, if set, is called before each point read, and in a long iteration.
	Pacer *admission.Pacer
	// Cost is the work since Reset.
	Cost admission.Cost
	// NewestVersion is the highest version among the latest values that were read since Reset.
	NewestVersion kv.Version

	// snapshotCopy, if set, takes the place of the engine.
	snapshotCopy *pagetree.Tree

	history *History
	changes Changes
	cache   CacheScope
	// dataPrefix is the database prefix and the incarnation.
	dataPrefix []byte
	// lowestEpoch is the lowest epoch whose history was consulted.
	lowestEpoch uint32

	// intents is valid if hasIntents is set.
	intents      Intents
	hasIntents   bool
	loadedChunks []loadedChunk

	// cursor serves point reads after ExpectManyKeys. No key lies in [gapStart, the cursor's position).
	cursor       *pebble.Iterator
	cursorBounds keys.Span
	gapStart     []byte
	// directSeekCount is the number of the cursor's next moves that do not try steps first.
	directSeekCount int
	// recordPage is the page of RecordPages that holds recordSpan, or nil if none holds a key of it.
	recordPage *page
	recordSpan keys.Span

	arena, storedKey, historySpanBuffer []byte
	// recordStart is the offset in arena of the last result of ReadRecord.
	recordStart        int
	pairs              []kv.Pair
	packed, joinedKeys []byte
	followedCount      int
	builder            pageBuilder
	// deferredCost is the work of the fills that misses have paid for, and what a hit is charged beyond its work. It joins
	// Cost in Close, so that it shortens no reply.
	deferredCost admission.Cost
	// WarmUpCost is the part of Cost that the database does not pay; see PageScope.IsWarmingUp.
	WarmUpCost admission.Cost
	// skippedKeyCount grows by the deleted keys that iterators step over.
	skippedKeyCount int
	epochs          []uint32
	// steppedKeyCount counts the calls of stepHook, which is countKey, bound once.
	steppedKeyCount int
	stepHook        func(key []byte) (isSkipped bool)
}

// Reset prepares r for a request, and reuses its buffers.
func (r *Reader) Reset(history *History, changes Changes, cache CacheScope, dataPrefix []byte) {
	clear(r.pairs)
	*r = Reader{
		history: history, changes: changes, cache: cache, dataPrefix: dataPrefix, lowestEpoch: math.MaxUint32,
		arena: r.arena[:0], storedKey: r.storedKey, pairs: r.pairs[:0], epochs: r.epochs, packed: r.packed[:0], joinedKeys: r.joinedKeys[:0], builder: r.builder,
		historySpanBuffer: r.historySpanBuffer, stepHook: r.stepHook,
	}
}

// Close ends a request. It returns StatusTooOld if consulted history has been dropped, which voids all results.
func (r *Reader) Close() (err error) {
	r.Cost, r.deferredCost = r.Cost+r.deferredCost, 0
	if r.cursor != nil {
		err = r.cursor.Close()
		r.cursor = nil
	}
	if r.lowestEpoch < r.history.GetFloor() {
		return message.StatusTooOld
	}
	return err
}

// GetBufferedSize returns the bytes that r holds for its results.
func (r *Reader) GetBufferedSize() int { return len(r.arena) + len(r.packed) + len(r.joinedKeys) }

// ExpectManyKeys makes the point reads within bounds share one iterator, so that the keys in a gap, as in a bulk load, cost
// one seek together. They then all see the engine as it is at the first of them.
func (r *Reader) ExpectManyKeys(bounds keys.Span) {
	if r.cursor == nil {
		r.cursorBounds = bounds
	}
}

func (r *Reader) appendStoredKey(buffer []byte, space keys.Space, key []byte) []byte {
	return append(space.AppendKey(buffer, r.dataPrefix), key...)
}

func (r *Reader) getRelativeKey(storedKey []byte) []byte {
	return storedKey[keys.SpaceLength+len(r.dataPrefix):]
}

// retain copies data into the arena.
func (r *Reader) retain(data []byte) []byte {
	start := len(r.arena)
	r.arena = append(r.arena, data...)
	return r.arena[start:len(r.arena):len(r.arena)]
}

func (r *Reader) openIterator(space keys.Space, span keys.Span) (*pebble.Iterator, error) {
	r.Cost += admission.SeekCost
	start := len(r.arena)
	r.arena = r.appendStoredKey(r.arena, space, span.Start)
	middle := len(r.arena)
	r.arena = r.appendStoredKey(r.arena, space, span.End)
	if r.stepHook == nil {
		r.stepHook = r.countKey
	}
	return r.history.engine.NewIter(&pebble.IterOptions{LowerBound: r.arena[start:middle], UpperBound: r.arena[middle:], SkipPoint: r.stepHook})
}

// pacedKeyCount is more keys than a request reads without a slot, unless they are deleted.
const pacedKeyCount = 2048

// countKey sees every key that an iterator reaches. One move of an iterator passes any number of tombstones, and cannot be interrupted.
func (r *Reader) countKey([]byte) (isSkipped bool) {
	r.steppedKeyCount++
	switch {
	case r.steppedKeyCount%pacedKeyCount != 0:
	case r.Pacer != nil:
		r.Pacer.Pace()
	default:
		blocking.NotifyObservers(0)
		admission.Yield()
	}
	return false
}

// ReadRecord returns the stored record of key, whatever its version, and ignores intents.
func (r *Reader) ReadRecord(key []byte) (record Record, err error) {
	r.Pacer.Pace()
	if record, isFound := r.findPageRecord(key); isFound {
		r.recordStart = len(r.arena)
		return record, nil
	}
	usesCursor := r.cursorBounds.Contains(key)
	if usesCursor && r.cursor == nil {
		if r.cursor, err = r.openIterator(keys.DataSpace, r.cursorBounds); err != nil {
			return Record{}, err
		}
	}
	r.storedKey = r.appendStoredKey(r.storedKey[:0], keys.DataSpace, key)
	start := len(r.arena)
	r.recordStart = start
	if usesCursor {
		err = r.appendFromCursor()
	} else {
		r.Cost += admission.SeekCost
		r.arena, err = r.cache.appendRecord(r.arena, r.dataPrefix, key, func(buffer []byte) ([]byte, error) {
			return appendValue(buffer, r.history.engine, r.storedKey)
		})
	}
	if err != nil || len(r.arena) == start {
		return Record{}, err
	}
	r.Cost += admission.ReadByteCost * admission.Cost(len(r.arena)-start)
	err = record.decode(r.arena[start:len(r.arena):len(r.arena)])
	return record, err
}

func (r *Reader) appendFromCursor() error {
	isBehind := r.gapStart == nil || bytes.Compare(r.storedKey, r.gapStart) < 0
	if isBehind || r.isCursorBelowKey() {
		if isBehind || !r.stepCursor() {
			r.Cost += admission.SeekCost / 2
			r.cursor.SeekGE(r.storedKey)
		}
		r.gapStart = append(r.gapStart[:0], r.storedKey...)
	}
	if r.cursor.Valid() && bytes.Equal(r.cursor.Key(), r.storedKey) {
		r.arena = append(r.arena, r.cursor.Value()...)
	}
	return r.cursor.Error()
}

func (r *Reader) isCursorBelowKey() bool {
	return r.cursor.Valid() && bytes.Compare(r.cursor.Key(), r.storedKey) < 0
}

const (
	// maxCursorStepCount is the number of steps that cost about as much as a seek.
	maxCursorStepCount = 3
	// maxDirectSeekCount seeks follow steps that did not reach their key. Pebble shortens a seek that follows another.
	maxDirectSeekCount = 8
)

// stepCursor moves the cursor forward to r.storedKey, and reports false if that takes more than maxCursorStepCount steps.
func (r *Reader) stepCursor() bool {
	if r.directSeekCount > 0 {
		r.directSeekCount--
		return false
	}
	for stepCount := 0; r.isCursorBelowKey(); stepCount++ {
		if stepCount == maxCursorStepCount {
			r.directSeekCount = maxDirectSeekCount
			return false
		}
		r.Cost += admission.ScannedRowCost
		r.cursor.NextPrefix()
	}
	return true
}

// ReadLatest is ReadRecord, but fails on an intent that is not ignored.
func (r *Reader) ReadLatest(key []byte) (Record, error) {
	if err := r.CheckIntents(keys.Span{Start: key}); err != nil {
		return Record{}, err
	}
	return r.ReadRecord(key)
}

// ReleaseValue gives back the memory of the last result of ReadRecord or ReadLatest, whose Value and Undo become invalid.
func (r *Reader) ReleaseValue() { r.arena = r.arena[:r.recordStart] }

// Get returns the value of key at snapshot, or nil.
func (r *Reader) Get(key []byte, snapshot kv.Version) ([]byte, error) {
	if r.snapshotCopy != nil {
		return r.getFromCopy(key, false), nil
	}
	record, err := r.ReadLatest(key)
	if err != nil {
		return nil, err
	}
	return r.getVisibleValue(key, &record, snapshot)
}

// getVisibleValue returns the value at snapshot of a key with the given latest record, or nil.
func (r *Reader) getVisibleValue(key []byte, record *Record, snapshot kv.Version) ([]byte, error) {
	r.NewestVersion = max(r.NewestVersion, record.Version)
	switch {
	case record.Exists() && record.Version <= snapshot:
		return record.Value, nil
	case record.Exists():
		if value, err := r.rewindRecord(record, snapshot); value != nil || err != nil {
			return value, err
		}
		return r.getFromHistory(key, snapshot)
	case r.changes.MayHaveDeletions(keys.Span{Start: key}, snapshot):
		return r.getFromHistory(key, snapshot)
	}
	return nil, nil
}

// Iterate calls visit for the records in span until it returns false. The arguments are valid during the call only.
func (r *Reader) Iterate(span keys.Span, isReverse bool, visit func(key []byte, record *Record) (bool, error)) error {
	var record Record
	return r.iterateSpace(keys.DataSpace, span, isReverse, func(key, value []byte) (bool, error) {
		if err := record.decode(value); err != nil {
			return false, err
		}
		return visit(key, &record)
	})
}

const freeStepsPerRow = 8

func (r *Reader) iterateSpace(space keys.Space, span keys.Span, isReverse bool, visit func(key, value []byte) (bool, error)) error {
	if span.IsEmpty() {
		return nil
	}
	iterator, err := r.openIterator(space, span)
	if err != nil {
		return err
	}
	// Next would step over every overwritten value of a hot row that the memtable still holds.
	start, step := (*pebble.Iterator).First, (*pebble.Iterator).NextPrefix
	if isReverse {
		start, step = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	visitedCount := 0
	for hasMore := start(iterator); hasMore; hasMore = hasMore && err == nil && step(iterator) {
		visitedCount++
		value := iterator.Value()
		r.Cost += admission.ScannedRowCost + admission.ReadByteCost*admission.Cost(len(value))
		hasMore, err = visit(r.getRelativeKey(iterator.Key()), value)
	}
	// A few replaced versions of each row are part of its cost. Beyond that, the iterator has stepped over deleted keys.
	if skippedCount := int(iterator.Stats().InternalStats.PointCount) - freeStepsPerRow*(visitedCount+freeStepsPerRow); skippedCount > 0 {
		r.Cost += admission.ScannedRowCost / 2 * admission.Cost(skippedCount)
		r.skippedKeyCount += skippedCount
	}
	if closeError := iterator.Close(); closeError != nil {
		return errors.Join(err, closeError)
	}
	return err
}

// HasChanged reports whether what predicate selects in span differs between version and targetVersion. A later write may
// have restored the earlier value, so the latest one does not tell. Without a predicate, every write above version counts.
// It fails on an intent that is not ignored.
func (r *Reader) HasChanged(span keys.Span, predicate *fields.Predicate, version, targetVersion kv.Version) (hasChanged bool, err error) {
	compare := func(key []byte, record *Record) (isUnchanged bool, err error) {
		if record.Exists() && record.Version <= version {
			return true, nil
		}
		var before, after []byte
		arenaSize := len(r.arena)
		if predicate != nil {
			r.Cost += admission.ScannedRowCost
			if before, err = r.getVisibleValue(key, record, version); err == nil {
				after, err = r.getVisibleValue(key, record, max(version, targetVersion))
			}
		}
		hasChanged, r.arena = predicate.Changes(before, after), r.arena[:arenaSize]
		return !hasChanged, err
	}
	if span.IsPoint() {
		record, err := r.ReadLatest(span.Start)
		if err == nil && (record.Exists() || predicate != nil) {
			recordStart := r.recordStart
			_, err = compare(span.Start, &record)
			r.arena = r.arena[:recordStart]
			return hasChanged, err
		} else if err != nil {
			return false, err
		}
		return r.HasDeletions(span, version)
	}
	if err := r.CheckIntents(span); err != nil {
		return false, err
	}
	if err := r.Iterate(span, false, compare); err != nil || hasChanged {
		return hasChanged, err
	}
	var compareError error
	err = r.iterateDeletions(span, version, false, func(key, _ []byte, _ uint32) bool {
		if !hasChanged && compareError == nil {
			_, compareError = compare(key, new(Record))
		}
		return !hasChanged && compareError == nil
	})
	return hasChanged, cmp.Or(err, compareError)
}
