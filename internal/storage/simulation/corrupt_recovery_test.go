package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/replica"
)

func TestForcedRecoveryKeepsACheckpointOfAQuarantinedReplica(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	survivor := c.nodes[2]
	survivor.corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(survivor)
	c.nodes[0].crash()
	c.nodes[1].crash()
	c.runFor(5 * time.Second)
	c.recoverReplica(survivor, replicaRecovery{Descriptor: survivor.store.ListRanges(keys.ClusterSpan)[0].Descriptor})
	survivor.crash()
	survivor.start()

	sources, err := survivor.store.ListCheckpoints()
	require.NoError(t, err)
	require.Empty(t, sources)
	fs := survivor.engine.FS
	names, err := fs.List(survivor.engine.Directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "corrupt-") })
	require.Len(t, names, 1)
	checkpoint, err := pebble.Open(fs.PathJoin(survivor.engine.Directory, names[0]), &pebble.Options{FS: fs, ReadOnly: true})
	require.NoError(t, err)
	iterator, err := checkpoint.NewIter(&pebble.IterOptions{LowerBound: keys.DurableSpaces.Start, UpperBound: keys.DurableSpaces.End})
	require.NoError(t, err)
	require.True(t, iterator.First())
	require.NoError(t, iterator.Close())
	require.NoError(t, checkpoint.Close())
}

func TestForcedRecoveryKeepsTheIntactKeysOfACorruptReplica(t *testing.T) {
	for _, isPatched := range []bool{false, true} {
		c := newFilledCluster(t, 3)
		c.blockSnapshots()
		survivor := c.nodes[2]
		survivor.corruptAndReadRow(corruptRowIndex)
		if isPatched {
			c.waitForPatch(survivor)
		}
		c.nodes[0].crash()
		c.nodes[1].crash()
		c.runFor(5 * time.Second)
		survey := c.surveyNodes(survivor.id)
		survey.Nodes[survivor.id] = recovery.NodeSurvey{Copies: survey.Nodes[survivor.id].Copies, AcceptsRanges: true, HasBackupStore: true}
		plan := c.makePlan(survey)
		c.applyPlan(survivor, plan)
		survivor.crash()
		survivor.start()

		for _, index := range []int{0, corruptRowIndex, fillerRowCount - 1} {
			key, expected := makeFillerRow(index)
			if index == corruptRowIndex {
				expected = nil
			}
			value, err := survivor.engine.Get(key)
			require.NoError(t, err)
			require.Equal(t, expected, value, "row %d, isPatched %v", index, isPatched)
			step := plan.Steps[slices.IndexFunc(plan.Steps, func(step recovery.Step) bool { return step.Span.Contains(key[keys.SpaceLength:]) })]
			require.Equal(t, index != corruptRowIndex, step.Source.IsReplica(), "row %d, isPatched %v", index, isPatched)
		}
	}
}

func TestForcedRecoverySurvivesAnUnknownCorruptBlock(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.nodes[0].crash()
	c.nodes[1].crash()
	survivor := c.nodes[2]
	survivor.corruptAndReadRow(corruptRowIndex)
	c.runFor(5 * time.Second)
	plan := c.makePlan(c.surveyNodes(survivor.id))
	survivor.corruptRow((corruptRowIndex + fillerRowCount) / 2)
	c.applyPlan(survivor, plan)
	require.True(t, survivor.store.IsServing())
	require.NoError(t, survivor.readRow(0))
}

func TestCorruptCheckpointIsQuarantinedBeforeAPlan(t *testing.T) {
	c := newCheckpointCluster(t, false)
	survivor := c.nodes[2]
	plan := c.makePlan(c.surveyNodes(3, 4))
	checkpoints, err := survivor.store.ListCheckpoints()
	require.NoError(t, err)
	directory := survivor.memory.PathJoin(survivor.engine.Directory, checkpoints[0].Name)
	names, err := survivor.memory.List(directory)
	require.NoError(t, err)
	_, value := makeFillerRow(corruptRowIndex)
	for _, name := range names {
		data, _ := survivor.memory.UnsafeGetFileDataBuffer(survivor.memory.PathJoin(directory, name))
		if offset := bytes.Index(data, value[100:120]); offset >= 0 {
			data[offset] ^= 1
		}
	}
	requireCorruption := func(start func(done func(error))) {
		var results []error
		start(func(err error) { results = append(results, err) })
		c.waitUntil(settleTimeout, "the task has ended", func() bool { return len(results) > 0 })
		require.ErrorContains(t, results[0], "corrupt checkpoint")
		require.True(t, survivor.store.IsServing())
	}
	step := plan.Steps[slices.IndexFunc(plan.Steps, func(step recovery.Step) bool { return step.Source.IsCheckpoint })]
	plan.Steps = []recovery.Step{step}
	requireCorruption(func(done func(error)) { survivor.store.RecoverSpans(replica.Recovery{Plan: plan}, done) })
	requireCorruption(func(done func(error)) { survivor.store.VerifyCheckpoint(t.Context(), step.Span, done) })
	_, err = recovery.MakePlan(c.surveyNodes(3, 4))
	require.ErrorContains(t, err, "no replica of key")
}

func TestForcedRecoverySalvagesTheRowsOutsideACorruptBlock(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.nodes[0].crash()
	c.nodes[1].crash()
	survivor := c.nodes[2]
	survivor.corruptAndReadRow(corruptRowIndex)
	c.runFor(5 * time.Second)
	plan := c.makePlan(c.surveyNodes(survivor.id))
	c.applyPlan(survivor, plan)

	corruptKey, _ := makeFillerRow(corruptRowIndex)
	step := plan.Steps[slices.IndexFunc(plan.Steps, func(step recovery.Step) bool { return step.Span.Contains(corruptKey[keys.SpaceLength:]) })]
	require.True(t, step.Source.IsCorrupt)
	var lostCount int
	for index := range fillerRowCount {
		key, expected := makeFillerRow(index)
		value, err := survivor.engine.Get(key)
		require.NoError(t, err)
		if value == nil {
			lostCount++
		} else {
			require.Equal(t, expected, value, "row %d", index)
		}
	}
	require.Positive(t, lostCount)
	require.Less(t, lostCount, fillerRowCount/2, "the rows of one block")
}

// The recovered range has no peer, so only the recovery can end the corruption.
func TestForcedRecoveryPatchesTheTablesThatItAbandons(t *testing.T) {
	for name, space := range map[string]keys.Space{"rows": keys.DataSpace, "metadata": keys.HeaderSpace} {
		t.Run(name, func(t *testing.T) {
			c := newFilledCluster(t, 3)
			c.nodes[0].crash()
			c.nodes[1].crash()
			survivor := c.nodes[2]
			survivor.corruptTable(space, nil)
			require.Error(t, survivor.scanEngine())
			c.runFor(5 * time.Second)
			survey := c.surveyNodes(survivor.id)
			survey.Nodes[survivor.id] = recovery.NodeSurvey{Copies: survey.Nodes[survivor.id].Copies, AcceptsRanges: true, HasBackupStore: true}
			path := survivor.engine.ListSuspectTables()[0]
			expected, _ := survivor.memory.UnsafeGetFileDataBuffer(path)
			expected = bytes.Clone(expected)
			clear(c.elections) // A range without a source starts again at the first term.
			c.applyPlan(survivor, c.makePlan(survey))
			c.runFor(time.Second)
			require.False(t, survivor.engine.HasSuspectTables())
			survivor.crash()
			survivor.start()
			require.NoError(t, survivor.engine.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			saved, err := survivor.memory.UnsafeGetFileDataBuffer("/corrupt-" + survivor.memory.PathBase(path))
			require.NoError(t, err)
			require.Equal(t, expected, saved)
		})
	}
}
