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
	// While blocks write, the marker is replaced after lockMarkerInterval.
	lockMarkerInterval = 3 * time.Second
	// lockMarkerLifetime exceeds the default idle timeout of a block. One that is not idle fails during a much shorter outage.
	lockMarkerLifetime = 5*time.Minute + 2*lockMarkerInterval
	// maxLockMarkerWait bounds the wait of a block for a marker that no earlier one stands in for.
	maxLockMarkerWait = 100 * time.Millisecond
)

// lockRecovery belongs to tenant.lockView.
type lockRecovery struct {
	// markerVersion is that of the stored lockMarker, or zero.
	markerVersion        kv.Version
	nextMarkerAt, endsAt time.Duration
	// pendingUntil is zero once the marker is applied.
	pendingUntil time.Duration
}

// lockMarker is a stored lock table whose content is unknown. A table from within a recovery has the same status.
var lockMarker = (&message.Response{Status: message.StatusLocksLost}).Append(nil)

// storeLockMarkerLocked follows a request of a block that writes. It requires that the lock table is not frozen.
func (a *attempt) storeLockMarkerLocked() error {
	home, recovery := a.view, &a.tenant.lockRecovery
	if a.now >= recovery.nextMarkerAt && home == a.tenant.lockView {
		if recovery.nextMarkerAt == 0 || a.now >= recovery.nextMarkerAt+lockMarkerInterval {
			recovery.pendingUntil = a.now + maxLockMarkerWait
		}
		var writer mvcc.Writer
		home.leader.mutex.Lock()
		version := home.writeLockMarkerLocked(&writer, a.now)
		home.leader.proposeLocked(&replica.Command{Batch: writer.CopyBatch()}, version, func(replica.Outcome) {
			home.tenant.mutex.Lock()
			defer home.tenant.mutex.Unlock()
			recovery.pendingUntil = 0
		})
		home.leader.mutex.Unlock()
	}
	if a.now < recovery.pendingUntil && a.request.Locker != nil && a.request.Locker.Writes && a.request.GetType() != message.TypeCommit {
		return a.waitForHandoverLocked()
	}
	return nil
}

// writeLockMarkerLocked also requires the leader's mutex, and returns the marker's version.
func (v *view) writeLockMarkerLocked(writer *mvcc.Writer, now time.Duration) kv.Version {
	recovery := &v.tenant.lockRecovery
	v.deleteLockMarkerLocked(writer)
	recovery.markerVersion, recovery.nextMarkerAt = v.leader.issueVersionLocked(), now+lockMarkerInterval
	writer.SetLocks(v.tenant.prefix, recovery.markerVersion, lockMarker)
	return recovery.markerVersion
}

func (v *view) deleteLockMarkerLocked(writer *mvcc.Writer) {
	if v.tenant.lockRecovery.markerVersion != 0 {
		writer.DeleteLocks(v.tenant.prefix, v.tenant.lockRecovery.markerVersion)
	}
	v.tenant.lockRecovery.markerVersion, v.tenant.lockRecovery.nextMarkerAt = 0, 0
}

// startLockRecoveryLocked does nothing if the marker of version is too old for a block to be waiting.
func (v *view) startLockRecoveryLocked(version kv.Version) {
	if v.leader.server.history.Now() < version+kv.Version(lockMarkerLifetime.Microseconds()) {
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
	case a.now >= a.tenant.lockRecovery.endsAt || a.tenant.locks.Find(txnID) != nil || a.tenant.locks.IsFinished(txnID):
		return nil
	case a.view.areLocksFrozenLocked(a.now):
		return a.waitForHandoverLocked()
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
