package plan

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
)

// IsStateful reports whether a call of function reads or changes state that another row of its statement can use: tables,
// run-time parameters, the current value of a sequence, or advisory locks. The values of nextval alone are unique in any order.
func IsStateful(function *builtins.Function) bool {
	return function.Volatility == builtins.Volatile && (function.Definition != nil || strings.Contains(function.Name, "advisory") ||
		slices.Contains([]string{"set_config", "set_limit", "currval", "lastval", "setval"}, function.Name))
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
