package exec

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
)

// countSelection asks for the number of a scan's rows only.
var countSelection = &kv.Selection{Program: fields.AppendProgram(nil, nil, fields.Projection{}), IsPacked: true}

// selectionBuilder derives what storage may omit from a scan's result: the columns that nothing reads, and rows that
// evidently fail the filter. The scan still applies its whole filter, so a test may pass any row that it cannot decide.
type selectionBuilder struct {
	execution  *execution
	node       *plan.Scan
	clauses    []testAppender
	projection fields.Projection
	// bound, if set, is a clause that a consumer has added.
	bound     testAppender
	selection kv.Selection
	isBuilt   bool
	// testsStableValues is unset if a result can be used after such a value has changed.
	testsStableValues bool
	// hasStableOperand is set if a test uses such a value.
	hasStableOperand bool
	// settingsVersion and access are those of selection.
	settingsVersion uint64
	access          catalog.Access
	// err is the argument of recordError, until getSelection returns it.
	err error
}

// testAppender appends alternative tests, of which each row that satisfies a condition passes one. It returns false if
// there are none for this execution's values.
type testAppender func(tests []fields.Test) ([]fields.Test, bool)

// newSelectionBuilder returns nil if storage can omit nothing.
func (e *execution) newSelectionBuilder(node *plan.Scan) *selectionBuilder {
	if node.Lock.Strength != plan.LockNone {
		return nil
	}
	b := e.compileSelection(node, nil, node.IsCorrelated)
	b.selection.IsPacked, b.selection.IsProjected = node.KeyColumn == 0 && node.ValueColumn == 0, e.binding.LocksRows && node.ValueColumn == 0
	if !b.selection.IsPacked && !b.selection.IsProjected && len(b.clauses) == 0 {
		return nil
	}
	return b
}

// newKeyedSelectionBuilder returns a builder whose packed rows have their keys, and optionally the columns of the
// scan's index.
func (e *execution) newKeyedSelectionBuilder(node *plan.Scan, hasIndexColumns bool) *selectionBuilder {
	var index *catalog.Index
	if hasIndexColumns {
		index = node.Table.GetIndex(node.Index.OID)
	}
	b := e.compileSelection(node, index, true)
	b.selection.IsPacked, b.projection.HasKey = true, true
	return b
}

// compileSelection keeps the columns that the scan reads, and those of index unless that is nil. isShared is set if one result
// can serve later starts of the scan.
func (e *execution) compileSelection(node *plan.Scan, index *catalog.Index, isShared bool) *selectionBuilder {
	b := &selectionBuilder{execution: e, node: node, selection: kv.Selection{RowSpan: keys.MakeIndexSpan(node.Table.Primary.ID)}}
	b.testsStableValues = !e.binding.ChangesStableValues && (!isShared || !e.binding.CanChangeSettings)
	if node.KeyLayout != nil {
		b.projection.Layout, b.selection.RowSpan = *node.KeyLayout, keys.Span{}
	}
	b.addClauses(node.Filter)
	for position, register := range node.Columns {
		if id := node.Table.Columns[position].ID; register != 0 || index != nil && slices.Contains(index.GetKeyColumnIDs(), id) {
			b.projection.FieldIDs = append(b.projection.FieldIDs, uint64(id))
		}
	}
	e.addCloser(func() { b.isBuilt, b.bound = false, nil })
	return b
}

// setBound lets storage omit the rows whose column key sorts after value. A NULL value removes the bound.
func (b *selectionBuilder) setBound(key plan.SortKey, value types.Datum) {
	column := b.findColumn(key.Expr)
	isCollated := key.Expr.Type.GetTextOrder(b.execution.binding.DefaultOrder) != collation.CodePoints
	if column == nil || !isOrderedAsStored(column.Type) || isCollated || value.IsNull() && b.bound == nil {
		return
	}
	passing := fields.Less | fields.Equal
	if key.Descending {
		passing = fields.Greater | fields.Equal
	}
	if key.NullsFirst {
		passing |= fields.Null | fields.Absent
	}
	b.isBuilt, b.bound = false, nil
	if !value.IsNull() {
		b.bound = func(tests []fields.Test) ([]fields.Test, bool) { return appendTest(tests, column, passing, value) }
	}
}

// isOutdated reports whether a setting or the current user has changed since selection was built from stable values.
func (b *selectionBuilder) isOutdated() bool {
	environment := b.execution.environment
	return b.isBuilt && b.hasStableOperand && (b.settingsVersion != environment.SettingsVersion || b.access != environment.Access)
}

// getSelection returns the selection of the current execution, under the current user and settings.
func (b *selectionBuilder) getSelection() (*kv.Selection, error) {
	if b.isBuilt && !b.isOutdated() {
		return &b.selection, nil
	}
	b.settingsVersion, b.access = b.execution.environment.SettingsVersion, b.execution.environment.Access
	var tests []fields.Test
	for _, appendClause := range append(slices.Clip(b.clauses), b.bound) {
		if appendClause == nil {
			break
		}
		extended, ok := appendClause(tests)
		if err := b.err; err != nil {
			b.err = nil
			return nil, err
		} else if ok && len(extended) > len(tests) && len(extended) <= fields.MaxTestCount {
			tests = extended
			tests[len(tests)-1].EndsClause = true
		}
	}
	b.selection.Program, b.isBuilt = fields.AppendProgram(b.selection.Program[:0], tests, b.projection), true
	return &b.selection, nil
}

func (b *selectionBuilder) addClauses(condition *plan.Expr) {
	if condition == nil {
		return
	}
	if condition.Kind == plan.ExprAnd {
		for _, term := range condition.Args {
			b.addClauses(term)
		}
	} else if clause := b.compileClauses(condition); clause != nil && len(b.clauses) < fields.MaxTestCount {
		b.clauses = append(b.clauses, clause)
	}
}

// compileClauses is compileCondition for a term of the filter, for which ALL has one clause per element.
func (b *selectionBuilder) compileClauses(condition *plan.Expr) testAppender {
	if condition.Kind == plan.ExprAll && !isUserFunction(condition.Call) {
		return b.compileArrayComparison(condition)
	}
	return b.compileCondition(condition)
}

// compileCondition returns nil unless storage can test a consequence of condition.
func (b *selectionBuilder) compileCondition(condition *plan.Expr) testAppender {
	args := condition.Args
	switch condition.Kind {
	case plan.ExprOr:
		return b.compileAlternatives(args)
	case plan.ExprAnd:
		for _, term := range args {
			if appendTests := b.compileCondition(term); appendTests != nil {
				return appendTests
			}
		}
	case plan.ExprSubquery:
		return b.compileMembership(condition)
	case plan.ExprColumn:
		return b.compileFixedTest(condition, fields.Equal, types.NewBool(true))
	case plan.ExprNot:
		if negated := args[0]; negated.Kind == plan.ExprOperator && getStoredComparison(negated.Call) != builtins.NotComparison &&
			negated.Args[0].Type.Family == negated.Args[1].Type.Family {
			passing := (fields.Less | fields.Equal | fields.Greater) &^ passingOutcomes[getStoredComparison(negated.Call)][0]
			return b.compileComparison(b.findColumn(negated.Args[0]), passing, negated.Args[1])
		}
		return b.compileFixedTest(args[0], fields.Equal, types.NewBool(false))
	case plan.ExprIsNull:
		if args[0].Type.Family == types.FamilyRecord {
			return nil
		} else if condition.Negated {
			return b.compileFixedTest(args[0], fields.NotNull, types.Null)
		}
		return b.compileFixedTest(args[0], fields.Null|fields.Absent, types.Null)
	case plan.ExprOperator, plan.ExprAny:
		if len(args) == 2 && !isUserFunction(condition.Call) {
			return b.compileOperator(condition)
		}
	}
	return nil
}

func (b *selectionBuilder) compileAlternatives(conditions []*plan.Expr) testAppender {
	if len(conditions) > fields.MaxTestCount {
		return nil
	}
	alternatives := make([]testAppender, len(conditions))
	for i, condition := range conditions {
		if alternatives[i] = b.compileCondition(condition); alternatives[i] == nil {
			return nil
		}
	}
	return func(tests []fields.Test) (_ []fields.Test, ok bool) {
		for _, appendTests := range alternatives {
			if tests, ok = appendTests(tests); !ok {
				break
			}
		}
		return tests, ok
	}
}

// findColumn returns the scanned column that expr is, or nil.
func (b *selectionBuilder) findColumn(expr *plan.Expr) *catalog.Column {
	stripped := expr.StripRelabeling()
	position := slices.Index(b.node.Columns, stripped.Column)
	if stripped.Kind != plan.ExprColumn || position < 0 || stripped.Type.Family != expr.Type.Family {
		return nil
	}
	return &b.node.Table.Columns[position]
}

func appendTest(tests []fields.Test, column *catalog.Column, passing fields.Outcomes, operand types.Datum) ([]fields.Test, bool) {
	if !column.MissingValue.IsNull() {
		passing |= fields.Absent
	}
	if operand.GetShallowSize() > fields.MaxOperandSize {
		return tests, false
	}
	encoded := types.AppendValue(nil, operand)
	return append(tests, fields.Test{FieldID: uint64(column.ID), Passing: passing, Operand: encoded}), len(encoded) <= fields.MaxOperandSize
}

func (b *selectionBuilder) compileFixedTest(expr *plan.Expr, passing fields.Outcomes, operand types.Datum) testAppender {
	column := b.findColumn(expr)
	if column == nil {
		return nil
	}
	return func(tests []fields.Test) ([]fields.Test, bool) { return appendTest(tests, column, passing, operand) }
}

// compileOperand returns the appender that passes the value of expr to appendTests, or nil unless expr has one value
// per execution. If that value is an error, the scan's filter reports it.
func (b *selectionBuilder) compileOperand(expr *plan.Expr, appendTests func([]fields.Test, types.Datum) ([]fields.Test, bool)) testAppender {
	isStable := expr.GetVolatility() != builtins.Immutable
	isEarly := !expr.IsRepeatable()
	if isEarly && !b.canEvaluateEarly(expr) || isStable && !b.testsStableValues {
		return nil
	}
	b.hasStableOperand = b.hasStableOperand || isStable
	operand, hasSubquery := b.execution.compileOperand(expr), expr.ContainsKind(plan.ExprSubquery)
	return func(tests []fields.Test) ([]fields.Test, bool) {
		if isEarly && b.isReentered() {
			return tests, false
		}
		value, err := b.evaluateEarly(operand, hasSubquery)
		b.recordError(err)
		if err != nil || value.IsNull() {
			return tests, false
		}
		return appendTests(tests, value)
	}
}

// getStoredComparison returns NotComparison for an order of strings that storage does not know.
func getStoredComparison(call *builtins.Call) builtins.Comparison {
	if call.TextOrder != collation.CodePoints {
		return builtins.NotComparison
	}
	return call.Function.Comparison
}

// passingOutcomes has the outcomes that satisfy each comparison if the column is its left operand, and its right one.
var passingOutcomes = [...][2]fields.Outcomes{
	builtins.Equal:          {fields.Equal, fields.Equal},
	builtins.NotEqual:       {fields.Less | fields.Greater, fields.Less | fields.Greater},
	builtins.Less:           {fields.Less, fields.Greater},
	builtins.LessOrEqual:    {fields.Less | fields.Equal, fields.Greater | fields.Equal},
	builtins.Greater:        {fields.Greater, fields.Less},
	builtins.GreaterOrEqual: {fields.Greater | fields.Equal, fields.Less | fields.Equal},
}

func (b *selectionBuilder) compileOperator(condition *plan.Expr) testAppender {
	left, right, comparison := condition.Args[0], condition.Args[1], getStoredComparison(condition.Call)
	column := b.findColumn(left)
	switch {
	case condition.Kind == plan.ExprAny:
		return b.compileArrayComparison(condition)
	case column != nil && condition.Name == "~~" && column.Type.Family == types.FamilyText:
		return b.compileSubstringTest(column, right, false, func(pattern types.Datum) string { return builtins.ExtractLikeLiteral(pattern.GetText()) })
	case column != nil && condition.Name == "~~*" && column.Type.Family == types.FamilyText:
		return b.compileSubstringTest(column, right, true, func(pattern types.Datum) string {
			return builtins.ExtractLikeLiteral(strings.ToLower(pattern.GetText()))
		})
	case column != nil && condition.Name == "@>" && column.Type.Family == types.FamilyJSONB && right.Type.Family == types.FamilyJSONB:
		return b.compileSubstringTest(column, right, false, func(contained types.Datum) string { return findLongestString(contained.GetJSONB()) })
	case comparison == builtins.NotComparison || left.Type.Family != right.Type.Family:
		return nil
	case column != nil:
		return b.compileComparison(column, passingOutcomes[comparison][0], right)
	case comparison == builtins.Equal && left.Kind == plan.ExprOperator && left.Name == "->>":
		return b.compileSubstringTest(b.findDocument(left), right, false, getStoredJSONText)
	}
	return b.compileComparison(b.findColumn(right), passingOutcomes[comparison][1], left)
}

// isOrderedAsStored reports whether values of t compare as package fields compares their stored forms.
func isOrderedAsStored(t *types.Type) bool {
	switch t.Family {
	case types.FamilyFloat, types.FamilyEnum, types.FamilyNumeric, types.FamilyText, types.FamilyBytea, types.FamilyUUID:
		return true
	}
	return slices.Contains(integerFamilies, t.Family)
}

func (b *selectionBuilder) compileComparison(column *catalog.Column, passing fields.Outcomes, operand *plan.Expr) testAppender {
	if column == nil || !isOrderedAsStored(column.Type) {
		return nil
	}
	return b.compileOperand(operand, func(tests []fields.Test, value types.Datum) ([]fields.Test, bool) {
		return appendTest(tests, column, passing, value)
	})
}

func (b *selectionBuilder) compileArrayComparison(condition *plan.Expr) testAppender {
	column, passing, array := b.findColumn(condition.Args[0]), passingOutcomes[getStoredComparison(condition.Call)][0], condition.Args[1]
	if column == nil || passing == 0 || !isOrderedAsStored(column.Type) || array.Type.Element == nil || array.Type.Element.Family != column.Type.Family {
		return nil
	}
	return b.compileOperand(array, func(tests []fields.Test, value types.Datum) ([]fields.Test, bool) {
		elements := value.GetArray().Elements
		ok := len(elements) <= fields.MaxTestCount
		for i := 0; i < len(elements) && ok; i++ {
			if tests, ok = appendTest(tests, column, passing, elements[i]); ok {
				tests[len(tests)-1].EndsClause = condition.Kind == plan.ExprAll
			}
		}
		return tests, ok
	})
}

// compileSubstringTest tests for the bytes that getSubstring derives from the value of operand, unless they are empty.
func (b *selectionBuilder) compileSubstringTest(column *catalog.Column, operand *plan.Expr, ignoresCase bool, getSubstring func(types.Datum) string) testAppender {
	const maxSubstringSize = 64
	if column == nil {
		return nil
	}
	return b.compileOperand(operand, func(tests []fields.Test, value types.Datum) ([]fields.Test, bool) {
		substring := getSubstring(value)
		tests, ok := appendTest(tests, column, fields.Equal, types.NewText(substring[:min(len(substring), maxSubstringSize)]))
		tests[len(tests)-1].IsSubstring, tests[len(tests)-1].IgnoresCase = true, ignoresCase
		return tests, ok && substring != ""
	})
}

// findDocument returns the jsonb column that a chain of -> and ->> operators starts from, or nil.
func (b *selectionBuilder) findDocument(expr *plan.Expr) *catalog.Column {
	for expr.Kind == plan.ExprOperator && (expr.Name == "->" || expr.Name == "->>") && !isUserFunction(expr.Call) {
		if expr = expr.Args[0]; expr.Type.Family != types.FamilyJSONB {
			return nil
		}
	}
	if expr.Type.Family != types.FamilyJSONB {
		return nil
	}
	return b.findColumn(expr)
}

// getStoredJSONText returns text if a jsonb value for which ->> gives text must hold those bytes, as a string and a
// number do.
func getStoredJSONText(value types.Datum) string {
	if text := value.GetText(); text != "" && text != "true" && text != "false" && text[0] != '[' && text[0] != '{' {
		return text
	}
	return ""
}

// findLongestString returns the longest of a document's first string values, which each document that contains it holds.
func findLongestString(document jsonb.Value) (longest string) {
	const maxVisitedCount = 64
	pending := []jsonb.Value{document}
	for i := 0; i < len(pending); i++ {
		switch value := pending[i]; value.GetKind() {
		case jsonb.KindString:
			if len(value.GetText()) > len(longest) {
				longest = value.GetText()
			}
		case jsonb.KindArray:
			for index := range min(value.Len(), maxVisitedCount-len(pending)) {
				pending = append(pending, value.GetElement(index))
			}
		case jsonb.KindObject:
			for index := range min(value.Len(), maxVisitedCount-len(pending)) {
				pending = append(pending, value.GetMemberAt(index).Value)
			}
		}
	}
	return longest
}
