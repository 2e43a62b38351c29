package transaction

import (
	"cmp"
	"context"
	"time"

	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// verificationTimeout bounds the work of VerifyFailure, which can follow the statement's own timeout.
const verificationTimeout = time.Second

// VerifyFailure precedes Fail, under a context that is not canceled, and returns the error for the client. It leaves
// only verified completions in the output.
func (r *Runner) VerifyFailure(cause *sqlstate.Error) *sqlstate.Error {
	scope := &r.retryScope
	switch {
	case cause.Severity == output.SeverityFatal || r.transaction.isCommitting:
	case scope.check == checkPostponed:
		// The violation of an earlier statement takes precedence.
		r.storage.RollbackTo(scope.postponedEnd)
		cause = ConvertError(cmp.Or(r.runVerification(cause, r.Check), error(cause)))
	case scope.isOpen() && !r.hasSentRequest() && sqlstate.HasCode(cause, sqlstate.QueryCanceled):
		// An outdated routine that never ends would otherwise stay in use.
		if err := r.runVerification(cause, r.refreshCatalog); sqlstate.HasCode(err, sqlstate.DatabaseDropped) {
			cause = ConvertError(err)
		}
	}
	if steps := r.getRetrySteps(); scope.check != checkComplete && scope.postponedIndex < len(steps) {
		r.withdrawResults(steps[scope.postponedIndex])
	}
	return cause
}

// runVerification runs action, which fails with cause after verificationTimeout.
func (r *Runner) runVerification(cause error, action func() error) error {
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

func (r *Runner) refreshCatalog() error {
	_, err := r.database.Schemas.FetchNewer(r.environment.StatementContext, r.meter, r.schema)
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
