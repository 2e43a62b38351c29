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
			key, err := decoder.takeRow(meter, &result, row)
			if err == nil {
				err = visit(key, row)
			}
			if err != nil {
				return err
			}
		}
		if !reads[0].Advance(result) {
			return nil
		}
	}
}

// ScanPage is Scan for one read of at most rowLimit rows in span, until visit returns false. It returns the rest of span.
func ScanPage(ctx context.Context, txn kv.Rows, meter *admission.Meter, definition *catalog.Table, positions []int, span keys.Span, rowLimit int,
	visit func(rowKey []byte, row []types.Datum) (shouldContinue bool, _ error)) (rest keys.Span, _ error) {
	decoder, selection := selectColumns(definition, positions)
	results, err := txn.Read(ctx, []kv.Read{{Start: span.Start, End: span.End, Limit: rowLimit, Selection: selection}}, kv.ReadOptions{})
	if err != nil {
		return span, err
	}
	result, row := results[0], make([]types.Datum, len(definition.Columns))
	for result.GetRowCount() > 0 {
		key, err := decoder.takeRow(meter, &result, row)
		if err != nil {
			return span, err
		} else if shouldContinue, err := visit(key, row); err != nil || !shouldContinue {
			return keys.Span{Start: keys.MakePrefixEnd(key), End: span.End}, err
		}
	}
	if result.Resume == nil {
		return keys.Span{Start: span.End, End: span.End}, nil
	}
	return keys.Span{Start: result.Resume, End: span.End}, nil
}

// takeRow moves the first row of result to row.
func (d *Decoder) takeRow(meter *admission.Meter, result *kv.Result, row []types.Datum) (rowKey []byte, _ error) {
	key, value := result.TakeKeyedRow()
	if err := meter.Step(1 + len(d.columns)); err != nil {
		return nil, err
	}
	return key, d.Decode(value, row)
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
