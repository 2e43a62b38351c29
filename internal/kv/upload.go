package kv

import "github.com/baltra/baltradb/internal/sqlstate"

// ErrStatementTimeout is the cause with which statement_timeout cancels a context.
var ErrStatementTimeout = sqlstate.Errorf(sqlstate.QueryCanceled, "canceling statement due to statement timeout")

// PendingUpload is a commit whose upload may take longer than the backup's promised lag, so that Database.WaitForUpload must
// precede its acknowledgment. The zero value needs no wait.
type PendingUpload struct {
	Version Version
	// IsRequired makes the wait last even if the upload is expected in time, and beyond ErrStatementTimeout.
	IsRequired bool
}
