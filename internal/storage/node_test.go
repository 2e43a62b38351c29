package storage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/internal/storage/replica"
	"github.com/baltra/baltradb/test/harness"
)

// testCluster runs storage nodes in this process, on real sockets and disks.
type testCluster struct {
	t       *testing.T
	control control.Config
	configs []Config
	stops   []func()
	client  *control.Client
	kv      kv.Cluster
}

func startCluster(t *testing.T, nodeCount int, secretFile string, options placement.Config) *testCluster {
	c := &testCluster{t: t, control: control.Config{SecretFile: secretFile}, stops: make([]func(), nodeCount)}
	basePort := harness.ReservePorts(t)
	for index := range nodeCount {
		c.control.JoinAddresses = append(c.control.JoinAddresses, fmt.Sprintf("127.0.0.1:%d", basePort+index))
	}
	options.Interval = 50 * time.Millisecond
	for index, address := range c.control.JoinAddresses {
		c.configs = append(c.configs, Config{
			DataDirectory: t.TempDir(), ListenAddress: address, JoinAddresses: c.control.JoinAddresses, FailureDomain: address,
			SecretFile: secretFile, Placement: options, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		})
		c.startNode(index)
	}
	identity, err := control.InitializeCluster(harness.NewContext(t), c.control)
	require.NoError(t, err)
	c.connect()
	require.Equal(t, identity, c.client.GetIdentity())
	return c
}

func (c *testCluster) startNode(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	c.configs[index].Registerer = prometheus.NewPedanticRegistry()
	config := c.configs[index]
	go func() { result <- Run(ctx, config) }()
	c.stops[index] = sync.OnceFunc(func() {
		cancel()
		assert.NoError(c.t, <-result)
	})
	c.t.Cleanup(c.stopAllNodes)
}

// stopAllNodes stops the nodes together, which saves their handovers.
func (c *testCluster) stopAllNodes() {
	var stopping sync.WaitGroup
	for _, stop := range c.stops {
		stopping.Go(stop)
	}
	stopping.Wait()
}

// addNodes starts nodeCount further nodes, each in a failure domain of its own.
func (c *testCluster) addNodes(nodeCount int, config Config) {
	basePort := harness.ReservePorts(c.t)
	for index := range nodeCount {
		config.DataDirectory, config.ListenAddress = c.t.TempDir(), fmt.Sprintf("127.0.0.1:%d", basePort+index)
		config.FailureDomain = config.ListenAddress
		c.configs, c.stops = append(c.configs, config), append(c.stops, nil)
		c.startNode(len(c.configs) - 1)
	}
}

func (c *testCluster) connect() {
	var err error
	c.client, err = control.Connect(harness.NewContext(c.t), c.control)
	require.NoError(c.t, err)
	c.t.Cleanup(c.client.Close)
	c.kv = kvclient.New(kvclient.Config{Sender: c.client.GetSender(), HashKey: c.client.GetIdentity().HashKey})
}

func (c *testCluster) createDatabase(name string) {
	_, err := c.kv.CreateDatabase(harness.NewContext(c.t), name, []byte("verifier"), admission.DefaultBudget)
	require.NoError(c.t, err)
}

func (c *testCluster) listRanges() []control.Range {
	ranges, err := c.client.ListRanges(harness.NewContext(c.t), keys.ClusterSpan, 0)
	require.NoError(c.t, err)
	return ranges
}

func TestSmallClustersServeAndRestart(t *testing.T) {
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			c := startCluster(t, nodeCount, "", placement.Config{})
			for _, listed := range c.listRanges() {
				require.Len(t, listed.Descriptor.Replicas, nodeCount)
			}
			c.createDatabase("first")
			_, err := control.InitializeCluster(harness.NewContext(t), c.control)
			require.ErrorIs(t, err, control.ErrAlreadyInitialized)

			for _, stop := range c.stops {
				stop()
			}
			for index := range c.configs {
				c.startNode(index)
			}
			_, err = c.kv.GetDatabase(harness.NewContext(t), "first")
			require.NoError(t, err)
		})
	}
}

func TestAdministrationOverTLS(t *testing.T) {
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(strings.Repeat("s", 32)), 0o600))
	c, ctx := startCluster(t, 3, secretFile, placement.Config{MaxRangeDatabases: 4, RangesPerNode: -1}), harness.NewContext(t)
	_, err := control.Connect(ctx, control.Config{JoinAddresses: c.control.JoinAddresses})
	require.ErrorIs(t, err, rpc.ErrRefused)

	const databaseCount = 20
	for index := range databaseCount {
		c.createDatabase(fmt.Sprint("database", index))
	}
	harness.WaitUntil(t, "the ranges have split by database count", func() bool {
		status, err := c.client.GetStatus(ctx)
		return err == nil && status.DatabaseCount == databaseCount &&
			!slices.ContainsFunc(c.listRanges(), func(listed control.Range) bool { return listed.DatabaseCount > 4 })
	})
	require.NoError(t, c.client.IsolateDatabase(ctx, "database7"))
	prefix := keys.MakeDatabasePrefix(c.client.GetIdentity().HashKey, "database7")
	require.NoError(t, c.client.TransferLeadership(ctx, prefix, 3))
	require.ErrorContains(t, c.client.TransferLeadership(ctx, prefix, 99), "node 99 holds no replica")
	require.ErrorContains(t, c.client.SplitRange(ctx, keys.MakeSuccessor(prefix)), "header from its catalog")
	ranges, err := c.client.ListDatabaseRanges(ctx, "database7")
	require.NoError(t, err)
	require.Len(t, ranges, 1)
	require.Equal(t, keys.MakePrefixSpan(prefix), ranges[0].Descriptor.Span)

	var pagedCount int
	for span := keys.ClusterSpan; !span.IsEmpty(); span.Start = ranges[len(ranges)-1].Descriptor.Span.End {
		ranges, err = c.client.ListRanges(ctx, span, 2)
		require.NoError(t, err)
		require.LessOrEqual(t, len(ranges), 2)
		pagedCount += len(ranges)
	}
	require.Len(t, c.listRanges(), pagedCount)

	c.client.AnnounceQueryNode("127.0.0.1:5432", "query")
	harness.WaitUntil(t, "the query node is listed", func() bool {
		nodes, err := c.client.ListNodes(ctx)
		return err == nil && len(nodes) == 4 && nodes[3].Role == control.RoleQuery && nodes[3].IsLive
	})
	require.ErrorIs(t, c.client.DrainNode(ctx, 99), control.ErrNodeNotFound)
	inconsistencies, err := c.client.CheckConsistency(ctx)
	require.NoError(t, err)
	require.Empty(t, inconsistencies)
	families, err := c.configs[0].Registerer.(*prometheus.Registry).Gather()
	require.NoError(t, err)
	require.Greater(t, len(families), 10)
}

// waitForSingleReplicas waits until each of rangeCount ranges has one replica, and the two nodes' counts differ by at most 1.
func (c *testCluster) waitForSingleReplicas(rangeCount int) (ranges []control.Range) {
	harness.WaitUntil(c.t, "the replicas are balanced", func() bool {
		ranges = c.listRanges()
		counts := map[kv.NodeID]int{}
		for _, listed := range ranges {
			if len(listed.Descriptor.Replicas) == 1 {
				counts[listed.LeaderNodeID]++
			}
		}
		return len(ranges) == rangeCount && counts[1]+counts[2] == rangeCount && min(counts[1], counts[2]) == rangeCount/2
	})
	return ranges
}

func TestSingleReplicasAreBalanced(t *testing.T) {
	startCluster(t, 2, "", placement.Config{ReplicaCount: 1}).waitForSingleReplicas(9)
}

func TestDataPathServesWhileSystemRangeIsDown(t *testing.T) {
	// Without splits there are two ranges. One on each node is final, because a move needs a difference of 2.
	c := startCluster(t, 2, "", placement.Config{ReplicaCount: 1, RangesPerNode: -1})
	systemNodeID := c.waitForSingleReplicas(2)[0].LeaderNodeID
	nodes, err := c.client.ListNodes(harness.NewContext(t))
	require.NoError(t, err)
	systemIndex := slices.Index(c.control.JoinAddresses, nodes[systemNodeID-1].Address)
	// Placement would move the right side of the split to the node that stops, and its only replica needs both nodes meanwhile.
	dataIndex := 1 - systemIndex
	c.stops[dataIndex]()
	c.configs[dataIndex].Placement.Interval = time.Hour
	c.startNode(dataIndex)
	c.waitForSingleReplicas(2)
	// The split gives the new client a range that it must find without the system range.
	require.NoError(t, c.client.SplitRange(harness.NewContext(t), keys.MakeHashBoundary(1, 2)))
	c.stops[systemIndex]()
	c.connect()
	for index := range 16 {
		c.createDatabase(fmt.Sprint("database", index))
	}
	require.Zero(t, c.listRanges()[0].LeaderNodeID)
	c.client.AnnounceQueryNode("127.0.0.1:5432", "query")
	c.client.AnnounceQueryNode("127.0.0.1:5433", "query")
	harness.WaitUntil(t, "both query nodes are listed without an ID", func() bool {
		nodes, _ := c.client.ListNodes(harness.NewContext(t))
		return len(slices.DeleteFunc(nodes, func(node control.Node) bool { return node.Role != control.RoleQuery || !node.IsLive })) == 2
	})
}

func TestRunRefusesBadConfiguration(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"data directory and a listen address": func(config *Config) { config.DataDirectory = "" },
		"invalid join address":                func(config *Config) { config.JoinAddresses = []string{"host"} },
		"set --advertise":                     func(config *Config) { config.AdvertiseAddress = "0.0.0.0:1" },
		"cannot read the cluster secret":      func(config *Config) { config.SecretFile = filepath.Join(t.TempDir(), "missing") },
		"replica count is -1":                 func(config *Config) { config.Placement.ReplicaCount = -1 },
	} {
		config := Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"}
		change(&config)
		require.ErrorContains(t, Run(t.Context(), config), expected)
	}
}

func TestCompareChecksums(t *testing.T) {
	descriptor := &kv.RangeDescriptor{Replicas: []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: 3, IsLearner: true}}}
	checksums := []replica.ReplicaChecksum{{NodeID: 1, Checksum: []byte{7}}, {NodeID: 2}, {NodeID: 3}}
	_, err := compareChecksums(descriptor, checksums)
	require.ErrorContains(t, err, "on node 2 did not answer")
	for checksum, expected := range map[byte]string{7: "", 8: "node 1 has checksum 07, but node 2 has 08"} {
		checksums[1].Checksum = []byte{checksum}
		difference, err := compareChecksums(descriptor, checksums)
		require.NoError(t, err)
		require.Equal(t, expected, difference)
	}
}

func TestRangeSplitsWhileItsLeaderCannotReachTheSystemRange(t *testing.T) {
	c, ctx := startCluster(t, 10, "", placement.Config{RangesPerNode: 1}), harness.NewContext(t)
	var system *kv.RangeDescriptor
	var nodes []control.Node
	var leaderID kv.NodeID
	// Until every range lies within one group, the system range has replicas that it will give up.
	harness.WaitUntil(t, "the system range and a data range are in different groups, and no range is in both", func() bool {
		var err error
		nodes, err = c.client.ListNodes(ctx)
		ranges := c.listRanges()
		if system, leaderID = ranges[0].Descriptor, 0; err != nil || len(nodes) != 10 || len(ranges) != 17 || len(system.Replicas) != 5 {
			return false
		}
		getGroup := func(member kv.ReplicaDescriptor) int { return nodes[member.NodeID-1].ReplicaGroup }
		for _, listed := range ranges {
			replicas := listed.Descriptor.Replicas
			group := getGroup(replicas[0])
			if group == 0 || slices.ContainsFunc(replicas, func(member kv.ReplicaDescriptor) bool { return getGroup(member) != group }) {
				return false
			} else if group != getGroup(system.Replicas[0]) {
				leaderID = replicas[0].NodeID
			}
		}
		return leaderID != 0
	})
	network := newFaultyNetwork(t)
	index := slices.Index(c.control.JoinAddresses, nodes[leaderID-1].Address)
	c.stops[index]()
	c.configs[index].MapAddress = func(address string) string {
		if slices.ContainsFunc(system.Replicas, func(member kv.ReplicaDescriptor) bool { return nodes[member.NodeID-1].Address == address }) {
			return network.blackHoleAddress
		}
		return address
	}
	c.startNode(index)
	// Placement can move the leadership during a split, and the next leader reaches the system range. One split may thus prove nothing.
	for splitIndex := range 4 {
		var key []byte
		// Placement still balances the replicas within the group, so the node's ranges can change.
		harness.WaitUntil(t, "the restarted node leads", func() bool {
			for _, listed := range c.listRanges()[1:] {
				_, isMember := listed.Descriptor.FindReplica(leaderID)
				for slot := range 16 {
					if key = keys.MakeHashBoundary(8*slot+splitIndex+1, 128); isMember && listed.Descriptor.Span.Contains(key) {
						return c.client.TransferLeadership(ctx, key, leaderID) == nil
					}
				}
			}
			return false
		})
		require.NoError(t, c.client.SplitRange(ctx, key))
	}
}

// The first layout has one group of eight nodes. Three of them leave it for the second group, and may take the system range along.
func TestClusterConvergesWhenNodesJoinAfterTheFirstLayout(t *testing.T) {
	c, ctx := startCluster(t, 8, "", placement.Config{RangesPerNode: 1}), harness.NewContext(t)
	const lastNodeID = 8
	harness.WaitUntil(t, "the last node is in a group", func() bool {
		nodes, err := c.client.ListNodes(ctx)
		return err == nil && len(nodes) == lastNodeID && nodes[lastNodeID-1].ReplicaGroup != 0
	})
	harness.WaitUntil(t, "the newest voter of the system range leads it", func() bool {
		system := c.listRanges()[0].Descriptor
		newest := slices.MaxFunc(system.Replicas, func(a, b kv.ReplicaDescriptor) int { return cmp.Compare(a.NodeID, b.NodeID) })
		return len(system.Replicas) == 5 && c.client.TransferLeadership(ctx, system.Span.Start, newest.NodeID) == nil
	})
	c.addNodes(2, c.configs[0])
	harness.WaitUntil(t, "two groups hold eight whole ranges each, and the system range is within one", func() bool {
		nodes, err := c.client.ListNodes(harness.NewContext(t))
		ranges, rangeCounts := c.listRanges(), map[int]int{}
		if err != nil || len(nodes) != 10 || len(ranges[0].Descriptor.Replicas) != 5 {
			return false
		}
		for index, listed := range ranges {
			replicas := listed.Descriptor.Replicas
			group := nodes[replicas[0].NodeID-1].ReplicaGroup
			if slices.ContainsFunc(replicas, func(member kv.ReplicaDescriptor) bool { return nodes[member.NodeID-1].ReplicaGroup != group }) {
				return false
			}
			if index > 0 && len(replicas) == 3 {
				rangeCounts[group]++
			}
		}
		return rangeCounts[1] == 8 && rangeCounts[2] == 8
	})
}

func TestNodeAcceptsNoReplicaBeyondItsLimit(t *testing.T) {
	const limit = 3
	c := startCluster(t, 3, "", placement.Config{})
	// A split adds a replica whatever the limit, so the node joins after the last one. Three and four nodes both have 16 slots.
	harness.WaitUntil(t, "the initial splits have ended", func() bool { return len(c.listRanges()) == 1+16 })
	added := c.configs[0]
	added.Placement.MaxNodeReplicas = limit
	c.addNodes(1, added)
	getReplicaCount := func() int {
		nodes, err := c.client.ListNodes(harness.NewContext(t))
		if err != nil || len(nodes) < 4 {
			return 0
		}
		return nodes[3].ReplicaCount
	}
	harness.WaitUntil(t, "the added node has reached its limit", func() bool { return getReplicaCount() >= limit })
	// Without the limit, it would have 12 replicas by then.
	time.Sleep(40 * added.Placement.Interval)
	require.LessOrEqual(t, getReplicaCount(), limit)
}

func TestDrainOfADownNodeOutlastsRestarts(t *testing.T) {
	c := startCluster(t, 3, "", placement.Config{RangesPerNode: -1})
	nodes, err := c.client.ListNodes(harness.NewContext(t))
	require.NoError(t, err)
	drained := nodes[2]
	c.stops[slices.Index(c.control.JoinAddresses, drained.Address)]()
	require.NoError(t, c.client.DrainNode(harness.NewContext(t), drained.NodeID))
	c.stopAllNodes()
	for index := range c.configs {
		c.startNode(index)
	}
	harness.WaitUntil(t, "the node itself reports its drain", func() bool {
		nodes, err := c.client.ListNodes(harness.NewContext(t))
		return err == nil && len(nodes) == 3 && nodes[2].IsLive && nodes[2].IsDraining
	})
}

func TestDrainedNodeIsListedAfterGossipHasForgottenIt(t *testing.T) {
	c := startCluster(t, 3, "", placement.Config{RangesPerNode: -1})
	nodes, err := c.client.ListNodes(harness.NewContext(t))
	require.NoError(t, err)
	drained := nodes[2]
	c.stopAllNodes()
	for index, address := range c.control.JoinAddresses {
		if address != drained.Address {
			// Without a backup store, nothing confirms the disks.
			c.configs[index].AcceptsOldDisk = true
			c.startNode(index)
		}
	}
	c.addNodes(1, c.configs[0])
	harness.WaitUntil(t, "the three running nodes are listed", func() bool {
		nodes, _ := c.client.ListNodes(harness.NewContext(t))
		return len(slices.DeleteFunc(nodes, func(node control.Node) bool { return !node.IsLive })) == 3
	})
	require.NoError(t, c.client.DrainNode(harness.NewContext(t), drained.NodeID))
	harness.WaitUntil(t, "the drained node is listed without replicas", func() bool {
		nodes, _ := c.client.ListNodes(harness.NewContext(t))
		return slices.ContainsFunc(nodes, func(node control.Node) bool { return node.NodeID == drained.NodeID && node.ReplicaCount == 0 })
	})
}
