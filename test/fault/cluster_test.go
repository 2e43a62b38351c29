// Package fault checks real processes under load while nodes fail, join and leave.
package fault

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// ledgerSet is a light load on several ranges.
type ledgerSet []*ledger

func startLedgers(t *testing.T, cluster *harness.Cluster) (set ledgerSet) {
	for index := range 3 {
		set = append(set, startLedger(t, cluster, fmt.Sprint("ledger", index), 4, 5*time.Millisecond))
	}
	return set
}

func (s ledgerSet) apply(t *testing.T, method func(*ledger, *testing.T)) {
	t.Helper()
	for _, l := range s {
		method(l, t)
	}
}

func getStatus(t *testing.T, cluster *harness.Cluster) adminapi.Status {
	t.Helper()
	status, err := cluster.Admin.GetStatus(harness.NewContext(t))
	require.NoError(t, err)
	return status
}

func waitForNode(t *testing.T, cluster *harness.Cluster, description string, condition func(adminapi.Node) bool) {
	t.Helper()
	harness.WaitUntil(t, description, func() bool {
		nodes, err := cluster.Admin.ListNodes(harness.NewContext(t))
		return err == nil && slices.ContainsFunc(nodes, condition)
	})
}

func waitUntilEmpty(t *testing.T, cluster *harness.Cluster, nodeID uint64) {
	t.Helper()
	waitForNode(t, cluster, fmt.Sprintf("node %d holds no replica", nodeID), func(node adminapi.Node) bool {
		return node.NodeID == nodeID && node.ReplicaCount == 0
	})
}

// requireHealthy waits for full replication, and compares the replicas.
func requireHealthy(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, "every range is available and replicated", func() bool {
		status := getStatus(t, cluster)
		return status.UnavailableRangeCount == 0 && status.UnderReplicatedRangeCount == 0
	})
	report, err := cluster.Admin.CheckConsistency(harness.NewContext(t))
	require.NoError(t, err)
	require.Empty(t, report.Inconsistencies)
}

func listOthers(cluster *harness.Cluster, excluded *devcluster.Node) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(cluster.StorageNodes), func(node *devcluster.Node) bool { return node == excluded })
}
