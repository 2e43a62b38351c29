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
			members = append(members, membership.Member{NodeID: nodeID, Address: address, IsLive: true})
		}
		records, _ = updatePeerRecords(3, records, []replica.PeerStatus{{NodeID: 1}, {NodeID: 2}}, membership.NewView(members))
		require.Equal(t, step.isReplaced, records[1].IsReplaced, step.description)
	}
}
