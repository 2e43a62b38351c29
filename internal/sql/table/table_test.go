package table_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func makeTable(columns ...catalog.Column) *catalog.Table {
	return &catalog.Table{Header: catalog.Header{Name: "t"}, Columns: columns}
}

func TestRowSurvivesAddedAndDroppedColumns(t *testing.T) {
	kept, dropped := catalog.Column{ID: 1, Type: types.Int4}, catalog.Column{ID: 2, Type: types.Text}
	wide := catalog.Column{ID: 300, Type: types.Text}
	added := catalog.Column{ID: 301, Type: types.Int4, MissingValue: types.NewInt(7)}
	before, after := makeTable(kept, dropped, wide), makeTable(kept, wide, added)
	row := slices.Repeat([]types.Datum{types.NewInt(-1)}, 3)

	oldValue := table.AppendRow(nil, before, []types.Datum{types.Null, types.NewText("gone"), types.NewText("wide")})
	require.NoError(t, table.NewRowDecoder(after).Decode(oldValue, row))
	require.True(t, slices.EqualFunc([]types.Datum{types.Null, types.NewText("wide"), types.NewInt(7)}, row, types.AreIdentical))

	newValue := table.AppendRow(nil, after, []types.Datum{types.NewInt(1), types.Null, types.Null})
	require.NoError(t, table.NewDecoder(after, []int{2, -1, 0}).Decode(newValue, row))
	require.True(t, slices.EqualFunc([]types.Datum{types.Null, types.NewText("wide"), types.NewInt(1)}, row, types.AreIdentical))
}

func TestDecodeRejectsUnknownFormat(t *testing.T) {
	decoder := table.NewRowDecoder(makeTable(catalog.Column{ID: 1, Type: types.Int4}))
	for _, value := range [][]byte{nil, {99}, {1, 0x80}} {
		require.True(t, sqlstate.HasCode(decoder.Decode(value, make([]types.Datum, 1)), sqlstate.DataCorrupted), "value %v", value)
	}
}

func TestRangeSpanHoldsExactlyTheValuesInRange(t *testing.T) {
	values := rapid.SampledFrom([]types.Datum{types.Null, types.NewInt(-1), types.NewInt(0), types.NewInt(255), types.NewInt(256)})
	rapid.Check(t, func(t *rapid.T) {
		column := &catalog.IndexKey{Type: types.Int8, Descending: rapid.Bool().Draw(t, "descending"), NullsFirst: rapid.Bool().Draw(t, "nullsFirst")}
		lower := table.Bound{Value: values.Draw(t, "lower"), Inclusive: rapid.Bool().Draw(t, "lowerInclusive")}
		upper := table.Bound{Value: values.Draw(t, "upper"), Inclusive: rapid.Bool().Draw(t, "upperInclusive")}
		value := values.Draw(t, "value")
		expected := !value.IsNull() &&
			(lower.Value.IsNull() || value.GetInt() > lower.Value.GetInt() || lower.Inclusive && value.GetInt() == lower.Value.GetInt()) &&
			(upper.Value.IsNull() || value.GetInt() < upper.Value.GetInt() || upper.Inclusive && value.GetInt() == upper.Value.GetInt())
		key := append(table.AppendKeyValue([]byte{8}, column, value), "row key"...)
		require.Equal(t, expected, table.MakeRangeSpan([]byte{8}, column, lower, upper).Contains(key))
	})
}

func BenchmarkDecodeTenColumns(b *testing.B) {
	definition := makeTable()
	var row []types.Datum
	for id := range catalog.ColumnID(5) {
		definition.Columns = append(definition.Columns, catalog.Column{ID: 2*id + 1, Type: types.Int8}, catalog.Column{ID: 2*id + 2, Type: types.Text})
		row = append(row, types.NewInt(123456), types.NewText("a short text value"))
	}
	value, decoder := table.AppendRow(nil, definition, row), table.NewRowDecoder(definition)
	for b.Loop() {
		if err := decoder.Decode(value, row); err != nil {
			b.Fatal(err)
		}
	}
}
