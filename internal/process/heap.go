package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/clock"
)

// The headroom is what a node allocates between two collections, in addition to the size of its live heap. A node's live heap
// is small and its allocation rate high, so without headroom the collector would run hundreds of times a second. It grows
// slowly, because a page fault can take 20 µs on a virtual machine, and a burst that touches a gigabyte stalls for seconds.
// See journal/heap-headroom.md.
const (
	minHeadroom, maxHeadroom = 128 << 20, 1 << 30
	// The headroom grows by up to headroomStep per collection, until they are collectionInterval apart.
	headroomStep       = 32 << 20
	collectionInterval = 10 * time.Second
)

// ballast provides the least headroom. Its pages are never touched, so never resident.
var ballast []byte

// configureCollector tunes the garbage collector for a heap of at most heapLimit bytes.
func configureCollector(heapLimit int64) {
	limit := min(maxHeadroom, heapLimit/8)
	ballast = make([]byte, min(minHeadroom, limit))
	// Go zeroes an allocation that starts on a used page, which makes all of it resident.
	_ = unix.Madvise(ballast[:len(ballast)&^(os.Getpagesize()-1)], unix.MADV_DONTNEED)
	debug.SetMemoryLimit(heapLimit + int64(len(ballast)))
	if limit > minHeadroom {
		go adaptHeadroom(limit)
	}
}

// adaptHeadroom varies the headroom between minHeadroom and limit, for the rest of the process's life.
func adaptHeadroom(limit int64) {
	liveSize := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for headroom := int64(minHeadroom); ; {
		startTime := clock.System.Now()
		waitForCollection()
		headroom = getNextHeadroom(headroom, limit, clock.System.Now()-startTime)
		metrics.Read(liveSize)
		debug.SetGCPercent(int(100 + 100*(headroom-minHeadroom)/max(minHeadroom, int64(liveSize[0].Value.Uint64()))))
	}
}

// getNextHeadroom follows a collection that came interval after the previous one.
func getNextHeadroom(headroom, limit int64, interval time.Duration) int64 {
	required := float64(headroom) * float64(collectionInterval) / float64(interval)
	return max(minHeadroom, int64(min(required, float64(headroom+headroomStep), float64(limit))))
}

func waitForCollection() {
	collected := make(chan struct{})
	// A small object without pointers could share its allocation with a live one.
	runtime.AddCleanup(new(*byte), func(channel chan struct{}) { close(channel) }, collected)
	<-collected
}

// heapState holds sizes in bytes. A collection ends at about goalSize.
type heapState struct{ liveSize, allocatedSize, goalSize uint64 }

func readHeapState() heapState {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return heapState{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()}
}

// isNearLongCollection reports whether a collection that marks for over 100 ms may start soon.
func (h heapState) isNearLongCollection() bool {
	// Go starts a collection after 70% or more of the growth to its goal. The live size includes the ballast.
	const minLiveSize, minGrowthPercent = minHeadroom + 128<<20, 65
	return h.liveSize >= minLiveSize && 100*h.allocatedSize >= (100-minGrowthPercent)*h.liveSize+minGrowthPercent*h.goalSize
}
