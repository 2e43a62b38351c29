package exec

import (
	"maps"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func canRunUserCode(expression *plan.Expression) bool {
	return expression.CallsUserFunctions || expression.Root.ContainsKind(plan.ExprDomain)
}

// IsReliable reports whether expression, a key or the predicate of an index, always gives the same value for a row.
func IsReliable(expression *plan.Expression) bool {
	return !canRunUserCode(expression) && !expression.Root.Contains(isFloatOutput)
}

// NewIndexEvaluator is NewEvaluator for a key or the predicate of an index of definition, in a statement that builds or checks it.
// Its functions run in a RestrictedMode.
func NewIndexEvaluator(environment *Environment, definition *catalog.Table, expression *plan.Expression) *Evaluator {
	v := NewEvaluator(environment, expression)
	if canRunUserCode(expression) {
		v.restrictEvaluation(definition, false)
	}
	return v
}

// restrictEvaluation makes v run in the RestrictedMode of an index of definition.
func (v *Evaluator) restrictEvaluation(definition *catalog.Table, isHint bool) {
	var mode *RestrictedMode
	v.execution.addCloser(func() { mode = nil })
	evaluate := v.evaluate
	v.evaluate = func() (value types.Datum, err error) {
		environment := v.execution.environment
		if mode == nil {
			if mode, err = environment.newIndexMode(definition, v.expression.FunctionOIDs); err != nil {
				return value, err
			}
			mode.IsHint = isHint
		}
		err = environment.RunRestricted(mode, func() (err error) {
			value, err = evaluate()
			return err
		})
		return value, err
	}
}

// compileHint is a table.HintCompiler. PostgreSQL evaluates nothing for an old row, so the writer receives no notice or error of
// a hint, and none of the writer's code runs.
func (w *tableWriter) compileHint(index *catalog.Index, text string) (table.Expression, bool) {
	expression, definition := w.target.IndexExpressions[text], w.target.Table
	evaluator, runsUserCode, formatsFloats := w.addEvaluator(expression), canRunUserCode(expression), expression.Root.Contains(isFloatOutput)
	if runsUserCode {
		evaluator.restrictEvaluation(definition, true)
	}
	hasInput := func(matches func(*types.Type) bool) bool {
		return runsUserCode && slices.ContainsFunc(listInputPositions(expression), func(position int) bool {
			return containsType(definition.Columns[position].Type, matches)
		})
	}
	hasZonedInput, hasFloatInput := hasInput(func(t *types.Type) bool { return t.Is(types.TimestampTZ) }), hasInput(isFloat)
	// hasReadContext stays set for the statement, because later rows can use cached parts of an evaluation.
	hasReadContext := false
	evaluator.execution.addCloser(func() { hasReadContext = false })
	return func(row []types.Datum) (types.Datum, error) {
		environment, reads := w.environment, SessionReads{}
		sendNotice, outerReads, deviationCount := environment.SendNotice, environment.SessionReads, environment.calls.deviationCount
		environment.SendNotice, environment.SessionReads = func(*sqlstate.Error) {}, reads
		defer func() { environment.SendNotice, environment.SessionReads = sendNotice, outerReads }()
		value, err := evaluator.Evaluate(row)
		// Every call reads the search_path, and a SET clause reads it by name.
		delete(reads, &environment.SearchPath)
		delete(reads, "search_path")
		maps.DeleteFunc(reads, func(key any, _ func() any) bool {
			name, isSetting := key.(string)
			return isSetting && environment.hasDefaultSetting(name)
		})
		hasReadContext = hasReadContext || runsUserCode && (len(reads) > 0 || environment.calls.deviationCount != deviationCount)
		// Built-in defaults are assumed to be the settings of the row's insertion, because a scan locks the whole index.
		isExact := !hasReadContext && (!hasZonedInput || environment.hasDefaultSetting("timezone")) &&
			(!formatsFloats && !hasFloatInput || environment.FloatDigitReduction == 0)
		// No read verifies that a row has no entry, or no further postings.
		needsExactValue := index.IsInverted()
		if text == index.Predicate {
			needsExactValue = !value.GetBool()
		}
		if IsCatchable(err) || err == nil && needsExactValue && !isExact {
			return types.Null, table.ErrNoHint
		}
		return value, err
	}, IsReliable(expression)
}

// hasDefaultSetting reports whether the parameter name has its built-in default value. A custom parameter has none.
func (e *Environment) hasDefaultSetting(name string) bool {
	defaultText, isBuiltin := settings.Defaults.Get(name)
	text, _ := e.Identity.GetSettings().Get(name)
	return isBuiltin && text == defaultText
}

// RecordCaughtError follows an error that a routine's handler has caught. A RestrictedMode can be its cause, unless it is a data exception.
func (e *Environment) RecordCaughtError(caught *sqlstate.Error) {
	if caught.Code[:2] != "22" {
		e.calls.deviationCount++
	}
}

// isFloatOutput reports whether node converts a float to text. That is immutable, although it depends on extra_float_digits.
func isFloatOutput(node *plan.Expr) bool {
	return (node.Kind == plan.ExprCast || node.Call != nil && !isUserFunction(node.Call)) &&
		(node.Type.Category == types.CategoryString || node.Type.Is(types.JSON) || node.Type.Is(types.JSONB)) &&
		slices.ContainsFunc(node.Args, func(argument *plan.Expr) bool { return containsType(argument.Type, isFloat) })
}

func isFloat(t *types.Type) bool { return t.Family == types.FamilyFloat }

// containsType reports whether t, or the type of one of its elements or fields, satisfies matches.
func containsType(t *types.Type, matches func(*types.Type) bool) bool {
	return matches(t) || t.Element != nil && containsType(t.Element, matches) ||
		slices.ContainsFunc(t.Fields, func(field types.Field) bool { return containsType(field.Type, matches) })
}
