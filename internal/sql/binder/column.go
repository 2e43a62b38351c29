package binder

import (
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// unsupportedSystemColumns describe PostgreSQL's heap storage.
var unsupportedSystemColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax"}

func endsWithStar(nodes []*pg.Node) bool {
	return len(nodes) > 0 && nodes[len(nodes)-1].GetAStar() != nil
}

func (b *Binder) bindColumnReference(s *scope, reference *pg.ColumnRef) *plan.Expr {
	names := catalog.GetStrings(reference.Fields)
	isStar := endsWithStar(reference.Fields)
	if isStar {
		names = names[:len(names)-1]
	}
	if len(names) == 0 {
		b.failf(sqlstate.SyntaxError, "row expansion via \"*\" is not supported here")
	}
	variable, precedence := b.findVariable(names)
	if isStar && variable != nil && variable.Type.Family != types.FamilyRecord {
		// Only a record variable competes with a table for name.*.
		precedence = plan.ColumnWins
	}
	if variable != nil && precedence == plan.VariableWins {
		return variable
	}
	switch column := b.findReference(s, names, isStar); {
	case column != nil && variable != nil && precedence == plan.AmbiguityIsError:
		b.failAmbiguousVariable(strings.Join(names, "."))
	case column != nil:
		return column
	case variable != nil:
		return variable
	}
	b.failUndefinedColumn(s, names, isStar)
	return nil
}

func (b *Binder) failAmbiguousVariable(reference string) {
	b.Fail(sqlstate.Errorf(sqlstate.AmbiguousColumn, `column reference "%s" is ambiguous`, reference).
		WithDetail("It could refer to either a PL/pgSQL variable or a table column."))
}

// findReference returns the column or whole row that names denotes, or nil.
func (b *Binder) findReference(s *scope, names []string, isStar bool) *plan.Expr {
	last := len(names) - 1
	if !isStar && last == 0 {
		if column := b.findUnqualifiedColumn(s, names[0]); column != nil {
			return column
		}
	}
	isWholeRow := isStar || last == 0
	qualifier := names
	if !isWholeRow {
		qualifier = names[:last]
	}
	if len(qualifier) > 2 {
		return nil
	}
	found, owner := b.findRelation(s, strings.Join(qualifier[:len(qualifier)-1], ""), qualifier[len(qualifier)-1])
	if found == nil {
		return nil
	}
	if isWholeRow {
		return b.useColumn(s, owner, b.getWholeRow(found))
	}
	if column := b.findColumn(found, names[last]); column != nil {
		return b.useColumn(s, owner, column)
	}
	return nil
}

func (b *Binder) failUndefinedColumn(s *scope, names []string, isStar bool) {
	last := len(names) - 1
	if isStar {
		b.resolveRelation(s, names)
	} else if last > 0 {
		found, _ := b.resolveRelation(s, names[:last])
		rowType := types.AnyRecord
		if found.isScalar {
			rowType = found.columns[0].expr.Type
		} else if found.table != nil && found.table.RowType != nil {
			rowType = found.table.RowType
		}
		b.rejectComputedField(rowType, names[last])
	}
	if slices.Contains(unsupportedSystemColumns, names[last]) {
		b.failUnsupported("system column %s", names[last])
	}
	name := `"` + names[0] + `"`
	if last > 0 {
		name = names[last-1] + "." + names[last]
	}
	err := sqlstate.Errorf(sqlstate.UndefinedColumn, "column %s does not exist", name)
	for _, r := range s.relations {
		for _, column := range r.columns {
			if r.name != "" && column.name != names[last] && strings.EqualFold(column.name, names[last]) {
				b.Fail(err.WithHint(`Perhaps you meant to reference the column "%s.%s".`, r.name, column.name))
			}
		}
	}
	b.Fail(err)
}

// rejectComputedField fails if PostgreSQL would read the missing field name of a value of operandType as the call name(value).
func (b *Binder) rejectComputedField(operandType *types.Type, name string) {
	site := builtins.CallSite{Name: name, ArgumentTypes: []*types.Type{operandType}}
	if call, err := builtins.ResolveFunction(site, b.listCandidates("", name)); err == nil && call.Function.Kind != builtins.KindWindow {
		b.failUnsupported("calling function %s with column notation", name)
	}
}

// findVariable returns the external variable that names denotes, or nil.
func (b *Binder) findVariable(names []string) (*plan.Expr, plan.VariablePrecedence) {
	if b.Options.ResolveVariable == nil || b.storedTextDepth > 0 {
		return nil, plan.AmbiguityIsError
	}
	variable, ok := b.Options.ResolveVariable(names)
	if !ok {
		return nil, plan.AmbiguityIsError
	}
	b.growParameters(variable.Index + 1)
	b.ParameterTypes[variable.Index] = variable.Type
	expr := &plan.Expr{Kind: plan.ExprParameter, Type: variable.Type, Index: variable.Index, Location: b.location}
	for _, name := range names[variable.NameCount:] {
		if expr.Type.Family != types.FamilyRecord {
			return nil, plan.AmbiguityIsError
		}
		expr = b.selectField(expr, name)
	}
	return expr, variable.Precedence
}

func (b *Binder) growParameters(count int) {
	if missing := count - len(b.ParameterTypes); missing > 0 {
		b.ParameterTypes = append(b.ParameterTypes, make([]*types.Type, missing)...)
	}
}

func (b *Binder) bindParameter(reference *pg.ParamRef) *plan.Expr {
	number := int(reference.Number)
	if number < 1 || number > maxParameterCount || b.Options.ForbidParameters && number > len(b.ParameterTypes) {
		b.failf(sqlstate.UndefinedParameter, "there is no parameter $%d", number)
	}
	b.growParameters(number)
	parameterType := b.ParameterTypes[number-1]
	if parameterType == nil {
		parameterType = types.Unknown
	} else if !parameterType.ContainsDomain {
		// The modifier that assignType has kept gives the input its unit, and does not truncate it.
		parameterType = parameterType.StripIntervalModifier()
	}
	return &plan.Expr{Kind: plan.ExprParameter, Type: parameterType, Index: number - 1}
}

func (b *Binder) selectField(record *plan.Expr, name string) *plan.Expr {
	if record.Type.Family != types.FamilyRecord {
		b.failf(sqlstate.WrongObjectType, "column notation .%s applied to type %s, which is not a composite type",
			name, record.Type)
	}
	index := slices.IndexFunc(record.Type.Fields, func(field types.Field) bool { return field.Name == name })
	if index >= 0 {
		return newFieldExpr(record, index)
	}
	if record.Type.Is(types.AnyRecord) {
		b.failf(sqlstate.UndefinedColumn, `could not identify column "%s" in record data type`, name)
	}
	b.failf(sqlstate.UndefinedColumn, `column "%s" not found in data type %s`, name, record.Type)
	return nil
}

func newFieldExpr(record *plan.Expr, index int) *plan.Expr {
	field := record.Type.Fields[index]
	return &plan.Expr{Kind: plan.ExprField, Type: field.Type, Args: []*plan.Expr{record}, Index: index, Name: field.Name}
}

// bindIndirection binds the field selections and subscripts that follow an operand.
func (b *Binder) bindIndirection(s *scope, operand *pg.Node, steps []*pg.Node) *plan.Expr {
	expr := b.bindExpr(s, operand)
	for len(steps) > 0 {
		if name := steps[0].GetString_(); name != nil {
			if !slices.ContainsFunc(expr.Type.Fields, func(field types.Field) bool { return field.Name == name.Sval }) {
				b.rejectComputedField(expr.Type, name.Sval)
			}
			expr, steps = b.selectField(expr, name.Sval), steps[1:]
			continue
		}
		var subscripts []*pg.A_Indices
		for ; len(steps) > 0 && steps[0].GetAIndices() != nil; steps = steps[1:] {
			subscripts = append(subscripts, steps[0].GetAIndices())
		}
		if len(subscripts) == 0 {
			b.failf(sqlstate.FeatureNotSupported, "row expansion via \"*\" is not supported here")
		}
		expr = b.bindSubscripts(s, expr, subscripts)
	}
	return expr
}

func (b *Binder) bindSubscripts(s *scope, container *plan.Expr, subscripts []*pg.A_Indices) *plan.Expr {
	isSlice := slices.ContainsFunc(subscripts, func(subscript *pg.A_Indices) bool { return subscript.IsSlice })
	if container.Type.Is(types.JSONB) {
		if isSlice {
			b.failf(sqlstate.DatatypeMismatch, "jsonb subscript does not support slices")
		}
		return b.bindJSONSubscripts(s, container, subscripts)
	}
	if container.Type.Is(types.Name) && !isSlice && len(subscripts) == 1 {
		return b.bindNameSubscript(s, container, subscripts[0].Uidx)
	}
	element := container.Type.Element
	if element == nil {
		b.setErrorPosition(container)
		b.failf(sqlstate.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting",
			container.Type)
	}
	result := &plan.Expr{Kind: plan.ExprSubscript, Type: element, Args: []*plan.Expr{container}}
	if len(subscripts) > types.MaxDimensions {
		b.failf(sqlstate.ProgramLimitExceeded, "number of array dimensions (%d) exceeds the maximum allowed (%d)", len(subscripts), types.MaxDimensions)
	}
	if isSlice {
		result.Kind, result.Type = plan.ExprSlice, element.GetArrayType()
	}
	for _, subscript := range subscripts {
		if subscript.IsSlice {
			result.Args = append(result.Args, b.bindSubscript(s, subscript.Lidx, math.MinInt))
		} else if isSlice {
			result.Args = append(result.Args, plan.NewConstant(types.NewInt(1), types.Int4))
		}
		result.Args = append(result.Args, b.bindSubscript(s, subscript.Uidx, math.MaxInt))
	}
	return result
}

func (b *Binder) bindSubscript(s *scope, node *pg.Node, omittedValue int64) *plan.Expr {
	if node == nil {
		return plan.NewConstant(types.NewInt(omittedValue), types.Int8)
	}
	subscript := b.tryAssign(b.bindExpr(s, node), types.Int4)
	if subscript == nil {
		b.failf(sqlstate.DatatypeMismatch, "array subscript must have type integer")
	}
	return subscript
}

// bindNameSubscript binds name[index], the "char" at a zero-based index, which pg_dump uses.
func (b *Binder) bindNameSubscript(s *scope, name *plan.Expr, index *pg.Node) *plan.Expr {
	one := plan.NewConstant(types.NewInt(1), types.Int4)
	position := b.MakeOperator("+", b.bindSubscript(s, index, 0), one)
	return b.CastExplicitly(b.makeSystemCall(s, "substr", name, position, one), types.Char)
}

// bindJSONSubscripts binds a path of subscripts as the operator #>, which also accepts an index as text.
func (b *Binder) bindJSONSubscripts(s *scope, container *plan.Expr, subscripts []*pg.A_Indices) *plan.Expr {
	path := &plan.Expr{Kind: plan.ExprArray, Type: types.TextArray}
	for _, subscript := range subscripts {
		key := b.bindExpr(s, subscript.Uidx)
		if key.Type.Family != types.FamilyText && key.Type.Family != types.FamilyInt {
			b.Fail(sqlstate.Errorf(sqlstate.DatatypeMismatch, "subscript type %s is not supported", key.Type).
				WithHint("jsonb subscript must be coercible to either integer or text."))
		}
		path.Args = append(path.Args, b.CastExplicitly(key, types.Text))
	}
	return b.MakeOperator("#>", container, path)
}

// expandStar returns the columns that node stands for if it ends with *, as in "*", "t.*" or "(f(x)).*".
func (b *Binder) expandStar(s *scope, node *pg.Node) ([]namedExpr, bool) {
	if indirection := node.GetAIndirection(); endsWithStar(indirection.GetIndirection()) {
		steps := indirection.Indirection[:len(indirection.Indirection)-1]
		return b.expandRecord(func() *plan.Expr { return b.bindIndirection(s, indirection.Arg, steps) }), true
	}
	reference := node.GetColumnRef()
	if !endsWithStar(reference.GetFields()) {
		return nil, false
	}
	b.setLocation(reference.Location)
	names := catalog.GetStrings(reference.Fields[:len(reference.Fields)-1])
	relations, owner := s.relations, s
	if len(names) > 0 {
		if variable := b.findStarVariable(s, names); variable != nil {
			return b.expandRecord(func() *plan.Expr { return variable }), true
		}
		var found *relation
		found, owner = b.resolveRelation(s, names)
		relations = []*relation{found}
	} else if len(relations) == 0 {
		b.failf(sqlstate.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	var columns []namedExpr
	for _, r := range relations {
		if r.qualifiedOnly && len(names) == 0 {
			continue
		}
		for _, column := range r.columns {
			columns = append(columns, namedExpr{column.name, b.useColumn(s, owner, column.expr)})
		}
	}
	return columns, true
}

// findStarVariable returns the record variable that "names.*" denotes. It returns nil if there is none, or if a table hides it.
func (b *Binder) findStarVariable(s *scope, names []string) *plan.Expr {
	variable, precedence := b.findVariable(names)
	if variable == nil || variable.Type.Family != types.FamilyRecord {
		return nil
	}
	last := len(names) - 1
	if precedence == plan.VariableWins || last > 1 {
		return variable
	}
	if table, _ := b.findRelation(s, strings.Join(names[:last], ""), names[last]); table == nil {
		return variable
	}
	if precedence == plan.AmbiguityIsError {
		b.failAmbiguousVariable(strings.Join(names, ".") + ".*")
	}
	return nil
}

// expandRecord returns the fields of a record. Like PostgreSQL, it binds and evaluates the record once per field.
func (b *Binder) expandRecord(bindRecord func() *plan.Expr) []namedExpr {
	record := bindRecord()
	if record.Type.Family != types.FamilyRecord {
		b.failf(sqlstate.WrongObjectType, "type %s is not composite", record.Type)
	}
	if record.Type.Is(types.AnyRecord) && record.Type.Fields == nil {
		b.failf(sqlstate.WrongObjectType, "record type has not been registered")
	}
	columns := make([]namedExpr, len(record.Type.Fields))
	for i, field := range record.Type.Fields {
		if i > 0 {
			record = bindRecord()
		}
		columns[i] = namedExpr{field.Name, newFieldExpr(record, i)}
	}
	return columns
}

// bindExprList binds the elements of a row or a VALUES list, and expands those that end with *.
func (b *Binder) bindExprList(s *scope, nodes []*pg.Node) []*plan.Expr {
	exprs := make([]*plan.Expr, 0, len(nodes))
	for _, node := range nodes {
		columns, isStar := b.expandStar(s, node)
		if !isStar {
			exprs = append(exprs, b.bindExpr(s, node))
		}
		for _, column := range columns {
			exprs = append(exprs, column.expr)
		}
	}
	return exprs
}
