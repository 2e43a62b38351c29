package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// windowFunctions are the functions that need an OVER clause, by name. The executor implements them.
var windowFunctions = func() map[string][]*builtins.Function {
	functions := map[string][]*builtins.Function{}
	define := func(oid types.OID, name string, result *types.Type, parameters ...*types.Type) {
		functions[name] = append(functions[name], &builtins.Function{OID: oid, Name: name, Kind: builtins.KindWindow,
			Result: result, Parameters: parameters, AcceptsNull: true})
	}
	define(3100, "row_number", types.Int8)
	define(3101, "rank", types.Int8)
	define(3102, "dense_rank", types.Int8)
	define(3103, "percent_rank", types.Float8)
	define(3104, "cume_dist", types.Float8)
	define(3105, "ntile", types.Int4, types.Int4)
	for oid, name := range map[types.OID]string{3106: "lag", 3109: "lead"} {
		define(oid, name, types.AnyElement, types.AnyElement)
		define(oid+1, name, types.AnyElement, types.AnyElement, types.Int4)
		define(oid+2, name, types.AnyCompatible, types.AnyCompatible, types.Int4, types.AnyCompatible)
	}
	define(3112, "first_value", types.AnyElement, types.AnyElement)
	define(3113, "last_value", types.AnyElement, types.AnyElement)
	define(3114, "nth_value", types.AnyElement, types.AnyElement, types.Int4)
	return functions
}()

// The bits of pg.WindowDef.FrameOptions, from PostgreSQL's parsenodes.h.
const (
	frameExplicit                = 0x00001
	frameRows                    = 0x00004
	frameGroups                  = 0x00008
	frameStartUnboundedPreceding = 0x00020
	frameStartUnboundedFollowing = 0x00080
	frameStartCurrentRow         = 0x00200
	frameStartOffsetPreceding    = 0x00800
	frameStartOffsetFollowing    = 0x02000
	frameExcludeCurrentRow       = 0x08000
	frameExcludeGroup            = 0x10000
	frameExcludeTies             = 0x20000
)

func HasSameOrdering(w *plan.WindowDefinition, other *plan.WindowDefinition) bool {
	return plan.EqualExprs(w.PartitionBy, other.PartitionBy) && plan.EqualSortKeys(w.OrderBy, other.OrderBy)
}

func hasSameFrame(w *plan.WindowDefinition, other *plan.WindowDefinition) bool {
	return w.Mode == other.Mode && w.Exclusion == other.Exclusion &&
		w.Start.Kind == other.Start.Kind && w.Start.Offset.Equal(other.Start.Offset) &&
		w.End.Kind == other.End.Kind && w.End.Offset.Equal(other.End.Offset)
}

func (b *Binder) registerWindowCall(s *scope, call *plan.Expr, over *pg.WindowDef) *plan.Expr {
	switch {
	case s.permissions&insideAggregate != 0:
		b.failf(sqlstate.GroupingError, "aggregate function calls cannot contain window function calls")
	case s.permissions&insideWindow != 0:
		b.failf(sqlstate.WindowingError, "window function calls cannot be nested")
	case s.permissions&allowWindow == 0:
		b.failf(sqlstate.WindowingError, "window functions are not allowed in %s", s.clause)
	case call.Aggregate.Distinct:
		b.failf(sqlstate.FeatureNotSupported, "DISTINCT is not implemented for window functions")
	case len(call.Aggregate.OrderBy) > 0:
		b.failf(sqlstate.FeatureNotSupported, "aggregate ORDER BY is not implemented for window functions")
	}
	visibleCount := len(s.windows)
	b.setLocation(over.Location)
	if over.Name != "" {
		visibleCount = b.findWindow(s.windows, over.Name)
		over = s.windows[visibleCount]
	}
	call.Kind = plan.ExprWindow
	call.Window = b.bindWindow(s.forClause("window definitions", allowAggregate|allowSetFunction), over, visibleCount)
	return b.registerCall(&s.query.Windows, call)
}

// declareWindows makes the windows of a WINDOW clause visible in s.
func (b *Binder) declareWindows(s *scope, nodes []*pg.Node) {
	b.checkListLength(len(nodes))
	for _, node := range nodes {
		window := node.GetWindowDef()
		if slices.ContainsFunc(s.windows, func(other *pg.WindowDef) bool { return other.Name == window.Name }) {
			b.setLocation(window.Location)
			b.failf(sqlstate.WindowingError, `window "%s" is already defined`, window.Name)
		}
		s.windows = append(s.windows, window)
	}
}

func (b *Binder) findWindow(windows []*pg.WindowDef, name string) int {
	index := slices.IndexFunc(windows, func(window *pg.WindowDef) bool { return window.Name == name })
	if index < 0 {
		b.failf(sqlstate.UndefinedObject, `window "%s" does not exist`, name)
	}
	return index
}

// bindWindow binds a window definition, which may extend one of the first visibleCount named windows.
func (b *Binder) bindWindow(s *scope, node *pg.WindowDef, visibleCount int) *plan.WindowDefinition {
	window := &plan.WindowDefinition{}
	if node.Refname != "" {
		index := b.findWindow(s.windows[:visibleCount], node.Refname)
		window = b.bindWindow(s, s.windows[index], index)
		b.setLocation(node.Location)
		switch {
		case len(node.PartitionClause) > 0:
			b.failf(sqlstate.WindowingError, `cannot override PARTITION BY clause of window "%s"`, node.Refname)
		case len(node.OrderClause) > 0 && len(window.OrderBy) > 0:
			b.failf(sqlstate.WindowingError, `cannot override ORDER BY clause of window "%s"`, node.Refname)
		case window.ExplicitFrame:
			b.failf(sqlstate.WindowingError, `cannot copy window "%s" because it has a frame clause`, node.Refname)
		}
	}
	b.checkListLength(len(node.PartitionClause) + len(node.OrderClause))
	for _, item := range node.PartitionClause {
		key := b.resolveUnknown(b.bindSharedExpr(s, item, listTargetsAndKeys))
		b.requireEquality(key)
		window.PartitionBy = append(window.PartitionBy, key)
	}
	for _, item := range node.OrderClause {
		window.OrderBy = append(window.OrderBy, b.makeSortKey(b.bindSharedExpr(s, item.GetSortBy().Node, listTargetsAndKeys), item.GetSortBy()))
	}
	b.setLocation(node.Location)
	b.bindFrame(s, window, node)
	return window
}

func (b *Binder) bindFrame(s *scope, window *plan.WindowDefinition, node *pg.WindowDef) {
	options := node.FrameOptions
	window.ExplicitFrame = options&frameExplicit != 0
	switch {
	case options&frameRows != 0:
		window.Mode = plan.FrameRows
	case options&frameGroups != 0:
		window.Mode = plan.FrameGroups
		if len(window.OrderBy) == 0 {
			b.failf(sqlstate.WindowingError, "GROUPS mode requires an ORDER BY clause")
		}
	}
	switch {
	case options&frameExcludeCurrentRow != 0:
		window.Exclusion = plan.ExcludeCurrentRow
	case options&frameExcludeGroup != 0:
		window.Exclusion = plan.ExcludeGroup
	case options&frameExcludeTies != 0:
		window.Exclusion = plan.ExcludeTies
	}
	window.Start = b.bindFrameBound(s, window, options, node.StartOffset)
	// Each bit of the end is one position above the same bit of the start.
	window.End = b.bindFrameBound(s, window, options>>1, node.EndOffset)
}

func (b *Binder) bindFrameBound(s *scope, window *plan.WindowDefinition, options int32, offset *pg.Node) plan.FrameBound {
	var bound plan.FrameBound
	switch {
	case options&frameStartUnboundedPreceding != 0:
		return plan.FrameBound{Kind: plan.UnboundedPreceding}
	case options&frameStartUnboundedFollowing != 0:
		return plan.FrameBound{Kind: plan.UnboundedFollowing}
	case options&frameStartCurrentRow != 0:
		return plan.FrameBound{Kind: plan.CurrentRow}
	case options&frameStartOffsetPreceding != 0:
		bound.Kind = plan.OffsetPreceding
	case options&frameStartOffsetFollowing != 0:
		bound.Kind = plan.OffsetFollowing
	}
	construct := [...]string{"RANGE", "ROWS", "GROUPS"}[window.Mode]
	bound.Offset = b.bindExpr(s.forClause("window "+construct, allowNone), offset)
	b.checkVariableFree(s, construct, bound.Offset)
	if window.Mode != plan.FrameRange {
		bound.Offset = b.coerceArgument(construct, bound.Offset, types.Int8)
		return bound
	}
	if len(window.OrderBy) != 1 {
		b.failf(sqlstate.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	b.bindRangeBoundary(&bound, window.OrderBy[0])
	return bound
}

func (b *Binder) bindRangeBoundary(bound *plan.FrameBound, order plan.SortKey) {
	key, offsetType := order.Expr, types.Interval
	switch key.Type.Family {
	case types.FamilyInt:
		// Numeric arithmetic cannot overflow at the ends of the integer range.
		key, offsetType = b.Coerce(key, types.Numeric), types.Int8
	case types.FamilyNumeric:
		offsetType = types.Numeric
	case types.FamilyFloat:
		key, offsetType = b.Coerce(key, types.Float8), types.Float8
	case types.FamilyTime:
		// Interval arithmetic does not wrap around at midnight.
		key, bound.IgnoresDays = b.Coerce(key, types.Interval), true
	case types.FamilyDate, types.FamilyTimestamp, types.FamilyTimestampTZ, types.FamilyInterval:
	default:
		b.failUnsupported("RANGE with offset PRECEDING/FOLLOWING for column type %s", key.Type)
	}
	offset := b.tryCoerce(bound.Offset, offsetType, builtins.Implicit)
	if offset == nil {
		b.failUnsupported("RANGE with offset PRECEDING/FOLLOWING for column type %s and offset type %s",
			order.Expr.Type, bound.Offset.Type)
	}
	if key.Type.Family == types.FamilyFloat {
		bound.Offset, bound.Boundary, bound.Key = offset, key, key
		return
	}
	operator := "+"
	if (bound.Kind == plan.OffsetPreceding) != order.Descending {
		operator = "-"
	}
	distance := offset
	if bound.IgnoresDays {
		days := b.makeSystemCall(nil, "date_trunc", plan.NewConstant(types.NewText("day"), types.Text), offset)
		distance = b.MakeOperator("-", offset, days)
	}
	bound.Offset, bound.Boundary = offset, b.MakeOperator(operator, key, distance)
	bound.Key = b.Coerce(key, bound.Boundary.Type)
}
