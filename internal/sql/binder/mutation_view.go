package binder

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// viewLayer is an automatically updatable view between the target of a statement and the relation that it writes.
type viewLayer struct {
	view, base *catalog.Table
	query      *pg.SelectStmt
	// positions has, for each column of the view, the position of its column in base, or -1 if it is computed.
	positions []int
	// isChecked is set if new rows must satisfy the view's condition.
	isChecked bool
}

// analyzeView returns the layer of view, or the reason why that is not automatically updatable.
func analyzeView(options plan.Options, view *catalog.Table) (layer viewLayer, reason string) {
	options.Access = catalog.Access{}
	node, err := parser.ParseStatement(view.Query)
	var bound *plan.Statement
	if err == nil {
		bound, err = Bind(options.ForStoredText(), node)
	}
	if err != nil {
		return layer, "Views whose query is invalid"
	}
	switch q := bound.Query; {
	case q.Distinct || q.DistinctOn != nil || q.IsGrouped() || q.Limit != nil || q.Offset != nil || len(q.With) > 0:
		return layer, "Views containing DISTINCT, GROUP BY, HAVING, aggregate functions, LIMIT, OFFSET or WITH"
	case len(q.Windows)+len(q.SetFunctions) > 0:
		return layer, "Views that return window functions or set-returning functions"
	case q.From == nil || q.From.Table == nil || q.From.Table.Kind != catalog.KindTable && q.From.Table.Kind != catalog.KindView:
		return layer, "Views that do not select from a single table or view"
	}
	layer = viewLayer{view: view, base: bound.Query.From.Table, query: node.GetSelectStmt()}
	for _, target := range bound.Query.Targets {
		position := -1
		if target.Expr.Kind == plan.ExprColumn {
			position = slices.Index(bound.Query.From.Columns, target.Expr.Column)
		}
		layer.positions = append(layer.positions, position)
	}
	return layer, ""
}

// CanHaveCheckOption reports whether new rows of view can be passed to the relation that it selects from.
func CanHaveCheckOption(options plan.Options, view *catalog.Table) bool {
	layer, reason := analyzeView(options, view)
	return reason == "" && layer.hasUpdatableColumn()
}

func (l *viewLayer) hasUpdatableColumn() bool {
	return slices.ContainsFunc(l.positions, func(position int) bool { return position >= 0 })
}

// ListUpdatableColumns reports, for each column of a table or view, whether a statement can assign it without an
// INSTEAD OF trigger. It returns nil if not even a deletion is possible.
func ListUpdatableColumns(options plan.Options, definition *catalog.Table) []bool {
	if definition.Kind == catalog.KindTable {
		return slices.Repeat([]bool{true}, len(definition.Columns))
	}
	if definition.Kind != catalog.KindView {
		return nil
	}
	layer, reason := analyzeView(options, definition)
	if reason != "" {
		return nil
	}
	inBase := ListUpdatableColumns(options, layer.base)
	if inBase == nil {
		return nil
	}
	isUpdatable := make([]bool, len(layer.positions))
	for i, position := range layer.positions {
		isUpdatable[i] = position >= 0 && inBase[position]
	}
	return isUpdatable
}

// resolveViews sets m.table to the relation that the statement writes: a table, or a view that has an INSTEAD OF
// trigger for each of events.
func (m *mutationBinder) resolveViews(events []catalog.TriggerType) {
	isCascaded := false
	for m.table = m.target; m.table.Kind == catalog.KindView; {
		handledEvents := slices.DeleteFunc(slices.Clone(events), func(event catalog.TriggerType) bool { return !m.table.HasInsteadOfTrigger(event) })
		if len(handledEvents) == len(events) {
			return
		} else if len(handledEvents) > 0 {
			m.failf(sqlstate.FeatureNotSupported, `cannot merge into view "%s", which has INSTEAD OF triggers for only some actions`, m.table.Name)
		}
		m.enter()
		m.depth--
		layer, reason := analyzeView(m.Options, m.table)
		if reason == "" && events[0] != catalog.TriggerOnDelete && !layer.hasUpdatableColumn() {
			reason = "Views that have no updatable columns"
		}
		if reason != "" {
			m.Fail(sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `cannot %s view "%s"`, m.action, m.table.Name).
				WithDetail("%s are not automatically updatable.", reason).WithHint("Provide an INSTEAD OF trigger."))
		}
		mode := m.table.GetOption(catalog.CheckOptionName)
		layer.isChecked, isCascaded = isCascaded || mode != "", isCascaded || mode == "cascaded"
		m.views, m.table = append(m.views, layer), layer.base
		m.useTable(m.table)
	}
}

// mapPosition converts the position of a column of the target to that in m.table. It fails for a computed column.
func (m *mutationBinder) mapPosition(position int) int {
	return m.mapPositionThrough(m.views, position)
}

func (m *mutationBinder) mapPositionThrough(layers []viewLayer, position int) int {
	for _, layer := range layers {
		name := layer.view.Columns[position].Name
		if position = layer.positions[position]; position < 0 {
			m.Fail(sqlstate.Errorf(sqlstate.FeatureNotSupported, `cannot %s column "%s" of view "%s"`, m.action, name, layer.view.Name).
				WithDetail("View columns that are not columns of their base relation are not updatable."))
		}
	}
	return position
}

// checkComputedDefaults fails if a view has a default that an insert cannot store.
func (m *mutationBinder) checkComputedDefaults() {
	for index, layer := range m.views {
		for position := range layer.view.Columns {
			if layer.view.Columns[position].Default != "" {
				m.mapPositionThrough(m.views[index:], position)
			}
		}
	}
}

// findDefaultSource returns the column whose default applies at a position of m.table: the outermost that has one,
// of its own or of its domain.
func (m *mutationBinder) findDefaultSource(position int) *catalog.Column {
	source := &m.table.Columns[position]
	isComputed := source.Generated != ""
	for _, layer := range slices.Backward(m.views) {
		if position = slices.Index(layer.positions, position); position < 0 {
			break
		}
		if column := &layer.view.Columns[position]; column.Default != "" || column.GetDefault() != "" && !isComputed {
			source = column
		}
	}
	return source
}

// exposeRow returns a row of m.table as the statement's target shows it, under the row's name. If useCondition is
// set, it receives the condition of each view that has one.
func (m *mutationBinder) exposeRow(row *relation, useCondition func(viewLayer, *plan.Expr)) *relation {
	exposed := row
	defer m.useViewOwner(0)()
	m.storedTextDepth++
	for _, layer := range slices.Backward(m.views) {
		m.viewOwnerOID = getViewOwner(layer.view)
		input := *exposed
		input.name = cmp.Or(layer.query.FromClause[0].GetRangeVar().GetAlias().GetAliasname(), layer.base.Name)
		s := m.scope.withRelations([]*relation{&input}, nil).forClause("views", allowNone)
		exposed = &relation{name: row.name, table: layer.view, underlying: row}
		for i, target := range layer.query.TargetList {
			value := m.resolveUnknown(m.bindExpr(s, target.GetResTarget().Val))
			exposed.columns = append(exposed.columns, namedExpr{layer.view.Columns[i].Name, value})
		}
		if useCondition != nil && layer.query.WhereClause != nil {
			useCondition(layer, m.bindWhere(s, layer.query.WhereClause))
		}
	}
	m.storedTextDepth--
	return m.trackColumns(exposed, m.targetUse)
}

// getUnderlying returns the row of the written relation that r exposes, which is r itself unless that is a view.
func (r *relation) getUnderlying() *relation { return cmp.Or(r.underlying, r) }
