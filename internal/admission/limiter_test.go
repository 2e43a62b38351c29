package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var elasticBudget = Budget{RUPerSecond: 1000, BurstRU: 10_000, MaxRUPerSecond: 20_000, AutoscaleRUPerDay: 10_000_000}

// offerStatements offers one statement of requestUnits every millisecond for 100 s from startTime, and returns the served RU per second.
func offerStatements(limiter *Limiter, budget Budget, requestUnits Cost, startTime time.Duration) (servedRate float64) {
	cost := requestUnits * RequestUnit
	for now := startTime; now < startTime+100*time.Second; now += time.Millisecond {
		if !limiter.Admit(budget, StageNew, cost, now).IsRefused {
			limiter.Charge(budget, cost, now)
			if cost >= MinExpensiveCost {
				limiter.MarkExpensive(budget, cost, now)
			}
			servedRate += float64(requestUnits) / 100
		}
	}
	return servedRate
}

func TestLimiterServesEachKindOfWorkUpToItsLimit(t *testing.T) {
	for name, testCase := range map[string]struct {
		maxRate, dailyLimit int64
		requestUnits        Cost
		expectedRate        float64
	}{
		"cheap":                 {20_000, 1e7, 15, 15_000},
		"above the ceiling":     {20_000, 1e7, 40, 20_000},
		"above the daily limit": {20_000, 200_000, 15, 3100},
		"expensive":             {20_000, 1e7, 300, 1100},
		"no maximum rate":       {0, 1e7, 15, 1100},
		"no daily limit":        {20_000, 0, 15, 1100},
	} {
		budget := Budget{RUPerSecond: 1000, BurstRU: 10_000, MaxRUPerSecond: testCase.maxRate, AutoscaleRUPerDay: testCase.dailyLimit}
		require.InEpsilon(t, testCase.expectedRate, offerStatements(new(Limiter), budget, testCase.requestUnits, 0), 0.03, name)
	}
}

func TestDailyLimitOutlastsLeadersAndBudgetChanges(t *testing.T) {
	budget := elasticBudget
	budget.AutoscaleRUPerDay = 200_000
	var first, second Limiter
	offerStatements(&first, budget, 15, 0)
	second.MergeState(budget, first.GetState(), 5*time.Hour, 6*time.Hour)
	second.ChangeBudget(budget, budget, 6*time.Hour)
	require.InEpsilon(t, 1100, offerStatements(&second, budget, 15, 28*time.Hour), 0.03)
	require.InEpsilon(t, 3100, offerStatements(&second, budget, 15, 29*time.Hour), 0.03)
}

func TestDebtOfABackfillRefusesOnlyExpensiveWork(t *testing.T) {
	var first, second Limiter
	first.Charge(elasticBudget, 400_000*RequestUnit, 0)
	first.MarkExpensive(elasticBudget, 400_000*RequestUnit, 0)
	second.MergeState(elasticBudget, first.GetState(), 0, 0)
	for _, limiter := range []*Limiter{&first, &second} {
		require.Zero(t, limiter.Admit(elasticBudget, StageNew, 0, 0))
		require.True(t, limiter.Admit(elasticBudget, StageNew, MinExpensiveCost, 0).IsRefused)
		require.Equal(t, LevelElastic|LevelAutoscaled|LevelOnlyCheap, limiter.GetLevel(elasticBudget, 0))
	}
}

func TestRunawaysAboveTheMaximumRateSpareCheapWork(t *testing.T) {
	var limiter Limiter
	for _, requestUnits := range []Cost{9000, 3000, 1000, 5000, 200} {
		// Home marks the cost of a report before it charges it.
		limiter.MarkExpensive(elasticBudget, requestUnits*RequestUnit, 0)
		limiter.Charge(elasticBudget, requestUnits*RequestUnit, 0)
		require.Zero(t, limiter.Admit(elasticBudget, StageNew, 0, 0))
	}
}

func TestMaximumRateBoundsExpensiveWorkThatIsAdmittedAsCheap(t *testing.T) {
	const cost, duration = 100 * RequestUnit, 100 * time.Second
	var limiter Limiter
	var servedCost Cost
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		if !limiter.Admit(elasticBudget, StageNew, 0, now).IsRefused {
			limiter.Charge(elasticBudget, cost, now)
			limiter.MarkExpensive(elasticBudget, cost, now)
			servedCost += cost
		}
	}
	require.InEpsilon(t, elasticBudget.MaxRUPerSecond+elasticBudget.RUPerSecond, servedCost.ToRequestUnits()/duration.Seconds(), 0.05)
}
