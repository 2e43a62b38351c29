package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// insertColumns is the column list of an INSERT.
type insertColumns struct {
	// targets is empty if the list is implicit. positions is then set once the number of values is known.
	targets   []*pg.Node
	positions []int
	override  pg.OverridingKind
}

// isPartial reports whether the item with the given index names a field or an element of its column.
func (c *insertColumns) isPartial(index int) bool {
	return index < len(c.targets) && len(c.targets[index].GetResTarget().Indirection) > 0
}

func (m *mutationBinder) bindInsert(statement *pg.InsertStmt) {
	node := &plan.Insert{MutationBase: m.base}
	m.scope.query.Mutation = node
	columns := m.bindInsertColumns(statement.Cols, statement.Override)
	switch source := statement.SelectStmt.GetSelectStmt(); {
	case source == nil:
	case isPlainValues(source):
		m.bindInsertValues(node, &columns, source.ValuesLists)
	default:
		m.bindInsertQuery(node, &columns, source)
	}
	node.DefaultPositions = m.bindOmittedColumns(node.Positions)
	if statement.OnConflictClause != nil {
		node.Conflict = m.bindConflictAction(statement.OnConflictClause)
	}
	node.XmaxColumn = m.NewRegister(plan.Column{Name: "xmax", Type: types.XID})
	m.output.systemColumns = []namedExpr{{"xmax", m.NewColumnExpr(node.XmaxColumn)}}
	if m.table.Kind == catalog.KindView {
		node.Conflict = nil // DO NOTHING, which a trigger's rows never meet.
	}
	m.bindReturning(statement.ReturningList, []*relation{m.output})
	node.CallsSequenceFunctions = slices.ContainsFunc(m.scope.query.ListTargetExprs(), plan.CallsSequenceFunction)
}

// observeWriterSequences makes the common tables that insert rows take each sequence value when its row is read.
func (b *Binder) observeWriterSequences() {
	for _, writer := range b.Writers {
		if insert, isInsert := writer.Query.Mutation.(*plan.Insert); isInsert {
			insert.CallsSequenceFunctions = true
		}
	}
}

func isPlainValues(source *pg.SelectStmt) bool {
	return len(source.ValuesLists) > 0 && len(source.SortClause) == 0 && len(source.LockingClause) == 0 &&
		source.LimitCount == nil && source.LimitOffset == nil && source.WithClause == nil
}

func (m *mutationBinder) bindInsertColumns(targets []*pg.Node, override pg.OverridingKind) insertColumns {
	columns := insertColumns{targets: targets, override: override}
	for _, node := range targets {
		target := node.GetResTarget()
		position := m.resolveTargetColumn(target, catalog.PrivilegeInsert)
		if earlier := slices.Index(columns.positions, position); earlier >= 0 && (len(target.Indirection) == 0 || !columns.isPartial(earlier)) {
			m.failf(sqlstate.DuplicateColumn, `column "%s" specified more than once`, target.Name)
		}
		columns.positions = append(columns.positions, position)
	}
	return columns
}

// fillImplicitColumns makes an implicit column list the first valueCount columns of the target.
func (m *mutationBinder) fillImplicitColumns(columns *insertColumns, valueCount int) {
	for len(columns.targets) == 0 && len(columns.positions) < min(valueCount, len(m.target.Columns)) {
		m.requireAssignment(catalog.PrivilegeInsert, len(columns.positions))
		position := m.mapPosition(len(columns.positions))
		if slices.Contains(columns.positions, position) {
			m.failf(sqlstate.SyntaxError, `multiple assignments to same column "%s"`, m.table.Columns[position].Name)
		}
		columns.positions = append(columns.positions, position)
	}
}

// ListOtherPositions returns the positions of the columns of definition that are not in positions.
func ListOtherPositions(definition *catalog.Table, positions []int) []int {
	var others []int
	for position := range definition.Columns {
		if !slices.Contains(positions, position) {
			others = append(others, position)
		}
	}
	return others
}

// bindOmittedColumns returns the positions that are not in positions, and binds their defaults.
func (m *mutationBinder) bindOmittedColumns(positions []int) []int {
	omitted := ListOtherPositions(m.table, positions)
	m.location = 0
	m.checkComputedDefaults()
	for _, position := range omitted {
		if column := &m.table.Columns[position]; column.Generated != "" && m.findDefaultSource(position) != column {
			m.checkAssignable(position, `cannot insert a non-DEFAULT value into column "%s"`, "")
		}
		m.check(m.tables.bindDefault(m.base.Target, position, m.findDefaultSource(position)))
	}
	return omitted
}

// assignRow converts one row of values, in place, to the types of columns. A nil value stands for DEFAULT, and a
// value that OVERRIDING USER VALUE discards becomes nil.
func (m *mutationBinder) assignRow(columns *insertColumns, values []*plan.Expr) {
	m.fillImplicitColumns(columns, len(values))
	if count := len(columns.positions); len(values) > count {
		m.location = 0
		if values[count] != nil {
			m.setErrorPosition(values[count])
		}
		m.failf(sqlstate.SyntaxError, "INSERT has more expressions than target columns")
	}
	if len(values) < len(columns.targets) {
		m.setLocation(columns.targets[len(values)].GetResTarget().Location)
		m.failf(sqlstate.SyntaxError, "INSERT has more target columns than expressions")
	}
	for i, value := range values {
		position := columns.positions[i]
		if columns.isPartial(i) {
			value = m.mergePart(columns, values, i)
		}
		if value == nil {
			continue
		}
		values[i] = m.assignToColumn(position, value)
		switch isIdentity := m.table.Columns[position].Identity != catalog.IdentityNone; {
		case isIdentity && columns.override == pg.OverridingKind_OVERRIDING_USER_VALUE:
			values[i] = nil
		case !isIdentity || columns.override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE:
			m.checkAssignable(position, `cannot insert a non-DEFAULT value into column "%s"`, "Use OVERRIDING SYSTEM VALUE to override.")
		}
	}
}

// mergePart returns the value of a column once values[index] is assigned to its part. It takes over, and clears, the
// value of an earlier item for the same column.
func (m *mutationBinder) mergePart(columns *insertColumns, values []*plan.Expr, index int) *plan.Expr {
	position := columns.positions[index]
	container := plan.NewConstant(types.Null, m.table.Columns[position].Type)
	for i, earlier := range values[:index] {
		if earlier != nil && columns.positions[i] == position {
			container, values[i] = earlier, nil
		}
	}
	return m.bindPartAssignment(m.scope.forClause("VALUES", allowNone), columns.targets[index].GetResTarget(), container, values[index])
}

// interactsWithDefaults reports whether value, which may be nil, can read or change the state that a default uses.
func interactsWithDefaults(value *plan.Expr) bool {
	return plan.CallsSequenceFunction(value) || value.Contains(func(node *plan.Expr) bool {
		return node.Kind == plan.ExprSubquery || node.Call != nil && (node.Call.Function.Definition != nil || node.Name == "set_config")
	})
}

// orderRowValues returns the non-nil values of one row. If they interact with defaults, it adds those, and sorts all by
// column, which is the order in which PostgreSQL evaluates them.
func (m *mutationBinder) orderRowValues(positions []int, values []*plan.Expr) (row plan.Assignments) {
	for i, value := range values {
		if value != nil {
			row.Positions, row.Values = append(row.Positions, positions[i]), append(row.Values, value)
		}
	}
	if !slices.ContainsFunc(values, interactsWithDefaults) {
		return row
	}
	m.location = 0
	for _, position := range ListOtherPositions(m.table, row.Positions) {
		if m.table.Columns[position].Generated == "" && m.findDefaultSource(position).GetDefault() != "" {
			row.Positions, row.Values = append(row.Positions, position), append(row.Values, m.bindDefaultValue(position))
		}
	}
	row.SortByPosition()
	return row
}

// bindInsertValues treats a column that is DEFAULT in every row as omitted, so that its sequence is advanced in batches,
// unless a value can observe that.
func (m *mutationBinder) bindInsertValues(node *plan.Insert, columns *insertColumns, lists []*pg.Node) {
	s := m.scope.forClause("VALUES", allowNone)
	if len(lists) == 1 {
		s.permissions = allowSetFunction
	}
	rows := make([][]*plan.Expr, len(lists))
	for i, list := range lists {
		rows[i] = m.bindValueList(s, list.GetList().Items)
		if len(rows[i]) != len(rows[0]) {
			m.location = 0
			if len(rows[i]) > 0 && rows[i][0] != nil {
				m.setErrorPosition(rows[i][0])
			}
			m.failf(sqlstate.SyntaxError, "VALUES lists must all be the same length")
		}
		m.assignRow(columns, rows[i])
	}
	if len(rows) == 1 {
		ordered := m.orderRowValues(columns.positions, rows[0])
		columns.positions, rows[0] = ordered.Positions, ordered.Values
	}
	keepsDefaults := slices.ContainsFunc(rows, func(row []*plan.Expr) bool { return slices.ContainsFunc(row, interactsWithDefaults) })
	var columnTypes []*types.Type
	for i, position := range columns.positions[:len(rows[0])] {
		isKept := keepsDefaults && !columns.isPartial(i) && m.table.Columns[position].Identity != catalog.IdentityAlways &&
			columns.override != pg.OverridingKind_OVERRIDING_USER_VALUE
		if !isKept && !slices.ContainsFunc(rows, func(row []*plan.Expr) bool { return row[i] != nil }) {
			continue
		}
		var defaultValue *plan.Expr
		for _, row := range rows {
			if row[i] == nil && defaultValue == nil {
				defaultValue = m.bindDefaultValue(position)
			}
			row[len(columnTypes)] = row[i]
			if row[i] == nil {
				row[len(columnTypes)] = defaultValue
			}
		}
		node.Positions, columnTypes = append(node.Positions, position), append(columnTypes, m.table.Columns[position].Type)
	}
	for i := range rows {
		rows[i] = rows[i][:len(columnTypes)]
	}
	var source *plan.Source
	if query := m.scope.query; len(query.SetFunctions) > 0 {
		// As in PostgreSQL, a single row is a select list, which a set-returning function multiplies.
		expanded := &plan.Query{SetFunctions: query.SetFunctions, IsVolatile: query.IsVolatile}
		for i, value := range rows[0] {
			m.addTarget(expanded, m.table.Columns[node.Positions[i]].Name, value)
		}
		source, query.SetFunctions = newQuerySource(expanded), nil
	} else {
		source = m.newValuesSource(rows, columnTypes)
	}
	m.scope.query.From, node.Columns = source, source.Columns
}

func (m *mutationBinder) bindInsertQuery(node *plan.Insert, columns *insertColumns, source *pg.SelectStmt) {
	query := m.bindSelect(m.scope.forClause(fromSubqueryClause, allowNone), source)
	m.fillImplicitColumns(columns, len(query.Targets))
	// The conversions belong above the query, where they cannot change what DISTINCT or ORDER BY compares. Only an
	// untyped literal or parameter takes its column's type inside it.
	for i := range min(len(query.Targets), len(columns.positions)) {
		if target := &query.Targets[i]; target.Expr.Type.Is(types.Unknown) && !columns.isPartial(i) {
			m.setTargetExpr(target, m.assignToColumn(columns.positions[i], target.Expr))
		}
	}
	values := m.NewColumnExprs(query.ListTargetColumns())
	for i, value := range values {
		m.setErrorPosition(query.Targets[i].Expr)
		value.Location = m.location
	}
	m.assignRow(columns, values)
	converted := &plan.Query{From: newQuerySource(query), OuterColumns: query.OuterColumns, IsVolatile: query.IsVolatile}
	for i, value := range values {
		if value != nil {
			m.addTarget(converted, m.table.Columns[columns.positions[i]].Name, value)
			node.Positions = append(node.Positions, columns.positions[i])
		}
	}
	m.scope.query.From, node.Columns = newQuerySource(converted), converted.ListTargetColumns()
}
