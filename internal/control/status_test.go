package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// makeQuarters returns the system range, and four available ranges of databases.
func makeQuarters(databaseCounts ...int64) []Range {
	boundaries := [][]byte{
		keys.ClusterSpan.Start, keys.DatabasesSpan.Start,
		keys.MakeHashBoundary(1, 4), keys.MakeHashBoundary(2, 4), keys.MakeHashBoundary(3, 4), keys.DatabasesSpan.End,
	}
	var ranges []Range
	for index, count := range append([]int64{0}, databaseCounts...) {
		descriptor := &kv.RangeDescriptor{RangeID: kv.RangeID(index + 1), Span: keys.Span{Start: boundaries[index], End: boundaries[index+1]}}
		ranges = append(ranges, Range{Descriptor: descriptor, LeaderNodeID: 1, DatabaseCount: count, HasSizes: true, LiveReplicaCount: 3, voterCount: 3})
	}
	return ranges
}

func TestUnavailableDatabaseShare(t *testing.T) {
	ranges := makeQuarters(10, 20, 30, 39)
	require.Zero(t, computeUnavailableShare(ranges))
	ranges[0].LeaderNodeID = 0
	require.Zero(t, computeUnavailableShare(ranges), "the system range holds no database")

	database := keys.MakePrefixSpan(keys.MakeDatabasePrefix(nil, "large"))
	middle := keys.AppendIncarnation(keys.MakeDatabasePrefix(nil, "large"), 1)
	parts := []Range{
		{Descriptor: &kv.RangeDescriptor{Span: keys.Span{Start: database.Start, End: middle}}, LeaderNodeID: 1, DatabaseCount: 1, HasSizes: true},
		{Descriptor: &kv.RangeDescriptor{Span: keys.Span{Start: middle, End: database.End}}},
	}
	require.InDelta(t, 0.01, computeUnavailableShare(append(parts, ranges...)), 1e-9, "one part of one database")

	ranges[2].LeaderNodeID = 0
	require.InDelta(t, 20.0/99, computeUnavailableShare(ranges), 1e-9, "a surviving replica reports the count")
	ranges[2].HasSizes, ranges[2].DatabaseCount = false, 0
	require.InDelta(t, 0.25, computeUnavailableShare(ranges), 1e-9, "no replica answers")
	require.InDelta(t, 0.5, computeUnavailableShare(ranges[:4]), 1e-9, "the last range is unknown too")

	ranges = makeQuarters(0, 0, 0, 0)
	ranges[1].LeaderNodeID = 0
	require.InDelta(t, 0.25, computeUnavailableShare(ranges), 1e-9, "there is no database")
}

func TestRecoveryChoosesMostAdvancedSurvivorAndSparesRangesWithMajority(t *testing.T) {
	ranges := makeQuarters(1, 1, 1, 1)
	ranges[1].LiveReplicaCount = 1
	makeSurvivor := func(nodeID kv.NodeID, generation, appliedIndex uint64, end []byte) survivor {
		report := makeReport(generation, string(keys.DatabasesSpan.Start), string(end), 0, 1)
		report.AppliedIndex = appliedIndex
		return survivor{Node{NodeID: nodeID}, report}
	}
	end, key := ranges[1].Descriptor.Span.End, keys.DatabasesSpan.Start
	beforeSplit := makeSurvivor(1, 4, 50, ranges[2].Descriptor.Span.End)
	chosen, err := chooseSurvivor(ranges, []survivor{beforeSplit, makeSurvivor(2, 5, 70, end), makeSurvivor(3, 5, 60, end)}, key)
	require.NoError(t, err)
	require.EqualValues(t, 2, chosen.node.NodeID)
	_, err = chooseSurvivor(ranges, []survivor{beforeSplit}, key)
	require.ErrorContains(t, err, "a majority of the replicas of range 3 answers")
	_, err = chooseSurvivor(ranges, nil, key)
	require.ErrorContains(t, err, "no replica")
}

func TestRangeServesIfItsFollowersReachTheLeader(t *testing.T) {
	following, leaderless := makeReport(1, "a", "z", 1, 5), makeReport(1, "a", "z", 0, 5)
	require.True(t, combineReports(map[kv.NodeID][]ReplicaReport{2: {following}, 3: {following}})[0].isServing())
	require.False(t, combineReports(map[kv.NodeID][]ReplicaReport{2: {following}, 3: {leaderless}, 4: {following}})[0].isServing())
}

func TestRecoveryChoosesTheLongestLogOfTheNewestGroup(t *testing.T) {
	makeSurvivor := func(nodeID kv.NodeID, generation, lastTerm, lastIndex, appliedIndex uint64) survivor {
		report := makeReport(generation, "a", "z", 0, 1)
		report.LastLogTerm, report.LastLogIndex, report.AppliedIndex = lastTerm, lastIndex, appliedIndex
		return survivor{Node{NodeID: nodeID}, report}
	}
	otherRange := makeSurvivor(1, 4, 9, 900, 900)
	otherRange.Descriptor.RangeID++
	for name, survivors := range map[string][]survivor{
		"longer log":                  {makeSurvivor(1, 5, 3, 70, 70), makeSurvivor(2, 5, 3, 71, 69)},
		"later term":                  {makeSurvivor(1, 5, 3, 80, 70), makeSurvivor(2, 5, 4, 71, 69)},
		"unapplied membership change": {makeSurvivor(1, 6, 3, 70, 70), makeSurvivor(2, 5, 3, 71, 69)},
		"left side of a split":        {otherRange, makeSurvivor(2, 5, 3, 12, 12)},
		"earlier recovery":            {makeSurvivor(1, 5, 9, 900, 900), makeSurvivor(2, 5+1<<24, 3, 71, 71)},
	} {
		chosen, err := chooseSurvivor(nil, survivors, []byte("a"))
		require.NoError(t, err)
		require.EqualValues(t, 2, chosen.node.NodeID, name)
	}
}
