package steering

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueryNodesGetEqualSharesOfFewCells(t *testing.T) {
	const cellCount, nodeCount, bucketCount = 32, 40, 1024
	var slots []Slot
	for slot := range 512 {
		slots = append(slots, Slot{Cell: slot / 4 % cellCount}) // A cluster that has grown has several runs of slots per cell.
	}
	bucketCounts, pairs := map[int]int{}, map[[2]int]bool{}
	for bucket, nodeIndex := range AssignBuckets(make([]Node, nodeCount), slots, bucketCount) {
		bucketCounts[nodeIndex]++
		pairs[[2]int{nodeIndex, slots[bucket/2].Cell}] = true
	}
	require.Less(t, len(pairs), cellCount+nodeCount)
	for nodeIndex := range nodeCount {
		require.InDelta(t, float64(bucketCount)/nodeCount, bucketCounts[nodeIndex], 1)
	}
}

func TestZoneKeepsItsBucketsAsFarAsItsNodesHaveRoom(t *testing.T) {
	nodes := []Node{{Zone: "a"}, {Zone: "a"}, {Zone: "b"}, {Zone: "without primaries"}}
	slots := []Slot{{0, "b"}, {1, "b"}, {2, "a"}, {3, "without query nodes"}}
	require.Equal(t, []int{2, 2, 1, 1, 0, 0, 3, 3}, AssignBuckets(nodes, slots, 8))
}

func TestHostNamesAreNoZones(t *testing.T) {
	var nodes []Node
	for index := range 4 {
		nodes = append(nodes, Node{Address: strconv.Itoa(3 - index), Zone: "query" + strconv.Itoa(index)})
	}
	topology := NewTopology(nodes, []Slot{{0, "storage0"}, {1, "storage1"}})
	require.Equal(t, []Node{{Address: "0"}, {Address: "1"}, {Address: "2"}, {Address: "3"}}, topology.ListNodes())
	require.Equal(t, indexRange{first: 0, count: 4}, topology.zones[3])
}
