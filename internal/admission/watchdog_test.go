package admission

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission/thread"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var getTestInterrupter = sync.OnceValues(func() (*thread.Interrupter, error) {
	return thread.NewInterrupter(func(name string) thread.Class {
		if strings.Contains(name, "admission.unmetered") {
			return thread.Disposable
		}
		return thread.Protected
	})
})

var errOverBudget, errClientGone = errors.New("over budget"), errors.New("client gone")

type testOwner struct {
	cancel         context.CancelCauseFunc
	budget         Cost
	isDisconnected atomic.Bool
}

func (o *testOwner) CheckClient() {
	if o.isDisconnected.Load() {
		o.cancel(errClientGone)
	}
}

func (o *testOwner) ReportStalledCost(_ context.Context, _, statementCost Cost) error {
	if statementCost > o.budget {
		return errOverBudget
	}
	return nil
}

func (*testOwner) GetDatabaseName() string { return "test" }

func startWatchedMeter(t *testing.T, budget time.Duration) (*Meter, *testOwner) {
	ctx, cancel := context.WithCancelCause(t.Context())
	owner := &testOwner{cancel: cancel, budget: Cost(budget)}
	return startMeterWithOwner(ctx, t, owner), owner
}

func startMeterWithOwner(ctx context.Context, t *testing.T, owner Owner) *Meter {
	interrupter, err := getTestInterrupter()
	require.NoError(t, err)
	scheduler, memory := NewProcessScheduler(), NewMemoryAccount(nil, 64<<20)
	meter := NewMeter(scheduler, new(Share), NewMemoryAccount(memory, 16<<20))
	meter.SetWatchdog(NewWatchdog(WatchdogConfig{
		Scheduler: scheduler, Memory: memory, Interrupter: interrupter, CountInterrupt: func() {}, Logger: slog.New(slog.DiscardHandler),
	}), owner)
	meter.Start(ctx)
	t.Cleanup(meter.Stop)
	return meter
}

func unmeteredLoop() error {
	for counts := [64]int{}; ; counts[counts[0]%64]++ {
		counts[0]++
	}
}

func unmeteredGrowth() error {
	var chunks [][]byte
	for len(chunks) < 1<<10 {
		chunk := make([]byte, 1<<20)
		for index := range chunk {
			chunk[index] = byte(index)
		}
		chunks = append(chunks, chunk)
	}
	return nil
}

func TestUnmeteredLoopIsChargedAndThrottled(t *testing.T) {
	const budget = 200 * time.Millisecond
	meter, _ := startWatchedMeter(t, budget)
	startTime := thread.GetCurrent().GetCPUTime()
	require.Equal(t, errOverBudget, meter.RunInterruptible(unmeteredLoop))
	require.Greater(t, meter.GetTotalCost(), Cost(budget))
	require.Less(t, meter.GetTotalCost(), Cost(thread.GetCurrent().GetCPUTime()-startTime))

	meter.Start(t.Context())
	require.NoError(t, meter.Step(stepsPerCheck), "the failure belongs to one statement")
}

// gatedOwner refuses each stall. isReported is set by the first report, which waits until replyGate is closed.
type gatedOwner struct {
	testOwner
	isReported atomic.Bool
	replyGate  chan struct{}
}

func (o *gatedOwner) ReportStalledCost(context.Context, Cost, Cost) error {
	o.isReported.Store(true)
	<-o.replyGate
	return errOverBudget
}

func TestRefusalOfAStallEndsWithTheCommitOfARoutine(t *testing.T) {
	for name, isReplyLate := range map[string]bool{"reply during the commit": false, "reply after the commit": true} {
		t.Run(name, func(t *testing.T) {
			owner := &gatedOwner{replyGate: make(chan struct{})}
			meter := startMeterWithOwner(t.Context(), t, owner)
			for !owner.isReported.Load() {
				continue // The stall.
			}
			meter.Pause()
			if isReplyLate {
				meter.DeferAdmission()
			}
			close(owner.replyGate)
			for meter.watch.isReporting.Load() {
				runtime.Gosched()
			}
			if !isReplyLate {
				require.Equal(t, errOverBudget, meter.Step(stepsPerCheck))
				meter.DeferAdmission()
			}
			require.NoError(t, meter.Step(stepsPerCheck))
			meter.Resume()
			require.Equal(t, errOverBudget, meter.RunInterruptible(unmeteredLoop), "a later stall is refused")
		})
	}
}

func TestShortStallAfterTheCommitOfARoutineIsNotRefused(t *testing.T) {
	meter, _ := startWatchedMeter(t, 0)
	meter.Pause()
	meter.DeferAdmission()
	meter.Resume()
	current := thread.GetCurrent()
	for startTime := current.GetCPUTime(); current.GetCPUTime()-startTime < 40*time.Millisecond; {
		continue // As in an assist of the garbage collector.
	}
	require.NoError(t, meter.Step(stepsPerCheck))
	require.False(t, meter.isReportDue())
	require.Equal(t, errOverBudget, meter.RunInterruptible(unmeteredLoop))
}

func TestUnmeteredLoopEndsWithItsClient(t *testing.T) {
	meter, owner := startWatchedMeter(t, time.Hour)
	owner.isDisconnected.Store(true)
	require.Equal(t, errClientGone, meter.RunInterruptible(unmeteredLoop))
}

func TestUnaccountedGrowthEndsStatement(t *testing.T) {
	runtime.GC()
	meter, _ := startWatchedMeter(t, time.Hour)
	require.True(t, sqlstate.HasCode(meter.RunInterruptible(unmeteredGrowth), sqlstate.OutOfMemory))
}

func TestBlockedThreadIsNotCharged(t *testing.T) {
	meter, _ := startWatchedMeter(t, time.Hour)
	for range 3 {
		time.Sleep(100 * time.Millisecond)
		require.Less(t, meter.GetTotalCost(), Cost(20*time.Millisecond))
	}
}

func TestOtherPanicsPassThrough(t *testing.T) {
	meter, _ := startWatchedMeter(t, time.Hour)
	require.PanicsWithValue(t, "defect", func() { _ = meter.RunInterruptible(func() error { panic("defect") }) })
}
