package harness

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/devcluster"
)

const (
	// Timeout limits every wait. It is far above what any step needs, so that no test asserts speed.
	Timeout      = 2 * time.Minute
	pollInterval = 50 * time.Millisecond

	nodeCPUCount   = 2
	nodeMemorySize = 1 << 30
	logTailLength  = 40
)

// Options configure a test cluster. The zero value gives three storage nodes and two query nodes.
type Options struct {
	// StorageNodeCount and QueryNodeCount are at most 9.
	StorageNodeCount, QueryNodeCount int
	StorageFlags, QueryFlags         []string
	// Executable defaults to a build of the current source.
	Executable string
	// BackupURL defaults to a directory in the cluster's data directory.
	BackupURL string
	// InitialFiles, if set, is copied into the cluster's data directory before the start.
	InitialFiles fs.FS
	// OnExit replaces the default, which fails the test when a node exits by itself.
	OnExit func(*devcluster.Node, error)
}

// Cluster is a running cluster that ends with its test. Kill, Stop, Pause and Resume a node through its
// devcluster.Node.
type Cluster struct {
	*devcluster.Cluster
	// DataDirectory holds cluster.json and the nodes' logs.
	DataDirectory string
}

// StartCluster starts a cluster and waits until it serves. If the test fails, the end of each node's log is printed.
func StartCluster(t testing.TB, options Options) *Cluster {
	config := devcluster.Config{
		Executable:       cmp.Or(options.Executable, GetExecutable(t)),
		DataDirectory:    t.TempDir(),
		StorageNodeCount: cmp.Or(options.StorageNodeCount, 3),
		QueryNodeCount:   cmp.Or(options.QueryNodeCount, 2),
		BasePort:         ReservePorts(t),
		NodeCPUCount:     nodeCPUCount,
		NodeMemorySize:   nodeMemorySize,
		BackupURL:        options.BackupURL,
		StorageFlags:     options.StorageFlags,
		QueryFlags:       options.QueryFlags,
		OnExit:           options.OnExit,
	}
	if config.OnExit == nil {
		config.OnExit = func(_ *devcluster.Node, err error) { t.Error(err) }
	}
	if options.InitialFiles != nil {
		require.NoError(t, os.CopyFS(config.DataDirectory, options.InitialFiles))
	}
	cluster, err := devcluster.Start(NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		cluster.Close()
		if t.Failed() {
			for _, node := range cluster.ListNodes() {
				t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail(logTailLength))
			}
		}
	})
	require.NoError(t, cluster.WriteManifest())
	if options.StorageFlags == nil && options.Executable == "" && options.InitialFiles == nil {
		waitForInitialSplits(t, cluster)
	}
	return &Cluster{Cluster: cluster, DataDirectory: config.DataDirectory}
}

// initialRangeCounts is by the number of storage nodes, with the default placement.
var initialRangeCounts = map[int]int{1: 5, 3: 17}

// waitForInitialSplits keeps them out of the test. A split ends a leadership, and so drops locks and reserved sequence values.
func waitForInitialSplits(t testing.TB, cluster *devcluster.Cluster) {
	WaitUntil(t, "the initial splits are complete", func() bool {
		status, err := cluster.Admin.GetStatus(NewContext(t))
		return err == nil && status.RangeCount >= initialRangeCounts[len(cluster.StorageNodes)]
	})
}

// Restart starts nodes that were killed or stopped, and waits until the cluster serves.
func (c *Cluster) Restart(t testing.TB, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.WaitUntilServing(NewContext(t)))
	require.NoError(t, c.WriteManifest())
}

// FindLeader returns the storage node that leads a database's home range.
func (c *Cluster) FindLeader(t testing.TB, name string) (leader *devcluster.Node) {
	WaitUntil(t, "the home range of "+name+" has a leader", func() bool {
		ranges, err := c.Admin.ListDatabaseRanges(NewContext(t), name)
		if err != nil || len(ranges) == 0 {
			return false
		}
		index := slices.IndexFunc(c.StorageNodes, func(node *devcluster.Node) bool { return node.NodeID == ranges[0].LeaderNodeID })
		if index >= 0 {
			leader = c.StorageNodes[index]
		}
		return index >= 0
	})
	return leader
}

// RunCommand runs a baltradb command, such as `db list`, against the cluster.
func (c *Cluster) RunCommand(t testing.TB, arguments ...string) (string, error) {
	return RunCommand(t, slices.Concat(arguments, []string{"--data-dir", c.DataDirectory})...)
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition, and fails the test if it does not hold within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", Timeout, description)
		}
	}
}
