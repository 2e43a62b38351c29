package exec

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/textsearch"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// updateSearchVector is the built-in trigger function tsvector_update_trigger. Its arguments are a tsvector column, a
// configuration and the text columns.
func (w *tableWriter) updateSearchVector(arguments []string, event *triggerEvent) error {
	if event.timing != beforeRow || event.newRow == nil || len(arguments) < 3 {
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "%s must be fired BEFORE INSERT or UPDATE for each row, "+
			"with the arguments tsvector_field, ts_config, text_field1, ...", catalog.TextSearchTrigger.Name)
	}
	target, err := w.findTypedColumn(arguments[0], "tsvector", types.FamilyTSVector)
	if err != nil {
		return err
	}
	if !strings.Contains(arguments[1], ".") {
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, `text search configuration name "%s" must be schema-qualified`, arguments[1])
	}
	configuration, err := textsearch.ResolveConfiguration(arguments[1])
	if err != nil {
		return err
	}
	var texts []string
	isStale := event.event == catalog.TriggerOnInsert
	for _, name := range arguments[2:] {
		position, err := w.findTypedColumn(name, "a character", types.FamilyText, types.FamilyCIText)
		if err != nil {
			return err
		}
		texts, isStale = append(texts, event.newRow[position].GetText()), isStale || slices.Contains(event.assignedPositions, position)
	}
	if !isStale {
		return nil
	}
	vector, err := configuration.MakeVector(w.environment.Meter, 0, texts...)
	event.newRow[target] = types.NewTSVector(vector)
	return err
}

func (w *tableWriter) findTypedColumn(name, typeDescription string, families ...types.Family) (int, error) {
	position := w.target.Table.FindColumn(name)
	if position < 0 {
		return 0, sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, name)
	}
	if !slices.Contains(families, w.target.Table.Columns[position].Type.Family) {
		return 0, sqlstate.Errorf(sqlstate.DatatypeMismatch, `column "%s" is not of %s type`, name, typeDescription)
	}
	return position, nil
}
