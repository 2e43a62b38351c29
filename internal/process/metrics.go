package process

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/procfs"

	"github.com/baltra/baltradb/internal/rpc"
)

// NewRegistry returns a metric registry that holds the runtime's and the process's metrics.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	addCounter := func(name, help string, getValue func() uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "baltradb_" + name, Help: help},
			func() float64 { return float64(getValue()) }))
	}
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	addCounter("node_messages_sent_total", "Requests, replies and replication messages sent to other nodes.",
		func() uint64 { return rpc.GetTraffic().MessageCount })
	addCounter("node_write_calls_total", "Socket writes that carried those messages.", func() uint64 { return rpc.GetTraffic().WriteCount })
	addCounter("process_write_calls_total", "Write system calls to nodes, clients and files. Zero without Linux's /proc.", countWriteCalls)
	return registry
}

func countWriteCalls() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	statistics, _ := self.IO() // The result of a failure is zero.
	return statistics.SyscW
}
