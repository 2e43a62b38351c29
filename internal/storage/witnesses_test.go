package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/test/harness"
)

type logBuffer struct {
	mutex sync.Mutex
	text  []byte
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.text = append(b.text, line...)
	return len(line), nil
}

func (b *logBuffer) containsText(expected string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return bytes.Contains(b.text, []byte(expected))
}

// restoreVolume starts a node from an earlier state of a disk without inodes, after waitForWitness has returned and its peer has
// stopped. It returns the node's log.
func restoreVolume(t *testing.T, config Config, waitForWitness func(*testCluster, kv.NodeID)) *logBuffer {
	c, disk, basePort := &testCluster{t: t, stops: make([]func(), 2)}, vfs.NewCrashableMem(), harness.ReservePorts(t)
	c.control.JoinAddresses = []string{fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1)}
	var restoredID atomic.Uint64
	config.JoinAddresses, config.Logger = c.control.JoinAddresses, slog.New(slog.NewTextHandler(t.Output(), nil))
	config.Placement = placement.Config{RangesPerNode: -1, Interval: 50 * time.Millisecond}
	config.FS, config.OnServing = disk, func(nodeID kv.NodeID, _ control.Identity) { restoredID.Store(uint64(nodeID)) }
	for index, address := range c.control.JoinAddresses {
		config.DataDirectory, config.ListenAddress, config.FailureDomain = t.TempDir(), address, address
		c.configs = append(c.configs, config)
		c.startNode(index)
		config.FS, config.OnServing = nil, nil
	}
	_, err := control.InitializeCluster(harness.NewContext(t), c.control)
	require.NoError(t, err)
	c.connect()
	c.stops[0]()
	oldDisk := disk.CrashClone(vfs.CrashCloneCfg{})
	c.startNode(0)
	c.createDatabase("acknowledged")
	waitForWitness(c, kv.NodeID(restoredID.Load()))
	c.stopAllNodes()
	log := new(logBuffer)
	config = c.configs[0]
	config.FS, config.Logger, config.Registerer = oldDisk, slog.New(slog.NewTextHandler(log, nil)), nil
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	// On a busy machine the evidence may arrive after the node's wait, and then makes it exit.
	running.Go(func() { _ = Run(t.Context(), config) })
	return log
}

// isSecondStart relies on a disk version starting with its boot count.
func isSecondStart(version []byte) bool { return len(version) > 0 && version[0] == 2 }

func TestBackupStoreExposesARestoredVolume(t *testing.T) {
	store, err := backup.OpenStore(t.Context(), t.TempDir())
	require.NoError(t, err)
	log := restoreVolume(t, Config{Backup: backup.Config{Store: store}}, func(c *testCluster, restoredID kv.NodeID) {
		harness.WaitUntil(t, "the backup store has the disk version", func() bool {
			version, _ := store.SelectCluster(c.client.GetIdentity().ClusterID).LoadDiskVersion(t.Context(), restoredID)
			return isSecondStart(version)
		})
	})
	harness.WaitUntil(t, "the node refuses to vote", func() bool { return log.containsText("old copy: the backup store saw") })
}

func TestQueryNodeExposesARestoredVolume(t *testing.T) {
	log := restoreVolume(t, Config{}, func(c *testCluster, restoredID kv.NodeID) {
		c.client.AnnounceQueryNode("127.0.0.1:5432", "query")
		endpoint := rpc.NewEndpoint(rpc.Config{})
		defer endpoint.Close()
		endpoint.SetIdentity(c.client.GetIdentity().ClusterID, 0)
		// A save clears the relayed version, so this waits for an idle node.
		harness.WaitUntil(t, "the query node relays the disk version", func() bool {
			for _, address := range c.control.JoinAddresses {
				if versions, err := loadDiskVersionsProcedure.CallNode(t.Context(), endpoint, address, 0, restoredID); err == nil && isSecondStart(versions[1]) {
					return true
				}
			}
			return false
		})
	})
	harness.WaitUntil(t, "the node refuses to vote", func() bool { return log.containsText("or a query node saw") })
}

func TestQueryNodeFollowsDiskVersionOfFormerWitness(t *testing.T) {
	c := startCluster(t, witnessNodeCount+1, "", placement.Config{RangesPerNode: -1})
	var nodes []control.Node
	harness.WaitUntil(t, "all nodes are live", func() bool {
		nodes, _ = c.client.ListNodes(t.Context())
		nodes = slices.DeleteFunc(nodes, func(node control.Node) bool { return node.Role != control.RoleStorage || !node.IsLive })
		return len(nodes) == len(c.configs)
	})
	slices.SortFunc(nodes, func(a, b control.Node) int { return cmp.Compare(a.NodeID, b.NodeID) })
	c.client.AnnounceQueryNode("127.0.0.1:5432", "query")
	endpoint := rpc.NewEndpoint(rpc.Config{})
	defer endpoint.Close()
	endpoint.SetIdentity(c.client.GetIdentity().ClusterID, 0)
	waitForRelayedVersion := func(holders []control.Node, subject control.Node, bootCount byte) {
		harness.WaitUntil(t, fmt.Sprintf("the query node relays start %d of node %d", bootCount, subject.NodeID), func() bool {
			return slices.ContainsFunc(holders, func(holder control.Node) bool {
				versions, err := loadDiskVersionsProcedure.CallNode(t.Context(), endpoint, holder.Address, 0, subject.NodeID)
				return err == nil && bytes.HasPrefix(versions[1], []byte{bootCount})
			})
		})
	}
	oldest, youngest := nodes[0], nodes[witnessNodeCount]
	oldestIndex, youngestIndex := slices.Index(c.control.JoinAddresses, oldest.Address), slices.Index(c.control.JoinAddresses, youngest.Address)
	waitForRelayedVersion(nodes, oldest, 1)
	c.stops[oldestIndex]()
	waitForRelayedVersion(nodes[1:], youngest, 1)
	c.startNode(oldestIndex)
	waitForRelayedVersion(nodes, oldest, 2)
	c.stops[youngestIndex]()
	c.startNode(youngestIndex)
	waitForRelayedVersion(nodes, youngest, 2)
}

func TestLogWithoutAnEngineIsRefused(t *testing.T) {
	c := startCluster(t, 1, "", placement.Config{RangesPerNode: -1})
	c.stopAllNodes()
	config := c.configs[0]
	config.Registerer = nil
	require.NoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, storeDirectoryName, "engine")))
	require.ErrorIs(t, Run(harness.NewContext(t), config), engine.ErrCorrupt)
}

func TestOnlyAWitnessKeepsRelayedDiskVersions(t *testing.T) {
	witnesses, version := []membership.Member{{NodeID: 1}}, []byte("version")
	for localID, expected := range map[kv.NodeID][]byte{1: version, 4: nil} {
		table := newDiskVersionTable()
		table.exchangeWithQueryNode(localID, control.DiskVersions{2: version}, witnesses)
		loaded, err := table.handleLoad(t.Context(), 2)
		require.NoError(t, err)
		require.Equal(t, expected, slices.Concat(loaded...), "node %d", localID)
	}
}
