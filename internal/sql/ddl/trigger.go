package ddl

import (
	"cmp"
	"math/bits"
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
		Name: statement.Trigname, Type: catalog.TriggerType(statement.Timing | statement.Events), Arguments: catalog.GetStrings(statement.Args),
		IsConstraint: statement.Isconstraint, Deferrable: statement.Deferrable, InitiallyDeferred: statement.Initdeferred}
	if statement.Row {
		trigger.Type |= catalog.TriggerForEachRow
	}
	table, err := resolveUnowned(e, func() (*catalog.Table, error) { return e.resolveTable(statement.Relation) })
	if err != nil {
		return err
	}
	if err := cmp.Or(e.CheckPrivilege(table, catalog.PrivilegeTrigger), checkTriggerClauses(statement, trigger.Type, table),
		setTransitionTables(trigger, statement, table)); err != nil {
		return err
	}
	function, err := resolveUnowned(e, func() (*catalog.Function, error) { return e.resolveTriggerFunction(statement.Funcname) })
	if err == nil {
		err = e.CheckPrivilege(function, catalog.PrivilegeExecute)
	}
	if err != nil {
		return err
	}
	if !function.ReturnType.Is(types.Trigger) {
		return sqlstate.Errorf(sqlstate.InvalidObjectDefinition,
			"function %s must return type trigger", strings.Join(catalog.GetStrings(statement.Funcname), "."))
	}
	trigger.FunctionOID = function.OID
	for _, name := range catalog.GetStrings(statement.Columns) {
		column, err := table.ResolveColumn(name)
		if err != nil {
			return err
		}
		if slices.Contains(trigger.UpdateColumns, column.ID) {
			return sqlstate.Errorf(sqlstate.DuplicateColumn, `column "%s" specified more than once`, name)
		}
		trigger.UpdateColumns = append(trigger.UpdateColumns, column.ID)
	}
	if statement.WhenClause != nil {
		if err := e.setTriggerCondition(trigger, table, statement.WhenClause); err != nil {
			return err
		}
	}
	if function == catalog.TimestampTrigger {
		trigger.Dependencies = mergeDependencies(trigger.Dependencies, []catalog.Dependency{{OID: e.Catalog.FindExtension(function.Name).OID}})
	}
	return e.editTable(table, func(t *tableEditor) error { return t.addTrigger(trigger, statement.Replace) })
}

func (e *executor) resolveTriggerFunction(names []*pg.Node) (*catalog.Function, error) {
	name := strings.TrimPrefix(strings.Join(catalog.GetStrings(names), "."), catalog.SystemSchemaName+".")
	for _, function := range catalog.BuiltinTriggers {
		if function.Name == name && function != catalog.TimestampTrigger {
			return function, nil
		}
	}
	schemaName, name, err := catalog.SplitName(names)
	if extension := e.Catalog.FindExtension(name); err == nil && extension != nil && name == catalog.TimestampTrigger.Name &&
		slices.Contains(e.Catalog.GetSearchedSchemas(e.SearchPath, schemaName), e.Catalog.GetSchema(extension.SchemaOID)) {
		return catalog.TimestampTrigger, nil
	}
	return e.resolveFunction(pg.ObjectType_OBJECT_FUNCTION, &pg.ObjectWithArgs{Objname: names})
}

func checkTriggerClauses(statement *pg.CreateTrigStmt, triggerType catalog.TriggerType, table *catalog.Table) error {
	isView, isInsteadOf, isRow := table.Kind == catalog.KindView, triggerType.Has(catalog.TriggerInsteadOf), statement.Row
	newViewError := func(detail string) error {
		return sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is a view`, table.Name).WithDetail("%s", detail)
	}
	switch {
	case !isView && table.Kind != catalog.KindTable:
		return newRelationKindError(catalog.Relation{Table: table}, `relation "%s" cannot have triggers`, table.Name)
	case !isView && isInsteadOf:
		return sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is a table`, table.Name).WithDetail("Tables cannot have INSTEAD OF triggers.")
	case isView && isRow && !isInsteadOf:
		return newViewError("Views cannot have row-level BEFORE or AFTER triggers.")
	case isView && triggerType.Has(catalog.TriggerOnTruncate):
		return newViewError("Views cannot have TRUNCATE triggers.")
	case isRow && triggerType.Has(catalog.TriggerOnTruncate):
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "TRUNCATE FOR EACH ROW triggers are not supported")
	case isInsteadOf && (!isRow || statement.WhenClause != nil || len(statement.Columns) > 0):
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "INSTEAD OF triggers must be FOR EACH ROW, without a WHEN condition or a column list")
	case statement.Constrrel != nil:
		return sqlstate.Unsupportedf("the FROM clause of a constraint trigger")
	}
	return nil
}

// setTransitionTables applies the REFERENCING clause.
func setTransitionTables(trigger *catalog.Trigger, statement *pg.CreateTrigStmt, table *catalog.Table) error {
	const events = catalog.TriggerOnInsert | catalog.TriggerOnUpdate | catalog.TriggerOnDelete
	for _, node := range statement.TransitionRels {
		transition := node.GetTriggerTransition()
		name, keyword, excludedEvent := &trigger.OldTableName, "OLD", catalog.TriggerOnInsert
		if transition.IsNew {
			name, keyword, excludedEvent = &trigger.NewTableName, "NEW", catalog.TriggerOnDelete
		}
		switch {
		case table.Kind == catalog.KindView:
			return sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is a view`, table.Name).WithDetail("Triggers on views cannot have transition tables.")
		case trigger.Type.Has(catalog.TriggerBefore):
			return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "transition table name can only be specified for an AFTER trigger")
		case !transition.IsTable || bits.OnesCount8(uint8(trigger.Type&events)) != 1 || len(statement.Columns) > 0:
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, "transition tables need one event of INSERT, UPDATE or DELETE, without a column list")
		case trigger.Type.Has(excludedEvent):
			return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "%s TABLE cannot be specified for a trigger on this event", keyword)
		case *name != "" || transition.Name == trigger.OldTableName || transition.Name == trigger.NewTableName:
			return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "OLD TABLE and NEW TABLE must each have one name, and not the same")
		}
		*name = transition.Name
	}
	return nil
}

func (e *executor) setTriggerCondition(trigger *catalog.Trigger, table *catalog.Table, node *pg.Node) error {
	stored, err := e.formatCondition("WHEN", deparse.GetTriggerSite(table), node)
	if err != nil {
		return err
	}
	isGeneratedInNewRow := func(column catalog.Column) bool {
		isRead := slices.Contains(stored.Dependencies, catalog.Dependency{OID: table.OID, ColumnID: column.ID}) &&
			strings.Contains(stored.Text, "new."+types.QuoteIdentifier(column.Name))
		return column.Generated != "" && (isRead || strings.Contains(stored.Text, "new.*"))
	}
	var problem string
	switch {
	case !trigger.Type.Has(catalog.TriggerForEachRow) && len(stored.UsedAliases) > 0:
		problem = "statement trigger's WHEN condition cannot reference column values"
	case trigger.Type.Has(catalog.TriggerOnInsert) && slices.Contains(stored.UsedAliases, "old"):
		problem = "INSERT trigger's WHEN condition cannot reference OLD values"
	case trigger.Type.Has(catalog.TriggerOnDelete) && slices.Contains(stored.UsedAliases, "new"):
		problem = "DELETE trigger's WHEN condition cannot reference NEW values"
	case trigger.Type.Has(catalog.TriggerBefore) && slices.ContainsFunc(table.Columns, isGeneratedInNewRow):
		problem = "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
	default:
		trigger.When, trigger.Dependencies = stored.Text, stored.Dependencies
		return nil
	}
	return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "%s", problem)
}

func (t *tableEditor) addTrigger(trigger *catalog.Trigger, canReplace bool) error {
	switch existing := t.table.FindTrigger(trigger.Name); {
	case existing == nil:
		trigger.OID = t.allocateOID()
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
