package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

// timerResolution is the error of Go's timers in an idle process. It would count as latency, so the last part of a
// wait uses sleepPrecisely.
const timerResolution = 2 * time.Millisecond

var errNotSent = errors.New("no connection became free within the timeout")

// generator runs streams of operations against one clock. Times are measured from the start of the run.
type generator struct {
	Environment
	Options
	recorder *report.Recorder

	startTime time.Time
	// tasks run concurrently from the start time on.
	tasks []func(context.Context)
	// skippedStepCount is the number of steps of forEach that failed in every attempt.
	skippedStepCount int64
	// retryCount counts the repeated attempts of steps, and resumedCount the databases that loadDataset has kept.
	retryCount, resumedCount atomic.Int64
	setupRetryDelay          time.Duration
	// streamStartTime is the start of the streams that are added from now on.
	streamStartTime time.Duration
	readyPath       string
	// finishers run after all tasks.
	finishers []func()
}

// request is one arrival. Its seed determines the operation and its keys, whichever worker runs it.
type request struct {
	dueTime time.Duration
	seed    uint64
}

// stream is a Poisson process whose arrivals do not wait for earlier ones to finish.
type stream struct {
	series *report.Series
	// The stream is active in [startTime, endTime). Its rate rises linearly to peakRate during rampDuration.
	startTime, endTime, rampDuration time.Duration
	peakRate                         float64
	// Outside [overloadStartTime, overloadEndTime), the rate is lower by reservedShare of peakRate.
	overloadStartTime, overloadEndTime time.Duration
	reservedShare                      float64
	// queues receive the arrivals by Zipf's law, unless isUniform is set.
	queues    []chan request
	isUniform bool
	// isClosedLoop replaces the arrivals: each worker starts an operation when its last one has ended.
	isClosedLoop bool
	// clientCount, if set, is the number of a closed loop's workers. Each takes an executor from one of pools by Zipf's law.
	clientCount int
	pools       []chan executor
	// lag, if not nil, records how late arrivals are queued, and poolWait how late they get a connection.
	lag, poolWait *report.Series
}

// getRateShare returns the rate at dueTime, as a share of peakRate.
func (s *stream) getRateShare(dueTime time.Duration) float64 {
	if s.overloadStartTime <= dueTime && dueTime < s.overloadEndTime {
		return 1
	}
	return (1 - s.reservedShare) * min(1, float64(dueTime-s.startTime+1)/float64(s.rampDuration+1))
}

func (s *stream) pickQueue(random *rand.Rand) chan request {
	if s.isUniform {
		return s.queues[random.IntN(len(s.queues))]
	}
	return s.queues[app.PickZipf(random, len(s.queues))]
}

// executor runs one operation, and returns the detail series, if any, that it also belongs to.
type executor func(context.Context, *rand.Rand) (*report.Series, error)

func newGenerator(workload string, environment Environment, options Options, parameters any) *generator {
	return &generator{
		setupRetryDelay: time.Second, readyPath: MakeReadyPath(options.StartFile, options.GeneratorIndex),
		Environment: environment, Options: options, recorder: report.NewRecorder(workload, environment.Target.GetName(), parameters)}
}

func (g *generator) getElapsed() time.Duration { return time.Since(g.startTime) }

// newRandom returns a source that differs between the tasks, generators and seeds.
func (g *generator) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(g.Seed, uint64(g.GeneratorIndex)<<32|uint64(len(g.tasks))))
}

// addStream schedules a stream, whose queues are added before the run.
func (g *generator) addStream(series *report.Series, rate float64) *stream {
	arrivals := &stream{series: series, startTime: g.streamStartTime, endTime: g.recorder.GetDuration(), peakRate: rate}
	random := g.newRandom()
	g.tasks = append(g.tasks, func(ctx context.Context) { g.dispatch(ctx, arrivals, random) })
	return arrivals
}

// addQueue adds a queue that gets share of the stream's arrivals, with one worker per executor.
func (g *generator) addQueue(arrivals *stream, share float64, executors []executor) {
	if arrivals.clientCount > 0 {
		pool := make(chan executor, len(executors))
		for _, execute := range executors {
			pool <- execute
		}
		arrivals.pools = append(arrivals.pools, pool)
		return
	}
	if arrivals.isClosedLoop {
		for _, execute := range executors {
			g.addClosedLoop(arrivals, execute)
		}
		return
	}
	// An arrival that finds this many before it would time out anyway.
	queue := make(chan request, 64+int(arrivals.peakRate*share*g.Timeout.Seconds()*1.5))
	arrivals.queues = append(arrivals.queues, queue)
	for _, execute := range executors {
		g.tasks = append(g.tasks, func(ctx context.Context) { g.serveQueue(ctx, arrivals, queue, execute) })
	}
}

// addClosedLoop schedules a worker that calls execute again as soon as it has returned.
func (g *generator) addClosedLoop(arrivals *stream, execute executor) {
	random := g.newRandom()
	g.tasks = append(g.tasks, func(ctx context.Context) {
		for ctx.Err() == nil && g.getElapsed() < arrivals.endTime {
			g.serveRequest(ctx, arrivals.series, g.getElapsed(), random, execute)
		}
	})
}

// addClients gives a closed-loop stream without queues count workers, which share its later executors.
func (g *generator) addClients(arrivals *stream, count int) {
	arrivals.clientCount = count
	for range count {
		g.addClosedLoop(arrivals, func(ctx context.Context, random *rand.Rand) (*report.Series, error) {
			pool := arrivals.pools[app.PickZipf(random, len(arrivals.pools))]
			execute := <-pool
			defer func() { pool <- execute }()
			return execute(ctx, random)
		})
	}
}

func (g *generator) dispatch(ctx context.Context, arrivals *stream, random *rand.Rand) {
	defer func() {
		for _, queue := range arrivals.queues {
			close(queue)
		}
	}()
	if arrivals.peakRate == 0 || len(arrivals.queues) == 0 {
		return
	}
	for second := arrivals.startTime.Seconds(); ; {
		if second += random.ExpFloat64() / arrivals.peakRate; second >= arrivals.endTime.Seconds() {
			return
		}
		dueTime := time.Duration(second * float64(time.Second))
		// Dropping arrivals of the peak rate at random gives a Poisson process of the current rate.
		if random.Float64() > arrivals.getRateShare(dueTime) {
			continue
		}
		if !g.sleepUntil(ctx, dueTime) {
			return
		}
		if arrivals.lag != nil {
			arrivals.lag.Record(dueTime, g.getElapsed()-dueTime, report.Failure{})
		}
		select {
		case arrivals.pickQueue(random) <- request{dueTime, random.Uint64()}:
		default:
			arrivals.series.Record(dueTime, g.Timeout, classifyError(errNotSent))
		}
	}
}

// sleepUntil reports whether ctx is still active.
func (g *generator) sleepUntil(ctx context.Context, dueTime time.Duration) bool {
	for ctx.Err() == nil {
		switch remaining := dueTime - g.getElapsed(); {
		case remaining <= 0:
			return true
		case remaining > timerResolution:
			select {
			case <-ctx.Done():
			case <-time.After(remaining - timerResolution):
			}
		default:
			sleepPrecisely(remaining)
		}
	}
	return false
}

func (g *generator) serveQueue(ctx context.Context, arrivals *stream, queue <-chan request, execute executor) {
	source := rand.NewPCG(0, 0)
	random := rand.New(source)
	for arrival := range queue {
		source.Seed(arrival.seed, 0)
		if arrivals.poolWait != nil {
			arrivals.poolWait.Record(arrival.dueTime, g.getElapsed()-arrival.dueTime, report.Failure{})
		}
		g.serveRequest(ctx, arrivals.series, arrival.dueTime, random, execute)
	}
}

func (g *generator) serveRequest(ctx context.Context, series *report.Series, dueTime time.Duration, random *rand.Rand, execute executor) {
	var detail *report.Series
	err := errNotSent
	if g.getElapsed()-dueTime < g.Timeout && ctx.Err() == nil {
		detail, err = execute(ctx, random)
	}
	latency, failure := g.getElapsed()-dueTime, classifyError(err)
	if err != nil {
		latency = max(latency, g.Timeout)
	}
	series.Record(dueTime, latency, failure)
	if detail != nil {
		detail.Record(dueTime, latency, failure)
	}
}

func classifyError(err error) report.Failure {
	if err == nil {
		return report.Failure{}
	}
	cause := "connection"
	networkError, isNetworkError := errors.AsType[net.Error](err)
	problem, isProblem := errors.AsType[*adminapi.Problem](err)
	switch code := client.GetSQLState(err); {
	case errors.Is(err, app.ErrWrongAnswer):
		cause = report.WrongAnswerCause
	case code != "":
		cause = string(code)
	case isProblem:
		cause = fmt.Sprintf("HTTP %d", problem.Status)
	case errors.Is(err, errNotSent), isNetworkError && networkError.Timeout():
		cause = "timeout"
	}
	return report.Failure{Cause: cause, Err: err}
}

// run runs all tasks through all phases, and returns when every operation has finished.
func (g *generator) run(ctx context.Context) error {
	if err := g.waitForStartFile(ctx); err != nil {
		return err
	}
	g.startTime = time.Now()
	if !g.StartAt.IsZero() {
		delay := g.StartAt.Sub(g.startTime)
		if delay < 0 {
			return fmt.Errorf("--start-at passed %v before this generator was ready", -delay.Round(time.Millisecond))
		}
		g.startTime = g.startTime.Add(delay)
		g.sleepUntil(ctx, 0)
	}
	g.recorder.SetStartTime(g.startTime)
	var group sync.WaitGroup
	for _, task := range append(g.tasks, g.measureCPU, g.printProgress) {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
	for _, finish := range g.finishers {
		finish()
	}
	return ctx.Err()
}

// MakeReadyPath returns the file that the generator at generatorIndex creates before it waits for startPath.
func MakeReadyPath(startPath string, generatorIndex int) string {
	return fmt.Sprintf("%s.ready-%d", startPath, generatorIndex)
}

// WaitForFile returns the content of a file once it ends with a newline.
func WaitForFile(ctx context.Context, path string) (string, error) {
	const pollInterval = 50 * time.Millisecond
	for {
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) || bytes.HasSuffix(content, []byte("\n")) {
			return string(bytes.TrimSpace(content)), err
		} else if err := clock.SystemRuntime.Sleep(ctx, pollInterval); err != nil {
			return "", err
		}
	}
}

func (g *generator) waitForStartFile(ctx context.Context) error {
	if g.StartFile == "" {
		return nil
	} else if err := os.WriteFile(g.readyPath, []byte("\n"), 0o600); err != nil {
		return err
	}
	content, err := WaitForFile(ctx, g.StartFile)
	if err == nil {
		g.StartAt, err = time.Parse(time.RFC3339, content)
	}
	return err
}

func (g *generator) measureCPU(ctx context.Context) {
	previous, previousWrites := g.CPU.TakeSample(ctx), g.CPU.TakeWriteCallSample(ctx)
	for second := 1; second <= int(g.recorder.GetDuration().Seconds()); second++ {
		if g.recorder.IsPhaseEnd(second) && g.sleepUntil(ctx, time.Duration(second)*time.Second) {
			current, currentWrites := g.CPU.TakeSample(ctx), g.CPU.TakeWriteCallSample(ctx)
			g.recorder.SetCPUSeconds(second, client.GetIncrease(previous, current))
			g.recorder.SetWriteCallCount(second, client.GetIncrease(previousWrites, currentWrites))
			previous, previousWrites = current, currentWrites
		}
	}
}

func (g *generator) printProgress(ctx context.Context) {
	const completionDelay = 250 * time.Millisecond
	for second := range int(g.recorder.GetDuration().Seconds()) {
		if g.sleepUntil(ctx, time.Duration(second+1)*time.Second+completionDelay) {
			fmt.Fprintln(g.Progress, g.recorder.DescribeSecond(second))
		}
	}
}
