package placement

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// ProcessorTimes are totals since an arbitrary start. Those that the system does not report are zero.
type ProcessorTimes struct {
	// Running and Waiting are the times for which this process's threads have had a core, and have been runnable without one.
	Running, Waiting time.Duration
	// Busy and Stolen are the times for which the machine's cores have run, and for which its host has withheld them.
	Busy, Stolen time.Duration
	CoreCount    int
}

// ReadProcessorTimes reads one file per thread. coreCount is the number of cores that the process may use.
func ReadProcessorTimes(coreCount int) ProcessorTimes {
	times := ProcessorTimes{CoreCount: coreCount}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return times
	}
	if statistics, err := system.Stat(); err == nil {
		total := statistics.CPUTotal
		times.Busy = time.Duration((total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ) * float64(time.Second))
		times.Stolen = time.Duration(total.Steal * float64(time.Second))
	}
	threads, _ := system.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			times.Running += time.Duration(statistics.RunningNanoseconds)
			times.Waiting += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	return times
}
