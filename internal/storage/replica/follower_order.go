package replica

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
)

// SetFollowerOrder makes the leaders of this node form their quorums from the earliest of nodeIDs, while those keep up.
func (s *Store) SetFollowerOrder(nodeIDs []kv.NodeID) { s.peers.followerOrder.Store(&nodeIDs) }

// rankNode orders the peers for all ranges alike, so that their messages share batches. Beyond SetFollowerOrder, the order is random
// and differs between nodes, so that they do not all prefer the same peer. Any goroutine may call it.
func (s *Store) rankNode(nodeID kv.NodeID) uint64 {
	if order := s.peers.followerOrder.Load(); order != nil {
		if index := slices.Index(*order, nodeID); index >= 0 {
			return uint64(index)
		}
	}
	return (uint64(nodeID)^s.bootID>>32)*(s.bootID|1)>>1 | 1<<63
}
