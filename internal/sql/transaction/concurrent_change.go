package transaction

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// Writers queue behind a catalog step that waits for a block. So it waits for minStepLockTimeout, or for the time since its
	// first attempt divided by stepLockTimeoutDivisor, and then lets them run for stepPauseFactor times as long.
	minStepLockTimeout                      = 40 * time.Millisecond
	stepLockTimeoutDivisor, stepPauseFactor = 100, 4
	// maxBuildAttemptCount bounds the restarts of a statement after ddl.ErrBuildRemoved.
	maxBuildAttemptCount = 10
)

// CanCommitInSteps reports whether the running statement is all of its transaction so far, as RunConcurrentChange requires.
func (r *Runner) CanCommitInSteps() bool {
	return !r.IsInAnyBlock() && r.IsFirstStatement() && r.retryScope.isWholeTransaction && r.retryScope.isRetryable() && !r.RetainsPortals()
}

// RunConcurrentChange executes and commits change in several storage transactions. After an error, no build is visible.
func (r *Runner) RunConcurrentChange(change *ddl.ConcurrentChange) (result ddl.Result, err error) {
	for range maxBuildAttemptCount {
		locks := buildLocks{database: r.database, sessionID: r.sessionID}
		err = r.runRecovering(func() (err error) {
			result, err = r.attemptConcurrentChange(change, &locks)
			return err
		})
		r.releaseTransactionState()
		r.replaceStepTxn()
		r.meter.Pause()
		locks.releaseLocks()
		if err != nil {
			r.database.removeAbandonedBuilds(r.database.Schemas.GetLatest())
		}
		r.meter.Resume()
		if !errors.Is(err, ddl.ErrBuildRemoved) {
			break
		}
	}
	// The steps have verified the outcome, which a later schema change must not replace.
	r.transaction.hasQueried, r.transaction.isCommitting = false, true
	if errors.Is(err, ddl.ErrBuildRemoved) {
		err = sqlstate.Errorf(sqlstate.SerializationFailure, "%v", err)
	} else if err == nil {
		r.retryScope.state.apply(eventForbidRetry)
		r.transaction.isCommitting = false
		r.meter.SetCommitted(true)
	}
	return result, err
}

func (r *Runner) attemptConcurrentChange(change *ddl.ConcurrentChange, locks *buildLocks) (ddl.Result, error) {
	started, err := r.commitCatalogStep(func(host ddl.Host) (ddl.Result, error) {
		result, err := change.Start(r.environment, host)
		if err == nil {
			r.meter.Pause()
			defer r.meter.Resume()
			err = locks.lockBuilds(r.environment.StatementContext, change.Builds)
		}
		return result, err
	}, locks.releaseLocks)
	if err != nil || len(change.Builds) == 0 {
		return started, err
	}
	for _, build := range change.Builds {
		if err := r.fillIndex(build, locks); err != nil {
			return started, err
		}
	}
	finished, err := r.commitCatalogStep(func(host ddl.Host) (ddl.Result, error) { return change.Finish(r.environment, host) },
		func() { locks.renewLocks(r.environment.StatementContext, r.meter) })
	finished.Notices = append(started.Notices, finished.Notices...)
	return finished, err
}

// fillIndex repeats its pass only after the deletion of a duplicate, of which writers can add none to a filled index.
func (r *Runner) fillIndex(build *ddl.IndexBuild, locks *buildLocks) (err error) {
	host := (*ddlHost)(r)
	for isComplete := false; !isComplete && err == nil; {
		var rest keys.Span
		err = r.commitStep(func() (err error) {
			rest, err = build.FindRowSpan(r.environment, host)
			return err
		})
		for span := rest; err == nil && !span.IsEmpty(); span = rest {
			locks.renewLocks(r.environment.StatementContext, r.meter)
			err = r.commitStep(func() (err error) {
				rest, err = build.WriteBatch(r.environment, host, span)
				return err
			})
		}
		if err == nil {
			err = r.commitStep(func() (err error) {
				isComplete, err = build.VerifyEntries(r.environment, host)
				return err
			})
		}
	}
	return err
}

// commitCatalogStep is commitStep for a schema change, which waits for blocks without making writers wait for long.
// handleFailure follows each failed attempt.
func (r *Runner) commitCatalogStep(change func(ddl.Host) (ddl.Result, error), handleFailure func()) (result ddl.Result, err error) {
	ctx, cancel := r.Session.LimitLockWait(r.environment.StatementContext)
	defer cancel()
	for startTime := time.Now(); ; {
		lockTimeout := max(minStepLockTimeout, time.Since(startTime)/stepLockTimeoutDivisor)
		err = r.commitStep(func() (err error) {
			r.storage.SetLockTimeout(lockTimeout)
			if result, err = r.ChangeSchema(change); err != nil || result.IsSchemaChanged {
				return err
			}
			return r.Verifier.CheckLatestSchema()
		})
		if !sqlstate.HasCode(err, sqlstate.LockNotAvailable) && !sqlstate.HasCode(err, sqlstate.DeadlockDetected) {
			return result, err
		}
		r.replaceStepTxn()
		r.meter.Pause()
		handleFailure()
		err = clock.SystemRuntime.Sleep(ctx, stepPauseFactor*lockTimeout)
		r.meter.Resume()
		if err != nil {
			return result, context.Cause(ctx)
		}
	}
}

func (r *Runner) replaceStepTxn() {
	r.storage.replaceTxn()
	r.retryScope.startRoundTripCount = 0
}

// commitStep runs action in a new storage transaction and commits that. It repeats both after a conflict, eventually under locks.
func (r *Runner) commitStep(action func() error) error {
	r.replaceStepTxn()
	for attemptCount := 1; ; attemptCount++ {
		// A step restarts under a newer catalog, and never adopts one.
		r.catalogReads.addWithoutLock(wholeCatalog)
		err := r.Verifier.verifyError(action())
		if err == nil {
			err = r.commitEffects()
		}
		r.transaction.isCommitting = false
		r.meter.SetCommitted(false)
		r.releaseTransactionState()
		if !IsRetryable(err) || attemptCount == maxAttemptCount {
			return err
		} else if err := r.storage.restartFromCheckpoint(err, &Checkpoint{}); err != nil {
			return err
		}
	}
}
