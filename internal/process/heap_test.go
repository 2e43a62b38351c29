package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomGrowsInStepsAndShrinksWhenIdle(t *testing.T) {
	require.EqualValues(t, minHeadroom+headroomStep, getNextHeadroom(minHeadroom, maxHeadroom, 0))
	require.EqualValues(t, maxHeadroom, getNextHeadroom(maxHeadroom, maxHeadroom, time.Second))
	require.EqualValues(t, maxHeadroom/2, getNextHeadroom(maxHeadroom, maxHeadroom, 2*collectionInterval))
	require.EqualValues(t, minHeadroom, getNextHeadroom(maxHeadroom, maxHeadroom, 2*time.Minute))
}

func TestOnlyLargeAndNearlyFullHeapIsNearLongCollection(t *testing.T) {
	require.True(t, heapState{liveSize: 500 << 20, allocatedSize: 840 << 20, goalSize: 1000 << 20}.isNearLongCollection())
	require.False(t, heapState{liveSize: 500 << 20, allocatedSize: 800 << 20, goalSize: 1000 << 20}.isNearLongCollection())
	require.False(t, heapState{liveSize: 150 << 20, allocatedSize: 290 << 20, goalSize: 300 << 20}.isNearLongCollection())
	require.Positive(t, readHeapState().allocatedSize)
}
