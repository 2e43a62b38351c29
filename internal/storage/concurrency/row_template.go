package concurrency

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// tryCheckRow is checkConditions for the row of an allocated sequence value, under the database's latch. It never waits, because
// another attempt would allocate another value. If it reports false, the coordinator sends a message.CheckConditions.
func (a *attempt) tryCheckRow(row *message.RowTemplate) bool {
	if !a.hasLocker() || !a.bounds.ContainsSpan(keys.RelativeSpan) || !a.tryLockRow(row) {
		return false
	}
	a.records = append(a.records[:0], make([]mvcc.Record, len(row.Conditions))...)
	return a.checkThreshold() == nil && a.loadRecords(row.Conditions) == nil
}

// tryLockRow also reports false if a proposed command can change whether a condition of row holds.
func (a *attempt) tryLockRow(row *message.RowTemplate) bool {
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	return !slices.ContainsFunc(row.Locks, func(lock message.Lock) bool { return a.tenant.locks.IsBlocked(a.request.TxnID, &lock, false) }) &&
		!slices.ContainsFunc(row.Locks, func(lock message.Lock) bool { return !a.tryAcquireLocked(lock) }) &&
		!slices.ContainsFunc(row.Conditions, func(condition message.Mutation) bool {
			pending := a.view.findPendingLocked(condition.Key)
			return pending != nil && !pending.satisfiesRequirement(&condition)
		})
}

// satisfiesRequirement reports whether mutation only requires a key that p stores.
func (p *proposal) satisfiesRequirement(mutation *message.Mutation) bool {
	return !mutation.IsWrite && mutation.Condition == message.ConditionExists && p.isOnePhase && p.findWrite(keys.Span{Start: mutation.Key}).Value != nil
}
