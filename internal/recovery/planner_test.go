package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const modelNodeCount, modelKeyCount = 7, 12

// clusterModel applies each change of a range to the replicas on the nodes that run.
type clusterModel struct {
	ranges    []*kv.RangeDescriptor
	replicas  map[kv.NodeID][]*kv.RangeDescriptor
	isStopped map[kv.NodeID]bool
}

func makeModelKey(index int) []byte {
	if index == 0 {
		return keys.ClusterSpan.Start
	}
	return keys.MakeHashBoundary(index, modelKeyCount)
}

func hasMember(descriptor *kv.RangeDescriptor, nodeID kv.NodeID) bool {
	_, isMember := descriptor.FindReplica(nodeID)
	return isMember
}

func (m *clusterModel) applyRandomChange(t *rapid.T, unusedID int) {
	key, nodeID := makeModelKey(rapid.IntRange(0, modelKeyCount-1).Draw(t, "key")), kv.NodeID(rapid.IntRange(1, modelNodeCount).Draw(t, "node"))
	index := slices.IndexFunc(m.ranges, func(other *kv.RangeDescriptor) bool { return other.Span.Contains(key) })
	changed := *m.ranges[index]
	changed.Generation++
	switch kind := rapid.SampledFrom([]string{"split", "split", "merge", "move", "move", "stop"}).Draw(t, "change"); {
	case kind == "split" && !slices.Equal(key, changed.Span.Start):
		right := changed
		right.RangeID, right.Span.Start, changed.Span.End = kv.RangeID(unusedID), key, key
		m.ranges = slices.Replace(m.ranges, index, index+1, &changed, &right)
	case kind == "merge" && index+1 < len(m.ranges):
		right := m.ranges[index+1]
		changed.Generation, changed.Span.End = max(changed.Generation, right.Generation+1), right.Span.End
		m.ranges = slices.Replace(m.ranges, index, index+2, &changed)
	case kind == "move" && !hasMember(&changed, nodeID) && !m.isStopped[nodeID]:
		changed.Replicas = append(slices.Clone(changed.Replicas[1:]), kv.ReplicaDescriptor{NodeID: nodeID, ReplicaID: kv.ReplicaID(unusedID)})
		m.ranges[index] = &changed
	case kind == "stop":
		defer func() { m.isStopped[nodeID] = true }()
	}
	for nodeID := kv.NodeID(1); nodeID <= modelNodeCount; nodeID++ {
		if !m.isStopped[nodeID] {
			m.replicas[nodeID] = slices.DeleteFunc(slices.Clone(m.ranges), func(other *kv.RangeDescriptor) bool { return !hasMember(other, nodeID) })
		}
	}
}

// drawSurvey loses some nodes of a cluster with a random history. The last node survives.
func drawSurvey(t *rapid.T) (*clusterModel, *Survey) {
	model := &clusterModel{replicas: map[kv.NodeID][]*kv.RangeDescriptor{}, isStopped: map[kv.NodeID]bool{}, ranges: []*kv.RangeDescriptor{
		{RangeID: 1, Generation: 1, Span: keys.ClusterSpan, Replicas: []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: 3}}},
	}}
	for index := range rapid.IntRange(1, 40).Draw(t, "change count") {
		model.applyRandomChange(t, index+2)
	}
	survey := &Survey{Nodes: map[kv.NodeID]NodeSurvey{}}
	if rapid.Bool().Draw(t, "has routes") {
		survey.Routes = model.ranges
	}
	for nodeID := kv.NodeID(1); nodeID <= modelNodeCount; nodeID++ {
		node := NodeSurvey{AcceptsRanges: true, HasBackupStore: true}
		for _, descriptor := range model.replicas[nodeID] {
			node.Copies = append(node.Copies, Copy{Descriptor: descriptor, Version: kv.Version(descriptor.Generation), LastLogIndex: descriptor.Generation})
		}
		if nodeID == modelNodeCount || rapid.Bool().Draw(t, "survives") {
			survey.Nodes[nodeID] = node
		}
	}
	return model, survey
}

func checkPlanOfKey(t *rapid.T, model *clusterModel, survey *Survey, plan *Plan, key []byte) {
	current := model.ranges[slices.IndexFunc(model.ranges, func(other *kv.RangeDescriptor) bool { return other.Span.Contains(key) })]
	var survivingVoterCount, currentVoterCount int
	var newestVersion kv.Version
	for nodeID, node := range survey.Nodes {
		require.NotContains(t, plan.LostNodeIDs, nodeID)
		if hasMember(current, nodeID) {
			survivingVoterCount++
		}
		for _, held := range node.Copies {
			if held.Descriptor.Span.Contains(key) {
				newestVersion = max(newestVersion, held.Version)
			}
			if held.Descriptor == current {
				currentVoterCount++
			}
		}
	}
	steps := slices.DeleteFunc(slices.Clone(plan.Steps), func(step Step) bool { return !step.Span.Contains(key) })
	require.LessOrEqual(t, len(steps), 1)
	if currentVoterCount >= 2 {
		require.Empty(t, steps, "key %x has a majority", key)
	} else if survivingVoterCount < 2 && (survey.Routes != nil || currentVoterCount == 1 || newestVersion == 0) {
		require.Len(t, steps, 1, "key %x is known to have no majority", key)
	}
	for _, step := range steps {
		require.Equal(t, newestVersion, step.Source.Version, "the source of key %x", key)
		require.Contains(t, survey.Nodes, step.NodeID)
		require.Greater(t, plan.Generation, current.Generation)
		require.Equal(t, keys.DatabasesSpan.Contains(key), slices.ContainsFunc(plan.ListFencedSpans(), func(span keys.Span) bool { return span.Contains(key) }))
	}
}

func TestPlanGivesEachKeyWithoutAMajorityItsNewestCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model, survey := drawSurvey(t)
		plan, err := MakePlan(survey)
		if err != nil {
			require.ErrorContains(t, err, "still catching up")
			require.NotEmpty(t, model.isStopped)
			return
		}
		for index := range modelKeyCount {
			checkPlanOfKey(t, model, survey, plan, makeModelKey(index))
		}
		repeated, _ := MakePlan(survey)
		require.Equal(t, plan, repeated)

		node := survey.Nodes[modelNodeCount]
		node.Plan = plan
		survey.Nodes[modelNodeCount] = node
		successor, _ := MakePlan(survey)
		require.Greater(t, successor.Version, plan.Version)
		require.Greater(t, successor.Generation, plan.Generation)
		require.Equal(t, plan.Steps, successor.InheritedSteps)
	})
}

func makeDescriptor(rangeID kv.RangeID, generation uint64, span keys.Span, nodeIDs ...kv.NodeID) *kv.RangeDescriptor {
	descriptor := &kv.RangeDescriptor{RangeID: rangeID, Generation: generation, Span: span}
	for _, nodeID := range nodeIDs {
		descriptor.Replicas = append(descriptor.Replicas, kv.ReplicaDescriptor{NodeID: nodeID})
	}
	return descriptor
}

func TestUnsplitSurvivorIsRefusedOnlyIfItsRangeNeedsItsVote(t *testing.T) {
	left := makeDescriptor(1, 5, keys.Span{Start: keys.ClusterSpan.Start, End: makeModelKey(5)}, 3, 4, 5)
	leftNode := NodeSurvey{Copies: []Copy{{Descriptor: left}}}
	survey := &Survey{Nodes: map[kv.NodeID]NodeSurvey{3: {Copies: []Copy{{Descriptor: makeDescriptor(1, 1, keys.ClusterSpan, 1, 2, 3)}}}, 4: leftNode, 5: leftNode}}
	_, err := MakePlan(survey)
	require.ErrorContains(t, err, "range 1 on node 3 is still catching up")
	left.Replicas[0].IsLearner = true
	plan, err := MakePlan(survey)
	require.NoError(t, err)
	require.Equal(t, []Step{{Span: keys.Span{Start: left.Span.End, End: keys.ClusterSpan.End}, NodeID: 3, Source: Source{RangeID: 1}}}, plan.Steps)
	require.Equal(t, []kv.NodeID{1, 2}, plan.LostNodeIDs)
}

func TestPlanExceedsTheVersionsOfRecoveriesThatOnlyTheRangeMapShows(t *testing.T) {
	plan, err := MakePlan(&Survey{
		Nodes:  map[kv.NodeID]NodeSurvey{3: {Copies: []Copy{{Descriptor: makeDescriptor(1, 1, keys.ClusterSpan, 1, 2, 3)}}}},
		Routes: []*kv.RangeDescriptor{makeDescriptor(1, 2*GenerationGap+1, keys.ClusterSpan, 2)},
	})
	require.NoError(t, err)
	require.Equal(t, 3*VersionGap, plan.Version)
}

func TestSourceIsTheLongestLogOfTheNewestGroup(t *testing.T) {
	makeCopy := func(rangeID kv.RangeID, generation, lastTerm, lastIndex uint64) locatedCopy {
		return locatedCopy{Copy: Copy{Descriptor: makeDescriptor(rangeID, generation, keys.ClusterSpan), LastLogTerm: lastTerm, LastLogIndex: lastIndex}}
	}
	for name, copies := range map[string][]locatedCopy{
		"longer log":                  {makeCopy(1, 5, 3, 70), makeCopy(1, 5, 3, 71)},
		"later term":                  {makeCopy(1, 5, 3, 80), makeCopy(1, 5, 4, 71)},
		"unapplied membership change": {makeCopy(1, 6, 3, 70), makeCopy(1, 5, 3, 71)},
		"left side of a split":        {makeCopy(2, 4, 9, 900), makeCopy(1, 5, 3, 12)},
		"earlier recovery":            {makeCopy(1, 5, 9, 900), makeCopy(1, 5+GenerationGap, 3, 71)},
	} {
		source, _ := chooseSource(segment{copies: copies})
		require.Equal(t, copies[1], source, name)
	}
}

func TestPlanNeedsTheBackupStoreOnAllItsNodesOrOnNone(t *testing.T) {
	plan := &Plan{CoordinatorID: 1, Steps: []Step{{NodeID: 2}}}
	makeSurvey := func(coordinatorHasStore, sourceHasStore bool) *Survey {
		return &Survey{Nodes: map[kv.NodeID]NodeSurvey{1: {HasBackupStore: coordinatorHasStore}, 2: {HasBackupStore: sourceHasStore}, 3: {}}}
	}
	require.NoError(t, makeSurvey(true, true).CheckBackupStores(plan, true))
	require.NoError(t, makeSurvey(false, false).CheckBackupStores(plan, false))
	require.ErrorContains(t, makeSurvey(true, false).CheckBackupStores(plan, false), "nodes [2] ignore")
	require.ErrorContains(t, makeSurvey(false, false).CheckBackupStores(plan, true), "nodes [1 2] ignore")
}
