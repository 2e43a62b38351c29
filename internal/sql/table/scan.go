package table

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Scan calls visit for each row of a table, in key order, without showing it its own writes. The slice row is reused
// between calls. Unless positions is nil, only the columns at those positions are set.
func Scan(ctx context.Context, txn kv.Rows, meter *admission.Meter, definition *catalog.Table, positions []int,
	visit func(rowKey []byte, row []types.Datum) error) error {
	decoder, selection := selectColumns(definition, positions)
	row := make([]types.Datum, len(definition.Columns))
	span := keys.MakeIndexSpan(definition.Primary.ID)
	reads, options := []kv.Read{{Start: span.Start, End: span.End, Selection: selection}}, kv.ReadOptions{Before: txn.Savepoint()}
	for {
		results, err := txn.Read(ctx, reads, options)
		if err != nil {
			return err
		}
		result := results[0]
		for result.GetRowCount() > 0 {
			key, value := result.TakeKeyedRow()
			if err := meter.Step(1 + len(decoder.columns)); err != nil {
				return err
			}
			if err := decoder.Decode(value, row); err != nil {
				return err
			}
			if err := visit(key, row); err != nil {
				return err
			}
		}
		if !reads[0].Advance(result) {
			return nil
		}
	}
}

func selectColumns(definition *catalog.Table, positions []int) (*Decoder, *kv.Selection) {
	if positions == nil {
		return NewRowDecoder(definition), nil
	}
	slots, projection := slices.Repeat([]int{-1}, len(definition.Columns)), fields.Projection{HasKey: true}
	for position, column := range definition.Columns {
		if slices.Contains(positions, position) {
			slots[position], projection.FieldIDs = position, append(projection.FieldIDs, uint64(column.ID))
		}
	}
	return NewDecoder(definition, slots), &kv.Selection{Program: fields.AppendProgram(nil, nil, projection), IsPacked: true}
}
