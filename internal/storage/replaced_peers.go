package storage

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// peerRecord lets a restarted node recognize a replaced peer, which gossip has forgotten and which will never check its disk.
type peerRecord struct {
	// Address is the last at which the peer was live.
	Address    string
	IsReplaced bool `json:",omitempty"`
}

// trackReplacedPeers keeps nodeRecord.Peers current, and ends the store's wait for the replaced ones.
func (n *node) trackReplacedPeers(ctx context.Context) {
	for {
		peers, isChanged := updatePeerRecords(n.id, n.getRecord().Peers, n.store.ListPeers(), n.gossip.GetView())
		for nodeID, peer := range peers {
			if peer.IsReplaced && n.store.IsWithheld() {
				n.store.ReportReplacement(nodeID)
			}
		}
		if isChanged {
			if err := n.updateRecord(func(record *nodeRecord) error {
				record.Peers = peers
				return nil
			}); err != nil {
				n.logger.Warn("cannot store the addresses of the peers", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-clock.AfterAligned(witnessInterval):
		}
	}
}

// updatePeerRecords returns the records of peers, and whether one of them differs from that in stored.
func updatePeerRecords(
	localID kv.NodeID, stored map[kv.NodeID]peerRecord, peers []replica.PeerStatus, view *membership.View,
) (_ map[kv.NodeID]peerRecord, isChanged bool) {
	records := map[kv.NodeID]peerRecord{}
	for _, peer := range peers {
		record := stored[peer.NodeID]
		// A node that has moved to the peer's address, as when a reboot assigns other addresses, is no successor.
		isSuccessor := func(other membership.Member) bool {
			former, isStored := stored[other.NodeID]
			hasMoved := other.NodeID == localID || isStored && former.Address != other.Address
			return other.IsLive && other.Address == record.Address && other.NodeID > peer.NodeID && !hasMoved
		}
		if member, _ := view.FindMember(peer.NodeID); member.IsLive {
			record = peerRecord{Address: member.Address}
		} else if member.IsReplaced || slices.ContainsFunc(view.Members, isSuccessor) {
			record.IsReplaced = true
		} else if slices.ContainsFunc(view.Members, func(other membership.Member) bool { return other.IsLive && other.Address == record.Address }) {
			record.Address = ""
		}
		records[peer.NodeID], isChanged = record, isChanged || record != stored[peer.NodeID]
	}
	return records, isChanged
}
