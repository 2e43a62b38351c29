// Package wide times one statement at a time, for each feature, input size and transport, on baltradb and on a peer.
// The peer's answers are the expected ones.
package wide

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/client"
)

// maxRunCount bounds the runs that Options.MinTime adds.
const maxRunCount = 100

// Options selects what to time. Its tags define the command-line flags.
type Options struct {
	Features   string        `default:"." placeholder:"REGEXP" help:"Time the features whose name matches. Default: all."`
	Rows       []int         `default:"1000,1000000" help:"Sizes of the largest table, for the features on rows."`
	Tables     []int         `default:"5,500" help:"Numbers of tables, for the features on the catalog."`
	Documents  []int         `default:"1000,50000" help:"Numbers of rows, for the features on GIN indexes."`
	Tickets    []int         `default:"1000,100000" help:"Numbers of rows, for the features on the choice of plans."`
	Transports []string      `default:"tcp,http,websocket" enum:"tcp,http,websocket" help:"Transports to baltradb. The peer always uses TCP."`
	Repeats    int           `default:"3" help:"Minimum number of runs of each statement. The median is reported."`
	MinTime    time.Duration `default:"100ms" help:"Repeat each statement until its runs have taken this long."`
	PGDump     string        `name:"pg-dump" placeholder:"PROGRAM" help:"The pg_dump program. Without it, that feature is omitted."`
	Prefix     string        `default:"wide" help:"Start of the databases' names."`
	Keep       bool          `help:"Keep the databases, and use those that an earlier run kept."`
}

// System is a system under test.
type System interface {
	client.Target
	MakeConfig(name string) *pgconn.Config
}

// Environment is what the features run against.
type Environment struct {
	Cluster, Peer System
	// HTTPURL is the cluster's endpoint for HTTP and WebSocket.
	HTTPURL    string
	HTTPClient *http.Client
	// Progress receives a line per dataset and measurement.
	Progress io.Writer
}

// Measurement is the outcome of one feature at one size through one transport. Times are medians.
type Measurement struct {
	Feature   string        `json:"feature"`
	Size      string        `json:"size"`
	Transport string        `json:"transport"`
	Time      time.Duration `json:"time_ns"`
	PeerTime  time.Duration `json:"peer_time_ns"`
	PlanCost  *PlanCost     `json:"plan_cost,omitempty"`
	// Failure describes an error or a wrong answer.
	Failure string `json:"failure,omitempty"`
}

type runner struct {
	Environment
	Options
	measurements []Measurement
}

// Run times the selected features. A failure of a statement on the cluster is part of its measurement.
func Run(ctx context.Context, environment Environment, options Options) ([]Measurement, error) {
	pattern, err := regexp.Compile(options.Features)
	if err != nil {
		return nil, fmt.Errorf("--features: %w", err)
	}
	if smallest := slices.Min(slices.Concat(options.Rows, options.Tables, options.Documents, options.Tickets, []int{options.Repeats})); smallest < 1 {
		return nil, fmt.Errorf("--rows, --tables, --documents, --tickets or --repeats has the value %d, expected at least 1", smallest)
	}
	r, selectedCount := &runner{Environment: environment, Options: options}, 0
	sizes := map[dimension][]int{dimensionRows: options.Rows, dimensionTables: options.Tables, dimensionDocuments: options.Documents, dimensionTickets: options.Tickets}
	for _, kind := range []dimension{dimensionRows, dimensionTables, dimensionDocuments, dimensionTickets} {
		selected := slices.DeleteFunc(slices.Clone(features[kind]), func(candidate feature) bool { return !pattern.MatchString(candidate.name) })
		selectedCount += len(selected)
		for index := 0; index < len(sizes[kind]) && len(selected) > 0; index++ {
			if err := r.runDataset(ctx, kind, sizes[kind][index], selected); err != nil {
				return r.measurements, err
			}
		}
	}
	if selectedCount == 0 {
		return nil, fmt.Errorf("--features %q matches no feature", options.Features)
	}
	return r.measurements, nil
}

func (r *runner) runDataset(ctx context.Context, kind dimension, size int, selected []feature) (err error) {
	name := fmt.Sprintf("%s_%d_%s", r.Prefix, size, kind)
	peerName := name + "_peer"
	if !r.Keep {
		defer func() {
			cleanupContext := context.WithoutCancel(ctx)
			err = errors.Join(err, r.Cluster.DeleteDatabase(cleanupContext, name), r.Peer.DeleteDatabase(cleanupContext, peerName))
		}()
	}
	scripts := kind.makeLoadScripts(size)
	if err := errors.Join(r.loadDatabase(ctx, r.Cluster, name, scripts), r.loadDatabase(ctx, r.Peer, peerName, scripts)); err != nil {
		return err
	}
	peer, err := r.openSession(ctx, r.Peer.MakeConfig(peerName), transportTCP)
	if err != nil {
		return err
	}
	defer peer.close(ctx)
	sessions := make([]*session, len(r.Transports))
	for index, transport := range r.Transports {
		if sessions[index], err = r.openSession(ctx, r.Cluster.MakeConfig(name), transport); err != nil {
			return err
		}
		defer sessions[index].close(ctx)
	}
	for _, feature := range selected {
		if err := r.measureFeature(ctx, &feature, kind, size, peer, sessions); err != nil {
			return fmt.Errorf("%s on %s: %w", feature.name, r.Peer.GetName(), err)
		}
	}
	return nil
}

func (r *runner) loadDatabase(ctx context.Context, system System, name string, scripts []string) error {
	budget := &adminapi.BudgetUpdate{RUPerSecond: new(int64(100_000_000)), BurstRU: new(int64(1_000_000_000)), StorageBytes: new(int64(100 << 30))}
	if !r.Keep {
		if err := system.DeleteDatabase(ctx, name); err != nil {
			return err
		}
	}
	if err := system.CreateDatabase(ctx, name, budget); errors.Is(err, client.ErrDatabaseExists) {
		return nil
	} else if err != nil {
		return err
	}
	fmt.Fprintf(r.Progress, "loading %s on %s\n", name, system.GetName())
	loader, err := r.openSession(ctx, system.MakeConfig(name), transportTCP)
	if err != nil {
		return err
	}
	defer loader.close(ctx)
	for _, script := range scripts {
		if err := loader.execute(ctx, script); err != nil {
			return errors.Join(fmt.Errorf("loading %s: %w", name, err), system.DeleteDatabase(context.WithoutCancel(ctx), name))
		}
	}
	return nil
}

// measureFeature runs a feature on the peer and on each session in turn. It returns only the peer's errors.
func (r *runner) measureFeature(ctx context.Context, feature *feature, kind dimension, size int, peer *session, sessions []*session) error {
	sessions = slices.DeleteFunc(slices.Clone(sessions), func(candidate *session) bool { return !candidate.supportsAction(feature.action) })
	if len(sessions) == 0 {
		return nil
	}
	var peerTimes []time.Duration
	var expected answer
	times, failures := make([][]time.Duration, len(sessions)), make([]error, len(sessions))
	for startTime := time.Now(); len(peerTimes) < r.Repeats || len(peerTimes) < maxRunCount && time.Since(startTime) < r.MinTime; {
		peerAnswer, peerTime, err := peer.runFeature(ctx, feature, size)
		if err != nil {
			return err
		}
		expected, peerTimes = peerAnswer, append(peerTimes, peerTime)
		for index, session := range sessions {
			actual, elapsed, err := session.runFeature(ctx, feature, size)
			times[index] = append(times[index], elapsed)
			if err != nil {
				failures[index] = err
			} else if actual != expected {
				failures[index] = newWrongAnswerError(actual, expected)
			}
		}
	}
	for index, session := range sessions {
		measurement := Measurement{Feature: feature.name, Size: fmt.Sprintf("%d %s", size, kind), Transport: session.transport,
			Time: getMedian(times[index]), PeerTime: getMedian(peerTimes)}
		if index == 0 && feature.forcedPlan != "" && failures[index] == nil {
			measurement.PlanCost, failures[index] = session.measurePlanCost(ctx, feature, expected)
		}
		if failures[index] != nil {
			measurement.Failure = failures[index].Error()
		}
		fmt.Fprintln(r.Progress, measurement.Feature, measurement.Size, measurement.Transport, measurement.PeerTime, measurement.Time, measurement.Failure)
		r.measurements = append(r.measurements, measurement)
	}
	return nil
}

func newWrongAnswerError(actual, expected answer) error {
	return fmt.Errorf("wrong answer: %d rows that differ from the peer's %d", actual.rowCount, expected.rowCount)
}

func getMedian(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}
