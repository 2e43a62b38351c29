package concurrency

import (
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// A crash loses the lock table, and a write that then passed a block's locks would fail that block's COMMIT. So while blocks
// write, home keeps a marker in place of a stored table. A leader that finds it first lets the blocks lock again. They still
// validate their reads, so no guarantee depends on the marker or on these times.

const (
	// lockRecoveryDuration exceeds the interval of heartbeats, and the time to find a new leader.
	lockRecoveryDuration = 350 * time.Millisecond
	// lockMarkerInterval leaves most of storedLocksLifetime for an election.
	lockMarkerInterval = 3 * time.Second
)

// lockRecovery belongs to tenant.lockView.
type lockRecovery struct {
	// markerVersion is that of the stored lockMarker, or zero.
	markerVersion        kv.Version
	nextMarkerAt, endsAt time.Duration
}

// lockMarker is a stored lock table whose content is unknown.
var lockMarker = (&message.Response{Status: message.StatusLocksLost}).Append(nil)

// storeLockMarkerLocked requires that the lock table is not frozen.
func (v *view) storeLockMarkerLocked(now time.Duration) {
	if now < v.tenant.lockRecovery.nextMarkerAt || v != v.tenant.lockView {
		return
	}
	var writer mvcc.Writer
	v.deleteLockMarkerLocked(&writer)
	v.leader.mutex.Lock()
	defer v.leader.mutex.Unlock()
	v.tenant.lockRecovery.markerVersion, v.tenant.lockRecovery.nextMarkerAt = v.leader.issueVersionLocked(), now+lockMarkerInterval
	writer.SetLocks(v.tenant.prefix, v.tenant.lockRecovery.markerVersion, lockMarker)
	v.leader.proposeLocked(&replica.Command{Batch: writer.CopyBatch()}, v.tenant.lockRecovery.markerVersion, func(replica.Outcome) {})
}

func (v *view) deleteLockMarkerLocked(writer *mvcc.Writer) {
	if v.tenant.lockRecovery.markerVersion != 0 {
		writer.DeleteLocks(v.tenant.prefix, v.tenant.lockRecovery.markerVersion)
	}
	v.tenant.lockRecovery.markerVersion, v.tenant.lockRecovery.nextMarkerAt = 0, 0
}

// adoptLockMarkerLocked starts the recovery, unless the marker is too old for a block to be waiting.
func (v *view) adoptLockMarkerLocked(version kv.Version) {
	v.tenant.lockRecovery.markerVersion = version
	if v.leader.server.history.Now() < version+kv.Version(storedLocksLifetime.Microseconds()) {
		v.tenant.lockRecovery.endsAt = v.leader.startedAt + lockRecoveryDuration
	}
}

// waitForLockRecoveryLocked holds back commits and new locks. A request with a lost token passes, and learns of the loss.
func (a *attempt) waitForLockRecoveryLocked() error {
	locker := a.request.Locker
	switch {
	case a.now >= a.tenant.lockRecovery.endsAt, a.isLockRecovery(), locker == nil && a.request.GetType() != message.TypeCommit:
		return nil
	case locker != nil && locker.Token != 0 && locker.Token != a.tenant.locks.Find(a.request.TxnID).GetToken():
		return nil
	}
	a.server.config.Clock.AfterFunc(a.tenant.lockRecovery.endsAt-a.now, a.run)
	return errHandedOver
}

func (a *attempt) isLockRecovery() bool {
	acquire, isAcquire := a.request.Body.(*message.Acquire)
	return isAcquire && acquire.IsRecovery
}

// recoverLocksLocked serves the heartbeat of a block whose client is sending nothing that would recover its locks.
func (a *attempt) recoverLocksLocked(heartbeat *message.Heartbeat) error {
	txnID := a.request.TxnID
	switch {
	case a.now >= a.tenant.lockRecovery.endsAt || a.view.areLocksFrozenLocked(a.now) || a.tenant.locks.Find(txnID) != nil || a.tenant.locks.IsFinished(txnID):
		return nil
	case heartbeat.Recovery == nil:
		return message.StatusLocksLost
	}
	table := a.getLocksLocked()
	owner := table.Enter(txnID, heartbeat.Recovery, a.now)
	for _, lock := range heartbeat.Recovery.Locks {
		table.TryAcquire(owner, lock, a.now)
	}
	a.finishLockWorkLocked(len(heartbeat.Recovery.Locks))
	return nil
}
