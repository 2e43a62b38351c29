package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/types"
)

// buildAppCatalog returns a catalog whose tables each have nine columns, a primary key, an index and a foreign key.
func buildAppCatalog(t testing.TB, tableCount int) *Catalog {
	t.Helper()
	editor := NewEditor(Empty)
	for i := range tableCount {
		table := &Table{Header: Header{OID: editor.AllocateOIDs(PublicSchemaOID, TypeOIDCount), SchemaOID: PublicSchemaOID, Name: fmt.Sprintf("app_table_%d", i)}}
		for table.LastColumnID < 9 {
			table.LastColumnID++
			table.Columns = append(table.Columns, Column{ID: table.LastColumnID, Name: fmt.Sprintf("column_%d", table.LastColumnID), Type: types.Text})
		}
		table.Columns[0].Default, table.Columns[0].DefaultOID = "gen_random_uuid()", editor.AllocateOIDs(PublicSchemaOID, 1)
		table.Columns[8].Default, table.Columns[8].DefaultOID = "now()", editor.AllocateOIDs(PublicSchemaOID, 1)
		newIndex := func(suffix string, columnID ColumnID) *Index {
			return &Index{OID: editor.AllocateOIDs(PublicSchemaOID, 1), Name: table.Name + suffix, ID: editor.AllocateIndexID(PublicSchemaOID),
				Method: MethodBTree, Keys: []IndexKey{{ColumnID: columnID}}}
		}
		table.Primary, table.Indexes = newIndex("_pkey", 1), []*Index{newIndex("_column_2_idx", 2)}
		table.ForeignKeys = []*ForeignKey{{OID: editor.AllocateOIDs(PublicSchemaOID, 1), Name: table.Name + "_column_2_fkey", Columns: []ColumnID{2},
			ReferencedTableOID: table.OID, ReferencedColumns: []ColumnID{1}, ReferencedIndexOID: table.Primary.OID}}
		require.NoError(t, editor.Put(table))
	}
	return editor.GetCatalog()
}

func countRecordBytes(records []Record) (size int) {
	for _, record := range records {
		size += len(record.Value)
	}
	return size
}

func TestMedianSchemaFitsInThreeKilobytes(t *testing.T) {
	require.Less(t, countRecordBytes(buildAppCatalog(t, 7).ListRecords()), 3000)
}

func BenchmarkCatalog(b *testing.B) {
	for _, tableCount := range []int{7, 56, 500} {
		c := buildAppCatalog(b, tableCount)
		records := c.ListRecords()
		b.Run(fmt.Sprintf("load/tables=%d", tableCount), func(b *testing.B) {
			for b.Loop() {
				_, err := Load(records)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(countRecordBytes(records)), "stored-bytes")
		})
		b.Run(fmt.Sprintf("hash/tables=%d", tableCount), func(b *testing.B) {
			for b.Loop() {
				HashRecords(records)
			}
		})
		b.Run(fmt.Sprintf("edit/tables=%d", tableCount), func(b *testing.B) {
			table, err := Clone(c, c.GetTable(FirstUserOID))
			require.NoError(b, err)
			table.Comment = "edited"
			for b.Loop() {
				editor := NewEditor(c)
				require.NoError(b, editor.Put(table))
				require.Len(b, Diff(c, editor.GetCatalog()), 1)
			}
		})
	}
}
