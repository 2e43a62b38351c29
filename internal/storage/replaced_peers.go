package storage

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// listReplacedPeersProcedure returns peerRecord.StartCount of each peer at whose address a node has joined the cluster.
var listReplacedPeersProcedure = control.Procedure[control.None, map[kv.NodeID]uint64]("ListReplacedPeers")

// peerRecord lets a restarted node recognize a replaced peer, which gossip has forgotten and which will never check its disk.
type peerRecord struct {
	// Address is the last at which gossip listed the peer. It is empty for a peer that has been down since the upgrade from 063643c6.
	Address string
	// StartCount identifies the peer's last start that gossip listed as live. It is zero if there was none.
	StartCount uint64 `json:",omitempty"`
	// IsAddressReused means that an existing node has moved to Address, so that a later node there does not replace the peer.
	IsAddressReused bool `json:",omitempty"`
	// IsReplaced means that a node has joined the cluster at Address or, if that is empty, at any address.
	IsReplaced bool `json:",omitempty"`
}

func (p peerRecord) hasKnownSuccessor() bool { return p.IsReplaced && p.Address != "" }

// trackReplacedPeers keeps nodeRecord.Peers current, and ends the store's wait for the replaced ones.
func (n *node) trackReplacedPeers(ctx context.Context) {
	for {
		view := n.gossip.GetView()
		peers, isChanged := updatePeerRecords(n.id, n.getRecord().Peers, n.store.ListPeers(), view)
		if n.store.IsWithheld() {
			n.reportReplacedPeers(ctx, peers, view)
			n.queryReplacedPeers(ctx, peers, view)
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

func (n *node) handleListReplacedPeers(context.Context, control.None) (map[kv.NodeID]uint64, error) {
	startCounts := map[kv.NodeID]uint64{}
	for nodeID, peer := range n.getRecord().Peers {
		if peer.hasKnownSuccessor() {
			startCounts[nodeID] = peer.StartCount
		}
	}
	return startCounts, nil
}

// queryReplacedPeers adopts what the live peers have recorded, unless this node has seen a later start of the replaced one.
// A successor depends on that, because it may never have seen its predecessor.
func (n *node) queryReplacedPeers(ctx context.Context, peers map[kv.NodeID]peerRecord, view *membership.View) {
	for _, member := range view.Members {
		if _, isPeer := peers[member.NodeID]; !isPeer || !member.IsLive || !n.settings.IsActive(clusterconfig.SuccessorVersion) {
			continue
		}
		n.background.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
			defer cancel()
			// The next round repeats a failed call.
			startCounts, _ := listReplacedPeersProcedure.CallNode(ctx, n.endpoint, member.Address, member.NodeID, control.None{})
			for _, nodeID := range selectReplacedPeers(peers, startCounts, view) {
				n.store.ReportReplacement(nodeID, replica.KnownReplacement)
			}
		})
	}
}

// selectReplacedPeers returns the entries of startCounts, a result of listReplacedPeersProcedure, that peers and view do not contradict.
func selectReplacedPeers(peers map[kv.NodeID]peerRecord, startCounts map[kv.NodeID]uint64, view *membership.View) (nodeIDs []kv.NodeID) {
	for nodeID, startCount := range startCounts {
		if member, _ := view.FindMember(nodeID); !member.IsLive && startCount >= peers[nodeID].StartCount {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// reportReplacedPeers also looks for successors that have no ID yet. They need the system range, which may be waiting for this node.
func (n *node) reportReplacedPeers(ctx context.Context, peers map[kv.NodeID]peerRecord, view *membership.View) {
	silentIDsByAddress := map[string][]kv.NodeID{}
	for nodeID, peer := range peers {
		switch member, _ := view.FindMember(nodeID); {
		case member.IsLive || peer.IsAddressReused:
		case peer.hasKnownSuccessor():
			n.store.ReportReplacement(nodeID, replica.KnownReplacement)
		case peer.IsReplaced:
			n.store.ReportReplacement(nodeID, replica.PresumedReplacement)
		case peer.Address != "":
			silentIDsByAddress[peer.Address] = append(silentIDsByAddress[peer.Address], nodeID)
		default:
			for _, address := range n.config.JoinAddresses {
				silentIDsByAddress[address] = append(silentIDsByAddress[address], nodeID)
			}
		}
	}
	for address, silentIDs := range silentIDsByAddress {
		n.background.Go(func() {
			if n.hasEmptyNodeAt(ctx, address) {
				for _, nodeID := range silentIDs {
					n.store.ReportReplacement(nodeID, replica.PresumedReplacement)
				}
			}
		})
	}
}

// hasEmptyNodeAt uses an endpoint without an identity, because a node without a cluster refuses the members of one.
func (n *node) hasEmptyNodeAt(ctx context.Context, address string) bool {
	endpoint := n.newEndpoint()
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
	defer cancel()
	state, err := control.GetStateProcedure.CallNode(ctx, endpoint, address, 0, control.None{})
	return err == nil && state.NodeID == 0
}

// updatePeerRecords returns the records of peers, and whether one of them differs from that in stored.
func updatePeerRecords(
	localID kv.NodeID, stored map[kv.NodeID]peerRecord, peers []replica.PeerStatus, view *membership.View,
) (_ map[kv.NodeID]peerRecord, isChanged bool) {
	isPeer := func(nodeID kv.NodeID) bool {
		return slices.ContainsFunc(peers, func(peer replica.PeerStatus) bool { return peer.NodeID == nodeID })
	}
	records := map[kv.NodeID]peerRecord{}
	for _, peer := range peers {
		record := stored[peer.NodeID]
		switch member, isKnown := view.FindMember(peer.NodeID); {
		case member.IsLive && member.StartCount == record.StartCount && member.Address == record.Address:
			record.IsReplaced, record.IsAddressReused = false, false
		case member.IsLive:
			record = peerRecord{Address: member.Address, StartCount: member.StartCount}
		case isKnown && record.Address == "":
			record = peerRecord{Address: member.Address}
		}
		for _, other := range view.Members {
			// Only in its first start is a node known to be at the address at which it joined. A reboot may assign it any other.
			isNew := other.StartCount == 1 && other.NodeID > peer.NodeID
			switch {
			case !other.IsLive || other.NodeID == peer.NodeID || record.IsReplaced || record.IsAddressReused:
			case other.Address == record.Address:
				record.IsReplaced, record.IsAddressReused = isNew, !isNew
			case record.Address == "":
				record.IsReplaced = isNew && other.NodeID != localID && !isPeer(other.NodeID)
			}
		}
		records[peer.NodeID], isChanged = record, isChanged || record != stored[peer.NodeID]
	}
	return records, isChanged
}
