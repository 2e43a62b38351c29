package fault

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

func TestKilledLeaderFailsOver(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	ledgers := startLedgers(t, cluster)
	for _, current := range ledgers {
		leader := cluster.FindLeader(t, current.database.Name)
		leader.Kill()
		ledgers.apply(t, (*ledger).waitForProgress)
		require.Positive(t, getStatus(t, cluster).UnderReplicatedRangeCount)
		cluster.Restart(t, leader)
	}
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
	requireHealthy(t, cluster)
}

func TestPausedLeaderFailsOver(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	ledgers := startLedgers(t, cluster)
	for _, current := range ledgers {
		leader := cluster.FindLeader(t, current.database.Name)
		leader.Pause()
		ledgers.apply(t, (*ledger).waitForProgress)
		leader.Resume()
		cluster.Restart(t)
	}
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
	requireHealthy(t, cluster)
}

func TestRollingRestartFailsNoStatement(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	ledgers := startLedgers(t, cluster)
	for _, node := range cluster.StorageNodes {
		node.Stop()
		require.NotContains(t, node.ReadLogTail(100), "stopping without having handed over")
		ledgers.apply(t, (*ledger).waitForProgress)
		cluster.Restart(t, node)
	}
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
	requireHealthy(t, cluster)
}

func TestAcknowledgedWritesSurviveKillOfEveryNode(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	ledgers := startLedgers(t, cluster)
	for range 3 {
		cluster.Kill()
		cluster.Restart(t, cluster.ListNodes()...)
		ledgers.apply(t, (*ledger).waitForProgress)
	}
	ledgers.apply(t, (*ledger).verify)
	requireHealthy(t, cluster)
}

func TestLeaderWithoutMajorityRefusesReadsAndWrites(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	current := startLedger(t, cluster, "ledger", 2, 0)
	reader := current.database.Connect(t, 0)
	followers := listOthers(cluster, cluster.FindLeader(t, "ledger"))
	for _, node := range followers {
		node.Kill()
	}
	// Each writer can have one commit that the followers stored before they died.
	expectedLimit := current.getAcknowledgedCount() + 2
	_, err := reader.Exec(harness.NewContext(t), `SELECT count(*) FROM entries`)
	_ = harness.RequireSQLState(t, err, sqlstate.CannotConnectNow)
	require.LessOrEqual(t, current.getAcknowledgedCount(), expectedLimit)
	status := getStatus(t, cluster)
	require.Equal(t, status.RangeCount, status.UnavailableRangeCount)

	cluster.Restart(t, followers...)
	current.verify(t)
	requireHealthy(t, cluster)
}

func TestNodeWithEmptyDiskJoinsUnderNewID(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	ledgers := startLedgers(t, cluster)
	for _, node := range cluster.StorageNodes {
		oldID := node.NodeID
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		cluster.Restart(t, node)
		require.Greater(t, node.NodeID, oldID)
		waitUntilEmpty(t, cluster, oldID)
		requireHealthy(t, cluster)
	}
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
}

func TestNodeWithOldDiskJoinsUnderNewID(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	ledgers := startLedgers(t, cluster)
	node := cluster.FindLeader(t, ledgers[0].database.Name)
	oldID, oldCopy := node.NodeID, filepath.Join(t.TempDir(), "copy")
	node.Kill()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(node.DataDirectory)))
	cluster.Restart(t, node)
	ledgers.apply(t, (*ledger).waitForProgress)

	node.Kill()
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Rename(oldCopy, node.DataDirectory))
	require.NoError(t, node.Start())
	waitForNode(t, cluster, "the node has a new ID", func(listed adminapi.Node) bool {
		return listed.Live && listed.Address == node.Address && listed.NodeID != oldID
	})
	waitUntilEmpty(t, cluster, oldID)
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
	requireHealthy(t, cluster)
	setAside, err := filepath.Glob(filepath.Join(node.DataDirectory, "stale-*"))
	require.NoError(t, err)
	require.Len(t, setAside, 1)
}

// runWithAndWithoutCells passes a storage flag, and the leaderships that every node then gets. With cells, only primaries need any.
func runWithAndWithoutCells(t *testing.T, run func(t *testing.T, flag string, minLeaderCount int)) {
	t.Run("cells", func(t *testing.T) { run(t, "--primary-ru-per-second=0", 0) })
	t.Run("spread leaderships", func(t *testing.T) { run(t, "--primary-ru-per-second=-1", 2) })
}

func TestDeadNodeIsRepairedAndRejoins(t *testing.T) { runWithAndWithoutCells(t, checkRepairAndRejoin) }

func checkRepairAndRejoin(t *testing.T, flag string, minLeaderCount int) {
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 4, StorageFlags: []string{"--dead-node-timeout=2s", flag}})
	ledgers := startLedgers(t, cluster)
	node := cluster.FindLeader(t, ledgers[0].database.Name)
	node.Kill()
	waitUntilEmpty(t, cluster, node.NodeID)
	requireHealthy(t, cluster)

	cluster.Restart(t, node)
	rangeCount := getStatus(t, cluster).RangeCount
	waitForNode(t, cluster, "the node has its share again", func(listed adminapi.Node) bool {
		return listed.NodeID == node.NodeID && listed.ReplicaCount > rangeCount/3 && listed.LeaderCount >= minLeaderCount
	})
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
	requireHealthy(t, cluster)
}

func TestNewNodeIsFilledAndDrainedNodeIsEmptied(t *testing.T) {
	runWithAndWithoutCells(t, checkFillAndDrain)
}

func checkFillAndDrain(t *testing.T, flag string, minLeaderCount int) {
	cluster := harness.StartCluster(t, harness.Options{StorageFlags: []string{flag}})
	ledgers := startLedgers(t, cluster)
	added, err := cluster.AddStorageNode()
	require.NoError(t, err)
	rangeCount := getStatus(t, cluster).RangeCount
	waitForNode(t, cluster, "the new node has its share", func(listed adminapi.Node) bool {
		return listed.Address == added.Address && listed.ReplicaCount > rangeCount/2 && listed.LeaderCount >= minLeaderCount
	})

	drained := cluster.StorageNodes[0]
	require.NoError(t, cluster.Admin.DrainNode(harness.NewContext(t), drained.NodeID))
	waitUntilEmpty(t, cluster, drained.NodeID)
	drained.Kill()
	requireHealthy(t, cluster)
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
}
