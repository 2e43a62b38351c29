// Package exchange carries the inputs of package steering from the query nodes to the routers.
//
// A router polls every query node, and sends the baseline with each poll. So a router knows at first hand which nodes answer, a node's
// cost depends only on the number of routers, and a cluster without a router measures and sends nothing.
package exchange

import (
	"context"
	"encoding/json"
	"net/netip"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/steering"
)

const (
	reportInterval = 250 * time.Millisecond
	// A node stops measuring after maxUnreadReportCount reports without a poll.
	maxUnreadReportCount = 40
)

// poll is the request of rpc.MethodHealth, whose reply is a steering.Report. Both are JSON. The reply is null until the node has measured.
type poll struct {
	// Baseline is nil until the router has one.
	Baseline *steering.Health
}

// ReporterConfig configures a Reporter.
type ReporterConfig struct {
	// MeasureHealth blocks for the interval.
	MeasureHealth func(interval time.Duration) steering.Health
	// CheckHealth is called for each poll. While it fails, the weight is zero.
	CheckHealth func() error
	IsDraining  func() bool
	// ListAddresses returns steering.Report.Addresses, and does not block.
	ListAddresses func() []netip.Addr
	Loads         *steering.LoadMeter
	MakeKey       func(name string) steering.Key
}

// Reporter answers the polls of one query node. It is safe for concurrent use.
type Reporter struct {
	ctx       context.Context
	config    ReporterConfig
	startTime time.Duration

	mutex    sync.Mutex
	baseline *steering.Health
	// report is nil unless isMeasuring is set.
	report            *steering.Report
	isMeasuring       bool
	unreadReportCount int
}

// NewReporter returns the reporter of a node that has just started. It measures from the first poll on, until ctx ends.
func NewReporter(ctx context.Context, config ReporterConfig) *Reporter {
	return &Reporter{ctx: ctx, config: config, startTime: clock.System.Now()}
}

// HandlePoll is the handler of rpc.MethodHealth.
func (r *Reporter) HandlePoll(request []byte) ([]byte, error) {
	var received poll
	if err := json.Unmarshal(request, &received); err != nil {
		return nil, err
	}
	published := r.recordPoll(received.Baseline)
	if published == nil {
		return json.Marshal(published)
	}
	report := *published
	report.Addresses, report.IsDraining = r.config.ListAddresses(), r.config.IsDraining()
	if r.config.CheckHealth() != nil {
		report.Weight = 0
	}
	return json.Marshal(report)
}

// GetWeight returns the last weight, or zero if no router polls.
func (r *Reporter) GetWeight() float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report == nil {
		return 0
	}
	return r.report.Weight
}

func (r *Reporter) recordPoll(baseline *steering.Health) *steering.Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if baseline != nil {
		r.baseline = baseline
	}
	if !r.isMeasuring {
		r.isMeasuring = true
		go r.measureReports()
	}
	r.unreadReportCount = 0
	return r.report
}

func (r *Reporter) measureReports() {
	var regulator steering.Regulator
	for previousTime := clock.System.Now(); r.ctx.Err() == nil; {
		sample, now := r.config.MeasureHealth(reportInterval), clock.System.Now()
		report := &steering.Report{Databases: r.config.Loads.ListHeaviest(now-previousTime, r.config.MakeKey)}
		// A pause of the process counts as one interval, so that it does not restore the weight.
		report.Weight, report.Health = regulator.AddSample(sample, r.getBaseline(sample), reportInterval, now-r.startTime)
		if !r.publishReport(report) {
			return
		}
		previousTime = now
	}
}

// getBaseline returns sample until a router has sent a baseline.
func (r *Reporter) getBaseline(sample steering.Health) steering.Health {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.baseline == nil {
		return sample
	}
	return *r.baseline
}

// publishReport reports whether routers still poll.
func (r *Reporter) publishReport(report *steering.Report) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report, r.unreadReportCount = report, r.unreadReportCount+1
	if r.unreadReportCount > maxUnreadReportCount {
		r.report, r.baseline, r.isMeasuring = nil, nil, false
		r.config.Loads.StopCounting()
	}
	return r.isMeasuring
}
