package deparse

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// writeExpr prints an expression. showImplicit selects whether a cast at its root is printed if it is implicit.
func (d *Deparser) writeExpr(e *plan.Expr, showImplicit bool) {
	if e.Keyword != "" {
		d.write(e.Keyword)
		return
	}
	switch e.Kind {
	case plan.ExprConstant:
		d.writeConstant(e, labelIfNeeded)
	case plan.ExprParameter:
		d.writeParameter(e.Index)
	case plan.ExprColumn:
		d.writeColumn(d.getColumn(e.Column), d.QualifyColumns)
	case plan.ExprCall, plan.ExprSetFunction, plan.ExprAggregate, plan.ExprWindow:
		d.writeCall(e)
	case plan.ExprCast:
		d.writeCast(e, showImplicit)
	case plan.ExprDomain:
		d.writeDomainCheck(e, showImplicit)
	case plan.ExprNullIf:
		d.writeForm("NULLIF", e.Args)
	case plan.ExprCoalesce:
		d.writeForm("COALESCE", e.Args)
	case plan.ExprGreatest:
		d.writeForm(map[bool]string{false: "GREATEST", true: "LEAST"}[e.Negated], e.Args)
	case plan.ExprGrouping:
		d.writeForm("GROUPING", e.Args)
	case plan.ExprCase:
		d.writeCase(e)
	case plan.ExprArray:
		d.writeArray(e)
	case plan.ExprRow:
		d.writeRow(e)
	case plan.ExprField, plan.ExprSubscript, plan.ExprSlice:
		d.writeIndirection(e)
	case plan.ExprRowCompare:
		d.write("(ROW")
		d.writeRowOperand(e.Args, 0)
		d.write(" ", e.Name, " ROW")
		d.writeRowOperand(e.Args, 1)
		d.write(")")
	case plan.ExprSubquery:
		d.writeSubquery(e)
	default:
		d.writeIf(!d.Pretty, "(")
		d.writeOperation(e, showImplicit)
		d.writeIf(!d.Pretty, ")")
	}
}

// writeParameter prints a name only for clients, and only where no relation hides the function's.
func (d *Deparser) writeParameter(index int) {
	if d.Function == nil || d.ForStorage || d.Function.GetInputs()[index].Name == "" || slices.Contains(d.relationNames, d.Function.Name) {
		d.write("$", strconv.Itoa(index+1))
		return
	}
	d.writeIf(len(d.relationNames) > 0, types.QuoteIdentifier(d.Function.Name), ".")
	d.writeIdentifier(d.Function.GetInputs()[index].Name)
}

func (d *Deparser) writeArgument(e *plan.Expr) { d.writeExpr(e, true) }

func (d *Deparser) writeForm(name string, args []*plan.Expr) {
	d.write(name, "(")
	writeList(d, args, d.writeArgument)
	d.write(")")
}

// writeOperation prints a prefix, infix or postfix construct without enclosing parentheses.
func (d *Deparser) writeOperation(e *plan.Expr, showImplicit bool) {
	switch e.Kind {
	case plan.ExprOperator:
		// PostgreSQL compares dates and timestamps with operators of mixed types, and so without a cast.
		showsCasts := e.Call.Function.Comparison == builtins.NotComparison ||
			slices.ContainsFunc(e.Args, func(arg *plan.Expr) bool { return !plan.IsTemporal(stripImplicitCasts(arg).Type) })
		if len(e.Args) == 2 {
			d.writeOperand(e.Args[0], e, showsCasts)
			d.write(" ")
		}
		d.write(d.formatOperator(e), " ")
		d.writeOperand(e.Args[len(e.Args)-1], e, showsCasts)
	case plan.ExprAnd, plan.ExprOr:
		for i, arg := range e.Args {
			d.writeIf(i > 0, map[plan.ExprKind]string{plan.ExprAnd: " AND ", plan.ExprOr: " OR "}[e.Kind])
			d.writeOperand(arg, e, false)
			// The grammar would merge the first term into the enclosing list.
			d.writeIf(d.ForStorage && i == 0 && arg.Kind == e.Kind, "::boolean")
		}
	case plan.ExprNot:
		d.write("NOT ")
		d.writeOperand(e.Args[0], e, false)
	case plan.ExprIsNull, plan.ExprBooleanTest:
		d.writeOperand(e.Args[0], e, e.Kind == plan.ExprIsNull)
		d.write(" IS ")
		d.writeIf(e.Negated, "NOT ")
		d.write(getTestKeyword(e))
	case plan.ExprDistinct:
		if e.Negated {
			distinct := *e
			distinct.Negated = false
			d.writeOperation(plan.NewBoolean(plan.ExprNot, &distinct), false)
			return
		}
		d.writeOperand(e.Args[0], e, true)
		d.write(" IS DISTINCT FROM ")
		d.writeOperand(e.Args[1], e, true)
	case plan.ExprAny, plan.ExprAll:
		d.writeOperand(e.Args[0], e, true)
		d.write(" ", d.formatOperator(e), map[plan.ExprKind]string{plan.ExprAny: " ANY (", plan.ExprAll: " ALL ("}[e.Kind])
		d.writeOperand(e.Args[1], e, true)
		// Without a cast, the grammar would read ANY ((SELECT ...)) as a comparison with the subquery's rows.
		if array := stripImplicitCasts(e.Args[1]); array.Kind == plan.ExprSubquery && array.Subquery.Kind == plan.SubqueryScalar {
			d.writeTypeLabel(e.Args[1].Type)
		}
		d.write(")")
	default:
		d.writeOperand(e.Args[0], e, showImplicit)
		d.write(" COLLATE ", types.QuoteIdentifier(e.Name))
	}
}

// formatOperator returns the symbol of e.Call, qualified if it belongs to an extension outside the search path.
func (d *Deparser) formatOperator(e *plan.Expr) string {
	if e.Call == nil || e.Call.Function.Extension == "" {
		return e.Name
	}
	extension := d.Names.Catalog.FindExtension(e.Call.Function.Extension)
	d.AddDependency(catalog.Dependency{OID: extension.OID})
	if schemaName := d.Names.Catalog.GetSchemaName(extension); !slices.Contains(d.Names.SearchPath.Schemas, schemaName) {
		return "OPERATOR(" + types.QuoteIdentifier(schemaName) + "." + e.Name + ")"
	}
	return e.Name
}

func getTestKeyword(test *plan.Expr) string {
	switch {
	case test.Kind == plan.ExprIsNull:
		return "NULL"
	case test.Value.IsNull():
		return "UNKNOWN"
	default:
		return strings.ToUpper(strconv.FormatBool(test.Value.GetBool()))
	}
}

// writeOperand prints e as an operand of parent.
func (d *Deparser) writeOperand(e, parent *plan.Expr, showImplicit bool) {
	needsParentheses := d.Pretty && !isSelfDelimiting(e, parent)
	d.writeIf(needsParentheses, "(")
	if showImplicit && !d.ForStorage && parent.Kind == plan.ExprOperator && isColumnOfScalarDomain(e) {
		// The cast keeps the operator when the column changes its type.
		e = &plan.Expr{Kind: plan.ExprCast, Type: e.Type.GetBaseType(), Args: []*plan.Expr{e}}
	}
	d.writeExpr(e, showImplicit)
	d.writeIf(needsParentheses, ")")
}

func isColumnOfScalarDomain(e *plan.Expr) bool {
	return e.Kind == plan.ExprColumn && e.Type.Domain != nil && e.Type.OID < catalog.FirstUserOID && e.Type.Element == nil && e.Type.Subtype == nil
}

// isSelfDelimiting reports whether PostgreSQL's pretty printer omits the parentheses around e in parent.
func isSelfDelimiting(e, parent *plan.Expr) bool {
	isInLogical := parent.Kind == plan.ExprAnd || parent.Kind == plan.ExprOr || parent.Kind == plan.ExprNot
	switch e.Kind {
	case plan.ExprCast:
		return e.Cast.Eval != nil || isSelfDelimiting(e.Args[0], e)
	case plan.ExprOperator:
		if parent.Kind != plan.ExprOperator {
			return isInLogical
		}
		inner, outer := getArithmeticPrecedence(e), getArithmeticPrecedence(parent)
		return outer > 0 && (inner > outer || inner == outer && e == parent.Args[0])
	case plan.ExprSubquery, plan.ExprIsNull, plan.ExprBooleanTest, plan.ExprDistinct:
		return isInLogical
	case plan.ExprAnd, plan.ExprNot:
		return parent.Kind == plan.ExprAnd || parent.Kind == plan.ExprOr
	case plan.ExprOr:
		return parent.Kind == plan.ExprOr
	case plan.ExprAny, plan.ExprAll, plan.ExprRowCompare, plan.ExprCollate:
		return false
	default:
		return true
	}
}

// getArithmeticPrecedence returns 1 for an addition, 2 for a multiplication and 0 for any other operator.
func getArithmeticPrecedence(operator *plan.Expr) int {
	if len(operator.Args) != 2 {
		return 0
	}
	return map[string]int{"+": 1, "-": 1, "*": 2, "/": 2, "%": 2}[operator.Name]
}

func (d *Deparser) writeColumn(column printedColumn, isQualified bool) {
	if column.isAmbiguous && d.err == nil {
		d.err = sqlstate.Unsupportedf(`a stored query that uses both the whole row of "%s" and one of its columns with the repeated name "%s"`, column.relation, column.name)
	}
	d.AddDependency(column.origin)
	if !slices.Contains(d.UsedRelations, column.relation) {
		d.UsedRelations = append(d.UsedRelations, column.relation)
	}
	if column.name == binder.WholeRowName {
		d.write(types.QuoteIdentifier(column.relation), ".*")
		return
	}
	if table := d.Names.Catalog.GetTable(column.origin.OID); table != nil && table.Kind == catalog.KindDomain {
		d.write(strings.ToUpper(column.name))
		return
	}
	d.writeIf(isQualified && column.relation != "", types.QuoteIdentifier(column.relation), ".")
	d.writeIdentifier(column.name)
}

// labelMode says whether a constant is followed by its type.
type labelMode uint8

const (
	labelIfNeeded labelMode = iota // Unless the bare constant has that type.
	labelNever
	labelAlways
)

// isLiteral reports whether e is a constant, or a literal that is read on execution.
func isLiteral(e *plan.Expr) bool {
	return e.Kind == plan.ExprConstant || e.Kind == plan.ExprCast && e.Args[0].Kind == plan.ExprConstant && e.Args[0].Type.Is(types.Unknown)
}

func (d *Deparser) writeConstant(e *plan.Expr, mode labelMode) {
	needsLabel := !e.Type.Is(types.Unknown)
	switch text, isNull := d.getConstantText(e); {
	case isNull:
		d.write("NULL")
	case e.Type.Is(types.Bool):
		d.write(strconv.FormatBool(e.Value.GetBool()))
		needsLabel = false
	case e.Type.Is(types.Int4) && text[0] != '-',
		e.Type.Is(types.Numeric) && text[0] >= '0' && text[0] <= '9' && strings.Contains(text, "."):
		d.write(text)
		needsLabel = e.Type.Typmod != types.NoTypmod
	default:
		d.write("'", strings.ReplaceAll(text, "'", "''"), "'")
	}
	if mode == labelAlways || mode == labelIfNeeded && needsLabel {
		d.writeTypeLabel(e.Type)
	}
}

func isImplicitCast(e *plan.Expr) bool {
	return e.Kind == plan.ExprCast && !e.Explicit && e.Keyword == "" && !isLiteral(e)
}

func stripImplicitCasts(e *plan.Expr) *plan.Expr {
	for isImplicitCast(e) {
		e = e.Args[0]
	}
	return e
}

func (d *Deparser) writeCast(e *plan.Expr, showImplicit bool) {
	switch arg := e.Args[0]; {
	case isLiteral(e):
		d.writeConstant(e, labelIfNeeded)
		return
	// Stored text sees the operators of citext, which would replace those of text that the cast selects.
	case isImplicitCast(e) && (!showImplicit || d.ForStorage && (arg.Type.Family != types.FamilyCIText || hasImplicitModifier(e))):
		d.writeOperand(arg, e, false)
		return
	case isLiteral(arg) && arg.Type.Is(e.Type) && arg.Type.Typmod == types.NoTypmod:
		d.writeConstant(arg, labelNever)
	default:
		d.writeIf(!d.Pretty, "(")
		d.writeOperand(arg, e, false)
		d.writeIf(!d.Pretty, ")")
	}
	d.writeTypeLabel(e.Type)
}

func (d *Deparser) writeCase(e *plan.Expr) {
	args := e.Args
	d.startLine(0, "CASE")
	d.indentation += itemIndentation
	if e.Column != 0 {
		d.write(" ")
		d.writeArgument(args[0])
		args = args[1:]
	}
	for ; len(args) > 1; args = args[2:] {
		condition := args[0]
		if e.Column != 0 {
			condition = condition.Args[1]
		}
		d.startLine(0, "WHEN ")
		d.writeExpr(condition, false)
		d.write(" THEN ")
		d.writeArgument(args[1])
	}
	d.startLine(0, "ELSE ")
	d.writeArgument(args[0])
	d.indentation -= itemIndentation
	d.startLine(0, "END")
}

func (d *Deparser) writeArray(e *plan.Expr) {
	d.write("ARRAY[")
	writeList(d, e.Args, d.writeArgument)
	d.write("]")
	if len(e.Args) == 0 {
		d.writeTypeLabel(e.Type)
	}
}

func (d *Deparser) writeRow(e *plan.Expr) {
	if e.Type.Is(types.AnyRecord) && hasNamedField(e.Type) {
		d.writeNamedRow(e)
		return
	}
	if e.Type.Is(types.AnyRecord) {
		d.writeRowConstructor(e.Args)
		return
	}
	if relation, ok := d.findWholeRow(e); ok {
		d.writeColumn(printedColumn{relation: relation, name: binder.WholeRowName, origin: catalog.Dependency{OID: catalog.GetDefiningOID(e.Type)}}, true)
		return
	}
	fields := slices.Clone(e.Args)
	// The type may have gained attributes since the binding.
	if current := d.Names.Catalog.GetType(e.Type.OID); current != nil {
		for _, added := range current.Fields[min(len(fields), len(current.Fields)):] {
			fields = append(fields, plan.NewConstant(types.Null, added.Type))
		}
	}
	d.writeRowConstructor(fields)
	if hasImplicitModifier(e) {
		d.AddDependency(catalog.Dependency{OID: catalog.GetDefiningOID(e.Type.StripDomain())})
	} else {
		d.writeTypeLabel(e.Type.StripDomain())
	}
}

// hasImplicitModifier reports whether e, or a field of it, is an implicit conversion that can apply a type modifier. A label would
// make the conversion explicit, and so truncate a value that it rejects. Without one, the context of e converts it again.
func hasImplicitModifier(e *plan.Expr) bool {
	if e.Kind == plan.ExprRow {
		return !e.Explicit && slices.ContainsFunc(e.Args, hasImplicitModifier)
	}
	return isImplicitCast(e) && (e.Type.Typmod != types.NoTypmod || cmp.Or(e.Type.Element, e.Type).Fields != nil)
}

// hasNamedField reports whether a field of record has another name than ROW gives it.
func hasNamedField(record *types.Type) bool {
	for i, field := range record.Fields {
		if field.Name != "f"+strconv.Itoa(i+1) {
			return true
		}
	}
	return false
}

func (d *Deparser) writeRowConstructor(fields []*plan.Expr) {
	d.write("ROW(")
	writeList(d, fields, func(field *plan.Expr) { d.writeListItem(field, true) })
	d.write(")")
}

// writeListItem prints an item of a select list, ROW or VALUES, where a whole row without a cast would expand to its columns.
func (d *Deparser) writeListItem(e *plan.Expr, showImplicit bool) {
	d.writeExpr(e, showImplicit)
	if bytes.HasSuffix(d.output, []byte(".*")) {
		d.writeTypeLabel(e.Type)
	}
}

// writeNamedRow prints the whole row of a join's alias as a subquery, because ROW would lose its field names.
func (d *Deparser) writeNamedRow(row *plan.Expr) {
	alias := makeUnique("joined", d.relationNames)
	d.write("(SELECT ", alias, ".*::record FROM (SELECT ")
	for i, arg := range row.Args {
		d.writeIf(i > 0, ", ")
		d.writeTarget(arg, row.Type.Fields[i].Name, true)
	}
	d.write(") ", alias, ")")
}

// findWholeRow returns the relation of which row lists every column in order, as the binder writes "new.*".
func (d *Deparser) findWholeRow(row *plan.Expr) (relation string, ok bool) {
	for i, arg := range row.Args {
		if arg.Kind != plan.ExprColumn || arg.Column != row.Args[0].Column+plan.ColumnID(i) ||
			d.getColumn(arg.Column).origin.OID != catalog.GetDefiningOID(row.Type) {
			return "", false
		}
		relation, ok = d.getColumn(arg.Column).relation, true
	}
	return relation, ok
}

func (d *Deparser) writeIndirection(e *plan.Expr) {
	container := e.Args[0]
	isBare := container.Kind == plan.ExprField || e.Kind == plan.ExprField && container.Kind == plan.ExprSubscript ||
		e.Kind != plan.ExprField && container.Kind == plan.ExprColumn
	d.writeIf(!isBare, "(")
	d.writeExpr(container, e.Kind == plan.ExprField)
	d.writeIf(!isBare, ")")
	if e.Kind == plan.ExprField {
		d.write(".")
		d.writeFieldName(e)
		return
	}
	for i, subscript := range e.Args[1:] {
		isLower, isUpper := e.Kind == plan.ExprSlice && i%2 == 0, e.Kind == plan.ExprSlice && i%2 == 1
		d.writeIf(!isUpper, "[")
		if value := subscript.Value.GetInt(); subscript.Kind != plan.ExprConstant || value != math.MinInt && value != math.MaxInt {
			d.writeExpr(subscript, false)
		}
		d.write(map[bool]string{true: ":", false: "]"}[isLower])
	}
}

func (d *Deparser) writeFieldName(e *plan.Expr) {
	table := d.Names.Catalog.GetTable(catalog.GetDefiningOID(e.Args[0].Type))
	if table == nil || e.Index >= len(table.Columns) {
		if d.ForStorage && d.err == nil && slices.ContainsFunc(e.Args[0].Type.Fields[:min(e.Index, len(e.Args[0].Type.Fields))], func(field types.Field) bool { return field.Name == e.Name }) {
			d.err = sqlstate.Unsupportedf(`a stored query that expands a row with the repeated field name "%s"`, e.Name)
		}
		d.writeIdentifier(e.Name)
		return
	}
	d.AddDependency(catalog.Dependency{OID: table.OID, ColumnID: table.Columns[e.Index].ID})
	d.writeIdentifier(table.Columns[e.Index].Name)
}

// writeRowOperand prints the left or the right operands of comparisons as a parenthesized list.
func (d *Deparser) writeRowOperand(comparisons []*plan.Expr, side int) {
	d.write("(")
	writeList(d, comparisons, func(comparison *plan.Expr) { d.writeArgument(comparison.Args[side]) })
	d.write(")")
}

func (d *Deparser) writeSubquery(e *plan.Expr) {
	if d.FormatSubquery != nil {
		d.write(d.FormatSubquery(e.Subquery))
		return
	}
	kind := e.Subquery.Kind
	d.writeIf(kind == plan.SubqueryArray, "ARRAY")
	d.write("(")
	isNested := kind != plan.SubqueryScalar && kind != plan.SubqueryArray
	if kind == plan.SubqueryExists {
		d.write("EXISTS ")
	} else if isNested {
		d.writeQuantifier(kind, e.Args[0])
	}
	d.writeIf(isNested, "(")
	d.writeQuery(e.Subquery.Query, resultNames{})
	d.writeIf(isNested, ")")
	d.write(")")
}

// writeQuantifier prints the left operand and the operator of an ANY or ALL subquery.
func (d *Deparser) writeQuantifier(kind plan.SubqueryKind, test *plan.Expr) {
	var operator string
	if test.Kind == plan.ExprOperator {
		operator = d.formatOperator(test)
		d.writeArgument(test.Args[0])
	} else {
		operator = d.formatOperator(test.Args[0])
		d.writeRowOperand(test.Args, 0)
	}
	switch {
	case kind == plan.SubqueryAll:
		d.write(" ", operator, " ALL ")
	case operator == "=":
		d.write(" IN ")
	default:
		d.write(" ", operator, " ANY ")
	}
}

func (d *Deparser) writeDomainCheck(e *plan.Expr, showImplicit bool) {
	if !e.Explicit {
		d.writeExpr(e.Args[0], showImplicit)
		return
	}
	d.writeIf(!d.Pretty, "(")
	d.writeOperand(e.Args[0], e, false)
	d.writeIf(!d.Pretty, ")")
	d.writeTypeLabel(e.Type)
}
