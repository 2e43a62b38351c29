package verify

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

var previousBinary = flag.String("previous-binary", "", "path of a binary of the previous cluster version")

func getPreviousBinary(t *testing.T) string {
	if *previousBinary == "" {
		t.Skip("-previous-binary is not set; run make test-upgrade")
	}
	return *previousBinary
}

// replaceBinary restarts nodes one at a time, as docs/upgrades.md says.
func replaceBinary(t *testing.T, cluster *harness.Cluster, binary string, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		node.Stop()
		node.Command[0] = binary
		cluster.Restart(t, node)
		harness.WaitUntil(t, "the replicas have caught up", func() bool {
			status, err := cluster.Admin.GetStatus(harness.NewContext(t))
			return err == nil && status.UnderReplicatedRangeCount+status.UnavailableRangeCount == 0
		})
	}
}

// Storage nodes change their binary while clients run, and no statement may fail. A query node that stops closes its sessions,
// so query nodes change theirs between rounds.
func TestRollingUpgradeRollbackAndFinalization(t *testing.T) {
	previous := getPreviousBinary(t)
	exits := make(chan *devcluster.Node, 16)
	cluster := harness.StartCluster(t, harness.Options{
		Executable: previous, StorageFlags: []string{"--max-range-bytes=512KiB"},
		OnExit: func(node *devcluster.Node, _ error) { exits <- node },
	})
	currentBinary := harness.GetExecutable(t)
	replaceUnderLoad := func(binary string, nodes ...*devcluster.Node) {
		for _, node := range nodes {
			time.Sleep(recoveryDuration)
			replaceBinary(t, cluster, binary, node)
		}
	}
	workload := newRecorder(t, cluster, cluster.GetManifest().SQLAddresses, expectNoFaults)
	workload.recordRound(func() { replaceUnderLoad(currentBinary, cluster.StorageNodes...) })
	replaceUnderLoad(currentBinary, cluster.QueryNodes[0])
	_, err := cluster.RunCommand(t, "upgrade", "finalize")
	require.ErrorContains(t, err, "the upgrade is incomplete")
	workload.recordRound(func() {
		replaceUnderLoad(previous, cluster.StorageNodes...)
		replaceUnderLoad(currentBinary, cluster.StorageNodes...)
	})
	replaceUnderLoad(currentBinary, cluster.QueryNodes[1])
	report := workload.recordRound(func() {
		harness.WaitUntil(t, "no node blocks the finalization", func() bool {
			status, err := cluster.Admin.GetUpgradeStatus(harness.NewContext(t))
			return err == nil && len(status.BlockingNodeIDs) == 0 && status.ActiveVersion < status.TargetVersion
		})
		status, err := cluster.Admin.FinalizeUpgrade(harness.NewContext(t))
		require.NoError(t, err)
		require.EqualValues(t, clusterconfig.LatestVersion, status.ActiveVersion)
		// The restarts make the nodes read the new formats from their disks.
		replaceUnderLoad(currentBinary, cluster.StorageNodes...)
	})
	for round := 1; round < maxRoundCount && report.IsInconclusive(); round++ {
		report = workload.recordRound(func() { time.Sleep(2 * faultDuration) })
	}
	t.Log("\n" + formatReport(t, report))
	require.NoError(t, report.GetError())
	_, err = cluster.RunCommand(t, "range", "check")
	require.NoError(t, err)
	require.Empty(t, exits)

	for _, node := range []*devcluster.Node{cluster.QueryNodes[1], cluster.StorageNodes[0]} {
		node.Stop()
		node.Command[0] = previous
		require.NoError(t, node.Start())
		harness.WaitUntil(t, node.Name+" exits", func() bool { return !node.IsRunning() })
		require.Contains(t, node.ReadLogTail(5), clusterconfig.ErrBinaryTooOld.Error())
	}
}
