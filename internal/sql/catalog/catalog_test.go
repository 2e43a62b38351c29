package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var publicPath = MakeSearchPath(PublicSchemaName)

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
	requireEqualCatalogs(t, edited, loaded)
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
	require.Len(t, combined.FindFunctions(SearchPath{}, TemporarySchemaName, "f"), 1)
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

func requireEqualCatalogs(t *testing.T, expected, actual *Catalog) {
	t.Helper()
	listContents := func(c *Catalog) []any {
		return []any{
			c.GetHash(), c.GetMemorySize(), c.entries.listItems(), c.names.getList(c).listItems(),
			c.constraintNames.getList(c).listItems(), c.mentions.getList(c).listItems(),
			c.dependents.getList(c).listItems(),
		}
	}
	require.True(t, reflect.DeepEqual(listContents(expected), listContents(actual)), "the catalogs differ")
}

// TestRandomEditsEqualLoad compares the incremental directories, hash and Diff with those of a load, across node boundaries.
func TestRandomEditsEqualLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	current := buildAppCatalog(t, 2*maxNodeLength*maxNodeLength)
	stored := map[OID]string{}
	for _, record := range current.ListRecords() {
		stored[record.OID] = record.Value
	}
	for range 6 {
		editor := NewEditor(current)
		tables := slices.Collect(IterateObjects[*Table](current))
		start := random.IntN(len(tables))
		for _, table := range tables[start:min(len(tables), start+random.IntN(maxNodeLength*maxNodeLength))] {
			if random.IntN(4) > 0 {
				editor.Remove(table.OID)
				continue
			}
			clone, err := Clone(current, table)
			require.NoError(t, err)
			clone.Name, clone.Indexes = fmt.Sprintf("renamed_%d", random.Int()), nil
			require.NoError(t, editor.Put(clone))
		}
		for _, change := range Diff(current, editor.GetCatalog()) {
			require.NotEqual(t, stored[change.OID], change.Value)
			stored[change.OID] = change.Value
		}
		var records []Record
		for _, oid := range slices.Sorted(maps.Keys(stored)) {
			if stored[oid] != "" {
				records = append(records, Record{oid, stored[oid]})
			}
		}
		loaded, err := Load(records)
		require.NoError(t, err)
		current = editor.GetCatalog()
		require.Equal(t, HashRecords(records), current.GetHash())
		requireEqualCatalogs(t, loaded, current)
	}
}
