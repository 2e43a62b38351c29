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

func TestRangeServesIfItsFollowersReachTheLeader(t *testing.T) {
	following, leaderless := makeReport(1, "a", "z", 1, 5), makeReport(1, "a", "z", 0, 5)
	require.True(t, combineReports(map[kv.NodeID][]ReplicaReport{2: {following}, 3: {following}})[0].isServing())
	require.False(t, combineReports(map[kv.NodeID][]ReplicaReport{2: {following}, 3: {leaderless}, 4: {following}})[0].isServing())
}
