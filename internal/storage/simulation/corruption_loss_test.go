package simulation

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/replica"
)

func (c *counterCluster) commitBatch(addWrites func(*pebble.Batch) error) {
	var batch pebble.Batch
	require.NoError(c.t, addWrites(&batch))
	l := c.nodes[0].findLeadership(0)
	l.Propose(&replica.Command{Batch: batch.Repr(), State: binary.AppendUvarint(nil, l.writeCount)}, func(replica.Outcome) {})
	c.runFor(time.Second)
}

// The scrubber finds damage that the block cache hides, so the range looks empty in the key's space during the repair.
func TestRepairOfACachedDeletionRevivesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := newFilledCluster(t, 3), keys.SnapshotSpace.AppendKey(nil, makeCounterKey(0))
		corrupt := c.nodes[1]
		// The next space's value keeps Pebble from compacting the deletion at once.
		_, value := makeFillerRow(0)
		nextKey := keys.ExtentSpace.AppendKey(nil, makeCounterKey(0))
		c.commitBatch(func(batch *pebble.Batch) error { return batch.Set(key, key, nil) })
		require.NoError(t, corrupt.engine.Flush())
		c.commitBatch(func(batch *pebble.Batch) error {
			return errors.Join(batch.Delete(key, nil), batch.Set(nextKey, value, nil))
		})
		require.NoError(t, corrupt.engine.Flush())
		c.computeChecksums(makeCounterKey(0))
		corrupt.corruptNewestTable(keys.SnapshotSpace)
		c.blockSpanCopies()
		corrupt.scrubTables()
		c.runFor(10 * time.Second)
		require.EqualValues(t, 1, corrupt.store.GetPatchCount())
		corrupt.crash()
		corrupt.start()
		c.checkRepair()
	})
}

func (n *node) corruptNewestTable(space keys.Space) {
	levels, err := n.engine.DB.SSTables(pebble.WithKeyRangeFilter(space[:], keys.MakePrefixEnd(space[:])))
	require.NoError(n.cluster.t, err)
	n.flipBit(slices.MaxFunc(slices.Concat(levels...), func(left, right pebble.SSTableInfo) int {
		return cmp.Compare(left.LargestSeqNum, right.LargestSeqNum)
	}), nil)
}

// scrubTables needs the virtual time of synctest.
func (n *node) scrubTables() {
	ctx, cancel := context.WithTimeout(n.cluster.t.Context(), time.Minute)
	defer cancel()
	n.engine.ScrubTables(ctx)
}

// Only node 1 knows of its damage when it asks the others.
func TestThreeCorruptReplicasRepairEachOther(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	c.nodes[1].corruptRow(0)
	c.nodes[2].corruptRow(fillerRowCount - 1)
	c.nodes[0].corruptAndReadRow(corruptRowIndex)
	c.runFor(20 * time.Second)
	for _, n := range c.nodes {
		require.Zero(t, n.countQuarantinedReplicas(), "node %d", n.id)
	}
	c.checkRepair()
}

func TestSplitDoesNotQuarantineTheLastCopy(t *testing.T) {
	c := newFilledCluster(t, 3)
	for _, n := range c.nodes {
		n.corruptTable(keys.HeaderSpace, nil)
	}
	_ = c.tryOperation(makeCounterKey(5), c.splitAt(makeCounterKey(5)))
	c.runFor(5 * time.Second)
	require.NoError(t, c.completeIncrement(0).readRow(0))
}

// Node 3 has the only intact replica, and misses the entries of the elections that the quarantined ones hold.
func TestIntactReplicaReturnsAfterALogTruncation(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	c.nodes[0].corruptAndReadRow(corruptRowIndex)
	c.nodes[1].corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(c.nodes[0])
	c.waitForPatch(c.nodes[1])
	c.completeIncrement(0)
	c.nodes[2].crash()
	c.runFor(5 * time.Second)
	for range 1000 {
		c.completeIncrement(counterCount - 1)
	}
	c.runFor(time.Second)
	c.nodes[2].start()
	c.checkRepair()
}

// Followers defer their application, so their copies lack the leader's latest writes to the damaged span.
func TestSpanCopyKeepsLaterWrites(t *testing.T) {
	c, isRunning, writeCount := newFilledCluster(t, 3), true, uint32(0)
	corrupt := c.nodes[0]
	prefix, _ := makeFillerRow(corruptRowIndex)
	c.repeat(5*time.Millisecond, func() bool {
		if l := corrupt.findLeadership(0); l != nil {
			var batch pebble.Batch
			writeCount++
			require.NoError(t, batch.Set(binary.BigEndian.AppendUint32(prefix, writeCount), prefix, nil))
			require.NoError(t, batch.Delete(binary.BigEndian.AppendUint32(prefix, writeCount/2), nil))
			l.Propose(&replica.Command{Batch: batch.Repr(), State: binary.AppendUvarint(nil, l.writeCount)}, func(replica.Outcome) {})
		}
		return isRunning
	})
	corrupt.corruptAndReadRow(corruptRowIndex)
	c.waitUntil(time.Second, "the table is patched", func() bool { return corrupt.store.GetPatchCount() > 0 })
	require.Zero(t, corrupt.countQuarantinedReplicas())
	c.runFor(time.Second)
	isRunning = false
	c.checkRepair()
}
