package process

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/clock"
)

// The headroom is what a node allocates between two collections, in addition to the size of its live heap. A node's live heap
// is small and its allocation rate high, so without headroom the collector would run hundreds of times a second. It grows
// slowly, because a page fault can take 20 µs on a virtual machine, and a burst that touches a gigabyte stalls for seconds.
// See journal/heap-headroom.md.
const (
	minHeadroom = 128 << 20
	// The headroom grows by up to headroomStep per headroomInterval. Each step stops all goroutines for a moment.
	headroomStep, headroomInterval = 64 << 20, 2 * time.Second
)

// HeapPolicy says how much memory a node spends to make garbage collections rare.
type HeapPolicy struct {
	// heapLimit bounds the Go heap, in bytes. The headroom grows to maxHeadroom, or until collections are collectionInterval apart.
	heapLimit, maxHeadroom int64
	collectionInterval     time.Duration
}

// MakeStorageHeapPolicy leaves most of heapLimit to the kernel's page cache. The live heap of a storage node is marked quickly.
func MakeStorageHeapPolicy(heapLimit int64) HeapPolicy {
	return HeapPolicy{heapLimit, min(1<<30, heapLimit/8), 10 * time.Second}
}

// MakeQueryHeapPolicy aims at the interval at which Go collects anyway. Marking a query node's plans and catalogs takes about half a
// second, which then affects less than 1% of the requests.
func MakeQueryHeapPolicy(heapLimit int64) HeapPolicy {
	return HeapPolicy{heapLimit, min(4<<30, heapLimit/2), 2 * time.Minute}
}

// ballast provides the least headroom. Its pages are never touched, so never resident.
var ballast []byte

// isCollectionDeferred follows headroomController.defersCollection.
var isCollectionDeferred atomic.Bool

// configureCollector tunes the garbage collector.
func configureCollector(policy HeapPolicy) {
	ballast = make([]byte, min(minHeadroom, policy.heapLimit/8))
	// Go zeroes an allocation that starts on a used page, which makes all of it resident.
	_ = unix.Madvise(ballast[:len(ballast)&^(os.Getpagesize()-1)], unix.MADV_DONTNEED)
	debug.SetMemoryLimit(policy.heapLimit + int64(len(ballast)))
	if len(ballast) == minHeadroom {
		go adaptHeadroom(policy)
	}
}

// adaptHeadroom runs for the rest of the process's life.
func adaptHeadroom(policy HeapPolicy) {
	controller := headroomController{policy: policy, headroom: minHeadroom}
	for percent := 100; ; {
		time.Sleep(headroomInterval + clock.GetAlignedDelay(clock.System.Now(), 2*sampleInterval))
		heap, previousPercent := readHeapState(), percent
		if percent = int(100 + 100*(controller.addSample(heap)-minHeadroom)/max(minHeadroom, int64(heap.liveSize))); percent != previousPercent {
			debug.SetGCPercent(percent)
		}
		isCollectionDeferred.Store(controller.defersCollection())
	}
}

// headroomController raises the collector's goal just ahead of the allocations. A node that allocates less than a step per interval
// therefore does not collect early, and a burst finds little untouched memory below the goal.
type headroomController struct {
	policy          HeapPolicy
	headroom        int64
	collectionCount uint64
	// elapsed is the time since the last collection, and garbageSize what has been allocated since, of which garbageGrowth in the last interval.
	elapsed                    time.Duration
	garbageSize, garbageGrowth int64
}

// addSample is called once per headroomInterval, and returns the headroom for the next.
func (c *headroomController) addSample(heap heapState) int64 {
	c.elapsed += headroomInterval
	if heap.collectionCount != c.collectionCount {
		if c.elapsed >= c.policy.collectionInterval/10*9 {
			c.headroom = min(c.headroom, int64(float64(c.garbageSize)*float64(c.policy.collectionInterval)/float64(c.elapsed)))
		} else {
			c.headroom += headroomStep
		}
		c.collectionCount, c.elapsed = heap.collectionCount, 0
	} else if c.elapsed < c.policy.collectionInterval && heap.isNearCollection() {
		c.headroom += headroomStep
	}
	garbageSize := int64(heap.allocatedSize) - int64(heap.liveSize)
	c.headroom, c.garbageSize, c.garbageGrowth = max(minHeadroom, min(c.headroom, c.policy.maxHeadroom)), garbageSize, garbageSize-c.garbageSize
	return c.headroom
}

// defersCollection reports whether the goal can rise faster than the heap, so that no collection starts although the heap is near it.
func (c *headroomController) defersCollection() bool {
	return c.elapsed < c.policy.collectionInterval/10*9 && c.headroom < c.policy.maxHeadroom && c.garbageGrowth < headroomStep
}

// heapState holds sizes in bytes. A collection ends at about goalSize.
type heapState struct{ liveSize, allocatedSize, goalSize, collectionCount uint64 }

func readHeapState() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	return heapState{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// isNearCollection reports whether a collection may start within the next headroomStep. Go starts one early enough to end at the goal,
// and after 70% or more of the growth to it.
func (h heapState) isNearCollection() bool {
	const maxUsualRunway = 512 << 20
	runway := min((max(h.goalSize, h.liveSize)-h.liveSize)/10*3, max(maxUsualRunway, h.liveSize/2))
	return h.allocatedSize+headroomStep+runway >= h.goalSize
}

// isNearLongCollection reports whether a collection that marks for over 100 ms may start soon. The live size includes the ballast.
func (h heapState) isNearLongCollection() bool {
	return h.liveSize >= minHeadroom+128<<20 && h.isNearCollection() && !isCollectionDeferred.Load()
}
