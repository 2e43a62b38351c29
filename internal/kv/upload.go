package kv

import "github.com/baltra/baltradb/internal/sqlstate"

// ErrStatementTimeout is the cause with which statement_timeout cancels a context.
var ErrStatementTimeout = sqlstate.Errorf(sqlstate.QueryCanceled, "canceling statement due to statement timeout")
