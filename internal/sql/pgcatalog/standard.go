package pgcatalog

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
)

func formatYesOrNo(condition bool) string { return choose(condition, "YES", "NO") }

// nameColumns are the three columns by which information_schema names an object.
type nameColumns struct{ database, schema, name string }

func makeNameColumns(prefix string) nameColumns {
	return nameColumns{prefix + "_catalog", prefix + "_schema", prefix + "_name"}
}

var (
	tableColumns       = makeNameColumns("table")
	constraintColumns  = makeNameColumns("constraint")
	uniqueColumns      = makeNameColumns("unique_constraint")
	typeColumns        = makeNameColumns("udt")
	resultColumns      = makeNameColumns("type_udt")
	collationColumns   = makeNameColumns("collation")
	sequenceColumns    = makeNameColumns("sequence")
	routineColumns     = makeNameColumns("routine")
	specificColumns    = makeNameColumns("specific")
	triggerColumns     = makeNameColumns("trigger")
	eventObjectColumns = nameColumns{"event_object_catalog", "event_object_schema", "event_object_table"}
)

// setName assigns the name of an object of the named schema.
func (s *scan) setName(target row, columns nameColumns, schemaName, name string) row {
	return target.set(columns.database, s.Session.GetDatabaseName(), columns.schema, schemaName, columns.name, name)
}

// setObjectName assigns the name of object.
func (s *scan) setObjectName(target row, columns nameColumns, object catalog.Object) row {
	return s.setName(target, columns, s.Catalog.GetSchemaName(object), object.GetHeader().Name)
}

func (s *scan) acceptsStandardTable(table *catalog.Table) bool {
	return table.Kind != catalog.KindMaterializedView && s.acceptsTable(tableColumns.schema, tableColumns.name, table) && s.isAccessible(table)
}

func (s *scan) listStandardSchemas() {
	for _, schema := range listSchemas(s.Catalog) {
		if s.isAccessible(schema) {
			s.add("catalog_name", s.Session.GetDatabaseName(), "schema_name", schema.Name, "schema_owner", s.getRoleName(schema.GetOwner()))
		}
	}
}

func (s *scan) listStandardTables() {
	for table := range s.iterateTables() {
		if s.acceptsStandardTable(table) {
			tableType := choose(catalog.IsTemporary(table.OID), "LOCAL TEMPORARY", choose(getRelationKind(table) == 'r', "BASE TABLE", "VIEW"))
			isInsertable := getRelationKind(table) == 'r' || getUpdateMask(s.Environment, table, false)&canInsert != 0
			s.setObjectName(s.add("table_type", tableType, "is_insertable_into", formatYesOrNo(isInsertable),
				"is_typed", "NO"), tableColumns, table)
		}
	}
}

func (s *scan) listStandardViews() {
	for view := range s.iterateTables() {
		if getRelationKind(view) == 'v' && s.acceptsStandardTable(view) {
			isUpdatable := formatYesOrNo(getUpdateMask(s.Environment, view, false)&canUpdate != 0)
			s.setObjectName(s.add("view_definition", s.formatView(view), "is_updatable", isUpdatable, "is_insertable_into", isUpdatable,
				"check_option", strings.ToUpper(cmp.Or(view.GetOption(catalog.CheckOptionName), "none")),
				"is_trigger_updatable", formatYesOrNo(view.HasInsteadOfTrigger(catalog.TriggerOnUpdate)),
				"is_trigger_deletable", formatYesOrNo(view.HasInsteadOfTrigger(catalog.TriggerOnDelete)),
				"is_trigger_insertable_into", formatYesOrNo(view.HasInsteadOfTrigger(catalog.TriggerOnInsert))), tableColumns, view)
		}
	}
}

func (s *scan) listStandardColumns() {
	for table := range s.iterateTables() {
		if !s.acceptsStandardTable(table) {
			continue
		}
		var isUpdatable []bool
		if table.Kind == catalog.KindView {
			isUpdatable = listUpdatableColumns(s.Environment, table)
		}
		for i := range table.Columns {
			if s.accepts("column_name", table.Columns[i].Name) &&
				(s.Catalog.IsOwner(s.Access.RoleOID, table) || s.Catalog.HasColumnPrivilege(s.Access.RoleOID, table, catalog.ACLColumn.GetPrivileges(), table.Columns[i].ID)) {
				s.addStandardColumn(table, &table.Columns[i], getRelationKind(table) == 'r' || isUpdatable != nil && isUpdatable[i])
			}
		}
	}
}

func (s *scan) addStandardColumn(table *catalog.Table, column *catalog.Column, isUpdatable bool) {
	added := s.add("column_name", column.Name, "ordinal_position", column.ID, "is_nullable", formatYesOrNo(!column.NotNull),
		"dtd_identifier", strconv.Itoa(int(column.ID)),
		"is_self_referencing", "NO", "is_identity", formatYesOrNo(column.Identity != catalog.IdentityNone), "identity_cycle", "NO",
		"is_generated", choose(column.Generated != "", "ALWAYS", "NEVER"), "is_updatable", formatYesOrNo(isUpdatable))
	s.setObjectName(added, tableColumns, table)
	valueType := column.Type
	if domain := valueType.Domain; domain != nil {
		s.setTypeName(added, domainColumns, valueType)
		if s.Catalog.GetTable(catalog.GetDefiningOID(valueType)).Columns[0].NotNull {
			added.set("is_nullable", "NO")
		}
		valueType = domain.Base
	}
	s.setTypeName(setTypeFacets(added, valueType), typeColumns, valueType)
	if column.Collation != "" {
		s.setName(added, collationColumns, catalog.SystemSchemaName, column.Collation)
	}
	if column.DefaultOID != 0 {
		added.set(choose(column.Generated != "", "generation_expression", "column_default"), s.check(s.formatter.FormatDefault(table, column)))
	}
	if column.Identity != catalog.IdentityNone {
		sequence := s.Catalog.GetIdentitySequence(column)
		added.set("identity_generation", choose(column.Identity == catalog.IdentityAlways, "ALWAYS", "BY DEFAULT"),
			"identity_start", formatInteger(sequence.Start), "identity_increment", formatInteger(sequence.Increment),
			"identity_maximum", formatInteger(sequence.Maximum), "identity_minimum", formatInteger(sequence.Minimum),
			"identity_cycle", formatYesOrNo(sequence.Cycle))
	}
}

func formatInteger(value int64) string { return strconv.FormatInt(value, 10) }

func (s *scan) listStandardSequences() {
	for sequence := range catalog.IterateObjects[*catalog.Sequence](s.Catalog) {
		if s.Catalog.IsIdentitySequence(sequence) || !s.isAccessible(sequence) {
			continue
		}
		facets := getTypeFacets(sequence.Type)
		s.setObjectName(s.add("data_type", sequence.Type.String(), "numeric_precision", facets.precision,
			"numeric_precision_radix", facets.radix, "numeric_scale", facets.scale, "start_value", formatInteger(sequence.Start),
			"minimum_value", formatInteger(sequence.Minimum), "maximum_value", formatInteger(sequence.Maximum),
			"increment", formatInteger(sequence.Increment), "cycle_option", formatYesOrNo(sequence.Cycle)), sequenceColumns, sequence)
	}
}

func (s *scan) listStandardTriggers() {
	for table := range s.iterateUserTables() {
		firingCounts := map[string]int{}
		for _, trigger := range table.Triggers {
			timing, level := trigger.Type.GetKeywords()
			for _, event := range deparse.ListTriggerEvents(trigger) {
				firingCounts[event+timing+level]++
				added := s.add("event_manipulation", event, "action_order", firingCounts[event+timing+level],
					"action_statement", s.formatter.FormatTriggerAction(trigger), "action_orientation", level, "action_timing", timing,
					"action_reference_old_table", convertEmptyToNull(trigger.OldTableName), "action_reference_new_table", convertEmptyToNull(trigger.NewTableName))
				s.setName(added, triggerColumns, s.Catalog.GetSchemaName(table), trigger.Name)
				s.setObjectName(added, eventObjectColumns, table)
				if trigger.When != "" {
					result, err := s.formatter.FormatText(deparse.GetTriggerSite(table), trigger.When)
					added.set("action_condition", s.check(result.Text, err))
				}
			}
		}
	}
}

func (s *scan) setSpecificName(target row, function *catalog.Function) row {
	return s.setName(target, specificColumns, s.Catalog.GetSchemaName(function), fmt.Sprintf("%s_%d", function.Name, function.OID))
}

func (s *scan) listStandardRoutines() {
	for function := range catalog.IterateObjects[*catalog.Function](s.Catalog) {
		if !s.isAccessible(function) {
			continue
		}
		added := s.add("routine_type", choose(function.IsProcedure, "PROCEDURE", "FUNCTION"),
			"routine_body", choose(function.Language == catalog.LanguageSQL, "SQL", "EXTERNAL"), "routine_definition", includeIf(!function.HasStandardBody, function.Body),
			"external_language", strings.ToUpper(function.Language), "parameter_style", "GENERAL",
			"is_deterministic", formatYesOrNo(function.Volatility == catalog.Immutable), "sql_data_access", "MODIFIES",
			"schema_level_routine", "YES", "max_dynamic_result_sets", 0, "as_locator", "NO", "is_udt_dependent", "NO",
			"security_type", choose(function.SecurityDefiner, "DEFINER", "INVOKER"))
		s.setObjectName(s.setSpecificName(added, function), routineColumns, function)
		if result := function.ReturnType; !function.IsProcedure {
			added.set("data_type", getStandardTypeName(result), "dtd_identifier", "0", "is_null_call", formatYesOrNo(function.Strict))
			s.setTypeName(added, resultColumns, result)
		}
	}
}

func (s *scan) listStandardParameters() {
	for function := range catalog.IterateObjects[*catalog.Function](s.Catalog) {
		for i, parameter := range function.Parameters {
			added := s.add("ordinal_position", i+1,
				"parameter_mode", includeIf(parameter.Mode.IsInput(), "IN")+includeIf(parameter.Mode.IsOutput(), "OUT"),
				"is_result", "NO", "as_locator", "NO", "parameter_name", convertEmptyToNull(parameter.Name),
				"data_type", getStandardTypeName(parameter.Type), "dtd_identifier", strconv.Itoa(i+1),
				"parameter_default", s.formatRowExpression(nil, parameter.Default))
			s.setTypeName(s.setSpecificName(added, function), typeColumns, parameter.Type)
		}
	}
}
