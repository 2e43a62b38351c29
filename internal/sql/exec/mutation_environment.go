package exec

import (
	"io"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// TriggerCall is one firing of a trigger.
type TriggerCall struct {
	Trigger  *catalog.Trigger
	Function *catalog.Function
	Table    *catalog.Table
	// Event is exactly one of catalog.TriggerOnInsert, TriggerOnUpdate, TriggerOnDelete and TriggerOnTruncate.
	Event catalog.TriggerType
	// OldRow and NewRow are nil where the event has no such row. They are never modified, by either side.
	OldRow, NewRow []types.Datum
	// Transitions is set if the trigger has a REFERENCING clause.
	Transitions *TransitionTables
}

// TransitionTables holds the rows that one event of a statement has affected, as records.
type TransitionTables struct {
	OldRows, NewRows []types.Datum
}

// TriggerRunner runs trigger functions.
type TriggerRunner interface {
	// CallTrigger returns the read-only row that the function returned, or nil for NULL.
	CallTrigger(environment *Environment, call TriggerCall) ([]types.Datum, error)
	// GetTriggerDepth returns the number of running trigger functions.
	GetTriggerDepth() int
	// AddTriggerDepth adds delta to that number.
	AddTriggerDepth(delta int)
	// SwapStableSavepoint makes STABLE and IMMUTABLE functions ignore the writes after savepoint, or none if it is
	// zero. It returns the previous value.
	SwapStableSavepoint(savepoint kv.Savepoint) kv.Savepoint
}

// HideWritesSince makes a cursor, before its first Next, ignore the writes after an earlier savepoint.
// If that is the savepoint of the calling statement, the system relations also hide the DDL since that statement's start.
func (c *Cursor) HideWritesSince(savepoint kv.Savepoint) {
	c.savepoint = savepoint
	if caller := c.environment.caller; caller != nil && caller.savepoint == savepoint {
		c.startCatalog = caller.startCatalog
	}
}

// CopyStream is the client's side of COPY. Its reader and writer pause the meter while they wait.
type CopyStream interface {
	// BeginCopyIn returns the concatenated data that the client sends.
	BeginCopyIn(isBinary bool, columnCount int) (io.Reader, error)
	// BeginCopyOut returns a writer that sends each Write as one message. It does not retain the bytes.
	BeginCopyOut(isBinary bool, columnCount int) (io.Writer, error)
}
