package replica

import (
	"sync"

	"github.com/tidwall/btree"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// directory indexes the replicas. Only the loop writes it, so only other goroutines lock it to read.
type directory struct {
	mutex sync.RWMutex
	byID  map[kv.RangeID]*replica
	// byStartKey holds the initialized replicas, which never overlap. A range's start key never changes.
	byStartKey btree.Map[string, *replica]
}

func (d *directory) add(r *replica) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.byID[r.rangeID] = r
}

func (d *directory) remove(r *replica) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.byID, r.rangeID)
	if r.isInitialized() {
		d.byStartKey.Delete(string(r.descriptor.Span.Start))
	}
}

// find returns the replica that holds key, or nil.
func (d *directory) find(key []byte) (result *replica) {
	d.byStartKey.Descend(string(key), func(_ string, r *replica) bool {
		if r.status.Descriptor.Span.Contains(key) {
			result = r
		}
		return false
	})
	return result
}

// listOverlapping returns the replicas that overlap span, in key order.
func (d *directory) listOverlapping(span keys.Span) (result []*replica) {
	start := span.Start
	if first := d.find(start); first != nil {
		start = first.status.Descriptor.Span.Start
	}
	d.byStartKey.Ascend(string(start), func(_ string, r *replica) bool {
		if !r.status.Descriptor.Span.Overlaps(span) {
			return false
		}
		result = append(result, r)
		return true
	})
	return result
}

// ListRanges returns the local replicas that overlap span, in key order.
func (s *Store) ListRanges(span keys.Span) []RangeStatus {
	s.directory.mutex.RLock()
	defer s.directory.mutex.RUnlock()
	replicas := s.directory.listOverlapping(span)
	statuses := make([]RangeStatus, len(replicas))
	for index, r := range replicas {
		statuses[index] = r.status
	}
	return statuses
}

// FindRange returns the local replica that holds key. It is for a request that this node cannot serve: an election
// of the range gets priority, and a follower checks its leader.
func (s *Store) FindRange(key []byte) (RangeStatus, bool) {
	s.directory.mutex.RLock()
	defer s.directory.mutex.RUnlock()
	r := s.directory.find(key)
	if r == nil {
		return RangeStatus{}, false
	}
	if r.status.LeaderNodeID == 0 {
		r.isRequested.Store(true)
	} else if r.status.LeaderNodeID != s.config.NodeID && !r.isCheckQueued.Swap(true) {
		s.postUnlessHalted(func() { s.checkLeader(r) })
	}
	return r.status, true
}

// GetRange returns the local replica of a range.
func (s *Store) GetRange(rangeID kv.RangeID) (RangeStatus, bool) {
	s.directory.mutex.RLock()
	defer s.directory.mutex.RUnlock()
	r := s.directory.byID[rangeID]
	if r == nil || r.status.Descriptor == nil {
		return RangeStatus{}, false
	}
	return r.status, true
}

// publishStatus makes a replica's current state visible to other goroutines.
func (s *Store) publishStatus(r *replica) {
	if !r.isInitialized() || r.isDestroyed {
		return
	}
	previous := r.status
	status := RangeStatus{
		Descriptor:    r.descriptor,
		LeaderNodeID:  r.findNode(r.leaderID),
		Term:          r.term.Load(),
		SizeBytes:     max(0, r.sizeBytes),
		DatabaseCount: r.databaseCount,
		AppliedIndex:  r.appliedIndex,
		IsQuarantined: r.isQuarantined,
		IsMerging:     r.isMerging(),
		IsRetained:    r.pendingTombstone != 0,
	}
	for _, member := range r.descriptor.Replicas {
		if r.isLeader() && member.ReplicaID != r.id {
			status.Followers = append(status.Followers, s.getFollowerStatus(r, member))
		}
	}
	s.directory.mutex.Lock()
	r.status = status
	if previous.Descriptor == nil {
		s.directory.byStartKey.Set(string(r.descriptor.Span.Start), r)
	}
	s.directory.mutex.Unlock()

	if previous.Descriptor != status.Descriptor {
		s.peers.isMembershipStale = true
	} else if previous.LeaderNodeID == status.LeaderNodeID {
		return
	}
	if s.config.OnRangeChange != nil && s.isStarted.Load() {
		s.config.OnRangeChange(status)
	}
}
