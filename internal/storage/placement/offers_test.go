package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

func TestRightSideIsRefusedBesideAnUnsplitReplicaWithoutALeader(t *testing.T) {
	nodes := startNodePair(t)
	require.NoError(t, nodes[1].Store.Close())
	require.Eventually(t, func() bool {
		status, _ := nodes[0].Store.GetRange(1)
		return status.LeaderNodeID == 0
	}, time.Minute, stepRetryDelay)
	controller := &Controller{node: nodes[0]}
	answer, err := controller.handleOffer(t.Context(), offer{RangeID: 2, Span: keys.DatabasesSpan})
	require.NoError(t, err)
	require.Equal(t, offerOverlaps, answer)

	unsplit := &kv.RangeDescriptor{RangeID: 1}
	require.False(t, offer{RangeID: 2}.isBlockedBy(replica.RangeStatus{Descriptor: unsplit, LeaderNodeID: 3}))
	require.False(t, offer{RangeID: 1}.isBlockedBy(replica.RangeStatus{Descriptor: unsplit}))
	require.True(t, offer{RangeID: 1}.isBlockedBy(replica.RangeStatus{Descriptor: unsplit, IsRetained: true}))
}

func TestNodeIsAvoidedOnlyForTheRangeThatItRefused(t *testing.T) {
	m := newModel(t, Config{}, "a", "b")
	refused, other := m.ranges[0], m.ranges[1]
	(&planner{config: m.config, now: m.now}).avoidForRange(&refused.ledRange, 2)
	m.run((avoidancePeriod - 1) * m.config.Interval)
	require.False(t, hasReplica(refused.descriptor, 2))
	require.True(t, hasReplica(other.descriptor, 2))
	m.runUntilStable()
	require.True(t, hasReplica(refused.descriptor, 2))
}

func TestMergeEndsOnceItsLeftSideCanBeRepaired(t *testing.T) {
	m := newModel(t, Config{}, "a", "b")
	m.runUntilStable()
	left := m.makeRange(keys.Span{Start: keys.DatabasesSpan.Start, End: keys.MakeDatabasePrefix(nil, "app")}, []kv.ReplicaDescriptor{{NodeID: 1}}, 1)
	controller := &Controller{ranges: map[kv.RangeID]*ledRange{left.descriptor.RangeID: &left.ledRange}}
	controller.planner = planner{config: m.config, localID: 1, random: m.random, now: m.now + m.config.MergeDelay, topology: newTopology(membership.NewView(m.members))}
	p := &controller.planner
	p.setLayout(m.layout)
	p.avoidForRange(&left.ledRange, 2)
	_, isQualified := controller.renewMergeLocked(&left.ledRange, false)
	require.True(t, isQualified)
	p.now += avoidancePeriod * m.config.Interval
	require.NotNil(t, p.planMerge(&left.ledRange))
	_, isQualified = controller.renewMergeLocked(&left.ledRange, false)
	require.False(t, isQualified)
}
