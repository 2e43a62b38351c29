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

// prefetchUsage decides when a statement scans entry lists.
type prefetchUsage struct {
	rowCount, missCount, scanCount int
	lastMissedKey                  string
}

// recordMiss follows a row whose key has not been prefetched. A scan reads the lists of other rows, which makes their writers
// wait if locksReads is set. So scans start only once single reads threaten the budget, and end if few rows use them.
func (u *prefetchUsage) recordMiss(key string, locksReads bool) (isDescending, shouldScan bool) {
	const minMissCount, minLockingMissCount, maxUnusedScanCount = 256, 2048, 128
	u.missCount++
	isDescending, u.lastMissedKey = key < u.lastMissedKey, key
	shouldScan = (u.missCount >= minLockingMissCount || u.missCount >= minMissCount && !locksReads) &&
		u.scanCount < maxUnusedScanCount+(u.rowCount-u.missCount)/2
	if shouldScan {
		u.scanCount++
	}
	return isDescending, shouldScan
}

// readEntryValues returns the value of each of entryKeys, or nil if it is absent.
func (w *Writer) readEntryValues(ctx context.Context, txn kv.Rows, e *IndexEncoder, entryKeys ...string) ([][]byte, error) {
	prefetched := &e.finder.prefetched
	e.finder.usage.rowCount++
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
// neighboring entry lists.
func (w *Writer) prefetchEntryValues(ctx context.Context, txn kv.Rows, e *IndexEncoder, entryKeys []string) error {
	followingKeys, err := w.listFollowingKeys(e)
	if err != nil {
		return err
	} else if len(followingKeys) == 0 {
		isDescending, shouldScan := e.finder.usage.recordMiss(entryKeys[0], w.LocksReads)
		if !shouldScan || e.Index.EntryListID == 0 {
			return nil
		}
		return e.finder.prefetched.scanFrom(ctx, txn, w.meter, []byte(entryKeys[0]), isDescending)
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

// scanFrom adds the entry lists from key on, in the given direction. It keeps earlier ones, because rows can come in any order.
func (p *prefetchedValues) scanFrom(ctx context.Context, txn kv.Rows, meter *admission.Meter, key []byte, isDescending bool) error {
	const listCount, maxKeptSize = 64, 8 << 20
	if p.values == nil || p.chargedSize > maxKeptSize {
		p.discard(meter)
		p.values, p.readAt = map[string][]byte{}, txn.Savepoint()
	}
	span := keys.MakeEnclosingIndexSpan(key)
	if isDescending {
		span.End = slices.Concat(key, []byte{0})
	} else {
		span.Start = key
	}
	results, err := txn.Read(ctx, []kv.Read{{Start: span.Start, End: span.End, Limit: listCount, Reverse: isDescending}}, kv.ReadOptions{})
	if err != nil || len(results[0].Pairs) == 0 && results[0].Resume != nil {
		return err
	}
	for _, pair := range results[0].Pairs {
		if err := p.add(meter, string(pair.Key), slices.Clone(pair.Value)); err != nil {
			return err
		} else if isDescending {
			span.Start = slices.Clone(pair.Key)
		} else {
			span.End = slices.Concat(pair.Key, []byte{0})
		}
	}
	p.scanned = span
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
