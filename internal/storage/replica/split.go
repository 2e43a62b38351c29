package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// ErrSizeChanged means that a range has grown or shrunk by more than SplitSizes.MaxChangeBytes.
var ErrSizeChanged = errors.New("the range's size has changed since its right side was measured")

// SplitSizes divides a range's size. The left side keeps what RightBytes leaves, which includes every write after the measurement.
type SplitSizes struct {
	// RangeBytes is RangeStatus.SizeBytes from just before RightBytes was measured.
	RangeBytes, RightBytes int64
	// MaxChangeBytes is zero for no limit.
	MaxChangeBytes int64
}

// Split moves the keys from key on to a new range, whose first leader is this node.
func (s *Store) Split(rangeID kv.RangeID, key []byte, rightID kv.RangeID, sizes SplitSizes, done func(error)) {
	entry := codec.AppendInt(codec.AppendUint(codec.AppendBytes([]byte{splitEntry}, key), rightID), sizes.RightBytes)
	key = bytes.Clone(key)
	s.startOperation(rangeID, done, proposeOnce(func(r *replica) error {
		if span := r.descriptor.Span; !span.Contains(key) || bytes.Equal(key, span.Start) {
			return fmt.Errorf("split key %x is not inside the span [%x, %x)", key, span.Start, span.End)
		}
		if rightID == 0 || s.directory.byID[rightID] != nil || s.isRemoved(rightID, 0) {
			return fmt.Errorf("range ID %d is not unused", rightID)
		}
		s.proposeCommands(r)
		if change := max(0, r.leadership.proposedSizeBytes) - sizes.RangeBytes; sizes.MaxChangeBytes > 0 && max(change, -change) > sizes.MaxChangeBytes {
			return ErrSizeChanged
		}
		if err := s.checkSplitReads(r, key); pebble.IsCorruptionError(err) {
			return err
		}
		return s.proposeBarrier(r, entry)
	}))
}

// checkSplitReads makes the reads of applySplit, which would quarantine even a range's last copy.
func (s *Store) checkSplitReads(r *replica, key []byte) error {
	var discarded pebble.Batch
	if _, err := s.config.Application.SplitData(keys.Span{Start: r.descriptor.Span.Start, End: key}, r.applicationState, &discarded); err != nil {
		return err
	}
	_, err := s.countDatabases(keys.Span{Start: key, End: r.descriptor.Span.End})
	return err
}

func (s *Store) applySplit(left *replica, decoder *codec.Decoder) error {
	key, rightID, rightSizeBytes := bytes.Clone(decoder.ReadBytes()), kv.RangeID(decoder.ReadUint()), decoder.ReadInt()
	s.stopLeadership(left)
	if err := s.quarantineSplitDatabase(left, key); err != nil {
		return err
	}
	rightState, err := s.config.Application.SplitData(keys.Span{Start: left.descriptor.Span.Start, End: key}, left.applicationState, s.applier.batch)
	if err := s.quarantineIfCorrupt(left, err); err != nil {
		return err
	}
	// The right side may be cleared below, which needs its keys in the engine.
	s.commitBatch()
	right := makeInitialState(makeNextDescriptor(left.descriptor))
	right.descriptor.RangeID, right.descriptor.Span.Start = rightID, key
	right.applicationState = rightState
	right.sizeBytes = max(0, min(rightSizeBytes, left.sizeBytes))
	right.databaseCount, err = s.countDatabases(right.descriptor.Span)
	if err := errors.Join(s.quarantineIfCorrupt(left, err), decoder.Err()); err != nil {
		return err
	}
	s.commitBatch()
	arbitrarySpans, err := s.listArbitrarySpans(left)
	if err != nil {
		return err
	}
	isRightRemoved, err := s.readTombstone(rightID, left.id)
	if err != nil {
		return err
	}
	left.descriptor = makeNextDescriptor(left.descriptor)
	left.descriptor.Span.End = key
	left.boundsVersion++
	left.sizeBytes -= right.sizeBytes
	left.databaseCount -= right.databaseCount

	// While this replica lagged, the right side may have moved away from this node, and perhaps back under a new ID.
	existing := s.directory.byID[rightID]
	if existing != nil && existing.id != left.id || isRightRemoved {
		return errors.Join(s.clearSpan(right.descriptor.Span), s.commitChange(left))
	}
	writes := append(listStateWrites(&right), listEpochWrites(rightID, left.recoveryEpoch.Load())...)
	if left.isQuarantined {
		writes = append(writes, makeQuarantineWrite(right.descriptor, arbitrarySpans))
	}
	if err := errors.Join(addWrites(s.applier.batch, writes), s.commitChange(left)); err != nil {
		return err
	}
	return s.startRightSide(left, existing, right)
}

func (s *Store) countDatabases(span keys.Span) (count int64, err error) {
	err = scanSpan(s.config.Engine.DB, keys.HeaderSpace.MakeSpan(span), func(_, _ []byte) bool {
		count++
		return true
	})
	return count, err
}

// startRightSide initializes the right side of a split. It may already exist, uninitialized, and have voted.
func (s *Store) startRightSide(left, existing *replica, state rangeState) error {
	var leaderID kv.ReplicaID
	if existing != nil {
		leaderID = existing.leaderID
	}
	right, err := s.initializeReplica(left.id, state)
	if err != nil {
		return err
	}
	switch {
	case leaderID != 0:
		// The leader has found the log empty, and would otherwise send a snapshot.
		s.acknowledgeState(right, leaderID, right.term.Load(), initialIndex, initialTerm)
	case left.isLeader() && right.term.Load() == initialTerm:
		s.stepRaft(right, makeRaftMessage(raftpb.MsgTimeoutNow, right.id, right.id, initialTerm))
	default:
		s.backOffCampaign(right)
	}
	return nil
}
