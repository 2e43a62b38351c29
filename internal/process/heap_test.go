package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// heapModel collects as Go does: shortly before the goal, or after two minutes.
type heapModel struct {
	controller headroomController
	heap       heapState
	elapsed    time.Duration
}

// allocate returns the number of collections in duration.
func (m *heapModel) allocate(bytesPerSecond uint64, duration time.Duration) uint64 {
	const liveSize = 400 << 20
	heap, initialCount := &m.heap, m.heap.collectionCount
	for range duration / headroomInterval {
		heap.liveSize, heap.goalSize = liveSize, 2*liveSize+uint64(m.controller.headroom-minHeadroom)
		heap.allocatedSize = max(liveSize, heap.allocatedSize) + bytesPerSecond*uint64(headroomInterval/time.Second)
		if m.elapsed += headroomInterval; m.elapsed >= 2*time.Minute || heap.allocatedSize >= heap.goalSize-(heap.goalSize-liveSize)/20 {
			heap.allocatedSize, heap.collectionCount, m.elapsed = liveSize, heap.collectionCount+1, 0
		}
		m.controller.addSample(*heap)
	}
	return heap.collectionCount - initialCount
}

func TestHeadroomFollowsAllocationRate(t *testing.T) {
	model := heapModel{controller: headroomController{policy: MakeQueryHeapPolicy(6 << 30), headroom: minHeadroom}}
	require.EqualValues(t, 3, model.allocate(20<<20, 6*time.Minute))
	model.allocate(1<<10, 6*time.Minute)
	idleHeadroom := model.controller.headroom
	require.LessOrEqual(t, idleHeadroom, int64(minHeadroom+headroomStep))
	model.allocate(1<<30, 3*headroomInterval)
	require.Equal(t, idleHeadroom+3*headroomStep, model.controller.headroom)
	model.allocate(1<<30, 5*time.Minute)
	require.EqualValues(t, 3<<30, model.controller.headroom)
}

func TestOnlySlowAllocationDefersCollection(t *testing.T) {
	for bytesPerSecond, isDeferred := range map[uint64]bool{20 << 20: true, 55 << 20: false} {
		model := heapModel{controller: headroomController{policy: MakeQueryHeapPolicy(18 << 30), headroom: minHeadroom}}
		require.Zero(t, model.allocate(bytesPerSecond, 3*headroomInterval))
		require.Equal(t, isDeferred, model.controller.defersCollection())
		require.Equal(t, isDeferred, model.allocate(bytesPerSecond, time.Minute) == 0)
	}
}

func TestOnlyLargeAndNearlyFullHeapIsNearLongCollection(t *testing.T) {
	require.True(t, heapState{liveSize: 500 << 20, allocatedSize: 840 << 20, goalSize: 1000 << 20}.isNearLongCollection())
	require.False(t, heapState{liveSize: 500 << 20, allocatedSize: 650 << 20, goalSize: 1000 << 20}.isNearLongCollection())
	require.False(t, heapState{liveSize: 150 << 20, allocatedSize: 290 << 20, goalSize: 300 << 20}.isNearLongCollection())
	require.Positive(t, readHeapState().allocatedSize)
}
