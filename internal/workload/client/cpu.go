package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

const (
	scrapeTimeout = 2 * time.Second
	// ticksPerSecond is Linux's USER_HZ.
	ticksPerSecond = 100
)

// CPUMeter reads the CPU time and memory of the servers under test.
type CPUMeter struct {
	// MetricsURLs are the Prometheus endpoints of baltradb nodes.
	MetricsURLs []string
	TLSConfig   *tls.Config
	// ProcessIDs are local processes, each measured with its children, as a PostgreSQL server needs.
	ProcessIDs []int
}

// CounterSample maps each server that answered to its CPU seconds, or its write calls, so far.
type CounterSample map[string]float64

// TakeSample reads all servers.
func (m CPUMeter) TakeSample(ctx context.Context) CounterSample {
	sample := CounterSample(m.scrapeNodes(ctx, "process_cpu_seconds_total"))
	for _, processID := range m.ProcessIDs {
		if seconds, err := readProcessTree(processID); err == nil {
			sample[strconv.Itoa(processID)] = seconds
		}
	}
	return sample
}

// TakeWriteCallSample reads the write system calls of all baltradb nodes.
func (m CPUMeter) TakeWriteCallSample(ctx context.Context) CounterSample {
	return m.scrapeNodes(ctx, "baltradb_process_write_calls_total")
}

// ReadMaxResidentSize returns the resident bytes of the largest baltradb node, or zero if none answers.
func (m CPUMeter) ReadMaxResidentSize(ctx context.Context) (size int64) {
	for _, nodeSize := range m.scrapeNodes(ctx, "process_resident_memory_bytes") {
		size = max(size, int64(nodeSize))
	}
	return size
}

// scrapeNodes maps the URL of each node that answers to its value of a counter or gauge.
func (m CPUMeter) scrapeNodes(ctx context.Context, metricName string) map[string]float64 {
	values := map[string]float64{}
	httpClient := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: m.TLSConfig, DisableKeepAlives: true}}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, metricsURL := range m.MetricsURLs {
		group.Go(func() {
			if value, err := scrapeMetric(ctx, httpClient, metricsURL, metricName); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				values[metricsURL] = value
			}
		})
	}
	group.Wait()
	return values
}

// GetIncrease returns the total of all servers between two samples. It returns zero, for unknown, if a server
// stopped or restarted in between.
func GetIncrease(start, end CounterSample) float64 {
	if len(start) != len(end) {
		return 0
	}
	var total float64
	for server, startValue := range start {
		endValue, ok := end[server]
		if !ok || endValue < startValue {
			return 0
		}
		total += endValue - startValue
	}
	return total
}

func scrapeMetric(ctx context.Context, httpClient *http.Client, metricsURL, metricName string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, metricsURL, nil)
	if err != nil {
		return 0, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return 0, err
	}
	metrics := families[metricName].GetMetric()
	if len(metrics) == 0 {
		return 0, fmt.Errorf("%s has no %s", metricsURL, metricName)
	}
	return metrics[0].GetCounter().GetValue() + metrics[0].GetGauge().GetValue(), nil
}

// readProcessTree returns the CPU seconds of a process, its children, and those that it has reaped.
func readProcessTree(processID int) (float64, error) {
	if _, err := procfs.NewProc(processID); err != nil {
		return 0, err
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	var seconds float64
	for _, process := range processes {
		// A process that has just exited is unreadable.
		if status, err := process.Stat(); err == nil && (status.PID == processID || status.PPID == processID) {
			seconds += status.CPUTime() + float64(status.CUTime+status.CSTime)/ticksPerSecond
		}
	}
	return seconds, nil
}
