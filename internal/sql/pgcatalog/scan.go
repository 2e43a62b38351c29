package pgcatalog

import (
	"fmt"
	"iter"
	"reflect"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// generators computes each system relation, by name. A relation without a generator describes a feature that is
// not supported, and is empty.
var generators = map[string]func(*scan){
	"pg_am": (*scan).listAccessMethods, "pg_attrdef": (*scan).listDefaults, "pg_attribute": (*scan).listAttributes,
	"pg_available_extensions": (*scan).listAvailableExtensions, "pg_class": (*scan).listClasses,
	"pg_collation": (*scan).listCollations, "pg_constraint": (*scan).listConstraints, "pg_database": (*scan).listDatabases,
	"pg_depend": (*scan).listDependencies, "pg_description": (*scan).listDescriptions, "pg_enum": (*scan).listEnumLabels,
	"pg_extension": (*scan).listExtensions, "pg_index": (*scan).listIndexes, "pg_language": (*scan).listLanguages,
	"pg_namespace": (*scan).listNamespaces, "pg_opclass": (*scan).listOperatorClasses, "pg_policy": (*scan).listPolicies,
	"pg_proc": (*scan).listProcedures, "pg_rewrite": (*scan).listRules, "pg_roles": (*scan).listRoles,
	"pg_sequence": (*scan).listSequences, "pg_settings": (*scan).listSettings, "pg_tablespace": (*scan).listTablespaces,
	"pg_statistic_ext": (*scan).listStatistics, "pg_db_role_setting": (*scan).listSessionDefaults,
	"pg_aggregate": (*scan).listAggregates, "pg_cast": (*scan).listCasts, "pg_operator": (*scan).listOperators,
	"pg_default_acl": (*scan).listDefaultACLs, "pg_range": (*scan).listRanges, "pg_timezone_names": (*scan).listTimeZones,
	"pg_trigger": (*scan).listTriggers, "pg_type": (*scan).listTypes, "pg_user": (*scan).listUsers,

	"pg_auth_members": (*scan).listMemberships, "pg_locks": (*scan).listLocks, "pg_stat_activity": (*scan).listSessions,

	"pg_indexes": (*scan).describeIndexes, "pg_matviews": (*scan).describeMaterializedViews,
	"pg_policies": (*scan).describePolicies, "pg_sequences": (*scan).describeSequences,
	"pg_tables": (*scan).describeTables, "pg_views": (*scan).describeViews,
	"pg_stat_all_indexes": (*scan).describeIndexStatistics, "pg_stat_user_indexes": (*scan).describeIndexStatistics,
	"pg_stat_all_tables": (*scan).describeTableStatistics, "pg_stat_user_tables": (*scan).describeTableStatistics,
	"pg_statio_all_indexes": (*scan).describeIndexStatistics, "pg_statio_user_indexes": (*scan).describeIndexStatistics,
	"pg_statio_all_tables": (*scan).describeTableStatistics, "pg_statio_user_tables": (*scan).describeTableStatistics,

	"domains": (*scan).listStandardDomains, "attributes": (*scan).listStandardAttributes,
	"domain_constraints": (*scan).listDomainConstraints, "enabled_roles": (*scan).listEnabledRoles,
	"table_privileges": (*scan).listTablePrivileges, "role_table_grants": (*scan).listTablePrivileges,
	"column_privileges": (*scan).listColumnPrivileges, "role_column_grants": (*scan).listColumnPrivileges,
	"routine_privileges": (*scan).listRoutinePrivileges, "role_routine_grants": (*scan).listRoutinePrivileges,
	"view_table_usage": (*scan).listViewTableUsage, "view_column_usage": (*scan).listViewColumnUsage,
	"character_sets": (*scan).listCharacterSets, "collations": (*scan).listStandardCollations,
	"check_constraints": (*scan).listStandardChecks, "columns": (*scan).listStandardColumns,
	"constraint_column_usage": (*scan).listConstraintColumnUsage, "constraint_table_usage": (*scan).listConstraintTableUsage,
	"key_column_usage": (*scan).listKeyColumnUsage, "parameters": (*scan).listStandardParameters,
	"referential_constraints": (*scan).listReferentialConstraints, "routines": (*scan).listStandardRoutines,
	"schemata": (*scan).listStandardSchemas, "sequences": (*scan).listStandardSequences,
	"table_constraints": (*scan).listTableConstraints, "tables": (*scan).listStandardTables,
	"triggers": (*scan).listStandardTriggers, "views": (*scan).listStandardViews,
}

// layout describes the rows of one system relation.
type layout struct {
	relationName    string
	positions       map[string]int
	locatingColumns []string
	// blankRow holds the value of each column that a generator omits: zero where PostgreSQL declares the column
	// NOT NULL, and otherwise NULL.
	blankRow []types.Datum
}

var getLayouts = sync.OnceValue(func() map[catalog.OID]*layout {
	layouts := map[catalog.OID]*layout{}
	for _, relation := range catalog.ListSystemRelations() {
		columns := relation.Columns
		result := &layout{relationName: relation.Name, positions: map[string]int{}, blankRow: make([]types.Datum, len(columns)),
			locatingColumns: locatingColumns[relation.Name]}
		for position, column := range columns {
			result.positions[column.Name] = position
			switch family := column.Type.Family; {
			case relation.IsSystemView:
			case family == types.FamilyBool || family == types.FamilyInt || family == types.FamilyOID:
				result.blankRow[position] = types.NewInt(0)
			case family == types.FamilyChar:
				result.blankRow[position] = types.NewText("")
			}
		}
		layouts[relation.OID] = result
	}
	return layouts
})

// SystemTables implements exec.SystemTables.
type SystemTables struct{}

// LookupFunctions implements exec.SystemTables.
func (SystemTables) LookupFunctions(name string) []*builtins.Function { return LookupFunctions(name) }

// ScanSystemTable implements exec.SystemTables. A sequence reads as one row of last_value, log_cnt and is_called.
func (SystemTables) ScanSystemTable(environment *exec.Environment, table *catalog.Table, equalities []types.Datum) ([][]types.Datum, error) {
	if sequence := environment.Catalog.GetSequence(table.OID); sequence != nil {
		if err := environment.Catalog.CheckUnsharedIndexID(sequence.ID); err != nil {
			return nil, err
		}
		state, err := environment.Txn.GetSequence(environment.StatementContext, sequence.ID)
		return [][]types.Datum{toDatums([]any{state.LastValue, 0, state.IsCalled})}, err
	}
	generate := generators[table.Name]
	if generate == nil {
		return nil, nil
	}
	s := &scan{
		Environment: environment, layout: getLayouts()[table.OID], equalities: equalities,
		formatter: NewFormatter(environment, deparse.StylePlain),
	}
	generate(s)
	environment.Meter.Shrink(s.chargedSize)
	return s.rows, s.err
}

// scan accumulates the rows of one system relation. After an error it ignores further rows.
type scan struct {
	*exec.Environment
	*layout
	formatter   *deparse.Formatter
	equalities  []types.Datum
	rows        [][]types.Datum
	chargedSize int
	err         error
}

// add appends a row, given as alternating column names and values. The result is valid until the next call.
func (s *scan) add(pairs ...any) row {
	added := row{s.layout, slices.Clone(s.blankRow)}
	size := len(added.values) * types.DatumSize
	if s.err == nil {
		s.err = s.Meter.Step(2 * len(pairs))
	}
	if s.err == nil {
		s.err = s.Meter.Grow(size)
	}
	if s.err == nil {
		s.rows, s.chargedSize = append(s.rows, added.values), s.chargedSize+size
	}
	return added.set(pairs...)
}

// row is a row under construction.
type row struct {
	*layout
	values []types.Datum
}

// set assigns alternating column names and values.
func (r row) set(pairs ...any) row {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		name, _ := pairs[0].(string)
		position, ok := r.positions[name]
		if !ok {
			panic(fmt.Sprintf("the system relation has no column %q", name))
		}
		r.values[position] = toDatum(pairs[1])
	}
	return r
}

// accepts reports whether the query can use a row whose named column has value. Generators test it before costly work.
func (s *scan) accepts(name string, value any) bool {
	expected := s.getExpected(name)
	return s.err == nil && (expected.IsNull() || types.AreIdentical(expected, toDatum(value)))
}

// getExpected returns the value that the query requires of the named column, or NULL.
func (s *scan) getExpected(name string) types.Datum {
	if len(s.equalities) == 0 {
		return types.Null
	}
	return s.equalities[s.positions[name]]
}

// check returns text and records err.
func (s *scan) check(text string, err error) string {
	if s.err == nil {
		s.err = err
	}
	if s.err == nil {
		s.err = s.Meter.Step(len(text))
	}
	return text
}

// toDatum converts a Go value. A byte is a "char", in which 0 is empty, and an empty slice is NULL.
func toDatum(value any) types.Datum {
	switch value := value.(type) {
	case types.Datum:
		return value
	case string:
		return types.NewText(value)
	case bool:
		return types.NewBool(value)
	case byte:
		return types.NewText(includeIf(value != 0, string(rune(value))))
	case rune:
		return types.NewText(string(value))
	case int:
		return types.NewInt(int64(value))
	case int16:
		return types.NewInt(int64(value))
	case int64:
		return types.NewInt(value)
	case catalog.OID:
		return types.NewInt(int64(value))
	case float64:
		return types.NewFloat(float64(float32(value)))
	case []string:
		return toArray(value)
	case []int16:
		return toArray(value)
	case []catalog.OID:
		return toArray(value)
	case nil:
		return types.Null
	default:
		panic("a value of type " + reflect.TypeOf(value).String() + " has no SQL representation")
	}
}

func toDatums[T any](values []T) []types.Datum {
	datums := make([]types.Datum, len(values))
	for i, value := range values {
		datums[i] = toDatum(value)
	}
	return datums
}

func toArray[T any](values []T) types.Datum {
	if len(values) == 0 {
		return types.Null
	}
	return types.NewArray(toDatums(values))
}

func toVector[T any](values []T) types.Datum { return types.NewVector(toDatums(values)) }

// choose returns first if condition holds, and otherwise second.
func choose[T any](condition bool, first, second T) T {
	if condition {
		return first
	}
	return second
}

func includeIf(condition bool, text string) string { return choose(condition, text, "") }

func convertEmptyToNull(text string) any { return choose[any](text == "", nil, text) }

func mapSlice[T, R any](values []T, convert func(T) R) []R {
	converted := make([]R, len(values))
	for i, value := range values {
		converted[i] = convert(value)
	}
	return converted
}

// locatingColumns gives the columns of each system relation that hold the OID of a table or of one of its parts.
var locatingColumns = map[string][]string{
	"pg_attrdef": {"adrelid"}, "pg_attribute": {"attrelid"}, "pg_class": {"oid"}, "pg_constraint": {"oid", "conrelid"},
	"pg_index": {"indrelid", "indexrelid"}, "pg_policy": {"polrelid"}, "pg_statistic_ext": {"stxrelid"}, "pg_trigger": {"tgrelid"},
}

// locateTable returns the only table that can have matching rows, which may be nil, or false if any table can.
func (s *scan) locateTable() (*catalog.Table, bool) {
	for _, name := range s.locatingColumns {
		if expected := s.getExpected(name); !expected.IsNull() && expected.GetInt() != 0 {
			oid := catalog.OID(expected.GetInt())
			if table := s.Catalog.GetTable(oid); table != nil {
				return choose(table.Kind == catalog.KindSystem, nil, table), true
			}
			return s.Catalog.GetOwningTable(oid), true
		}
	}
	return nil, false
}

// iterateUserTables yields the user's tables and views, or only those that can have matching rows.
func (s *scan) iterateUserTables() iter.Seq[*catalog.Table] {
	return func(yield func(*catalog.Table) bool) {
		s.iterateDefinitions()(func(table *catalog.Table) bool { return table.IsType() || yield(table) })
	}
}

// iterateUserTypes yields the composite types or the domains, or only those that can have matching rows.
func (s *scan) iterateUserTypes(kind catalog.TableKind) iter.Seq[*catalog.Table] {
	return func(yield func(*catalog.Table) bool) {
		s.iterateDefinitions()(func(table *catalog.Table) bool { return table.Kind != kind || yield(table) })
	}
}

func (s *scan) iterateDefinitions() iter.Seq[*catalog.Table] {
	if table, isLocated := s.locateTable(); isLocated {
		return slices.Values(choose(table != nil, []*catalog.Table{table}, nil))
	}
	return catalog.IterateObjects[*catalog.Table](s.Catalog)
}

// iterateTables yields the user's tables and views, then the system relations.
func (s *scan) iterateTables() iter.Seq[*catalog.Table] {
	return func(yield func(*catalog.Table) bool) {
		for table := range s.iterateUserTables() {
			if !yield(table) {
				return
			}
		}
		for _, relation := range catalog.ListSystemRelations() {
			if !yield(relation) {
				return
			}
		}
	}
}

// acceptsTable is accepts for the two columns that hold the schema and the name of table.
func (s *scan) acceptsTable(schemaColumn, nameColumn string, table *catalog.Table) bool {
	return s.accepts(nameColumn, table.Name) && s.accepts(schemaColumn, s.Catalog.GetSchemaName(table))
}

// iterateWithExpectedOID iterates over the objects of type T, or looks one up if the scan expects an OID in the named column.
func iterateWithExpectedOID[T catalog.Object](s *scan, name string) iter.Seq[T] {
	expected := s.getExpected(name)
	if expected.IsNull() {
		return catalog.IterateObjects[T](s.Catalog)
	}
	object, isFound := s.Catalog.GetObject(catalog.OID(expected.GetInt())).(T)
	return slices.Values(choose(isFound, []T{object}, nil))
}
