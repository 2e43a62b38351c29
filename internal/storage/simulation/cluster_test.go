package simulation

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/raftlog"
	"github.com/baltra/baltradb/internal/storage/replica"
)

var isTracing = flag.Bool("print-events", false, "print the faults, operations and node logs of a run")

const (
	replicaCount  = 3
	dataDirectory = "/"
	// smallLogSegmentBytes makes a few hundred writes truncate the log.
	smallLogSegmentBytes = 4 << 10
	// settleTimeout bounds every wait on a cluster without faults.
	settleTimeout = time.Minute
)

var errCrashed = errors.New("the node has crashed")

// cluster is the simulated world.
type cluster struct {
	scheduler
	network
	t     *testing.T
	nodes []*node
	// newApplication creates the application of a starting node.
	newApplication func(n *node) replica.Application
	clusterOptions
	// slowTaskRate is the share of log writes and background tasks that start late.
	slowTaskRate float64
	// leaderCrashRate is the share of elections after which the winner crashes within a few round trips.
	leaderCrashRate float64
	elections       map[election]*process
	lastRangeID     kv.RangeID
	// keepsVoterCount makes the random operations leave every range at least replicaCount voters.
	keepsVoterCount bool
}

type clusterOptions struct {
	seed                       uint64
	nodeCount, logSegmentBytes int
	// version is clusterconfig.LatestVersion if it is zero.
	version clusterconfig.Version
}

// node is a machine. Its store is nil while it is down.
type node struct {
	cluster *cluster
	id      kv.NodeID
	// memory is the disk's content, including unsynced writes.
	memory      *vfs.MemFS
	disk        *disk
	process     *process
	engine      *engine.Engine
	store       *replica.Store
	application replica.Application
	// failure is the error that took the store out of service. Unless mayFail is set, it fails the test.
	failure error
	mayFail bool
	// awaitsWitnesses and acceptsOldDisk configure the next start.
	awaitsWitnesses, acceptsOldDisk bool
	// bitFlips holds the corruption that the test has injected, including the repaired one.
	bitFlips []bitFlip
	// mountID is replica.Config.MountID.
	mountID string
	// maxLogWriteDelay is the longest ordinary log write. Above the network's round trip, messages overtake the sync.
	maxLogWriteDelay time.Duration
	// extraLogWriteDelay is added while the disk is slow.
	extraLogWriteDelay time.Duration
	// extraBackgroundDelay precedes each background task.
	extraBackgroundDelay time.Duration
	// ledTerms holds the latest term in which each replica was elected.
	ledTerms   map[raftlog.GroupID]uint64
	startCount uint64
	// notifyRouteChange is set by an application that serves routing.
	notifyRouteChange func()
	// taskCount is the number of the store's tasks that have run.
	taskCount int
	// readTickCount counts while isReadStalled is set.
	isReadStalled bool
	readTickCount int
	// stalledWrites holds the log writes that wait while isLogStalled is set.
	isLogStalled  bool
	stalledWrites []func()
}

// newCluster starts nodes, of which the first three hold one range over all keys.
func newCluster(t *testing.T, options clusterOptions, newApplication func(*node) replica.Application) *cluster {
	c := &cluster{
		scheduler: scheduler{random: rand.New(rand.NewPCG(options.seed, 0))},
		network:   network{blocked: make(map[link]bool)},
		t:         t, newApplication: newApplication, clusterOptions: options, lastRangeID: 1, elections: map[election]*process{},
	}
	descriptor := &kv.RangeDescriptor{RangeID: 1, Generation: 1, Span: keys.ClusterSpan, NextReplicaID: replicaCount + 1}
	for id := 1; id <= replicaCount; id++ {
		descriptor.Replicas = append(descriptor.Replicas, kv.ReplicaDescriptor{NodeID: kv.NodeID(id), ReplicaID: kv.ReplicaID(id)})
	}
	t.Cleanup(func() {
		for _, n := range c.listRunningNodes() {
			n.process.isEnded = true
			n.close()
		}
		// The testing package keeps this function until every seed has run.
		*c = cluster{}
	})
	for id := 1; id <= options.nodeCount; id++ {
		n := &node{cluster: c, id: kv.NodeID(id), memory: vfs.NewCrashableMem(), ledTerms: map[raftlog.GroupID]uint64{}}
		c.nodes = append(c.nodes, n)
		n.openEngine()
		require.NoError(t, replica.Bootstrap(n.engine, n.id, []*kv.RangeDescriptor{descriptor}))
		require.NoError(t, n.openStore())
	}
	return c
}

func (c *cluster) trace(format string, arguments ...any) {
	if *isTracing {
		fmt.Printf("%12v %s\n", c.now.Truncate(time.Microsecond), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) findNode(id kv.NodeID) *node {
	if id == 0 || int(id) > len(c.nodes) {
		return nil
	}
	return c.nodes[id-1]
}

func (c *cluster) listRunningNodes() (running []*node) {
	for _, n := range c.nodes {
		if n.isRunning() {
			running = append(running, n)
		}
	}
	return running
}

func (n *node) isRunning() bool { return n.store != nil && !n.process.isEnded }

func (n *node) getLogger() *slog.Logger {
	if !*isTracing {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, n.cluster.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: replaceTime})).With("node", n.id)
}

// openEngine uses a memtable that a run never fills, so that only the store's own flushes make writes durable.
func (n *node) openEngine() {
	n.disk = &disk{FS: n.memory}
	var err error
	n.engine, err = engine.Open(engine.Options{
		Directory: dataDirectory, FS: n.disk, CacheBytes: 1 << 20, MemTableBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(n.cluster.t, err)
}

func (n *node) openStore() error {
	c := n.cluster
	current := &process{scheduler: &c.scheduler}
	n.process, n.failure = current, nil
	n.startCount++
	n.application = c.newApplication(n)
	store, err := replica.Open(replica.Config{
		NodeID: n.id, Engine: n.engine, Application: n.application,
		Transport:       transport{cluster: c, process: current, from: n.id},
		LogSegmentBytes: c.logSegmentBytes, SnapshotChunkBytes: 512, SnapshotTableBytes: 2 << 10,
		Settings: clusterconfig.NewCache(clusterconfig.MakeInitialSettings(cmp.Or(c.version, clusterconfig.LatestVersion))),
		Logger:   n.getLogger(), Clock: current, TickPhase: -current.Now(), Seed: c.random.Uint64() | 1,
		// Depending on the node and its start, all, some or few commands are written outside the loop.
		MinBulkBytes: 1 << (4 * ((uint64(n.id) + n.startCount) % 4)),
		// One node drops messages as if its entries were large.
		MaxBacklogBytes: map[kv.NodeID]int{2: 4 << 10}[n.id],
		Execute:         n.execute,
		AwaitsWitnesses: n.awaitsWitnesses, AcceptsOldDisk: n.acceptsOldDisk, MountID: n.mountID,
		SampleReads: n.sampleReads, LacksMajority: c.lacksMajority,
		OnFailure: func(err error) {
			if !current.isEnded {
				require.True(c.t, n.mayFail, "node %d failed at %v: %v", n.id, c.now, err)
				n.failure = err
			}
		},
		OnRangeChange: func(status replica.RangeStatus) {
			c.trace("node %d: %s", n.id, describeRange(status))
			if n.notifyRouteChange != nil {
				n.notifyRouteChange()
			}
			if status.LeaderNodeID == n.id && !current.isEnded {
				n.recordElection(status)
			}
		},
	})
	if err != nil {
		return errors.Join(err, n.engine.Close())
	}
	n.store = store
	n.checkRecoveredTerms()
	store.Start()
	return nil
}

func (n *node) execute(kind replica.TaskKind, task func()) {
	if kind == replica.LogWriteTask && n.isLogStalled {
		n.stalledWrites = append(n.stalledWrites, task)
		return
	}
	n.process.AfterFunc(n.drawTaskDelay(kind), func() {
		task()
		n.taskCount++
	})
}

func (n *node) sampleReads() int {
	n.readTickCount++
	if !n.isReadStalled {
		n.readTickCount = 0
	}
	return n.readTickCount
}

// stallLog makes the node's log writes hang until resumeLog.
func (n *node) stallLog() { n.isLogStalled = true }

func (n *node) resumeLog() {
	writes := n.stalledWrites
	n.isLogStalled, n.stalledWrites = false, nil
	for _, write := range writes {
		n.execute(replica.LogWriteTask, write)
	}
}

func (n *node) drawTaskDelay(kind replica.TaskKind) time.Duration {
	c := n.cluster
	if kind != replica.LoopTask && c.drawBool(c.slowTaskRate) {
		return c.drawDuration(2 * time.Second >> c.random.IntN(10))
	}
	if kind == replica.LogWriteTask && n.maxLogWriteDelay+n.extraLogWriteDelay > 0 {
		return c.drawDuration(n.maxLogWriteDelay) + n.extraLogWriteDelay
	}
	if kind == replica.BackgroundTask && n.extraBackgroundDelay > 0 {
		return n.extraBackgroundDelay
	}
	return c.drawDuration(100 * time.Microsecond)
}

// start starts a node that is down.
func (n *node) start() {
	if n.store == nil {
		n.cluster.trace("start node %d", n.id)
		n.openEngine()
		require.NoError(n.cluster.t, n.openStore(), "node %d", n.id)
	}
}

// crash cuts the power: the disk keeps only what was synced.
func (n *node) crash() {
	if n.isRunning() {
		n.cutPower()
		n.close()
	}
}

// kill ends only the process, so the peers' connections are refused. The reports may overtake its last messages.
func (n *node) kill() {
	n.crash()
	for _, other := range n.cluster.listRunningNodes() {
		if store := other.store; !n.cluster.blocked[link{n.id, other.id}] {
			other.process.AfterFunc(n.cluster.drawLatency(), func() { store.ReportExit(n.id) })
		}
	}
}

func (n *node) cutPower() {
	n.cluster.trace("crash node %d", n.id)
	n.process.isEnded = true
	n.memory = n.copyDisk()
}

func (n *node) copyDisk() *vfs.MemFS { return n.memory.CrashClone(vfs.CrashCloneCfg{}) }

// crashDuringLogWrite cuts the power in the middle of the next log write, of which a random prefix survives.
func (n *node) crashDuringLogWrite() {
	n.disk.beforeLogSync = func(file *logFile) error {
		keptLength := min(file.frameLength, n.cluster.random.IntN(2*file.frameLength))
		require.NoError(n.cluster.t, file.tearFrame(keptLength))
		n.cutPower()
		n.cluster.AfterFunc(0, n.close)
		return errCrashed
	}
}

func (n *node) close() {
	require.NoError(n.cluster.t, n.store.Close())
	if closer, isCloser := n.application.(interface{ Close() }); isCloser {
		closer.Close()
	}
	require.NoError(n.cluster.t, n.engine.Close())
	n.store = nil
}

// waitUntil fails the test unless condition holds within timeout.
func (c *cluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if !c.runUntil(timeout, condition) {
		c.t.Fatalf("timeout after %v at %v waiting until %s\n%s", timeout, c.now, description, c.describeRanges())
	}
}

func (c *cluster) describeRanges() (description string) {
	for _, n := range c.listRunningNodes() {
		for _, status := range n.store.ListRanges(keys.ClusterSpan) {
			description += fmt.Sprintf("node %d: %s\n", n.id, describeRange(status))
		}
	}
	return description
}

func describeRange(status replica.RangeStatus) string {
	descriptor := status.Descriptor
	return fmt.Sprintf("range %d [%x, %x) generation %d %v leader %d term %d applied %d merging %t %v",
		descriptor.RangeID, descriptor.Span.Start, descriptor.Span.End, descriptor.Generation, descriptor.Replicas,
		status.LeaderNodeID, status.Term, status.AppliedIndex, status.IsMerging, status.Followers)
}
