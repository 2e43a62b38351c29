package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// permissions is the set of special calls that a clause may contain.
type permissions uint8

const (
	allowAggregate permissions = 1 << iota
	allowWindow
	allowSetFunction
	forbidSubquery
	// insideAggregate and insideWindow mark the arguments of such a call.
	insideAggregate
	insideWindow

	allowNone permissions = 0
	allowAll              = allowAggregate | allowWindow | allowSetFunction
)

// scope holds the names that are visible in one clause of one query level. The scopes of a level share its query.
type scope struct {
	parent    *scope
	query     *plan.Query
	relations []*relation
	// hiddenRelations are in the same FROM clause but cannot be referenced from here. Only errors use them.
	hiddenRelations []*relation
	commonTables    []*commonTableEntry
	windows         []*pg.WindowDef
	clause          string // Names the clause in errors, as in "WHERE".
	permissions     permissions
	// columnDefinitions is the column definition list of tableFunction, the call in FROM that is being bound.
	columnDefinitions []types.Field
	tableFunction     *pg.FuncCall
	// subqueries is nil unless the query level matches its subqueries with each other.
	subqueries *[]boundSubquery
}

// relation is a FROM item as names see it.
type relation struct {
	name    string // Empty if the item cannot qualify a column.
	columns []namedExpr
	// systemColumns resolve by name, but are not part of * or of the whole row.
	systemColumns []namedExpr
	// qualifiedOnly is set for an input of a join, whose columns the join's own relation exposes.
	qualifiedOnly bool
	// table is set for a table or view, and then columns parallels its Columns.
	table *catalog.Table
	// source, if set, computes the whole-row and tableoid columns, which an outer join can then set to NULL.
	source *plan.Source
	// use, if set, receives the privileges that references to the relation need.
	use *relationUse
	// underlying is set for a view that a statement writes through.
	underlying *relation
	// isScalar is set for a function that returns a base type, whose whole row is its only column.
	isScalar bool
	// isNullExtended is set on the nullable side of an outer join.
	isNullExtended bool
}

type namedExpr struct {
	name string
	expr *plan.Expr
}

// newScope starts a query level.
func newScope(parent *scope) *scope { return &scope{parent: parent, query: &plan.Query{}} }

// forClause returns a copy of s for binding the expressions of the named clause.
func (s *scope) forClause(clause string, allowed permissions) *scope {
	result := *s
	result.clause, result.permissions = clause, allowed
	return &result
}

// withRelations returns a copy of s in which only relations are visible.
func (s *scope) withRelations(relations, hidden []*relation) *scope {
	result := *s
	result.relations, result.hiddenRelations = relations, hidden
	return &result
}

// recordOuterColumns records that s reads columns which the query of the enclosing scope owner writes.
func (s *scope) recordOuterColumns(owner *scope, columns plan.ColumnSet) {
	for ; s.query != owner.query; s = s.parent {
		s.query.OuterColumns.AddSet(columns)
	}
}

// newRelation returns a relation over the given registers, named as they are.
func (b *Binder) newRelation(name string, columns []plan.ColumnID) *relation {
	result := &relation{name: name, columns: make([]namedExpr, len(columns))}
	for i, id := range columns {
		b.Registers[id].Relation = name
		result.columns[i] = namedExpr{b.Registers[id].Name, b.NewColumnExpr(id)}
	}
	return result
}

// newTableRelation allocates a register for each column of table, and returns them with their relation.
func (b *Binder) newTableRelation(table *catalog.Table, name string) (*relation, []plan.ColumnID) {
	columns := make([]plan.ColumnID, len(table.Columns))
	for i := range table.Columns {
		column := &table.Columns[i]
		columnType := column.GetCollatedType()
		if table.Kind == catalog.KindDomain {
			columnType = column.Type // As in PostgreSQL, VALUE has the collation of the base type.
		}
		columns[i] = b.NewRegister(plan.Column{Name: column.Name, Type: columnType, TableOID: table.OID, Number: column.ID})
	}
	result := b.newRelation(name, columns)
	result.table = table
	return result, columns
}

// findColumn returns the column of r with the given name, or nil.
func (b *Binder) findColumn(r *relation, name string) *plan.Expr {
	var found *plan.Expr
	for _, column := range r.columns {
		if column.name != name || b.isAddedAfterFormat1Text(column.expr, name) {
			continue
		}
		if found != nil {
			b.failf(sqlstate.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
		}
		found = column.expr
	}
	if found != nil {
		return found
	}
	for _, column := range r.systemColumns {
		if column.name == name {
			return column.expr
		}
	}
	if name == "tableoid" && r.table != nil && r.table.Kind != catalog.KindView {
		r.use.requirePrivilege(catalog.PrivilegeSelect, 0)
		return b.getComputedColumn(r, name, plan.NewConstant(types.NewInt(int64(r.table.OID)), types.Oid))
	}
	if name == "ctid" && r.source != nil && r.source.Kind == plan.SourceTable && r.table.Primary != nil {
		r.use.requirePrivilege(catalog.PrivilegeSelect, 0)
		return b.getComputedColumn(r, name, b.makeRowAddress(r.source))
	}
	return nil
}

// GetKeyColumn returns the register that receives the keys of a stored table's rows.
func (b *Binder) GetKeyColumn(source *plan.Source) plan.ColumnID {
	if source.KeyColumn == 0 {
		source.KeyColumn = b.NewRegister(plan.Column{Name: "key", Type: types.Bytea})
	}
	return source.KeyColumn
}

// getComputedColumn returns a reference to a column that r's source computes as value.
func (b *Binder) getComputedColumn(r *relation, name string, value *plan.Expr) *plan.Expr {
	if r.source == nil {
		return value
	}
	for _, computed := range r.source.Computed {
		if b.Registers[computed.Column].Name == name {
			return b.NewColumnExpr(computed.Column)
		}
	}
	id := b.NewRegister(plan.Column{Name: name, Relation: r.name, Type: value.Type})
	r.source.Computed = append(r.source.Computed, plan.Projection{Column: id, Expr: value})
	return b.NewColumnExpr(id)
}

// WholeRowName is the Column.Name of the register that holds a relation's whole row.
const WholeRowName = "*"

func (b *Binder) getWholeRow(r *relation) *plan.Expr {
	if r.isScalar {
		return r.columns[0].expr
	}
	if r.source == nil && r.isNullExtended {
		b.failUnsupported("a whole-row reference to the join %s on the nullable side of an outer join", r.name)
	}
	row := &plan.Expr{Kind: plan.ExprRow}
	fields := make([]types.Field, len(r.columns))
	for i, column := range r.columns {
		b.recordColumnRead(column.expr)
		row.Args = append(row.Args, column.expr)
		fields[i] = types.Field{Name: column.name, Type: column.expr.Type}
	}
	if r.table != nil && r.table.RowType != nil {
		row.Type = r.table.RowType
	} else if source := r.source; source != nil && len(source.Functions) == 1 && !source.Ordinality && source.Functions[0].Expr.Type.Category == types.CategoryComposite {
		row.Type = source.Functions[0].Expr.Type.StripDomain()
	} else {
		row.Type = types.NewRecordType(fields)
	}
	return b.getComputedColumn(r, WholeRowName, row)
}

// findUnqualifiedColumn returns the innermost visible column with the given name, or nil.
func (b *Binder) findUnqualifiedColumn(s *scope, name string) *plan.Expr {
	for level := s; level != nil; level = level.parent {
		if found := b.findLocalColumn(level, name); found != nil {
			return b.useColumn(s, level, found)
		}
	}
	return nil
}

func (b *Binder) findLocalColumn(s *scope, name string) *plan.Expr {
	var found *plan.Expr
	for _, r := range s.relations {
		if r.qualifiedOnly {
			continue
		}
		if column := b.findColumn(r, name); column != nil {
			if found != nil {
				b.failf(sqlstate.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
			}
			found = column
		}
	}
	return found
}

// useColumn records that s references column, which is visible in owner, and returns it with the current location.
func (b *Binder) useColumn(s, owner *scope, column *plan.Expr) *plan.Expr {
	if s.query != owner.query {
		s.recordOuterColumns(owner, column.CollectColumns())
	}
	for level := s; level.query != owner.query; level = level.parent {
		level.query.HasOuterReference = true
	}
	if column.Kind == plan.ExprColumn {
		b.UsedColumns.Add(column.Column)
	}
	b.recordColumnRead(column)
	located := *column
	located.Location = b.location
	return &located
}

// findRelation returns the innermost visible relation with the given name and its scope, or nil.
func (b *Binder) findRelation(s *scope, schemaName, name string) (*relation, *scope) {
	for level := s; level != nil; level = level.parent {
		var found *relation
		for _, r := range level.relations {
			if r.name != name || schemaName != "" && !b.isTableOfSchema(r, schemaName) {
				continue
			}
			if found != nil {
				b.failf(sqlstate.AmbiguousAlias, `table reference "%s" is ambiguous`, name)
			}
			found = r
		}
		if found != nil {
			return found, level
		}
	}
	return nil, nil
}

func (b *Binder) isTableOfSchema(r *relation, schemaName string) bool {
	return r.table != nil && r.table.Name == r.name && b.Options.Catalog.GetSchemaName(r.table) == schemaName
}

// resolveRelation is findRelation for the qualifier names, which must match.
func (b *Binder) resolveRelation(s *scope, names []string) (*relation, *scope) {
	schemaName, name := "", names[len(names)-1]
	if len(names) > 2 {
		b.failUnsupported("a column reference that names a database")
	} else if len(names) == 2 {
		schemaName = names[0]
	}
	if found, owner := b.findRelation(s, schemaName, name); found != nil {
		return found, owner
	}
	for level := s; level != nil; level = level.parent {
		for _, r := range slices.Concat(level.relations, level.hiddenRelations) {
			err := sqlstate.Errorf(sqlstate.UndefinedTable, `invalid reference to FROM-clause entry for table "%s"`, name)
			if r.name == name {
				b.Fail(err.WithDetail(
					`There is an entry for table "%s", but it cannot be referenced from this part of the query.`, name))
			} else if r.table != nil && r.table.Name == name {
				b.Fail(err.WithHint(`Perhaps you meant to reference the table alias "%s".`, r.name))
			}
		}
	}
	b.failf(sqlstate.UndefinedTable, `missing FROM-clause entry for table "%s"`, name)
	return nil, nil
}
