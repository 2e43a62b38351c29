package process

import (
	"runtime"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
)

// Go wakes an idle processor for almost every goroutine that becomes runnable, so a node with many of them spends up to
// half of its CPU time on wake-ups and cache misses. A node therefore uses only as many as its load needs. See
// journal/processor-count.md.
const (
	// minProcessorCount is the least count of a processorController. An idlenessDetector or a lowLoadLimiter chooses lower ones.
	minProcessorCount = 4
	sampleInterval    = 50 * time.Millisecond
	// The count doubles from slotUtilization if long work has queued for a slot, and otherwise grows by half from
	// growthUtilization in two consecutive samples. One would not do, because a garbage collection uses every processor.
	slotUtilization   = 0.5
	growthUtilization = 0.85
	// After shrinkSampleCount samples without growth, the count falls to what keeps them below targetUtilization.
	shrinkSampleCount = 40
	targetUtilization = 0.75
	// From minCollectionLoad, a long garbage collection gets twice the count. That must precede it, because Go changes the count
	// only between collections.
	minCollectionLoad = 0.75
	// A node whose mean load stays below idleLoad for idleSampleCount samples uses one processor, and samples at half the
	// rate, until one sample reaches activeLoad.
	idleLoad, activeLoad = 0.04, 0.15
	idleSampleCount      = 200
)

// processorController chooses a processor count of at most limit. A load is CPU seconds per second.
type processorController struct {
	limit, count int
	previousLoad float64
	// peakLoad is the highest load that two consecutive samples of the last sampleCount have reached.
	peakLoad    float64
	sampleCount int
}

// idlenessDetector tells whether a node only runs its timers and heartbeats.
type idlenessDetector struct {
	isIdle bool
	// totalLoad is the sum of the last sampleCount samples.
	totalLoad   float64
	sampleCount int
}

// addSample reports whether the node is idle.
func (d *idlenessDetector) addSample(load float64) bool {
	d.totalLoad, d.sampleCount = d.totalLoad+load, d.sampleCount+1
	if isActive := load >= activeLoad; isActive || d.sampleCount == idleSampleCount {
		*d = idlenessDetector{isIdle: !isActive && d.totalLoad < idleLoad*idleSampleCount}
	}
	return d.isIdle
}

// addSample describes the last interval, and returns the count for the next.
func (c *processorController) addSample(load float64, hasSlotQueue bool) int {
	sustainedLoad := min(load, c.previousLoad)
	c.previousLoad, c.peakLoad, c.sampleCount = load, max(c.peakLoad, sustainedLoad), c.sampleCount+1
	switch {
	case hasSlotQueue && load >= slotUtilization*float64(c.count):
		c.count = min(2*c.count, c.limit)
	case sustainedLoad >= growthUtilization*float64(c.count):
		c.count = min(c.count+c.count/2, c.limit)
	case c.sampleCount == shrinkSampleCount:
		c.count = min(c.count, max(minProcessorCount, int(c.peakLoad/targetUtilization)+1))
	default:
		return c.count
	}
	c.peakLoad, c.sampleCount = 0, 0
	return c.count
}

// recordSaturation doubles the count. Requests can queue at any load, because threads that wait for a core use no CPU time.
func (c *processorController) recordSaturation() {
	c.count, c.peakLoad, c.sampleCount = min(2*c.count, c.limit), 0, 0
}

// adaptProcessorCount varies GOMAXPROCS up to its current value, for the rest of the process's life.
func adaptProcessorCount(minimizesProcessors bool) {
	limit := runtime.GOMAXPROCS(0)
	setProcessorLimit(limit)
	if limit == 1 {
		return
	}
	go func() {
		// The first count is the limit, because libraries choose their shard counts from it at the start.
		controller, limiter := processorController{limit: limit, count: limit}, newLowLoadLimiter()
		var detector idlenessDetector
		previous := readUsage()
		// periodStart is the start of the controller's sample, which spans several of the limiter's.
		for periodStart := previous; ; {
			var queueDelay time.Duration
			switch {
			case detector.isIdle:
				<-clock.AfterAligned(2 * sampleInterval)
			case minimizesProcessors:
				queueDelay = measureQueueDelay()
			default:
				<-clock.AfterAligned(sampleInterval)
			}
			current := readUsage()
			if period := current.subtract(periodStart); period.elapsed >= sampleInterval-limiterSampleInterval/2 {
				controller.addSample(period.getLoad(), admission.TakeSlotQueueFlag())
				detector.addSample(period.getLoad())
				periodStart = current
			}
			if admission.TakeSaturationFlag() {
				controller.recordSaturation()
			}
			count := controller.count
			if controller.previousLoad >= minCollectionLoad && readHeapState().isNearLongCollection() {
				count = min(2*count, limit)
			}
			if minimizesProcessors && limiter.addSample(current.subtract(previous), queueDelay) < minProcessorCount {
				count = min(limiter.count, limit)
			}
			if detector.isIdle {
				count = 1
			}
			runtime.GOMAXPROCS(count)
			previous = current
		}
	}()
}

// usage holds times since the start of the process, or between two readings.
type usage struct {
	elapsed, cpuTime time.Duration
	// slotTime is the time for which long work has held the scheduler's slots.
	slotTime time.Duration
}

func readUsage() usage { return usage{clock.System.Now(), getCPUTime(), admission.GetSlotTime()} }

func (u usage) subtract(earlier usage) usage {
	return usage{max(1, u.elapsed-earlier.elapsed), u.cpuTime - earlier.cpuTime, u.slotTime - earlier.slotTime}
}

func (u usage) getLoad() float64 { return float64(u.cpuTime) / float64(u.elapsed) }

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	// It fails only for an invalid argument.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
