package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A tenant that has not needed a slot lately may run for maxCredit beyond its first slices without one, which covers
	// compiling an idle database's first query. The credit refills at 1/creditDivisor of a processor.
	maxCredit     = 3 * time.Millisecond
	creditDivisor = 100
)

var (
	tenantCreditLimit = creditLimit{capacity: maxCredit, refillDivisor: creditDivisor}
	// nodeCreditLimit bounds the sum of the tenants' credits per slot, because many can start long work at once.
	nodeCreditLimit = creditLimit{capacity: maxCredit, refillDivisor: 4}
	// inlineCreditLimit bounds a tenant's expensive requests on the goroutines of connections that all tenants share.
	inlineCreditLimit = creditLimit{capacity: 4 * TimeSlice, refillDivisor: 10}
)

// creditLimit describes a token bucket of processor time, which refills at 1/refillDivisor of a processor.
type creditLimit struct {
	capacity      time.Duration
	refillDivisor int64
}

// getRefillNanoseconds returns how long the bucket takes to gain amount.
func (l creditLimit) getRefillNanoseconds(amount time.Duration) int64 {
	return int64(amount) * l.refillDivisor
}

// credit is the state of such a bucket. The zero value is full. Of concurrent charges, all but one may be lost.
type credit struct{ fullAt atomic.Int64 }

// hasSlice reports whether c holds at least TimeSlice.
func (c *credit) hasSlice(limit creditLimit, now time.Duration) bool {
	return c.fullAt.Load()-int64(now) <= limit.getRefillNanoseconds(limit.capacity-TimeSlice)
}

func (c *credit) chargeTime(limit creditLimit, now, elapsed time.Duration) {
	c.fullAt.Store(max(c.fullAt.Load(), int64(now)) + limit.getRefillNanoseconds(elapsed))
}

func (c *credit) setEmpty(limit creditLimit, now time.Duration) {
	c.fullAt.Store(int64(now) + limit.getRefillNanoseconds(limit.capacity))
}

// takeCredit reports whether share may continue without a slot after running for elapsed.
func (s *Scheduler) takeCredit(share *Share, elapsed time.Duration) bool {
	now, slotCount := s.clock.Now(), getSlotCount(s.getProcessorCount())
	if !share.credit.hasSlice(tenantCreditLimit, now) || !s.credit.hasSlice(nodeCreditLimit, now) {
		return false
	}
	share.credit.chargeTime(tenantCreditLimit, now, elapsed)
	s.credit.chargeTime(nodeCreditLimit, now, min(elapsed, maxCredit)/time.Duration(slotCount))
	return true
}

// HasInlineCredit reports whether a request that may be expensive can start without a slot.
func (s *Share) HasInlineCredit(now time.Duration) bool {
	return s.inlineCredit.hasSlice(inlineCreditLimit, now)
}

// ChargeInlineCredit records an expensive request that has run without a slot.
func (s *Share) ChargeInlineCredit(now time.Duration, cost Cost) {
	s.inlineCredit.chargeTime(inlineCreditLimit, now, min(time.Duration(cost), inlineCreditLimit.capacity))
}
