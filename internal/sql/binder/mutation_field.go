package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// bindFieldAssignment is bindPartAssignment for a target whose path selects a field of a composite value.
func (m *mutationBinder) bindFieldAssignment(s *scope, target *pg.ResTarget, container, value *plan.Expr) *plan.Expr {
	m.enter()
	defer func() { m.depth-- }()
	steps := target.Indirection
	fieldStep := slices.IndexFunc(steps, func(step *pg.Node) bool { return step.GetString_() != nil })
	if fieldStep > 0 {
		var subscripts []*pg.A_Indices
		for _, step := range steps[:fieldStep] {
			subscripts = append(subscripts, step.GetAIndices())
		}
		element := m.bindFieldAssignment(s, &pg.ResTarget{Name: target.Name, Indirection: steps[fieldStep:]}, m.bindSubscripts(s, container, subscripts), value)
		return m.bindPartAssignment(s, &pg.ResTarget{Name: target.Name, Indirection: steps[:fieldStep]}, container, element)
	}
	name := steps[0].GetString_().Sval
	if container.Type.Family != types.FamilyRecord {
		m.failf(sqlstate.DatatypeMismatch, `cannot assign to field "%s" of column "%s" because its type %s is not a composite type`,
			name, target.Name, container.Type)
	}
	field := m.selectField(container, name)
	if len(steps) > 1 {
		value = m.bindPartAssignment(s, &pg.ResTarget{Name: name, Indirection: steps[1:]}, field, value)
	} else {
		value = m.assignValue(`subfield "%s" is of type %s but expression is of type %s`, name, field.Type, value)
	}
	row := &plan.Expr{Kind: plan.ExprRow, Type: container.Type.StripDomain()}
	for i := range container.Type.Fields {
		// Reusing the fields of an earlier assignment keeps the tree linear in the number of assignments.
		if container.Kind == plan.ExprRow {
			row.Args = append(row.Args, container.Args[i])
		} else {
			row.Args = append(row.Args, newFieldExpr(container, i))
		}
	}
	row.Args[field.Index] = value
	return row
}
