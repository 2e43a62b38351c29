package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
)

// gateTest records the outcomes at a closed gate.
type gateTest struct {
	gate
	now      time.Duration
	outcomes []string
}

func (g *gateTest) addStatements(share *Share, name string, count int) {
	g.isClosed.Store(true)
	for range count {
		meter := &Meter{share: share}
		meter.grant = func() {
			if meter.isShed {
				g.outcomes = append(g.outcomes, "shed "+name)
			} else {
				g.outcomes = append(g.outcomes, name)
			}
		}
		g.enqueue(share, meter, g.now+maxQueueTime)
	}
}

func (g *gateTest) dispatch(count int) []string {
	g.outcomes = nil
	g.dispatchRound(count, g.now)
	return g.outcomes
}

func TestGateSharesCostAndServesLightTenantsFirst(t *testing.T) {
	var g gateTest
	var expensive, cheap, light Share
	g.addStatements(&expensive, "expensive", 1000)
	g.addStatements(&cheap, "cheap", 1000)
	counts := map[string]int{}
	for range 25 {
		name := g.dispatch(1)[0]
		counts[name]++
		if name == "expensive" {
			expensive.gate.endedCost.Add(int64(4 * minGatedCost))
		}
	}
	require.InDelta(t, 5, counts["expensive"], 1)
	for range 5 {
		g.addStatements(&light, "light", 1)
		require.Equal(t, []string{"light"}, g.dispatch(1))
	}
	require.Len(t, g.dispatch(2000), 1975)
	require.True(t, g.isClosed.Load())
	require.Empty(t, g.dispatch(1))
	require.False(t, g.isClosed.Load())
}

func TestGateServesAutoscaledTenantsLast(t *testing.T) {
	var g gateTest
	var viral Share
	viral.SetAutoscaled(true)
	g.addStatements(&viral, "viral", 1000)
	g.addStatements(new(Share), "steady", 1000)
	served := slices.DeleteFunc(g.dispatch(10*(autoscaledWeight+1)), func(name string) bool { return name != "viral" })
	require.InDelta(t, 10, len(served), 1)
}

func TestLaggingTenantsBypassGateOncePerRound(t *testing.T) {
	var g gateTest
	g.addStatements(new(Share), "heavy", 1000)
	g.dispatch(int(2 * maxServiceLag / minGatedCost))
	require.False(t, g.enqueue(new(Share), new(Meter), 0))
	g.addStatements(new(Share), "light", 1)
	require.Equal(t, []string{"light", "heavy"}, g.dispatch(2))
	require.False(t, g.enqueue(new(Share), new(Meter), 0))
}

func TestPauseOfProcessShedsNothing(t *testing.T) {
	const roundCount = int(minBacklogTime / maxQueueTime)
	var g gateTest
	var heavy, light Share
	g.addStatements(&heavy, "heavy", roundCount+3)
	for range roundCount {
		g.now += time.Hour
		require.Equal(t, []string{"heavy"}, g.dispatch(1))
	}
	g.now += time.Hour
	g.addStatements(&light, "light", 1)
	require.Equal(t, slices.Concat([]string{"light"}, slices.Repeat([]string{"shed heavy"}, 3)), g.dispatch(1))
}

func TestGateAsksForProcessorsAndShedsOnlyLastingBacklog(t *testing.T) {
	const startTime, roundTime = time.Hour, 10 * time.Millisecond
	g := gateTest{now: startTime}
	g.addStatements(new(Share), "burst", 1000)
	TakeSaturationFlag()
	for ; !slices.Contains(g.outcomes, "shed burst"); g.now += roundTime {
		require.NotEmpty(t, g.dispatch(1))
	}
	require.True(t, TakeSaturationFlag())
	require.InDelta(t, minBacklogTime, g.now-startTime, float64(2*roundTime))
}

func TestStallShedsOnlyTenantWithLastingBacklog(t *testing.T) {
	const roundTime = time.Millisecond
	g, viral := gateTest{now: time.Hour}, new(Share)
	for range 2 * minBacklogTime / roundTime {
		g.now += roundTime
		g.addStatements(viral, "viral", 2)
		g.dispatch(1)
	}
	require.Contains(t, g.outcomes, "shed viral")
	for range 500 {
		g.addStatements(new(Share), "light", 2)
	}
	g.now += time.Second
	for len(g.dispatch(1)) > 0 {
		require.NotContains(t, g.outcomes, "shed light")
		g.now += roundTime
	}
}

func waitForNewTurn(ctx context.Context, meter *Meter) error {
	meter.Start(ctx)
	defer meter.Stop()
	return meter.WaitForTurn()
}

func TestFullSlotQueueShedsOnlyTenantsThatWaitInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewScheduler(clock.System, 1), time.Now()
		shares := make([]Share, maxTenantsPerSlot+2)
		waiting, other := NewMeter(scheduler, &shares[1], nil), NewMeter(scheduler, new(Share), nil)
		for index := range shares {
			require.NoError(t, waitForNewTurn(t.Context(), waiting))
			scheduler.acquire(&shares[index], func() {})
		}
		require.Equal(t, errOverloaded, waitForNewTurn(t.Context(), waiting))
		require.NoError(t, waitForNewTurn(t.Context(), other))
		require.Equal(t, statementQueueTimeout, time.Since(startTime))
	})
}

func TestCancellationEndsWaitAtGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, share := NewScheduler(clock.System, 1), new(Share)
		scheduler.gate.isClosed.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, waitForNewTurn(ctx, NewMeter(scheduler, share, nil)), context.DeadlineExceeded)
		require.Empty(t, share.gate.waiters)
	})
}

func TestRoundAdmitsFewerExpensiveStatements(t *testing.T) {
	var g gateTest
	var share Share
	g.addStatements(&share, "statement", 100)
	require.Len(t, g.dispatch(admittedPerProcessor), admittedPerProcessor)
	share.AddGatedCost(Cost(time.Second))
	require.Len(t, g.dispatch(admittedPerProcessor), admittedPerProcessor/maxWeight)
}

func TestLaterStatementWaitsAtGateAndIsNeverShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, share := NewScheduler(clock.System, 1), new(Share)
		scheduler.gate.isClosed.Store(true)
		meter, results := NewMeter(scheduler, share, nil), make(chan error, 1)
		go func() {
			meter.Start(t.Context())
			defer meter.Stop()
			results <- meter.WaitForLaterTurn()
		}()
		synctest.Wait()
		scheduler.gate.activeTime += 2 * minBacklogTime
		scheduler.gate.shedLocked(clock.System.Now() + time.Hour)
		synctest.Wait()
		require.Empty(t, results)
		scheduler.gate.dispatchRound(1, clock.System.Now())
		require.NoError(t, <-results)
	})
}

func TestLaterStatementsAlternateWithNewTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, share := NewScheduler(clock.System, 1), new(Share)
		scheduler.gate.isClosed.Store(true)
		const waiterCount = 10
		outcomes := make(chan bool, 2*waiterCount)
		for index := range 2 * waiterCount {
			go func() {
				meter, isLater := NewMeter(scheduler, share, nil), index >= waiterCount
				meter.Start(t.Context())
				defer meter.Stop()
				if isLater && meter.WaitForLaterTurn() == nil || !isLater && meter.WaitForTurn() == nil {
					outcomes <- isLater
				}
			}()
			synctest.Wait()
		}
		for index := range 2 * waiterCount {
			scheduler.gate.dispatchRound(1, clock.System.Now())
			assert.Equal(t, index%2 == 0, <-outcomes, "admission %d", index)
			synctest.Wait()
		}
	})
}
