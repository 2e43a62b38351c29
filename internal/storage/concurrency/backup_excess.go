package concurrency

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The lag shows only afterwards that an upload was slow. So the change that takes a database's unsaved bytes beyond
// BackupListener.GetUploadCapacity is an excess: the earlier changes are uploaded without it, and the later ones wait for its upload.

const (
	// minUploadCapacity is assumed of any link to the store, which therefore must carry 1 MB/s.
	minUploadCapacity = 4 << 20
	// unsavedPartSize is the precision of the unsaved size.
	unsavedPartSize = 256 << 10
)

// unsavedChanges measures the changes of this leadership that the backup lacks.
type unsavedChanges struct {
	parts []unsavedPart
	size  int
	backupExcess
}

// backupExcess is stored with the usage, so that the next leadership holds back the same commits.
type backupExcess struct {
	// excessVersion is zero while there is no excess. excessSize was the unsaved size with that change.
	excessVersion kv.Version
	excessSize    int
}

type unsavedPart struct {
	lastVersion kv.Version
	size        int
}

func (u *unsavedChanges) removeParts(savedVersion kv.Version) {
	u.parts = slices.DeleteFunc(u.parts, func(part unsavedPart) bool {
		if part.lastVersion <= savedVersion {
			u.size -= part.size
		}
		return part.lastVersion <= savedVersion
	})
	if u.excessVersion <= savedVersion {
		u.excessVersion = 0
	}
}

// countUnsavedChangeLocked follows the issue of a version to a change of size bytes.
func (a *attempt) countUnsavedChangeLocked(version kv.Version, size int) {
	if a.server.config.Backup == nil || size == 0 {
		return
	}
	unsaved := &a.view.backupProgress.unsaved
	if count := len(unsaved.parts); count == 0 || unsaved.parts[count-1].size+size > unsavedPartSize {
		unsaved.parts = append(unsaved.parts, unsavedPart{})
	}
	last := &unsaved.parts[len(unsaved.parts)-1]
	last.lastVersion, last.size, unsaved.size = version, last.size+size, unsaved.size+size
	a.detectExcessLocked(version, unsaved.size)
}

func (a *attempt) detectExcessLocked(version kv.Version, unsavedSize int) {
	unsaved := &a.view.backupProgress.unsaved
	if unsaved.excessVersion == 0 && a.exceedsUploadCapacity(unsavedSize) {
		unsaved.excessVersion, unsaved.excessSize = version, unsavedSize
	}
}

func (a *attempt) exceedsUploadCapacity(size int) bool {
	return size > minUploadCapacity && size > a.server.config.Backup.GetUploadCapacity()
}

// waitForExcessLocked waits until the excess is applied and uploaded. It returns nil if that has aborted, if the capacity has grown, or if the
// backup is failing.
func (a *attempt) waitForExcessLocked() error {
	home, unsaved := a.view, &a.view.backupProgress.unsaved
	if !a.exceedsUploadCapacity(unsaved.excessSize) {
		unsaved.excessVersion = 0
		return nil
	}
	a.granted = home.expireRegistrationsLocked(a.now, a.granted)
	if waiters := home.findWaitersLocked(unsaved.excessVersion); waiters != nil {
		if a.server.history.Now() > unsaved.excessVersion+kv.Version(maxHeldBackupLag.Microseconds()) {
			return nil
		}
		a.getDetails().IsAwaitingAdmission = true
		return a.waitLocked(waiters, message.WaitTimeout/2)
	} else if home.backup.PendingVersion == 0 || home.backup.PendingVersion > unsaved.excessVersion {
		unsaved.removeParts(unsaved.excessVersion)
		return nil
	}
	// The report of the excess follows its application, and may not have arrived.
	listener, name := a.server.config.Backup, keys.GetDatabaseName(a.tenant.prefix)
	listener.ObserveChange(name, home.getPendingTimeLocked(), false)
	if !a.expediteUploadLocked() {
		return nil
	}
	listener.ObserveChange(name, home.getPendingTimeLocked(), true)
	return a.waitForAdvanceLocked()
}

// findWaitersLocked returns the queue of the commit of version while that is undecided or unapplied, and otherwise nil.
func (v *view) findWaitersLocked(version kv.Version) *waitQueue {
	if index := slices.IndexFunc(v.registrations, func(other *registration) bool { return other.version == version }); index >= 0 {
		return &v.registrations[index].waiters
	} else if index := slices.IndexFunc(v.proposals, func(other *proposal) bool { return other.version == version && other.isOnePhase }); index >= 0 {
		return &v.proposals[index].waiters
	}
	return nil
}
