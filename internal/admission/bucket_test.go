package admission

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatePages offers pages of sequential statements at overloadFactor times what the budget pays for, from an empty
// bucket. It returns the cost of the complete pages and of all statements, as fractions of the budget.
func simulatePages(budget Budget, statementCount int, statementCost Cost, latency time.Duration, overloadFactor float64) (completed, consumed float64) {
	const duration = 2 * time.Minute
	type event struct {
		time             time.Duration
		doneCount        int
		isAfterAdmission bool
	}
	var events []event
	schedule := func(added event) {
		index, _ := slices.BinarySearchFunc(events, added, func(left, right event) int { return cmp.Compare(left.time, right.time) })
		events = slices.Insert(events, index, added)
	}
	random, pageCost := rand.New(rand.NewPCG(1, 2)), float64(statementCost)*float64(statementCount)
	bucket, meanInterval := RestoreBucket(Cost(budget.getBurst()), 0), float64(budget.getRefillTime(pageCost))/overloadFactor
	for schedule(event{}); events[0].time < duration; {
		next := events[0]
		events = events[1:]
		if next.isAfterAdmission {
			bucket.Charge(budget, statementCost, next.time)
			consumed += float64(statementCost)
			if next.doneCount+1 == statementCount {
				completed += pageCost
			} else {
				schedule(event{time: next.time + latency, doneCount: next.doneCount + 1})
			}
			continue
		}
		if next.doneCount == 0 {
			schedule(event{time: next.time + time.Duration(random.ExpFloat64()*meanInterval)})
		}
		if verdict := bucket.Admit(budget, StageNew, 0, next.time); !verdict.IsRefused {
			schedule(event{time: next.time + verdict.Delay, doneCount: next.doneCount, isAfterAdmission: true})
		}
	}
	available := budget.getRate() * duration.Seconds()
	return completed / available, consumed / available
}

func TestOverloadedAppGetsMostOfItsBudgetInCompletePages(t *testing.T) {
	for _, budget := range []Budget{DefaultBudget, {RUPerSecond: 1000, BurstRU: 1000}, {RUPerSecond: 100, BurstRU: 200}, {RUPerSecond: 10_000, BurstRU: 30_000}} {
		for _, statementCost := range []Cost{2 * RequestUnit, Cost(budget.getRate() / 50)} {
			for _, latency := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
				completed, consumed := simulatePages(budget, 3, statementCost, latency, 3)
				scenario := fmt.Sprintf("%+v, statements of %.0f RU and %s", budget, statementCost.ToRequestUnits(), latency)
				t.Logf("%s: %.2f", scenario, completed)
				require.Greater(t, completed, 0.8, scenario)
				require.Less(t, consumed, 1.02, scenario)
			}
		}
	}
}

// runStatement executes a statement that reports its cost as a meter does, and returns the verdict that ends it.
func runStatement(bucket *Bucket, budget Budget, totalCost Cost, now *time.Duration) (verdict Verdict, cost Cost) {
	for stage := StageNew; cost < totalCost; stage, cost = StageRunning, cost+ReportThreshold {
		if verdict = bucket.Admit(budget, stage, cost, *now); verdict.IsRefused {
			return verdict, cost
		}
		*now += verdict.Delay + time.Duration(ReportThreshold)
		bucket.Charge(budget, ReportThreshold, *now)
	}
	return Verdict{}, cost
}

func TestRetryAfterTheHintSucceeds(t *testing.T) {
	for _, requestUnits := range []Cost{200, 5000, 30_000, 70_000, 99_000} {
		var bucket Bucket
		var now time.Duration
		var completedCost Cost
		for wasRefused := false; now < time.Hour; {
			verdict, cost := runStatement(&bucket, DefaultBudget, requestUnits*RequestUnit, &now)
			require.False(t, wasRefused && verdict.IsRefused, "a statement of %d RU is refused again at %s", requestUnits, now)
			wasRefused, now, completedCost = verdict.IsRefused, now+verdict.Delay, completedCost+cost
		}
		require.InEpsilon(t, 100_000+now.Seconds()*1000, completedCost.ToRequestUnits(), 0.02)
	}
}

func TestStatementThatOthersLeaveNoOverdraftIsToldToWaitForAFullBucket(t *testing.T) {
	bucket := RestoreBucket(140_000*RequestUnit, 0)
	require.Equal(t, Verdict{Delay: 140 * time.Second, IsRefused: true}, bucket.Admit(DefaultBudget, StageRunning, 10_000*RequestUnit, 0))
}

func TestRepeatedRunawayIsHeldToTheBudget(t *testing.T) {
	var bucket Bucket
	var now time.Duration
	var consumed Cost
	for now < 10*time.Minute {
		_, cost := runStatement(&bucket, DefaultBudget, 1e9*RequestUnit, &now)
		delay := bucket.Admit(DefaultBudget, StageNew, 0, now).Delay
		require.LessOrEqual(t, delay, 100*time.Second+reopeningCredit, "a refusal outlasts the repayment of one burst")
		now, consumed = now+delay, consumed+cost
	}
	require.InEpsilon(t, 100_000+now.Seconds()*1000, consumed.ToRequestUnits(), 0.02)
}

func TestShortShortageIsPacedAndALongOneRefused(t *testing.T) {
	bucket, now := RestoreBucket(100_000*RequestUnit, time.Minute), time.Minute
	for verdict := (Verdict{}); !verdict.IsRefused; verdict = bucket.Admit(DefaultBudget, StageNew, 0, now) {
		now += verdict.Delay
		bucket.Charge(DefaultBudget, 10*RequestUnit, now)
	}
	require.InDelta(t, maxPacingDuration.Seconds(), (now - time.Minute).Seconds(), 0.02)
}

func TestChangedBudgetHasNoDebt(t *testing.T) {
	large := Budget{RUPerSecond: 1e6, BurstRU: 1e8}
	for _, cost := range []Cost{1e6, 1e8, 1e9} {
		var bucket Bucket
		bucket.Charge(large, cost*RequestUnit, 0)
		bucket.ChangeBudget(large, DefaultBudget, 0)
		require.Zero(t, bucket.Admit(DefaultBudget, StageNew, 0, 0))
	}
}

func TestBucketBoundsDebt(t *testing.T) {
	budget := Budget{RUPerSecond: 10, BurstRU: 10}
	var bucket Bucket
	bucket.Charge(budget, 1e9*RequestUnit, 0)
	require.Equal(t, Verdict{Delay: maxDebt + time.Second, IsRefused: true}, bucket.Admit(budget, StageNew, 0, 0))
	require.Zero(t, bucket.Admit(budget, StageCommit, 0, 0))
}

func TestLongCommitWaitsUnlessItExceedsTheBurst(t *testing.T) {
	budget, bucket := Budget{RUPerSecond: 100, BurstRU: 1000}, Bucket{}
	bucket.Charge(budget, 2500*RequestUnit, 0)
	verdict := bucket.Admit(budget, StageLongCommit, 900*RequestUnit, 0)
	require.Equal(t, Verdict{Delay: 4 * time.Second, IsRefused: true}, verdict)
	require.Zero(t, bucket.Admit(budget, StageLongCommit, 900*RequestUnit, verdict.Delay))
	require.True(t, bucket.Admit(budget, StageLongCommit, 1001*RequestUnit, verdict.Delay).IsTooLarge)
}

func TestHintCoversTheFirstExecutionOfAStatementThatFitsInTheBurst(t *testing.T) {
	for _, requestUnits := range []Cost{5000, 40_000, 100_000} {
		for runawayCount := 1; runawayCount <= 3; runawayCount++ {
			var bucket Bucket
			var now time.Duration
			for range runawayCount {
				runStatement(&bucket, DefaultBudget, 1e9*RequestUnit, &now)
				verdict := bucket.Admit(DefaultBudget, StageNew, 0, now)
				require.True(t, verdict.IsRefused)
				now += verdict.Delay
			}
			verdict, _ := runStatement(&bucket, DefaultBudget, requestUnits*RequestUnit, &now)
			require.Zero(t, verdict, "a statement of %d RU after %d runaways", requestUnits, runawayCount)
		}
	}
}
