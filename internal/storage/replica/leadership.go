package replica

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// maxCoalescedBytes ends the addition of commands to an entry.
	maxCoalescedBytes = 128 << 10
	// maxSmallCommandBytes is the size up to which copying and writing a command costs less than waking a thread.
	maxSmallCommandBytes = 16 << 10
)

// leadership implements Leadership.
type leadership struct {
	store      *Store
	replica    *replica
	term       uint64
	descriptor atomic.Pointer[kv.RangeDescriptor]

	// submitted holds commands that the loop has not seen. The inbox's mutex guards it.
	submitted []proposal
	// confirmation is guarded by the confirmer's mutex.
	confirmation confirmationState

	// proposals is in order: the commands of the entries in entrySizes, then those not yet given to Raft.
	proposals []proposal
	// entrySizes holds the command count of each unapplied entry, and proposedCount their sum.
	entrySizes    []int
	proposedCount int
	// proposedSizeBytes is the range's size once those entries are applied.
	proposedSizeBytes int64
	// isSealed means that a split, merge or freeze is proposed, so no further command is.
	isSealed  bool
	isStopped bool
}

type proposal struct {
	command *Command
	done    func(Outcome)
}

func (l *leadership) GetDescriptor() *kv.RangeDescriptor { return l.descriptor.Load() }

func (l *leadership) Confirm(done func(isConfirmed bool)) { l.store.confirmer.confirm(l, done) }

func (l *leadership) Resign() {
	l.store.postUnlessHalted(func() {
		if l.replica.leadership == l {
			l.store.abandonLeadership(l.replica)
		}
	})
}

func (l *leadership) Propose(command *Command, done func(Outcome)) {
	inbox := &l.store.inbox
	inbox.mutex.Lock()
	if len(l.submitted) == 0 {
		inbox.proposers = append(inbox.proposers, l)
	}
	l.submitted = append(l.submitted, proposal{command: command, done: done})
	switch {
	case inbox.isLogWriting && !l.store.isHalted.Load():
		inbox.mutex.Unlock()
	case inbox.isLoopRunning || len(command.Batch) > maxSmallCommandBytes:
		l.store.wakeLoopAndUnlock()
	case inbox.isProposalTaskQueued:
		inbox.mutex.Unlock()
	default:
		inbox.isProposalTaskQueued = true
		inbox.mutex.Unlock()
		l.store.executeShortTask(l.store.proposalTask)
	}
}

// proposeSubmitted runs the loop for the submitted commands, unless an iteration has taken them or a log write holds them.
func (s *Store) proposeSubmitted() {
	s.inbox.mutex.Lock()
	s.inbox.isProposalTaskQueued = false
	if len(s.inbox.proposers) == 0 || s.inbox.isLogWriting && !s.isHalted.Load() {
		s.inbox.mutex.Unlock()
		return
	}
	s.runLoopInlineAndUnlock()
}

func (l *leadership) hasCommands() bool { return l != nil && len(l.proposals) > 0 }

func (s *Store) acceptCommands(l *leadership) {
	s.inbox.mutex.Lock()
	l.proposals = append(l.proposals, l.submitted...)
	clear(l.submitted)
	l.submitted = l.submitted[:0]
	s.inbox.mutex.Unlock()
	if l.isStopped {
		l.failProposals()
		return
	}
	s.activateReplica(l.replica)
	s.markDirty(l.replica)
}

// proposeCommands gives the waiting commands to Raft, in as few entries as possible.
func (s *Store) proposeCommands(r *replica) {
	l := r.leadership
	if l == nil || l.isSealed || r.isTransferring {
		return
	}
	for l.proposedCount < len(l.proposals) {
		waiting := l.proposals[l.proposedCount:]
		count, size := 0, 0
		for ; count < len(waiting) && size < maxCoalescedBytes; count++ {
			size += len(waiting[count].command.Batch)
		}
		s.applier.buffer = s.applier.appendCommandEntry(s.applier.buffer[:0], r.boundsVersion, waiting[:count])
		// Raft copies the data. It refuses only after stepping down, and the next Ready then ends the leadership.
		if r.rawNode.Propose(s.applier.buffer) != nil {
			return
		}
		for index := range waiting[:count] {
			l.proposedSizeBytes += waiting[index].command.SizeDelta
			waiting[index].command = nil
		}
		l.entrySizes = append(l.entrySizes, count)
		l.proposedCount += count
	}
}

// appendCommandEntry encodes the combined effect of commands. It ends with one Pebble batch that holds all their writes.
func (a *applier) appendCommandEntry(buffer []byte, boundsVersion uint64, proposals []proposal) []byte {
	var sizeDelta, databaseCountDelta int64
	for _, proposal := range proposals {
		sizeDelta += proposal.command.SizeDelta
		databaseCountDelta += proposal.command.DatabaseCountDelta
	}
	buffer = codec.AppendUint(append(buffer, commandEntry), boundsVersion)
	buffer = codec.AppendInt(codec.AppendInt(buffer, sizeDelta), databaseCountDelta)
	buffer = codec.AppendBytes(buffer, proposals[len(proposals)-1].command.State)
	batchOffset, writeCount := len(buffer), uint32(0)
	buffer = append(buffer, make([]byte, batchrepr.HeaderLen)...)
	for index, proposal := range proposals {
		if header, hasHeader := batchrepr.ReadHeader(proposal.command.Batch); hasHeader {
			writeCount += header.Count
			buffer = append(buffer, proposal.command.Batch[batchrepr.HeaderLen:]...)
		}
		if summary := &proposal.command.Summary; summary.Key != nil && !startsWithSummary(proposals[index+1:], summary.Key) {
			writeCount++
			buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, byte(pebble.InternalKeyKindSet)), summary.Key), summary.Value)
		}
	}
	batchrepr.SetCount(buffer[batchOffset:], writeCount)
	return a.compressBatch(buffer, batchOffset)
}

// startsWithSummary reports whether the first Summary in proposals has key.
func startsWithSummary(proposals []proposal, key []byte) bool {
	index := slices.IndexFunc(proposals, func(candidate proposal) bool { return candidate.command.Summary.Key != nil })
	return index >= 0 && bytes.Equal(proposals[index].command.Summary.Key, key)
}

// completeEntry moves the callbacks of the oldest unapplied entry to callbacks.
func (l *leadership) completeEntry(callbacks []func(Outcome)) []func(Outcome) {
	count := l.entrySizes[0]
	for _, proposal := range l.proposals[:count] {
		callbacks = append(callbacks, proposal.done)
	}
	l.proposals = slices.Delete(l.proposals, 0, count)
	l.entrySizes = slices.Delete(l.entrySizes, 0, 1)
	l.proposedCount -= count
	return callbacks
}

func (l *leadership) failProposals() {
	proposals, proposedCount := l.proposals, l.proposedCount
	l.proposals, l.entrySizes, l.proposedCount = nil, nil, 0
	for index, proposal := range proposals {
		if index < proposedCount {
			proposal.done(Unknown)
		} else {
			proposal.done(Rejected)
		}
	}
}

// advanceLeader starts whatever a leader's applied state now allows.
func (s *Store) advanceLeader(r *replica) {
	if !r.isSettledLeader() || r.isQuarantined || s.isHalted.Load() {
		return
	}
	if r.leadership == nil && r.frozenBy == (mergeID{}) {
		r.leadership = &leadership{store: s, replica: r, term: r.term.Load(), proposedSizeBytes: r.sizeBytes}
		r.leadership.descriptor.Store(r.descriptor)
		s.config.Application.StartLeadership(r.leadership, r.applicationState)
	}
	s.advanceSwap(r)
	if r.merge != nil {
		s.advanceMerge(r)
	}
	if r.operation != nil && !r.isChangePending {
		s.advanceOperation(r)
	}
}

func (s *Store) stopLeadership(r *replica) {
	l := r.leadership
	if l == nil {
		return
	}
	r.leadership, l.isStopped = nil, true
	s.config.Application.StopLeadership(l)
	s.confirmer.stop(l)
	l.failProposals()
}

// stopLeading ends everything that r did as a leader.
func (s *Store) stopLeading(r *replica, reason error) {
	s.stopLeadership(r)
	operation := r.operation
	if operation != nil && operation.endsWithLeadership {
		reason = nil
	}
	r.leaderState = leaderState{}
	if operation != nil {
		operation.done(reason)
	}
}
