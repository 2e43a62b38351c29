package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

func TestReplicasLeaveANodeWithoutHeadroomAndReturn(t *testing.T) {
	for lowID := kv.NodeID(1); lowID <= 5; lowID++ {
		m := newPackedModel(t, "a", "b", "c", "d", "e")
		m.disks = map[kv.NodeID]diskReport{lowID: {level: concurrency.DiskLow, headroomBytes: -1}}
		m.runUntilStable()
		for _, led := range m.ranges[1:] {
			require.False(t, hasReplica(led.descriptor, lowID))
		}
		m.requireReplicas(3, 3)
		clear(m.disks)
		m.requireGrouped("new space")
	}
}

func TestNoReplicaMovesToANodeWithoutHeadroom(t *testing.T) {
	m := newPackedModel(t, "a", "b", "c", "d", "e")
	m.disks = map[kv.NodeID]diskReport{1: {level: concurrency.DiskLow}}
	for nodeID := kv.NodeID(2); nodeID <= 5; nodeID++ {
		m.disks[nodeID] = diskReport{headroomBytes: -1}
	}
	m.runUntilStable()
	require.Zero(t, m.addedReplicaCount)
}
