package exec

import (
	"math"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// maxOperandSize bounds a patch, which is then not worth a charge to the memory account.
const maxOperandSize = 4 << 10

// patchBuilder is a compiled plan.Patch.
type patchBuilder struct {
	*plan.Patch
	spans      spanBuilder
	operands   []evaluator // Parallels Changes.
	keyResults []evaluator // Parallels KeyResults.
	// tableRow receives the patched row.
	tableRow     []types.Datum
	reads        []kv.Read
	patch, value []byte
}

func (e *execution) newPatchBuilder(source *plan.Patch) *patchBuilder {
	b := &patchBuilder{Patch: source, spans: e.newSpanBuilder(source.Scan), tableRow: e.newScratch(len(source.Target.Table.Columns))}
	for _, change := range source.Changes {
		b.operands = append(b.operands, e.compile(change.Operand))
	}
	for _, result := range source.KeyResults {
		b.keyResults = append(b.keyResults, e.compile(result))
	}
	e.addCloser(b.spans.reset)
	return b
}

// HasPatch reports whether the plan can be a patch. MakePatch can still fail for the values of its operands.
func (c *Cursor) HasPatch() bool { return c.patchBuilder != nil }

// MakePatch returns the key and the patch for kv.Txn.CommitPatch that have the statement's effect, or nil. They are valid
// until Close. It does not start the cursor, which also reports any error that the operands raise.
func (c *Cursor) MakePatch() (key, patch []byte) {
	b := c.patchBuilder
	if b == nil {
		return nil, nil
	}
	var err error
	if b.reads, err = b.spans.appendReads(b.reads[:0]); err != nil || len(b.reads) != 1 {
		return nil, nil
	}
	b.patch = b.patch[:0]
	for index, change := range b.Changes {
		if operand, err := b.operands[index](); err != nil || !b.appendChange(change, operand) {
			return nil, nil
		}
	}
	return b.reads[0].Start, b.patch
}

func (b *patchBuilder) appendChange(change plan.ColumnChange, operand types.Datum) bool {
	column := &b.Target.Table.Columns[change.Position]
	switch {
	case operand.IsNull() && (column.NotNull || change.Sign != 0), operand.GetMemorySize() > maxOperandSize:
		return false
	case change.Sign == 0:
		b.value = types.AppendValue(b.value[:0], operand)
		b.patch = fields.AppendReplacement(b.patch, uint64(column.ID), b.value)
	case operand.GetInt() == math.MinInt64:
		return false
	default:
		b.patch = fields.AppendAddition(b.patch, uint64(column.ID), 8*int(column.Type.Length), change.Sign*operand.GetInt())
	}
	return true
}

// DecodePatchedRow returns the result row, valid until Close, for the value that kv.Txn.CommitPatch has returned.
func (c *Cursor) DecodePatchedRow(value []byte) ([]types.Datum, error) {
	b := c.patchBuilder
	if err := b.Target.Decoder.Decode(value, b.tableRow); err != nil {
		return nil, err
	}
	for index, position := range b.ResultPositions {
		c.row[index] = b.tableRow[position]
	}
	return c.row, nil
}

// MakeBlindResultRow returns the result row, valid until Close, of a blind update whose row exists.
func (c *Cursor) MakeBlindResultRow() (_ []types.Datum, err error) {
	for index, evaluate := range c.patchBuilder.keyResults {
		if c.row[index], err = evaluate(); err != nil {
			return nil, err
		}
	}
	return c.row, nil
}
