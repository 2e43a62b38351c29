package plan

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
)

// IsStateful reports whether a call of function reads or changes state that another row of its statement can use: tables,
// run-time parameters, the current value of a sequence, or advisory locks. The values of nextval alone are unique in any order.
func IsStateful(function *builtins.Function) bool {
	return function.Volatility == builtins.Volatile && (function.Definition != nil || IsStatefulBuiltin(function.Name))
}

// IsStatefulBuiltin is IsStateful for the name of a built-in function.
func IsStatefulBuiltin(name string) bool {
	return IsSettingFunction(name) || strings.HasPrefix(name, "pg_") && strings.Contains(name, "advisory") ||
		slices.Contains([]string{"currval", "lastval", "setval"}, name)
}

// IsSettingFunction reports whether the built-in function name assigns a run-time parameter.
func IsSettingFunction(name string) bool { return name == "set_config" || name == "set_limit" }

// DependsOnCallOrder reports whether the evaluation of root can affect a stateful call of the statement, or the reverse.
func (b *Binding) DependsOnCallOrder(root Node) bool {
	if !b.HasStatefulCalls {
		return false
	}
	volatility := GetPlanVolatility(root)
	return volatility == builtins.Volatile || volatility == builtins.Stable && b.ChangesStableValues
}

// GetPlanVolatility returns the highest volatility in root, its subqueries and its common tables. A write and a row lock are
// volatile. A stored table is immutable, because a statement reads it at one savepoint.
func GetPlanVolatility(root Node) builtins.Volatility {
	volatility, isVisited := builtins.Immutable, map[Node]bool{}
	var visitNode func(node Node)
	visitQuery := func(query *Query, planned Node) {
		switch {
		case query.IsVolatile:
			volatility = builtins.Volatile
		case planned == nil:
			volatility = max(volatility, builtins.Stable)
		default:
			visitNode(planned)
		}
	}
	visitExpr := func(expr *Expr) bool {
		switch {
		case expr.IsRegister():
		case expr.Call != nil:
			volatility = max(volatility, expr.Call.Function.Volatility)
		case expr.Kind == ExprDomain:
			volatility = max(volatility, builtins.Stable)
		case expr.Kind == ExprCast:
			volatility = max(volatility, expr.Cast.Volatility)
		case expr.Kind == ExprSubquery:
			visitQuery(expr.Subquery.Query, expr.Subquery.Plan)
		}
		return false
	}
	visitNode = func(node Node) {
		if isVisited[node] || volatility == builtins.Volatile {
			return
		}
		isVisited[node] = true
		switch n := node.(type) {
		case *Insert, *Modify, *LockRows:
			volatility = builtins.Volatile
		case *Scan:
			if n.Lock.Strength != LockNone {
				volatility = builtins.Volatile
			}
		case *SystemScan:
			volatility = builtins.Stable
		case *CommonTableScan:
			visitQuery(n.Table.Query, n.Table.Plan)
		}
		structure := node.GetStructure()
		for _, expr := range structure.Expressions {
			expr.Contains(visitExpr)
		}
		for _, input := range structure.Inputs {
			visitNode(input)
		}
	}
	visitNode(root)
	return volatility
}
