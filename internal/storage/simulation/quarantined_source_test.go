package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// restartWithCorruptRow empties the block cache, which would hide the corruption.
func (n *node) restartWithCorruptRow(index int) {
	n.corruptRow(index)
	n.crash()
	n.start()
	require.True(n.cluster.t, engine.IsDiskFailure(n.readRow(index)))
}

// runWithQuarantinedPeer corrupts rowIndexes[i] on node i+1. Node 2 is quarantined before the range's split, if any, and node 3
// is down when check starts.
func runWithQuarantinedPeer(t *testing.T, rowIndexes [2]int, check func(c *counterCluster)) {
	for name, splitKey := range map[string][]byte{
		"no split": nil, "rows on the left side": makeCounterKey(1), "rows on the right side": makeCounterKey(0),
	} {
		t.Run(name, func(t *testing.T) {
			c := newFilledCluster(t, 3)
			c.blockSnapshots()
			c.nodes[1].corruptAndReadRow(rowIndexes[1])
			c.waitForPatch(c.nodes[1])
			if splitKey != nil {
				c.completeOperation(splitKey, c.splitAt(splitKey))
				c.runFor(3 * time.Second)
			}
			c.nodes[2].crash()
			c.completeIncrement(0)
			c.nodes[0].restartWithCorruptRow(rowIndexes[0])
			c.filter = nil
			check(c)
			c.nodes[2].start()
			c.checkRepair()
		})
	}
}

// Node 2 needs a snapshot from node 1, which needs keys from node 2.
func TestQuarantinedReplicaRepairsAPeer(t *testing.T) {
	runWithQuarantinedPeer(t, [2]int{corruptRowIndex - 9, corruptRowIndex + 9}, func(c *counterCluster) {
		require.False(c.t, c.hasUnrepairableRange(), "a random test would skip this state")
		c.waitUntil(settleTimeout, "both nodes are repaired", func() bool {
			return !c.nodes[0].engine.HasSuspectTables() && c.nodes[1].countQuarantinedReplicas() == 0
		})
	})
}

func TestQuarantinedReplicaSuppliesNoPatchedKey(t *testing.T) {
	runWithQuarantinedPeer(t, [2]int{corruptRowIndex, corruptRowIndex}, func(c *counterCluster) {
		c.runFor(20 * time.Second)
		require.True(c.t, engine.IsDiskFailure(c.nodes[0].readRow(corruptRowIndex)))
	})
}

// A split derives keys of its database from those on the left side, so arbitrary ones there make the whole database arbitrary.
func TestSplitInsideADatabaseExtendsItsQuarantine(t *testing.T) {
	prefix := keys.MakeDatabasePrefix(make([]byte, 32), "shop")
	makeRowKey := func(index int) []byte { return append(slices.Clone(prefix), byte(index)) }
	for splitIndex, isExtended := range map[int]bool{1: false, fillerRowCount - 1: true} {
		c := newQuiescentCluster(t, 3, 1)
		c.commitBatch(func(batch *pebble.Batch) (err error) {
			for index := range fillerRowCount {
				_, value := makeFillerRow(index)
				err = errors.Join(err, batch.Set(keys.DataSpace.AppendKey(nil, makeRowKey(index)), value, nil))
			}
			return err
		})
		corrupt := c.nodes[1]
		require.NoError(t, corrupt.engine.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		c.blockSnapshots()
		corrupt.corruptRow(corruptRowIndex)
		require.Error(t, corrupt.scanEngine())
		c.waitForPatch(corrupt)
		c.completeOperation(prefix, c.splitAt(makeRowKey(splitIndex)))
		c.runFor(time.Second)
		copies := c.surveyNodes(corrupt.id).Nodes[corrupt.id].Copies
		require.Len(t, copies, 2)
		spans := slices.Concat(copies[0].CorruptSpans, copies[1].CorruptSpans)
		for index, isArbitrary := range map[int]bool{0: isExtended, corruptRowIndex: true, fillerRowCount - 1: isExtended} {
			require.Equal(t, isArbitrary, slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains(makeRowKey(index)) }), "row %d", index)
		}
	}
}
