package replica

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/kv"
)

// With Config.ReadLease, a voter that confirms a leadership also promises not to vote or campaign in that range for
// that long. The leader may then skip confirmations until the promises of a majority end. The lease is per range and
// term. It ends with a change of the members, because a later majority need not include a promise, and for the rest of
// the term with a leadership transfer, whose votes ignore promises and may arrive at any later time.

const (
	// MaxReadLease is the longest Config.ReadLease. A node with leases does not vote for this long after it starts,
	// because it has forgotten its promises.
	MaxReadLease = 500 * time.Millisecond
	// A leader uses a promise for all but 1/leaseMarginDivisor of its duration, which covers the drift between clocks.
	leaseMarginDivisor = 8
)

// readLease is immutable.
type readLease struct {
	descriptor *kv.RangeDescriptor
	endTime    time.Duration
}

// votePromise is a voter's side of a lease.
type votePromise struct {
	endTime atomic.Int64
	// isVoting makes confirmations fail while the loop handles a vote, until it has published the new term. Each side
	// writes its own field before it reads the other's, so a vote and a promise never both succeed.
	isVoting atomic.Bool
}

func (p *votePromise) extend(endTime int64) {
	for previous := p.endTime.Load(); previous < endTime && !p.endTime.CompareAndSwap(previous, endTime); {
		previous = p.endTime.Load()
	}
}

// HasLease implements LeaseHolder.
func (l *leadership) HasLease() bool {
	lease := l.lease.Load()
	return lease != nil && lease.descriptor == l.GetDescriptor() && l.store.config.Clock.Now() < lease.endTime
}

// extendLease runs under the confirmer's mutex.
func (r *confirmRound) extendLease() {
	if l := r.leadership; r.promise > 0 && !l.confirmation.isLeaseForfeited {
		l.lease.Store(&readLease{descriptor: r.descriptor, endTime: r.startTime + r.promise - r.promise/leaseMarginDivisor})
	}
}

func (l *leadership) revokeLeaseLocked() {
	l.confirmation.isLeaseForfeited = true
	l.lease.Store(nil)
}

// revokeLease ends the lease of r's leadership for good.
func (s *Store) revokeLease(r *replica) {
	s.confirmer.mutex.Lock()
	defer s.confirmer.mutex.Unlock()
	r.leadership.revokeLeaseLocked()
}

// confirmTerm reports whether a voter has voted in no term above term. It runs on the transport's goroutine.
func (s *Store) confirmTerm(r *replica, term uint64) bool {
	if s.isSuspended(r) {
		return false
	}
	if s.config.ReadLease == 0 || r.term.Load() > term {
		return r.term.Load() <= term
	}
	r.promise.extend(int64(s.config.Clock.Now() + s.config.ReadLease))
	return !r.promise.isVoting.Load() && r.term.Load() <= term
}

// stepUnlessPromised steps a message, unless it can make the replica vote, for another or for itself, against a promise.
func (s *Store) stepUnlessPromised(r *replica, message *raftpb.Message) {
	// Only the vote requests of a transfer have a context.
	canVote := message.GetType() == raftpb.MsgPreVoteResp || message.GetType() == raftpb.MsgVote && len(message.GetContext()) == 0
	if s.config.ReadLease == 0 || !canVote {
		s.stepRaft(r, message)
		return
	}
	r.promise.isVoting.Store(true)
	s.markDirty(r)
	if s.config.Clock.Now() >= max(time.Duration(r.promise.endTime.Load()), s.openTime+MaxReadLease) {
		s.stepRaft(r, message)
	}
}
