package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// addConstraint adds a table constraint and checks the existing rows against it.
func (t *tableEditor) addConstraint(constraint *pg.Constraint) error {
	switch constraint.Contype {
	case pg.ConstrType_CONSTR_GENERATED:
		column, err := t.table.ResolveColumn(constraint.Keys[0].GetString_().GetSval())
		if err != nil {
			return err
		}
		return t.setGenerated(column, constraint.RawExpr)
	case pg.ConstrType_CONSTR_CHECK:
		return t.addCheck(constraint)
	case pg.ConstrType_CONSTR_PRIMARY:
		return t.addKey(constraint, catalog.ConstraintPrimaryKey)
	case pg.ConstrType_CONSTR_UNIQUE:
		return t.addKey(constraint, catalog.ConstraintUnique)
	case pg.ConstrType_CONSTR_EXCLUSION:
		return t.addExclusion(constraint)
	case pg.ConstrType_CONSTR_FOREIGN:
		return t.addForeignKey(constraint)
	default:
		return sqlstate.Unsupportedf("a constraint of type %s", formatEnumName(constraint.Contype.String(), "CONSTR_"))
	}
}

// formatCondition returns the stored form of a boolean expression. construct names it in a type error.
func (e *executor) formatCondition(construct string, site binder.ExpressionSite, node *pg.Node) (deparse.Result, error) {
	site.Type = nil
	stored, err := e.getFormatter().FormatNode(site, node)
	switch {
	case err != nil || stored.Root.Type.Is(types.Bool):
		return stored, err
	case node.GetAConst().GetSval() == nil && !node.GetAConst().GetIsnull():
		return stored, sqlstate.Errorf(sqlstate.DatatypeMismatch,
			"argument of %s must be type boolean, not type %s", construct, stored.Root.Type)
	}
	site.Type = types.Bool
	return e.getFormatter().FormatNode(site, node)
}

func (t *tableEditor) addCheck(constraint *pg.Constraint) error {
	if err := t.save(); err != nil {
		return err
	}
	stored, err := t.formatCondition("CHECK", binder.GetCheckSite(t.getSaved()), constraint.RawExpr)
	if err != nil {
		return err
	}
	var columnNames []string
	if ids := catalog.ListColumnIDs(stored.Dependencies, t.table.OID); len(ids) == 1 && !t.table.IsType() {
		columnNames = t.table.GetColumnNames(ids)
	}
	name, err := t.chooseConstraintName(constraint.Conname, columnNames, "check")
	if err != nil && t.isNew {
		return sqlstate.Errorf(sqlstate.DuplicateObject, `check constraint "%s" already exists`, name)
	} else if err != nil {
		return err
	}
	check := &catalog.Check{
		OID: t.allocateOID(), Name: name, Expression: stored.Text, Dependencies: stored.Dependencies,
		NotValid: constraint.SkipValidation && !t.isNew, NoInherit: constraint.IsNoInherit,
	}
	t.table.Checks = append(t.table.Checks, check)
	sortParts(t.table)
	if check.NotValid {
		return nil
	}
	return t.validateCheck(check)
}

// sortParts restores the order of the table's lists that are sorted by name.
func sortParts(table *catalog.Table) {
	slices.SortFunc(table.Checks, func(a, b *catalog.Check) int { return strings.Compare(a.Name, b.Name) })
	slices.SortFunc(table.Triggers, func(a, b *catalog.Trigger) int { return strings.Compare(a.Name, b.Name) })
}

// addKey adds a primary key or a unique constraint.
func (t *tableEditor) addKey(constraint *pg.Constraint, kind catalog.ConstraintKind) error {
	if constraint.Deferrable && (kind == catalog.ConstraintPrimaryKey || constraint.Indexname != "") {
		return sqlstate.Unsupportedf("a deferrable primary key, or a deferrable constraint with USING INDEX,")
	}
	if constraint.Indexname != "" {
		return t.addKeyUsingIndex(constraint, kind)
	}
	statement := &pg.IndexStmt{
		Idxname: constraint.Conname, AccessMethod: catalog.MethodBTree, Unique: true, Options: constraint.Options,
		NullsNotDistinct: constraint.NullsNotDistinct, TableSpace: constraint.Indexspace,
		Deferrable: constraint.Deferrable, Initdeferred: constraint.Initdeferred,
	}
	names := catalog.GetStrings(constraint.Keys)
	for i, name := range names {
		if t.table.FindColumn(name) < 0 {
			return sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" named in key does not exist`, name)
		}
		if slices.Contains(names[:i], name) {
			description := map[catalog.ConstraintKind]string{catalog.ConstraintPrimaryKey: "primary key", catalog.ConstraintUnique: "unique"}
			return sqlstate.Errorf(sqlstate.DuplicateColumn, `column "%s" appears twice in %s constraint`, name, description[kind])
		}
		statement.IndexParams = append(statement.IndexParams, makeIndexElement(name))
	}
	for _, name := range catalog.GetStrings(constraint.Including) {
		statement.IndexIncludingParams = append(statement.IndexIncludingParams, makeIndexElement(name))
	}
	return t.defineIndex(statement, kind)
}

func makeIndexElement(columnName string) *pg.Node {
	return &pg.Node{Node: &pg.Node_IndexElem{IndexElem: &pg.IndexElem{Name: columnName}}}
}

// addKeyUsingIndex turns an existing unique index into a constraint.
func (t *tableEditor) addKeyUsingIndex(constraint *pg.Constraint, kind catalog.ConstraintKind) error {
	index := t.table.FindIndex(constraint.Indexname)
	if index == nil {
		return sqlstate.Errorf(sqlstate.UndefinedObject, `index "%s" does not exist`, constraint.Indexname)
	}
	if err := checkIndexCanBecomeKey(index); err != nil {
		return err
	}
	if name := constraint.Conname; name != "" && name != index.Name {
		if t.hasRelation(name) {
			return newDuplicateRelationError(name)
		}
		t.addNotice(sqlstate.SuccessfulCompletion,
			`ALTER TABLE / ADD CONSTRAINT USING INDEX will rename index "%s" to "%s"`, index.Name, name)
		index.Name = name
	}
	if err := checkConstraintNameUnused(t.table, index.Name); err != nil {
		return err
	}
	if kind == catalog.ConstraintPrimaryKey && t.table.HasPrimaryKey() {
		return newMultiplePrimaryKeysError(t.table)
	}
	index.Constraint, index.ConstraintOID = kind, t.allocateOID()
	if kind != catalog.ConstraintPrimaryKey {
		return nil
	}
	t.table.Indexes = slices.DeleteFunc(t.table.Indexes, func(other *catalog.Index) bool { return other == index })
	return t.setPrimaryIndex(index)
}

func checkIndexCanBecomeKey(index *catalog.Index) error {
	var problem string
	switch {
	case index.Constraint != catalog.ConstraintNone:
		return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `index "%s" is already associated with a constraint`, index.Name)
	case !index.Unique:
		problem = `"%s" is not a unique index`
	case slices.Contains(index.GetKeyColumnIDs(), 0):
		problem = `index "%s" contains expressions`
	case index.Predicate != "":
		problem = `"%s" is a partial index`
	case slices.ContainsFunc(index.Keys, func(key catalog.IndexKey) bool { return key.Descending || key.NullsFirst }):
		problem = `index "%s" does not have default sorting behavior`
	default:
		return nil
	}
	return sqlstate.Errorf(sqlstate.WrongObjectType, problem, index.Name).
		WithDetail("Cannot create a primary key or unique constraint using such an index.")
}

func newMultiplePrimaryKeysError(table *catalog.Table) error {
	return sqlstate.Errorf(sqlstate.InvalidTableDefinition, `multiple primary keys for table "%s" are not allowed`, table.Name)
}

// setPrimaryIndex stores the rows under the keys of index instead of under hidden row IDs.
func (t *tableEditor) setPrimaryIndex(index *catalog.Index) error {
	for _, key := range index.Keys {
		t.table.GetColumn(key.ColumnID).NotNull = true
	}
	index.ID = t.table.Primary.ID
	t.table.Primary = index
	return t.rebuild(t.getSaved(), nil)
}

// resolveConstraint returns the table's named constraint or error 42704.
func (t *tableEditor) resolveConstraint(name string) (catalog.Constraint, error) {
	constraint := t.table.FindConstraint(name)
	if !constraint.Exists() {
		return constraint, sqlstate.Errorf(sqlstate.UndefinedObject,
			`constraint "%s" of relation "%s" does not exist`, name, t.table.Name)
	}
	return constraint, nil
}

func (t *tableEditor) dropConstraint(command *pg.AlterTableCmd) error {
	constraint, err := t.resolveConstraint(command.Name)
	if err != nil {
		return t.skipMissing(command.MissingOk, err)
	}
	return t.dropPart(catalog.Dependency{OID: constraint.GetOID()}, command.Behavior)
}

func (t *tableEditor) validateConstraint(name string) error {
	constraint, err := t.resolveConstraint(name)
	switch {
	case err != nil:
		return err
	case constraint.Index != nil:
		return sqlstate.Errorf(sqlstate.WrongObjectType,
			`constraint "%s" of relation "%s" is not a foreign key or check constraint`, name, t.table.Name)
	case constraint.Check != nil && constraint.Check.NotValid:
		constraint.Check.NotValid = false
		return t.validateCheck(constraint.Check)
	case constraint.ForeignKey != nil && constraint.ForeignKey.NotValid:
		constraint.ForeignKey.NotValid = false
		return t.validateForeignKey(t.getSaved(), constraint.ForeignKey)
	}
	return nil
}

// alterConstraint changes the deferrability of a foreign key.
func (t *tableEditor) alterConstraint(definition *pg.Constraint) error {
	constraint, err := t.resolveConstraint(definition.Conname)
	if err != nil {
		return err
	}
	if constraint.ForeignKey == nil {
		return sqlstate.Errorf(sqlstate.WrongObjectType,
			`constraint "%s" of relation "%s" is not a foreign key constraint`, definition.Conname, t.table.Name)
	}
	constraint.ForeignKey.Deferrable, constraint.ForeignKey.InitiallyDeferred = definition.Deferrable, definition.Initdeferred
	return nil
}
