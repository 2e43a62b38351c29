package concurrency

import (
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// A database's commits wait while its backup is behind by more than maxBackupLag, so that the store lacks those of less
	// than 10 s. Large ones wait from maxBulkBackupLag on, which usually spares the others.
	maxBackupLag, maxBulkBackupLag = 8500 * time.Millisecond, 5 * time.Second
	// Beyond maxHeldBackupLag the backup is failing, and must not stop the database.
	maxHeldBackupLag = 2 * time.Minute
)

// backupProgress is what a leadership knows beyond message.BackupState.PendingTime, which can be a whole round too early.
// Times are Unix microseconds.
type backupProgress struct {
	// readVersion was the applied version at readTime, the last read of the change log.
	readVersion kv.Version
	readTime    int64
	// The store has every commit that was acknowledged before uploadedTime.
	uploadedTime int64
	waiters      waitQueue
}

func (a *attempt) recordLogReadLocked() {
	if listener := a.server.config.Backup; listener != nil {
		a.view.backupProgress.readVersion, a.view.backupProgress.readTime = a.appliedVersion, listener.GetWallTime().UnixMicro()
	}
}

func (a *attempt) recordUploadLocked(resolvedVersion kv.Version) {
	progress := &a.view.backupProgress
	if resolvedVersion >= progress.readVersion {
		progress.uploadedTime = progress.readTime
	}
	a.granted = progress.waiters.drainInto(a.granted)
}

// waitForBackupLocked holds back a commit that has no version yet. The backup waits for one that has.
func (a *attempt) waitForBackupLocked() error {
	state, listener := &a.view.backup, a.server.config.Backup
	if state.PendingVersion == 0 || state.HasGap || listener == nil {
		return nil
	}
	maxLag := maxBackupLag
	switch body := a.request.Body.(type) {
	case *message.Commit:
		if a.memorySize > maxProposedSize/4 {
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
	pendingTime := max(state.PendingTime, a.view.backupProgress.uploadedTime)
	lag := listener.GetWallTime().Sub(time.UnixMicro(pendingTime))
	if lag <= maxLag || lag > maxHeldBackupLag || !listener.ExpediteUpload(keys.GetDatabaseName(a.tenant.prefix), pendingTime) {
		return nil
	}
	// The wait does not count toward lock_timeout.
	a.getDetails().IsAwaitingAdmission = true
	return a.waitLocked(&a.view.backupProgress.waiters, message.WaitTimeout/2)
}
