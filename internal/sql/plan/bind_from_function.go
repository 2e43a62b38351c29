package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/types"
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

func (b *binder) bindFromFunctions(s *scope, node *pg.RangeFunction) (*Source, *relation) {
	items := listFunctionItems(node)
	if len(node.Coldeflist) > 0 {
		if len(items) > 1 || node.Ordinality {
			b.failf(sqlstate.SyntaxError, "a column definition list cannot follow WITH ORDINALITY or several functions")
		}
		items[0].definitions = node.Coldeflist
	}
	source := &Source{Kind: SourceFunction, Ordinality: node.Ordinality, Lateral: node.Lateral}
	isScalar := false
	for _, item := range items {
		function := TableFunction{Expr: b.bindTableFunction(s, item.node)}
		fields := b.describeTableFunction(&function, item.definitions)
		isScalar = len(fields) == 1 && !function.ExpandsRecord && len(item.definitions) == 0
		for _, field := range fields {
			if field.Name == "" && len(items) == 1 && node.Alias != nil {
				field.Name = node.Alias.Aliasname
			} else if field.Name == "" {
				field.Name = deriveColumnName(item.node, function.Expr)
			}
			function.Columns = append(function.Columns, b.newRegister(Column{Name: field.Name, Type: field.Type}))
		}
		source.Functions = append(source.Functions, function)
		source.Columns = append(source.Columns, function.Columns...)
		source.outerColumns.addSet(function.Expr.collectColumns())
	}
	if node.Ordinality {
		source.Columns = append(source.Columns, b.newRegister(Column{Name: "ordinality", Type: types.Int8}))
	}
	result := b.nameSource(source, deriveColumnName(items[0].node, source.Functions[0].Expr), node.Alias)
	result.isScalar = isScalar && len(source.Columns) == 1
	return source, result
}

func (b *binder) bindTableFunction(s *scope, node *pg.Node) *Expr {
	existing := s.query.SetFunctions
	s.query.SetFunctions = nil
	expr := b.resolveUnknown(b.bindExpr(s.forClause("functions in FROM", allowSetFunction), node))
	calls := s.query.SetFunctions
	s.query.SetFunctions = existing
	if len(calls) > 0 && calls[0] != expr {
		b.pointAt(calls[0])
		b.failf(sqlstate.FeatureNotSupported, "set-returning functions must appear at top level of FROM")
	}
	if expr.Kind == ExprSetFunction {
		expr.Kind, expr.Column = ExprCall, 0
	}
	b.location = expr.location
	return expr
}

// describeTableFunction returns the columns of a function in FROM, and sets its ExpandsRecord.
func (b *binder) describeTableFunction(function *TableFunction, definitions []*pg.Node) []types.Field {
	expr := function.Expr
	isUntypedRecord := expr.Type.Is(types.AnyRecord) && expr.Type.Fields == nil
	switch {
	case isUntypedRecord && len(definitions) == 0:
		b.failf(sqlstate.SyntaxError, `a column definition list is required for functions returning "record"`)
	case isUntypedRecord:
		b.applyColumnDefinitions(expr, definitions)
	case len(definitions) > 0:
		b.failf(sqlstate.SyntaxError, `a column definition list is only allowed for functions returning "record"`)
	}
	if expr.Kind == ExprCall {
		columns := listOutputColumns(expr.Call)
		if len(columns) > 1 && expr.Call.Rows != nil || len(columns) == 1 && expr.Type.Family != types.FamilyRecord {
			return columns
		}
	}
	if expr.Type.Family != types.FamilyRecord {
		return []types.Field{{Type: expr.Type}}
	}
	function.ExpandsRecord = true
	return expr.Type.Fields
}

// applyColumnDefinitions gives a function that returns record the type of a column definition list.
func (b *binder) applyColumnDefinitions(expr *Expr, definitions []*pg.Node) {
	fields := make([]types.Field, len(definitions))
	for i, node := range definitions {
		fields[i] = types.Field{Name: node.GetColumnDef().Colname, Type: b.resolveType(node.GetColumnDef().TypeName)}
	}
	expr.Type = types.NewRecordType(fields)
	if expr.Kind != ExprCall {
		return
	}
	call := *expr.Call
	call.Result = expr.Type
	if call.Function.Kind == builtins.KindSetReturning {
		call.Columns = []types.Field{{Type: expr.Type}}
	}
	if call.Function.Specialize != nil {
		var err error
		call.Implementation, err = call.Function.Specialize(&call)
		b.check(err)
	}
	expr.Call = &call
}
