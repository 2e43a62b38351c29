package concurrency

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A request waits for the backup in two cases: a transaction that starts to write while its database is over its share of
// Config.MaxBacklogSize, and a commit that requires its upload. A failing backup ends both waits. See journal/backup-backlog-limit.md.

const (
	// A large backlog that has had no upload for backlogProgressTimeout holds back no transaction.
	backlogProgressTimeout = time.Minute
	// A required upload is awaited for minRequiredUploadWait even if the store seems to fail, as it does just after a pause of this node.
	// maxRequiredUploadWait starts again with each upload of the changes before it, so it does not bound the backlog.
	minRequiredUploadWait, maxRequiredUploadWait = 2 * time.Second, 2 * time.Minute
	// backupWaitTimeout is also the period at which a waiter notices the uploads of other databases, and a failure of the store.
	backupWaitTimeout = message.WaitTimeout / 2
)

// applyBacklogLimitLocked precedes a request's entry into the lock table.
func (a *attempt) applyBacklogLimitLocked() error {
	if !a.view.backlog.isLarge() || !a.startsToWriteLocked() {
		return nil
	}
	return a.waitForBacklogLocked()
}

// startsToWriteLocked reports whether the request would give its transaction the first write or lock beyond those of reads.
// Advisory locks do not count, since their holders must renew their leases.
func (a *attempt) startsToWriteLocked() bool {
	locker, owner := a.request.Locker, a.tenant.locks.Find(a.request.TxnID)
	if !a.isHome || owner.HasWrites() || owner == nil && locker != nil && locker.Token != 0 && !locker.IsOptional {
		return false
	}
	switch body := a.request.Body.(type) {
	case *message.Commit:
		return slices.ContainsFunc(body.Mutations, func(mutation message.Mutation) bool { return mutation.IsWrite && !isAdvisoryLockKey(mutation.Key) })
	case *message.Register:
		return true
	case *message.Read:
		isAdvisory := len(body.Reads) > 0 && isAdvisoryLockKey(body.Reads[0].Start)
		return locker != nil && !isAdvisory && (body.Lock.LocksRows() || announcesWrites(locker))
	case *message.Acquire:
		return locker != nil && !body.IsRecovery && (len(body.Candidates) > 0 || announcesWrites(locker))
	case *message.AdvanceSequence:
		return locker != nil && announcesWrites(locker)
	default:
		return false
	}
}

func announcesWrites(locker *message.Locker) bool {
	if len(locker.Locks) > 0 && isAdvisoryLockKey(locker.Locks[0].Span.Start) {
		return false
	}
	return locker.Writes || slices.ContainsFunc(locker.Locks, func(lock message.Lock) bool {
		return !lock.Mode.IsRead() && lock.Mode != message.ModeTableAccessShare && lock.Mode != message.ModeAccess
	})
}

func isAdvisoryLockKey(key []byte) bool { return len(key) > 0 && key[0] == keys.AdvisoryLockIndexID }

// waitForBacklogLocked returns nil if the database is within its share, or its backup is failing.
func (a *attempt) waitForBacklogLocked() error {
	home, config := a.view, &a.server.config
	if !a.server.backlog.exceedsShare(home, config.MaxBacklogSize) || a.now-home.backlog.progressAt > backlogProgressTimeout ||
		!a.expediteUploadLocked(home.backup.PendingTime) {
		return nil
	}
	if a.hasTimedOut {
		a.response.IsOverBacklogLimit = config.Settings.IsActive(clusterconfig.BacklogLimitVersion)
	}
	return a.waitForUploadLocked(backupWaitTimeout)
}

func (a *attempt) awaitBackup(await *message.AwaitBackup) error {
	return a.withLock(func() error {
		switch pendingVersion := a.view.backup.PendingVersion; {
		case pendingVersion == 0 || pendingVersion > await.Version || a.server.config.Backup == nil:
			return nil
		case await.IsRequired:
			return a.waitForRequiredUploadLocked(await.Version)
		default:
			return a.waitForBacklogLocked()
		}
	})
}

// waitForRequiredUploadLocked judges the backup only by the time since the commit at version, because an earlier stall may have
// been a pause of this node.
func (a *attempt) waitForRequiredUploadLocked(version kv.Version) error {
	age := time.Duration(max(0, a.server.history.Now()-version)) * time.Microsecond
	switch isProgressing := a.expediteUploadLocked(a.server.config.Backup.GetWallTime().Add(-age).UnixMicro()); {
	case isProgressing && min(age, a.now-a.view.backlog.advancedAt) <= maxRequiredUploadWait:
		return a.waitForUploadLocked(backupWaitTimeout)
	case age < minRequiredUploadWait:
		return a.waitForUploadLocked(min(minRequiredUploadWait-age, backupWaitTimeout))
	default:
		return nil
	}
}

// expediteUploadLocked reports whether the backup has worked since startTime, in Unix microseconds.
func (a *attempt) expediteUploadLocked(startTime int64) bool {
	listener, name := a.server.config.Backup, keys.GetDatabaseName(a.tenant.prefix)
	// The report of a change follows its application, and may not have arrived.
	listener.ObserveChange(name, a.view.backup.PendingTime, false)
	return listener.ExpediteUpload(name, startTime)
}

// waitForUploadLocked waits for the next upload, or for the decision that must precede it.
func (a *attempt) waitForUploadLocked(timeout time.Duration) error {
	home := a.view
	// The wait does not count toward lock_timeout.
	a.getDetails().IsAwaitingAdmission = true
	a.granted = home.expireRegistrationsLocked(a.now, a.granted)
	for _, undecided := range home.registrations {
		if undecided.version != 0 && undecided.version <= home.backup.PendingVersion {
			return a.waitLocked(&undecided.waiters, timeout)
		}
	}
	a.server.config.Backup.ObserveChange(keys.GetDatabaseName(a.tenant.prefix), home.backup.PendingTime, true)
	return a.waitLocked(&home.backlog.waiters, timeout)
}
