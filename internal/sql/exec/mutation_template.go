package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/types"
)

// findTemplatePosition returns the one of defaultPositions that takes a sequence value, if the keys of a row follow from the other
// columns without an expression, and otherwise -1.
func (w *tableWriter) findTemplatePosition(defaultPositions []int) int {
	target := w.target
	isSequence := func(position int) bool {
		return target.Defaults[position] != nil && target.Defaults[position].Sequence != nil
	}
	index := slices.IndexFunc(defaultPositions, isSequence)
	if index < 0 || slices.ContainsFunc(defaultPositions[index+1:], isSequence) || !w.isIsolated || w.hasAfterRowTriggers || target.ObservesSequences ||
		w.rows == nil || !target.Table.HasPrimaryKey() || target.Table.Primary.ID >= keys.FirstTemporaryIndexID || len(target.IndexExpressions) > 0 ||
		slices.ContainsFunc(w.generated, func(generated *Evaluator) bool { return generated != nil }) {
		return -1
	}
	return defaultPositions[index]
}

// describeRow calls kv.Txn.DescribeRow for a row that lacks only the sequence value at position.
func (w *tableWriter) describeRow(row []types.Datum, position int) {
	environment := w.environment
	row[position] = types.NewInt(kv.SequencePlaceholder)
	environment.Txn.DescribeRow(environment.StatementContext, func(template kv.RowTemplate) error {
		_, err := w.rows.InsertRow(environment.StatementContext, template, row)
		for _, reference := range w.target.Outbound {
			w.values = appendValuesAt(w.values[:0], row, reference.ChildPositions)
			if err != nil || isExempt(reference, w.values) || environment.Deferred.isDeferred(reference.ForeignKey) {
				continue
			} else if w.parentKey, err = appendRequiredKey(environment, w.parentKey[:0], reference, w.values); err == nil {
				err = template.RequireKey(w.parentKey)
			}
		}
		return err
	})
}
