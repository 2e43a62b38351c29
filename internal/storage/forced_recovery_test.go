package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/test/harness"
)

func TestRecoveryIsRefusedForATombstoneWithoutACluster(t *testing.T) {
	deleted := concurrency.DatabaseKey{Name: "blog", ID: 3}
	statuses := map[concurrency.DatabaseKey]backup.DeletionStatus{deleted: backup.DeletedByCluster}
	isDeleted, err := selectOwnDeletions(statuses, "FIRST")
	require.NoError(t, err)
	require.Equal(t, map[concurrency.DatabaseKey]bool{deleted: true}, isDeleted)

	statuses[concurrency.DatabaseKey{Name: "shop", ID: 7}] = backup.DeletedByUnknownCluster
	_, err = selectOwnDeletions(statuses, "FIRST")
	require.ErrorContains(t, err, "[shop.7]")
	require.ErrorContains(t, err, "suffix .FIRST")
}

func TestRecoveryWaitsUntilStartingNodesHaveBeenFound(t *testing.T) {
	c := startCluster(t, 1, "", placement.Config{RangesPerNode: -1})
	endpoint := rpc.NewEndpoint(rpc.Config{})
	defer endpoint.Close()
	_, err := c.client.StartRecovery(harness.NewContext(t), control.RecoveryOptions{RangeIDs: []kv.RangeID{1}})
	require.ErrorContains(t, err, "a majority of the replicas of range 1 answers")
	endpoint.SetIdentity(c.client.GetIdentity().ClusterID, 0)
	report, err := control.GetReportProcedure.CallNode(harness.NewContext(t), endpoint, c.control.JoinAddresses[0], 0, control.None{})
	require.NoError(t, err)
	require.False(t, report.IsDiscovering)
}
