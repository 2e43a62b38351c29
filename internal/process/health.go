package process

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/baltra/baltradb/internal/steering"
)

// MeasureHealth blocks for about interval, and returns the health of the process during that time.
func MeasureHealth(interval time.Duration) steering.Health {
	start := readUsage()
	startStealTime, startMachineTime := readMachineTimes()
	var totalDelay, sampleCount time.Duration
	var period usage
	for period.elapsed < interval {
		totalDelay, sampleCount = totalDelay+measureQueueDelay(), sampleCount+1
		period = readUsage().subtract(start)
	}
	health := steering.Health{QueueDelay: totalDelay / sampleCount}
	if stealTime, machineTime := readMachineTimes(); machineTime > startMachineTime {
		health.StealShare = min(max((stealTime-startStealTime)/(machineTime-startMachineTime), 0), 1)
	}
	if availableCount := float64(GetProcessorLimit()) * (1 - health.StealShare); availableCount > 0 {
		health.Utilization = min(period.getLoad()/availableCount, 1)
	}
	return health
}

// GetProcessorLimit returns the number of processors that the process may use, of which GOMAXPROCS may be a part.
func GetProcessorLimit() int {
	utilization.Lock()
	defer utilization.Unlock()
	return max(utilization.processorLimit, runtime.GOMAXPROCS(0))
}

// readMachineTimes returns the stolen and the total seconds of all processors since the boot, or zeros on a system without /proc.
func readMachineTimes() (stealTime, totalTime float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	statistics, _ := files.Stat() // It is zero after an error.
	times := statistics.CPUTotal
	return times.Steal, times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
}
