package binder

import (
	"cmp"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// functionItem is one function of a FROM item, with its column definition list.
type functionItem struct {
	node        *pg.Node
	definitions []*pg.Node
}

// listFunctionItems returns the functions of node. unnest with several arguments is one function per argument.
func listFunctionItems(node *pg.RangeFunction) []functionItem {
	var items []functionItem
	for _, function := range node.Functions {
		pair := function.GetList().GetItems()
		item := functionItem{pair[0], pair[1].GetList().GetItems()}
		call := item.node.GetFuncCall()
		if findLastName(call.GetFuncname()) != "unnest" || len(call.Args) < 2 {
			items = append(items, item)
			continue
		}
		for _, arg := range call.Args {
			items = append(items, functionItem{node: pg.MakeFuncCallNode(call.Funcname, []*pg.Node{arg}, call.Location)})
		}
	}
	return items
}

func (b *Binder) bindFromFunctions(s *scope, node *pg.RangeFunction) (*plan.Source, *relation) {
	items := listFunctionItems(node)
	if len(node.Coldeflist) > 0 {
		if len(items) > 1 || node.Ordinality {
			b.failf(sqlstate.SyntaxError, "a column definition list cannot follow WITH ORDINALITY or several functions")
		}
		items[0].definitions = node.Coldeflist
	}
	source := &plan.Source{Kind: plan.SourceFunction, Ordinality: node.Ordinality, Lateral: node.Lateral}
	isScalar, callCount := false, len(b.repeatedCalls)
	for _, item := range items {
		definitions := b.bindColumnDefinitions(item.definitions)
		function := plan.TableFunction{Expr: b.bindTableFunction(s, item.node, definitions), Definitions: definitions}
		fields := b.describeTableFunction(&function, definitions)
		isScalar = len(fields) == 1 && !function.ExpandsRecord && definitions == nil
		for i, field := range fields {
			switch {
			case field.Name != "":
			case len(fields) > 1:
				field.Name = "column" + strconv.Itoa(i+1)
			case len(items) == 1 && node.Alias != nil:
				field.Name = node.Alias.Aliasname
			default:
				field.Name = deriveColumnName(item.node, function.Expr)
			}
			if isScalar {
				field.Type = b.applyCommonCollation(field.Type, []*plan.Expr{function.Expr})
			}
			column := plan.Column{Name: field.Name, Type: field.Type, ContainsRowAddress: len(fields) == 1 && b.containsRowAddress(function.Expr)}
			function.Columns = append(function.Columns, b.NewRegister(column))
		}
		source.Functions = append(source.Functions, function)
		source.Columns = append(source.Columns, function.Columns...)
		source.OuterColumns.AddSet(function.Expr.CollectColumns())
	}
	for _, function := range source.Functions {
		// PostgreSQL would not call it again for each outer row.
		if len(source.OuterColumns) > 0 && len(function.Expr.CollectColumns()) == 0 && function.Expr.IsVolatile() {
			b.failUnsupported("a volatile function beside a lateral function in ROWS FROM")
		}
	}
	if function := &source.Functions[0]; s.parent == nil && len(items) == 1 && source.OuterColumns.IsEmpty() &&
		function.Expr.Kind == plan.ExprCall && function.Expr.Call.Function.Kind != builtins.KindSetReturning {
		function.HasSingleCalls = b.truncateRepeatedCalls(callCount)
	}
	if node.Ordinality {
		source.Columns = append(source.Columns, b.NewRegister(plan.Column{Name: "ordinality", Type: types.Int8}))
	}
	result := b.nameSource(source, deriveColumnName(items[0].node, source.Functions[0].Expr), node.Alias)
	result.isScalar = isScalar && len(source.Columns) == 1
	return source, result
}

func (b *Binder) bindTableFunction(s *scope, node *pg.Node, definitions []types.Field) *plan.Expr {
	s = s.forClause("functions in FROM", allowSetFunction)
	s.tableFunction, s.columnDefinitions = node.GetFuncCall(), definitions
	existing := s.query.SetFunctions
	s.query.SetFunctions = nil
	expr := b.resolveUnknown(b.bindExpr(s, node))
	calls := s.query.SetFunctions
	s.query.SetFunctions = existing
	if len(calls) > 0 && calls[0] != expr {
		b.setErrorPosition(calls[0])
		b.failf(sqlstate.FeatureNotSupported, "set-returning functions must appear at top level of FROM")
	}
	if expr.Kind == plan.ExprSetFunction {
		expr.Kind, expr.Column = plan.ExprCall, 0
	}
	b.location = expr.Location
	return expr
}

// describeTableFunction returns the columns of a function in FROM, and sets its ExpandsRecord.
func (b *Binder) describeTableFunction(function *plan.TableFunction, definitions []types.Field) []types.Field {
	expr := function.Expr
	isCall := expr.Kind == plan.ExprCall
	switch {
	case isCall && expr.Call.Function.ReturnsSingleColumn:
		return []types.Field{{Name: cmp.Or(expr.Call.Function.Columns[0].Name, "column1"), Type: expr.Type}}
	case definitions == nil && expr.Type.Is(types.AnyRecord) && expr.Type.Fields == nil:
		b.failf(sqlstate.SyntaxError, `a column definition list is required for functions returning "record"`)
	case definitions == nil:
	case !expr.Type.Is(types.AnyRecord):
		b.failf(sqlstate.SyntaxError, `a column definition list is only allowed for functions returning "record"`)
	case isCall && len(expr.Call.Function.Columns) > 1:
		b.failf(sqlstate.SyntaxError, "a column definition list is redundant for a function with OUT parameters")
	default:
		typed := *expr
		typed.Type = types.NewRecordType(definitions)
		function.Expr, expr = &typed, &typed
	}
	if isCall {
		columns := expr.Call.Columns
		if len(columns) > 1 && expr.Call.Rows != nil || len(columns) == 1 && columns[0].Type.Family != types.FamilyRecord {
			return columns
		}
	}
	if expr.Type.Family != types.FamilyRecord {
		return []types.Field{{Type: expr.Type}}
	}
	function.ExpandsRecord = true
	return expr.Type.Fields
}

func (b *Binder) bindColumnDefinitions(definitions []*pg.Node) []types.Field {
	var fields []types.Field
	for _, node := range definitions {
		definition := node.GetColumnDef()
		fieldType := b.resolveType(definition.TypeName)
		if definition.CollClause != nil {
			name := b.resolveCollationName(definition.CollClause, fieldType)
			b.checkStorable(&plan.Expr{Kind: plan.ExprCollate, Type: fieldType, Name: name})
			fieldType = fieldType.WithCollation(collation.Lookup(name))
		}
		fields = append(fields, types.Field{Name: definition.Colname, Type: fieldType})
	}
	return fields
}
