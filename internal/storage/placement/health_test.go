package placement

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/headroom"
)

// groupFaults describes a group of nodes 1 to 5 over time. A nil function means no such fault.
type groupFaults struct {
	isLinkDown      func(now time.Duration, first, second kv.NodeID) bool
	isDownInGossip  func(now time.Duration, nodeID kv.NodeID) bool
	isSlow, isLossy func(nodeID kv.NodeID) bool
}

// observeGroup runs the monitors of all five nodes, and returns the nodes that each considers degraded at the end.
func observeGroup(faults groupFaults, duration time.Duration) map[kv.NodeID][]kv.NodeID {
	monitors, verdicts := map[kv.NodeID]*healthMonitor{}, map[kv.NodeID][]kv.NodeID{}
	for nodeID := kv.NodeID(1); nodeID <= 5; nodeID++ {
		monitors[nodeID] = newHealthMonitor(DefaultConfig, nodeID, 0)
	}
	for now := time.Duration(0); now < duration; now += DefaultConfig.Interval {
		for localID := kv.NodeID(1); localID <= 5; localID++ {
			peers := map[kv.NodeID]peerObservation{}
			for peerID, peer := range monitors {
				peers[peerID] = peerObservation{
					isReachable:    faults.isLinkDown == nil || !faults.isLinkDown(now, min(localID, peerID), max(localID, peerID)),
					isLiveInGossip: faults.isDownInGossip == nil || !faults.isDownInGossip(now, peerID),
					isLossy:        faults.isLossy != nil && faults.isLossy(peerID),
					report:         peer.report,
				}
			}
			delete(peers, localID)
			monitors[localID].observe(now, faults.isSlow != nil && faults.isSlow(localID), peers)
			verdicts[localID] = slices.Sorted(maps.Keys(monitors[localID].degraded))
		}
	}
	return verdicts
}

func TestPeersAgreeOnDegradedNodes(t *testing.T) {
	isFlapping := func(now time.Duration) bool { return now%(10*time.Second) >= 8*time.Second }
	for name, testCase := range map[string]struct {
		faults   groupFaults
		expected []kv.NodeID
	}{
		"node with two broken links": {groupFaults{isLinkDown: func(_ time.Duration, first, second kv.NodeID) bool {
			return first == 1 && second <= 3
		}}, []kv.NodeID{1}},
		"single broken link": {groupFaults{isLinkDown: func(_ time.Duration, first, second kv.NodeID) bool {
			return first == 2 && second == 4
		}}, []kv.NodeID{4}},
		"two flapping nodes": {groupFaults{isLinkDown: func(now time.Duration, first, _ kv.NodeID) bool {
			return first <= 2 && isFlapping(now)
		}}, []kv.NodeID{1, 2}},
		"node that loses packets": {groupFaults{isLossy: func(nodeID kv.NodeID) bool { return nodeID == 1 }}, []kv.NodeID{1}},
		"all nodes lose packets":  {groupFaults{isLossy: func(kv.NodeID) bool { return true }}, nil},
		"slow node":               {groupFaults{isSlow: func(nodeID kv.NodeID) bool { return nodeID == 3 }}, []kv.NodeID{3}},
		"most nodes are slow":     {groupFaults{isSlow: func(nodeID kv.NodeID) bool { return nodeID >= 3 }}, nil},
		"all links flap":          {groupFaults{isLinkDown: func(now time.Duration, _, _ kv.NodeID) bool { return isFlapping(now) }}, nil},
		"two restarts": {groupFaults{isLinkDown: func(now time.Duration, first, _ kv.NodeID) bool {
			return first == 1 && now > 35*time.Second && isFlapping(now)
		}}, nil},
		"crash that gossip notices after 10 s": {groupFaults{
			isLinkDown:     func(now time.Duration, first, _ kv.NodeID) bool { return first == 1 && now > time.Second },
			isDownInGossip: func(now time.Duration, _ kv.NodeID) bool { return now > 11*time.Second },
		}, nil},
	} {
		for nodeID, verdict := range observeGroup(testCase.faults, 55*time.Second) {
			require.Equal(t, testCase.expected, verdict, "%s, as seen by node %d", name, nodeID)
		}
	}
}

func TestDegradedNodeIsQuarantinedAfterItsFaultEnds(t *testing.T) {
	faults := groupFaults{isLinkDown: func(now time.Duration, first, second kv.NodeID) bool {
		return now < time.Minute && first == 1 && second <= 3
	}}
	require.Equal(t, []kv.NodeID{1}, observeGroup(faults, 10*time.Minute)[5])
	require.Empty(t, observeGroup(faults, 15*time.Minute)[5])
}

func TestHeartbeatPayloadRoundTrip(t *testing.T) {
	expected := heartbeatPayload{
		nodeLoad{1, 2, 3, 4, 5, 6}, healthReport{IsSlow: true, BrokenLinks: []kv.NodeID{7, 8}},
		diskReport{concurrency.DiskLow, -9 << 30}, speedReport{true, nodeDelays{time.Millisecond, 0, time.Second, time.Microsecond}},
	}
	decoded, err := decodeHeartbeatPayload(expected.encode(true))
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
	require.Equal(t, concurrency.DiskLow, readDiskLevel(expected.encode(true)))

	version6 := []byte{1, 1, 2, 3, 4, 5, 6, 1, 0, 7, 8}
	require.Equal(t, version6, expected.encode(false))
	decoded, err = decodeHeartbeatPayload(version6)
	require.NoError(t, err)
	expected.disk.headroomBytes, expected.speed = headroom.UnlimitedBytes, speedReport{}
	require.Equal(t, expected, decoded)

	_, err = decodeHeartbeatPayload(nil)
	require.Error(t, err)
}

func TestNodeWithoutTheBackupStoreLosesOnlyItsLeaderships(t *testing.T) {
	monitor, cutOff := newHealthMonitor(DefaultConfig, 1, 0), heartbeatPayload{health: healthReport{IsCutOffFromBackup: true}}
	payload, err := decodeHeartbeatPayload(cutOff.encode(true))
	require.NoError(t, err)
	peers := map[kv.NodeID]peerObservation{2: {isReachable: true}, 3: {isReachable: true, report: payload.health}}
	now := DefaultConfig.Interval
	for ; now < 2*DefaultConfig.DegradedNodeTimeout; now += DefaultConfig.Interval {
		monitor.observe(now, false, peers)
		require.Equal(t, map[kv.NodeID]degradation{3: {since: now, until: now}}, monitor.degraded)
	}
	monitor.isCutOffFromBackup.Store(true)
	monitor.observe(now, false, peers)
	require.Empty(t, monitor.degraded, "a majority keeps its leaderships")
}

// Node 2 is the first to report its link to node 1, and the last to hear of the others.
func TestFirstReporterOfFlappingNodeIsNotDegraded(t *testing.T) {
	faults := groupFaults{isLinkDown: func(now time.Duration, first, _ kv.NodeID) bool {
		return first == 1 && now < 20*time.Second && now%(5*time.Second) >= 3*time.Second
	}}
	require.Equal(t, []kv.NodeID{1}, observeGroup(faults, 20*time.Second)[2])
	for duration := DefaultConfig.Interval; duration < 150*time.Second; duration += DefaultConfig.Interval {
		for nodeID, verdict := range observeGroup(faults, duration) {
			require.Empty(t, removeNode(verdict, 1), "after %v, as seen by node %d", duration, nodeID)
		}
	}
}
