// Package table maps rows and index entries to keys and values.
//
//	row          <primary index ID><primary key or hidden row ID>  ->  <format version>(<column ID><value>)*
//	index entry  <index ID><key values>[<row key without its index ID>]  ->  <row key>
//
// A row value holds every column, because a key cannot be decoded. An entry of a unique index has no row key suffix
// unless a key value is NULL, so uniqueness is the absence of a key.
//
// In this package a row is one Datum for each element of catalog.Table.Columns.
package table

import (
	"encoding/binary"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// AppendRow appends the stored value of row, in ascending column ID order. A column without an entry reads as its
// MissingValue, so NULL is stored only where that is not NULL.
func AppendRow(output []byte, definition *catalog.Table, row []types.Datum) []byte {
	output = append(output, fields.RowHeader)
	for position := range definition.Columns {
		column := &definition.Columns[position]
		if row[position].IsNull() && column.MissingValue.IsNull() {
			continue
		}
		output = binary.AppendUvarint(output, uint64(column.ID))
		output = types.AppendValue(output, row[position])
	}
	return output
}

// Decoder extracts chosen columns from row values. It is immutable and safe for concurrent use.
type Decoder struct {
	tableName string
	columns   []types.TaggedField // In ascending ID order.
}

// NewDecoder returns a decoder that writes the column at each position to output[slots[position]]. It skips the
// columns whose slot is negative.
func NewDecoder(definition *catalog.Table, slots []int) *Decoder {
	decoder := &Decoder{tableName: definition.Name}
	for position, slot := range slots {
		if slot >= 0 {
			column := &definition.Columns[position]
			decoder.columns = append(decoder.columns, types.TaggedField{
				ID: uint64(column.ID), Slot: slot, Type: column.Type, MissingValue: column.MissingValue,
			})
		}
	}
	return decoder
}

// NewRowDecoder returns a decoder of whole rows.
func NewRowDecoder(definition *catalog.Table) *Decoder {
	slots := make([]int, len(definition.Columns))
	for position := range slots {
		slots[position] = position
	}
	return NewDecoder(definition, slots)
}

// Decode writes the chosen columns of a row value to output, where they alias value. It reads no further than the
// last chosen column.
func (d *Decoder) Decode(value []byte, output []types.Datum) error {
	if len(value) == 0 || value[0] != fields.RowHeader {
		return sqlstate.Errorf(sqlstate.DataCorrupted, "a row of table \"%s\" is not in row format %d", d.tableName, fields.RowHeader)
	}
	return types.DecodeTaggedValues(value[1:], d.columns, output)
}
