package concurrency

import (
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// A snapshot of an idle range is as old as its last write. After a merge, a scan at that snapshot would need the history of the
// neighbor's later writes, which may have expired. A snapshot from the current epoch needs only history that is retained.

// advanceIdleVersionLocked implements message.Read.NeedsRecentSnapshot with an empty command. The read waits for that at most once, and
// is correct whatever its outcome.
func (a *attempt) advanceIdleVersionLocked() error {
	current, rangeLeader := a.view, a.view.leader
	if a.hasAwaitedVersion || a.server.history.IsInCurrentEpoch(a.appliedVersion) {
		return nil
	}
	if current.versionWaiters == nil {
		current.versionWaiters = new(waitQueue)
		var empty mvcc.Writer
		rangeLeader.mutex.Lock()
		version := rangeLeader.issueVersionLocked()
		rangeLeader.proposeLocked(&replica.Command{Batch: empty.CopyBatch()}, version, func(outcome replica.Outcome) {
			current.tenant.mutex.Lock()
			if outcome == replica.Applied {
				rangeLeader.markApplied(version)
			}
			granted := current.versionWaiters.drainInto(nil)
			current.versionWaiters = nil
			current.tenant.mutex.Unlock()
			runAll(granted)
		})
		rangeLeader.mutex.Unlock()
	}
	a.hasAwaitedVersion = true
	return a.waitLocked(current.versionWaiters, message.WaitTimeout)
}
