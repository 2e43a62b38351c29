package table

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// WriterOptions configures a Writer.
type WriterOptions struct {
	Reporter
	// Compile is required if an index has an expression or a predicate.
	Compile Compiler
	// CompileHint is required to update or delete the rows of such an index.
	CompileHint HintCompiler
	// ListInputPositions, if set, returns the columns that such an expression reads. Otherwise it may read all.
	ListInputPositions func(text string) []int
	// IsBuildingIndexes reports a duplicate key as CREATE INDEX does, rather than as INSERT does.
	IsBuildingIndexes bool
}

// Writer writes rows with their index entries, and enforces uniqueness as conditions of the transaction, without
// reading. It checks no other constraint, and it is not safe for concurrent use.
type Writer struct {
	// FollowingRows, if set, are the rows that the statement probably changes after that of the next UpdateRow or DeleteRow.
	FollowingRows StoredRows
	// LocksReads is kv.Locks.LocksReads for that call.
	LocksReads bool

	options WriterOptions // Immutable, because a pending condition's error reads it after the writer is reused.
	viewer  Viewer
	meter   *admission.Meter
	primary *IndexEncoder
	indexes []*IndexEncoder // The secondary indexes that have entries.
	// evaluatedIndexes have no entries, but expressions whose errors reject a row.
	evaluatedIndexes []*IndexEncoder

	rowKey, rowValue, oldEntryKey, newEntryKey []byte
	oldTerms, newTerms                         termSet
}

// NewWriter returns a writer of options.Table.
func NewWriter(options WriterOptions) (*Writer, error) {
	definition := options.Table
	primary, err := NewIndexEncoder(definition, definition.Primary, options.Compile)
	if err != nil {
		return nil, err
	}
	if options.ListInputPositions == nil {
		options.ListInputPositions = func(string) []int {
			positions := make([]int, len(definition.Columns))
			for position := range positions {
				positions[position] = position
			}
			return positions
		}
	}
	primary.setInputPositions(options.ListInputPositions)
	writer := &Writer{options: options, viewer: options.Viewer, primary: primary}
	for _, index := range definition.Indexes {
		if !index.IsStored() && !index.HasExpressions() {
			continue
		}
		encoder, err := NewIndexEncoder(definition, index, options.Compile)
		if err != nil {
			return nil, err
		}
		encoder.setInputPositions(options.ListInputPositions)
		if index.IsStored() {
			if encoder.finder, err = newEntryFinder(definition, index, options.CompileHint); err != nil {
				return nil, err
			}
			writer.indexes = append(writer.indexes, encoder)
		} else {
			writer.evaluatedIndexes = append(writer.evaluatedIndexes, encoder)
		}
	}
	return writer, nil
}

// SetSession replaces the recipient of the errors of later writes, and the meter, which inverted indexes require.
func (w *Writer) SetSession(viewer Viewer, meter *admission.Meter) {
	for _, encoder := range w.indexes {
		if finder := encoder.finder; finder != nil {
			finder.discardScan(w.meter)
			finder.prefetched.discard(w.meter)
			finder.hasScanned, finder.foundKeys, finder.foundList, finder.usage = false, nil, nil, prefetchUsage{}
		}
	}
	w.viewer, w.meter, w.FollowingRows = viewer, meter, nil
}

// GetEncoder returns the encoder of one of the table's stored indexes.
func (w *Writer) GetEncoder(index *catalog.Index) *IndexEncoder {
	for _, encoder := range w.indexes {
		if encoder.Index.ID == index.ID {
			return encoder
		}
	}
	return w.primary
}

// InsertRow writes a new row and returns its key, which is valid until the writer's next use. The transaction must
// have read the row's key in each of verifiedIndexes and found it absent. A concurrent insertion into one of those is
// then a conflict rather than a unique violation.
func (w *Writer) InsertRow(ctx context.Context, txn kv.Writer, row []types.Datum, verifiedIndexes ...*catalog.Index) (rowKey []byte, err error) {
	if err := w.EvaluateIndexExpressions(row); err != nil {
		return nil, err
	}
	definition := w.options.Table
	if !definition.HasPrimaryKey() {
		w.rowKey = rowIDs.appendRowID(keys.AppendIndexID(w.rowKey[:0], definition.Primary.ID))
	} else if w.rowKey, err = w.primary.encodeEntryKey(w.rowKey, nil, row); err != nil {
		return nil, err
	}
	w.rowValue = AppendRow(w.rowValue[:0], definition, row)
	if err := w.insertEntry(ctx, txn, w.primary, w.rowKey, w.rowValue, verifiedIndexes...); err != nil {
		return nil, err
	}
	for _, encoder := range w.indexes {
		if err := w.InsertIndexEntry(ctx, txn, encoder, w.rowKey, row, verifiedIndexes...); err != nil {
			return nil, err
		}
	}
	return w.rowKey, nil
}

// EvaluateIndexExpressions returns the error, if any, that an index without entries raises for row.
func (w *Writer) EvaluateIndexExpressions(row []types.Datum) error {
	for _, encoder := range w.evaluatedIndexes {
		if _, _, err := encoder.GetKeyValues(row); err != nil {
			return err
		}
	}
	return nil
}

// InsertIndexEntry writes the entry of an existing row in one secondary index, as a backfill does.
func (w *Writer) InsertIndexEntry(ctx context.Context, txn kv.Writer, encoder *IndexEncoder, rowKey []byte, row []types.Datum, verifiedIndexes ...*catalog.Index) (err error) {
	if encoder.invertedColumns != nil {
		return w.replacePostings(txn, encoder, nil, rowKey, nil, row)
	}
	if w.newEntryKey, err = encoder.encodeEntryKey(w.newEntryKey, rowKey, row); len(w.newEntryKey) == 0 {
		return err
	}
	if encoder.Index.EntryListID != 0 {
		if err := encoder.replaceEntryList(txn, nil, rowKey, string(w.newEntryKey)); err != nil {
			return err
		}
	}
	return w.insertEntry(ctx, txn, encoder, w.newEntryKey, rowKey, verifiedIndexes...)
}

// insertEntry writes the entry of the row that encoder encoded last.
func (w *Writer) insertEntry(ctx context.Context, txn kv.Writer, encoder *IndexEncoder, key, value []byte, verifiedIndexes ...*catalog.Index) error {
	index, viewer := encoder.Index, w.viewer
	if len(index.Keys) == 0 || !IsCompleteKey(index, encoder.values) || slices.Contains(verifiedIndexes, index) {
		return txn.Create(key, value)
	}
	// The error may be made after the caller has reused the row. A single value is copied into the closure, which
	// saves an allocation.
	if len(encoder.values) == 1 {
		keyValue := encoder.values[0]
		return txn.Insert(ctx, key, value, func() error { return w.newDuplicateError(viewer, index, keyValue) })
	}
	keyValues := slices.Clone(encoder.values)
	return txn.Insert(ctx, key, value, func() error { return w.newDuplicateError(viewer, index, keyValues...) })
}

func (w *Writer) newDuplicateError(viewer Viewer, index *catalog.Index, values ...types.Datum) error {
	reporter := w.options.Reporter
	reporter.Viewer = viewer
	if w.options.IsBuildingIndexes {
		return reporter.NewIndexBuildViolation(index, values)
	}
	return reporter.NewUniqueViolation(index, values)
}

// UpdateRow replaces oldRow, which the transaction has read at rowKey, and rewrites only the index entries that
// change. It returns the row's new key, which is valid until the writer's next use.
func (w *Writer) UpdateRow(ctx context.Context, txn kv.Rows, rowKey []byte, oldRow, newRow []types.Datum) (newRowKey []byte, err error) {
	for _, encoder := range w.evaluatedIndexes {
		if encoder.IsUnaffected(oldRow, newRow) {
			continue
		}
		if _, _, err := encoder.GetKeyValues(newRow); err != nil {
			return nil, err
		}
	}
	newRowKey = rowKey
	if !w.primary.IsUnaffected(oldRow, newRow) {
		if w.rowKey, err = w.primary.encodeEntryKey(w.rowKey, nil, newRow); err != nil {
			return nil, err
		}
		newRowKey = w.rowKey
	}
	w.rowValue = AppendRow(w.rowValue[:0], w.options.Table, newRow)
	isMoved := !bytes.Equal(rowKey, newRowKey)
	for _, encoder := range w.indexes {
		if encoder.finder != nil && (isMoved || !encoder.IsUnaffected(oldRow, newRow)) {
			if err := w.findStoredEntries(ctx, txn, encoder, rowKey, oldRow); err != nil {
				return nil, err
			}
		}
	}
	if !isMoved {
		err = txn.Put(rowKey, w.rowValue)
	} else if err = txn.Delete(rowKey); err == nil {
		err = w.insertEntry(ctx, txn, w.primary, newRowKey, w.rowValue)
	}
	for _, encoder := range w.indexes {
		if err == nil && (isMoved || !encoder.IsUnaffected(oldRow, newRow)) {
			err = w.updateIndexEntry(ctx, txn, encoder, rowKey, newRowKey, oldRow, newRow)
		}
	}
	return newRowKey, err
}

func (w *Writer) updateIndexEntry(ctx context.Context, txn kv.Writer, encoder *IndexEncoder, oldRowKey, newRowKey []byte, oldRow, newRow []types.Datum) (err error) {
	if encoder.finder != nil {
		return w.replaceStoredEntries(ctx, txn, encoder, oldRowKey, newRowKey, newRow)
	} else if encoder.invertedColumns != nil {
		return w.replacePostings(txn, encoder, oldRowKey, newRowKey, oldRow, newRow)
	}
	if w.oldEntryKey, err = encoder.encodeEntryKey(w.oldEntryKey, oldRowKey, oldRow); err != nil {
		return err
	}
	return w.replaceEntry(ctx, txn, encoder, oldRowKey, newRowKey, newRow)
}

// replaceEntry changes the entry at w.oldEntryKey, which is empty if there is none, to that of newRow.
func (w *Writer) replaceEntry(ctx context.Context, txn kv.Writer, encoder *IndexEncoder, oldRowKey, newRowKey []byte, newRow []types.Datum) (err error) {
	if w.newEntryKey, err = encoder.encodeEntryKey(w.newEntryKey, newRowKey, newRow); err != nil {
		return err
	}
	if bytes.Equal(w.oldEntryKey, w.newEntryKey) {
		if len(w.newEntryKey) == 0 || bytes.Equal(oldRowKey, newRowKey) {
			return nil
		}
		return txn.Put(w.newEntryKey, newRowKey)
	}
	if len(w.oldEntryKey) > 0 {
		err = txn.Delete(w.oldEntryKey)
	}
	if err != nil || len(w.newEntryKey) == 0 {
		return err
	}
	return w.insertEntry(ctx, txn, encoder, w.newEntryKey, newRowKey)
}

// DeleteRow deletes row, which the transaction has read at rowKey.
func (w *Writer) DeleteRow(ctx context.Context, txn kv.Rows, rowKey []byte, row []types.Datum) (err error) {
	for _, encoder := range w.indexes {
		if encoder.finder != nil {
			if err = w.findStoredEntries(ctx, txn, encoder, rowKey, row); err == nil {
				err = w.replaceStoredEntries(ctx, txn, encoder, rowKey, nil, nil)
			}
		} else if encoder.invertedColumns != nil {
			err = w.replacePostings(txn, encoder, rowKey, nil, row, nil)
		} else if w.oldEntryKey, err = encoder.encodeEntryKey(w.oldEntryKey, rowKey, row); len(w.oldEntryKey) > 0 {
			err = txn.Delete(w.oldEntryKey)
		}
		if err != nil {
			return err
		}
	}
	return txn.Delete(rowKey)
}
