package locktable

import (
	"math/bits"
	"slices"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxShapeCount bounds each of the two generations of shapes.
	maxShapeCount = 1024
	// A shape counts as one that precedes a write, and a class as one that writes, for initialTrustCount executions
	// from the start, and for renewedTrustCount after each that did.
	initialTrustCount, renewedTrustCount = 32, 4096
	// Each write adds renewedTrustCount to the prediction of its read, within these bounds. An execution beside another of the same
	// rows counts as contendedReadWeight, so a busy row is locked for update only while one in 32 of its reads precedes a write.
	minTrustCount, maxTrustCount, contendedReadWeight = -2 * renewedTrustCount, 8 * renewedTrustCount, renewedTrustCount / 32
	// A class is exempt from admission after minBlindCommitCount commits, while none has shown its client what it has read.
	minBlindCommitCount = 2
	// minObservedBlockCount is the number of blocks from which the statistics are stored for the next leader.
	minObservedBlockCount = 64
)

// statistics is what the table has learned about the database's statements.
type statistics struct {
	// A shape that is not used during one generation is forgotten.
	shapes, olderShapes map[uint32]*shape
	recentBlocks        []committedBlock
	newClassScore       int
	blockCount          int
	contention          contention
	// hasNewConfirmation is set from the confirmation of a prediction, which can add waits, until resolveAllDeadlocks.
	hasNewConfirmation bool
}

type shape struct {
	message.ShapeStatistics
	// countedOwner is the arrival of the last owner that PrecedesWrite has counted, and creditedOwner that of the last whose write it has.
	countedOwner, creditedOwner uint64
	// hasEndedBlock is set once a block of the class has ended in this table.
	hasEndedBlock bool
}

var confirmedPrediction = message.Prediction{RemainingCount: renewedTrustCount, IsConfirmed: true}

// weakenPrediction counts one execution. A negative count keeps a rare write from restoring the prediction.
func weakenPrediction(p *message.Prediction, isContended bool) {
	if isContended && (p.IsConfirmed || p.RemainingCount <= 0) {
		p.RemainingCount = max(p.RemainingCount-contendedReadWeight, minTrustCount)
	} else if p.RemainingCount > 0 {
		p.RemainingCount--
	}
	p.IsConfirmed = p.IsConfirmed && p.RemainingCount > 0
}

// creditWrite counts each owner once.
func (s *statistics) creditWrite(read *shape, owner *Owner) {
	if p := &read.PrecedesWrite; read.creditedOwner != owner.arrival {
		read.creditedOwner, p.RemainingCount = owner.arrival, min(p.RemainingCount+renewedTrustCount, maxTrustCount)
		s.hasNewConfirmation = s.hasNewConfirmation || !p.IsConfirmed && p.RemainingCount > 0
		p.IsConfirmed = p.RemainingCount > 0
	}
}

func (s *statistics) get(id uint32) *shape {
	found := s.shapes[id]
	if found != nil {
		return found
	}
	if found = s.olderShapes[id]; found == nil {
		initial := message.Prediction{RemainingCount: invariants.VaryValue("initialTrustCount", initialTrustCount, 1)}
		found = &shape{ShapeStatistics: message.ShapeStatistics{ID: id, PrecedesWrite: initial, Writes: initial}}
		found.SerialBlockCount = invariants.VaryValue("initialSerialBlockCount", initialSerialBlockCount, 1)
	}
	if s.shapes == nil || len(s.shapes) >= maxShapeCount {
		s.shapes, s.olderShapes = map[uint32]*shape{}, s.shapes
	}
	s.shapes[id] = found
	return found
}

// getRead returns a shape of its own for each index that a statement reads. In a join, an update lock on a table that the
// block does not write would keep the statement out of the queue for the table that it does.
func (s *statistics) getRead(read *message.Lock) *shape {
	return s.get(read.Shape + 0x9e3779b9*uint32(bits.TrailingZeros64(uint64(message.MakeIndexSet(read.Span)))+1))
}

// predictsWrite reports whether a read takes message.ModeUpdate. The zero shape is never followed by a write.
func (s *statistics) predictsWrite(read *message.Lock) bool {
	return read.Shape != 0 && s.getRead(read).PrecedesWrite.RemainingCount > 0
}

// expectsWrite reports whether owner holds or requests a read that has been seen to precede a write.
func (s *statistics) expectsWrite(owner *Owner) bool {
	return slices.ContainsFunc(owner.locks, s.isConfirmed) || owner.request != nil && slices.ContainsFunc(owner.request.locks, s.isConfirmed)
}

func (s *statistics) isConfirmed(read *lock) bool {
	return read.Mode == message.ModeUpdate && s.getRead(&read.Lock).PrecedesWrite.IsConfirmed
}

func (s *statistics) needsAdmission(class uint32) bool {
	found := s.get(class)
	return found.Writes.RemainingCount > 0 && found.BlindCommitCount < minBlindCommitCount
}

// recordCommit follows a block that has written. One without a visible read cannot fail, because its replay
// shows no difference.
func (s *statistics) recordCommit(owner *Owner) {
	isVisibleRead := func(held *lock) bool {
		return held.IsVisible && held.Mode <= message.ModeRow && held.Mode != message.ModeExists
	}
	class := s.get(owner.locker.Class)
	if class.SafeCommitCount >= 0 {
		class.SafeCommitCount++
	}
	switch {
	case class.BlindCommitCount < 0:
	case slices.ContainsFunc(owner.locks, isVisibleRead) || !owner.locker.IsReplayable:
		class.BlindCommitCount = -1
	default:
		class.BlindCommitCount++
	}
}

// queryLockSpan has the locks of kv.Txn.DescribeQuery, which take the mode of any read of their shape.
var queryLockSpan = keys.MakeIndexSpan(keys.QueryLockIndexID)

// recordOverlap is called with two overlapping locks of one owner.
func (s *statistics) recordOverlap(read, write *lock) {
	if write.Mode.IsRead() {
		read, write = write, read
	}
	// A row lock counts, because the write lock that follows may reach home only with the commit.
	isWritten := write.Mode == message.ModeRow && read.Span.IsPoint() || write.Mode.IsWrite() && !write.isTentative() && getWriteConflict(read, write) != noConflict
	if read.Mode.IsRead() && read.Shape != 0 && isWritten && !read.isCredited {
		read.isCredited = true
		s.creditWrite(s.getRead(&read.Lock), read.owner)
		s.creditWrite(s.getRead(&message.Lock{Span: queryLockSpan, LockOrigin: read.LockOrigin}), read.owner)
	}
}

// recordWrite is called when an owner takes more than read locks.
func (s *statistics) recordWrite(owner *Owner) {
	owner.hasWrites = true
	if owner.locker.Class != 0 {
		s.get(owner.locker.Class).Writes = confirmedPrediction
	}
}

func (s *statistics) recordEnd(owner *Owner) {
	if owner.locker.Class == 0 {
		return
	}
	s.blockCount++
	s.updateNewClassScore(owner)
	weakenPrediction(&s.get(owner.locker.Class).Writes, false)
	for _, held := range owner.locks {
		if held.Mode != message.ModeUpdate && !held.isContended {
			continue
		}
		if read := s.getRead(&held.Lock); read.countedOwner != owner.arrival {
			read.countedOwner = owner.arrival
			weakenPrediction(&read.PrecedesWrite, held.isContended)
		}
	}
}

// recordIdleReader drops the unconfirmed predictions about a block that idled after reading, so that the next such
// blocks do not each wait for readerTimeout.
func (s *statistics) recordIdleReader(owner *Owner) {
	drop := func(unconfirmed *message.Prediction) {
		if !unconfirmed.IsConfirmed {
			*unconfirmed = message.Prediction{}
		}
	}
	drop(&s.get(owner.locker.Class).Writes)
	for _, held := range owner.locks {
		if held.Mode == message.ModeUpdate {
			drop(&s.getRead(&held.Lock).PrecedesWrite)
		}
	}
}
