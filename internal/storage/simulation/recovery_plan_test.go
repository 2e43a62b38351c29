package simulation

import (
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
			c.nodes[nodeID-1].store.VisitCopies(func(held recovery.Copy, _ []byte) { copies = append(copies, held) }, done)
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

// replicaRecovery is the survey of one replica: OtherDescriptors are the copies of other nodes, and RoutedDescriptors the range map.
type replicaRecovery struct {
	Descriptor                          *kv.RangeDescriptor
	OtherDescriptors, RoutedDescriptors []*kv.RangeDescriptor
	WallTime                            time.Time
}

// recoverReplica applies on n alone the plan that recovery.MakePlan makes for request.
func (c *counterCluster) recoverReplica(n *node, request replicaRecovery) []keys.Span {
	const otherNodeID = 99
	// A newer descriptor of a range follows from a longer log.
	makeCopy := func(descriptor *kv.RangeDescriptor) recovery.Copy {
		return recovery.Copy{Descriptor: descriptor, LastLogIndex: descriptor.Generation}
	}
	own := makeCopy(request.Descriptor)
	own.IsSuspended = n.store.IsSuspended(request.Descriptor.RangeID)
	other := recovery.NodeSurvey{AcceptsRanges: true, VersionClock: kv.Version(c.now)}
	for _, descriptor := range request.OtherDescriptors {
		other.Copies = append(other.Copies, makeCopy(descriptor))
	}
	return c.applyPlan(n, c.makePlan(&recovery.Survey{
		Nodes:  map[kv.NodeID]recovery.NodeSurvey{n.id: {Copies: []recovery.Copy{own}}, otherNodeID: other},
		Routes: request.RoutedDescriptors, Time: request.WallTime, SkipsRestore: true,
	}))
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
