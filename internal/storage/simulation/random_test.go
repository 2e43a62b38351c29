package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the random tests")
	seedCount = flag.Uint64("seeds", 12, "the number of seeds of the random tests")
)

const (
	randomNodeCount = 5
	faultDuration   = 30 * time.Second
)

// runSeeds runs one subtest per seed, and prints the command that replays a failed one.
func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	name := t.Name()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			isFinished := false
			defer func() {
				if !isFinished {
					t.Logf("replay: go test ./internal/storage/simulation -run %s -first-seed %d -seeds 1 -print-events -v", name, seed)
				}
			}()
			run(t, seed)
			isFinished = true
		})
	}
}

func makeRandomOptions(seed uint64, logSegmentBytes int) clusterOptions {
	return clusterOptions{seed: seed, nodeCount: randomNodeCount, logSegmentBytes: logSegmentBytes}
}

func TestRandomReplication(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomReplication(t, seed) })
}

func TestSeedDeterminesRun(t *testing.T) {
	first, second := runRandomReplication(t, 7), runRandomReplication(t, 7)
	require.Equal(t, first.digest, second.digest)
	require.Equal(t, first.now, second.now)
	require.Positive(t, first.confirmedCount)
	require.Equal(t, runRandomTransactions(t, 7).digest, runRandomTransactions(t, 7).digest)
}

func runRandomReplication(t *testing.T, seed uint64) *counterCluster {
	c := newCounterCluster(t, makeRandomOptions(seed, smallLogSegmentBytes))
	isRunning := true
	c.runClient(c.drawMilliseconds(5, 20, 200), &isRunning)
	c.runRandomOperations(func() []byte { return makeCounterKey(c.random.IntN(counterCount)) }, &isRunning)
	c.runRandomFaults(&isRunning)
	c.runFor(faultDuration)
	isRunning = false
	c.removeFaults()
	c.checkCounters()
	return c
}

// runRandomFaults draws the severity of the run, and injects faults while isRunning holds.
func (c *cluster) runRandomFaults(isRunning *bool) {
	rates := []float64{0, 0, 0.002, 0.02, 0.1}
	c.lossRate, c.duplicationRate = drawElement(&c.scheduler, rates), drawElement(&c.scheduler, rates)
	c.delayRate, c.maxDelay = 2*drawElement(&c.scheduler, rates), 3*time.Second
	c.slowTaskRate = drawElement(&c.scheduler, rates) / 4
	c.leaderCrashRate = drawElement(&c.scheduler, []float64{0, 0.02, 0.1})
	for _, n := range c.nodes {
		n.maxLogWriteDelay = c.drawMilliseconds(0, 0, 1, 5, 30)
	}
	c.repeat(c.drawMilliseconds(300, 1000, 3000), func() bool {
		// Intervals without new faults let even a severe run make progress.
		if *isRunning && c.now/(3*time.Second)%3 != 0 {
			c.injectFault(drawElement(&c.scheduler, c.nodes), c.drawDuration(8*time.Second>>c.random.IntN(5)))
		}
		return *isRunning
	})
}

func (c *cluster) injectFault(n *node, duration time.Duration) {
	if !n.isRunning() {
		return
	}
	switch c.random.IntN(19) {
	case 16:
		n.kill()
		c.AfterFunc(duration, n.start)
	case 17:
		c.trace("slow down the disk of node %d for %v", n.id, 2*duration)
		n.extraLogWriteDelay = c.drawMilliseconds(200, 500)
		c.AfterFunc(2*duration, func() { n.extraLogWriteDelay = 0 })
	case 18:
		// A firewall that rejects one connection gives a wrong report.
		n.store.ReportExit(drawElement(&c.scheduler, c.nodes).id)
	case 0, 1, 2:
		n.crash()
		c.AfterFunc(duration, n.start)
	case 3, 4:
		n.crashDuringLogWrite()
		current := n.disk
		c.AfterFunc(duration, func() {
			current.beforeLogSync = nil
			c.AfterFunc(0, n.start)
		})
	case 5:
		for _, other := range c.listRunningNodes() {
			other.crash()
			c.AfterFunc(c.drawDuration(duration), other.start)
		}
	case 6, 7, 8:
		c.trace("pause node %d for %v", n.id, duration)
		n.process.isPaused = true
		c.AfterFunc(duration, n.process.resume)
	case 9, 10:
		c.trace("isolate node %d for %v", n.id, duration)
		c.isolate(n)
		c.AfterFunc(duration, c.healPartitions)
	case 11, 12, 13:
		for range 1 + c.random.IntN(6) {
			route := link{drawElement(&c.scheduler, c.nodes).id, drawElement(&c.scheduler, c.nodes).id}
			c.trace("block %v for %v", route, duration)
			c.blocked[route] = true
		}
		c.AfterFunc(duration, c.healPartitions)
	default:
		// Pebble flushes whenever a memtable fills.
		require.NoError(c.t, n.engine.Flush())
	}
}

// runRandomOperations splits, merges and moves ranges on any node that believes it leads them, while isRunning holds.
func (c *cluster) runRandomOperations(drawKey func() []byte, isRunning *bool) {
	c.repeat(c.drawMilliseconds(10, 40, 200), func() bool {
		key := drawKey()
		for _, n := range c.listRunningNodes() {
			statuses := n.store.ListRanges(keys.Span{Start: key, End: keys.MakeSuccessor(key)})
			if !*isRunning || len(statuses) == 0 || statuses[0].LeaderNodeID != n.id {
				continue
			}
			descriptor := statuses[0].Descriptor
			name, operation := c.drawOperation(n, descriptor, key)
			operation(n.store, descriptor, func(err error) {
				c.trace("node %d: %s on range %d: %v", n.id, name, descriptor.RangeID, err)
			})
		}
		return *isRunning
	})
}

func (c *cluster) drawOperation(leader *node, descriptor *kv.RangeDescriptor, key []byte) (string, rangeOperation) {
	member, other := drawElement(&c.scheduler, descriptor.Replicas), drawElement(&c.scheduler, c.nodes).id
	// Moves favor the right neighbor's nodes, so that merges stay possible.
	if _, right := c.findLeader(descriptor.Span.End); right.Descriptor != nil && c.drawBool(0.9) {
		for _, candidate := range descriptor.Replicas {
			if _, isShared := right.Descriptor.FindReplica(candidate.NodeID); !isShared {
				member = candidate
			}
		}
		other = drawElement(&c.scheduler, right.Descriptor.Replicas).NodeID
	}
	learnerIndex := slices.IndexFunc(descriptor.Replicas, func(member kv.ReplicaDescriptor) bool { return member.IsLearner })
	switch choice := c.random.IntN(16); {
	case choice == 0:
		return "split", c.splitAt(key)
	case choice == 1, len(descriptor.Replicas) > replicaCount && member.NodeID == leader.id:
		return "transfer", bindNode((*replica.Store).TransferLeadership, drawElement(&c.scheduler, descriptor.Replicas).NodeID)
	case learnerIndex >= 0 && choice < 8:
		return "swap", swapVoter(member.NodeID, descriptor.Replicas[learnerIndex].NodeID)
	case learnerIndex >= 0 && choice < 14:
		return "promote", bindNode((*replica.Store).PromoteLearner, descriptor.Replicas[learnerIndex].NodeID)
	case len(descriptor.Replicas) > replicaCount:
		if c.keepsVoterCount && learnerIndex >= 0 {
			member = descriptor.Replicas[learnerIndex]
		}
		return "remove", bindNode((*replica.Store).RemoveReplica, member.NodeID)
	case choice < 6:
		return "add", bindNode((*replica.Store).AddLearner, other)
	default:
		return "merge", c.mergeRight
	}
}
