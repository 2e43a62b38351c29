package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

func TestReplacedPeerIsRecognizedAfterGossipHasForgottenIt(t *testing.T) {
	var records map[kv.NodeID]peerRecord
	for _, step := range []struct {
		description   string
		liveAddresses map[kv.NodeID]string
		isReplaced    bool
	}{
		{"both peers are live", map[kv.NodeID]string{1: "a", 2: "b"}, false},
		{"node 1 is down", map[kv.NodeID]string{2: "b"}, false},
		{"a new node has its address", map[kv.NodeID]string{2: "b", 6: "a"}, true},
		{"the successor is down too", map[kv.NodeID]string{2: "b"}, true},
		{"node 1 has returned", map[kv.NodeID]string{1: "a", 2: "b"}, false},
		{"node 2 has moved to its address", map[kv.NodeID]string{2: "a"}, false},
		{"node 2 stays there", map[kv.NodeID]string{2: "a"}, false},
		{"both have their first addresses", map[kv.NodeID]string{1: "a", 2: "b"}, false},
		{"the local node has moved to the address of node 1", map[kv.NodeID]string{2: "b", 3: "a"}, false},
	} {
		var members []membership.Member
		for nodeID, address := range step.liveAddresses {
			startCount := map[kv.NodeID]uint64{1: 2, 2: 2, 3: 2, 6: 1}[nodeID]
			members = append(members, membership.Member{NodeID: nodeID, Address: address, StartCount: startCount, IsLive: true})
		}
		records, _ = updatePeerRecords(3, records, []replica.PeerStatus{{NodeID: 1}, {NodeID: 2}}, membership.NewView(members))
		require.Equal(t, step.isReplaced, records[1].IsReplaced, step.description)
	}
}

func TestOnlyANewNodeReplacesAPeer(t *testing.T) {
	for name, test := range map[string]struct {
		peerAddress string
		other       membership.Member
		isReplaced  bool
	}{
		"a new node at the peer's address":       {"a", membership.Member{NodeID: 6, Address: "a", StartCount: 1}, true},
		"a new node at another address":          {"a", membership.Member{NodeID: 6, Address: "d", StartCount: 1}, false},
		"a moved node that shares no range":      {"a", membership.Member{NodeID: 6, Address: "a", StartCount: 2}, false},
		"a new node, and no recorded address":    {"", membership.Member{NodeID: 6, Address: "a", StartCount: 1}, true},
		"an older node, and no recorded address": {"", membership.Member{NodeID: 6, Address: "a", StartCount: 2}, false},
		"another peer, and no recorded address":  {"", membership.Member{NodeID: 2, Address: "b", StartCount: 1}, false},
	} {
		test.other.IsLive = true
		stored, peers := map[kv.NodeID]peerRecord{1: {Address: test.peerAddress}}, []replica.PeerStatus{{NodeID: 1}, {NodeID: 2}}
		records, _ := updatePeerRecords(3, stored, peers, membership.NewView([]membership.Member{test.other}))
		require.Equal(t, test.isReplaced, records[1].IsReplaced, name)
	}
}

func TestLocalNodeReplacesOnlyThePeerAtItsAddress(t *testing.T) {
	view := membership.NewView([]membership.Member{{NodeID: 1, Address: "a"}, {NodeID: 6, Address: "a", StartCount: 1, IsLive: true}})
	records, _ := updatePeerRecords(6, nil, []replica.PeerStatus{{NodeID: 1}, {NodeID: 2}}, view)
	require.Equal(t, map[kv.NodeID]peerRecord{1: {Address: "a", IsReplaced: true}, 2: {}}, records)
}

func TestReportedReplacementOfAReturnedPeerIsIgnored(t *testing.T) {
	peers := map[kv.NodeID]peerRecord{1: {}, 2: {StartCount: 2}, 3: {StartCount: 3}, 4: {StartCount: 2}}
	view := membership.NewView([]membership.Member{{NodeID: 4, Address: "d", IsLive: true}})
	require.ElementsMatch(t, []kv.NodeID{1, 2}, selectReplacedPeers(peers, map[kv.NodeID]uint64{1: 2, 2: 2, 3: 2, 4: 2}, view))
}
