package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueryNodesGetEqualSharesOfFewCells(t *testing.T) {
	const cellCount, nodeCount, bucketCount = 32, 40, 1024
	var slotCells []int
	for slot := range 512 {
		slotCells = append(slotCells, slot/4%cellCount) // A cluster that has grown has several runs of slots per cell.
	}
	bucketCounts, pairs := map[int]int{}, map[[2]int]bool{}
	for bucket, nodeIndex := range assignBuckets(slotCells, bucketCount, nodeCount) {
		bucketCounts[nodeIndex]++
		pairs[[2]int{nodeIndex, slotCells[bucket/2]}] = true
	}
	require.Less(t, len(pairs), cellCount+nodeCount)
	for nodeIndex := range nodeCount {
		require.InDelta(t, float64(bucketCount)/nodeCount, bucketCounts[nodeIndex], 1)
	}
}
