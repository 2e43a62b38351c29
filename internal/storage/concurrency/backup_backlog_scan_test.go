package concurrency

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeSmallBacklogs(count, size int) *nodeBacklog {
	n, owner := &nodeBacklog{singlePartByPrefix: map[string]databaseBacklog{}}, &leader{}
	for index := range count {
		n.singlePartByPrefix[fmt.Sprint(index)] = databaseBacklog{leader: owner, size: size, firstVersion: 1}
	}
	return n
}

func TestSampleOfSmallBacklogsEstimatesTheirSize(t *testing.T) {
	const size = 100
	for _, count := range []int{10, maxVisitedBacklogCount, 8 * maxVisitedBacklogCount} {
		n := makeSmallBacklogs(count, size)
		require.True(t, n.exceedsPriorSizeLocked(2, 2, count*size-1), count)
		require.False(t, n.exceedsPriorSizeLocked(2, 2, count*size), count)
	}
}

func BenchmarkPriorSizeOfManySmallBacklogs(b *testing.B) {
	n := makeSmallBacklogs(120_000, 100)
	for b.Loop() {
		n.exceedsPriorSizeLocked(0, 2, 0)
	}
}
