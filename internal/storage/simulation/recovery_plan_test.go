package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/replica"
)

func (c *counterCluster) waitForTask(start func(done func(error))) {
	isDone := false
	start(func(err error) {
		require.NoError(c.t, err)
		isDone = true
	})
	c.waitUntil(time.Second, "the store's task has ended", func() bool { return isDone })
}

func (c *counterCluster) surveyNodes(nodeIDs ...kv.NodeID) *recovery.Survey {
	survey := &recovery.Survey{Nodes: map[kv.NodeID]recovery.NodeSurvey{}}
	for _, nodeID := range nodeIDs {
		var copies []recovery.Copy
		c.waitForTask(func(done func(error)) {
			c.nodes[nodeID-1].store.VisitCopies(func(held recovery.Copy, _ replica.CopyStates) { copies = append(copies, held) }, done)
		})
		survey.Nodes[nodeID] = recovery.NodeSurvey{Copies: copies}
	}
	return survey
}

func (c *counterCluster) makePlan(survey *recovery.Survey) *recovery.Plan {
	plan, err := recovery.MakePlan(survey)
	require.NoError(c.t, err)
	return plan
}

// applyPlan returns the spans of the ranges that it has created.
func (c *counterCluster) applyPlan(n *node, plan *recovery.Plan) (recovered []keys.Span) {
	makeCommand := func(span keys.Span, state []byte) (*replica.Command, error) {
		recovered = append(recovered, span)
		return &replica.Command{Batch: new(pebble.Batch).Repr(), State: state}, nil
	}
	measureSpan := func(span keys.Span) (size int64, _ error) {
		for index := range counterCount {
			if span.Contains(makeCounterKey(index)) {
				size += int64(n.readCounter(index))
			}
		}
		return size, nil
	}
	c.waitForTask(func(done func(error)) {
		n.store.RecoverSpans(replica.Recovery{Plan: plan, MakeCommand: makeCommand, MeasureSpan: measureSpan}, done)
	})
	return recovered
}

// replicaRecovery describes a plan for the keys of Descriptor that no newer one of OtherDescriptors has.
type replicaRecovery struct {
	Descriptor                          *kv.RangeDescriptor
	OtherDescriptors, RoutedDescriptors []*kv.RangeDescriptor
	WallTime                            time.Time
}

func (c *counterCluster) recoverReplica(n *node, request replicaRecovery) []keys.Span {
	own := request.Descriptor
	plan := &recovery.Plan{Version: kv.Version(c.random.Uint64()), Time: request.WallTime}
	for _, known := range append(request.RoutedDescriptors, own) {
		plan.Generation, plan.ReplicaID = max(plan.Generation, known.Generation+recovery.GenerationGap), max(plan.ReplicaID, known.NextReplicaID+recovery.GenerationGap)
	}
	var superseded []keys.Span
	for _, other := range request.OtherDescriptors {
		if other.Generation > own.Generation {
			superseded = append(superseded, other.Span)
		}
	}
	for _, span := range own.Span.Subtract(superseded) {
		step := recovery.Step{Span: span, NodeID: n.id, Source: recovery.Source{RangeID: own.RangeID}}
		if bytes.Equal(span.Start, own.Span.Start) {
			step.RangeID = own.RangeID
		}
		plan.Steps = append(plan.Steps, step)
	}
	return c.applyPlan(n, plan)
}

func TestRepeatedPlanKeepsLaterCommits(t *testing.T) {
	c, _, _ := newUnsplitCluster(t, 1)
	plan := c.makePlan(c.surveyNodes(3, 4))
	require.Len(t, c.applyPlan(c.nodes[2], plan), 2)
	require.Len(t, c.applyPlan(c.nodes[3], plan), 1)
	c.completeIncrement(counterCount - 1)
	c.nodes[2].crash()
	c.nodes[2].start()
	require.Empty(t, c.applyPlan(c.nodes[2], plan))
	require.EqualValues(t, 3, c.completeIncrement(counterCount-1).readCounter(counterCount-1))
}
