package concurrency

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// admitLocked applies the header and the budget to a request at home.
func (a *attempt) admitLocked() error {
	request := &a.request
	if err := a.enterLocksLocked(); err != nil {
		return err
	} else if err := a.settleLifecycleLocked(); err != nil {
		return err
	}
	checksHeader := a.isHome && (!a.hasTrait(skipsHeader) || request.Locker != nil)
	if checksHeader && a.view.headerBarrier != nil && !a.ownsHeaderBarrierLocked() && !a.isCostReport() {
		a.granted = a.view.expireRegistrationsLocked(a.now, a.granted)
		if a.view.headerBarrier != nil {
			return a.waitLocked(a.view.headerBarrier, message.WaitTimeout)
		}
	}
	a.appliedVersion = a.view.leader.getAppliedVersion()
	if a.isHome {
		a.header = a.view.header
	}
	if checksHeader || !a.hasTrait(skipsHeader) {
		if err := a.checkIncarnationLocked(); err != nil {
			return err
		}
	}
	if a.hasTrait(isThrottled) && a.isSuspended() {
		return message.StatusSuspended
	}
	if err := a.applyBudgetLocked(); err != nil {
		return err
	}
	if checksHeader {
		if err := a.checkRecoveryVersion(); err != nil {
			return err
		}
	}
	// A span lock is taken first, or DDL that queues behind other DDL would never get it.
	if checksHeader && (request.GetType() != message.TypeAcquire || !a.hasLocker()) {
		if err := a.checkSchemaVersion(); err != nil {
			return err
		}
	}
	if a.isHome && (a.waitsForAccess() && a.tenant.locks.ExcludesReaders() || a.isBehindMigrationLocked()) {
		return message.StatusReadersExcluded
	}
	return a.checkSnapshotLocked()
}

// isBehindMigrationLocked implements message.Read.MigrationSpans.
func (a *attempt) isBehindMigrationLocked() bool {
	read, isRead := a.request.Body.(*message.Read)
	return isRead && slices.ContainsFunc(read.MigrationSpans, func(span keys.Span) bool {
		return !a.tenant.locks.IsEmpty() && a.tenant.locks.IsBlocked(a.request.TxnID, &message.Lock{Span: span, Mode: message.ModeAccess}, true)
	})
}

// waitsForAccess reports whether the request precedes a read that has no lock, and must not pass a table lock.
func (a *attempt) waitsForAccess() bool {
	switch body := a.request.Body.(type) {
	case *message.Read:
		return body.WaitsForAccess || a.isDeclined
	case *message.Acquire:
		return body.AddsWriteLocks && a.isDeclined
	default:
		return false
	}
}

// isCostReport reports whether the request only applies the budget. It does not wait for a change of the header, because
// the commit that makes the change may be its sender.
func (a *attempt) isCostReport() bool {
	return a.request.IsPlainRead() && a.hasFlag(message.FlagSkipConfirm) && a.request.SchemaVersion == 0 && len(a.footprint.reads) == 0
}

func (a *attempt) isSuspended() bool {
	return a.header != nil && a.header.IsSuspended && !a.hasFlag(message.FlagOperator)
}

// checkIncarnationLocked also covers a request that reaches the home range through an outdated range cache.
func (a *attempt) checkIncarnationLocked() error {
	switch header, requested := a.view.header, a.request.Incarnation; {
	case requested == 0 || !a.view.isHome || header != nil && header.Incarnation == requested:
		return nil
	case header != nil && cmp.Or(header.FirstIncarnation, header.Incarnation) <= requested:
		return message.StatusReplaced
	default:
		return message.StatusNotFound
	}
}

func (a *attempt) checkSchemaVersion() error {
	keepsSchema := a.hasFlag(message.FlagKeepsSchema) && !a.hasLocker() && a.request.Snapshot >= a.request.SchemaVersion
	if a.request.SchemaVersion != 0 && a.header.SchemaVersion != a.request.SchemaVersion && !keepsSchema {
		return message.StatusSchemaChanged
	}
	// A catalog that is newer than the snapshot would find the indexes that were built since then empty.
	if a.request.Snapshot != 0 && a.request.Snapshot < a.request.SchemaVersion && (a.request.IsPlainRead() || a.isDeclined) && len(a.footprint.reads) > 0 {
		return message.StatusConflict
	}
	return nil
}
