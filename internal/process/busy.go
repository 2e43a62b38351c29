package process

import (
	"sync"
	"time"
)

const (
	// maxSteeredUtilization is the share of its processors from which a node asks its load balancer for fewer connections.
	maxSteeredUtilization = 0.6
	minBusySamplePeriod   = 500 * time.Millisecond
)

var utilization struct {
	sync.Mutex
	// processorLimit is zero in a process that is no node.
	processorLimit int
	sampleStart    usage
	isBusy         bool
}

func setProcessorLimit(limit int) {
	utilization.Lock()
	defer utilization.Unlock()
	utilization.processorLimit = limit
}

// IsBusy reports whether the process has used maxSteeredUtilization of its processors since an earlier call.
func IsBusy() bool {
	utilization.Lock()
	defer utilization.Unlock()
	current := readUsage()
	if period := current.subtract(utilization.sampleStart); period.elapsed >= minBusySamplePeriod && utilization.processorLimit > 0 {
		utilization.sampleStart, utilization.isBusy = current, period.getLoad() >= maxSteeredUtilization*float64(utilization.processorLimit)
	}
	return utilization.isBusy
}
