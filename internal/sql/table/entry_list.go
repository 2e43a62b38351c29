package table

import (
	"bytes"
	"context"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// An entry list is the record of one row under catalog.Index.EntryListID: the length-prefixed keys of its entries, which lack
// the row's key in an inverted index. A row without entries has none.

func (e *IndexEncoder) makeEntryListKey(rowKey []byte) []byte {
	return append(keys.AppendIndexID(nil, e.Index.EntryListID), rowKey[e.rowKeyOffset:]...)
}

// readEntryList returns the keys of the entries of the row at rowKey.
func (w *Writer) readEntryList(ctx context.Context, txn kv.Rows, e *IndexEncoder, rowKey []byte) (entryKeys []string, err error) {
	values, err := w.readEntryValues(ctx, txn, e, string(e.makeEntryListKey(rowKey)))
	if err != nil {
		return nil, err
	}
	e.finder.foundList = values[0]
	var suffix string
	if e.invertedColumns != nil {
		suffix = string(rowKey[e.rowKeyOffset:])
	}
	decoder := codec.NewDecoder(e.finder.foundList)
	for decoder.HasMore() {
		entryKeys = append(entryKeys, string(decoder.ReadBytes())+suffix)
	}
	return entryKeys, decoder.Err()
}

// replaceEntryList changes the list that readEntryList has read for oldRowKey, if that is not nil, to that of newRowKey.
func (e *IndexEncoder) replaceEntryList(txn kv.Writer, oldRowKey, newRowKey []byte, elements ...string) error {
	if e.Index.EntryListID == 0 {
		return nil
	}
	var list []byte
	for _, element := range elements {
		if element != "" {
			list = codec.AppendBytes(list, element)
		}
	}
	if oldRowKey != nil && e.finder.foundList != nil {
		if list != nil && bytes.Equal(oldRowKey, newRowKey) {
			if bytes.Equal(list, e.finder.foundList) {
				return nil
			}
			return txn.Put(e.makeEntryListKey(newRowKey), list)
		}
		if err := txn.Delete(e.makeEntryListKey(oldRowKey)); err != nil {
			return err
		}
	}
	if list == nil {
		return nil
	}
	return txn.Create(e.makeEntryListKey(newRowKey), list)
}
