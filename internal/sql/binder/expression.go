package binder

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// getFoldingContext returns the context in which literals are read at compile time.
func (b *Binder) getFoldingContext() *builtins.Context {
	if b.foldingContext == nil {
		b.foldingContext = &builtins.Context{Meter: admission.NewUnlimitedMeter()}
	}
	return b.foldingContext
}

// bindExpr binds a scalar expression. Its type is unknown if it is an untyped literal or parameter.
func (b *Binder) bindExpr(s *scope, node *pg.Node) *plan.Expr {
	b.enter()
	enclosingLocation := b.location
	if location, ok := getLocation(node); ok {
		b.setLocation(location)
	}
	location := b.location
	expr := b.bindExprNode(s, node)
	if expr.Location == 0 {
		expr.Location = location
	}
	b.deriveCollation(expr)
	b.checkStorable(expr)
	b.location = enclosingLocation
	b.depth--
	return expr
}

// getLocation returns the byte offset of an expression node.
func getLocation(node *pg.Node) (int32, bool) {
	var located interface{ GetLocation() int32 }
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		located = n.AConst
	case *pg.Node_ColumnRef:
		located = n.ColumnRef
	case *pg.Node_ParamRef:
		located = n.ParamRef
	case *pg.Node_AExpr:
		located = n.AExpr
	case *pg.Node_FuncCall:
		located = n.FuncCall
	case *pg.Node_TypeCast:
		located = n.TypeCast
	case *pg.Node_SubLink:
		located = n.SubLink
	case *pg.Node_CaseExpr:
		located = n.CaseExpr
	case *pg.Node_AArrayExpr:
		located = n.AArrayExpr
	case *pg.Node_RowExpr:
		located = n.RowExpr
	case *pg.Node_CollateClause:
		located = n.CollateClause
	case *pg.Node_SetToDefault:
		located = n.SetToDefault
	default:
		return 0, false
	}
	return located.GetLocation(), located.GetLocation() >= 0
}

func (b *Binder) bindExprNode(s *scope, node *pg.Node) *plan.Expr {
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		return b.bindConstant(n.AConst)
	case *pg.Node_ColumnRef:
		return b.bindColumnReference(s, n.ColumnRef)
	case *pg.Node_ParamRef:
		return b.bindParameter(n.ParamRef)
	case *pg.Node_AExpr:
		return b.bindOperatorExpr(s, n.AExpr)
	case *pg.Node_BoolExpr:
		return b.bindLogicalExpr(s, n.BoolExpr)
	case *pg.Node_FuncCall:
		return b.bindFunctionCall(s, n.FuncCall)
	case *pg.Node_TypeCast:
		return b.bindCast(s, n.TypeCast)
	case *pg.Node_SubLink:
		return b.bindSubquery(s, n.SubLink)
	case *pg.Node_NullTest:
		test := plan.NewBoolean(plan.ExprIsNull, b.bindExpr(s, n.NullTest.Arg))
		test.Negated = n.NullTest.Nulltesttype == pg.NullTestType_IS_NOT_NULL
		return test
	case *pg.Node_BooleanTest:
		return b.bindBooleanTest(s, n.BooleanTest)
	case *pg.Node_CaseExpr:
		return b.bindCase(s, n.CaseExpr)
	case *pg.Node_CoalesceExpr:
		return b.bindVariadicForm(s.forbidSetFunctions("COALESCE"), plan.ExprCoalesce, "COALESCE", n.CoalesceExpr.Args)
	case *pg.Node_MinMaxExpr:
		return b.bindGreatest(s, n.MinMaxExpr)
	case *pg.Node_AArrayExpr:
		return b.bindArray(s, n.AArrayExpr, nil)
	case *pg.Node_RowExpr:
		return b.makeRow(b.bindExprList(s, n.RowExpr.Args))
	case *pg.Node_AIndirection:
		return b.bindIndirection(s, n.AIndirection.Arg, n.AIndirection.Indirection)
	case *pg.Node_CollateClause:
		return b.bindCollate(s, n.CollateClause)
	case *pg.Node_SqlvalueFunction:
		return b.bindKeywordFunction(s, n.SqlvalueFunction)
	case *pg.Node_GroupingFunc:
		return b.bindGrouping(s, n.GroupingFunc)
	case *pg.Node_MergeSupportFunc:
		return b.bindMergeActionCall(s)
	case *pg.Node_SetToDefault:
		b.failf(sqlstate.SyntaxError, "DEFAULT is not allowed in this context")
	}
	if expr := b.bindJSONExpr(s, node); expr != nil {
		return expr
	}
	b.failUnsupported("expression %s", getNodeName(node))
	return nil
}

func (b *Binder) bindExprs(s *scope, nodes []*pg.Node) []*plan.Expr {
	exprs := make([]*plan.Expr, len(nodes))
	for i, node := range nodes {
		exprs[i] = b.bindExpr(s, node)
	}
	return exprs
}

// bindCondition binds the boolean argument of a construct such as "WHERE". A nil node gives nil.
func (b *Binder) bindCondition(s *scope, construct string, node *pg.Node) *plan.Expr {
	if node == nil {
		return nil
	}
	return b.coerceArgument(construct, b.bindExpr(s, node), types.Bool)
}

// bindWhere binds a WHERE clause, which may be nil.
func (b *Binder) bindWhere(s *scope, node *pg.Node) *plan.Expr {
	return b.bindCondition(s.forClause("WHERE", allowNone), "WHERE", node)
}

// forbidSetFunctions returns the scope for the arguments of a construct that evaluates them conditionally.
func (s *scope) forbidSetFunctions(construct string) *scope {
	if s.permissions&allowSetFunction == 0 {
		return s
	}
	return s.forClause(construct, s.permissions&^allowSetFunction)
}

func (b *Binder) bindConstant(constant *pg.A_Const) *plan.Expr {
	switch value := constant.Val.(type) {
	case *pg.A_Const_Ival:
		return plan.NewConstant(types.NewInt(int64(value.Ival.Ival)), types.Int4)
	case *pg.A_Const_Fval:
		return b.bindLargeNumber(value.Fval.Fval)
	case *pg.A_Const_Boolval:
		return plan.NewConstant(types.NewBool(value.Boolval.Boolval), types.Bool)
	case *pg.A_Const_Sval:
		b.addConstantSize(len(value.Sval.Sval))
		return plan.NewConstant(types.NewText(value.Sval.Sval), types.Unknown)
	case *pg.A_Const_Bsval:
		return b.parseLiteral(plan.NewConstant(types.NewText(value.Bsval.Bsval), types.Unknown), types.Bit)
	}
	return plan.NewConstant(types.Null, types.Unknown)
}

// bindLargeNumber binds a number that the lexer could not read as a positive 32-bit integer.
func (b *Binder) bindLargeNumber(text string) *plan.Expr {
	if !strings.Contains(text, ".") {
		for _, integerType := range []*types.Type{types.Int4, types.Int8} {
			if value, err := integerType.ParseText(&types.Settings{}, text); err == nil {
				return plan.NewConstant(value, integerType)
			}
		}
	}
	value, err := types.Numeric.ParseText(&types.Settings{}, text)
	b.check(err)
	b.addConstantSize(value.GetMemorySize())
	return plan.NewConstant(value, types.Numeric)
}

func (b *Binder) bindLogicalExpr(s *scope, node *pg.BoolExpr) *plan.Expr {
	kind, construct := plan.ExprAnd, "AND"
	switch node.Boolop {
	case pg.BoolExprType_OR_EXPR:
		kind, construct = plan.ExprOr, "OR"
	case pg.BoolExprType_NOT_EXPR:
		kind, construct = plan.ExprNot, "NOT"
	}
	result := plan.NewBoolean(kind)
	for _, arg := range node.Args {
		result.Args = append(result.Args, b.bindCondition(s, construct, arg))
	}
	return result
}

func (b *Binder) bindBooleanTest(s *scope, node *pg.BooleanTest) *plan.Expr {
	construct := strings.ReplaceAll(node.Booltesttype.String(), "_", " ")
	test := plan.NewBoolean(plan.ExprBooleanTest, b.bindCondition(s, construct, node.Arg))
	test.Negated = strings.Contains(construct, "NOT")
	if !strings.HasSuffix(construct, "UNKNOWN") {
		test.Value = types.NewBool(strings.HasSuffix(construct, "TRUE"))
	}
	return test
}

func (b *Binder) bindCast(s *scope, node *pg.TypeCast) *plan.Expr {
	location := b.location
	target := b.resolveType(node.TypeName)
	b.location = location
	base := target.StripDomain()
	var operand *plan.Expr
	if array := node.Arg.GetAArrayExpr(); array != nil && base.Element != nil {
		operand = b.bindArray(s, array, stripOuterDomains(target).Element)
		if base.IsVector() {
			operand = &plan.Expr{Kind: plan.ExprCast, Type: base, Args: []*plan.Expr{operand}, Cast: builtins.NewVectorCast(base), Explicit: true}
		}
	} else {
		operand = b.bindExpr(s, node.Arg)
	}
	if isColumnOfDomain(operand, target) {
		return operand
	}
	if operand.Kind == plan.ExprParameter && operand.Type.Is(types.Unknown) && target.Family == types.FamilyInterval {
		operand = b.assignType(operand, target)
	}
	return b.castToDomains(operand, target)
}

func (b *Binder) bindCase(s *scope, node *pg.CaseExpr) *plan.Expr {
	s = s.forbidSetFunctions("CASE")
	result := &plan.Expr{Kind: plan.ExprCase}
	if node.Arg != nil {
		operand := b.resolveUnknown(b.bindExpr(s, node.Arg))
		result.Args = []*plan.Expr{operand}
		result.Column = b.NewRegister(plan.Column{Type: operand.Type})
	}
	// The default comes first, because it takes precedence in type resolution.
	values := []*plan.Expr{plan.NewConstant(types.Null, types.Unknown)}
	var conditions []*plan.Expr
	for _, arg := range node.Args {
		when := arg.GetCaseWhen()
		condition := b.bindExpr(s, when.Expr)
		if node.Arg != nil {
			b.setLocation(when.Location)
			condition = b.MakeOperator("=", b.NewColumnExpr(result.Column), condition)
		}
		conditions = append(conditions, b.coerceArgument("CASE/WHEN", condition, types.Bool))
		values = append(values, b.bindExpr(s, when.Result))
	}
	if node.Defresult != nil {
		values[0] = b.bindExpr(s, node.Defresult)
	}
	result.Type = b.unifyTypes("CASE", values)
	for i, condition := range conditions {
		result.Args = append(result.Args, condition, values[i+1])
	}
	result.Args = append(result.Args, values[0])
	return result
}

func (b *Binder) bindVariadicForm(s *scope, kind plan.ExprKind, construct string, nodes []*pg.Node) *plan.Expr {
	args := b.bindExprs(s, nodes)
	return &plan.Expr{Kind: kind, Type: b.unifyTypes(construct, args), Args: args}
}

func (b *Binder) bindGreatest(s *scope, node *pg.MinMaxExpr) *plan.Expr {
	result := b.bindVariadicForm(s, plan.ExprGreatest, strings.TrimPrefix(node.Op.String(), "IS_"), node.Args)
	b.rejectRowAddressOrder(result.Args...)
	result.Negated = node.Op == pg.MinMaxOp_IS_LEAST
	if !result.Type.IsComparable() {
		b.failf(sqlstate.UndefinedFunction, "could not identify a comparison function for type %s", result.Type)
	}
	return result
}

// bindArray binds ARRAY[...]. element is the element type of an enclosing cast, or nil.
func (b *Binder) bindArray(s *scope, node *pg.A_ArrayExpr, element *types.Type) *plan.Expr {
	args := make([]*plan.Expr, len(node.Elements))
	for i, item := range node.Elements {
		if nested := item.GetAArrayExpr(); nested != nil {
			args[i] = b.bindArray(s, nested, element)
		} else {
			args[i] = b.bindExpr(s, item)
		}
	}
	isNested := slices.ContainsFunc(args, func(arg *plan.Expr) bool { return arg.Type.Element != nil && !arg.Type.IsVector() })
	itemType := element
	switch {
	case element != nil:
		if isNested {
			itemType = b.getArrayType(element)
		}
		for i, arg := range args {
			args[i] = b.CastExplicitly(b.applyDomainInput(arg, itemType), itemType.StripDomain())
		}
		itemType = itemType.StripDomain()
	case len(args) == 0:
		b.Fail(sqlstate.Errorf(sqlstate.IndeterminateDatatype, "cannot determine type of empty array").
			WithHint("Explicitly cast to the desired type, for example ARRAY[]::integer[]."))
	default:
		itemType = b.unifyTypes("ARRAY", args)
	}
	if !isNested {
		itemType = b.getArrayType(itemType)
	}
	return &plan.Expr{Kind: plan.ExprArray, Type: itemType, Args: args}
}

// makeRow returns ROW(args). Its untyped fields stay so, because a comparison or a cast may yet resolve them.
func (b *Binder) makeRow(args []*plan.Expr) *plan.Expr {
	if len(args) > MaxTargetCount {
		b.failf(sqlstate.TooManyColumns, "ROW expressions can have at most %d entries", MaxTargetCount)
	}
	fields := make([]types.Field, len(args))
	for i, arg := range args {
		fields[i] = types.Field{Name: "f" + strconv.Itoa(i+1), Type: arg.Type}
	}
	return &plan.Expr{Kind: plan.ExprRow, Type: types.NewRecordType(fields), Args: args}
}

func (b *Binder) bindCollate(s *scope, node *pg.CollateClause) *plan.Expr {
	arg := b.bindExpr(s, node.Arg)
	return &plan.Expr{Kind: plan.ExprCollate, Type: arg.Type, Args: []*plan.Expr{arg}, Name: b.resolveCollationName(node, arg.Type)}
}

// resolveCollationName validates a COLLATE clause on a value of valueType.
func (b *Binder) resolveCollationName(node *pg.CollateClause, valueType *types.Type) string {
	_, name, err := catalog.SplitName(node.Collname)
	b.check(err)
	if !valueType.IsCollatable() && !valueType.Is(types.Unknown) {
		b.failf(sqlstate.DatatypeMismatch, "collations are not supported by type %s", valueType)
	}
	if catalog.FindCollation(name) == 0 {
		b.failf(sqlstate.UndefinedObject, `collation "%s" for encoding "UTF8" does not exist`, name)
	}
	return name
}

// keywordFunctions gives the function and the type that each keyword stands for.
var keywordFunctions = map[string]struct {
	function string
	result   *types.Type
}{
	"CURRENT_DATE":      {"now", types.Date},
	"CURRENT_TIME":      {"now", types.TimeTZ},
	"CURRENT_TIMESTAMP": {"now", types.TimestampTZ},
	"LOCALTIME":         {"now", types.Time},
	"LOCALTIMESTAMP":    {"now", types.Timestamp},
	"CURRENT_ROLE":      {"current_user", types.Name},
	"CURRENT_USER":      {"current_user", types.Name},
	"USER":              {"current_user", types.Name},
	"SESSION_USER":      {"session_user", types.Name},
	"CURRENT_CATALOG":   {"current_database", types.Name},
	"CURRENT_SCHEMA":    {"current_schema", types.Name},
}

func getKeyword(node *pg.SQLValueFunction) (keyword string, hasPrecision bool) {
	return strings.CutSuffix(strings.TrimPrefix(node.Op.String(), "SVFOP_"), "_N")
}

func (b *Binder) bindKeywordFunction(s *scope, node *pg.SQLValueFunction) *plan.Expr {
	keyword, hasPrecision := getKeyword(node)
	definition := keywordFunctions[keyword]
	resultType := definition.result
	if hasPrecision {
		var err error
		resultType, err = resultType.WithModifiers([]int32{node.Typmod})
		b.check(err)
		keyword += "(" + strconv.Itoa(int(node.Typmod)) + ")"
	}
	result := b.CastExplicitly(b.makeSystemCall(s, definition.function), resultType)
	result.Keyword = keyword
	return result
}
