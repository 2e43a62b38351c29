package admission

import "time"

// AutoscaleWindow is the period of Budget.AutoscaleRUPerDay. It starts with the first work above the base rate.
const AutoscaleWindow = 24 * time.Hour

// BudgetLevel is a set of flags, which is empty under a hard ceiling.
type BudgetLevel uint8

const (
	// LevelElastic means that the database can autoscale.
	LevelElastic BudgetLevel = 1 << iota
	// LevelAutoscaled means that it runs above its base rate.
	LevelAutoscaled
	// LevelOnlyCheap means that new expensive statements would be delayed or refused.
	LevelOnlyCheap
)

// Limiter applies a Budget to one database. The zero value is full. It is not safe for concurrent use. See journal/autoscaling-budgets.md.
type Limiter struct {
	// base has the base rate, and is charged all work. While the database can autoscale, its debt goes to excessCost instead,
	// and the other two buckets decide: ceiling, which has the maximum rate, and expensive, which has the base rate again.
	base, ceiling, expensive Bucket
	// excessCost has accrued since windowStart.
	excessCost  Cost
	windowStart time.Duration
}

// LimiterState is what a Limiter keeps across a change of leader.
type LimiterState struct {
	Deficit, ExpensiveDeficit, ExcessCost Cost
	// WindowAge is zero if ExcessCost is.
	WindowAge time.Duration
}

// GetState returns the state at the last charge.
func (l *Limiter) GetState() LimiterState {
	state := LimiterState{Deficit: l.base.Deficit, ExpensiveDeficit: l.expensive.Deficit, ExcessCost: l.excessCost}
	if l.excessCost > 0 {
		state.WindowAge = l.base.refilledAt - l.windowStart
	}
	return state
}

// MergeState adopts each part of a state of the time storedAt that leaves the database less than l does.
func (l *Limiter) MergeState(budget Budget, state LimiterState, storedAt, now time.Duration) {
	stored := Limiter{
		base: RestoreBucket(state.Deficit, storedAt), expensive: RestoreBucket(state.ExpensiveDeficit, storedAt),
		excessCost: state.ExcessCost, windowStart: storedAt - state.WindowAge,
	}
	stored.Charge(budget, 0, now)
	l.Charge(budget, 0, now)
	if stored.base.Deficit > l.base.Deficit {
		l.base = stored.base
	}
	if stored.expensive.Deficit > l.expensive.Deficit {
		l.expensive = stored.expensive
	}
	if stored.excessCost > l.excessCost {
		l.excessCost, l.windowStart = stored.excessCost, stored.windowStart
	}
}

// getCeiling returns the budget of Limiter.ceiling.
func (b Budget) getCeiling() Budget {
	return Budget{RUPerSecond: b.MaxRUPerSecond, BurstRU: max(b.BurstRU, b.MaxRUPerSecond/2)}
}

func (l *Limiter) canAutoscale(budget Budget) bool {
	return budget.MaxRUPerSecond > budget.RUPerSecond && int64(l.excessCost/RequestUnit) < budget.AutoscaleRUPerDay
}

// Charge refills the buckets until now, and takes the cost of any work.
func (l *Limiter) Charge(budget Budget, cost Cost, now time.Duration) {
	if l.excessCost == 0 || now-l.windowStart >= AutoscaleWindow {
		l.excessCost, l.windowStart = 0, now
	}
	if l.expensive.Deficit > 0 {
		l.expensive.Charge(budget, 0, now)
	}
	if !l.canAutoscale(budget) {
		l.base.Charge(budget, cost, now)
		return
	}
	l.ceiling.Charge(budget.getCeiling(), cost, now)
	l.base.Charge(budget, 0, now)
	excessCost := Cost(max(0, float64(l.base.Deficit+cost)-budget.getBurst()))
	l.base.Deficit, l.excessCost = l.base.Deficit+cost-excessCost, l.excessCost+excessCost
}

// MarkExpensive moves cost, which Charge takes, from the ceiling to the expensive bucket, so that its debt refuses no cheap statement.
// What exceeds that bucket's maximum debt stays, so all work is in one of the two, however it has been classified and admitted.
// One call leaves at most a quarter of the ceiling's burst, because the commit of one backfill can cost any amount.
func (l *Limiter) MarkExpensive(budget Budget, cost Cost, now time.Duration) {
	if cost == 0 || !l.canAutoscale(budget) {
		return
	}
	l.expensive.Charge(budget, 0, now)
	previousDeficit := l.expensive.Deficit
	l.expensive.Charge(budget, cost, now)
	cost = max(l.expensive.Deficit-previousDeficit, Cost(max(0, float64(cost)-budget.getCeiling().getBurst()/4)))
	debt := float64(l.ceiling.Deficit) - budget.getCeiling().getBurst()
	l.ceiling.Deficit = max(0, l.ceiling.Deficit-cost)
	if debt > 0 && debt <= float64(cost) {
		l.ceiling = RestoreBucket(l.ceiling.Deficit, l.ceiling.refilledAt)
	}
}

// Admit is Bucket.Admit.
func (l *Limiter) Admit(budget Budget, stage Stage, statementCost Cost, now time.Duration) Verdict {
	l.Charge(budget, 0, now)
	if !l.canAutoscale(budget) {
		return l.base.Admit(budget, stage, statementCost, now)
	}
	verdict := l.ceiling.Admit(budget.getCeiling(), stage, statementCost, now)
	if statementCost >= MinExpensiveCost {
		other := l.expensive.Admit(budget, stage, statementCost, now)
		return Verdict{Delay: max(verdict.Delay, other.Delay), IsRefused: verdict.IsRefused || other.IsRefused, IsTooLarge: other.IsTooLarge}
	}
	return verdict
}

// AdmitsCheapWork reports whether Admit would neither delay nor refuse a cheap statement at any stage.
func (l *Limiter) AdmitsCheapWork(budget Budget, now time.Duration) bool {
	l.Charge(budget, 0, now)
	if !l.canAutoscale(budget) {
		return l.base.AdmitsAllWork(budget, now)
	}
	return l.ceiling.AdmitsAllWork(budget.getCeiling(), now)
}

// GetLevel follows a charge at now.
func (l *Limiter) GetLevel(budget Budget, now time.Duration) (level BudgetLevel) {
	if !l.canAutoscale(budget) {
		return 0
	}
	level = LevelElastic
	// The tokens that accrue between two requests do not end the level.
	if l.excessCost > 0 && float64(l.base.Deficit) > budget.getBurst()-min(budget.getRate(), budget.getBurst())/10 {
		level |= LevelAutoscaled
	}
	if l.expensive.Deficit > 0 && !l.expensive.AdmitsAllWork(budget, now) {
		level |= LevelOnlyCheap
	}
	return level
}

// ChangeBudget is Bucket.ChangeBudget. The day's excess still counts.
func (l *Limiter) ChangeBudget(previous, next Budget, now time.Duration) {
	l.base.ChangeBudget(previous, next, now)
	l.expensive.ChangeBudget(previous, next, now)
	l.ceiling = Bucket{}
}
