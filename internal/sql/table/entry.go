package table

import "github.com/baltra/baltradb/internal/sql/types"

// AppendEntryKey appends the key under which a secondary index stores the entry of row, whose own key is rowKey. It
// appends nothing if a partial index omits the row.
func (e *IndexEncoder) AppendEntryKey(output, rowKey []byte, row []types.Datum) ([]byte, error) {
	key, err := e.encodeEntryKey(output[len(output):], rowKey, row)
	return append(output, key...), err
}
