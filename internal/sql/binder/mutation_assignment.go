package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (m *mutationBinder) resolveTargetColumn(target *pg.ResTarget, privilege catalog.Privileges) int {
	m.setLocation(target.Location)
	position := m.target.FindColumn(target.Name)
	if position < 0 {
		err := sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, target.Name, m.target.Name)
		if len(target.Indirection) > 0 && target.Name == m.base.Alias {
			err.Hint = "SET target columns cannot be qualified with the relation name."
		}
		m.Fail(err)
	}
	m.requireAssignment(privilege, position)
	return m.mapPosition(position)
}

// assignToColumn converts value to the type of the column at position.
func (m *mutationBinder) assignToColumn(position int, value *plan.Expr) *plan.Expr {
	column := &m.table.Columns[position]
	return m.assignValue(`column "%s" is of type %s but expression is of type %s`, column.Name, column.Type, value)
}

// assignValue converts value to target. The format of the error takes name and the two types.
func (m *mutationBinder) assignValue(format, name string, target *types.Type, value *plan.Expr) *plan.Expr {
	result := m.tryAssign(value, target)
	if result == nil {
		m.setErrorPosition(value)
		m.Fail(sqlstate.Errorf(sqlstate.DatatypeMismatch, format, name, target, value.Type).
			WithHint("You will need to rewrite or cast the expression."))
	}
	return result
}

// bindDefaultValue binds the keyword DEFAULT of an insert for the column at position.
func (m *mutationBinder) bindDefaultValue(position int) *plan.Expr {
	return m.bindDefaultOf(m.findDefaultSource(position), position)
}

// bindUpdateDefault is bindDefaultValue for a SET list, where a view's column does not inherit the default of its base column.
func (m *mutationBinder) bindUpdateDefault(name string, position int) *plan.Expr {
	column := &m.table.Columns[position]
	if column.Generated == "" && column.Identity == catalog.IdentityNone {
		column = &m.target.Columns[slices.IndexFunc(m.target.Columns, func(candidate catalog.Column) bool { return candidate.Name == name })]
	}
	return m.bindDefaultOf(column, position)
}

func (m *mutationBinder) bindDefaultOf(column *catalog.Column, position int) *plan.Expr {
	if column.GetDefault() == "" {
		return plan.NewConstant(types.Null, column.Type)
	}
	value := m.bindStoredExpr(column.GetDefault())
	if column.Identity != catalog.IdentityNone {
		value.Call = builtins.MakeIdentityCall(value.Call)
	}
	return m.assignToColumn(position, value)
}

// bindValueList is bindExprList that returns nil for the keyword DEFAULT.
func (b *Binder) bindValueList(s *scope, nodes []*pg.Node) []*plan.Expr {
	values := make([]*plan.Expr, 0, len(nodes))
	for i, node := range nodes {
		if node.GetSetToDefault() != nil {
			values = append(values, nil)
		} else {
			values = append(values, b.bindExprList(s, nodes[i:i+1])...)
		}
	}
	return values
}

// bindSetClause binds the SET list of an update, whose old row is the relation stored.
func (m *mutationBinder) bindSetClause(s *scope, stored *relation, targets []*pg.Node) plan.Assignments {
	s = s.forClause("UPDATE", allowNone)
	var result plan.Assignments
	values := m.bindSetValues(s, targets, &result)
	var wholePositions []int
	for i, node := range targets {
		target := node.GetResTarget()
		position := m.resolveTargetColumn(target, catalog.PrivilegeUpdate)
		slot := slices.Index(result.Positions, position)
		if slot < 0 {
			slot = len(result.Positions)
			result.Positions, result.Values = append(result.Positions, position), append(result.Values, stored.getUnderlying().columns[position].expr)
		} else if len(target.Indirection) == 0 || slices.Contains(wholePositions, position) {
			m.location = 0
			m.failf(sqlstate.SyntaxError, `multiple assignments to same column "%s"`, target.Name)
		}
		if len(target.Indirection) > 0 {
			result.Values[slot] = m.bindPartAssignment(s, target, result.Values[slot], values[i])
		} else if values[i] == nil {
			wholePositions, result.Values[slot] = append(wholePositions, position), m.bindUpdateDefault(target.Name, position)
		} else {
			wholePositions, result.Values[slot] = append(wholePositions, position), m.assignToColumn(position, values[i])
		}
		if values[i] != nil {
			m.checkAssignable(position, `column "%s" can only be updated to DEFAULT`, "")
		}
	}
	if m.canChangeReferencedKey(result.Positions) {
		m.bindInbound()
	}
	result.SortByPosition()
	return result
}

// checkAssignable fails if the column at position is always generated. format takes the column's name.
func (m *mutationBinder) checkAssignable(position int, format, identityHint string) {
	column := &m.table.Columns[position]
	if column.Generated == "" && column.Identity != catalog.IdentityAlways {
		return
	}
	m.location = 0
	err := sqlstate.Errorf(sqlstate.GeneratedAlways, format, column.Name)
	if column.Generated != "" {
		m.Fail(err.WithDetail(`Column "%s" is a generated column.`, column.Name))
	}
	err.Hint = identityHint
	m.Fail(err.WithDetail(`Column "%s" is an identity column defined as GENERATED ALWAYS.`, column.Name))
}

// bindSetValues returns the value of each item of a SET list, or nil for DEFAULT. It sets result.Rows.
func (m *mutationBinder) bindSetValues(s *scope, targets []*pg.Node, result *plan.Assignments) []*plan.Expr {
	var values []*plan.Expr
	for len(values) < len(targets) {
		node := targets[len(values)].GetResTarget().Val
		switch multiple := node.GetMultiAssignRef(); {
		case multiple != nil:
			values = append(values, m.bindMultipleValues(s, multiple.Source, int(multiple.Ncolumns), result)...)
		case node.GetSetToDefault() != nil:
			values = append(values, nil)
		default:
			values = append(values, m.bindExpr(s, node))
		}
	}
	return values
}

// bindMultipleValues binds the source of SET (a, b) = source.
func (m *mutationBinder) bindMultipleValues(s *scope, source *pg.Node, columnCount int, result *plan.Assignments) []*plan.Expr {
	if location, ok := getLocation(source); ok {
		m.setLocation(location)
	}
	if link := source.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		columns, stored := m.bindRowSubquery(s, link, columnCount)
		result.Rows = append(result.Rows, stored...)
		return columns
	}
	row := source.GetRowExpr()
	if row == nil {
		m.failf(sqlstate.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
	}
	values := m.bindValueList(s, row.Args)
	if len(values) != columnCount {
		m.setLocation(row.Location)
		m.failf(sqlstate.SyntaxError, "number of columns does not match number of values")
	}
	return values
}

// bindPartAssignment returns container with the part that target's subscripts select replaced by value.
func (m *mutationBinder) bindPartAssignment(s *scope, target *pg.ResTarget, container, value *plan.Expr) *plan.Expr {
	if value == nil {
		m.failf(sqlstate.FeatureNotSupported, "cannot set an array element to DEFAULT")
	}
	if slices.ContainsFunc(target.Indirection, func(step *pg.Node) bool { return step.GetString_() != nil }) {
		return m.bindFieldAssignment(s, target, container, value)
	}
	var subscripts []*pg.A_Indices
	for _, step := range target.Indirection {
		if step.GetAIndices() == nil {
			m.failf(sqlstate.FeatureNotSupported, `row expansion via "*" is not supported here`)
		}
		subscripts = append(subscripts, step.GetAIndices())
	}
	const mismatchFormat = `subscripted assignment to "%s" requires type %s but expression is of type %s`
	part := m.bindSubscripts(s, container, subscripts)
	var call *builtins.Call
	switch {
	case part.Kind == plan.ExprSubscript || part.Kind == plan.ExprSlice:
		call = builtins.NewArrayAssignmentCall(container.Type, part.Kind == plan.ExprSlice)
	case !container.Type.Is(types.JSONB):
		m.failUnsupported("assignment to a subscript of type %s", container.Type)
	case part.Args[1].Args[0].Kind == plan.ExprCast && part.Args[1].Args[0].Args[0].Type.Family == types.FamilyInt:
		call = builtins.NewJSONAssignmentCall(jsonb.NewArray(nil))
	default:
		call = builtins.NewJSONAssignmentCall(jsonb.NewObject(nil))
	}
	args := append(part.Args, m.assignValue(mismatchFormat, target.Name, part.Type, value))
	return &plan.Expr{Kind: plan.ExprCall, Type: container.Type, Name: "set_part", Call: call, Args: args}
}
