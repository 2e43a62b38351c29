package table

import (
	"context"
	"iter"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/types"
)

// StoredRows yields the keys and the encoded values of rows.
type StoredRows = iter.Seq2[[]byte, []byte]

// prefetchedValues holds the values, or nil, that entry lists or hinted entries had at readAt.
type prefetchedValues struct {
	values      map[string][]byte
	readAt      kv.Savepoint
	chargedSize int
}

func (p *prefetchedValues) discard(meter *admission.Meter) {
	if p.chargedSize > 0 {
		meter.Shrink(p.chargedSize)
	}
	*p = prefetchedValues{}
}

// readEntryValues returns the value of each of entryKeys, or nil if it is absent. The first row of a batch also reads the keys that
// e will need for w.FollowingRows.
func (w *Writer) readEntryValues(ctx context.Context, txn kv.Rows, e *IndexEncoder, entryKeys ...string) ([][]byte, error) {
	prefetched := &e.finder.prefetched
	if w.FollowingRows != nil && slices.ContainsFunc(entryKeys, func(key string) bool { _, isRead := prefetched.values[key]; return !isRead }) {
		if err := w.prefetchEntryValues(ctx, txn, e, slices.Clone(entryKeys)); err != nil {
			return nil, err
		}
	}
	values := make([][]byte, len(entryKeys))
	for i, key := range entryKeys {
		var isRead bool
		if values[i], isRead = prefetched.values[key]; !isRead || txn.IsWrittenSince([]byte(key), prefetched.readAt) {
			return readValues(ctx, txn, entryKeys)
		}
	}
	return values, nil
}

func (w *Writer) prefetchEntryValues(ctx context.Context, txn kv.Rows, e *IndexEncoder, entryKeys []string) error {
	const maxKeyCount, keyOverhead = 8192, 64
	decoder, row := NewRowDecoder(w.options.Table), make([]types.Datum, len(w.options.Table.Columns))
	for rowKey, value := range w.FollowingRows {
		if len(entryKeys) >= maxKeyCount {
			break
		} else if e.Index.EntryListID != 0 {
			entryKeys = append(entryKeys, string(e.makeEntryListKey(rowKey)))
			continue
		} else if err := decoder.Decode(value, row); err != nil {
			return err
		}
		hintedKeys, _, err := w.listHintedKeys(e.finder.hints, rowKey, row)
		if err != nil {
			return err
		}
		entryKeys = append(entryKeys, hintedKeys...)
	}
	prefetched := &e.finder.prefetched
	prefetched.discard(w.meter)
	prefetched.values, prefetched.readAt = make(map[string][]byte, len(entryKeys)), txn.Savepoint()
	values, err := readValues(ctx, txn, entryKeys)
	for i := 0; i < len(values) && err == nil; i++ {
		size := keyOverhead + len(entryKeys[i]) + len(values[i])
		if err = w.meter.Grow(size); err == nil {
			prefetched.values[entryKeys[i]], prefetched.chargedSize = values[i], prefetched.chargedSize+size
		}
	}
	return err
}

// readValues returns a copy of the value of each of entryKeys, or nil if it is absent.
func readValues(ctx context.Context, txn kv.Rows, entryKeys []string) (values [][]byte, err error) {
	const maxReadCount = 512
	for batch := range slices.Chunk(entryKeys, maxReadCount) {
		reads := make([]kv.Read, len(batch))
		for i, key := range batch {
			reads[i].Start = []byte(key)
		}
		results, err := txn.Read(ctx, reads, kv.ReadOptions{})
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			var value []byte
			if len(result.Pairs) > 0 {
				value = slices.Clone(result.Pairs[0].Value)
			}
			values = append(values, value)
		}
	}
	return values, nil
}
