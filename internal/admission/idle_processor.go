package admission

import "runtime/metrics"

// hasIdleProcessor reports whether the process has more processors than goroutines that run or wait to run. A thread that waits for a
// core keeps its processor, so contention with other processes counts as load.
func hasIdleProcessor() bool {
	samples := [...]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples[:])
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() < samples[2].Value.Uint64()
}
