package locktable

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Two blocks that each change what the other's client has seen cannot both commit, and locks find that out too late.
// So blocks run one at a time, under the admission lock, until their class has shown that it has no such pairs. Two classes
// share that lock if neither has written an index that the other has used.

// admissionSpan is a key that no row has.
var admissionSpan = keys.Span{Start: keys.RelativeSpan.End}

const (
	// recentBlockCount is the number of committed blocks that the next one is compared with.
	recentBlockCount = 32
	// maxComparedLockCount bounds the reads, and the writes, of one block in that comparison.
	maxComparedLockCount = 32
	// minFootprintBlockCount is the number of blocks from which a class's footprint counts as known.
	minFootprintBlockCount = 2
)

// addToFootprint leaves out the catalog, which every block reads.
func addToFootprint(footprint *message.Footprint, held *lock) {
	if held.Mode == message.ModeAdmission || held.Span.IsWithin(systemIndexSpan) {
		return
	}
	indexes := message.MakeIndexSet(held.Span)
	footprint.Used |= indexes
	if held.Mode >= message.ModeRow {
		footprint.Written |= indexes
	}
}

var systemIndexSpan = keys.Span{Start: keys.RelativeSpan.Start, End: keys.MakeIndexSpan(keys.FirstUserIndexID).Start}

var fullFootprint = message.Footprint{Used: ^message.IndexSet(0), Written: ^message.IndexSet(0)}

// predictFootprint returns the indexes that the next block of a class is expected to use.
func (s *statistics) predictFootprint(class uint32) message.Footprint {
	if found := s.get(class); found.BlockCount >= minFootprintBlockCount {
		return found.Footprint
	}
	return fullFootprint
}

// admit precedes an owner's first lock.
func (t *Table) admit(owner *Owner, now time.Duration) Outcome {
	class := owner.locker.Class
	switch {
	case class == 0:
		return Granted
	case owner.isAdmitted || len(owner.locks) > 0:
		return Granted
	case owner.IsAwaitingAdmission():
		return Waiting
	case !t.statistics.needsAdmission(class):
		owner.isAdmitted = true
		return Granted
	}
	owner.footprint = t.statistics.predictFootprint(class)
	outcome := t.submit(owner, []*lock{{Lock: message.Lock{Span: admissionSpan, Mode: message.ModeAdmission}, owner: owner}}, false, now)
	owner.hasQueued = outcome == Waiting
	return outcome
}

// block is what a committed block has shown its client, and what it has written.
type block struct {
	reads, writes []*lock
}

// Commit is Finish for an owner whose commit is ordered.
func (t *Table) Commit(owner *Owner, now time.Duration) {
	if owner.hasWrites && owner.locker.Class != 0 {
		t.statistics.recordCommit(owner)
	}
	if owner.hasQueued && owner.hasWrites {
		var committed block
		for _, held := range owner.locks {
			copied := &lock{Lock: held.Lock, predicate: held.predicate}
			if held.Mode.IsWrite() && len(committed.writes) < maxComparedLockCount {
				committed.writes = append(committed.writes, copied)
			} else if held.IsVisible && held.Mode <= message.ModeRow && len(committed.reads) < maxComparedLockCount {
				committed.reads = append(committed.reads, copied)
			}
		}
		recent := t.statistics.recentBlocks
		if slices.ContainsFunc(recent, committed.isUnsafeWith) {
			t.statistics.recordUnsafePair(owner.locker.Class)
		}
		t.statistics.recentBlocks = append(recent[max(0, len(recent)+1-recentBlockCount):], committed)
	}
	t.Finish(owner.txnID, now)
}

// isUnsafeWith reports whether each block changes what the other has shown, first at different reads. If both start with
// the same read, its update lock orders them.
func (b block) isUnsafeWith(other block) bool {
	left, right := b.findFirstChangedRead(other), other.findFirstChangedRead(b)
	return left != nil && right != nil && (!areOverlapping(left.Span, right.Span) || !left.predicate.HasSameFilter(right.predicate))
}

func (b block) findFirstChangedRead(writer block) *lock {
	for _, read := range b.reads {
		if slices.ContainsFunc(writer.writes, func(write *lock) bool {
			return areOverlapping(read.Span, write.Span) && getWriteConflict(read, write) != noConflict
		}) {
			return read
		}
	}
	return nil
}
