package ddl

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/catalog"
)

// skipLostColumnIDs precedes a new column. After a forced recovery, rows can hold the values of columns that the catalog has lost.
func (t *tableEditor) skipLostColumnIDs() error {
	if !t.Catalog.RecordRecoveries(t.table) {
		return nil
	}
	// The fields of a stored composite value have positions, and no IDs.
	if err := t.checkRowTypeNotStored("add a column, after the recovery of a range, to", nil); err != nil || t.table.Primary == nil {
		return err
	}
	return t.scanPairs(keys.MakeIndexSpan(t.table.Primary.ID), func(pair kv.Pair) error {
		t.table.LastColumnID = max(t.table.LastColumnID, catalog.ColumnID(fields.FindLastID(pair.Value)))
		return nil
	})
}
