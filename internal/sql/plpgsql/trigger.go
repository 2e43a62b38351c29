package plpgsql

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// triggerDetails are the variables of a trigger function that follow NEW and OLD, in the order of listTriggerDetails.
var triggerDetails = []variable{
	{name: "tg_name", declaredType: types.Name},
	{name: "tg_when", declaredType: types.Text},
	{name: "tg_level", declaredType: types.Text},
	{name: "tg_op", declaredType: types.Text},
	{name: "tg_relid", declaredType: types.Oid},
	{name: "tg_relname", declaredType: types.Name},
	{name: "tg_table_name", declaredType: types.Name},
	{name: "tg_table_schema", declaredType: types.Name},
	{name: "tg_nargs", declaredType: types.Int4},
	{name: "tg_argv", declaredType: types.TextArray},
}

func (p *bodyParser) declareTriggerVariables() {
	compiled := p.program
	for i, name := range compiled.transitionNames {
		if name != "" {
			compiled.transitionSlots[i] = p.declare(variable{name: binder.TransitionTablePrefix + name, declaredType: compiled.resultType.GetArrayType()})
		}
	}
	compiled.triggerSlot = p.declare(variable{name: "new", declaredType: compiled.resultType})
	p.declare(variable{name: "old", declaredType: compiled.resultType})
	if compiled.usesTriggerDetails = strings.Contains(strings.ToLower(p.text), "tg_"); compiled.usesTriggerDetails {
		for _, detail := range triggerDetails {
			p.declare(detail)
		}
	}
}

// setTriggerVariables converts the rows of call, which a deferred trigger may have received before an ALTER TABLE.
func (f *frame) setTriggerVariables(call exec.TriggerCall) (err error) {
	values, rowType := f.values[f.program.triggerSlot:], f.program.resultType
	for i, row := range [...][]types.Datum{call.NewRow, call.OldRow} {
		if row == nil {
			continue
		}
		if values[i], err = f.convertVersion(types.NewRecord(call.Table.RowType, row), rowType); err != nil {
			return err
		}
	}
	if tables := call.Transitions; tables != nil {
		for i, rows := range [...][]types.Datum{tables.OldRows, tables.NewRows} {
			if f.program.transitionNames[i] == "" {
				continue
			}
			if f.values[f.program.transitionSlots[i]], err = f.convertArrayVersion(types.NewArray(rows), rowType); err != nil {
				return err
			}
		}
	}
	if f.program.usesTriggerDetails {
		copy(values[2:], listTriggerDetails(f.environment.Catalog, call))
	}
	return nil
}

func listTriggerDetails(schema *catalog.Catalog, call exec.TriggerCall) []types.Datum {
	trigger := call.Trigger
	timing, level := trigger.Type.GetKeywords()
	arguments := types.Null
	if len(trigger.Arguments) > 0 {
		elements := make([]types.Datum, len(trigger.Arguments))
		for i, argument := range trigger.Arguments {
			elements[i] = types.NewText(argument)
		}
		arguments = types.NewVector(elements)
	}
	schemaName := ""
	if owner := schema.GetSchema(call.Table.SchemaOID); owner != nil {
		schemaName = owner.Name
	}
	tableName := types.NewText(call.Table.Name)
	return []types.Datum{
		types.NewText(trigger.Name), types.NewText(timing), types.NewText(level), types.NewText(call.Event.GetEventKeyword()),
		types.NewInt(int64(call.Table.OID)), tableName, tableName, types.NewText(schemaName),
		types.NewInt(int64(len(trigger.Arguments))), arguments,
	}
}
