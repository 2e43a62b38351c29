package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func canRunUserCode(expression *plan.Expression) bool {
	return expression.CallsUserFunctions || expression.Root.ContainsKind(plan.ExprDomain)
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
	evaluator, isReliable := w.addEvaluator(expression), !canRunUserCode(expression)
	// The postings of a hint can all exist although the row has more, so those must not depend on the session.
	needsExactValue := index.IsInverted() && !isReliable
	if needsExactValue && slices.ContainsFunc(listInputPositions(expression), func(position int) bool {
		return containsZonedTime(definition.Columns[position].Type)
	}) {
		return func([]types.Datum) (types.Datum, error) { return types.Null, table.ErrNoHint }, false
	}
	if !isReliable {
		evaluator.restrictEvaluation(definition, true)
	}
	return func(row []types.Datum) (types.Datum, error) {
		environment, reads := w.environment, SessionReads{}
		sendNotice, outerReads := environment.SendNotice, environment.SessionReads
		environment.SendNotice, environment.SessionReads = func(*sqlstate.Error) {}, reads
		defer func() { environment.SendNotice, environment.SessionReads = sendNotice, outerReads }()
		value, err := evaluator.Evaluate(row)
		// Every call reads the search_path, and a SET clause reads it by name.
		delete(reads, &environment.SearchPath)
		delete(reads, "search_path")
		if IsCatchable(err) || err == nil && needsExactValue && len(reads) > 0 {
			return types.Null, table.ErrNoHint
		}
		return value, err
	}, isReliable
}

// containsZonedTime reports whether a value of t holds a timestamptz.
func containsZonedTime(t *types.Type) bool {
	return t.Is(types.TimestampTZ) || t.Element != nil && containsZonedTime(t.Element) ||
		slices.ContainsFunc(t.Fields, func(field types.Field) bool { return containsZonedTime(field.Type) })
}
