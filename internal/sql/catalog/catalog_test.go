package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var publicPath = SearchPath{PublicSchemaName}

// buildCatalog returns a catalog with the enum "mood" and the tables "users" and "logs".
func buildCatalog(t testing.TB) *Catalog {
	t.Helper()
	editor := NewEditor(Empty)
	enum := &Enum{Header: Header{OID: editor.AllocateOIDs(PublicSchemaOID, TypeOIDCount), SchemaOID: PublicSchemaOID, Name: "mood"},
		Labels: []types.EnumLabel{{OID: editor.AllocateOIDs(PublicSchemaOID, 1), Name: "calm", SortOrder: 1}}}
	require.NoError(t, editor.Put(enum))
	for name, columnType := range map[string]*types.Type{"users": editor.GetCatalog().GetType(enum.OID), "logs": types.Text} {
		require.NoError(t, editor.Put(&Table{
			Header:       Header{OID: editor.AllocateOIDs(PublicSchemaOID, TypeOIDCount), SchemaOID: PublicSchemaOID, Name: name},
			Columns:      []Column{{ID: 1, Name: "id", Type: types.Int4, NotNull: true}, {ID: 3, Name: "value", Type: columnType}},
			LastColumnID: 3,
			Primary: &Index{OID: editor.AllocateOIDs(PublicSchemaOID, 1), Name: name + "_pkey", ID: editor.AllocateIndexID(PublicSchemaOID), Method: MethodBTree,
				Keys: []IndexKey{{ColumnID: 1}}, Unique: true, Constraint: ConstraintPrimaryKey},
		}))
	}
	return editor.GetCatalog()
}

func getTestTable(t *testing.T, c *Catalog, name string) *Table {
	t.Helper()
	table, err := c.ResolveTable(publicPath, "", name)
	require.NoError(t, err)
	return table
}

func TestEmptyCatalogHasNoRecords(t *testing.T) {
	require.Empty(t, Empty.ListRecords())
	require.Equal(t, HashRecords(nil), Empty.GetHash())
	require.NotNil(t, Empty.FindSchema(PublicSchemaName))
}

func TestLoadRestoresEditedCatalog(t *testing.T) {
	edited := buildCatalog(t)
	loaded, err := Load(Diff(Empty, edited))
	require.NoError(t, err)
	require.Equal(t, edited.GetHash(), loaded.GetHash())
	require.Equal(t, edited.entries, loaded.entries)
	require.Equal(t, edited.names, loaded.names)
	require.Equal(t, types.Int4, loaded.FindRelation(publicPath, "", "users_pkey").Index.Keys[0].Type)
}

func TestEnumChangeReachesOnlyItsTables(t *testing.T) {
	before := buildCatalog(t)
	enum, err := Clone(before, before.GetEnum(FirstUserOID))
	require.NoError(t, err)
	enum.Labels[0].Name = "tense"
	editor := NewEditor(before)
	require.NoError(t, editor.Put(enum))
	after := editor.GetCatalog()

	require.Equal(t, "calm", getTestTable(t, before, "users").GetColumn(3).Type.Labels[0].Name)
	require.Equal(t, "tense", getTestTable(t, after, "users").GetColumn(3).Type.Labels[0].Name)
	require.False(t, before.HasSameTable(after, getTestTable(t, before, "users").OID))
	require.True(t, before.HasSameTable(after, getTestTable(t, before, "logs").OID))
	require.Len(t, Diff(before, after), 1)
}

func TestDroppedPublicSchemaStaysDropped(t *testing.T) {
	editor := NewEditor(Empty)
	editor.Remove(PublicSchemaOID)
	loaded, err := Load(Diff(Empty, editor.GetCatalog()))
	require.NoError(t, err)
	require.Nil(t, loaded.FindSchema(PublicSchemaName))
}

func TestTemporaryObjectsAreNotStored(t *testing.T) {
	editor := NewEditor(Empty)
	require.NoError(t, editor.Put(&Function{
		Header: Header{OID: editor.AllocateOIDs(TemporarySchemaOID, 1), SchemaOID: TemporarySchemaOID, Name: "f"}, ReturnType: types.Int4}))
	require.Empty(t, Diff(Empty, editor.GetCatalog()))

	stored := buildCatalog(t)
	combined := stored.WithTemporaryObjects(editor.GetCatalog())
	require.Len(t, combined.FindFunctions(nil, TemporarySchemaName, "f"), 1)
	require.NotEqual(t, stored.GetHash(), combined.GetHash())
}

func TestTruncatedRecordIsRejected(t *testing.T) {
	records := buildCatalog(t).ListRecords()
	for i, record := range records {
		for length := range len(record.Value) {
			records[i].Value = record.Value[:length]
			_, err := Load(records)
			require.True(t, sqlstate.HasCode(err, sqlstate.DataCorrupted), "record %d, length %d: %v", i, length, err)
		}
		records[i] = record
	}
}

func TestSystemRelationsHaveKnownTypes(t *testing.T) {
	for _, relation := range ListSystemRelations() {
		for _, column := range relation.Columns {
			require.NotNil(t, column.Type, "%s.%s", relation.Name, column.Name)
		}
	}
	require.Equal(t, KindSystem, getTestTable(t, Empty, "pg_class").Kind)
}

func TestEveryComparableTypeCanBeIndexed(t *testing.T) {
	for _, builtin := range types.ListBuiltins() {
		if builtin.IsComparable() && builtin.Family != types.FamilyRecord {
			require.NotNil(t, FindDefaultOperatorClass(MethodBTree, builtin), builtin.Name)
		}
	}
}
