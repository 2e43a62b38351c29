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

// DescribeUserFunction returns a user-defined function as a candidate for overload resolution. Its defaults are
// placeholders.
func DescribeUserFunction(function *catalog.Function) *builtins.Function {
	result := &builtins.Function{OID: function.OID, Name: function.Name, Result: function.ReturnType,
		AcceptsNull: !function.Strict, Definition: function, Volatility: builtins.Volatile}
	switch function.Volatility {
	case catalog.Immutable:
		result.Volatility = builtins.Immutable
	case catalog.Stable:
		result.Volatility = builtins.Stable
	}
	if function.ReturnsSet {
		result.Kind = builtins.KindSetReturning
	}
	for _, parameter := range function.Parameters {
		if parameter.Mode.IsOutput() {
			result.Columns = append(result.Columns, types.Field{Name: parameter.Name, Type: parameter.Type})
		}
		if !parameter.Mode.IsInput() {
			continue
		}
		result.Parameters = append(result.Parameters, parameter.Type)
		result.ParameterNames = append(result.ParameterNames, parameter.Name)
		result.Variadic = parameter.Mode == catalog.ModeVariadic
		if parameter.Default != "" {
			result.Defaults = append(result.Defaults, types.Null)
		}
	}
	return result
}

// makeSystemCall returns a call of a scalar function of pg_catalog.
func (b *Binder) makeSystemCall(s *scope, name string, args ...*plan.Expr) *plan.Expr {
	site := builtins.CallSite{Name: name, ArgumentTypes: plan.ListTypes(args)}
	call, err := builtins.ResolveFunction(site, b.listCandidates(types.CatalogSchema, name))
	b.check(err)
	return b.makeCall(s, call, site, args)
}

func (b *Binder) makeCall(s *scope, call *builtins.Call, site builtins.CallSite, args []*plan.Expr) *plan.Expr {
	for i, arg := range args {
		args[i] = b.Coerce(arg, call.ArgumentTypes[i])
	}
	b.recordVolatility(s, call.Function.Volatility)
	if plan.IsStateful(call.Function) {
		b.HasStatefulCalls, b.RepeatsStatefulCalls, b.repeatedCalls = true, true, append(b.repeatedCalls, call)
		b.ChangesStableValues = b.ChangesStableValues || plan.IsSettingFunction(call.Function.Name)
	}
	if site.Name == "currval" || site.Name == "lastval" {
		b.observeWriterSequences()
	}
	if function, ok := call.Function.Definition.(*catalog.Function); ok {
		b.CallsUserFunctions = true
		if !slices.Contains(b.FunctionOIDs, function.OID) {
			b.FunctionOIDs = append(b.FunctionOIDs, function.OID)
			b.useType(function.ReturnType)
			for _, parameter := range function.Parameters {
				b.useType(parameter.Type)
			}
		}
		switch function.Volatility {
		case catalog.Volatile:
			b.recordPossibleWrite(s)
		case catalog.Stable:
			s.recordStableCall()
		}
		args = b.arrangeUserArguments(function, call, site, args)
		// A default is bound outside of s.
		if len(call.Function.Defaults) > 0 && slices.ContainsFunc(args, (*plan.Expr).IsVolatile) {
			b.recordVolatility(s, builtins.Volatile)
		}
	}
	result := &plan.Expr{Kind: plan.ExprCall, Type: call.Result, Name: site.Name, Call: call, Args: args,
		Variadic: site.ExplicitVariadic}
	if columns := call.Columns; len(columns) > 1 && result.Type.Fields == nil {
		result.Type = types.NewRecordType(columns)
	}
	return result
}

// arrangeUserArguments returns one expression per input parameter of a user-defined function.
func (b *Binder) arrangeUserArguments(function *catalog.Function, call *builtins.Call, site builtins.CallSite,
	args []*plan.Expr) []*plan.Expr {
	arranged := make([]*plan.Expr, len(call.Function.Parameters))
	for i, arg := range args {
		index := call.ParameterIndexes[i]
		if !call.Function.Variadic || site.ExplicitVariadic || index < len(arranged)-1 {
			arranged[index] = arg
			continue
		}
		if arranged[index] == nil {
			arranged[index] = &plan.Expr{Kind: plan.ExprArray, Type: b.getArrayType(arg.Type)}
		}
		arranged[index].Args = append(arranged[index].Args, arg)
	}
	inputs := slices.DeleteFunc(slices.Clone(function.Parameters),
		func(parameter catalog.Parameter) bool { return !parameter.Mode.IsInput() })
	for i, parameter := range inputs {
		if arranged[i] != nil {
			continue
		}
		arranged[i] = b.bindStoredExpr(parameter.Default)
		if !parameter.Type.IsPolymorphic() {
			arranged[i] = b.coerceArgument("DEFAULT", arranged[i], parameter.Type)
		}
	}
	for i, parameter := range inputs {
		if parameter.Type.ContainsDomain && !isColumnOfDomain(arranged[i], parameter.Type) {
			arranged[i] = constrainToDomains(b.coerceArgument("a function", arranged[i], parameter.Type), parameter.Type, false)
		}
	}
	return arranged
}

func (b *Binder) bindFunctionCall(s *scope, node *pg.FuncCall) *plan.Expr {
	schemaName, name, err := catalog.SplitName(node.Funcname)
	b.check(err)
	candidates := b.listCandidates(schemaName, name)
	isAggregate := slices.ContainsFunc(candidates,
		func(candidate *builtins.Function) bool { return candidate.Kind == builtins.KindAggregate })
	argumentScope, outerColumns := s.makeArgumentScope(isAggregate, node.Over)
	site, args := b.bindArguments(argumentScope, name, node, b.resolveVoidParameters(node, candidates))
	options := b.bindAggregateOptions(argumentScope, node, args)
	if node.AggWithinGroup {
		args = append(args, plan.ListSortExprs(options.OrderBy)...)
	}
	site.ArgumentTypes = plan.ListTypes(args)
	if _, isIdentity := catalog.ParseIdentity(schemaName); isIdentity && len(candidates) == 1 && candidates[0].Definition != nil {
		// Stored text passes one array, and CREATE OR REPLACE can have made the parameter variadic since.
		site.ExplicitVariadic = candidates[0].Variadic
	}
	call, err := builtins.ResolveFunction(site, candidates)
	if node.AggWithinGroup && windowFunctions[name] != nil {
		b.failUnsupported("the hypothetical-set aggregate %s", name)
	} else if err != nil {
		return b.bindFunctionStyleCast(schemaName, name, args, err)
	}
	if function, ok := call.Function.Definition.(*catalog.Function); ok && function.IsProcedure {
		b.Fail(sqlstate.Errorf(sqlstate.WrongObjectType, "%s is a procedure", name).
			WithHint("To call a procedure, use CALL."))
	}
	if call.Function.Kind == builtins.KindAggregate && (name == "min" || name == "max") {
		b.rejectRowAddressOrder(args...)
	}
	result := b.makeCall(s, call, site, args)
	result.SQLSyntax, result.Location = node.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX, b.location
	b.checkCallDecorations(result, node)
	switch {
	case node.Over != nil:
		result.Aggregate = options
		return b.registerWindowCall(s, result, node.Over)
	case call.Function.Kind == builtins.KindAggregate:
		result.Kind, result.Aggregate = plan.ExprAggregate, options
		b.checkDistinctAggregate(result)
		return b.registerAggregate(s, result, outerColumns)
	case call.Function.Kind == builtins.KindSetReturning:
		return b.registerSetFunction(s, result)
	}
	return result
}

// makeArgumentScope returns the scope for the arguments of a call, and for an aggregate what registerAggregate needs.
func (s *scope) makeArgumentScope(isAggregate bool, over *pg.WindowDef) (_ *scope, outerColumns []plan.ColumnSet) {
	switch {
	case over != nil:
		return s.forClause(s.clause, s.permissions&(forbidSubquery|allowAggregate)|insideWindow), nil
	case isAggregate:
		return s.forClause(s.clause, s.permissions&forbidSubquery|insideAggregate), s.saveOuterColumns()
	}
	return s, nil
}

// resolveVoidParameters returns the arguments of node. JDBC passes a parameter of type void for each output parameter. As in
// PostgreSQL, a function call omits it, and CALL infers its type.
func (b *Binder) resolveVoidParameters(node *pg.FuncCall, candidates []*builtins.Function) []*pg.Node {
	isVoid := func(arg *pg.Node) bool {
		index := int(arg.GetParamRef().GetNumber()) - 1
		return index >= 0 && index < len(b.ParameterTypes) && b.ParameterTypes[index] != nil && b.ParameterTypes[index].Is(types.Void)
	}
	if node.AggWithinGroup || !slices.ContainsFunc(node.Args, isVoid) {
		return node.Args
	}
	// The Definition of a candidate of CALL describes the procedure as a function.
	isCallCandidate := func(candidate *builtins.Function) bool {
		function, isFunction := b.Options.Catalog.GetObject(candidate.OID).(*catalog.Function)
		described, isDescribed := candidate.Definition.(*catalog.Function)
		return isFunction && function.IsProcedure && isDescribed && !described.IsProcedure
	}
	if len(candidates) == 0 || !isCallCandidate(candidates[0]) {
		return slices.DeleteFunc(slices.Clone(node.Args), isVoid)
	}
	for _, arg := range node.Args {
		if isVoid(arg) {
			b.ParameterTypes[arg.GetParamRef().Number-1] = nil
		}
	}
	return node.Args
}

func (b *Binder) bindArguments(s *scope, name string, node *pg.FuncCall, argumentNodes []*pg.Node) (builtins.CallSite, []*plan.Expr) {
	site := builtins.CallSite{Name: name, ExplicitVariadic: node.FuncVariadic}
	if node == s.tableFunction {
		site.ColumnDefinitions = s.columnDefinitions
	}
	args := make([]*plan.Expr, len(argumentNodes))
	for i, arg := range argumentNodes {
		if named := arg.GetNamedArgExpr(); named != nil {
			if site.ArgumentNames == nil {
				site.ArgumentNames = make([]string, len(args))
			}
			if slices.Contains(site.ArgumentNames, named.Name) {
				b.failf(sqlstate.SyntaxError, `argument name "%s" used more than once`, named.Name)
			}
			site.ArgumentNames[i], arg = named.Name, named.Arg
		} else if site.ArgumentNames != nil {
			b.failf(sqlstate.SyntaxError, "positional argument cannot follow named argument")
		}
		args[i] = b.bindExpr(s, arg)
	}
	return site, args
}

// bindFunctionStyleCast binds a call such as text(x), which matches no function, or fails with resolutionError.
func (b *Binder) bindFunctionStyleCast(schemaName, name string, args []*plan.Expr, resolutionError error) *plan.Expr {
	target := b.Options.Catalog.FindType(b.getSearchPath(), schemaName, name)
	if len(args) != 1 || target == nil || args[0].Type.Family == types.FamilyRecord ||
		b.tryCoerce(args[0], target, builtins.Explicit) == nil {
		b.Fail(resolutionError)
	}
	b.useType(target)
	return b.castToDomains(args[0], target)
}

// checkCallDecorations fails if node has a clause that the resolved kind of function does not take.
func (b *Binder) checkCallDecorations(call *plan.Expr, node *pg.FuncCall) {
	function, name := call.Call.Function, call.Name
	fail := func(format string) { b.failf(sqlstate.WrongObjectType, format, name) }
	switch function.Kind {
	case builtins.KindWindow:
		if node.Over == nil {
			fail("window function %s requires an OVER clause")
		}
		if node.AggFilter != nil {
			b.failf(sqlstate.FeatureNotSupported, "FILTER is not implemented for non-aggregate window functions")
		}
	case builtins.KindAggregate:
		isOrderedSet := function.IsOrderedSet
		switch {
		case isOrderedSet && !node.AggWithinGroup:
			fail("WITHIN GROUP is required for ordered-set aggregate %s")
		case !isOrderedSet && node.AggWithinGroup:
			fail("%s is not an ordered-set aggregate, so it cannot have WITHIN GROUP")
		case isOrderedSet && node.Over != nil:
			b.failf(sqlstate.FeatureNotSupported, "OVER is not supported for ordered-set aggregate %s", name)
		case len(call.Args) == 0 && !node.AggStar:
			fail("%s(*) must be used to call a parameterless aggregate function")
		}
	default:
		switch {
		case node.AggStar:
			fail("%[1]s(*) specified, but %[1]s is not an aggregate function")
		case node.AggDistinct:
			fail("DISTINCT specified, but %s is not an aggregate function")
		case node.AggWithinGroup:
			fail("WITHIN GROUP specified, but %s is not an aggregate function")
		case len(node.AggOrder) > 0:
			fail("ORDER BY specified, but %s is not an aggregate function")
		case node.AggFilter != nil:
			fail("FILTER specified, but %s is not an aggregate function")
		case node.Over != nil:
			fail("OVER specified, but %s is not a window function nor an aggregate function")
		}
	}
}

// registerCall appends call to calls and gives it a register, unless an equal call is there already.
func (b *Binder) registerCall(calls *[]*plan.Expr, call *plan.Expr) *plan.Expr {
	if !hasVolatileInput(call) {
		for _, existing := range *calls {
			if isSameCall(existing, call, (*plan.Expr).Equal) {
				return existing
			}
		}
	}
	call.Column = b.NewRegister(plan.Column{Name: call.Name, Type: call.Type})
	*calls = append(*calls, call)
	b.checkListLength(len(*calls))
	b.Step(len(*calls))
	return call
}

func hasVolatileInput(call *plan.Expr) bool {
	inputs := call.Args
	if options := call.Aggregate; options != nil {
		inputs = slices.Concat(inputs, plan.ListSortExprs(options.OrderBy), []*plan.Expr{options.Filter})
	}
	return slices.ContainsFunc(inputs, func(input *plan.Expr) bool {
		return input.IsVolatile() || input.Contains(func(node *plan.Expr) bool { return node.Subquery != nil && node.Subquery.Query.IsVolatile })
	})
}

func isSameCall(a, b *plan.Expr, isEqual func(a, b *plan.Expr) bool) bool {
	if a.Kind != b.Kind || !a.HasSameName(b) || !slices.EqualFunc(a.Args, b.Args, isEqual) ||
		a.Call != nil && a.Call.Function.OID != b.Call.Function.OID {
		return false
	}
	if x, y := a.Aggregate, b.Aggregate; x != nil &&
		(x.Distinct != y.Distinct || !isEqual(x.Filter, y.Filter) || !plan.EqualSortKeysFunc(x.OrderBy, y.OrderBy, isEqual)) {
		return false
	}
	return a.Window == nil || slices.EqualFunc(a.Window.PartitionBy, b.Window.PartitionBy, isEqual) &&
		plan.EqualSortKeysFunc(a.Window.OrderBy, b.Window.OrderBy, isEqual) && hasSameFrame(a.Window, b.Window)
}

func (b *Binder) registerSetFunction(s *scope, call *plan.Expr) *plan.Expr {
	switch {
	case s.permissions&insideAggregate != 0:
		b.failf(sqlstate.FeatureNotSupported, "aggregate function calls cannot contain set-returning function calls")
	case s.permissions&insideWindow != 0:
		b.failf(sqlstate.FeatureNotSupported, "window function calls cannot contain set-returning function calls")
	case s.permissions&allowSetFunction == 0:
		b.failf(sqlstate.FeatureNotSupported, "set-returning functions are not allowed in %s", s.clause)
	}
	call.Kind = plan.ExprSetFunction
	return b.registerCall(&s.query.SetFunctions, call)
}
