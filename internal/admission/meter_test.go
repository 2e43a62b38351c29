package admission

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type failingReporter struct{ err error }

func (r failingReporter) ReportCost(context.Context) error { return r.err }

// startTestMeter returns a meter for which the clock's time is CPU time.
func startTestMeter(ctx context.Context) (*Meter, *manualClock) {
	source := new(manualClock)
	meter := NewMeter(NewScheduler(source, 1), new(Share), NewMemoryAccount(nil, 1<<20))
	meter.Start(ctx)
	return meter, source
}

// measureCost returns the cost of a million steps that each take stepTime.
func measureCost(t *testing.T, stepTime time.Duration) Cost {
	meter, source := startTestMeter(t.Context())
	for range 1_000_000 {
		source.now += stepTime
		require.NoError(t, meter.Step(1))
	}
	meter.Stop()
	return meter.GetTotalCost()
}

func TestCostFollowsStepsWithinBoundsOfCPUTime(t *testing.T) {
	const stepTime = time.Duration(stepCost)
	require.Equal(t, measureCost(t, stepTime*3/4), measureCost(t, stepTime*11/10), "the processor's speed does not matter")
	require.InEpsilon(t, float64(1e6*40*stepTime*minChargePercent/100), float64(measureCost(t, 40*stepTime)), 0.01)
	require.InEpsilon(t, float64(1e6*stepTime/10*maxChargePercent/100+toleratedOvercharge), float64(measureCost(t, stepTime/10)), 0.01)
}

func TestUnexplainedTimeIsMeasuredFromThenOn(t *testing.T) {
	meter, source := startTestMeter(t.Context())
	source.now += time.Second
	meter.Stop()
	require.Less(t, meter.GetTotalCost(), RequestUnit, "the thread may have been descheduled")

	meter.Start(t.Context())
	source.now += time.Second
	meter.Pause()
	source.now += time.Hour
	meter.Resume()
	meter.Stop()
	require.InEpsilon(t, float64(time.Second*minChargePercent/100), float64(meter.GetTotalCost()), 0.01)
}

func TestLargeValueTakesSlotAtOnce(t *testing.T) {
	meter, _ := startTestMeter(t.Context())
	require.NoError(t, meter.StepValue(1, largeValueSize-1))
	require.False(t, meter.hasSlot)
	require.NoError(t, meter.StepValue(1, largeValueSize))
	require.True(t, meter.hasSlot)
}

func TestStepFailsWhenThrottledOrCanceled(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	meter, _ := startTestMeter(ctx)
	throttled, canceled := errors.New("throttled"), errors.New("canceled")
	require.NoError(t, meter.Step(int(maxCredit/time.Duration(stepCost))))
	require.Zero(t, meter.scheduler.freeSlotCount, "announced work takes a slot first")
	meter.SetReporter(failingReporter{throttled})
	meter.Charge(ReportThreshold)
	require.Equal(t, throttled, meter.Step(int(TimeSlice/time.Duration(stepCost))))
	cancel(canceled)
	require.Equal(t, canceled, meter.Step(stepsPerCheck))
	meter.Stop()
	require.Equal(t, 1, meter.scheduler.freeSlotCount)
}

func TestLargeValuesAreReservedUntilTheStatementEnds(t *testing.T) {
	const valueSize = 6 << 20
	node := NewMemoryAccount(nil, 1<<30)
	scheduler, tenant := NewScheduler(new(manualClock), 8), NewMemoryAccount(node, 10<<20)
	first, second := NewMeter(scheduler, new(Share), tenant), NewMeter(scheduler, new(Share), tenant)
	first.Start(t.Context())
	second.Start(t.Context())
	require.NoError(t, first.StepValue(1, valueSize))
	require.NoError(t, first.StepValue(1, valueSize), "successive values share the reservation")
	require.ErrorContains(t, second.StepValue(1, valueSize), "53200")
	first.Stop()
	require.NoError(t, second.StepValue(1, valueSize))
	require.NoError(t, second.Grow(valueSize), "a value that gets an owner counts once")
	second.Shrink(valueSize)
	second.Stop()
	require.Zero(t, node.GetUsed())
}

func TestOnlyLoopsPayForTheirWaits(t *testing.T) {
	meter, _ := startTestMeter(t.Context())
	require.NoError(t, meter.StepStatement())
	measureCommits := func(count int) Cost {
		startCost := meter.GetTotalCost()
		for range count {
			meter.ChargeWait()
			meter.ChargeReplication()
		}
		return meter.GetTotalCost() - startCost
	}
	require.Zero(t, measureCommits(freeWaitCount))
	require.Equal(t, waitCost+replicationCost, measureCommits(1))
	require.Equal(t, loopWaitCost+replicationCost, measureCommits(1))
	require.NoError(t, meter.StepStatement())
	require.Zero(t, measureCommits(freeWaitCount))
	meter.waits.total = maxOrdinaryWaitCount
	require.Equal(t, loopWaitCost+replicationCost, measureCommits(1))
	meter.ReplicaCount = 6
	require.Equal(t, loopWaitCost+2*replicationCost, measureCommits(1))
}

func TestLongStatementPaysForTheCollectionOfItsTenantsMemory(t *testing.T) {
	measure := func(heldSize int64, duration time.Duration) Cost {
		meter, _ := startTestMeter(t.Context())
		meter.memory.used.Store(heldSize)
		meter.cpu.modelledCost, meter.cpu.usedTime = Cost(duration), duration
		return meter.takeCharge()
	}
	require.Equal(t, Cost(time.Millisecond), measure(1<<30, time.Millisecond))
	require.Equal(t, Cost(time.Second), measure(0, time.Second))
	require.Equal(t, Cost(1500*time.Millisecond), measure(1<<30, time.Second))
}

func TestLargeInputIsChargedAndWaitsForASlot(t *testing.T) {
	holder, _ := startTestMeter(t.Context())
	require.NoError(t, holder.StepValue(1, largeValueSize))
	receiver, isPaced := NewMeter(holder.scheduler, new(Share), nil), make(chan struct{})
	go func() {
		receiver.PaceInput(1000)
		close(isPaced)
	}()
	require.Eventually(t, receiver.share.isWaitingForSlot.Load, time.Minute, time.Millisecond)
	holder.Stop()
	<-isPaced
	require.Equal(t, Cost(1000*inputByteTime), receiver.GetTotalCost())
}

func TestRareSlowRunsAreWaivedAndFrequentOnesCharged(t *testing.T) {
	const statementCount, slowTime = 1000, 2 * time.Millisecond
	measure := func(period int) Cost {
		meter, source := startTestMeter(t.Context())
		for index := 1; index <= statementCount; index++ {
			if index%period == 0 {
				source.now += slowTime
			}
			meter.Start(t.Context())
		}
		return meter.GetTotalCost()
	}
	require.Equal(t, measure(2*statementCount), measure(50))
	require.Greater(t, measure(1), Cost(statementCount*slowTime*3/4))
}
