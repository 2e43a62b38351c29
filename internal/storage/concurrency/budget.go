package concurrency

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// throttleListingDuration is how long a database is listed as throttled after a refusal.
const throttleListingDuration = 10 * time.Second

// applyBudgetLocked admits, delays or refuses a request, and charges the work that it reports. Only home has the bucket.
func (a *attempt) applyBudgetLocked() error {
	request := &a.request
	// Requests for another incarnation are the operator's, or reclaim a deleted database.
	a.isCharged = a.header != nil && a.header.Incarnation == request.Incarnation && !a.hasFlag(message.FlagOperator)
	if a.header != nil {
		a.response.StorageBytes, a.response.MaxStorageSize = a.view.usage.StorageBytes, a.header.Budget.MaxStorageSize
		a.response.IsOverWriteVolume = a.isCharged && a.view.usage.volume.GetDelay(a.header.Budget, a.now) > 0 || a.lacksDiskSpaceLocked(1)
	}
	var verdict admission.Verdict
	needsAdmission := !a.isAdmitted && a.hasTrait(isThrottled)
	if needsAdmission && !a.isPaced && a.hasQueuedTooLong() {
		return message.StatusOverloaded
	}
	if a.isCharged {
		a.tenant.bucket.MarkExpensive(a.tenant.bucketBudget, request.ExpensiveCost, a.now)
		if needsAdmission && !a.isPaced {
			verdict = a.tenant.bucket.Admit(a.tenant.bucketBudget, request.Stage, request.StatementCost, a.now)
		}
		// A statement that is refused at its start adds no debt, or a client that keeps retrying would never be served.
		// The cost that arrives with an expensive one is not that of a start.
		if !verdict.IsRefused || request.StatementCost >= admission.MinExpensiveCost || request.Cost > admission.MaxRefusalCost {
			a.view.chargeLocked(request.Cost, a.now)
		}
		a.tenant.unstoredUsage.ThrottledRequestCount += request.RefusedCount
		request.Cost, request.ExpensiveCost, request.RefusedCount = 0, 0, 0
		a.response.BudgetLevel = a.tenant.bucket.GetLevel(a.tenant.bucketBudget, a.now)
		a.tenant.share.SetAutoscaled(a.response.BudgetLevel&admission.LevelAutoscaled != 0)
	}
	switch {
	case verdict.IsTooLarge:
		return message.StatusTooLarge
	case verdict.IsRefused:
		a.recordRefusalLocked(kv.ResourceRequestUnits)
		a.getDetails().RetryDelay = verdict.Delay
		return message.StatusThrottled
	case verdict.Delay > 0:
		a.isPaced = true
		a.server.config.Clock.AfterFunc(verdict.Delay, a.run)
		return errHandedOver
	case needsAdmission:
		a.isAdmitted = true
		a.reader.Cost += admission.ReadRequestCost
		if size := a.memorySize - operationSize; size > smallRequestSize && !a.hasTrait(isWrite) {
			a.reader.Cost += admission.RequestByteCost * admission.Cost(size)
		}
	}
	return nil
}

// charge accounts for storage work. Away from home, the coordinator passes it on to the bucket. It does not touch the
// operation, which may have been handed over.
func (a *attempt) charge(cost admission.Cost) {
	cost, a.reader.WarmUpCost = max(0, cost-a.reader.WarmUpCost), 0
	a.response.Cost += cost
	if a.isCharged && cost > 0 {
		a.view.tenant.mutex.Lock()
		a.view.chargeLocked(cost, a.now)
		a.view.tenant.mutex.Unlock()
	}
}

func (a *attempt) recordRefusalLocked(resource kv.Resource) {
	a.tenant.unstoredUsage.ThrottledRequestCount++
	a.server.throttles.add(kv.Throttle{Database: keys.GetDatabaseName(a.tenant.prefix), Resource: resource}, a.now)
}

// throttleList holds the time of the last refusal of each recently throttled database.
type throttleList struct {
	mutex     sync.Mutex
	refusedAt map[kv.Throttle]time.Duration
}

func (l *throttleList) add(throttle kv.Throttle, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refusedAt == nil {
		l.refusedAt = map[kv.Throttle]time.Duration{}
	}
	l.refusedAt[throttle] = now
}

func (l *throttleList) removeExpired(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.refusedAt, func(_ kv.Throttle, refusedAt time.Duration) bool { return now-refusedAt > throttleListingDuration })
}

// ListThrottles returns the databases that this node has refused lately, most recent first.
func (s *Server) ListThrottles() []kv.Throttle {
	list := &s.throttles
	list.removeExpired(s.config.Clock.Now())
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(list.refusedAt), func(left, right kv.Throttle) int {
		return cmp.Compare(list.refusedAt[right], list.refusedAt[left])
	})
}
