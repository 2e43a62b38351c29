package locktable

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv/message"
)

// The concurrency limit learns only from failures, and what other classes have earned says nothing about a new one. So the blocks of
// new classes run one at a time, in the serial slot, until a comparison of their commits has found no pair that could have failed.

const (
	// A class leaves the serial slot after initialSerialBlockCount queued blocks, or renewedSerialBlockCount after an unsafe pair.
	initialSerialBlockCount, renewedSerialBlockCount = 32, 256
	// recentBlockCount is the number of committed blocks that the next one is compared with.
	recentBlockCount = 32
	// The first block of a class adds newClassWeight to statistics.newClassScore, and each later one subtracts 1.
	newClassWeight = 64
	// From varyingClassScore on, classes are too short-lived to leave the serial slot one by one, as with a trace ID in each statement.
	varyingClassScore = 32 * newClassWeight
)

// committedBlock has at most maxComparedLockCount of the reads that a block has shown its client, and as many of its writes.
type committedBlock struct {
	reads, writes []*lock
}

// needsSerialSlot reports whether the next block of class waits for limiter.serialHolder.
func (s *statistics) needsSerialSlot(class uint32) bool {
	found := s.get(class)
	return s.needsAdmission(class) && found.SerialBlockCount > 0 && !s.skipsSerialSlot(found)
}

// skipsSerialSlot reports whether classes vary, and class has had no recent unsafe pair.
func (s *statistics) skipsSerialSlot(class *shape) bool {
	return s.newClassScore >= varyingClassScore && class.SerialBlockCount <= initialSerialBlockCount
}

// updateNewClassScore follows the end of a block. Only blocks that have queued raise the score to varyingClassScore, so that
// a migration by a single client does not.
func (s *statistics) updateNewClassScore(owner *Owner) {
	class := s.get(owner.locker.Class)
	if class.hasEndedBlock {
		s.newClassScore = max(0, s.newClassScore-1)
	} else if owner.hasQueued || s.newClassScore >= varyingClassScore {
		s.newClassScore = min(s.newClassScore+newClassWeight, 2*varyingClassScore)
	}
	class.hasEndedBlock = true
	if s.skipsSerialSlot(class) {
		class.SerialBlockCount = 0
	}
}

// countSerialBlocks counts blockCount blocks of the class of owner.
func (s *statistics) countSerialBlocks(owner *Owner, blockCount int) {
	class := s.get(owner.locker.Class)
	class.SerialBlockCount = max(0, class.SerialBlockCount-blockCount)
}

// compareSerialBlock precedes the commit of the holder of the serial slot.
func (s *statistics) compareSerialBlock(owner *Owner) {
	var committed committedBlock
	for _, held := range owner.locks {
		if held.Mode.IsWrite() && len(committed.writes) < maxComparedLockCount {
			committed.writes = append(committed.writes, &lock{Lock: held.Lock})
		} else if held.IsVisible && held.Mode <= message.ModeRow && len(committed.reads) < maxComparedLockCount {
			committed.reads = append(committed.reads, &lock{Lock: held.Lock, predicate: held.predicate})
		}
	}
	if slices.ContainsFunc(s.recentBlocks, committed.isUnsafeWith) {
		s.get(owner.locker.Class).SerialBlockCount = renewedSerialBlockCount
	}
	s.recentBlocks = append(s.recentBlocks[max(0, len(s.recentBlocks)+1-recentBlockCount):], committed)
}

// isUnsafeWith reports whether each block changes what the other has shown, first at different reads. If both start with
// the same read, its update lock orders them.
func (b committedBlock) isUnsafeWith(other committedBlock) bool {
	left, right := b.findFirstChangedRead(other), other.findFirstChangedRead(b)
	return left != nil && right != nil && (!areOverlapping(left.Span, right.Span) || !left.predicate.HasSameFilter(right.predicate))
}

func (b committedBlock) findFirstChangedRead(writer committedBlock) *lock {
	for _, read := range b.reads {
		if slices.ContainsFunc(writer.writes, func(write *lock) bool {
			return areOverlapping(read.Span, write.Span) && getWriteConflict(read, write) != noConflict
		}) {
			return read
		}
	}
	return nil
}
