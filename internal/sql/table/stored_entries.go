package table

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A user-defined function can give another result than when a row was written, whatever volatility it declares. So the keys of
// a row's entries come from its entry list. In an index without those, an old key that the function computes is only a hint.
// The entries under such keys are read, and the index is scanned unless they point to the row.

// ErrNoHint is the error of a hint expression that has no usable value.
var ErrNoHint = errors.New("the key of the old row is unknown")

// HintCompiler returns the evaluator of an expression of index for old rows, which has no effect and may return ErrNoHint.
// It does so in place of a false predicate or an inverted index's key that can depend on the session.
// isReliable is set if a row always gives the same value.
type HintCompiler func(index *catalog.Index, text string) (hint Expression, isReliable bool)

// entryFinder finds the stored entries of rows in one index.
type entryFinder struct {
	// hints computes the probable keys. With reliable keys it has no predicate, because one read then decides.
	hints           *IndexEncoder
	hasReliableKeys bool
	hasScanned      bool
	// keysByRow is nil, or maps row keys to all their entries as of scannedAt. It saves the later scans of a statement.
	keysByRow   map[string][]string
	scannedAt   kv.Savepoint
	chargedSize int
	// foundKeys is the result of the last Writer.findStoredEntries.
	foundKeys []string
	// foundList is the entry list that they come from, or nil.
	foundList  []byte
	prefetched prefetchedValues
	usage      prefetchUsage
}

// newEntryFinder returns nil if every expression of index is reliable.
func newEntryFinder(definition *catalog.Table, index *catalog.Index, compile HintCompiler) (*entryFinder, error) {
	if index.EntryListID != 0 {
		return &entryFinder{}, nil
	}
	if compile == nil || !index.HasExpressions() {
		return nil, nil
	}
	var unreliableTexts []string
	hints, err := NewIndexEncoder(definition, index, func(text string) (Expression, error) {
		hint, isReliable := compile(index, text)
		if !isReliable {
			unreliableTexts = append(unreliableTexts, text)
		}
		return hint, nil
	})
	if err != nil || unreliableTexts == nil {
		return nil, err
	}
	finder := &entryFinder{hints: hints, hasReliableKeys: true}
	for _, key := range index.Keys {
		finder.hasReliableKeys = finder.hasReliableKeys && !slices.Contains(unreliableTexts, key.Expression)
	}
	if finder.hasReliableKeys {
		hints.predicate = nil
	}
	return finder, nil
}

func (f *entryFinder) discardScan(meter *admission.Meter) {
	if f.chargedSize > 0 {
		meter.Shrink(f.chargedSize)
	}
	f.keysByRow, f.chargedSize = nil, 0
}

// HasReliableKeys reports whether the key of an old row can be computed again. e must belong to a Writer.
func (e *IndexEncoder) HasReliableKeys() bool { return e.finder == nil }

// findStoredEntries sets e.finder.foundKeys to the keys of the entries of row. It precedes the write of the row.
func (w *Writer) findStoredEntries(ctx context.Context, txn kv.Rows, e *IndexEncoder, rowKey []byte, row []types.Datum) (err error) {
	f := e.finder
	if e.Index.EntryListID != 0 {
		f.foundKeys, err = w.readEntryList(ctx, txn, e, rowKey)
		return err
	}
	if f.keysByRow != nil && !txn.IsWrittenSince(rowKey, f.scannedAt) {
		f.foundKeys = f.keysByRow[string(rowKey)]
		return nil
	}
	hintedKeys, hasHint, err := w.listHintedKeys(f.hints, rowKey, row)
	if err != nil {
		return err
	}
	values, err := w.readEntryValues(ctx, txn, e, hintedKeys...)
	if err != nil {
		return err
	}
	f.foundKeys = nil
	for i, value := range values {
		if bytes.Equal(value, rowKey) {
			f.foundKeys = append(f.foundKeys, hintedKeys[i])
		}
	}
	// A row for which a reliable key fails has no entry.
	if f.hasReliableKeys || hasHint && len(f.foundKeys) == len(hintedKeys) {
		return nil
	}
	return f.scanIndex(ctx, txn, w.meter, rowKey)
}

func (w *Writer) listHintedKeys(hints *IndexEncoder, rowKey []byte, row []types.Datum) (hintedKeys []string, hasHint bool, err error) {
	hintedKeys, err = w.computeKeys(hints, rowKey, row)
	if errors.Is(err, ErrNoHint) || sqlstate.HasCode(err, sqlstate.ProgramLimitExceeded) {
		return nil, false, nil
	}
	return hintedKeys, true, err
}

func (w *Writer) computeKeys(hints *IndexEncoder, rowKey []byte, row []types.Datum) (hintedKeys []string, err error) {
	if hints.invertedColumns == nil {
		if w.oldEntryKey, err = hints.encodeEntryKey(w.oldEntryKey, rowKey, row); len(w.oldEntryKey) == 0 {
			return nil, err
		}
		return []string{string(w.oldEntryKey)}, nil
	}
	values, _, err := hints.GetKeyValues(row)
	if err != nil {
		return nil, err
	}
	defer w.oldTerms.release(w.meter)
	if err := w.oldTerms.collect(w.meter, hints, values); err != nil {
		return nil, err
	}
	for _, prefix := range w.oldTerms.prefixes {
		hintedKeys = append(hintedKeys, prefix+string(rowKey[hints.rowKeyOffset:]))
	}
	return hintedKeys, nil
}

// scanIndex sets foundKeys to the entries that point to rowKey. From the second scan on, it keeps all entries if they fit in memory.
func (f *entryFinder) scanIndex(ctx context.Context, txn kv.Rows, meter *admission.Meter, rowKey []byte) error {
	const maxKeptSize, entryOverhead = 256 << 20, 96
	f.discardScan(meter)
	var keysByRow map[string][]string
	if f.hasScanned {
		keysByRow = map[string][]string{}
	}
	f.foundKeys, f.hasScanned, f.scannedAt = nil, true, txn.Savepoint()
	span := keys.MakeIndexSpan(f.hints.Index.ID)
	reads := []kv.Read{{Start: span.Start, End: span.End}}
	for hasMore := true; hasMore; {
		results, err := txn.Read(ctx, reads, kv.ReadOptions{})
		if err != nil {
			return err
		}
		for _, pair := range results[0].Pairs {
			if err := meter.Step(1); err != nil {
				return err
			}
			if bytes.Equal(pair.Value, rowKey) {
				f.foundKeys = append(f.foundKeys, string(pair.Key))
			}
			switch size := entryOverhead + len(pair.Key) + len(pair.Value); {
			case keysByRow == nil:
			case f.chargedSize+size > maxKeptSize || meter.Grow(size) != nil:
				keysByRow = nil
				f.discardScan(meter)
			default:
				f.chargedSize += size
				keysByRow[string(pair.Value)] = append(keysByRow[string(pair.Value)], string(pair.Key))
			}
		}
		hasMore = reads[0].Advance(results[0])
	}
	f.keysByRow = keysByRow
	return nil
}

// replaceStoredEntries changes the entries that findStoredEntries has found for oldRowKey to those of newRow, which may be nil.
func (w *Writer) replaceStoredEntries(ctx context.Context, txn kv.Writer, e *IndexEncoder, oldRowKey, newRowKey []byte, newRow []types.Datum) error {
	if e.invertedColumns != nil && newRow != nil {
		newValues, err := e.getIndexedValues(newRow)
		if err != nil {
			return err
		}
		defer w.oldTerms.release(w.meter)
		for _, key := range e.finder.foundKeys {
			if err := w.oldTerms.addPrefix(w.meter, []byte(key[:len(key)-len(oldRowKey)+e.rowKeyOffset])); err != nil {
				return err
			}
		}
		return w.replaceTerms(txn, e, oldRowKey, newRowKey, newValues)
	}
	// An index that is not inverted has one entry for a row, unless it is corrupt.
	w.oldEntryKey = w.oldEntryKey[:0]
	for i, key := range e.finder.foundKeys {
		if i == 0 && newRow != nil {
			w.oldEntryKey = append(w.oldEntryKey, key...)
		} else if err := txn.Delete([]byte(key)); err != nil {
			return err
		}
	}
	if newRow == nil {
		return e.replaceEntryList(txn, oldRowKey, nil)
	}
	if err := w.replaceEntry(ctx, txn, e, oldRowKey, newRowKey, newRow); err != nil {
		return err
	}
	return e.replaceEntryList(txn, oldRowKey, newRowKey, string(w.newEntryKey))
}
