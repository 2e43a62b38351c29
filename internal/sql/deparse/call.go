package deparse

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// specialSyntaxes gives the standard's spelling of a function, by its number of arguments. %1 is the first argument.
var specialSyntaxes = map[string]map[int]string{
	"btrim":     {1: "TRIM(BOTH FROM %1)", 2: "TRIM(BOTH %2 FROM %1)"},
	"ltrim":     {1: "TRIM(LEADING FROM %1)", 2: "TRIM(LEADING %2 FROM %1)"},
	"rtrim":     {1: "TRIM(TRAILING FROM %1)", 2: "TRIM(TRAILING %2 FROM %1)"},
	"substring": {2: "SUBSTRING(%1 FROM %2)", 3: "SUBSTRING(%1 FROM %2 FOR %3)"},
	"position":  {2: "POSITION((%2) IN (%1))"},
	"overlay":   {3: "OVERLAY(%1 PLACING %2 FROM %3)", 4: "OVERLAY(%1 PLACING %2 FROM %3 FOR %4)"},
	"overlaps":  {4: "((%1, %2) OVERLAPS (%3, %4))"},
	"timezone":  {1: "(%1 AT LOCAL)", 2: "(%2 AT TIME ZONE %1)"},
	"extract":   {2: "EXTRACT(%1 FROM %2)"},
}

func (d *Deparser) writeCall(e *plan.Expr) {
	if syntax := specialSyntaxes[e.Name][len(e.Args)]; e.SQLSyntax && syntax != "" {
		d.writeSpecialSyntax(e, syntax)
		return
	}
	if e.Syntax != nil {
		d.writeSyntax(e)
	} else {
		d.writeFunctionName(e)
		d.writeArgumentList(e)
	}
	if e.Aggregate != nil && e.Aggregate.Filter != nil {
		d.write(" FILTER (WHERE ")
		d.writeExpr(e.Aggregate.Filter, false)
		d.write(")")
	}
	if e.Window != nil {
		d.writeWindow(e.Window)
	}
}

func (d *Deparser) writeArgumentList(e *plan.Expr) {
	d.write("(")
	options := cmp.Or(e.Aggregate, &plan.AggregateOptions{})
	d.writeIf(options.Distinct, "DISTINCT ")
	d.writeIf(len(e.Args) == 0 && e.Call.Function.Kind == builtins.KindAggregate, "*")
	if options.WithinGroup {
		d.writeArguments(e, e.Args[:len(e.Args)-len(options.OrderBy)])
		d.write(") WITHIN GROUP (ORDER BY ")
	} else {
		d.writeArguments(e, e.Args)
		d.writeIf(len(options.OrderBy) > 0, " ORDER BY ")
	}
	d.writeSortKeys(options.OrderBy, d.writeKeyExpr)
	d.write(")")
}

func (d *Deparser) writeSyntax(e *plan.Expr) {
	for _, part := range e.Syntax {
		switch part := part.(type) {
		case string:
			d.write(part)
		case int:
			if arg := e.Args[part]; arg.Kind == plan.ExprConstant && arg.Type.Is(types.JSONPath) {
				d.writeConstant(arg, labelNever)
			} else {
				d.writeArgument(arg)
			}
		case *types.Type:
			d.writeTypeName(part)
		case binder.SortKeysPart:
			d.writeIf(len(e.Aggregate.OrderBy) > 0, " ORDER BY ")
			d.writeSortKeys(e.Aggregate.OrderBy, d.writeKeyExpr)
		}
	}
}

func (d *Deparser) writeSpecialSyntax(e *plan.Expr, syntax string) {
	parts := strings.Split(syntax, "%")
	d.write(parts[0])
	for _, part := range parts[1:] {
		switch arg := e.Args[part[0]-'1']; {
		case e.Name == "extract" && arg == e.Args[0] && isPlainWord(arg.Value.GetText()):
			d.write(arg.Value.GetText())
		case e.Name == "extract" && arg == e.Args[0]:
			d.writeConstant(arg, labelNever)
		case e.Name == "timezone":
			d.writeOperand(arg, e, false)
		default:
			d.writeExpr(arg, false)
		}
		d.write(part[1:])
	}
}

// isPlainWord reports whether the field of EXTRACT reads back unchanged without quotes. The grammar reports the
// fields that are keywords in lower case.
func isPlainWord(text string) bool {
	return text != "" && strings.Trim(text, "abcdefghijklmnopqrstuvwxyz") == ""
}

func (d *Deparser) writeFunctionName(call *plan.Expr) {
	function := call.Call.Function
	name, definer := function.Name, d.findDefiner(function)
	if current, isUserDefined := definer.(*catalog.Function); isUserDefined {
		name = current.Name
	}
	if definer != nil {
		d.AddDependency(catalog.Dependency{OID: definer.GetHeader().OID})
	}
	switch {
	case d.ForStorage && definer != nil:
		d.write(catalog.FormatIdentity(definer.GetHeader().OID), ".")
	case d.ForStorage || d.isFunctionVisible(call, name, definer == nil):
	case definer == nil:
		d.write(catalog.SystemSchemaName, ".")
	default:
		d.write(types.QuoteIdentifier(d.Names.Catalog.GetSchemaName(definer)), ".")
	}
	d.writeIdentifier(name)
}

// findDefiner returns the user's function or the extension that defines function, or nil for one of pg_catalog.
func (d *Deparser) findDefiner(function *builtins.Function) catalog.Object {
	if _, isUserDefined := function.Definition.(*catalog.Function); isUserDefined {
		return d.Names.Catalog.GetFunction(function.OID)
	}
	for extension := range d.Names.Catalog.IterateExtensions() {
		if functions, _ := builtins.LookupExtensionFunctions(extension.Name); slices.Contains(functions, function) {
			return extension
		}
	}
	return nil
}

// isFunctionVisible reports whether name, with the printed arguments of call, denotes the called function.
func (d *Deparser) isFunctionVisible(call *plan.Expr, name string, isBuiltIn bool) bool {
	if isBuiltIn && len(d.Names.Catalog.FindFunctions(d.Names.SearchPath, "", name)) == 0 {
		return true
	}
	function := call.Call.Function
	site := builtins.CallSite{Name: name, ArgumentTypes: call.Call.ArgumentTypes, ExplicitVariadic: call.Variadic}
	if !function.Variadic && len(function.ParameterNames) > 0 {
		for position, index := range call.Call.ParameterIndexes {
			if index != position && site.ArgumentNames == nil {
				site.ArgumentNames = make([]string, len(site.ArgumentTypes))
			}
			if site.ArgumentNames != nil {
				site.ArgumentNames[position] = function.ParameterNames[index]
			}
		}
	}
	candidates := binder.ListFunctions(d.Names.Catalog, d.Names.SearchPath, "", name, nil)
	if len(candidates) == 1 {
		return candidates[0].OID == function.OID
	}
	resolved, err := builtins.ResolveFunction(site, candidates)
	return err == nil && resolved.Function.OID == function.OID
}

// writeArguments prints the arguments that the call spelled out. From the first that is out of position, it names them.
func (d *Deparser) writeArguments(call *plan.Expr, args []*plan.Expr) {
	function, indexes := call.Call.Function, call.Call.ParameterIndexes
	_, isUserDefined := function.Definition.(*catalog.Function)
	if isUserDefined {
		// The arguments of such a call are one per parameter, with the variadic ones packed.
		indexes, args = slices.Compact(slices.Clone(indexes)), nil
		for _, index := range indexes {
			args = append(args, call.Args[index])
		}
	}
	isNamed := false
	for i, arg := range args {
		d.writeIf(i > 0, ", ")
		isVariadic := function.Variadic && indexes[i] == len(function.Parameters)-1
		d.writeIf(isVariadic && (isUserDefined || call.Variadic), "VARIADIC ")
		if isNamed = isNamed || indexes[i] != i && !isVariadic; isNamed {
			d.write(types.QuoteIdentifier(function.ParameterNames[indexes[i]]), " => ")
		}
		// An untyped literal stays so as an argument of type "any".
		if arg.Kind == plan.ExprConstant && arg.Type.Is(types.Text) && !arg.Explicit && function.Parameters[indexes[i]].Is(types.Any) {
			d.writeConstant(arg, labelNever)
		} else {
			d.writeArgument(arg)
		}
	}
}

// writeKeyExpr prints an item of ORDER BY, GROUP BY, DISTINCT ON or PARTITION BY.
func (d *Deparser) writeKeyExpr(e *plan.Expr) {
	if e.Kind == plan.ExprCast && e.Index > 0 {
		d.write(strconv.Itoa(e.Index))
		return
	}
	if isLiteral(e) {
		// A bare integer would be the position of a result column.
		d.writeConstant(e, labelAlways)
		return
	}
	isCall := e.Kind == plan.ExprCall && e.Keyword == "" || e.Kind >= plan.ExprAggregate || e.Kind == plan.ExprCast && e.Cast.Eval != nil
	needsParentheses := e.Kind != plan.ExprColumn && (d.Pretty || isCall)
	d.writeIf(needsParentheses, "(")
	d.writeArgument(e)
	d.writeIf(needsParentheses, ")")
}

func (d *Deparser) writeSortKeys(keys []plan.SortKey, writeExpr func(*plan.Expr)) {
	writeList(d, keys, func(key plan.SortKey) {
		writeExpr(key.Expr)
		d.write(FormatKeyOrder(key.KeyOrder))
	})
}

// FormatKeyOrder returns the keywords, each after a space, by which order differs from the default.
func FormatKeyOrder(order types.KeyOrder) string {
	return map[types.KeyOrder]string{
		{NullsFirst: true}:                   " NULLS FIRST",
		{Descending: true}:                   " DESC NULLS LAST",
		{Descending: true, NullsFirst: true}: " DESC",
	}[order]
}

func (d *Deparser) writeWindow(window *plan.WindowDefinition) {
	var clauses []string
	if len(window.PartitionBy) > 0 {
		clauses = append(clauses, "PARTITION BY "+d.capture(func() { writeList(d, window.PartitionBy, d.writeKeyExpr) }))
	}
	if len(window.OrderBy) > 0 {
		clauses = append(clauses, "ORDER BY "+d.capture(func() { d.writeSortKeys(window.OrderBy, d.writeKeyExpr) }))
	}
	if window.ExplicitFrame {
		clauses = append(clauses, [...]string{plan.FrameRange: "RANGE", plan.FrameRows: "ROWS", plan.FrameGroups: "GROUPS"}[window.Mode]+
			" BETWEEN "+d.formatFrameBound(window.Start)+" AND "+d.formatFrameBound(window.End)+
			[...]string{plan.ExcludeCurrentRow: " EXCLUDE CURRENT ROW", plan.ExcludeGroup: " EXCLUDE GROUP", plan.ExcludeTies: " EXCLUDE TIES"}[window.Exclusion])
	}
	d.write(" OVER (", strings.Join(clauses, " "), ")")
}

func (d *Deparser) formatFrameBound(bound plan.FrameBound) string {
	keywords := [...]string{
		plan.UnboundedPreceding: "UNBOUNDED PRECEDING", plan.OffsetPreceding: " PRECEDING", plan.CurrentRow: "CURRENT ROW",
		plan.OffsetFollowing: " FOLLOWING", plan.UnboundedFollowing: "UNBOUNDED FOLLOWING",
	}[bound.Kind]
	if bound.Offset == nil {
		return keywords
	}
	return d.FormatExpr(bound.Offset) + keywords
}
