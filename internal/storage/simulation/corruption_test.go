package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// The database of counter 0 also has rows in several blocks, of which the tests corrupt the one with corruptRowIndex.
const fillerRowCount, corruptRowIndex = 40, 20

func makeFillerRow(index int) (storedKey, value []byte) {
	value = make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
	return keys.DataSpace.AppendKey(nil, append(makeCounterKey(0), 1, byte(index))), value
}

// newFilledCluster has two ranges that node 1 leads, and no cached block.
func newFilledCluster(t *testing.T, nodeCount int) *counterCluster {
	c := newQuiescentCluster(t, nodeCount, 2)
	l := c.nodes[0].findLeadership(0)
	for index := range fillerRowCount {
		var batch pebble.Batch
		key, value := makeFillerRow(index)
		require.NoError(t, batch.Set(key, value, nil))
		l.Propose(&replica.Command{Batch: batch.Repr(), State: binary.AppendUvarint(nil, l.writeCount)}, func(replica.Outcome) {})
		c.runFor(50 * time.Millisecond)
	}
	c.runFor(time.Second)
	for _, n := range c.nodes {
		require.NoError(t, n.engine.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	}
	return c
}

func (n *node) readRow(index int) error {
	key, expected := makeFillerRow(index)
	value, err := n.engine.Get(key)
	if err == nil && !bytes.Equal(expected, value) {
		return fmt.Errorf("row %d on node %d has a wrong value of %d bytes", index, n.id, len(value))
	}
	return err
}

func (n *node) scanEngine() error { return n.scanKeys(nil) }

func (n *node) scanKeys(options *pebble.IterOptions) error {
	iterator, err := n.engine.DB.NewIter(options)
	require.NoError(n.cluster.t, err)
	for isValid := iterator.First(); isValid; {
		isValid = iterator.Next()
	}
	return iterator.Close()
}

// verifyBlocks reports whether every block is intact. Like the scrubber, it also reads the blocks that a range deletion hides
// from a scan, and starts their repair.
func (n *node) verifyBlocks() bool {
	isIntact, err := n.engine.VerifySpan(n.cluster.t.Context(), keys.ClusterSpan)
	require.NoError(n.cluster.t, err)
	return isIntact
}

func (n *node) corruptAndReadRow(index int) {
	n.corruptRow(index)
	require.True(n.cluster.t, engine.IsDiskFailure(n.readRow(index)))
}

func (n *node) countQuarantinedReplicas() int {
	return len(slices.DeleteFunc(n.store.ListRanges(keys.ClusterSpan), func(status replica.RangeStatus) bool { return !status.IsQuarantined }))
}

// blockSnapshots keeps every quarantine until removeFaults.
func (c *counterCluster) blockSnapshots() {
	c.filter = func(_ link, class replica.MessageClass) bool { return class != replica.BulkClass }
}

func (c *counterCluster) waitForPatch(n *node) {
	c.t.Helper()
	c.waitUntil(10*time.Second, "the table is patched", func() bool { return n.countQuarantinedReplicas() > 0 && !n.engine.HasSuspectTables() })
}

func (c *counterCluster) isRepaired() bool {
	// A node does not list a replica during the installation of its snapshot, but its leader does.
	if slices.ContainsFunc(c.listLedRanges(), func(status replica.RangeStatus) bool { return len(status.ListLaggingNodes()) > 0 }) {
		return false
	}
	return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.engine.HasSuspectTables() || n.countQuarantinedReplicas() > 0 })
}

func (c *counterCluster) checkRepair() {
	c.t.Helper()
	c.removeFaults()
	c.waitUntil(settleTimeout, "every replica is repaired", c.isRepaired)
	c.checkCounters()
	_, status := c.waitForLeader(makeCounterKey(0))
	for _, member := range status.Descriptor.Replicas {
		for index := range fillerRowCount {
			require.NoError(c.t, c.findNode(member.NodeID).readRow(index))
		}
	}
}

func TestCorruptionIsRepairedWhoeverFindsIt(t *testing.T) {
	for name, findCorruption := range map[string]func(c *counterCluster){
		"read":     func(c *counterCluster) { require.Error(c.t, c.nodes[0].readRow(corruptRowIndex)) },
		"checksum": func(c *counterCluster) { require.True(c.t, c.computeChecksums(makeCounterKey(0))[0].IsCorrupt) },
		"snapshot": func(c *counterCluster) { c.moveReplica(makeCounterKey(0), 3, 4) },
		"compaction": func(c *counterCluster) {
			c.completeIncrement(0)
			require.True(c.t, engine.IsDiskFailure(c.nodes[0].engine.DB.Compact(c.t.Context(), []byte{0}, []byte{0xff}, false)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFilledCluster(t, 4)
			c.nodes[0].corruptRow(corruptRowIndex)
			findCorruption(c)
			c.checkRepair()
		})
	}
}

func TestSplitThatReadsCorruptionQuarantinesBothSides(t *testing.T) {
	c := newFilledCluster(t, 3)
	corrupt := c.nodes[1]
	corrupt.corruptTable(keys.HeaderSpace, nil)
	c.blockSnapshots()
	c.completeOperation(makeCounterKey(5), c.splitAt(makeCounterKey(5)))
	c.waitUntil(time.Second, "the split is applied", func() bool { return corrupt.countQuarantinedReplicas() > 0 })
	require.Equal(t, 2, corrupt.countQuarantinedReplicas())
	corrupt.crash()
	corrupt.start()
	c.waitForPatch(corrupt)
	c.checkRepair()
}

func TestRemovalThatReadsCorruptionDeletesTheRows(t *testing.T) {
	c := newFilledCluster(t, 4)
	c.nodes[2].corruptTable(keys.HeaderSpace, nil)
	c.moveReplica(makeCounterKey(0), 3, 4)
	c.runFor(time.Second)
	c.checkRepair()
	require.Positive(t, c.nodes[2].store.GetPatchCount())
}

func TestInstallationThatReadsCorruptionIsRepeated(t *testing.T) {
	c := newFilledCluster(t, 3)
	corrupt := c.nodes[2]
	c.blockSpanCopies()
	corrupt.corruptTable(keys.HeaderSpace, nil)
	corrupt.corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(corrupt)
	c.checkRepair()
	require.EqualValues(t, 2, corrupt.store.GetPatchCount())
}

func TestQuarantineSurvivesARestartAndASplit(t *testing.T) {
	c := newFilledCluster(t, 3)
	corrupt := c.nodes[0]
	c.blockSnapshots()
	corrupt.corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(corrupt)
	require.Same(t, corrupt, c.completeIncrement(counterCount-1), "the other range keeps its leader")
	require.NotSame(t, corrupt, c.completeIncrement(0))
	corrupt.crash()
	corrupt.start()
	require.Equal(t, 1, corrupt.countQuarantinedReplicas())
	c.completeOperation(makeCounterKey(0), c.splitAt(makeCounterKey(0)))
	c.runFor(3 * time.Second)
	require.Equal(t, 2, corrupt.countQuarantinedReplicas())
	_, status := c.waitForLeader(makeCounterKey(0))
	require.Contains(t, status.ListLaggingNodes(), corrupt.id)
	c.checkRepair()
}

func TestTwoQuarantinedReplicasKeepTheQuorum(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	c.nodes[0].corruptAndReadRow(corruptRowIndex)
	c.nodes[1].corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(c.nodes[0])
	c.waitForPatch(c.nodes[1])
	require.Same(t, c.nodes[2], c.completeIncrement(0))
	c.checkRepair()
}

// The write is in the logs of nodes 1 and 2 only, so node 2 must win the election and pass it to node 3.
func TestQuarantinedReplicaKeepsAcknowledgedEntries(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	c.nodes[1].corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(c.nodes[1])
	c.nodes[2].crash()
	require.True(t, c.tryIncrement(c.nodes[0], 0, time.Second))
	c.nodes[0].crash()
	c.nodes[2].start()
	require.Same(t, c.nodes[2], c.completeIncrement(0))
	c.checkRepair()
}

func TestLastCopyIsNeverPatched(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	for _, n := range c.nodes {
		n.corruptAndReadRow(corruptRowIndex)
	}
	c.runFor(10 * time.Second)
	leader := c.completeIncrement(0)
	require.Zero(t, leader.countQuarantinedReplicas())
	require.True(t, engine.IsDiskFailure(leader.readRow(corruptRowIndex)))
	require.NoError(t, leader.readRow(0))
}

func TestForcedRecoveryRefusesAQuarantinedReplica(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	c.nodes[2].corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(c.nodes[2])
	c.nodes[0].crash()
	c.nodes[1].crash()
	c.runFor(5 * time.Second)
	_, err := recovery.MakePlan(c.surveyNodes(3))
	require.ErrorContains(t, err, "no replica of key")
}

// blockSpanCopies makes every repair use a quarantine and a snapshot, until removeFaults.
func (c *counterCluster) blockSpanCopies() {
	c.filter = func(route link, class replica.MessageClass) bool {
		n := c.findNode(route.to)
		return class != replica.BulkClass || !n.isRunning() || !n.engine.HasSuspectTables()
	}
}

func TestRandomCorruption(t *testing.T) { runRandomCorruption(t, nil, corruptRowIndex) }

func TestRandomCorruptionOfTwoNodes(t *testing.T) {
	isExpectedFailure := func(c *counterCluster) bool {
		return c.isBlockedByLaggingVoters(corruptRowIndex) && c.hasUnrepairableRange()
	}
	runRandomCorruption(t, isExpectedFailure, corruptRowIndex, corruptRowIndex)
}

// The two nodes can be the only voters, and must then repair each other.
func TestRandomCorruptionOfDifferentRows(t *testing.T) {
	runRandomCorruption(t, nil, corruptRowIndex-9, corruptRowIndex+9)
}

// No block is spared, so both nodes can lose the same keys.
func TestRandomCorruptionOfDifferentRowsWithThirdVoter(t *testing.T) {
	runRandomCorruption(t, (*counterCluster).hasUnrepairableRange, corruptRowIndex-9, corruptRowIndex+9)
}

// runRandomCorruption keeps corrupting rowIndexes[i] on node i+1, amid the faults and range operations of TestRandomReplication.
// If isExpectedFailure is set, the nodes may lose the same keys, and a run in that state is skipped after its remaining checks.
func runRandomCorruption(t *testing.T, isExpectedFailure func(*counterCluster) bool, rowIndexes ...int) {
	corruptNodeCount := len(rowIndexes)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, isRunning := newFilledCluster(t, randomNodeCount), true
		c.random = rand.New(rand.NewPCG(seed, 0))
		c.runClient(c.drawMilliseconds(20, 200), &isRunning)
		c.runRandomOperations(func() []byte { return makeCounterKey(c.random.IntN(3)) }, &isRunning)
		c.runRandomFaults(&isRunning)
		if seed%2 == 0 {
			c.blockSpanCopies()
		}
		// Two replicas with the same damage need a third voter.
		c.keepsVoterCount = isExpectedFailure != nil
		// A block of a sparse table can span both rows, which would be the same damage too.
		var sparedKeys [][]byte
		if corruptNodeCount > 1 && !c.keepsVoterCount {
			key, _ := makeFillerRow((rowIndexes[0] + rowIndexes[1]) / 2)
			sparedKeys = append(sparedKeys, key)
		}
		c.repeat(50*time.Millisecond, func() bool {
			for _, n := range c.listRunningNodes() {
				if isRunning && int(n.id) <= corruptNodeCount && c.drawBool(0.03) {
					require.NoError(t, n.engine.Flush())
					n.corruptRow(rowIndexes[n.id-1], sparedKeys...)
				}
				for _, index := range slices.Compact(slices.Clone(rowIndexes)) {
					if err := n.readRow(index); n.findLeadership(0) != nil && !engine.IsDiskFailure(err) {
						require.NoError(t, err)
					}
				}
			}
			return isRunning
		})
		c.runFor(faultDuration / 2)
		isRunning = false
		c.removeFaults()
		// The cache or a newer table may have hidden a corrupt block.
		wasBlocked := false
		waitForRepair := func(description string, isRepaired func() bool) {
			poll := func() bool {
				c.runFor(time.Second)
				return isRepaired()
			}
			isDone := c.runUntil(settleTimeout, poll)
			if !isDone && isExpectedFailure != nil && isExpectedFailure(c) {
				wasBlocked = true
				c.restoreOneCopy()
				isDone = c.runUntil(settleTimeout, poll)
			}
			require.True(t, isDone, "%s fails after %v\n%s", description, settleTimeout, c.describeRanges())
		}
		for _, n := range c.nodes[:corruptNodeCount] {
			n.crash()
			n.start()
			waitForRepair(fmt.Sprint("the scan of node ", n.id), func() bool { return n.scanEngine() == nil })
		}
		c.runFor(5 * time.Second)
		// verifyBlocks starts repairs, so those of the damage that reads have found must be complete before it.
		waitForRepair("the repair of the replicas", c.isRepaired)
		for _, n := range c.nodes[:corruptNodeCount] {
			if !n.verifyBlocks() {
				waitForRepair(fmt.Sprint("the verification of node ", n.id), n.verifyBlocks)
				c.runFor(5 * time.Second)
			}
		}
		c.checkRepair()
		if wasBlocked {
			t.Skip("expected failure: journal/bugs/lagging-replica-cannot-repair.md")
		}
	})
}

// The replica applies entries beyond the snapshot's index while it receives that snapshot.
func TestRepairUnderWritesAndCrashes(t *testing.T) {
	t.Run("snapshot", func(t *testing.T) { runRepairsWithCrashes(t, (*counterCluster).blockSpanCopies) })
	t.Run("span copy", func(t *testing.T) { runRepairsWithCrashes(t, func(*counterCluster) {}) })
}

func runRepairsWithCrashes(t *testing.T, configureNetwork func(*counterCluster)) {
	for crashDelay := time.Duration(0); crashDelay < 1500*time.Millisecond; crashDelay += 110 * time.Millisecond {
		c, isRunning := newFilledCluster(t, 3), true
		corrupt := c.nodes[0]
		configureNetwork(c)
		c.runClient(10*time.Millisecond, &isRunning)
		corrupt.corruptAndReadRow(corruptRowIndex)
		c.runFor(crashDelay)
		corrupt.crash()
		corrupt.start()
		if err := corrupt.readRow(corruptRowIndex); err != nil && !engine.IsDiskFailure(err) {
			require.Positive(t, corrupt.countQuarantinedReplicas(), "a patched replica is not quarantined after a crash at %v", crashDelay)
		}
		c.waitUntil(settleTimeout, "the replica is repaired under load", func() bool {
			return !corrupt.engine.HasSuspectTables() && corrupt.countQuarantinedReplicas() == 0
		})
		isRunning = false
		c.checkRepair()
	}
}
