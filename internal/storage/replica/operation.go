package replica

import (
	"fmt"

	"github.com/baltra/baltradb/internal/kv"
)

// operation is a range operation in progress on a leader.
type operation struct {
	// advance is called whenever the leader is settled, until it returns true or an error.
	advance   func(r *replica) (isDone bool, err error)
	done      func(error)
	tickCount int
	// endsWithLeadership means that losing the leadership is the operation's success.
	endsWithLeadership bool
}

// startOperation may be called by any goroutine.
func (s *Store) startOperation(rangeID kv.RangeID, done func(error), advance func(r *replica) (bool, error)) {
	s.postTask(func() {
		r := s.directory.byID[rangeID]
		if err := s.checkIdleLeader(r); err != nil {
			done(fmt.Errorf("range %d: %w", rangeID, err))
			return
		}
		s.runOperation(r, &operation{advance: advance, done: done})
	})
}

// runOperation starts an operation on an idle leader.
func (s *Store) runOperation(r *replica, started *operation) {
	r.operation = started
	s.activateReplica(r)
	s.advanceOperation(r)
}

func (s *Store) checkIdleLeader(r *replica) error {
	switch {
	case r == nil || !r.isLeader() || s.isHalted.Load():
		return ErrNotLeader
	case !r.isSettledLeader() || r.leadership == nil || r.operation != nil || r.isMerging():
		return ErrRangeBusy
	}
	return nil
}

func (s *Store) advanceOperation(r *replica) {
	operation := r.operation
	isDone, err := operation.advance(r)
	if err != nil {
		err = fmt.Errorf("range %d: %w", r.rangeID, err)
	}
	if isDone || err != nil {
		r.operation, r.isTransferring = nil, false
		s.markDirty(r)
		operation.done(err)
	}
}

// proposeOnce returns an operation that ends when the entry that propose proposes has been applied.
func proposeOnce(propose func(r *replica) error) func(r *replica) (bool, error) {
	isProposed := false
	return func(r *replica) (bool, error) {
		if isProposed {
			return true, nil
		}
		isProposed = true
		return false, propose(r)
	}
}

// proposeChange proposes an entry other than a command. The leader must be settled.
func (s *Store) proposeChange(r *replica, entry []byte) error {
	return s.recordProposal(r, r.rawNode.Propose(entry))
}

// proposeBarrier proposes an entry that ends the leadership. Another node may apply it first, so from now on the
// leadership starts no confirmation.
func (s *Store) proposeBarrier(r *replica, entry []byte) error {
	s.proposeCommands(r)
	if err := s.proposeChange(r, entry); err != nil {
		return err
	}
	r.leadership.isSealed = true
	s.confirmer.seal(r.leadership)
	return nil
}

// recordProposal takes Raft's answer to a proposal, which is an error only if the leader has just stepped down.
func (s *Store) recordProposal(r *replica, err error) error {
	s.markDirty(r)
	if err != nil {
		return ErrNotLeader
	}
	r.isChangePending = true
	s.activateReplica(r)
	return nil
}
