package fault

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

func listUnavailableRangeIDs(t *testing.T, cluster *harness.Cluster) (rangeIDs []string) {
	output, err := cluster.RunCommand(t, "range", "list", "--unavailable", "--json")
	require.NoError(t, err, output)
	var page adminapi.RangePage
	require.NoError(t, json.Unmarshal([]byte(output), &page))
	for _, listed := range page.Ranges {
		rangeIDs = append(rangeIDs, fmt.Sprint(listed.RangeID))
	}
	return rangeIDs
}

// TestRangesAreRecoveredFromOneReplica loses two of three nodes, which hold the system range too. The last acknowledged
// writes are in the survivor's log, which does not know that they are committed.
func TestRangesAreRecoveredFromOneReplica(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{StorageFlags: []string{"--ranges-per-node=1"}})
	idle := createIdleTenants(t, cluster, 30)
	harness.WaitUntil(t, "the ranges have split", func() bool { return getStatus(t, cluster).RangeCount == 5 })
	requireHealthy(t, cluster)
	output, err := cluster.RunCommand(t, "range", "recover", "--accept-data-loss", "2")
	require.Error(t, err)
	require.Contains(t, output+err.Error(), "a majority of the replicas of range 2 answers")

	// With one follower down, every acknowledged write needs the other.
	written := startLedger(t, cluster, "written", 4, time.Millisecond)
	leader := cluster.FindLeader(t, "written")
	followers := listOthers(cluster, leader)
	lost := []*devcluster.Node{followers[0], leader}
	survivor := followers[1]
	lost[0].Kill()
	written.waitForProgress(t)
	lost[1].Kill()
	harness.WaitUntil(t, "all databases are reported as unavailable", func() bool {
		status, err := cluster.Admin.GetStatus(harness.NewContext(t))
		return err == nil && status.UnavailableDatabaseShare == 1
	})
	output, err = cluster.RunCommand(t, "status")
	require.NoError(t, err)
	require.Contains(t, output, "100%")
	survivor.Kill()
	require.NoError(t, survivor.Start())

	harness.WaitUntil(t, "the survivor reports its replicas", func() bool {
		status, err := cluster.Admin.GetStatus(harness.NewContext(t))
		return err == nil && status.DatabaseCount > 0
	})
	rangeIDs := listUnavailableRangeIDs(t, cluster)
	require.Len(t, rangeIDs, 5)
	_, err = cluster.Admin.StartRecovery(harness.NewContext(t), adminapi.RecoverRequest{})
	require.ErrorContains(t, err, "accept_data_loss is false")
	output, err = cluster.RunCommand(t, slices.Concat([]string{"range", "recover", "--accept-data-loss"}, rangeIDs)...)
	require.NoError(t, err, output)
	require.Zero(t, getStatus(t, cluster).UnavailableDatabaseShare)
	written.waitForProgress(t)

	// The recovery survives a crash. The lost nodes then return with their disks, against the documented condition.
	survivor.Kill()
	require.NoError(t, survivor.Start())
	written.waitForProgress(t)
	cluster.Restart(t, lost...)
	harness.WaitUntil(t, "every range has three replicas", func() bool {
		ranges, err := adminapi.Collect(cluster.Admin.ListRanges(harness.NewContext(t)))
		return err == nil && !slices.ContainsFunc(ranges, func(listed adminapi.Range) bool { return len(listed.ReplicaNodeIDs) != 3 })
	})
	written.verify(t)
	idle.verify(t, cluster)
	requireHealthy(t, cluster)
}
