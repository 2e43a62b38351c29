package fault

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

func ignoreExit(*devcluster.Node, error) {}

func requireExitWithMessage(t *testing.T, node *devcluster.Node, expectedMessage string) {
	t.Helper()
	harness.WaitUntil(t, "the node exits", func() bool { return !node.IsRunning() })
	require.Contains(t, node.ReadLogTail(20), expectedMessage)
}

// A limit on the process's file size fails its writes as a full disk does.
func TestNodeWithFullDiskExitsAndRecovers(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{OnExit: ignoreExit})
	ledgers := startLedgers(t, cluster)
	node := cluster.FindLeader(t, ledgers[0].database.Name)
	info, err := os.Stat(node.LogPath)
	require.NoError(t, err)
	// The node's own log must have space for the message.
	limit := uint64(info.Size()) + 16<<10
	require.NoError(t, unix.Prlimit(node.ProcessID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	requireExitWithMessage(t, node, "check the free space and the health of the disk")
	ledgers.apply(t, (*ledger).waitForProgress)

	cluster.Restart(t, node)
	ledgers.apply(t, (*ledger).verifyWithoutErrors)
	requireHealthy(t, cluster)
}

func TestNodeWithCorruptDiskExitsAndIsReplaced(t *testing.T) {
	for name, pattern := range map[string]string{"log": "raftlog/*.log", "table": "engine/*.sst"} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.Options{OnExit: ignoreExit})
			ledgers := startLedgers(t, cluster)
			node := cluster.FindLeader(t, ledgers[0].database.Name)
			node.Kill()
			paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				data[20] ^= 0xff
				require.NoError(t, os.WriteFile(path, data, 0o600))
			}
			require.NoError(t, node.Start())
			requireExitWithMessage(t, node, "corrupt")
			ledgers.apply(t, (*ledger).waitForProgress)

			oldID := node.NodeID
			require.NoError(t, os.RemoveAll(node.DataDirectory))
			cluster.Restart(t, node)
			waitUntilEmpty(t, cluster, oldID)
			ledgers.apply(t, (*ledger).verifyWithoutErrors)
			requireHealthy(t, cluster)
		})
	}
}
