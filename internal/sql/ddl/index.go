package ddl

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxIndexColumnCount is PostgreSQL's limit on the columns of an index.
const maxIndexColumnCount = 32

func (e *executor) createIndex(statement *pg.IndexStmt) error {
	relation, err := e.resolveRelation(statement.Relation)
	if err != nil {
		return err
	}
	if relation.Table == nil || relation.Index != nil || relation.Table.Primary == nil {
		return newRelationKindError(relation, `cannot create index on relation "%s"`, statement.Relation.Relname)
	}
	if err := e.CheckPrivilege(e.Catalog.GetSchema(relation.Table.SchemaOID), catalog.PrivilegeCreate); err != nil && !catalog.IsTemporary(relation.Table.OID) {
		return err
	}
	defer e.SwitchToOwner(relation.Table)()
	if err := e.checkRelationNameUnused(relation.Table.SchemaOID, statement.Idxname); err != nil {
		return e.skipDuplicate(statement.IfNotExists, err)
	}
	return e.editTable(relation.Table, func(t *tableEditor) error { return t.defineIndex(statement, catalog.ConstraintNone) })
}

// newRelationKindError reports that an operation does not apply to the relation's kind.
func newRelationKindError(relation catalog.Relation, format string, args ...any) error {
	plural := relation.GetKindName() + "s"
	if relation.Index != nil {
		plural = "indexes"
	}
	return sqlstate.Errorf(sqlstate.WrongObjectType, format, args...).WithDetail("This operation is not supported for %s.", plural)
}

// defineIndex adds an index, which may implement a constraint, and writes the entries of the existing rows.
func (t *tableEditor) defineIndex(statement *pg.IndexStmt, constraint catalog.ConstraintKind) error {
	if constraint == catalog.ConstraintPrimaryKey && t.table.HasPrimaryKey() {
		return newMultiplePrimaryKeysError(t.table)
	}
	if err := t.save(); err != nil {
		return err
	}
	index, err := t.bindIndex(statement)
	if err != nil {
		return err
	}
	index.Constraint, index.Operators = constraint, catalog.GetStrings(statement.ExcludeOpNames)
	if index.Name, err = t.chooseIndexName(statement, constraint); err != nil {
		return err
	}
	index.OID = t.allocateOID()
	if constraint != catalog.ConstraintNone {
		index.ConstraintOID = t.allocateOID()
	}
	if constraint == catalog.ConstraintPrimaryKey {
		return t.setPrimaryIndex(index)
	}
	t.table.Indexes = append(t.table.Indexes, index)
	if index.Method != catalog.MethodBTree && constraint != catalog.ConstraintExclusion && !index.IsInverted() {
		return t.validateIndexExpressions(index)
	}
	return t.buildIndex(index)
}

func (t *tableEditor) bindIndex(statement *pg.IndexStmt) (*catalog.Index, error) {
	if err := checkIndexMethod(statement); err != nil {
		return nil, err
	}
	index := &catalog.Index{Method: statement.AccessMethod, Unique: statement.Unique && !statement.Deferrable,
		NullsNotDistinct: statement.NullsNotDistinct, Deferrable: statement.Deferrable, InitiallyDeferred: statement.Initdeferred}
	for _, node := range statement.IndexParams {
		if err := t.appendIndexKey(index, node.GetIndexElem()); err != nil {
			return nil, err
		}
	}
	for _, node := range statement.IndexIncludingParams {
		if node.GetIndexElem().Expr != nil {
			return nil, sqlstate.Errorf(sqlstate.FeatureNotSupported, "expressions are not supported in included columns")
		}
		column, err := resolveIndexColumn(t.table, node.GetIndexElem().Name)
		if err != nil {
			return nil, err
		}
		index.IncludedColumns = append(index.IncludedColumns, column.ID)
	}
	if statement.WhereClause != nil {
		if err := t.setIndexPredicate(index, statement.WhereClause); err != nil {
			return nil, err
		}
	}
	// ADD COLUMN would change the value of such an expression without updating its entries.
	if slices.Contains(index.Dependencies, catalog.Dependency{OID: t.table.OID}) {
		return nil, sqlstate.Unsupportedf("an index on a whole-row reference")
	}
	var err error
	index.Options, err = setStorageParameters(nil, statement.Options)
	return index, err
}

func checkIndexMethod(statement *pg.IndexStmt) error {
	const unsupported = `access method "%s" does not support %s`
	switch method := statement.AccessMethod; {
	case catalog.FindAccessMethod(method) == 0:
		return newUndefinedAccessMethodError(method)
	case len(statement.IndexParams)+len(statement.IndexIncludingParams) > maxIndexColumnCount:
		return sqlstate.Errorf(sqlstate.TooManyColumns, "cannot use more than %d columns in an index", maxIndexColumnCount)
	case method != catalog.MethodBTree && statement.Unique:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, unsupported, method, "unique indexes")
	case method == "hash" && len(statement.IndexParams) > 1:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, unsupported, method, "multicolumn indexes")
	}
	return checkTablespace(statement.TableSpace)
}

func resolveIndexColumn(table *catalog.Table, name string) (*catalog.Column, error) {
	if position := table.FindColumn(name); position >= 0 {
		return &table.Columns[position], nil
	}
	return nil, sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, name)
}

func (t *tableEditor) appendIndexKey(index *catalog.Index, element *pg.IndexElem) error {
	key := catalog.IndexKey{OriginalName: element.Indexcolname, Descending: element.Ordering == pg.SortByDir_SORTBY_DESC}
	key.NullsFirst = element.NullsOrdering == pg.SortByNulls_SORTBY_NULLS_FIRST ||
		key.Descending && element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_LAST
	if index.Method != catalog.MethodBTree && element.Ordering > pg.SortByDir_SORTBY_DEFAULT {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `access method "%s" does not support ASC/DESC options`, index.Method)
	}
	if element.Expr == nil {
		column, err := resolveIndexColumn(t.table, element.Name)
		if err != nil {
			return err
		}
		key.ColumnID, key.Type = column.ID, column.Type
	} else if err := t.setKeyExpression(index, &key, element.Expr); err != nil {
		return err
	}
	var err error
	if key.Collation, err = t.resolveCollation(element.Collation, key.Type); err != nil {
		return err
	}
	if names := catalog.GetStrings(element.Opclass); len(names) > 0 {
		key.OperatorClass = names[len(names)-1]
	}
	if err := t.normalizeOperatorClass(index, &key); err != nil {
		return err
	}
	key.Order = t.Catalog.ChooseKeyOrder(t.table, index, &key)
	index.Keys = append(index.Keys, key)
	return nil
}

// setKeyExpression binds a key expression. One that is only a column becomes a column key.
func (t *tableEditor) setKeyExpression(index *catalog.Index, key *catalog.IndexKey, node *pg.Node) error {
	stored, err := t.getFormatter().FormatNode(binder.ExpressionSite{Clause: "index expressions", Table: t.getSaved()}, node)
	if err != nil {
		return err
	}
	if stored.Volatility != builtins.Immutable {
		return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "functions in index expression must be marked IMMUTABLE")
	}
	key.Type = stored.Root.Type
	if key.Type.Family == types.FamilyRecord || key.Type.Is(types.Unknown) {
		return sqlstate.Unsupportedf("an index expression of type %s", key.Type)
	}
	if ids := catalog.ListColumnIDs(stored.Dependencies, t.table.OID); stored.Root.Kind == plan.ExprColumn && len(ids) == 1 {
		key.ColumnID, key.Expression = ids[0], ""
		return nil
	}
	key.Expression, index.Dependencies = stored.Text, mergeDependencies(index.Dependencies, stored.Dependencies)
	return nil
}

func (t *tableEditor) setIndexPredicate(index *catalog.Index, node *pg.Node) error {
	stored, err := t.formatCondition("WHERE", binder.ExpressionSite{Clause: "index predicates", Table: t.getSaved()}, node)
	if err != nil {
		return err
	}
	if stored.Volatility != builtins.Immutable {
		return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "functions in index predicate must be marked IMMUTABLE")
	}
	index.Predicate, index.Dependencies = stored.Text, mergeDependencies(index.Dependencies, stored.Dependencies)
	return nil
}

// normalizeOperatorClass checks that the key's operator class accepts its type, and clears it if it is the default.
func (e *executor) normalizeOperatorClass(index *catalog.Index, key *catalog.IndexKey) error {
	method := index.Method
	defaultClass := catalog.FindDefaultOperatorClass(method, key.Type)
	if cmp.Or(key.Type.Element, key.Type).Family == types.FamilyRecord {
		return sqlstate.Unsupportedf("an index on composite type %s", key.Type)
	}
	if key.OperatorClass == "" {
		if defaultClass != nil && defaultClass.Extension != "" && !e.addExtensionDependency(index, defaultClass) {
			defaultClass = nil
		}
		if defaultClass == nil && method == "spgist" && (key.Type.Category == types.CategoryRange || key.Type.Category == types.CategoryNetwork) {
			return sqlstate.Unsupportedf("an SP-GiST index on %s", key.Type)
		}
		if defaultClass == nil || method == catalog.MethodBTree && !key.Type.IsComparable() {
			return sqlstate.Errorf(sqlstate.UndefinedObject,
				`data type %s has no default operator class for access method "%s"`, key.Type, method).
				WithHint("You must specify an operator class for the index or define a default operator class for the data type.")
		}
		return nil
	}
	switch class := catalog.FindOperatorClass(method, key.OperatorClass); {
	case class == nil || class.Extension != "" && !e.addExtensionDependency(index, class):
		return sqlstate.Errorf(sqlstate.UndefinedObject,
			`operator class "%s" does not exist for access method "%s"`, key.OperatorClass, method)
	case !class.Accepts(key.Type):
		return sqlstate.Errorf(sqlstate.DatatypeMismatch, `operator class "%s" does not accept data type %s`, class.Name, key.Type)
	case class == defaultClass:
		key.OperatorClass = ""
	}
	return nil
}

// addExtensionDependency makes index depend on the extension of class, and reports whether that is installed.
func (e *executor) addExtensionDependency(index *catalog.Index, class *catalog.OperatorClass) bool {
	extension := e.Catalog.FindExtension(class.Extension)
	if extension != nil {
		index.Dependencies = mergeDependencies(index.Dependencies, []catalog.Dependency{{OID: extension.OID}})
	}
	return extension != nil
}

func (t *tableEditor) chooseIndexName(statement *pg.IndexStmt, constraint catalog.ConstraintKind) (string, error) {
	if name := statement.Idxname; name != "" {
		if t.hasRelation(name) {
			return "", newDuplicateRelationError(name)
		}
		if constraint != catalog.ConstraintNone {
			return name, checkConstraintNameUnused(t.table, name)
		}
		return name, nil
	}
	isTaken := func(name string) bool {
		return t.hasRelation(name) || constraint != catalog.ConstraintNone && t.hasConstraintInSchema(name)
	}
	switch constraint {
	case catalog.ConstraintPrimaryKey:
		return chooseName(t.table.Name, nil, "pkey", isTaken), nil
	case catalog.ConstraintExclusion:
		return chooseName(t.table.Name, listIndexColumnNames(statement), "excl", isTaken), nil
	case catalog.ConstraintUnique:
		return chooseName(t.table.Name, listIndexColumnNames(statement), "key", isTaken), nil
	default:
		return chooseName(t.table.Name, listIndexColumnNames(statement), "idx", isTaken), nil
	}
}

// listIndexColumnNames returns a distinct name for each column of an index.
func listIndexColumnNames(statement *pg.IndexStmt) []string {
	var names []string
	for _, node := range slices.Concat(statement.IndexParams, statement.IndexIncludingParams) {
		base := cmp.Or(node.GetIndexElem().Indexcolname, node.GetIndexElem().Name)
		if base == "" {
			base = deparse.NameIndexExpression(node.GetIndexElem().Expr)
		}
		name := base
		for suffix := 1; slices.Contains(names, name); suffix++ {
			name = base + strconv.Itoa(suffix)
		}
		names = append(names, name)
	}
	return names
}
