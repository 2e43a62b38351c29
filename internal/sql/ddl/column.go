package ddl

import (
	"cmp"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxColumnCount is PostgreSQL's limit on the columns of a table.
const maxColumnCount = 1600

var serialTypes = map[string]*types.Type{
	"smallserial": types.Int2, "serial2": types.Int2,
	"serial": types.Int4, "serial4": types.Int4,
	"bigserial": types.Int8, "serial8": types.Int8,
}

// appendColumn adds a nullable column. The result is valid until the next column is added.
func (t *tableEditor) appendColumn(name string, columnType *types.Type) (*catalog.Column, error) {
	if err := checkColumnName(t.table, name); err != nil {
		return nil, err
	}
	if t.table.FindColumn(name) >= 0 {
		return nil, sqlstate.Errorf(sqlstate.DuplicateColumn, `column "%s" specified more than once`, name)
	}
	if len(t.table.Columns) >= maxColumnCount || t.table.LastColumnID == math.MaxInt16 {
		return nil, sqlstate.Errorf(sqlstate.TooManyColumns, "tables can have at most %d columns", maxColumnCount)
	}
	if err := t.checkColumnType(name, columnType); err != nil {
		return nil, err
	}
	t.table.LastColumnID++
	t.table.Columns = append(t.table.Columns, catalog.Column{ID: t.table.LastColumnID, Name: name, Type: columnType})
	return &t.table.Columns[len(t.table.Columns)-1], nil
}

func checkColumnName(table *catalog.Table, name string) error {
	isSystemName := slices.Contains([]string{"tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"}, name)
	if isSystemName && table.Primary != nil {
		return sqlstate.Errorf(sqlstate.DuplicateColumn, `column name "%s" conflicts with a system column name`, name)
	}
	return nil
}

func checkColumnNameUnused(table *catalog.Table, name string) error {
	if table.FindColumn(name) >= 0 {
		return sqlstate.Errorf(sqlstate.DuplicateColumn, `column "%s" of relation "%s" already exists`, name, table.Name)
	}
	return nil
}

func (t *tableEditor) checkColumnType(name string, columnType *types.Type) error {
	element := columnType
	if element.Element != nil {
		element = element.Element
	}
	switch {
	case element.Category == types.CategoryPseudo || element.Is(types.Unknown):
		return sqlstate.Errorf(sqlstate.InvalidTableDefinition, `column "%s" has pseudo-type %s`, name, columnType)
	case catalog.ContainsType(columnType, t.table.OID):
		return sqlstate.Errorf(sqlstate.InvalidTableDefinition, "composite type %s cannot be made a member of itself", t.table.Name)
	}
	return nil
}

// resolveColumnType returns the declared type of a column, and whether it is one of the serial types.
func (e *executor) resolveColumnType(definition *pg.ColumnDef) (columnType *types.Type, isSerial bool, err error) {
	typeName := definition.TypeName
	if typeName.GetSetof() {
		return nil, false, sqlstate.Errorf(sqlstate.InvalidTableDefinition, `column "%s" cannot be declared SETOF`, definition.Colname)
	}
	if names := catalog.GetStrings(typeName.GetNames()); len(names) == 1 && serialTypes[names[0]] != nil {
		if len(typeName.ArrayBounds) > 0 {
			return nil, false, sqlstate.Errorf(sqlstate.FeatureNotSupported, "array of serial is not implemented")
		}
		return serialTypes[names[0]], true, nil
	}
	columnType, err = e.Catalog.ResolveType(e.SearchPath, typeName)
	return columnType, false, err
}

// resolveCollation returns the name to store for a COLLATE clause, which is empty for the default.
func (e *executor) resolveCollation(names []*pg.Node, valueType *types.Type) (string, error) {
	if len(names) == 0 {
		return "", nil
	}
	_, name, err := catalog.SplitName(names)
	switch {
	case err != nil:
		return "", err
	case catalog.FindCollation(name) == 0:
		return "", sqlstate.Errorf(sqlstate.UndefinedObject, `collation "%s" for encoding "UTF8" does not exist`, name)
	case !valueType.IsCollatable():
		return "", sqlstate.Errorf(sqlstate.DatatypeMismatch, "collations are not supported by type %s", valueType)
	case name == catalog.DefaultCollation && valueType.GetDeclaredCollation().IsDefault():
		return "", nil
	case collation.Lookup(name).IsLinguistic():
		return name, e.checkVersion7("collation " + name)
	}
	return name, nil
}

// defineColumn adds a column with its default, identity and nullability. It returns the column's other constraints
// in the form of table constraints, to be added once all columns exist.
func (t *tableEditor) defineColumn(definition *pg.ColumnDef) ([]*pg.Constraint, error) {
	columnType, isSerial, err := t.resolveColumnType(definition)
	if err != nil {
		return nil, err
	}
	column, err := t.appendColumn(definition.Colname, columnType)
	if err != nil {
		return nil, err
	}
	if column.Collation, err = t.resolveCollation(definition.CollClause.GetCollname(), columnType); err != nil {
		return nil, err
	}
	if err := cmp.Or(t.checkColumnConstraints(definition, isSerial), setColumnStorage(column, definition.StorageName, definition.Compression)); err != nil {
		return nil, err
	}
	if isSerial {
		if err := t.attachSequence(column, newSequence(columnType)); err != nil {
			return nil, err
		}
	}
	var constraints []*pg.Constraint
	for _, node := range definition.Constraints {
		switch constraint := node.GetConstraint(); constraint.Contype {
		case pg.ConstrType_CONSTR_NULL:
		case pg.ConstrType_CONSTR_NOTNULL:
			column.NotNull = true
		case pg.ConstrType_CONSTR_DEFAULT:
			if t.pendingDefaults != nil {
				t.pendingDefaults[len(t.table.Columns)-1] = constraint.RawExpr
			} else {
				err = t.setDefault(column, constraint.RawExpr)
			}
		case pg.ConstrType_CONSTR_IDENTITY:
			if err = checkIdentityType(column.Type); err == nil {
				err = t.addIdentity(column, constraint)
			}
		case pg.ConstrType_CONSTR_ATTR_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE,
			pg.ConstrType_CONSTR_ATTR_DEFERRED, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
			err = applyConstraintAttribute(constraints, constraint.Contype)
		default:
			constraint = proto.CloneOf(constraint)
			constraint.Keys, constraint.FkAttrs = makeNameList(column.Name), makeNameList(column.Name)
			constraints = append(constraints, constraint)
		}
		if err != nil {
			return nil, err
		}
	}
	return constraints, nil
}

func makeNameList(name string) []*pg.Node { return []*pg.Node{pg.MakeStrNode(name)} }

// checkColumnConstraints rejects a column definition whose clauses contradict each other.
func (t *tableEditor) checkColumnConstraints(definition *pg.ColumnDef, isSerial bool) error {
	counts := map[pg.ConstrType]int{}
	for _, node := range definition.Constraints {
		counts[node.GetConstraint().Contype]++
	}
	if isSerial {
		counts[pg.ConstrType_CONSTR_DEFAULT]++
		counts[pg.ConstrType_CONSTR_NOTNULL]++
	}
	defaultCount, identityCount := counts[pg.ConstrType_CONSTR_DEFAULT], counts[pg.ConstrType_CONSTR_IDENTITY]
	var problem string
	switch generatedCount := counts[pg.ConstrType_CONSTR_GENERATED]; {
	case counts[pg.ConstrType_CONSTR_NULL] > 0 && counts[pg.ConstrType_CONSTR_NOTNULL]+identityCount > 0:
		problem = "conflicting NULL/NOT NULL declarations"
	case defaultCount > 1:
		problem = "multiple default values specified"
	case identityCount > 1:
		problem = "multiple identity specifications"
	case generatedCount > 1:
		problem = "multiple generation clauses specified"
	case defaultCount > 0 && identityCount > 0:
		problem = "both default and identity specified"
	case defaultCount > 0 && generatedCount > 0:
		problem = "both default and generation expression specified"
	case identityCount > 0 && generatedCount > 0:
		problem = "both identity and generation expression specified"
	default:
		return nil
	}
	return sqlstate.Errorf(sqlstate.SyntaxError, `%s for column "%s" of table "%s"`, problem, definition.Colname, t.table.Name)
}

// applyConstraintAttribute applies DEFERRABLE or INITIALLY DEFERRED, or its negation, to the last of constraints.
func applyConstraintAttribute(constraints []*pg.Constraint, attribute pg.ConstrType) error {
	if len(constraints) == 0 || constraints[len(constraints)-1].RawExpr != nil {
		return sqlstate.Errorf(sqlstate.SyntaxError, "misplaced DEFERRABLE clause")
	}
	switch last := constraints[len(constraints)-1]; attribute {
	case pg.ConstrType_CONSTR_ATTR_DEFERRABLE:
		last.Deferrable = true
	case pg.ConstrType_CONSTR_ATTR_DEFERRED:
		last.Deferrable, last.Initdeferred = true, true
	}
	return nil
}

// setDefault replaces a column's default. A nil expression or a plain NULL removes it.
func (t *tableEditor) setDefault(column *catalog.Column, expression *pg.Node) error {
	column.Default, column.Dependencies, column.DefaultOID = "", nil, 0
	if expression == nil {
		return nil
	}
	stored, err := t.formatColumnExpression(column, getDefaultSite(column), expression)
	if sqlstate.HasCode(err, sqlstate.UndefinedColumn) || expression.GetColumnRef() != nil {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot use column reference in DEFAULT expression")
	}
	if err != nil {
		return err
	}
	// PostgreSQL keeps DEFAULT NULL only where a length coercion wraps the constant.
	if root := stored.Root; root.Kind == plan.ExprConstant && root.Value.IsNull() && column.Type.Typmod == types.NoTypmod && column.Type.Domain == nil {
		return nil
	}
	column.Default, column.Dependencies, column.DefaultOID = stored.Text, stored.Dependencies, t.allocateOID()
	return nil
}

// setGenerated makes column a stored generated column. It does not compute the values of existing rows.
func (t *tableEditor) setGenerated(column *catalog.Column, expression *pg.Node) error {
	if err := t.save(); err != nil {
		return err
	}
	stored, err := t.formatColumnExpression(column, getGeneratedSite(t.getSaved(), column), expression)
	if err != nil {
		return err
	}
	if slices.Contains(stored.Dependencies, catalog.Dependency{OID: t.table.OID}) {
		return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "cannot use whole-row variable in column generation expression")
	}
	if stored.Volatility != builtins.Immutable {
		return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "generation expression is not immutable")
	}
	column.Generated, column.Dependencies, column.DefaultOID = stored.Text, stored.Dependencies, t.allocateOID()
	return checkGeneratedColumns(t.table)
}

// formatColumnExpression returns the stored form of a default or generation expression.
func (t *tableEditor) formatColumnExpression(column *catalog.Column, site binder.ExpressionSite, node *pg.Node) (deparse.Result, error) {
	stored, err := t.getFormatter().FormatNode(site, node)
	if err == nil {
		return stored, nil
	}
	site.Type = nil
	if uncoerced, otherErr := t.getFormatter().FormatNode(site, node); otherErr == nil && sqlstate.HasCode(err, sqlstate.DatatypeMismatch) {
		err = sqlstate.Errorf(sqlstate.DatatypeMismatch, `column "%s" is of type %s but default expression is of type %s`,
			column.Name, column.Type, uncoerced.Root.Type).WithHint("You will need to rewrite or cast the expression.")
	}
	return stored, err
}

func checkGeneratedColumns(table *catalog.Table) error {
	for _, column := range table.Columns {
		for _, id := range catalog.ListColumnIDs(column.Dependencies, table.OID) {
			if used := table.GetColumn(id); used.Generated != "" {
				return sqlstate.Errorf(sqlstate.InvalidObjectDefinition,
					`cannot use generated column "%s" in column generation expression`, used.Name).
					WithDetail("A generated column cannot reference another generated column.")
			}
		}
	}
	return nil
}

func isAssignable(source, target *types.Type) bool {
	_, ok := builtins.FindCast(source, target, builtins.Assignment)
	return ok
}
