package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// editStoredCatalog commits the changes that edit makes to the catalog of a database.
func editStoredCatalog(t *testing.T, node *sqltest.Node, name string, edit func(before *catalog.Catalog, editor *catalog.Editor)) {
	database, _, stored, err := node.Cluster.OpenDatabase(t.Context(), name, 0)
	require.NoError(t, err)
	records, err := catalog.ReadRecords(stored.Pairs)
	require.NoError(t, err)
	before, err := catalog.Load(records)
	require.NoError(t, err)
	editor := catalog.NewEditor(before)
	edit(before, editor)
	txn := database.Begin(kv.TxnOptions{SchemaVersion: stored.Version, Meter: admission.NewUnlimitedMeter()})
	defer txn.Rollback()
	require.NoError(t, catalog.WriteChanges(txn, catalog.Diff(before, editor.GetCatalog())))
	_, err = txn.Commit(t.Context())
	require.NoError(t, err)
}

// invalidateIndexes marks the secondary indexes of a database as the migration from format 1 does.
func invalidateIndexes(t *testing.T, node *sqltest.Node, name string) {
	editStoredCatalog(t, node, name, func(before *catalog.Catalog, editor *catalog.Editor) {
		for table := range catalog.IterateObjects[*catalog.Table](before) {
			clone, err := catalog.Clone(before, table)
			require.NoError(t, err)
			for _, index := range clone.Indexes {
				index.IsInvalid = true
			}
			require.NoError(t, editor.Put(clone))
		}
	})
}

func TestInvalidUniqueIndexRefusesNewKeys(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("shop")
	sqltest.Connect(t, url).Run(`CREATE TABLE tags (id int PRIMARY KEY, name text, use_count int);
		CREATE UNIQUE INDEX by_name ON tags (lower(name)); INSERT INTO tags VALUES (1, 'a', 0), (2, 'b', 0)`)
	invalidateIndexes(t, node, "shop")
	app := sqltest.Connect(t, url)
	for _, statement := range []string{
		"INSERT INTO tags VALUES (3, 'c')", "INSERT INTO tags VALUES (3, 'A') ON CONFLICT DO NOTHING", "UPDATE tags SET name = 'c' WHERE id = 1",
	} {
		require.Equal(t, "55000", app.TryRun(statement), statement)
	}
	app.Run("UPDATE tags SET use_count = 1; DELETE FROM tags WHERE id = 2")
	app.Run("REINDEX INDEX by_name")
	require.Equal(t, "23505", app.TryRun("INSERT INTO tags VALUES (3, 'A')"))
}
