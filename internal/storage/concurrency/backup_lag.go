package concurrency

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// The commits of a database that delays its own backup wait while that is behind by more than maxBackupLag, so that the
	// store lacks those of less than 10 s. Large ones wait from maxBulkBackupLag on, which usually spares the others.
	maxBackupLag, maxBulkBackupLag = 8500 * time.Millisecond, 5 * time.Second
	// Beyond maxHeldBackupLag the backup is failing, and must not stop the database.
	maxHeldBackupLag = 2 * time.Minute
	// minBacklogSize is the size of unsaved changes from which a database is a cause of its lag.
	minBacklogSize = 1 << 20
)

// backupProgress is what a leadership knows beyond message.BackupState.PendingTime, which can be a whole round too early.
// Times are Unix microseconds.
type backupProgress struct {
	// readVersion was the applied version at readTime, the last read of the change log.
	readVersion kv.Version
	readTime    int64
	// The store has every commit that was acknowledged before uploadedTime.
	uploadedTime int64
	// loggedSize counts the bytes of the logged changes, from firstVersion on. readSize and uploadedSize are its values at
	// readTime and uploadedTime. bulkVersion is that of the last change whose writes are not in home's log.
	loggedSize, readSize, uploadedSize int
	firstVersion, bulkVersion          kv.Version
	unsaved                            unsavedChanges
	waiters                            waitQueue
}

// countLoggedChangeLocked follows the logging of change in a.writer.
func (a *attempt) countLoggedChangeLocked(pending *proposal, change *message.Change) {
	progress := &a.view.backupProgress
	progress.loggedSize, progress.firstVersion = progress.loggedSize+a.writer.GetBatchSize(), cmp.Or(progress.firstVersion, change.Version)
	size := 0
	if change.Kind == message.ChangeIncarnation {
		size = int(pending.usageDelta + a.view.usage.StorageBytes)
	}
	isStaged := size >= minBacklogSize
	if change.Kind == message.ChangeTwoPhase {
		own := a.view.findRegistrationLocked(a.request.CommitID)
		isStaged = own != nil && own.isStaged
	}
	if isStaged {
		progress.bulkVersion = max(progress.bulkVersion, change.Version)
	}
	for index := range pending.mutations {
		if mutation := &pending.mutations[index]; mutation.IsWrite {
			size += len(mutation.Key) + len(mutation.Value)
		}
	}
	a.countUnsavedChangeLocked(change.Version, size)
	pending.storesUsage = pending.storesUsage || change.Version == progress.unsaved.excessVersion
}

// needsUploadLocked reports whether pending is a change that only a base image can bring to the store. The delay of that is
// unknown, since all databases need one at about the same time.
func (a *attempt) needsUploadLocked(pending *proposal) bool {
	return a.view.needsImageLocked() && (pending.changesHeader || pending.isLogged || pending.decision != nil && (!pending.isOnePhase || hasRestoredWrite(pending.mutations)))
}

// needsImageLocked reports whether the database's changes wait for the base image that replaces a chain of storage format 2,
// or one in a former store.
func (v *view) needsImageLocked() bool {
	return (v.isInFormerStoreLocked() || v.backup.ReplayCost >= message.UntrustedReplayCost) && !v.backup.HasGap
}

func (v *view) isInFormerStoreLocked() bool {
	listener := v.leader.server.config.Backup
	return v.backup.StoreID != 0 && listener != nil && listener.IsOtherStore(v.backup.StoreID)
}

// hasRestoredWrite ignores advisory locks. Their holders must renew their leases, and no restore needs those records.
func hasRestoredWrite(mutations []message.Mutation) bool {
	return slices.ContainsFunc(mutations, func(mutation message.Mutation) bool {
		return mutation.IsWrite && mutation.Key[0] != keys.AdvisoryLockIndexID
	})
}

// delaysOwnBackupLocked is false for a database whose few changes only wait behind those of its neighbors.
func (a *attempt) delaysOwnBackupLocked() bool {
	progress, pendingVersion := &a.view.backupProgress, a.view.backup.PendingVersion
	// The size of a backlog from before this view is unknown.
	isInherited := progress.firstVersion == 0 || pendingVersion < progress.firstVersion
	// A commit that is undecided for a second holds back the log.
	isValidating := slices.ContainsFunc(a.view.registrations, func(other *registration) bool {
		return other.version != 0 && other.version+kv.Version(time.Second.Microseconds()) < a.server.history.Now()
	})
	// The changes of a chain of storage format 2 wait for a base image.
	needsImage := a.view.backup.ReplayCost >= message.UntrustedReplayCost
	return isValidating || progress.bulkVersion >= pendingVersion || progress.loggedSize-progress.uploadedSize >= minBacklogSize ||
		(isInherited || needsImage) && a.view.usage.StorageBytes >= minBacklogSize
}

func (a *attempt) recordLogReadLocked() {
	if listener := a.server.config.Backup; listener != nil {
		progress := &a.view.backupProgress
		progress.readVersion, progress.readTime, progress.readSize = a.appliedVersion, listener.GetWallTime().UnixMicro(), progress.loggedSize
	}
}

func (a *attempt) recordUploadLocked(resolvedVersion kv.Version) {
	progress := &a.view.backupProgress
	if resolvedVersion >= progress.readVersion {
		progress.uploadedTime, progress.uploadedSize = progress.readTime, progress.readSize
	}
	progress.unsaved.removeParts(resolvedVersion)
	a.granted = progress.waiters.drainInto(a.granted)
}

// waitForBackupLocked holds back a commit that has no version yet. The backup waits for one that has.
func (a *attempt) waitForBackupLocked() error {
	state, hasExcess := &a.view.backup, a.view.backupProgress.unsaved.excessVersion != 0
	if state.PendingVersion == 0 && !hasExcess || state.HasGap || a.server.config.Backup == nil {
		return nil
	}
	maxLag := maxBackupLag
	switch body := a.request.Body.(type) {
	case *message.Commit:
		if !hasRestoredWrite(body.Mutations) {
			return nil
		} else if a.memorySize > maxProposedSize/4 {
			maxLag = maxBulkBackupLag
		}
	case *message.Register:
		if !body.IsStaged {
			return nil
		}
		maxLag = maxBulkBackupLag
	case *message.TakeVersion, *message.Decide:
		if own := a.view.findRegistrationLocked(a.request.CommitID); own == nil || own.version != 0 {
			return nil
		}
	default:
		return nil
	}
	if hasExcess {
		return a.waitForExcessLocked()
	} else if a.measureBackupLagLocked() <= maxLag || maxLag == maxBackupLag && !a.delaysOwnBackupLocked() {
		return nil
	}
	return a.waitForUploadLocked()
}

func (a *attempt) awaitBackup(await *message.AwaitBackup) error {
	return a.withLock(func() error {
		state, listener := &a.view.backup, a.server.config.Backup
		if state.PendingVersion == 0 || state.PendingVersion > await.Version || state.HasGap || listener == nil {
			return nil
		}
		// An earlier leadership may have counted the commit.
		a.detectExcessLocked(await.Version, await.Size)
		if excessVersion := a.view.backupProgress.unsaved.excessVersion; !await.IsRequired && (excessVersion == 0 || excessVersion > await.Version) {
			return nil
		}
		listener.ObserveChange(keys.GetDatabaseName(a.tenant.prefix), state.PendingTime, true)
		return a.waitForUploadLocked()
	})
}

func (v *view) getPendingTimeLocked() int64 {
	return max(v.backup.PendingTime, v.backupProgress.uploadedTime)
}

func (a *attempt) measureBackupLagLocked() time.Duration {
	return a.server.config.Backup.GetWallTime().Sub(time.UnixMicro(a.view.getPendingTimeLocked()))
}

// waitForUploadLocked returns nil if the backup is failing.
func (a *attempt) waitForUploadLocked() error {
	if !a.expediteUploadLocked() {
		return nil
	}
	return a.waitForAdvanceLocked()
}

// expediteUploadLocked reports false if the backup is failing.
func (a *attempt) expediteUploadLocked() bool {
	return a.measureBackupLagLocked() <= maxHeldBackupLag && a.server.config.Backup.ExpediteUpload(keys.GetDatabaseName(a.tenant.prefix), a.view.getPendingTimeLocked())
}

func (a *attempt) waitForAdvanceLocked() error {
	// The wait does not count toward lock_timeout.
	a.getDetails().IsAwaitingAdmission = true
	return a.waitLocked(&a.view.backupProgress.waiters, message.WaitTimeout/2)
}
