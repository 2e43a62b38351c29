package admission

import (
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// minRetryDelay keeps a throttled tenant from being admitted for a few microseconds of work at a time.
const minRetryDelay = 20 * time.Millisecond

// Bucket is a token bucket that is charged after the work is done, so a request that costs more than the refill rate
// is never refused to a tenant under its budget. The zero value is full. It is not safe for concurrent use.
type Bucket struct {
	// Deficit is the distance from a full bucket. Above the burst, the tenant is in debt.
	Deficit    Cost
	refilledAt time.Duration
}

// MaxDebtDuration bounds debt to this much refill time.
const MaxDebtDuration = time.Minute

// RestoreBucket returns a bucket with the given deficit at now.
func RestoreBucket(deficit Cost, now time.Duration) Bucket {
	return Bucket{Deficit: deficit, refilledAt: now}
}

// Charge refills the bucket until now and takes cost from it.
func (b *Bucket) Charge(budget Budget, cost Cost, now time.Duration) {
	rate := float64(budget.RUPerSecond) * float64(RequestUnit)
	deficit := max(0, float64(b.Deficit)-rate*(now-b.refilledAt).Seconds()) + float64(cost)
	b.Deficit = Cost(min(deficit, float64(budget.BurstRU)*float64(RequestUnit)+rate*MaxDebtDuration.Seconds()))
	b.refilledAt = now
}

// GetRetryDelay returns zero if the bucket held tokens at the last Charge, and otherwise the time until it will.
func (b *Bucket) GetRetryDelay(budget Budget) time.Duration {
	debt := b.Deficit.ToRequestUnits() - float64(budget.BurstRU)
	if debt <= 0 {
		return 0
	}
	return minRetryDelay + time.Duration(debt/float64(max(1, budget.RUPerSecond))*float64(time.Second))
}

// NewThrottleError returns the error for an exhausted budget.
func NewThrottleError(resource string, retryDelay time.Duration) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.ConfigurationLimitExceeded, "database is over its %s budget", resource).
		WithHint("retry after %d ms", (retryDelay + time.Millisecond - 1).Milliseconds())
}
