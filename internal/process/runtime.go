// Package process holds what the processes of both node kinds share: runtime limits, metrics, listeners and TLS.
package process

import (
	"os"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// fallbackMemorySize applies where the machine's memory cannot be determined.
const fallbackMemorySize = 4 << 30

// GetAvailableMemory returns the bytes that this process's control group, or else its machine, provides.
func GetAvailableMemory() int64 {
	size, err := memlimit.FromSystem()
	if err != nil {
		size = fallbackMemorySize
	}
	if groupSize, err := memlimit.FromCgroup(); err == nil {
		size = min(size, groupSize)
	}
	return int64(size)
}

// ConfigureRuntime limits the process to cpuCount processors, unless that is zero, and tunes the garbage collector by
// heapPolicy. GOGC and GOMEMLIMIT take precedence.
//
// minimizesProcessors lets a node under light or moderate load run on one to three processors. That saves 19 to 28% of its
// CPU time, and is off by default because it added 1 to 4 ms to a read on virtual machines. Turn it on where CPU time is billed
// and that latency is acceptable. See journal/processor-count.md.
func ConfigureRuntime(cpuCount int, minimizesProcessors bool, heapPolicy HeapPolicy) {
	if cpuCount > 0 {
		runtime.GOMAXPROCS(cpuCount)
	}
	adaptProcessorCount(minimizesProcessors)
	go maintainHugePages()
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		configureCollector(heapPolicy)
	}
}
