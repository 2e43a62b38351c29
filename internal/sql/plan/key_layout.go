package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// GetKeyFormat returns the format in which storage can convert between values of t and keys, or fields.KeyNone.
func GetKeyFormat(t *types.Type) fields.KeyFormat {
	switch t.Family {
	case types.FamilyBool, types.FamilyInt, types.FamilyDate, types.FamilyTimestamp, types.FamilyTimestampTZ:
		return fields.KeyInteger
	case types.FamilyUUID:
		return fields.KeyFixedBytes
	case types.FamilyText:
		return fields.KeyText
	}
	return fields.KeyNone
}

// FindKeyLayout returns how the columns that a finished scan reads follow from the keys of its secondary index, or nil.
func (n *Scan) FindKeyLayout() *fields.KeyLayout {
	if !n.NeedsIndexJoin() || n.IsPointLookup() || n.KeyColumn != 0 || n.ValueColumn != 0 || n.Lock.Strength != LockNone {
		return nil
	}
	layout, missing := &fields.KeyLayout{PrefixLength: len(keys.AppendIndexID(nil, n.Index.ID))}, slices.Clone(n.Columns)
	for _, key := range n.Index.Keys {
		column := fields.KeyColumn{Format: GetKeyFormat(key.Type), IsDescending: key.Descending}
		if column.Format == fields.KeyNone {
			break
		}
		// Storage can skip a collated key, but cannot decode it.
		if key.ColumnID != 0 && key.Order == collation.CodePoints {
			if position := n.Table.FindColumnByID(key.ColumnID); missing[position] != 0 {
				column.FieldID, missing[position] = uint64(key.ColumnID), 0
			}
		}
		layout.Columns = append(layout.Columns, column)
		if slices.Max(missing) == 0 {
			return layout
		}
	}
	return nil
}
