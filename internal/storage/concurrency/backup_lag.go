package concurrency

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The backup has one backpressure rule: while a database's backlog is expected to reach the store late, none of its commits
// takes effect or is acknowledged. See journal/backup-lag.md.

const (
	// maxBackupLag leaves slack for the replication of a commit within promisedBackupLag.
	maxBackupLag, promisedBackupLag = 8 * time.Second, 10 * time.Second
	// uploadAttemptCount allows for a new leader that repeats the upload, or shares the link with the former one.
	uploadAttemptCount = 2
	// An upload that is expected to take over maxDeferredUploadDuration does not wait for the next round.
	maxDeferredUploadDuration = time.Second
	// Beyond maxHeldBackupLag the backup is failing, and must not stop the database.
	maxHeldBackupLag = 2 * time.Minute
	// A required upload is awaited for minRequiredUploadWait even if the store seems to fail, as it does just after a pause of this node.
	minRequiredUploadWait = 2 * time.Second
	// A commit of up to maxSmallCommitSize in a backlog of up to maxSmallBacklogSize is no cause of a lag, and is exempt.
	maxSmallCommitSize, maxSmallBacklogSize = 256 << 10, 1 << 20
	// intentResolutionDuration is expected between the decision of a staged commit and the start of its export.
	intentResolutionDuration = time.Second
	// unknownCommitSize is never exempt.
	unknownCommitSize = math.MaxInt
	// maxUsualDecisionDelay is the time from its version after which an undecided commit is a cause of its database's lag.
	maxUsualDecisionDelay = time.Second
)

// backupForecast says when the store is expected to have a database's backlog.
type backupForecast struct {
	// pendingTime is the time of the backlog's oldest change in Unix microseconds, and lag its age.
	pendingTime int64
	lag         time.Duration
	// undecidedAge is the part of lag that an undecided commit explains.
	undecidedAge time.Duration
	isLate       bool
	// isUrgent is set if the upload should start before the next round.
	isUrgent bool
}

// forecastBackupLocked never sets isLate if a commit of commitSize is exempt.
func (a *attempt) forecastBackupLocked(commitSize int) (forecast backupForecast) {
	home, listener := a.view, a.server.config.Backup
	state, backlog := &home.backup, &home.backlog
	if listener == nil || state.HasGap {
		return forecast
	}
	// All databases need their images at about the same time, so the delay of one is unknown. So is that of a long validation.
	size, isUnbounded, undecidedAge := backlog.size, home.needsImageLocked(), time.Duration(0)
	for _, undecided := range home.registrations {
		if undecided.version != 0 && !undecided.isDeciding {
			size, isUnbounded = size+undecided.size, isUnbounded || undecided.hasLongValidation
			undecidedAge = max(undecidedAge, time.Duration(a.server.history.Now()-undecided.version)*time.Microsecond)
		}
	}
	isInherited := backlog.firstVersion == 0 || state.PendingVersion < backlog.firstVersion
	hasStagedCommit := state.PendingVersion != 0 && backlog.stagedVersion >= state.PendingVersion
	hasUnmeasuredWork := hasStagedCommit || state.PendingVersion != 0 && isInherited && home.usage.StorageBytes > maxSmallBacklogSize
	isExempt := commitSize <= maxSmallCommitSize && size <= maxSmallBacklogSize && !isUnbounded && !hasUnmeasuredWork && undecidedAge <= maxUsualDecisionDelay
	// Small backlogs that exceed the link together are a cause of their lag.
	smallBacklogSize := backlog.smallNeighborSize + int(a.server.backlog.singlePartSize.Load())
	maxExemptSize := maxBackupLag.Seconds() * float64(listener.GetUploadRate()) / uploadAttemptCount
	if float64(smallBacklogSize) > maxExemptSize/2 {
		listener.RequestRateProbe()
	}
	isExempt = isExempt && float64(smallBacklogSize) <= maxExemptSize
	if isExempt && size <= backlogPartSize {
		return forecast
	}
	now := listener.GetWallTime().UnixMicro()
	forecast.pendingTime, forecast.undecidedAge = now-undecidedAge.Microseconds(), undecidedAge
	if state.PendingVersion != 0 {
		forecast.pendingTime = min(forecast.pendingTime, max(state.PendingTime, backlog.uploadedTime))
	}
	uploadDuration := a.estimateUploadDurationLocked(size)
	forecast.lag = time.Duration(max(0, now-forecast.pendingTime)) * time.Microsecond
	forecast.isUrgent = isUnbounded || uploadDuration > maxDeferredUploadDuration
	if register, isRegister := a.request.Body.(*message.Register); hasStagedCommit || isRegister && register.IsStaged {
		uploadDuration += intentResolutionDuration
	}
	forecast.isLate = isUnbounded || !isExempt && forecast.lag+uploadAttemptCount*uploadDuration > maxBackupLag
	return forecast
}

// waitForBackupLocked applies the rule to a commit that has no version yet. The backup waits for one that has.
func (a *attempt) waitForBackupLocked() error {
	home, commitSize := a.view, int(a.memorySize)
	switch body := a.request.Body.(type) {
	case *message.Commit:
		if !hasRestoredWrite(body.Mutations) {
			return nil
		}
	case *message.Register:
		commitSize = body.Size
	case *message.TakeVersion, *message.Decide:
		own := home.findRegistrationLocked(a.request.CommitID)
		if own == nil || own.version != 0 {
			return nil
		}
		commitSize = own.size
	default:
		return nil
	}
	forecast := a.forecastBackupLocked(commitSize)
	if !forecast.isLate || home.backup.PendingVersion == 0 && home.findFirstUndecidedLocked() == nil {
		return nil
	}
	return a.waitForUploadLocked(forecast)
}

// holdAcknowledgmentLocked applies the rule to pending, which has logged a change of size bytes at version.
func (a *attempt) holdAcknowledgmentLocked(pending *proposal, version kv.Version, size int) {
	if pending.isOnePhase && !pending.isLogged && !pending.changesHeader && !hasRestoredWrite(pending.mutations) {
		return
	}
	backlog, forecast := &a.view.backlog, a.forecastBackupLocked(size)
	a.response.NeedsUpload = forecast.isLate
	if forecast.isLate && backlog.excessVersion == 0 && backlog.size > backlogPartSize {
		backlog.backupExcess, pending.storesUsage = backupExcess{excessVersion: version, excessSize: backlog.size}, true
		a.updateNodeBacklogLocked()
	}
	if forecast.isUrgent {
		listener, name := a.server.config.Backup, keys.GetDatabaseName(a.tenant.prefix)
		pendingTime := forecast.pendingTime
		pending.reportToBackup = func() { listener.ObserveChange(name, pendingTime, true) }
	}
}

// repeatAcknowledgmentHold applies the rule to a repeated reply, whose commit's size is unknown.
func (a *attempt) repeatAcknowledgmentHold() {
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	a.response.NeedsUpload = a.forecastBackupLocked(a.view.backlog.excessSize).isLate
}

func (a *attempt) awaitBackup(await *message.AwaitBackup) error {
	return a.withLock(func() error {
		pendingVersion, forecast := a.view.backup.PendingVersion, a.forecastBackupLocked(unknownCommitSize)
		if pendingVersion == 0 || pendingVersion > await.Version {
			return nil
		} else if await.IsRequired && a.server.config.Backup != nil {
			return a.waitForRequiredUploadLocked(await.Version)
		} else if !forecast.isLate {
			return nil
		}
		forecast.isUrgent = true
		return a.waitForUploadLocked(forecast)
	})
}

// waitForRequiredUploadLocked judges the backup only by the time since the commit at version. A gap has no forecast, and
// an earlier stall may have been a pause of this node.
func (a *attempt) waitForRequiredUploadLocked(version kv.Version) error {
	listener, age := a.server.config.Backup, time.Duration(max(0, a.server.history.Now()-version))*time.Microsecond
	forecast := backupForecast{pendingTime: listener.GetWallTime().Add(-age).UnixMicro(), lag: age, isUrgent: true}
	if err := a.waitForUploadLocked(forecast); err != nil || age >= minRequiredUploadWait {
		return err
	}
	listener.ObserveChange(keys.GetDatabaseName(a.tenant.prefix), forecast.pendingTime, true)
	a.getDetails().IsAwaitingAdmission = true
	return a.waitLocked(&a.view.backlog.waiters, min(minRequiredUploadWait-age, message.WaitTimeout/2))
}

// waitForUploadLocked waits for the next upload, or for the decision that must precede it. It returns nil if the backup is failing.
func (a *attempt) waitForUploadLocked(forecast backupForecast) error {
	home, listener, name := a.view, a.server.config.Backup, keys.GetDatabaseName(a.tenant.prefix)
	// The report of a change follows its application, and may not have arrived.
	listener.ObserveChange(name, forecast.pendingTime, false)
	if forecast.lag-forecast.undecidedAge > maxHeldBackupLag || !listener.ExpediteUpload(name, forecast.pendingTime) {
		return nil
	}
	// The wait does not count toward lock_timeout.
	a.getDetails().IsAwaitingAdmission = true
	a.updateNodeBacklogLocked()
	a.granted = home.expireRegistrationsLocked(a.now, a.granted)
	if undecided := home.findFirstUndecidedLocked(); undecided != nil && (home.backup.PendingVersion == 0 || undecided.version <= home.backup.PendingVersion) {
		return a.waitLocked(&undecided.waiters, message.WaitTimeout/2)
	}
	listener.ObserveChange(name, forecast.pendingTime, forecast.isUrgent)
	return a.waitLocked(&home.backlog.waiters, message.WaitTimeout/2)
}

// findFirstUndecidedLocked returns the registration with the lowest version, or nil if none has one.
func (v *view) findFirstUndecidedLocked() (first *registration) {
	for _, undecided := range v.registrations {
		if undecided.version != 0 && (first == nil || undecided.version < first.version) {
			first = undecided
		}
	}
	return first
}

// needsImageLocked reports whether the database's changes wait for the base image that replaces a chain of storage format 2,
// or one in a former store.
func (v *view) needsImageLocked() bool {
	return v.isInFormerStoreLocked() || v.backup.ReplayCost >= message.UntrustedReplayCost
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
