package binder

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// deriveColumnName returns the name that PostgreSQL gives to a result column without an alias. expr is node, bound.
func deriveColumnName(node *pg.Node, expr *plan.Expr) string {
	if expr.Kind == plan.ExprSubquery && expr.Subquery.Kind == plan.SubqueryScalar {
		return expr.Subquery.Query.Targets[0].Name
	}
	if name, _ := FindColumnName(node); name != "" {
		return name
	}
	return "?column?"
}

// FindColumnName returns the name that node suggests, or "". An enclosing cast replaces a weak name.
func FindColumnName(node *pg.Node) (name string, isStrong bool) {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		name = findLastName(n.ColumnRef.Fields)
	case *pg.Node_AIndirection:
		if name = findLastName(n.AIndirection.Indirection); name == "" {
			return FindColumnName(n.AIndirection.Arg)
		}
	case *pg.Node_FuncCall:
		name = findLastName(n.FuncCall.Funcname)
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			name = "nullif"
		}
	case *pg.Node_TypeCast:
		if name, isStrong = FindColumnName(n.TypeCast.Arg); !isStrong {
			return findLastName(n.TypeCast.TypeName.Names), false
		}
	case *pg.Node_CollateClause:
		return FindColumnName(n.CollateClause.Arg)
	case *pg.Node_CaseExpr:
		if name, isStrong = FindColumnName(n.CaseExpr.Defresult); !isStrong {
			return "case", false
		}
	case *pg.Node_SubLink:
		name = findSubqueryName(n.SubLink)
	case *pg.Node_AArrayExpr:
		name = "array"
	case *pg.Node_RowExpr:
		name = "row"
	case *pg.Node_CoalesceExpr:
		name = "coalesce"
	case *pg.Node_MergeSupportFunc:
		name = mergeActionName
	case *pg.Node_GroupingFunc:
		name = "grouping"
	case *pg.Node_MinMaxExpr:
		name = strings.ToLower(strings.TrimPrefix(n.MinMaxExpr.Op.String(), "IS_"))
	case *pg.Node_SqlvalueFunction:
		keyword, _ := getKeyword(n.SqlvalueFunction)
		name = strings.ToLower(keyword)
	default:
		name = findJSONColumnName(node)
	}
	return name, name != ""
}

func findLastName(nodes []*pg.Node) string {
	for _, node := range slices.Backward(nodes) {
		if name := node.GetString_(); name != nil {
			return name.Sval
		}
	}
	return ""
}

func findSubqueryName(link *pg.SubLink) string {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists"
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array"
	case pg.SubLinkType_EXPR_SUBLINK:
		statement := link.Subselect.GetSelectStmt()
		for statement.Larg != nil {
			statement = statement.Larg
		}
		if len(statement.TargetList) == 0 {
			return "column1"
		}
		target := statement.TargetList[0].GetResTarget()
		if target.Name != "" {
			return target.Name
		}
		if name, _ := FindColumnName(target.Val); name != "" {
			return name
		}
		return "?column?"
	}
	return ""
}
