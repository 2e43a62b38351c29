package admission

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// An app's page is several statements, and is worthless if one of them fails. A bucket that admitted a statement
// whenever it held a token would spread its refusals over all pages, and complete none. So an empty bucket first delays
// new work, and then refuses all of it until it has saved enough to admit all of it for a while. Work that has begun runs
// into debt instead. See journal/budgets.md.
//
// Amounts of tokens are given as the time in which the budget's rate refills them.
const (
	// New work waits for up to maxPacingDelay, at most maxPacedCount at a time, and only during the first
	// maxPacingDuration of a shortage.
	maxPacingDelay    = 250 * time.Millisecond
	maxPacedCount     = 4
	maxPacingDuration = time.Second
	// reopeningCredit is what a bucket saves before it admits new work again, unless the burst is less.
	reopeningCredit = 2 * time.Second
	// graceDebt is the debt that does not affect begun work at all.
	graceDebt = time.Second
	// maxOverdraft is the debt at which begun work is refused, unless the burst is less. A statement that fits in the burst may
	// also owe all of its own cost, which was unknown when a hint told its client to retry.
	maxOverdraft = 30 * time.Second
	// maxDebt bounds the debt that is repaid, unless the burst is more.
	maxDebt = time.Minute
)

// MaxRefusalCost is the most that a query node spends on a statement that is refused at its start, which is free.
const MaxRefusalCost = 40 * RequestUnit

// Stage is how far the work that asks for admission has got.
type Stage uint8

// The stages.
const (
	// StageRunning is a statement that has been admitted.
	StageRunning Stage = iota
	// StageNew is the first statement of a transaction.
	StageNew
	// StageNextStatement is the start of a later statement.
	StageNextStatement
	// StageCommit is the end of a transaction whose statements have been admitted. It is never delayed or refused.
	StageCommit
	// StageLongCommit is a COMMIT whose deferred triggers and replays have used up their allowance. It waits out its
	// refusals, unless it is too large.
	StageLongCommit
)

// Verdict is the result of Bucket.Admit.
type Verdict struct {
	// Delay is the time after which the work starts or, if IsRefused is set, may be retried.
	Delay     time.Duration
	IsRefused bool
	// IsTooLarge is set if no delay makes the work at StageLongCommit fit.
	IsTooLarge bool
}

// Bucket is a token bucket that is charged after the work is done. The zero value is full. It is not safe for concurrent
// use.
type Bucket struct {
	// Deficit is the distance from a full bucket. Above the burst, the tenant is in debt.
	Deficit    Cost
	refilledAt time.Duration

	// refusingUntil is when new work is admitted again.
	refusingUntil time.Duration
	// pacedUntil holds the ends of the delays of new work, and shortageStart is the start of the current series of them.
	pacedUntil    [maxPacedCount]time.Duration
	shortageStart time.Duration
}

// RestoreBucket returns a bucket with the given deficit at now.
func RestoreBucket(deficit Cost, now time.Duration) Bucket {
	return Bucket{Deficit: deficit, refilledAt: now}
}

// The conversions use floating point, because a budget's limits may be as large as math.MaxInt64.

func (b Budget) getRate() float64 { return float64(max(1, b.RUPerSecond)) * float64(RequestUnit) }

func (b Budget) getBurst() float64 { return float64(b.BurstRU) * float64(RequestUnit) }

// getRefillTime returns the time in which the rate refills cost, up to a year.
func (b Budget) getRefillTime(cost float64) time.Duration {
	return time.Duration(min(max(0, cost)/b.getRate(), 365*24*3600) * float64(time.Second))
}

// Charge refills the bucket until now and takes cost from it.
func (b *Bucket) Charge(budget Budget, cost Cost, now time.Duration) {
	deficit := max(0, float64(b.Deficit)-budget.getRate()*(now-b.refilledAt).Seconds()) + float64(cost)
	b.Deficit, b.refilledAt = Cost(min(deficit, budget.getBurst()+max(budget.getBurst(), budget.getRate()*maxDebt.Seconds()))), now
}

// ChangeBudget keeps the tokens that fit in the new burst, adds those of a larger one, and cancels any debt.
func (b *Bucket) ChangeBudget(previous, next Budget, now time.Duration) {
	b.Charge(previous, 0, now)
	deficit := min(float64(b.Deficit), previous.getBurst()) - max(0, previous.getBurst()-next.getBurst())
	*b = RestoreBucket(Cost(max(0, deficit)), now)
}

// Admit decides on work at a stage, whose statement has cost statementCost so far.
func (b *Bucket) Admit(budget Budget, stage Stage, statementCost Cost, now time.Duration) Verdict {
	b.Charge(budget, 0, now)
	debt, burst := budget.getRefillTime(float64(b.Deficit)-budget.getBurst()), budget.getRefillTime(budget.getBurst())
	switch {
	case stage == StageNew:
		return b.admitNewWork(debt, burst, now)
	case stage == StageCommit, debt <= graceDebt:
		return Verdict{}
	case stage == StageLongCommit:
		delay := max(0, debt-graceDebt-min(burst, maxOverdraft))
		return Verdict{Delay: delay, IsRefused: delay > 0, IsTooLarge: float64(statementCost) > budget.getBurst()}
	case float64(statementCost) > budget.getBurst():
		// No delay makes this statement fit.
		return b.refuseNewWork(debt, burst, now)
	case debt > graceDebt+max(min(burst, maxOverdraft), budget.getRefillTime(float64(statementCost))):
		// The statement's total cost is unknown, so only a full bucket is certain to hold it.
		b.refuseNewWork(debt, burst, now)
		return Verdict{Delay: debt + burst, IsRefused: true}
	case stage == StageNextStatement:
		return Verdict{Delay: min(debt-graceDebt, graceDebt)}
	default:
		return Verdict{}
	}
}

// AdmitsAllWork reports whether Admit would neither delay nor refuse work at any stage.
func (b *Bucket) AdmitsAllWork(budget Budget, now time.Duration) bool {
	b.Charge(budget, 0, now)
	return float64(b.Deficit) <= budget.getBurst() && now >= b.refusingUntil
}

func (b *Bucket) admitNewWork(debt, burst, now time.Duration) Verdict {
	switch {
	case now < b.refusingUntil && now+debt < b.refusingUntil:
		return Verdict{Delay: b.refusingUntil - now, IsRefused: true}
	case debt == 0:
		return Verdict{}
	}
	if lastEnd := slices.Max(b.pacedUntil[:]); lastEnd == 0 || now-lastEnd > maxPacingDuration {
		b.shortageStart = now
	}
	freeIndex := slices.IndexFunc(b.pacedUntil[:], func(end time.Duration) bool { return end <= now })
	if debt > maxPacingDelay || freeIndex < 0 || now < b.refusingUntil || now-b.shortageStart > maxPacingDuration {
		return b.refuseNewWork(debt, burst, now)
	}
	b.pacedUntil[freeIndex] = now + debt
	return Verdict{Delay: debt}
}

func (b *Bucket) refuseNewWork(debt, burst, now time.Duration) Verdict {
	b.refusingUntil = max(b.refusingUntil, now+debt+min(burst, reopeningCredit))
	return Verdict{Delay: b.refusingUntil - now, IsRefused: true}
}

// NewThrottleError returns the error for an exhausted budget.
func NewThrottleError(resource string, retryDelay time.Duration) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.ConfigurationLimitExceeded, "database is over its %s budget", resource).
		WithHint("retry after %d ms", (retryDelay + time.Millisecond - 1).Milliseconds())
}
