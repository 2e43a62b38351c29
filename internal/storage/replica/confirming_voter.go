package replica

import (
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
)

// GetConfirmingVoters implements Leadership.
func (l *leadership) GetConfirmingVoters() (preferred, alternate kv.ConfirmingVoter) {
	c := &l.store.confirmer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if l.confirmation.isSealed || l.confirmation.isStopped {
		return preferred, alternate
	}
	descriptor := l.GetDescriptor()
	var storage [maxInlineVoterCount]*confirmPeer
	peers := c.appendVoterPeersLocked(storage[:0], descriptor)
	if len(selectQuorum(peers)) != 1 {
		return preferred, alternate
	}
	describeVoter := func(peer *confirmPeer) kv.ConfirmingVoter {
		member, _ := descriptor.FindReplica(peer.nodeID)
		return kv.ConfirmingVoter{NodeID: member.NodeID, BootID: peer.bootID, RangeID: descriptor.RangeID, ReplicaID: member.ReplicaID, Term: l.term}
	}
	preferred = describeVoter(peers[0])
	if len(peers) == 1 || !peers[1].isLive {
		return preferred, alternate
	}
	alternate = describeVoter(peers[1])
	if !l.store.config.Settings.IsActive(clusterconfig.AlternateVoterVersion) {
		return preferred, alternate
	}
	preferred.Alternate = kv.AlternateVoter{NodeID: alternate.NodeID, BootID: alternate.BootID, ReplicaID: alternate.ReplicaID}
	return preferred, preferred.SwapAlternate()
}

// ConfirmLeader reports whether this node is voter or its alternate, and has voted in no later term. It does not block.
func (s *Store) ConfirmLeader(voter kv.ConfirmingVoter) bool {
	if voter.Alternate.NodeID == s.config.NodeID {
		voter = voter.SwapAlternate()
	}
	if voter.NodeID != s.config.NodeID || voter.BootID != s.bootID || !s.isServing.Load() {
		return false
	}
	s.directory.mutex.RLock()
	defer s.directory.mutex.RUnlock()
	r := s.directory.byID[voter.RangeID]
	return r != nil && r.id == voter.ReplicaID && s.confirmTerm(r, voter.Term)
}
