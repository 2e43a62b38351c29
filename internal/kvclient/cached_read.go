package kvclient

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// DatabaseCache is a query node's read cache of one database. It is safe for concurrent use.
type DatabaseCache interface {
	// Covers reports whether Read is likely to succeed. If not, it may start a load.
	Covers(target CacheTarget) bool
	// CheckFreshness returns a version at or above every commit that was acknowledged before the call. It returns zero unless the
	// cache has that version, and home would admit a plain read at once. Unless rounds is nil, the check waits for the next round.
	CheckFreshness(ctx context.Context, rounds eventloop.Rounds) kv.Version
	// HasUsableCopy and StartEarlyCheck serve kv.EarlyChecker.
	HasUsableCopy() bool
	StartEarlyCheck(rounds eventloop.Rounds) kv.PendingCheck
	// Read answers plain reads as home does, but its Cost lacks that of the request. It returns false if the cache lacks target.
	Read(target CacheTarget, body *message.Read) (_ message.Response, isAnswered bool)
}

// CacheTarget selects the state at Snapshot or, if that is zero, the latest at or above MinVersion. It must have SchemaVersion.
type CacheTarget struct{ Snapshot, MinVersion, SchemaVersion kv.Version }

// CacheSource connects a DatabaseCache to its database.
type CacheSource struct{ database *database }

// GetPrefix returns the cluster key of home.
func (s CacheSource) GetPrefix() []byte { return s.database.prefix }

// GetStorageBytes returns the size that home has last reported.
func (s CacheSource) GetStorageBytes() int64 { return s.database.budget.storageBytes.Load() }

// TakeCost returns the cost that home has not been told, and resets it.
func (s CacheSource) TakeCost() admission.Cost {
	return admission.Cost(s.database.budget.unreportedCost.Swap(0))
}

// ReturnCost undoes TakeCost.
func (s CacheSource) ReturnCost(cost admission.Cost) {
	s.database.budget.unreportedCost.Add(int64(cost))
}

// CallHome sends a request that the budget does not apply to.
func (s CacheSource) CallHome(ctx context.Context, request *message.Request, response *message.Response) error {
	d := s.database
	request.Incarnation, request.Flags = d.incarnation, request.Flags|message.FlagOperator
	return d.client.send(ctx, d.prefix, request, response)
}

// recentSnapshotInterval is how long the cache's version counts as recent after home has advanced it.
const recentSnapshotInterval = 10 * time.Second

// tryRenewRecentSnapshot reports true once per recentSnapshotInterval. The caller then reads at home.
func (d *database) tryRenewRecentSnapshot() bool {
	now, expiresAt := d.client.runtime.Now(), d.recentSnapshotExpiresAt.Load()
	return int64(now) >= expiresAt && d.recentSnapshotExpiresAt.CompareAndSwap(expiresAt, int64(now+recentSnapshotInterval))
}

// readFromCache answers a plain read of a database in one range, or returns false if home must.
func (t *txn) readFromCache(ctx context.Context, body *message.Read, response *message.Response) (isAnswered bool, err error) {
	cache, target := t.database.cache, CacheTarget{Snapshot: t.snapshot, SchemaVersion: t.schemaVersion}
	if cache == nil || t.lease != nil || t.dependency != 0 || t.schemaVersion == 0 || body.SeenAt != 0 || !cache.Covers(target) {
		return false, nil
	} else if body.NeedsRecentSnapshot && t.database.tryRenewRecentSnapshot() {
		return false, nil
	}
	// Other requests than a freshness check can confirm a query without testing the table locks.
	needsCheck := t.homeContact != contactInStatement || !t.hasConfirmedSnapshot() || body.WaitsForAccess
	if needsCheck && t.costs.stage != admission.StageRunning {
		target.MinVersion = kv.Version(t.meter.TakeEarlyCheck())
	}
	hasWaited := needsCheck && target.MinVersion == 0
	if target.MinVersion != 0 {
		t.database.budget.unreportedCost.Add(int64(t.meter.TakeUnreportedCost()))
		t.costs.roundTripCount++
	} else if needsCheck {
		// A freshness check lacks the statement's total cost, on which the admission of a running statement depends. So that statement's
		// cost stays in the meter until a request reports both.
		isRunning := t.costs.stage == admission.StageRunning
		if isRunning && t.meter.ShouldReport() {
			return false, nil
		}
		t.meter.PauseForNetwork()
		if !isRunning {
			t.database.budget.unreportedCost.Add(int64(t.meter.TakeUnreportedCost()))
		}
		target.MinVersion = cache.CheckFreshness(ctx, t.findRounds())
		t.meter.Resume()
		t.costs.roundTripCount++
		if target.MinVersion == 0 {
			return false, nil
		}
	}
	if *response, isAnswered = cache.Read(target, body); !isAnswered {
		return false, nil
	}
	if needsCheck {
		t.recordConfirmation()
		t.costs.markAdmitted()
	}
	return true, t.costs.chargeCachedRead(response.Cost, hasWaited, t.scans.isLongScan(body))
}

// chargeCachedRead charges the price of the request that the cache has replaced, and schedules its work, which has cost workCost.
func (a *costAccount) chargeCachedRead(workCost admission.Cost, hasWaited, isLongScan bool) error {
	a.storageCost += workCost
	// A long scan takes more steps here than requests in storage, where it is read ahead.
	if !isLongScan {
		a.storageCost += admission.ReadRequestCost
		a.meter.Charge(admission.ReadRequestCost)
		if !hasWaited {
			a.meter.ChargeWait()
		}
	}
	return a.meter.StepCost(workCost)
}
