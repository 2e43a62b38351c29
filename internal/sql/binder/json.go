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
	"github.com/baltra/baltradb/internal/sqlstate"
)

// This file binds the constructors and the predicate of standard SQL/JSON.

// SortKeysPart stands for the ORDER BY clause of an aggregate in Expr.syntax.
type SortKeysPart struct{}

// startSyntax returns a call that is printed from parts, starting with its name and a parenthesis.
func (b *Binder) startSyntax(name string) *plan.Expr {
	return &plan.Expr{Kind: plan.ExprCall, Name: name, Syntax: []any{strings.ToUpper(name) + "("}, Location: b.location}
}

// appendSyntax appends to the syntax of e. A part that is an *Expr becomes its next argument.
func appendSyntax(e *plan.Expr, parts ...any) {
	for _, part := range parts {
		if arg, isArgument := part.(*plan.Expr); isArgument {
			part, e.Args = len(e.Args), append(e.Args, arg)
		}
		e.Syntax = append(e.Syntax, part)
	}
}

func appendSyntaxIf(e *plan.Expr, condition bool, parts ...any) {
	if condition {
		appendSyntax(e, parts...)
	}
}

func (b *Binder) finishSyntax(s *scope, e *plan.Expr, call *builtins.Call) *plan.Expr {
	e.Call, e.Type = call, call.Result
	b.recordVolatility(s, call.Function.Volatility)
	return e
}

// findJSONColumnName returns the name of an SQL/JSON function, or "" for any other node.
func findJSONColumnName(node *pg.Node) string {
	switch n := node.GetNode().(type) {
	case *pg.Node_JsonObjectConstructor:
		return "json_object"
	case *pg.Node_JsonArrayConstructor, *pg.Node_JsonArrayQueryConstructor:
		return "json_array"
	case *pg.Node_JsonObjectAgg:
		return "json_objectagg"
	case *pg.Node_JsonArrayAgg:
		return "json_arrayagg"
	case *pg.Node_JsonParseExpr:
		return "json"
	case *pg.Node_JsonScalarExpr:
		return "json_scalar"
	case *pg.Node_JsonSerializeExpr:
		return "json_serialize"
	case *pg.Node_JsonFuncExpr:
		return strings.ToLower(strings.TrimSuffix(n.JsonFuncExpr.Op.String(), "_OP"))
	}
	return ""
}

// bindJSONExpr returns nil if node is not an SQL/JSON expression.
func (b *Binder) bindJSONExpr(s *scope, node *pg.Node) *plan.Expr {
	e := b.startSyntax(findJSONColumnName(node))
	switch n := node.Node.(type) {
	case *pg.Node_JsonObjectConstructor:
		object := n.JsonObjectConstructor
		constructor := builtins.JSONConstructor{IsObject: true, SkipsNull: object.AbsentOnNull, IsUnique: object.Unique}
		for _, member := range object.Exprs {
			b.bindJSONEntry(s, e, &constructor, member.GetJsonKeyValue().Key, member.GetJsonKeyValue().Value)
		}
		return b.finishJSONConstructor(s, e, constructor, object.Output)
	case *pg.Node_JsonArrayConstructor:
		constructor := builtins.JSONConstructor{SkipsNull: n.JsonArrayConstructor.AbsentOnNull}
		for _, element := range n.JsonArrayConstructor.Exprs {
			b.bindJSONEntry(s, e, &constructor, nil, element.GetJsonValueExpr())
		}
		return b.finishJSONConstructor(s, e, constructor, n.JsonArrayConstructor.Output)
	case *pg.Node_JsonArrayQueryConstructor:
		return b.bindJSONArrayQuery(s, n.JsonArrayQueryConstructor)
	case *pg.Node_JsonObjectAgg:
		object := n.JsonObjectAgg
		constructor := builtins.JSONConstructor{IsObject: true, SkipsNull: object.AbsentOnNull, IsUnique: object.Unique}
		return b.bindJSONAggregate(s, e, constructor, object.Constructor, object.Arg)
	case *pg.Node_JsonArrayAgg:
		array := n.JsonArrayAgg
		return b.bindJSONAggregate(s, e, builtins.JSONConstructor{SkipsNull: array.AbsentOnNull}, array.Constructor, &pg.JsonKeyValue{Value: array.Arg})
	case *pg.Node_JsonParseExpr:
		argumentType := b.bindJSONText(s, e, n.JsonParseExpr.Expr)
		appendSyntaxIf(e, n.JsonParseExpr.UniqueKeys, " WITH UNIQUE KEYS")
		appendSyntax(e, ")")
		return b.finishSyntax(s, e, builtins.NewJSONParseCall(argumentType, n.JsonParseExpr.UniqueKeys))
	case *pg.Node_JsonScalarExpr:
		appendSyntax(e, b.resolveUnknown(b.bindExpr(s, n.JsonScalarExpr.Expr)), ")")
		return b.finishSyntax(s, e, builtins.NewJSONScalarCall(e.Args[0].Type))
	case *pg.Node_JsonSerializeExpr:
		return b.bindJSONSerialize(s, e, n.JsonSerializeExpr)
	case *pg.Node_JsonIsPredicate:
		return b.bindJSONTest(s, n.JsonIsPredicate)
	case *pg.Node_JsonFuncExpr:
		return b.bindJSONQuery(s, e, n.JsonFuncExpr)
	}
	return nil
}

func isJSON(t *types.Type) bool { return t.Is(types.JSON) || t.Is(types.JSONB) }

func canHoldJSONText(t *types.Type) bool {
	return isJSON(t) || t.Is(types.Bytea) || t.Category == types.CategoryString
}

// checkJSONFormat reports whether format, which may be nil, is FORMAT JSON, and fails if t cannot have it.
func (b *Binder) checkJSONFormat(format *pg.JsonFormat, t *types.Type, code sqlstate.Code) bool {
	switch encoding := format.GetEncoding(); {
	case format.GetFormatType() <= pg.JsonFormatType_JS_FORMAT_DEFAULT:
		return false
	case encoding > pg.JsonEncoding_JS_ENC_DEFAULT && !t.Is(types.Bytea):
		b.failf(code, "JSON ENCODING clause is only allowed for type bytea")
	case encoding > pg.JsonEncoding_JS_ENC_UTF8:
		b.failf(sqlstate.FeatureNotSupported, "unsupported JSON encoding")
	case !canHoldJSONText(t):
		b.failf(code, "cannot use FORMAT JSON with the non-string type %s", t)
	}
	return true
}

// bindJSONArgument adds a value with an optional FORMAT JSON to e.
func (b *Binder) bindJSONArgument(s *scope, e *plan.Expr, node *pg.JsonValueExpr) builtins.JSONArgument {
	value := b.resolveUnknown(b.bindExpr(s, node.RawExpr))
	isFormatted := b.checkJSONFormat(node.Format, value.Type, sqlstate.DatatypeMismatch)
	appendSyntax(e, value)
	appendSyntaxIf(e, isFormatted, " FORMAT JSON")
	return builtins.JSONArgument{Type: value.Type, IsFormatted: isFormatted}
}

// bindJSONText adds an argument that holds JSON text, and returns its type.
func (b *Binder) bindJSONText(s *scope, e *plan.Expr, node *pg.JsonValueExpr) *types.Type {
	argumentType := b.bindJSONArgument(s, e, node).Type
	if !canHoldJSONText(argumentType) {
		b.failf(sqlstate.CannotCoerce, "cannot cast type %s to json", argumentType)
	}
	return argumentType
}

// bindJSONEntry adds an element, or a member if key is set.
func (b *Binder) bindJSONEntry(s *scope, e *plan.Expr, constructor *builtins.JSONConstructor, key *pg.Node, value *pg.JsonValueExpr) {
	appendSyntaxIf(e, len(e.Args) > 0, ", ")
	if key != nil {
		bound := b.resolveUnknown(b.bindExpr(s, key))
		appendSyntax(e, bound, " : ")
		constructor.Arguments = append(constructor.Arguments, builtins.JSONArgument{Type: bound.Type})
	}
	constructor.Arguments = append(constructor.Arguments, b.bindJSONArgument(s, e, value))
}

// resolveJSONOutput returns the type of a RETURNING clause, or nil if there is none.
func (b *Binder) resolveJSONOutput(name *pg.TypeName, format *pg.JsonFormat) *types.Type {
	if name == nil {
		return nil
	}
	result := b.resolveType(name)
	if name.Setof || result.Category == types.CategoryPseudo || result.ContainsDomain {
		b.failUnsupported("returning a set, a pseudo-type or a domain from an SQL/JSON function")
	}
	b.checkJSONFormat(format, result, sqlstate.FeatureNotSupported)
	return result
}

func (b *Binder) resolveReturning(output *pg.JsonOutput) *types.Type {
	return b.resolveJSONOutput(output.GetTypeName(), output.GetReturning().GetFormat())
}

func (b *Binder) finishJSONConstructor(s *scope, e *plan.Expr, constructor builtins.JSONConstructor, output *pg.JsonOutput) *plan.Expr {
	if constructor.Result = b.resolveReturning(output); constructor.Result == nil {
		constructor.Result = types.JSON
		if slices.ContainsFunc(plan.ListTypes(e.Args), types.JSONB.Is) {
			constructor.Result = types.JSONB
		}
	}
	appendSyntaxIf(e, len(e.Args) > 0 && constructor.IsObject && constructor.SkipsNull, " ABSENT ON NULL")
	appendSyntaxIf(e, len(e.Args) > 0 && !constructor.IsObject && !constructor.SkipsNull, " NULL ON NULL")
	appendSyntaxIf(e, constructor.IsUnique, " WITH UNIQUE KEYS")
	appendSyntax(e, " RETURNING ", constructor.Result, ")")
	call, err := constructor.NewCall(e.Aggregate != nil)
	b.check(err)
	return b.finishSyntax(s, e, call)
}

func (b *Binder) bindJSONAggregate(s *scope, e *plan.Expr, constructor builtins.JSONConstructor, node *pg.JsonAggConstructor, entry *pg.JsonKeyValue) *plan.Expr {
	argumentScope, outerColumns := s.makeArgumentScope(true, node.Over)
	b.bindJSONEntry(argumentScope, e, &constructor, entry.Key, entry.Value)
	e.Aggregate = b.bindAggregateOptions(argumentScope, &pg.FuncCall{AggFilter: node.AggFilter, AggOrder: node.AggOrder}, e.Args)
	appendSyntax(e, SortKeysPart{})
	b.finishJSONConstructor(s, e, constructor, node.Output)
	if node.Over != nil {
		return b.registerWindowCall(s, e, node.Over)
	}
	e.Kind = plan.ExprAggregate
	return b.registerAggregate(s, e, outerColumns)
}

// bindJSONArrayQuery binds JSON_ARRAY(query) as (SELECT JSON_ARRAYAGG(a) FROM (query) q (a)).
func (b *Binder) bindJSONArrayQuery(s *scope, node *pg.JsonArrayQueryConstructor) *plan.Expr {
	aggregate := &pg.JsonArrayAgg{Constructor: &pg.JsonAggConstructor{Output: node.Output}, AbsentOnNull: node.AbsentOnNull,
		Arg: &pg.JsonValueExpr{RawExpr: pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode("a")}, node.Location), Format: node.Format}}
	source := &pg.RangeSubselect{Subquery: node.Query, Alias: &pg.Alias{Aliasname: "q", Colnames: []*pg.Node{pg.MakeStrNode("a")}}}
	statement := &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithNameAndVal("json_array", &pg.Node{Node: &pg.Node_JsonArrayAgg{JsonArrayAgg: aggregate}}, -1)},
		FromClause: []*pg.Node{{Node: &pg.Node_RangeSubselect{RangeSubselect: source}}},
	}
	result := b.bindSubquery(s, &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: statement}}})
	if len(result.Subquery.Query.From.Columns) != 1 {
		b.failf(sqlstate.SyntaxError, "subquery must return only one column")
	}
	return result
}

func (b *Binder) bindJSONSerialize(s *scope, e *plan.Expr, node *pg.JsonSerializeExpr) *plan.Expr {
	argumentType, result := b.bindJSONText(s, e, node.Expr), cmp.Or(b.resolveReturning(node.Output), types.Text)
	if isJSON(result) || !canHoldJSONText(result) {
		b.failf(sqlstate.DatatypeMismatch, "cannot use type %s in RETURNING clause of JSON_SERIALIZE()", result)
	}
	appendSyntax(e, " RETURNING ", result, ")")
	call, err := builtins.NewJSONSerializeCall(argumentType, result)
	b.check(err)
	return b.finishSyntax(s, e, call)
}

func (b *Binder) bindJSONTest(s *scope, node *pg.JsonIsPredicate) *plan.Expr {
	operand := b.resolveUnknown(b.bindExpr(s, node.Expr))
	if !canHoldJSONText(operand.Type) {
		b.failf(sqlstate.DatatypeMismatch, "cannot use type %s in IS JSON predicate", operand.Type)
	}
	e := &plan.Expr{Kind: plan.ExprCall, Name: "is_json"}
	appendSyntax(e, "(", operand, " IS JSON")
	appendSyntaxIf(e, node.ItemType > pg.JsonValueType_JS_TYPE_ANY, " "+strings.TrimPrefix(node.ItemType.String(), "JS_TYPE_"))
	appendSyntaxIf(e, node.UniqueKeys, " WITH UNIQUE KEYS")
	appendSyntax(e, ")")
	itemType := node.ItemType
	return b.finishSyntax(s, e, builtins.NewJSONTestCall(operand.Type, func(kind jsonb.Kind) bool {
		actual := map[jsonb.Kind]pg.JsonValueType{jsonb.KindObject: pg.JsonValueType_JS_TYPE_OBJECT, jsonb.KindArray: pg.JsonValueType_JS_TYPE_ARRAY}[kind]
		return itemType <= pg.JsonValueType_JS_TYPE_ANY || itemType == cmp.Or(actual, pg.JsonValueType_JS_TYPE_SCALAR)
	}, node.UniqueKeys))
}
