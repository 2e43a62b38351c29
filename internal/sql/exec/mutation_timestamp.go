package exec

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// updateTimestamp is the trigger function of the extension moddatetime. It sets the named column to the transaction's time.
func (w *tableWriter) updateTimestamp(arguments []string, event *triggerEvent) error {
	if event.timing != beforeRow || event.event != catalog.TriggerOnUpdate || len(arguments) != 1 {
		return sqlstate.Errorf(sqlstate.TriggerProtocolViolated, "moddatetime must be fired BEFORE UPDATE for each row, with the name of one column")
	}
	position, err := w.findTypedColumn(arguments[0], "timestamp or timestamptz", types.FamilyTimestamp, types.FamilyTimestampTZ)
	if err != nil {
		return err
	}
	// As in PostgreSQL, the column's precision does not apply.
	cast, _ := builtins.FindCast(types.TimestampTZ, w.target.Table.Columns[position].Type.GetBaseType(), builtins.Explicit)
	event.newRow[position], err = applyCast(w.environment, cast, types.NewInt(w.environment.TransactionTime))
	return err
}
