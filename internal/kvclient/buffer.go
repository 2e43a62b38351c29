package kvclient

import (
	"bytes"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient/recordstore"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxKeySize         = 16 << 10
	maxValueSize       = 16 << 20
	maxTransactionSize = 8 << 30
	// versionOverhead is what a write counts toward the size limits, beyond its key and value.
	versionOverhead = 112
	// maxVisitedVersionCount is the number of versions of one key after which a scan seeks past the rest.
	maxVisitedVersionCount = 16
	// A transaction remembers maxDeletedRunCount runs of at least minDeletedRunLength keys.
	maxDeletedRunCount, minDeletedRunLength = 4, 32
)

// The flags of a record are writeFlag, and above it the condition.
const (
	writeFlag = 1
	anyFlags  = 0xff
)

// version is one buffered write, or one condition, of a key. A condition without a write never follows a write.
type version struct {
	// value is nil for a deletion.
	value     []byte
	position  kv.Savepoint
	isWrite   bool
	condition message.Condition
}

func (v *version) makeTag() recordstore.Tag {
	tag := recordstore.Tag{Position: uint32(v.position), Flags: uint8(v.condition) << 1}
	if v.isWrite {
		tag.Flags |= writeFlag
	}
	return tag
}

func decodeVersion(record recordstore.Record) version {
	tag := record.GetTag()
	return version{
		value: record.GetValue(), position: kv.Savepoint(tag.Position), isWrite: tag.Flags&writeFlag != 0, condition: message.Condition(tag.Flags >> 1),
	}
}

// positionInterval is [start, end).
type positionInterval struct{ start, end kv.Savepoint }

// writeBuffer holds a transaction's writes until it commits: in memory up to a bound, and on the query node's disk
// beyond it. Storage therefore holds nothing of a running transaction, and savepoints are local.
type writeBuffer struct {
	// position is that of the next write. isPositionUsed is set if anything has it.
	position          kv.Savepoint
	isPositionUsed    bool
	lastAddedPosition kv.Savepoint
	// firstAddedPosition is valid unless the buffer is empty.
	firstAddedPosition kv.Savepoint
	// rolledBack is sorted and disjoint.
	rolledBack []positionInterval

	records   recordstore.Store
	totalSize int
	// found is the result of the last findVersion.
	found version
	// deletedRuns holds the latest results of scans that passed many deletions.
	deletedRuns  []deletedRun
	emptiedSpans []emptiedSpan
}

// deletedRun is a span in which every write that is in effect at position or later is a deletion.
type deletedRun struct {
	span     keys.Span
	position kv.Savepoint
}

func makeWriteBuffer(config *Config, meter *admission.Meter) writeBuffer {
	return writeBuffer{position: 1, records: recordstore.Store{Meter: meter, Directory: config.SpillDirectory, MaxMemorySize: config.SpillSize}}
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
	b.deletedRuns, b.emptiedSpans = nil, nil
	if savepoint == 1 || !b.isEmpty() && savepoint <= b.firstAddedPosition {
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

// isInEffect reports whether a version precedes a savepoint, of which zero means now, and has not been rolled back.
func (b *writeBuffer) isInEffect(tag recordstore.Tag, before kv.Savepoint) bool {
	position := kv.Savepoint(tag.Position)
	return (before == 0 || position < before) && !b.isRolledBack(position)
}

// findVersion returns the version of key that is in effect before a savepoint, or nil. The next call overwrites it.
func (b *writeBuffer) findVersion(key []byte, before kv.Savepoint) (*version, error) {
	return b.decodeFoundVersion(b.records.Find(key, anyFlags, func(tag recordstore.Tag) bool { return b.isInEffect(tag, before) }))
}

// findRequired is findVersion, but may miss a condition on disk: verifying it again costs less than reading it.
func (b *writeBuffer) findRequired(key []byte) (*version, error) {
	return b.decodeFoundVersion(b.records.Find(key, writeFlag, func(tag recordstore.Tag) bool { return b.isInEffect(tag, 0) }))
}

func (b *writeBuffer) decodeFoundVersion(record recordstore.Record, err error) (*version, error) {
	if record == nil {
		return nil, err
	}
	b.found = decodeVersion(record)
	return &b.found, nil
}

// findWrite is findVersion for writes.
func (b *writeBuffer) findWrite(key []byte, before kv.Savepoint) (*version, error) {
	found, err := b.findVersion(key, before)
	if found == nil || !found.isWrite {
		return nil, err
	}
	return found, nil
}

func (b *writeBuffer) add(key []byte, added version) error {
	size := versionOverhead + len(key) + len(added.value)
	if err := checkWriteLimits(len(key), len(added.value), b.totalSize+size); err != nil {
		return err
	}
	added.position = b.usePosition()
	if err := b.records.Add(key, added.value, added.makeTag()); err != nil {
		return err
	}
	if b.isEmpty() {
		b.firstAddedPosition = added.position
	}
	b.totalSize, b.lastAddedPosition = b.totalSize+size, added.position
	if added.value != nil && len(b.deletedRuns)+len(b.emptiedSpans) > 0 {
		b.emptiedSpans = slices.DeleteFunc(b.emptiedSpans, func(emptied emptiedSpan) bool { return emptied.span.Contains(key) })
		b.deletedRuns = slices.DeleteFunc(b.deletedRuns, func(run deletedRun) bool { return run.span.Contains(key) })
	}
	return nil
}

func checkWriteLimits(keySize, valueSize, transactionSize int) error {
	switch {
	case keySize > maxKeySize:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "index row size %d exceeds maximum %d", keySize, maxKeySize)
	case valueSize > maxValueSize:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "row is too big: size %d, maximum size %d", valueSize, maxValueSize).MarkRestriction()
	case transactionSize > maxTransactionSize:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "transaction writes more than %d bytes", maxTransactionSize).MarkRestriction()
	}
	return nil
}

// iterateWrites calls visit with each key of span that has a write in effect before a savepoint, until it returns false.
// The value of a deletion is nil. The arguments stay valid.
func (b *writeBuffer) iterateWrites(span keys.Span, isReverse bool, before kv.Savepoint, visit func(key, value []byte) bool) error {
	var key []byte
	var selected recordstore.Record
	var versionCount int
	visitSelected := func() bool {
		return selected == nil || !decodeVersion(selected).isWrite || visit(key, selected.GetValue())
	}
	for hasMore := true; ; key, selected, versionCount = nil, nil, 0 {
		err := b.records.Iterate(span, isReverse, func(record recordstore.Record) (bool, error) {
			if !bytes.Equal(record.GetKey(), key) {
				hasMore = visitSelected()
				key, selected, versionCount = record.GetKey(), nil, 0
			}
			if (selected == nil || !isReverse) && b.isInEffect(record.GetTag(), before) {
				selected = record
			}
			versionCount++
			return hasMore && versionCount < maxVisitedVersionCount, nil
		})
		if err == nil && versionCount == maxVisitedVersionCount {
			selected, err = b.records.Find(key, anyFlags, func(tag recordstore.Tag) bool { return b.isInEffect(tag, before) })
		}
		if err != nil || !hasMore || !visitSelected() || versionCount < maxVisitedVersionCount {
			return err
		}
		if isReverse {
			span.End = key
		} else {
			span.Start = keys.MakePrefixEnd(key)
		}
	}
}

// findDeletedRun returns the part of span that a scan passes first and that is known to have only deletions, or nil.
func (b *writeBuffer) findDeletedRun(span keys.Span, isReverse bool, before kv.Savepoint) *keys.Span {
	for _, run := range b.deletedRuns {
		if leading := run.findLeadingPart(span, isReverse, before); leading != nil {
			return leading
		}
	}
	return nil
}

// findLeadingPart returns the part of span that a scan passes first and that the run covers before a savepoint, or nil.
func (r *deletedRun) findLeadingPart(span keys.Span, isReverse bool, before kv.Savepoint) *keys.Span {
	common := r.span.Intersect(span)
	isLeading := !isReverse && bytes.Equal(common.Start, span.Start) || isReverse && bytes.Equal(common.End, span.End)
	if isLeading && !common.IsEmpty() && (before == 0 || before >= r.position) {
		return &common
	}
	return nil
}

// addDeletedRun records that span has only deletions before a savepoint. It does nothing if that savepoint hides a write.
func (b *writeBuffer) addDeletedRun(span keys.Span, before kv.Savepoint) {
	position := b.lastAddedPosition + 1
	if before != 0 && before < position {
		return
	}
	b.deletedRuns = slices.DeleteFunc(b.deletedRuns, func(run deletedRun) bool { return span.ContainsSpan(run.span) })
	if len(b.deletedRuns) == maxDeletedRunCount {
		b.deletedRuns = slices.Delete(b.deletedRuns, 0, 1)
	}
	b.deletedRuns = append(b.deletedRuns, deletedRun{keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}, position})
}

// iterateMutations calls visit with the net effect on each key, in order, until it returns false. A key in dropped, which
// is sorted and disjoint, keeps only its condition: its row may have been copied to another index.
func (b *writeBuffer) iterateMutations(dropped []keys.Span, visit func(message.Mutation) (bool, error)) error {
	var mutation message.Mutation
	visitMutation := func() (bool, error) {
		for len(dropped) > 0 && bytes.Compare(dropped[0].End, mutation.Key) <= 0 {
			dropped = dropped[1:]
		}
		switch {
		case mutation.Key == nil:
		case len(dropped) == 0 || !dropped[0].Contains(mutation.Key):
			return visit(mutation)
		case mutation.Condition == message.ConditionAbsent || mutation.Condition == message.ConditionExists:
			return visit(message.Mutation{Key: mutation.Key, Condition: mutation.Condition})
		}
		return true, nil
	}
	hasMore := true
	err := b.records.Iterate(keys.RelativeSpan, false, func(record recordstore.Record) (_ bool, err error) {
		if !b.isInEffect(record.GetTag(), 0) {
			return true, nil
		}
		next := decodeVersion(record)
		if key := record.GetKey(); !bytes.Equal(key, mutation.Key) {
			hasMore, err = visitMutation()
			mutation.Key, mutation.Condition = key, next.condition
		}
		mutation.Value, mutation.IsWrite = next.value, next.isWrite
		return hasMore, err
	})
	if err == nil && hasMore {
		_, err = visitMutation()
	}
	return err
}

// close discards all writes. Savepoints stay valid.
func (b *writeBuffer) close() {
	if b.totalSize > 0 {
		b.records.Clear()
		b.rolledBack, b.deletedRuns, b.emptiedSpans, b.totalSize, b.found = nil, nil, nil, 0, version{}
	}
}
