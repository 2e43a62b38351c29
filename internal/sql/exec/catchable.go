package exec

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// fatalClasses are the SQLSTATE classes that no handler catches: the session must see conflicts, exhausted budgets,
// cancellation and lost storage.
var fatalClasses = []string{"08", "40", "53", "57", "58", "XX"}

// canPostpone reports whether err depends only on the values of a row, so that an early evaluation can leave it to the row's consumer.
func canPostpone(err error) bool {
	return IsCatchable(err) && !sqlstate.HasCode(err, sqlstate.LockNotAvailable)
}

// IsCatchable reports whether a statement can continue after err.
func IsCatchable(err error) bool {
	sqlError, isSQLError := errors.AsType[*sqlstate.Error](err)
	// A routine that was written for PostgreSQL expects no such wait, and its handler would silently skip the write.
	if isSQLError && sqlError.Routine == sqlstate.SerializabilityWaitRoutine {
		return false
	}
	return isSQLError && (sqlError.IsRaised() || !slices.Contains(fatalClasses, string(sqlError.Code[:2])))
}
