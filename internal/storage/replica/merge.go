package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// A merge passes through both ranges' logs:
//
//  1. beginMergeEntry (left) blocks every other operation on the left range.
//  2. freezeEntry (right) ends the right range's leadership, and blocks every operation on it.
//  3. Every node confirms that it has applied both, and would replay both after a crash.
//  4. commitMergeEntry (left) extends the left range and deletes the right replica, on each node atomically.
//
// After a timeout or a change of the left leader, step 4 is replaced:
//
//  4. abortMergeEntry (left) decides the outcome.
//  5. unfreezeEntry (right) raises the right range's generation, so that this merge can never freeze it again. The
//     right leader proposes it on seeing the abort in its own node's left replica.
//  6. endMergeEntry (left) unblocks the left range, once its leader has seen that generation.

const mergeTimeoutTicks = 10

// mergeID names a merge by its beginMergeEntry.
type mergeID struct {
	leftID kv.RangeID
	index  uint64
}

func (m mergeID) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, m.leftID), m.index)
}

func readMergeID(decoder *codec.Decoder) mergeID {
	return mergeID{leftID: kv.RangeID(decoder.ReadUint()), index: decoder.ReadUint()}
}

type mergeIntent struct {
	id        mergeID
	right     *kv.RangeDescriptor
	isAborted bool
}

// Merge makes a range absorb its right neighbor. This node must lead both, and their voters must be on the same nodes.
func (s *Store) Merge(leftID, rightID kv.RangeID, done func(error)) {
	var boundsVersion uint64
	begin := proposeOnce(func(left *replica) error {
		right := s.directory.byID[rightID]
		if err := s.checkMerge(left, right); err != nil {
			return fmt.Errorf("merge with range %d: %w", rightID, err)
		}
		boundsVersion = left.boundsVersion
		return s.proposeChange(left, right.descriptor.Append([]byte{beginMergeEntry}))
	})
	s.startOperation(leftID, done, func(left *replica) (bool, error) {
		if hasBegun, err := begin(left); !hasBegun || left.merge != nil && !left.merge.isAborted {
			return false, err
		}
		if left.boundsVersion == boundsVersion {
			return false, ErrMergeAborted
		}
		return true, nil
	})
}

func (s *Store) checkMerge(left, right *replica) error {
	if err := s.checkIdleLeader(right); err != nil {
		return err
	}
	if left.descriptor.FindOutgoingNode() != 0 || right.descriptor.FindOutgoingNode() != 0 {
		return ErrRangeBusy
	}
	if !bytes.Equal(left.descriptor.Span.End, right.descriptor.Span.Start) {
		return errors.New("the ranges are not adjacent")
	}
	for _, member := range left.descriptor.Replicas {
		other, exists := right.descriptor.FindReplica(member.NodeID)
		if !exists || member.IsLearner || other.IsLearner || len(left.descriptor.Replicas) != len(right.descriptor.Replicas) {
			return errors.New("the ranges have a learner, or are not on the same nodes")
		}
		if !s.getFollowerStatus(left, member).IsCaughtUp || !s.getFollowerStatus(right, other).IsCaughtUp {
			return fmt.Errorf("node %d: %w", member.NodeID, ErrReplicaBehind)
		}
	}
	return nil
}

// advanceMerge takes the next step on the settled left leader. A refused proposal means that it has stepped down, and
// the next leader continues.
func (s *Store) advanceMerge(left *replica) {
	merge := left.merge
	right := s.directory.byID[merge.right.RangeID]
	switch {
	case merge.isAborted:
		if s.hasLeftGeneration(merge.right) {
			_ = s.proposeChange(left, []byte{endMergeEntry})
		}
	case len(left.mergeConfirmations) == len(left.descriptor.Replicas):
		_ = s.proposeBarrier(left, []byte{commitMergeEntry})
	case left.operation == nil || left.operation.tickCount > mergeTimeoutTicks:
		_ = s.proposeChange(left, []byte{abortMergeEntry})
	case s.checkIdleLeader(right) == nil && right.descriptor.Generation == merge.right.Generation:
		_ = s.proposeBarrier(right, merge.id.append([]byte{freezeEntry}))
	}
}

// hasLeftGeneration reports whether this node knows that a range has changed since it had this descriptor.
func (s *Store) hasLeftGeneration(descriptor *kv.RangeDescriptor) bool {
	if r := s.directory.byID[descriptor.RangeID]; r != nil && r.isInitialized() {
		return r.descriptor.Generation > descriptor.Generation
	}
	member, _ := descriptor.FindReplica(s.config.NodeID)
	return s.isRemoved(descriptor.RangeID, member.ReplicaID)
}

// supportMerge is every left replica's part in a merge: step 3, or step 5. It repeats on each tick.
func (s *Store) supportMerge(left *replica) {
	merge := left.merge
	right := s.directory.byID[merge.right.RangeID]
	switch {
	case right == nil || !s.applier.isLive:
	case merge.isAborted:
		if right.isSettledLeader() && right.descriptor.Generation == merge.right.Generation {
			_ = s.proposeChange(right, []byte{unfreezeEntry})
		}
	case right.frozenBy == merge.id:
		s.awaitSync(syncWaiter{callback: func() {
			if leaderNodeID := left.findNode(left.leaderID); leaderNodeID == s.config.NodeID {
				s.postUnlessHalted(func() { s.handleMergeConfirmation(leaderNodeID, merge.id) })
			} else if leaderNodeID != 0 {
				s.sendRecord(leaderNodeID, mergeConfirmationRecord, merge.id.append(nil))
			}
		}})
	}
}

func (s *Store) handleMergeConfirmation(from kv.NodeID, id mergeID) {
	left := s.directory.byID[id.leftID]
	if left == nil || !left.isLeader() || left.merge == nil || left.merge.id != id {
		return
	}
	if _, isMember := left.descriptor.FindReplica(from); isMember && !slices.Contains(left.mergeConfirmations, from) {
		left.mergeConfirmations = append(left.mergeConfirmations, from)
		s.advanceLeader(left)
	}
}

func (s *Store) applyMergeStep(r *replica, kind byte, decoder *codec.Decoder) error {
	switch kind {
	case beginMergeEntry:
		r.merge = &mergeIntent{id: mergeID{r.rangeID, r.appliedIndex}, right: kv.ReadRangeDescriptor(decoder)}
		r.mergeConfirmations = nil
	case freezeEntry:
		s.stopLeadership(r)
		r.frozenBy = readMergeID(decoder)
	case abortMergeEntry:
		r.merge = &mergeIntent{id: r.merge.id, right: r.merge.right, isAborted: true}
	case unfreezeEntry:
		r.frozenBy, r.descriptor = mergeID{}, makeNextDescriptor(r.descriptor)
	case endMergeEntry:
		r.merge = nil
	}
	if err := errors.Join(decoder.Err(), s.commitChange(r)); err != nil {
		return err
	}
	s.activateReplica(r)
	left := r
	if kind == freezeEntry {
		left = s.directory.byID[r.frozenBy.leftID]
	}
	if left != nil && left.merge != nil {
		s.supportMerge(left)
	}
	return nil
}

func (s *Store) applyMergeCommit(left *replica) error {
	right := s.directory.byID[left.merge.right.RangeID]
	if right != nil && !s.applier.isLive {
		if err := s.replayLog(right); err != nil {
			return err
		}
	}
	if right == nil || right.frozenBy != left.merge.id {
		return fmt.Errorf("range %d, which this node confirmed as frozen, is not", left.merge.right.RangeID)
	}
	leftSpans, leftError := s.listArbitrarySpans(left)
	rightSpans, rightError := s.listArbitrarySpans(right)
	if err := errors.Join(leftError, rightError); err != nil {
		return err
	}
	s.stopLeadership(left)
	merged := makeNextDescriptor(left.descriptor)
	merged.Generation = max(merged.Generation, right.descriptor.Generation+1)
	merged.Span.End = right.descriptor.Span.End
	left.descriptor, left.merge = merged, nil
	left.boundsVersion++
	left.sizeBytes += right.sizeBytes
	left.databaseCount += right.databaseCount
	left.applicationState = s.config.Application.MergeStates(left.applicationState, right.applicationState)
	s.detachReplica(right)
	err := addWrites(s.applier.batch, listTombstoneWrites(right.rangeID, mergedTombstone))
	if left.isQuarantined || right.isQuarantined {
		err = errors.Join(err, s.quarantineReplica(left, append(leftSpans, rightSpans...)))
	}
	if err := errors.Join(err, s.commitChange(left)); err != nil {
		return err
	}
	s.config.Application.ObserveState(left.applicationState)
	return nil
}

// findAbsorber returns the local replica whose log may yet absorb right, or nil. Until then right's data must stay.
func (s *Store) findAbsorber(right *replica) *replica {
	left := s.directory.byID[right.frozenBy.leftID]
	if left == nil || left.merge == nil || left.merge.id != right.frozenBy || left.merge.isAborted {
		return nil
	}
	return left
}

// mayBeAbsorbed also counts a left replica that is being replaced by a snapshot, which may hold the same merge.
func (s *Store) mayBeAbsorbed(right *replica) bool {
	return s.findAbsorber(right) != nil || s.isInstalling(right.frozenBy.leftID)
}
