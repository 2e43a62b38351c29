package exec

import (
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// NewIndexEvaluator is NewEvaluator for a key or the predicate of an index of definition. Its functions run in a RestrictedMode.
func NewIndexEvaluator(environment *Environment, definition *catalog.Table, expression *plan.Expression) *Evaluator {
	v := NewEvaluator(environment, expression)
	if !expression.CallsUserFunctions && !expression.Root.ContainsKind(plan.ExprDomain) {
		return v
	}
	var mode *RestrictedMode
	v.execution.addCloser(func() { mode = nil })
	evaluate := v.evaluate
	v.evaluate = func() (value types.Datum, err error) {
		environment := v.execution.environment
		if mode == nil {
			if mode, err = environment.newIndexMode(definition, expression.FunctionOIDs); err != nil {
				return value, err
			}
		}
		err = environment.RunRestricted(mode, func() (err error) {
			value, err = evaluate()
			return err
		})
		return value, err
	}
	return v
}

// addIndexEvaluator leaves the check of EXECUTE to authorizeIndexFunctions, because the removal of an entry needs no privilege.
func (w *tableWriter) addIndexEvaluator(text string) *Evaluator {
	evaluator := NewIndexEvaluator(w.queue.environment, w.target.Table, w.target.IndexExpressions[text])
	evaluator.execution.skipsExecuteCheck = true
	w.evaluators = append(w.evaluators, evaluator)
	return evaluator
}

// authorizeIndexFunctions requires EXECUTE on the functions that compute the new entries of row. oldRow is nil for a new row.
func (w *tableWriter) authorizeIndexFunctions(oldRow, row []types.Datum) error {
	if !w.target.CallsUserFunctions {
		return nil
	}
	for _, encoder := range w.rows.ListEncoders() {
		if oldRow != nil && encoder.IsUnaffected(oldRow, row) {
			continue
		}
		if err := w.authorizeIndexExpression(encoder.Index.Predicate); err != nil {
			return err
		}
		for _, key := range encoder.Index.Keys {
			denial := w.authorizeIndexExpression(key.Expression)
			if denial == nil {
				continue
			}
			if isIndexed, err := encoder.IsIndexed(row); err != nil {
				return err
			} else if isIndexed {
				return denial
			}
		}
	}
	return nil
}

func (w *tableWriter) authorizeIndexExpression(text string) error {
	if text == "" {
		return nil
	}
	for _, oid := range w.target.IndexExpressions[text].FunctionOIDs {
		if err := w.environment.checkExecute(w.environment.Access.RoleOID, oid); err != nil {
			return err
		}
	}
	return nil
}
