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
	scrapeTimeout = 900 * time.Millisecond
	// ticksPerSecond is Linux's USER_HZ.
	ticksPerSecond = 100
)

// CPUMeter reads the CPU time of the servers under test.
type CPUMeter struct {
	// MetricsURLs are the Prometheus endpoints of baltradb nodes.
	MetricsURLs []string
	TLSConfig   *tls.Config
	// ProcessIDs are local processes, each measured with its children, as a PostgreSQL server needs.
	ProcessIDs []int
}

// CPUSample maps each server that answered to its CPU seconds so far.
type CPUSample map[string]float64

// TakeSample reads all servers.
func (m CPUMeter) TakeSample(ctx context.Context) CPUSample {
	sample := CPUSample{}
	for _, processID := range m.ProcessIDs {
		if seconds, err := readProcessTree(processID); err == nil {
			sample[strconv.Itoa(processID)] = seconds
		}
	}
	httpClient := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: m.TLSConfig, DisableKeepAlives: true}}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, metricsURL := range m.MetricsURLs {
		group.Go(func() {
			if seconds, err := scrapeCPUSeconds(ctx, httpClient, metricsURL); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				sample[metricsURL] = seconds
			}
		})
	}
	group.Wait()
	return sample
}

// GetSecondsBetween returns the CPU time of all servers between two samples. It returns zero, for unknown, if a server
// stopped or restarted in between.
func GetSecondsBetween(start, end CPUSample) float64 {
	if len(start) != len(end) {
		return 0
	}
	var total float64
	for server, startSeconds := range start {
		endSeconds, ok := end[server]
		if !ok || endSeconds < startSeconds {
			return 0
		}
		total += endSeconds - startSeconds
	}
	return total
}

func scrapeCPUSeconds(ctx context.Context, httpClient *http.Client, metricsURL string) (float64, error) {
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
	metrics := families["process_cpu_seconds_total"].GetMetric()
	if len(metrics) == 0 {
		return 0, fmt.Errorf("%s has no process_cpu_seconds_total", metricsURL)
	}
	return metrics[0].GetCounter().GetValue(), nil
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
