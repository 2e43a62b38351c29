package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func newDuplicateTriggerError(table *catalog.Table, name string) error {
	return sqlstate.Errorf(sqlstate.DuplicateObject, `trigger "%s" for relation "%s" already exists`, name, table.Name)
}

func (e *executor) createTrigger(statement *pg.CreateTrigStmt) error {
	// The grammar encodes the timing and the events as pg_trigger.tgtype does.
	trigger := &catalog.Trigger{
		Name: statement.Trigname, Type: catalog.TriggerType(statement.Timing | statement.Events), Arguments: catalog.GetStrings(statement.Args)}
	if statement.Row {
		trigger.Type |= catalog.TriggerForEachRow
	}
	table, err := e.resolveTable(statement.Relation)
	if err != nil {
		return err
	}
	if err := checkTriggerClauses(statement, trigger.Type, table); err != nil {
		return err
	}
	function, err := e.resolveFunction(pg.ObjectType_OBJECT_FUNCTION, &pg.ObjectWithArgs{Objname: statement.Funcname})
	if err != nil {
		return err
	}
	if !function.ReturnType.Is(types.Trigger) {
		return sqlstate.Errorf(sqlstate.InvalidObjectDefinition,
			"function %s must return type trigger", strings.Join(catalog.GetStrings(statement.Funcname), "."))
	}
	if function.SchemaOID == catalog.TemporarySchemaOID {
		return sqlstate.Unsupportedf("a trigger that calls a temporary function")
	}
	trigger.FunctionOID = function.OID
	for _, name := range catalog.GetStrings(statement.Columns) {
		column, err := table.ResolveColumn(name)
		if err != nil {
			return err
		}
		trigger.UpdateColumns = append(trigger.UpdateColumns, column.ID)
	}
	if statement.WhenClause != nil {
		if err := e.setTriggerCondition(trigger, table, statement.WhenClause); err != nil {
			return err
		}
	}
	return e.editTable(table, func(t *tableEditor) error { return t.addTrigger(trigger, statement.Replace) })
}

func checkTriggerClauses(statement *pg.CreateTrigStmt, triggerType catalog.TriggerType, table *catalog.Table) error {
	switch {
	case statement.Isconstraint:
		return sqlstate.Unsupportedf("CREATE CONSTRAINT TRIGGER")
	case len(statement.TransitionRels) > 0:
		return sqlstate.Unsupportedf("a trigger with transition tables")
	case table.Kind != catalog.KindTable:
		return sqlstate.Unsupportedf("a trigger on a view")
	case triggerType.Has(catalog.TriggerInsteadOf):
		return sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is a table`, table.Name).WithDetail("Tables cannot have INSTEAD OF triggers.")
	case triggerType.Has(catalog.TriggerOnTruncate | catalog.TriggerForEachRow):
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "TRUNCATE FOR EACH ROW triggers are not supported")
	}
	return nil
}

func (e *executor) setTriggerCondition(trigger *catalog.Trigger, table *catalog.Table, node *pg.Node) error {
	stored, err := e.formatCondition("WHEN", deparse.GetTriggerSite(table), node)
	if err != nil {
		return err
	}
	var problem string
	switch {
	case !trigger.Type.Has(catalog.TriggerForEachRow) && len(stored.UsedAliases) > 0:
		problem = "statement trigger's WHEN condition cannot reference column values"
	case trigger.Type.Has(catalog.TriggerOnInsert) && slices.Contains(stored.UsedAliases, "old"):
		problem = "INSERT trigger's WHEN condition cannot reference OLD values"
	case trigger.Type.Has(catalog.TriggerOnDelete) && slices.Contains(stored.UsedAliases, "new"):
		problem = "DELETE trigger's WHEN condition cannot reference NEW values"
	default:
		trigger.When, trigger.Dependencies = stored.Text, stored.Dependencies
		return nil
	}
	return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "%s", problem)
}

func (t *tableEditor) addTrigger(trigger *catalog.Trigger, canReplace bool) error {
	switch existing := t.table.FindTrigger(trigger.Name); {
	case existing == nil:
		trigger.OID = t.editor.AllocateOIDs(1)
		t.table.Triggers = append(t.table.Triggers, trigger)
		sortParts(t.table)
	case canReplace:
		trigger.OID, trigger.Comment = existing.OID, existing.Comment
		*existing = *trigger
	default:
		return newDuplicateTriggerError(t.table, trigger.Name)
	}
	return nil
}
