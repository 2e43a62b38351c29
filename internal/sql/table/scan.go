package table

import (
	"context"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Scan calls visit for each row of a table, in key order, without showing it its own writes. The slice row is reused
// between calls.
func Scan(ctx context.Context, txn kv.Txn, meter *admission.Meter, definition *catalog.Table, visit func(rowKey []byte, row []types.Datum) error) error {
	decoder, row := NewRowDecoder(definition), make([]types.Datum, len(definition.Columns))
	span := keys.MakeIndexSpan(definition.Primary.ID)
	reads, options := []kv.Read{{Start: span.Start, End: span.End}}, kv.ReadOptions{Before: txn.Savepoint()}
	for {
		results, err := txn.Read(ctx, reads, options)
		if err != nil {
			return err
		}
		result := results[0]
		for _, pair := range result.Pairs {
			if err := meter.Step(len(row)); err != nil {
				return err
			}
			if err := decoder.Decode(pair.Value, row); err != nil {
				return err
			}
			if err := visit(pair.Key, row); err != nil {
				return err
			}
		}
		if !reads[0].Advance(result) {
			return nil
		}
	}
}
