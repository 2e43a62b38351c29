package binder

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// tryCoerce converts expr to target, including its modifier, or returns nil if context allows no such cast. An
// untyped literal or parameter takes the type.
func (b *Binder) tryCoerce(expr *plan.Expr, target *types.Type, context builtins.CastContext) *plan.Expr {
	if expr.Type.Is(types.Unknown) && !target.Is(types.Unknown) {
		expr = b.assignType(expr, target)
	}
	source := expr.Type
	if source.Is(target) && (target.Typmod == source.Typmod || target.Typmod == types.NoTypmod) {
		return expr
	}
	if source.Family == types.FamilyRecord && target.Family == types.FamilyRecord {
		if target.Is(types.AnyRecord) {
			return expr
		}
		if expr.Kind == plan.ExprRow {
			return b.coerceRow(expr, target, context)
		}
	}
	cast, ok := builtins.FindCast(source, target, context)
	if !ok {
		return nil
	}
	b.Volatility = max(b.Volatility, cast.Volatility)
	return &plan.Expr{Kind: plan.ExprCast, Type: target, Args: []*plan.Expr{expr}, Cast: cast}
}

// assignType gives an expression of type unknown the type target, without its modifier.
func (b *Binder) assignType(expr *plan.Expr, target *types.Type) *plan.Expr {
	// The modifier of an interval changes how its input is read. For a parameter, only that of a domain does.
	parameterType := target.GetBaseType()
	if target.Family == types.FamilyInterval && target.Domain != nil {
		parameterType = target.StripDomain()
	}
	if target.Family != types.FamilyInterval || expr.Kind != plan.ExprConstant {
		target = target.GetBaseType()
	}
	typed := *expr
	typed.Type = target
	switch {
	case expr.Kind == plan.ExprCollate:
		typed.Args, typed.Type = []*plan.Expr{b.assignType(expr.Args[0], target)}, target.WithCollation(expr.Collation.Collation)
	case expr.Kind == plan.ExprParameter:
		b.inferParameterType(expr, parameterType)
	case expr.Kind != plan.ExprConstant:
		return expr
	case !expr.Value.IsNull():
		return b.parseLiteral(expr, target)
	}
	return &typed
}

func (b *Binder) inferParameterType(parameter *plan.Expr, target *types.Type) {
	previous := b.ParameterTypes[parameter.Index]
	if previous != nil && !previous.Is(types.Unknown) && !previous.Is(target) {
		b.setErrorPosition(parameter)
		b.Fail(sqlstate.Errorf(sqlstate.AmbiguousParameter, "inconsistent types deduced for parameter $%d",
			parameter.Index+1).WithDetail("%s versus %s", previous, target))
	}
	b.ParameterTypes[parameter.Index] = target
}

// parseLiteral reads a literal as target. If the result depends on the session, it is read again on execution.
func (b *Binder) parseLiteral(literal *plan.Expr, target *types.Type) *plan.Expr {
	cast, ok := builtins.FindCast(types.Unknown, target, builtins.Implicit)
	if !ok {
		return literal
	}
	value := literal.Value
	if b.isStoredText() && cmp.Or(target.Element, target).Is(types.RegRole) {
		roles, err := target.ParseText(&types.Settings{Names: catalog.StoredRoleNames{}}, value.GetText())
		b.check(err)
		return &plan.Expr{Kind: plan.ExprConstant, Type: target, Value: roles, Location: literal.Location}
	}
	if cast.Eval != nil && !needsCatalog(target) {
		var err error
		if value, err = cast.Eval(b.getFoldingContext(), value); err != nil {
			b.setErrorPosition(literal)
			b.Fail(err)
		}
		// The value replaces its text, which is counted already.
		b.addConstantSize(max(0, value.GetMemorySize()-literal.Value.GetMemorySize()))
	}
	if cast.Volatility != builtins.Immutable {
		return &plan.Expr{Kind: plan.ExprCast, Type: target, Args: []*plan.Expr{literal}, Cast: cast}
	}
	return &plan.Expr{Kind: plan.ExprConstant, Type: target, Value: value, Location: literal.Location}
}

// needsCatalog reports whether the input function of t looks up names.
func needsCatalog(t *types.Type) bool {
	element := cmp.Or(t.Element, t)
	return element.IsOIDAlias() && t.HasStableInput() ||
		slices.ContainsFunc(element.Fields, func(field types.Field) bool { return needsCatalog(field.Type) })
}

func (b *Binder) coerceRow(row *plan.Expr, target *types.Type, context builtins.CastContext) *plan.Expr {
	err := sqlstate.Errorf(sqlstate.CannotCoerce, "cannot cast type %s to %s", row.Type, target)
	if len(row.Args) < len(target.Fields) {
		b.Fail(err.WithDetail("Input has too few columns."))
	} else if len(row.Args) > len(target.Fields) {
		b.Fail(err.WithDetail("Input has too many columns."))
	}
	result := &plan.Expr{Kind: plan.ExprRow, Type: target, Args: make([]*plan.Expr, len(row.Args)), Location: row.Location,
		Explicit: context == builtins.Explicit}
	for i, arg := range row.Args {
		if result.Explicit {
			arg = b.applyDomainInput(arg, target.Fields[i].Type)
		}
		if result.Args[i] = b.tryCoerce(arg, target.Fields[i].Type, context); result.Args[i] == nil {
			b.Fail(err.WithDetail("Cannot cast type %s to %s in column %d.", arg.Type, target.Fields[i].Type, i+1))
		}
	}
	return result
}

// tryAssign converts expr as an assignment to a column of type target does, or returns nil.
func (b *Binder) tryAssign(expr *plan.Expr, target *types.Type) *plan.Expr {
	return b.tryCoerce(expr, target, builtins.Assignment)
}

// Coerce converts expr to the type that overload resolution chose for it.
func (b *Binder) Coerce(expr *plan.Expr, target *types.Type) *plan.Expr {
	result := b.tryCoerce(expr, target, builtins.Implicit)
	if result == nil {
		b.failf(sqlstate.CannotCoerce, "cannot cast type %s to %s", expr.Type, target)
	}
	if expr.Type.Is(types.Unknown) {
		return constrainToDomains(result, target, false)
	}
	return result
}

func (b *Binder) CastExplicitly(expr *plan.Expr, target *types.Type) *plan.Expr {
	if target.Is(types.AnyArray) && expr.Type.Element != nil {
		return expr
	}
	result := b.tryCoerce(expr, target, builtins.Explicit)
	switch {
	case result == nil:
		b.failf(sqlstate.CannotCoerce, "cannot cast type %s to %s", expr.Type, target)
	case result.Type.Typmod != target.Typmod || result.Type.IsNamedByDomain() && !target.IsNamedByDomain():
		return &plan.Expr{Kind: plan.ExprCast, Type: target, Args: []*plan.Expr{result}, Explicit: true}
	case result != expr && (result.Kind == plan.ExprCast || result.Kind == plan.ExprConstant):
		result.Explicit = true
	}
	return result
}

// resolveUnknown gives an untyped literal or parameter the type text.
func (b *Binder) resolveUnknown(expr *plan.Expr) *plan.Expr {
	if !expr.Type.Is(types.Unknown) {
		return expr
	}
	if expr.Kind == plan.ExprParameter && b.ParameterTypes[expr.Index] != nil &&
		!b.ParameterTypes[expr.Index].Is(types.Unknown) {
		return b.assignType(expr, b.ParameterTypes[expr.Index])
	}
	return b.Coerce(expr, types.Text)
}

// coerceArgument converts the argument of a construct such as "WHERE" or "LIMIT" to target.
func (b *Binder) coerceArgument(construct string, expr *plan.Expr, target *types.Type) *plan.Expr {
	result := b.tryAssign(expr, target)
	if result == nil {
		b.setErrorPosition(expr)
		b.failf(sqlstate.DatatypeMismatch, "argument of %s must be type %s, not type %s", construct, target, expr.Type)
	}
	return result
}

// unifyTypes converts exprs, in place, to their common type in a construct such as "CASE", and returns that type.
func (b *Binder) unifyTypes(construct string, exprs []*plan.Expr) *types.Type {
	common, err := builtins.ResolveCommonType(construct, plan.ListTypes(exprs))
	if err != nil {
		b.setMismatchPosition(exprs)
		b.Fail(err)
	}
	for i, expr := range exprs {
		if exprs[i] = b.tryCoerce(expr, common, builtins.Implicit); exprs[i] == nil {
			b.setErrorPosition(expr)
			b.failf(sqlstate.CannotCoerce, "%s could not convert type %s to %s", construct, expr.Type, common)
		}
	}
	return b.applyCommonCollation(common, exprs)
}

// setMismatchPosition positions later errors at the first expression whose category differs from an earlier one's.
func (b *Binder) setMismatchPosition(exprs []*plan.Expr) {
	typed := slices.DeleteFunc(slices.Clone(exprs), func(expr *plan.Expr) bool { return expr.Type.Is(types.Unknown) })
	for _, expr := range typed {
		if expr.Type.Category != typed[0].Type.Category {
			b.setErrorPosition(expr)
			return
		}
	}
}

func (b *Binder) getArrayType(element *types.Type) *types.Type {
	arrayType := element.GetArrayType()
	if arrayType == nil {
		b.failf(sqlstate.UndefinedObject, "could not find array type for data type %s", element)
	}
	return arrayType
}

// requireEquality fails unless the values of expr can be grouped.
func (b *Binder) requireEquality(expr *plan.Expr) {
	if !expr.Type.IsComparable() {
		b.setErrorPosition(expr)
		b.failf(sqlstate.UndefinedFunction, "could not identify an equality operator for type %s", expr.Type)
	}
}
