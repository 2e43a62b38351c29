package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (b *Binder) getOperatorName(names []*pg.Node) string {
	schemaName, name, err := catalog.SplitName(names)
	b.check(err)
	if schemaName == "" || schemaName == types.CatalogSchema {
		return name
	}
	for extension := range b.Options.Catalog.IterateExtensions() {
		if b.Options.Catalog.GetSchemaName(extension) == schemaName {
			return name
		}
	}
	b.failf(sqlstate.UndefinedFunction, "operator does not exist: %s.%s", schemaName, name)
	return ""
}

// HasExtension reports whether the operators of the named extension are candidates. Stored text cannot qualify the
// operator of a construct such as NULLIF, so it sees all of them.
func (b *Binder) HasExtension(name string) bool {
	schemas, path := b.Options.Catalog, b.getSearchPath()
	extension := schemas.FindExtension(name)
	return extension != nil && (catalog.IsStoredSearchPath(path) ||
		slices.Contains(schemas.GetSearchedSchemas(path, b.operatorSchemaName), schemas.GetSchema(extension.SchemaOID)))
}

// useOperatorSchema applies the qualifier of an operator's name, if any, until the returned function is called.
func (b *Binder) useOperatorSchema(names []*pg.Node) (restore func()) {
	enclosing := b.operatorSchemaName
	b.operatorSchemaName = ""
	if len(names) > 1 {
		b.operatorSchemaName = names[0].GetString_().GetSval()
	}
	return func() { b.operatorSchemaName = enclosing }
}

func (b *Binder) bindOperatorExpr(s *scope, node *pg.A_Expr) *plan.Expr {
	defer b.useOperatorSchema(node.Name)()
	name := b.getOperatorName(node.Name)
	switch node.Kind {
	case pg.A_Expr_Kind_AEXPR_OP_ANY:
		return b.makeArrayComparison(plan.ExprAny, name, b.bindExpr(s, node.Lexpr), b.bindExpr(s, node.Rexpr))
	case pg.A_Expr_Kind_AEXPR_OP_ALL:
		return b.makeArrayComparison(plan.ExprAll, name, b.bindExpr(s, node.Lexpr), b.bindExpr(s, node.Rexpr))
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		isNegated := node.Kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT
		return b.makeDistinct(b.bindExpr(s, node.Lexpr), b.bindExpr(s, node.Rexpr), isNegated)
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		return b.makeNullIf(b.bindExpr(s, node.Lexpr), b.bindExpr(s, node.Rexpr))
	case pg.A_Expr_Kind_AEXPR_IN:
		return b.bindInList(s, name, node.Lexpr, node.Rexpr.GetList().GetItems())
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN,
		pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return b.bindBetween(s, node)
	}
	if node.Lexpr == nil {
		return b.MakeOperator(name, nil, b.bindExpr(s, node.Rexpr))
	}
	return b.bindBinaryOperator(s, name, node.Lexpr, node.Rexpr)
}

// bindBinaryOperator binds an operator, which compares field by field if its operands are rows.
func (b *Binder) bindBinaryOperator(s *scope, name string, leftNode, rightNode *pg.Node) *plan.Expr {
	left := b.bindExpr(s, leftNode)
	if leftNode.GetRowExpr() != nil && rightNode.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		return b.bindRowSubqueryComparison(s, name, left.Args, rightNode.GetSubLink())
	}
	right := b.bindExpr(s, rightNode)
	if leftNode.GetRowExpr() != nil && rightNode.GetRowExpr() != nil {
		return b.makeRowComparison(name, left.Args, right.Args)
	}
	return b.MakeOperator(name, left, right)
}

// MakeOperator resolves an operator over bound operands. left is nil for a prefix operator.
func (b *Binder) MakeOperator(name string, left, right *plan.Expr) *plan.Expr {
	args := []*plan.Expr{right}
	var leftType *types.Type
	if left != nil {
		args, leftType = []*plan.Expr{left, right}, left.Type
	}
	call, err := builtins.ResolveOperator(name, leftType, right.Type, b.HasExtension)
	b.check(err)
	if call.Function.Comparison >= builtins.Less {
		b.rejectRowAddressOrder(args...)
	}
	for i, arg := range args {
		args[i] = b.Coerce(arg, call.ArgumentTypes[i])
	}
	b.Volatility = max(b.Volatility, call.Function.Volatility)
	return &plan.Expr{Kind: plan.ExprOperator, Type: call.Result, Name: name, Call: call, Args: args}
}

// makeComparison is MakeOperator for a construct that needs a boolean result.
func (b *Binder) makeComparison(construct, name string, left, right *plan.Expr) *plan.Expr {
	result := b.MakeOperator(name, left, right)
	if !result.Type.Is(types.Bool) {
		b.failf(sqlstate.DatatypeMismatch, "%s operator must yield type boolean, not type %s", construct, result.Type)
	}
	return result
}

// makeNullIf converts its result back to the type of left where PostgreSQL has an operator of mixed types. Stored text spells
// that cast out, so the text of storage formats 1 and 2 keeps the type of its index entries.
func (b *Binder) makeNullIf(left, right *plan.Expr) *plan.Expr {
	result := b.makeComparison("NULLIF", "=", left, right)
	result.Kind, result.Type = plan.ExprNullIf, result.Args[0].Type.StripDomain()
	if left.Type.Is(types.TID) {
		result.Type = types.TID
	}
	if left.Type.Is(types.Timestamp) && result.Type.Is(types.TimestampTZ) {
		// The way back would shift a local time that the zone skips. No index has this form, which is not immutable.
		result.Call = result.Call.WithLeftCast(result.Args[0].Cast)
		result.Args[0], result.Type = left, left.Type.StripDomain()
	}
	hasMixedOperator := plan.IsTemporal(left.Type) && plan.IsTemporal(result.Type) || left.Type.Is(types.Float4) && result.Type.Is(types.Float8)
	if hasMixedOperator && !left.Type.Is(result.Type) && !catalog.IsStoredSearchPath(b.getSearchPath()) {
		return b.CastExplicitly(result, left.Type.StripDomain())
	}
	return result
}

func (b *Binder) checkRowLengths(left, right []*plan.Expr) {
	if len(left) != len(right) {
		b.failf(sqlstate.SyntaxError, "unequal number of entries in row expressions")
	}
}

func (b *Binder) makeRowComparison(name string, left, right []*plan.Expr) *plan.Expr {
	b.checkRowLengths(left, right)
	if len(left) == 0 {
		b.failf(sqlstate.FeatureNotSupported, "cannot compare rows of zero length")
	}
	pairs := make([]*plan.Expr, len(left))
	for i := range pairs {
		pairs[i] = b.makeComparison("row comparison", name, left[i], right[i])
	}
	if len(pairs) == 1 {
		return pairs[0]
	}
	switch name {
	case "=":
		return plan.NewBoolean(plan.ExprAnd, pairs...)
	case "<>":
		return plan.NewBoolean(plan.ExprOr, pairs...)
	case "<", "<=", ">", ">=":
		result := plan.NewBoolean(plan.ExprRowCompare, pairs...)
		result.Name = name
		for _, pair := range pairs {
			if pair.Args[0].Type.Family != pair.Args[1].Type.Family {
				b.unifyTypes("row comparison", pair.Args)
			}
		}
		return result
	}
	b.failf(sqlstate.FeatureNotSupported, "could not determine interpretation of row comparison operator %s", name)
	return nil
}

func isRowConstructor(expr *plan.Expr) bool {
	return expr.Kind == plan.ExprRow && expr.Type.Is(types.AnyRecord)
}

func (b *Binder) makeDistinct(left, right *plan.Expr, isNegated bool) *plan.Expr {
	if left.Kind == plan.ExprConstant && left.Value.IsNull() {
		left, right = right, left
	}
	if right.Kind == plan.ExprConstant && right.Value.IsNull() && left.Type.Family != types.FamilyRecord {
		test := plan.NewBoolean(plan.ExprIsNull, left)
		test.Negated = !isNegated
		return test
	}
	if !isRowConstructor(left) || !isRowConstructor(right) {
		result := b.makeComparison("IS DISTINCT FROM", "=", left, right)
		result.Kind, result.Negated = plan.ExprDistinct, isNegated
		return result
	}
	b.checkRowLengths(left.Args, right.Args)
	result := plan.NewBoolean(plan.ExprOr)
	if isNegated {
		result.Kind = plan.ExprAnd
	}
	for i := range left.Args {
		result.Args = append(result.Args, b.makeDistinct(left.Args[i], right.Args[i], isNegated))
	}
	return result
}

// makeArrayComparison returns "left name ANY (array)" or its ALL form.
func (b *Binder) makeArrayComparison(kind plan.ExprKind, name string, left, array *plan.Expr) *plan.Expr {
	element := array.Type.Element
	if array.Type.Is(types.Unknown) {
		element = types.Unknown
	} else if element == nil {
		b.failf(sqlstate.WrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	call, err := builtins.ResolveOperator(name, left.Type, element, b.HasExtension)
	b.check(err)
	if !call.Result.Is(types.Bool) {
		b.failf(sqlstate.WrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
	}
	if array.Type.IsVector() {
		array = &plan.Expr{Kind: plan.ExprCast, Type: element.GetArrayType(), Args: []*plan.Expr{array}}
	}
	if element.Family != types.FamilyRecord {
		array = b.Coerce(array, b.getArrayType(call.ArgumentTypes[1]))
	}
	b.Volatility = max(b.Volatility, call.Function.Volatility)
	args := []*plan.Expr{b.Coerce(left, call.ArgumentTypes[0]), array}
	return &plan.Expr{Kind: kind, Type: types.Bool, Name: name, Call: call, Args: args}
}

// bindInList binds IN (name "=") or NOT IN (name "<>"). Items without columns that share a type become one array
// comparison, as in PostgreSQL.
func (b *Binder) bindInList(s *scope, name string, leftNode *pg.Node, items []*pg.Node) *plan.Expr {
	arrayKind, result := plan.ExprAny, plan.NewBoolean(plan.ExprOr)
	if name == "<>" {
		arrayKind, result.Kind = plan.ExprAll, plan.ExprAnd
	}
	if leftNode.GetRowExpr() != nil {
		for _, item := range items {
			result.Args = append(result.Args, b.bindBinaryOperator(s, name, leftNode, item))
		}
		return unwrapSingleTerm(result)
	}
	left := b.bindExpr(s, leftNode)
	all := b.bindExprs(s, items)
	var constants, others []*plan.Expr
	for _, item := range all {
		if item.ContainsKind(plan.ExprColumn) {
			others = append(others, item)
		} else {
			constants = append(constants, item)
		}
	}
	if array := b.tryMakeInArray(left, constants); array != nil {
		result.Args = []*plan.Expr{b.makeArrayComparison(arrayKind, name, left, array)}
	} else {
		others = all
	}
	for _, item := range others {
		if len(result.Args) > 0 {
			left = b.bindExpr(s, leftNode)
		}
		result.Args = append(result.Args, b.makeComparison("IN", name, left, item))
	}
	return unwrapSingleTerm(result)
}

func unwrapSingleTerm(logical *plan.Expr) *plan.Expr {
	if len(logical.Args) == 1 {
		return logical.Args[0]
	}
	return logical
}

func (b *Binder) tryMakeInArray(left *plan.Expr, items []*plan.Expr) *plan.Expr {
	if len(items) < 2 {
		return nil
	}
	common, err := builtins.ResolveCommonType("IN", append([]*types.Type{left.Type}, plan.ListTypes(items)...))
	if err != nil || common.Family == types.FamilyRecord || common.GetArrayType() == nil {
		return nil
	}
	common = common.GetBaseType()
	array := &plan.Expr{Kind: plan.ExprArray, Type: common.GetArrayType(), Args: make([]*plan.Expr, len(items))}
	for i, item := range items {
		if array.Args[i] = b.tryCoerce(item, common, builtins.Implicit); array.Args[i] == nil {
			return nil
		}
		// Stored text omits an implicit cast, and the items alone can have another common type.
		if cast := array.Args[i]; cast != item && cast.Kind == plan.ExprCast && !item.Type.Is(types.Unknown) {
			cast.Explicit = true
		}
	}
	return array
}

func (b *Binder) bindBetween(s *scope, node *pg.A_Expr) *plan.Expr {
	bounds := node.Rexpr.GetList().GetItems()
	inner, outer, lowerName, upperName := plan.ExprAnd, plan.ExprOr, ">=", "<="
	if node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN || node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		inner, outer, lowerName, upperName = plan.ExprOr, plan.ExprAnd, "<", ">"
	}
	bindRange := func(lower, upper *pg.Node) *plan.Expr {
		return plan.NewBoolean(inner, b.bindBinaryOperator(s, lowerName, node.Lexpr, lower),
			b.bindBinaryOperator(s, upperName, node.Lexpr, upper))
	}
	result := bindRange(bounds[0], bounds[1])
	if node.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN_SYM || node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		return plan.NewBoolean(outer, result, bindRange(bounds[1], bounds[0]))
	}
	return result
}
