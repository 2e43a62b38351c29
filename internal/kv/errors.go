package kv

import (
	"errors"
	"fmt"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Errors that the caller handles. Every other failure is a *sqlstate.Error for the client, or the context's cause.
var (
	// ErrConflict means that something the transaction read has changed. Call Txn.RestartStatement, or report 40001.
	ErrConflict = errors.New("could not serialize access due to concurrent update")
	// ErrConditionChanged is an ErrConflict from Txn.Commit: a verified condition no longer holds, so the same writes cannot commit.
	ErrConditionChanged = fmt.Errorf("%w", ErrConflict)
	// ErrSchemaChanged means that the transaction's schema version is outdated. Call Database.LoadCatalog,
	// Txn.SetSchemaVersion and Txn.RestartStatement, and plan again.
	ErrSchemaChanged = errors.New("could not serialize access due to concurrent schema change")
	// ErrSequenceExhausted means that a sequence without Cycle has reached its limit.
	ErrSequenceExhausted = errors.New("sequence reached its limit")
	// ErrDatabaseNotFound means that no database has the name.
	ErrDatabaseNotFound = errors.New("database does not exist")
	// ErrDatabaseExists means that a database has the name.
	ErrDatabaseExists = errors.New("database already exists")
	// ErrDatabaseDeleted refuses the creation of a database from a backup after its deletion in this cluster.
	ErrDatabaseDeleted = errors.New("database was deleted")
	// ErrDeleteProtected refuses the deletion of a database with Header.IsDeleteProtected.
	ErrDeleteProtected = errors.New("database has delete protection")
	// ErrLoadAborted means that a creation or a restore has had no effect.
	ErrLoadAborted = errors.New("another request created, restored or deleted the database meanwhile, or the load stalled")
	// ErrDiskFull means that a creation or a restore has had no effect.
	ErrDiskFull = errors.New("a storage node has too little free disk space for a copy of a database: add storage nodes or delete data")
	// ErrBeforeHistory refuses a time before a database's creation or first backup, or outside the restore window.
	ErrBeforeHistory = errors.New("the backup holds no state of the database from that time")
	// ErrHistoryGap refuses a time at which the object store had long been unreachable, or whose commits a forced recovery may have lost.
	ErrHistoryGap = errors.New("the backup has a gap at that time")
	// ErrHistoryMissing refuses a state whose objects the current store lacks.
	ErrHistoryMissing = errors.New("the backup store lacks that state, which may be from before it was changed or emptied")
	// ErrHistoryUnavailable means that the object store is unreachable.
	ErrHistoryUnavailable = errors.New("the backup is unavailable")
	// ErrSnapshotNotFound means that the database has no such snapshot.
	ErrSnapshotNotFound = errors.New("snapshot does not exist")
	// ErrTooManySnapshots means that the database has MaxSnapshotCount snapshots.
	ErrTooManySnapshots = fmt.Errorf("database has reached the limit of %d snapshots", MaxSnapshotCount)
)

// NewRestoredError returns the error that ends the sessions of a replaced incarnation.
func NewRestoredError() *sqlstate.Error { return newTerminationError("restored") }

// NewSuspendedError returns the error that ends the sessions of a suspended database.
func NewSuspendedError() *sqlstate.Error { return newTerminationError("suspended") }

func newTerminationError(event string) *sqlstate.Error {
	return &sqlstate.Error{Severity: "FATAL", Code: sqlstate.AdminShutdown, Message: "terminating connection because the database was " + event}
}

// NewReadOnlyError refuses an action to a session of the read-only password.
func NewReadOnlyError(action string) error {
	return sqlstate.Errorf(sqlstate.ReadOnlySQLTransaction, "cannot %s with the read-only password", action)
}
