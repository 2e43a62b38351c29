package kv

import "errors"

// Errors that the caller handles. Every other failure is a *sqlstate.Error for the client, or the context's cause.
var (
	// ErrConflict means that something the transaction read has changed. Call Txn.RestartStatement, or report 40001.
	ErrConflict = errors.New("could not serialize access due to concurrent update")
	// ErrNotPatched means that a patch does not apply to its key, or that the key is locked or not in the home range.
	ErrNotPatched = errors.New("the patch was not applied")
	// ErrSchemaChanged means that the transaction's schema version is outdated. Call Database.LoadCatalog,
	// Txn.SetSchemaVersion and Txn.RestartStatement, and plan again.
	ErrSchemaChanged = errors.New("could not serialize access due to concurrent schema change")
	// ErrSequenceExhausted means that a sequence without Cycle has reached its limit.
	ErrSequenceExhausted = errors.New("sequence reached its limit")
	// ErrDatabaseNotFound means that no database has the name.
	ErrDatabaseNotFound = errors.New("database does not exist")
	// ErrDatabaseExists means that a database has the name.
	ErrDatabaseExists = errors.New("database already exists")
)
