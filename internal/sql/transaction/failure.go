package transaction

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// verificationTimeout bounds the work of VerifyFailure, which can follow the statement's own timeout.
const verificationTimeout = time.Second

// VerifyFailure precedes Fail, under a context that is not canceled, and returns the error for the client. It leaves
// only verified completions in the output.
func (v *Verifier) VerifyFailure(cause *sqlstate.Error) *sqlstate.Error {
	r := v.runner
	scope := &r.retryScope
	switch {
	case cause.Severity == output.SeverityFatal || r.transaction.isCommitting:
	case scope.check == checkPostponed:
		// The violation of an earlier statement takes precedence.
		r.storage.RollbackTo(scope.postponedEnd)
		cause = ConvertError(cmp.Or(v.runVerification(cause, v.Check), error(cause)))
	case scope.isOpen() && !v.hasSentRequest() && sqlstate.HasCode(cause, sqlstate.QueryCanceled):
		// An outdated routine that never ends would otherwise stay in use.
		if err := v.runVerification(cause, r.Session.refreshCatalog); sqlstate.HasCode(err, sqlstate.DatabaseDropped) {
			cause = ConvertError(err)
		}
	}
	if steps := r.getRetrySteps(); scope.check != checkComplete && scope.postponedIndex < len(steps) {
		r.withdrawResults(steps[scope.postponedIndex])
	}
	return cause
}

// runVerification runs action, which fails with cause after verificationTimeout.
func (v *Verifier) runVerification(cause error, action func() error) error {
	r := v.runner
	outer := r.environment.StatementContext
	ctx, cancel := context.WithTimeoutCause(outer, verificationTimeout, cause)
	defer cancel()
	r.environment.StatementContext = ctx
	r.meter.Start(ctx)
	err := r.Run(action)
	r.environment.StatementContext = outer
	r.meter.Start(outer)
	return err
}

// withdrawResults makes the next error that of a finished step of the retry scope.
func (r *Runner) withdrawResults(failed step) {
	r.output.Replace((*r.output.Data)[:failed.outputStart])
	r.skipMessagesAfter(failed)
}

// skipMessagesAfter undoes the messages after a step that has failed, since the client takes them as skipped.
func (r *Runner) skipMessagesAfter(failed step) {
	r.portals.RestorePrepared(failed.portalSerial)
	r.transaction.isEnding, r.record.isReplayable = false, false
}

// verifyError replaces an error that an outdated catalog, a provisional read or a deleted database may have caused.
func (v *Verifier) verifyError(err error) error {
	r := v.runner
	sqlError, isFinal := errors.AsType[*sqlstate.Error](err)
	if !isFinal || !r.retryScope.isOpen() || r.transaction.isCommitting {
		return err
	}
	if !dependsOnData(sqlError) {
		// The error needs no verification of rows, but the notices before it may.
		if r.output.HasNotices() && !v.verifyNotices(sqlError) {
			r.output.DiscardNotices()
		}
		if mayDependOnCatalog(sqlError) && !v.hasSentRequest() {
			return cmp.Or(v.CheckLatestSchema(), err)
		}
		return err
	}
	if r.transaction.savepoints != nil && sqlError.Code[:2] != "23" {
		// The block may outlive the error, which can show that an object does not exist. A constraint violation cannot.
		r.catalogReads.ReadCatalog()
	}
	// A violation that the check finds belongs to an earlier row, so it also takes precedence.
	plannedSchema := r.Session.schema
	if checkError := v.CheckLatestSchema(); checkError != nil {
		return checkError
	}
	if r.Session.schema != plannedSchema && (sqlError.Code[:2] == "42" || sqlError.Code == sqlstate.InvalidSchemaName) {
		return kv.ErrSchemaChanged // The catalog that the check has adopted may have the missing object.
	}
	return err
}

// verifyNotices reports whether the notices before cause, which dependsOnData rejects, are known to show no provisional read,
// outdated catalog or deleted database. Unlike Check, it waits for no lock.
func (v *Verifier) verifyNotices(cause *sqlstate.Error) bool {
	r := v.runner
	if r.hasRoutineEndedTransaction() {
		return cause.Code != sqlstate.DatabaseDropped
	}
	isInterrupted := cause.Code == sqlstate.QueryCanceled || cause.Code == sqlstate.LockNotAvailable
	mayBeProvisional := !r.storage.isInteractive && r.storage.hasRead && r.storage.mayHaveStoredWrites && !r.storage.IsVerified()
	// A block with a savepoint can outlive cause, and its replay omits the interrupted statement.
	mayContinue := r.transaction.savepoints != nil
	if !isInterrupted || mayBeProvisional || mayContinue || r.retryScope.check != checkComplete || r.execution != executingForClient {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), verificationTimeout)
	defer cancel()
	latest, err := r.Session.fetchLatestSchema(ctx)
	if err != nil {
		return false
	}
	holds, err := r.catalogReads.holdUnder(len(r.catalogReads.oids), r.Session.schema.Catalog, latest.Catalog)
	return holds && err == nil
}
