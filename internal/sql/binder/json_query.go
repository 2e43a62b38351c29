package binder

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sql/types/jsonpath"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// This file binds JSON_EXISTS, JSON_VALUE, JSON_QUERY and JSON_TABLE.

// jsonBehaviors lists what ON EMPTY and ON ERROR accept for each operation.
var jsonBehaviors = [...][]string{
	builtins.JSONExists:     {"ERROR", "TRUE", "FALSE", "UNKNOWN"},
	builtins.JSONValue:      {"ERROR", "NULL", "DEFAULT"},
	builtins.JSONQueryItems: {"ERROR", "NULL", "DEFAULT", "EMPTY", "EMPTY ARRAY", "EMPTY OBJECT"},
}

// bindJSONDocument adds the document, as jsonb, to e.
func (b *Binder) bindJSONDocument(s *scope, e *plan.Expr, node *pg.JsonValueExpr) {
	document := b.bindExpr(s, node.RawExpr)
	if document.Type.Is(types.Bytea) && b.checkJSONFormat(node.Format, document.Type, sqlstate.DatatypeMismatch) {
		document = b.makeSystemCall(s, "convert_from", document, plan.NewConstant(types.NewText("UTF8"), types.Name))
	}
	appendSyntax(e, b.CastExplicitly(document, types.JSONB), ", ")
}

func (b *Binder) bindJSONVariables(s *scope, e *plan.Expr, nodes []*pg.Node) (variables []builtins.JSONVariable) {
	b.checkListLength(len(nodes))
	for i, node := range nodes {
		appendSyntax(e, []string{" PASSING ", ", "}[min(i, 1)])
		variable := builtins.JSONVariable{Name: node.GetJsonArgument().Name, Index: len(e.Args)}
		variable.JSONArgument = b.bindJSONArgument(s, e, node.GetJsonArgument().Val)
		if variable.Type.Category == types.CategoryDateTime {
			b.failUnsupported("a jsonpath variable of type %s", variable.Type)
		}
		appendSyntax(e, " AS "+types.QuoteIdentifier(variable.Name))
		variables = append(variables, variable)
	}
	return variables
}

func (b *Binder) bindJSONQuery(s *scope, e *plan.Expr, node *pg.JsonFuncExpr) *plan.Expr {
	b.bindJSONDocument(s, e, node.ContextItem)
	written := b.bindExpr(s, node.Pathspec)
	path := b.tryCoerce(written, types.JSONPath, builtins.Explicit)
	if path == nil {
		b.failf(sqlstate.DatatypeMismatch, "JSON path expression must be of type jsonpath, not of type %s", written.Type)
	}
	appendSyntax(e, path)
	variables := b.bindJSONVariables(s, e, node.Passing)
	query := builtins.JSONQuery{Operation: builtins.JSONExists, Result: types.Bool}
	switch returning := b.resolveReturning(node.Output); node.Op {
	case pg.JsonExprOp_JSON_QUERY_OP:
		query = builtins.JSONQuery{Operation: builtins.JSONQueryItems, Result: cmp.Or(returning, types.JSONB)}
	case pg.JsonExprOp_JSON_VALUE_OP:
		if node.Output.GetReturning().GetFormat().GetFormatType() > pg.JsonFormatType_JS_FORMAT_DEFAULT {
			b.failf(sqlstate.SyntaxError, "cannot specify FORMAT JSON in RETURNING clause of JSON_VALUE()")
		}
		query = builtins.JSONQuery{Operation: builtins.JSONValue, Result: cmp.Or(returning, types.Text)}
	}
	appendSyntaxIf(e, query.Operation != builtins.JSONExists, " RETURNING ", query.Result)
	defaultsStart := len(e.Args)
	b.bindJSONClauses(s, e, &query, node)
	appendSyntax(e, ")")
	call := query.NewCall(variables)
	call.Function.LazyArgumentStart = defaultsStart
	return b.finishSyntax(s, e, call)
}

// bindJSONClauses binds the wrapper, quotes, ON EMPTY and ON ERROR clauses of node.
func (b *Binder) bindJSONClauses(s *scope, e *plan.Expr, query *builtins.JSONQuery, node *pg.JsonFuncExpr) {
	query.MinWrappedCount = map[pg.JsonWrapper]int{pg.JsonWrapper_JSW_UNCONDITIONAL: 1, pg.JsonWrapper_JSW_CONDITIONAL: 2}[node.Wrapper]
	if query.OmitsQuotes = node.Quotes == pg.JsonQuotes_JS_QUOTES_OMIT; query.OmitsQuotes && query.MinWrappedCount > 0 {
		b.failf(sqlstate.SyntaxError, "SQL/JSON QUOTES behavior must not be specified when WITH WRAPPER is used")
	}
	if query.Operation == builtins.JSONQueryItems {
		appendSyntax(e, []string{" WITHOUT", " WITH UNCONDITIONAL", " WITH CONDITIONAL"}[query.MinWrappedCount]+" WRAPPER")
		appendSyntax(e, map[bool]string{false: " KEEP", true: " OMIT"}[query.OmitsQuotes]+" QUOTES")
	}
	query.OnEmpty, query.OnError = b.bindJSONFallback(s, e, query, node.OnEmpty, "EMPTY"), b.bindJSONFallback(s, e, query, node.OnError, "ERROR")
	if query.Operation == builtins.JSONExists && node.OnError == nil {
		query.OnError.Document = jsonb.False
	}
}

func getBehaviorKeyword(node *pg.JsonBehavior) string {
	return strings.ReplaceAll(strings.TrimPrefix(node.Btype.String(), "JSON_BEHAVIOR_"), "_", " ")
}

func (b *Binder) bindJSONFallback(s *scope, e *plan.Expr, query *builtins.JSONQuery, node *pg.JsonBehavior, event string) builtins.JSONFallback {
	if node == nil {
		return builtins.JSONFallback{}
	}
	keyword := getBehaviorKeyword(node)
	if !slices.Contains(jsonBehaviors[query.Operation], keyword) {
		b.failf(sqlstate.SyntaxError, "invalid ON %s behavior", event)
	}
	fallback := builtins.JSONFallback{Fails: keyword == "ERROR", Document: map[string]jsonb.Value{
		"TRUE": jsonb.True, "FALSE": jsonb.False, "EMPTY": jsonb.NewArray(nil), "EMPTY ARRAY": jsonb.NewArray(nil), "EMPTY OBJECT": jsonb.NewObject(nil),
	}[keyword]}
	appendSyntax(e, " "+keyword)
	if keyword == "DEFAULT" {
		value := b.bindExpr(s, node.Expr)
		if value.Contains(func(part *plan.Expr) bool { return part.IsRegister() || part.Kind == plan.ExprSubquery }) {
			b.failf(sqlstate.DatatypeMismatch, "can only specify a constant, non-aggregate function, or operator expression for DEFAULT")
		}
		fallback.Argument = len(e.Args)
		if query.Result.Category == types.CategoryString || value.Type.Is(types.Unknown) {
			appendSyntax(e, " ", b.tryAssign(value, query.Result))
		} else {
			appendSyntax(e, " ", b.CastExplicitly(value, query.Result))
		}
	}
	appendSyntax(e, " ON "+event)
	return fallback
}

// jsonTableBinder binds the levels of one JSON_TABLE.
type jsonTableBinder struct {
	*Binder
	scope   *scope
	call    *plan.Expr
	columns []types.Field
	names   []string // Of columns and paths.
}

func (b *Binder) bindJSONTable(s *scope, node *pg.JsonTable) (*plan.Source, *relation) {
	t := jsonTableBinder{Binder: b, scope: s.forClause("functions in FROM", allowNone), call: b.startSyntax("json_table")}
	b.bindJSONDocument(t.scope, t.call, node.ContextItem)
	path := t.bindPath(node.Pathspec)
	variables := b.bindJSONVariables(t.scope, t.call, node.Passing)
	defaultsStart := len(t.call.Args)
	table, failsOnError := t.bindLevel(path, node.Columns), node.OnError.GetBtype() == pg.JsonBehaviorType_JSON_BEHAVIOR_ERROR
	if node.OnError != nil && !slices.Contains([]string{"ERROR", "EMPTY", "EMPTY ARRAY"}, getBehaviorKeyword(node.OnError)) {
		b.failf(sqlstate.SyntaxError, "invalid ON ERROR behavior")
	}
	appendSyntaxIf(t.call, failsOnError, " ERROR ON ERROR")
	appendSyntax(t.call, ")")
	function := plan.TableFunction{Expr: b.finishSyntax(s, t.call, table.NewCall(t.columns, variables, failsOnError))}
	function.Expr.Call.Function.LazyArgumentStart = defaultsStart
	for _, column := range t.columns {
		function.Columns = append(function.Columns, b.NewRegister(plan.Column{Name: column.Name, Type: column.Type}))
	}
	source := &plan.Source{Kind: plan.SourceFunction, Lateral: node.Lateral, Functions: []plan.TableFunction{function},
		Columns: function.Columns, OuterColumns: function.Expr.CollectColumns()}
	return source, b.nameSource(source, "json_table", node.Alias)
}

func (t *jsonTableBinder) declareName(name string) {
	if slices.Contains(t.names, name) {
		t.failf(sqlstate.DuplicateAlias, "duplicate JSON_TABLE column or path name: %s", name)
	}
	t.names = append(t.names, name)
	t.checkListLength(len(t.names))
}

func (t *jsonTableBinder) parsePath(text string) *jsonpath.Path {
	path, err := jsonpath.Parse(text)
	t.check(err)
	appendSyntax(t.call, "'"+strings.ReplaceAll(path.String(), "'", "''")+"'")
	return path
}

func (t *jsonTableBinder) bindPath(node *pg.JsonTablePathSpec) *jsonpath.Path {
	path := t.parsePath(node.String_.GetAConst().GetSval().GetSval())
	if node.Name != "" {
		t.declareName(node.Name)
		appendSyntax(t.call, " AS "+types.QuoteIdentifier(node.Name))
	}
	return path
}

// bindLevel binds a COLUMNS clause. As in PostgreSQL, its own columns precede those of its nested paths.
func (t *jsonTableBinder) bindLevel(path *jsonpath.Path, nodes []*pg.Node) builtins.JSONTable {
	t.enter()
	level := builtins.JSONTable{Path: path}
	nested, own := plan.Partition(nodes, func(node *pg.Node) bool {
		return node.GetJsonTableColumn().Coltype == pg.JsonTableColumnType_JTC_NESTED
	})
	for i, node := range slices.Concat(own, nested) {
		appendSyntax(t.call, []string{" COLUMNS (", ", "}[min(i, 1)])
		if column := node.GetJsonTableColumn(); i >= len(own) {
			appendSyntax(t.call, "NESTED PATH ")
			level.Nested = append(level.Nested, t.bindLevel(t.bindPath(column.Pathspec), column.Columns))
		} else {
			level.Columns = append(level.Columns, t.bindColumn(column))
		}
	}
	appendSyntax(t.call, ")")
	t.depth--
	return level
}

func (t *jsonTableBinder) bindColumn(node *pg.JsonTableColumn) builtins.JSONColumn {
	t.declareName(node.Name)
	column := builtins.JSONColumn{Index: len(t.columns)}
	column.Result = cmp.Or(t.resolveJSONOutput(node.TypeName, node.Format), types.Int4)
	t.columns = append(t.columns, types.Field{Name: node.Name, Type: column.Result})
	appendSyntax(t.call, types.QuoteIdentifier(node.Name)+" ")
	switch result := column.Result; {
	case node.Coltype == pg.JsonTableColumnType_JTC_FOR_ORDINALITY:
		appendSyntax(t.call, "FOR ORDINALITY")
		return column
	case node.Coltype == pg.JsonTableColumnType_JTC_EXISTS:
		column.Operation = builtins.JSONExists
	case node.Coltype == pg.JsonTableColumnType_JTC_FORMATTED || node.Wrapper > pg.JsonWrapper_JSW_UNSPEC ||
		node.Quotes > pg.JsonQuotes_JS_QUOTES_UNSPEC || isJSON(result) || result.Element != nil || result.Family == types.FamilyRecord:
		column.Operation = builtins.JSONQueryItems
	default:
		column.Operation = builtins.JSONValue
	}
	appendSyntax(t.call, column.Result)
	appendSyntaxIf(t.call, column.Operation == builtins.JSONExists, " EXISTS")
	appendSyntax(t.call, " PATH ")
	pathText := string(jsonb.AppendQuoted([]byte("$."), node.Name))
	if node.Pathspec != nil {
		pathText = node.Pathspec.String_.GetAConst().GetSval().GetSval()
	}
	column.Path = t.parsePath(pathText)
	t.bindJSONClauses(t.scope, t.call, &column.JSONQuery, &pg.JsonFuncExpr{Wrapper: node.Wrapper, Quotes: node.Quotes, OnEmpty: node.OnEmpty, OnError: node.OnError})
	return column
}
