package replica

import (
	"errors"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// Store holds one node's replicas. It is safe for concurrent use. The range operations do not block, run on the
// range's leader, one at a time per range, and call done once, from the store's loop.
type Store struct{}

// Bootstrap durably creates nodeID's replicas of a new cluster's ranges. Every initial node calls it with the same
// descriptors, before its first Open. A descriptor's first replica campaigns first.
func Bootstrap(*engine.Engine, kv.NodeID, []*kv.RangeDescriptor) error { return errors.ErrUnsupported }

// Open recovers the store. It calls Application.ObserveState, but sends nothing before Start.
func Open(Config) (*Store, error) { return nil, errors.ErrUnsupported }

// Start starts replication.
func (s *Store) Start() {}

// Close stops the store. It does not close the engine.
func (s *Store) Close() error { return nil }

// Receive handles a message of Transport.Send. It does not block and does not retain message.
func (s *Store) Receive(from kv.NodeID, message []byte) {}

// ListRanges returns the local replicas that overlap span, in key order.
func (s *Store) ListRanges(span keys.Span) []RangeStatus { return nil }

// FindRange returns the local replica that holds key. If it has no live leader, its election gets priority.
func (s *Store) FindRange(key []byte) (RangeStatus, bool) { return RangeStatus{}, false }

// GetRange returns the local replica of a range.
func (s *Store) GetRange(rangeID kv.RangeID) (RangeStatus, bool) { return RangeStatus{}, false }

// ListPeers returns the nodes that share a range with this one.
func (s *Store) ListPeers() []PeerStatus { return nil }

// ObserveDescriptor removes the local replicas that descriptor proves obsolete. Any node may have reported it.
func (s *Store) ObserveDescriptor(descriptor *kv.RangeDescriptor) {}

// Split moves the keys from key on to a new range.
func (s *Store) Split(rangeID kv.RangeID, key []byte, rightID kv.RangeID, rightSizeBytes int64, done func(error)) {
}

// Merge makes a range absorb its right neighbor. This node must lead both, and their voters must be on the same nodes.
func (s *Store) Merge(leftID, rightID kv.RangeID, done func(error)) {}

// AddLearner adds a non-voting replica, which then receives a snapshot.
func (s *Store) AddLearner(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {}

// PromoteLearner makes a learner a voter. It fails with ErrReplicaBehind until the learner has caught up.
func (s *Store) PromoteLearner(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {}

// RemoveReplica removes a replica other than the leader's.
func (s *Store) RemoveReplica(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {}

// TransferLeadership hands the leadership to a voter that has caught up.
func (s *Store) TransferLeadership(rangeID kv.RangeID, nodeID kv.NodeID, done func(error)) {}

// ComputeChecksums makes every replica compute its checksum at one log index.
func (s *Store) ComputeChecksums(rangeID kv.RangeID, done func([]ReplicaChecksum, error)) {}
