package transaction

import (
	"errors"
	"runtime/debug"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// IsRetryable reports whether a statement can succeed at a newer snapshot.
func IsRetryable(err error) bool {
	return errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrSchemaChanged)
}

// ConvertError returns the error that a client receives for err.
func ConvertError(err error) *sqlstate.Error {
	if IsRetryable(err) {
		return sqlstate.Errorf(sqlstate.SerializationFailure, "%s", err.Error()).
			WithHint("The transaction might succeed if retried.")
	}
	converted := sqlstate.Convert(err)
	if sqlstate.HasCode(converted, sqlstate.DatabaseDropped) {
		fatal := *converted
		fatal.Severity = output.SeverityFatal
		return &fatal
	}
	return converted
}

// newUndeliveredResultError replaces an error that follows a commit, since any other code states that nothing was stored.
func newUndeliveredResultError(cause error) error {
	return sqlstate.Errorf(sqlstate.StatementCompletionUnknown, "the statement has committed, but its result could not be returned").
		WithDetail("%s", sqlstate.Convert(cause).Message)
}

// dependsOnData reports whether an error follows from the catalog and the rows, rather than from the connection, the
// transaction's state, a conflict, a limit, a timeout or a defect.
func dependsOnData(err *sqlstate.Error) bool {
	if err.IsRaised() {
		return true
	}
	switch err.Code[:2] {
	case "08", "25", "40", "53", "57", "XX":
		return false
	}
	return err.Code != sqlstate.LockNotAvailable
}

// mayDependOnCatalog reports whether an error that dependsOnData rejects can come from an outdated catalog.
func mayDependOnCatalog(err *sqlstate.Error) bool {
	switch err.Code {
	case sqlstate.ReadOnlySQLTransaction, sqlstate.ActiveSQLTransaction, sqlstate.OutOfMemory, sqlstate.InternalError:
		return true
	}
	return false
}

// convertPanic passes on the error with which an output function, which cannot return one, panics. Any other panic during a commit
// leaves its outcome unknown.
func (r *Runner) convertPanic(cause any) error {
	r.meter.Start(r.environment.StatementContext)
	if !r.hasRoutineEndedTransaction() {
		r.output.DiscardNotices()
	}
	if outputError, isOutputError := cause.(*sqlstate.Error); isOutputError {
		return outputError
	}
	r.database.Logger.Error("statement panicked", "cause", cause, "stack", string(debug.Stack()))
	if r.transaction.isCommitting || r.Autocommit.isCommitPending {
		r.transaction.isCommitting, r.Autocommit.isCommitPending = true, false
		return sqlstate.Errorf(sqlstate.StatementCompletionUnknown, "the outcome of the commit is unknown").WithDetail("Internal error: %v.", cause)
	}
	return sqlstate.Errorf(sqlstate.InternalError, "internal error: %v", cause)
}

// hasRoutineEndedTransaction reports whether the running routine has executed COMMIT or ROLLBACK. That has verified its
// catalog and its reads, and it has locked every read since.
func (r *Runner) hasRoutineEndedTransaction() bool {
	return r.transaction.continuesRoutine && !r.retryScope.isRetryable()
}

// IsDataError reports whether err follows from the catalog and the rows.
func IsDataError(err error) bool { return dependsOnData(ConvertError(err)) }
