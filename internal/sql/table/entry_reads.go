package table

import (
	"context"
	"iter"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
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
	// scanned is the last span of entry lists that was read, in which a key without a value is absent.
	scanned keys.Span
}

func (p *prefetchedValues) contains(key string) bool {
	_, isRead := p.values[key]
	return isRead || p.scanned.Start != nil && p.scanned.Contains([]byte(key))
}

func (p *prefetchedValues) add(meter *admission.Meter, key string, value []byte) error {
	const keyOverhead = 64
	size := keyOverhead + len(key) + len(value)
	err := meter.Grow(size)
	if err == nil {
		p.values[key], p.chargedSize = value, p.chargedSize+size
	}
	return err
}

func (p *prefetchedValues) discard(meter *admission.Meter) {
	if p.chargedSize > 0 {
		meter.Shrink(p.chargedSize)
	}
	*p = prefetchedValues{}
}

// readEntryValues returns the value of each of entryKeys, or nil if it is absent.
func (w *Writer) readEntryValues(ctx context.Context, txn kv.Rows, e *IndexEncoder, entryKeys ...string) ([][]byte, error) {
	prefetched := &e.finder.prefetched
	if slices.ContainsFunc(entryKeys, func(key string) bool { return !prefetched.contains(key) }) {
		if err := w.prefetchEntryValues(ctx, txn, e, entryKeys); err != nil {
			return nil, err
		}
	}
	values := make([][]byte, len(entryKeys))
	for i, key := range entryKeys {
		if !prefetched.contains(key) || txn.IsWrittenSince([]byte(key), prefetched.readAt) {
			return readValues(ctx, txn, entryKeys)
		}
		values[i] = prefetched.values[key]
	}
	return values, nil
}

// prefetchEntryValues reads entryKeys with the keys that e will need for w.FollowingRows. Without those, a long statement reads the
// next entry lists in key order. That locks some of other rows, so a short statement prefetches nothing.
func (w *Writer) prefetchEntryValues(ctx context.Context, txn kv.Rows, e *IndexEncoder, entryKeys []string) error {
	const minMissCount = 256
	followingKeys, err := w.listFollowingKeys(e)
	if err != nil {
		return err
	} else if len(followingKeys) == 0 {
		if e.finder.missCount++; e.finder.missCount < minMissCount || e.Index.EntryListID == 0 {
			return nil
		}
		return e.finder.prefetched.scanFrom(ctx, txn, w.meter, []byte(entryKeys[0]))
	}
	prefetched, readKeys := &e.finder.prefetched, slices.Concat(entryKeys, followingKeys)
	prefetched.discard(w.meter)
	prefetched.values, prefetched.readAt = make(map[string][]byte, len(readKeys)), txn.Savepoint()
	values, err := readValues(ctx, txn, readKeys)
	for i := 0; i < len(values) && err == nil; i++ {
		err = prefetched.add(w.meter, readKeys[i], values[i])
	}
	return err
}

func (w *Writer) listFollowingKeys(e *IndexEncoder) (entryKeys []string, err error) {
	const maxKeyCount = 8192
	if w.FollowingRows == nil {
		return nil, nil
	}
	decoder, row := NewRowDecoder(w.options.Table), make([]types.Datum, len(w.options.Table.Columns))
	for rowKey, value := range w.FollowingRows {
		if len(entryKeys) >= maxKeyCount {
			break
		} else if e.Index.EntryListID != 0 {
			entryKeys = append(entryKeys, string(e.makeEntryListKey(rowKey)))
			continue
		} else if err := decoder.Decode(value, row); err != nil {
			return nil, err
		}
		hintedKeys, _, err := w.listHintedKeys(e.finder.hints, rowKey, row)
		if err != nil {
			return nil, err
		}
		entryKeys = append(entryKeys, hintedKeys...)
	}
	return entryKeys, nil
}

// scanFrom adds the entry lists from start on. It keeps earlier ones, because rows can come in any order.
func (p *prefetchedValues) scanFrom(ctx context.Context, txn kv.Rows, meter *admission.Meter, start []byte) error {
	const listCount, maxKeptSize = 64, 8 << 20
	if p.values == nil || p.chargedSize > maxKeptSize {
		p.discard(meter)
		p.values, p.readAt = map[string][]byte{}, txn.Savepoint()
	}
	read := kv.Read{Start: start, End: keys.MakeIndexEnd(start), Limit: listCount}
	results, err := txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
	if err != nil || len(results[0].Pairs) == 0 && read.Advance(results[0]) {
		return err
	}
	p.scanned = keys.Span{}
	end := read.End
	for _, pair := range results[0].Pairs {
		if err := p.add(meter, string(pair.Key), slices.Clone(pair.Value)); err != nil {
			return err
		}
		end = slices.Concat(pair.Key, []byte{0})
	}
	p.scanned = keys.Span{Start: start, End: end}
	return nil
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
