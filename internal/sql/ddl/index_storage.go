package ddl

import (
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// buildIndex gives a secondary index new storage, and writes and validates the entries of the existing rows.
func (t *tableEditor) buildIndex(index *catalog.Index) error {
	hasEntryLists, err := t.needsEntryLists(index)
	if err == nil {
		err = t.allocateIndexStorage(index, hasEntryLists)
	}
	if err == nil && !t.isNew {
		err = t.backfillIndex(index.OID)
	}
	if err != nil {
		return err
	}
	return t.validateKeys(index)
}

// backfillIndex saves the table and writes the entries of its new secondary index.
func (t *tableEditor) backfillIndex(oid catalog.OID) error {
	return t.writeRows(func(saved *catalog.Table, writer *table.Writer) error {
		encoder := writer.GetEncoder(saved.GetIndex(oid))
		return t.scanColumns(saved, encoder.ListColumnPositions(), func(rowKey []byte, row []types.Datum) error {
			return writer.InsertIndexEntry(t.StatementContext, t.Txn, encoder, rowKey, row)
		})
	})
}

// needsEntryLists reports whether index gets a catalog.Index.EntryListID.
func (t *tableEditor) needsEntryLists(index *catalog.Index) (bool, error) {
	if index.EntryListID != 0 || !t.host.IsVersionActive(clusterconfig.EntryListVersion) {
		return index.EntryListID != 0, nil
	}
	texts := []string{index.Predicate}
	for _, key := range index.Keys {
		texts = append(texts, key.Expression)
	}
	for _, text := range texts {
		if text == "" {
			continue
		}
		if expression, err := t.bindIndexText(t.getSaved(), text); err != nil || !exec.IsReliable(expression) {
			return true, err
		}
	}
	return false, nil
}

// allocateIndexStorage makes index empty and valid. The caller drops its old spans.
func (t *tableEditor) allocateIndexStorage(index *catalog.Index, hasEntryLists bool) (err error) {
	index.IsInvalid = false
	if index.ID, err = t.allocateIndexID(&t.table.Header); err == nil && hasEntryLists {
		index.EntryListID, err = t.allocateIndexID(&t.table.Header)
	}
	return err
}
