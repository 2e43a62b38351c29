package kvclient

import (
	"bytes"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/tidwall/btree"
)

const (
	maxKeySize         = 16 << 10
	maxValueSize       = 16 << 20
	maxTransactionSize = 8 << 30
	// versionOverhead is the memory of a buffered write beyond its key and value.
	versionOverhead = 112
)

// version is one buffered write, or one condition, of a key.
type version struct {
	// value is nil for a deletion.
	value     []byte
	previous  *version
	position  kv.Savepoint
	isWrite   bool
	condition message.Condition
}

type bufferEntry struct {
	key    []byte
	newest version
}

// bufferedIndex makes it cheap to write an index in key order.
type bufferedIndex struct {
	lowestKey, highestKey []byte
	hint                  btree.PathHint
}

// positionInterval is [start, end).
type positionInterval struct{ start, end kv.Savepoint }

// writeBuffer holds a transaction's writes until it commits: in memory up to a bound, and on the query node's disk
// beyond it. Storage therefore holds nothing of a running transaction, and savepoints are local.
type writeBuffer struct {
	config *Config
	meter  *admission.Meter

	// position is that of the next write. isPositionUsed is set if anything has it.
	position       kv.Savepoint
	isPositionUsed bool
	// rolledBack is sorted and disjoint.
	rolledBack []positionInterval

	entries *btree.BTreeG[*bufferEntry]
	probe   bufferEntry
	// indexes is sorted, and has an element for each index that has had a version.
	indexes []bufferedIndex
	arena   []byte
	// spill holds versions that are older than those in entries.
	spill                 *spillStore
	memorySize, totalSize int
}

func (b *writeBuffer) isEmpty() bool { return b.totalSize == 0 }

func (b *writeBuffer) usePosition() kv.Savepoint {
	b.isPositionUsed = true
	return b.position
}

func (b *writeBuffer) makeSavepoint() kv.Savepoint {
	if b.isPositionUsed {
		b.position, b.isPositionUsed = b.position+1, false
	}
	return b.position
}

func (b *writeBuffer) rollBackTo(savepoint kv.Savepoint) {
	end := b.makeSavepoint()
	if savepoint == 1 {
		b.close()
		return
	}
	for len(b.rolledBack) > 0 && b.rolledBack[len(b.rolledBack)-1].end >= savepoint {
		savepoint = min(savepoint, b.rolledBack[len(b.rolledBack)-1].start)
		b.rolledBack = b.rolledBack[:len(b.rolledBack)-1]
	}
	if savepoint < end {
		b.rolledBack = append(b.rolledBack, positionInterval{start: savepoint, end: end})
	}
}

func (b *writeBuffer) isRolledBack(position kv.Savepoint) bool {
	if len(b.rolledBack) == 0 {
		return false
	}
	index := sort.Search(len(b.rolledBack), func(index int) bool { return b.rolledBack[index].end > position })
	return index < len(b.rolledBack) && b.rolledBack[index].start <= position
}

// selectVersion returns the newest version of a chain that is in effect before a savepoint; zero means now.
func (b *writeBuffer) selectVersion(newest *version, before kv.Savepoint) *version {
	for newest != nil && ((before != 0 && newest.position >= before) || b.isRolledBack(newest.position)) {
		newest = newest.previous
	}
	return newest
}

// selectWrite is selectVersion for writes. A condition without a write is only ever a key's oldest version.
func (b *writeBuffer) selectWrite(newest *version, before kv.Savepoint) *version {
	if selected := b.selectVersion(newest, before); selected != nil && selected.isWrite {
		return selected
	}
	return nil
}

// searchIndexes returns the position of key's index in b.indexes, and whether it is there.
func (b *writeBuffer) searchIndexes(key []byte) (int, bool) {
	return slices.BinarySearchFunc(b.indexes, key, func(candidate bufferedIndex, key []byte) int {
		if keys.HaveSameIndex(candidate.lowestKey, key) {
			return 0
		}
		return bytes.Compare(candidate.lowestKey, key)
	})
}

// extendIndex records that key, which stays valid, has a version.
func (b *writeBuffer) extendIndex(key []byte) *bufferedIndex {
	position, isFound := b.searchIndexes(key)
	if !isFound {
		b.indexes = slices.Insert(b.indexes, position, bufferedIndex{lowestKey: key, highestKey: key})
	}
	index := &b.indexes[position]
	if bytes.Compare(key, index.highestKey) > 0 {
		index.highestKey = key
	} else if bytes.Compare(key, index.lowestKey) < 0 {
		index.lowestKey = key
	}
	return index
}

// listIndexSpans returns one span per index that covers its keys.
func (b *writeBuffer) listIndexSpans() (spans []keys.Span) {
	for _, index := range b.indexes {
		spans = append(spans, keys.Span{Start: index.lowestKey, End: keys.MakePrefixEnd(index.highestKey)})
	}
	return spans
}

// findVersion returns the version of key that is in effect before a savepoint, or nil.
func (b *writeBuffer) findVersion(key []byte, before kv.Savepoint) (*version, error) {
	position, isFound := b.searchIndexes(key)
	if !isFound || bytes.Compare(key, b.indexes[position].highestKey) > 0 {
		return nil, nil
	}
	if b.probe.key = key; b.entries != nil {
		if entry, isFound := b.entries.GetHint(&b.probe, &b.indexes[position].hint); isFound {
			if selected := b.selectVersion(&entry.newest, before); selected != nil {
				return selected, nil
			}
		}
	}
	if b.spill == nil {
		return nil, nil
	}
	newest, err := b.spill.findChain(key)
	return b.selectVersion(newest, before), err
}

func (b *writeBuffer) findWrite(key []byte, before kv.Savepoint) (*version, error) {
	found, err := b.findVersion(key, before)
	return b.selectWrite(found, before), err
}

func (b *writeBuffer) add(key []byte, added version) error {
	size := versionOverhead + len(key) + len(added.value)
	if err := checkWriteLimits(len(key), len(added.value), b.totalSize+size); err != nil {
		return err
	}
	if err := b.meter.Grow(size); err != nil {
		return err
	}
	b.memorySize, b.totalSize = b.memorySize+size, b.totalSize+size
	if b.entries == nil {
		b.entries = btree.NewBTreeGOptions(func(left, right *bufferEntry) bool { return bytes.Compare(left.key, right.key) < 0 },
			btree.Options{NoLocks: true})
	}
	added.position, added.value = b.usePosition(), retain(&b.arena, added.value)
	entry := &bufferEntry{key: retain(&b.arena, key), newest: added}
	if replaced, isFound := b.entries.SetHint(entry, &b.extendIndex(entry.key).hint); isFound {
		entry.newest.previous = &replaced.newest
	}
	if b.memorySize > b.config.SpillSize {
		return b.moveToSpill()
	}
	return nil
}

func checkWriteLimits(keySize, valueSize, transactionSize int) error {
	switch {
	case keySize > maxKeySize:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "index row size %d exceeds maximum %d", keySize, maxKeySize)
	case valueSize > maxValueSize:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "row is too big: size %d, maximum size %d", valueSize, maxValueSize)
	case transactionSize > maxTransactionSize:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "transaction writes more than %d bytes", maxTransactionSize)
	}
	return nil
}

func (b *writeBuffer) moveToSpill() (err error) {
	if b.spill == nil {
		if b.spill, err = openSpillStore(b.config.SpillDirectory, b.meter); err != nil {
			return err
		}
	}
	if b.entries != nil {
		if err := b.spill.addEntries(b.entries); err != nil {
			return err
		}
	}
	b.releaseMemory()
	return nil
}

func (b *writeBuffer) releaseMemory() {
	// A session may have reset its meter already.
	b.meter.Shrink(min(b.memorySize, b.meter.GetUsedSize()))
	b.entries, b.arena, b.memorySize = nil, nil, 0
}

// iterate calls visit with each key of span and its versions, until it returns false. The arguments stay valid.
func (b *writeBuffer) iterate(span keys.Span, isReverse bool, visit func(key []byte, newest *version) (bool, error)) (err error) {
	if b.spill != nil {
		if err := b.moveToSpill(); err != nil {
			return err
		}
		return b.spill.iterate(span, isReverse, visit)
	}
	if b.entries == nil {
		return nil
	}
	visitEntry := func(entry *bufferEntry) (hasMore bool) {
		if !span.Contains(entry.key) {
			return isReverse && bytes.Equal(entry.key, span.End)
		}
		hasMore, err = visit(entry.key, &entry.newest)
		return hasMore && err == nil
	}
	if isReverse {
		b.probe.key = span.End
		b.entries.Descend(&b.probe, visitEntry)
	} else {
		b.probe.key = span.Start
		b.entries.Ascend(&b.probe, visitEntry)
	}
	return err
}

// iterateMutations calls visit with the net effect on each key from start on, outside dropped, until it returns false.
func (b *writeBuffer) iterateMutations(start []byte, dropped []keys.Span, visit func(message.Mutation) bool) error {
	return b.iterate(keys.Span{Start: start, End: keys.RelativeSpan.End}, false, func(key []byte, newest *version) (bool, error) {
		last := b.selectVersion(newest, 0)
		if last == nil || slices.ContainsFunc(dropped, func(span keys.Span) bool { return span.Contains(key) }) {
			return true, nil
		}
		first := last
		for older := b.selectVersion(last.previous, 0); older != nil; older = b.selectVersion(older.previous, 0) {
			first = older
		}
		return visit(message.Mutation{Key: key, Value: last.value, IsWrite: last.isWrite, Condition: first.condition}), b.meter.Step(1)
	})
}

// close discards all writes. Savepoints stay valid.
func (b *writeBuffer) close() {
	if b.totalSize == 0 {
		return
	}
	b.releaseMemory()
	if b.spill != nil {
		b.spill.close()
	}
	b.spill, b.rolledBack, b.indexes, b.totalSize = nil, nil, nil, 0
}
