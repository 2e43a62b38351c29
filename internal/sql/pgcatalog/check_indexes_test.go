package pgcatalog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// corruptIndex commits the writes that corrupt makes, given the stored entries of the named index.
func corruptIndex(t *testing.T, node *sqltest.Node, indexName string, corrupt func(kv.Txn, []kv.Pair) error) {
	database, _, stored, err := node.Cluster.OpenDatabase(t.Context(), "app", 0)
	require.NoError(t, err)
	records, err := catalog.ReadRecords(stored.Pairs)
	require.NoError(t, err)
	loaded, err := catalog.Load(records)
	require.NoError(t, err)
	span := keys.MakeIndexSpan(loaded.FindRelationInSchema(catalog.PublicSchemaOID, indexName).Index.ID)

	txn := database.Begin(kv.TxnOptions{SchemaVersion: stored.Version, Meter: admission.NewUnlimitedMeter()})
	defer txn.Rollback()
	results, err := txn.Read(t.Context(), []kv.Read{{Start: span.Start, End: span.End}}, kv.ReadOptions{})
	require.NoError(t, err)
	require.NoError(t, corrupt(txn, results[0].Pairs))
	_, err = txn.Commit(t.Context())
	require.NoError(t, err)
}

func TestCheckIndexesFindsPlantedInconsistencies(t *testing.T) {
	const query = "SELECT coalesce(string_agg(problem, E'\\n'), '') FROM baltradb_check_indexes()"
	node := sqltest.StartNode(t)
	connection := sqltest.Connect(t, node.CreateDatabase("app"))
	connection.Run(everyObjectKind)
	connection.Run(`CREATE TABLE t (id int, name text, score int); CREATE TABLE keyed (id int PRIMARY KEY);
		CREATE UNIQUE INDEX missing ON t (id); CREATE INDEX dangling ON t (lower(name)) WHERE id > 1; CREATE INDEX wrong ON t (score DESC);
		INSERT INTO t VALUES (1, 'A', 1), (2, 'B', NULL), (3, NULL, 3), (NULL, 'D', 3); INSERT INTO keyed VALUES (1), (2)`)
	require.Empty(t, connection.Run(query))

	corruptIndex(t, node, "missing", func(txn kv.Txn, entries []kv.Pair) error { return txn.Delete(entries[0].Key) })
	corruptIndex(t, node, "dangling", func(txn kv.Txn, entries []kv.Pair) error {
		key := slices.Clone(entries[0].Key)
		key[len(key)-1]++
		return txn.Put(key, entries[0].Value)
	})
	pointAtNext := func(txn kv.Txn, entries []kv.Pair) error { return txn.Put(entries[0].Key, entries[1].Value) }
	corruptIndex(t, node, "wrong", pointAtNext)
	corruptIndex(t, node, "keyed_pkey", pointAtNext)
	require.Equal(t, `index public.missing: 3 entries are stored, but the table's rows need 4
index public.dangling: 3 entries are stored, but the table's rows need 2
index public.wrong: its 4 entries differ from those that the table's rows need
index public.keyed_pkey: 1 rows are not stored under their primary key`, connection.Run(query))
}

func TestCheckIndexesReportsAFailingExpression(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	connection.Run(`CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
		CREATE TABLE t (id int); CREATE INDEX failing ON t (twice(id)); CREATE INDEX intact ON t (id); INSERT INTO t VALUES (1), (2)`)
	connection.Run(`CREATE OR REPLACE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n / 0; END'`)
	require.Equal(t, "index public.failing: the entry of a row cannot be computed: division by zero", connection.Run("SELECT * FROM baltradb_check_indexes()"))
}

func TestCheckIndexesCoversEveryStoredMethod(t *testing.T) {
	for _, definition := range []string{
		"CREATE INDEX damaged ON t USING gin (tags)",
		"CREATE INDEX damaged ON t USING gin (document)",
		"CREATE INDEX damaged ON t USING gin (to_tsvector('english', name))",
		"CREATE INDEX damaged ON t USING gin (name gin_trgm_ops)",
		"CREATE INDEX damaged ON t USING gist (name gist_trgm_ops)",
		"CREATE INDEX damaged ON t USING hash (name)",
		"ALTER TABLE t ADD CONSTRAINT damaged EXCLUDE USING gist (span WITH &&)",
	} {
		t.Run(definition, func(t *testing.T) {
			node := sqltest.StartNode(t)
			connection := sqltest.Connect(t, node.CreateDatabase("app"))
			connection.Run(`CREATE EXTENSION pg_trgm; CREATE TABLE t (tags int[], document jsonb, name text, span int4range);
				INSERT INTO t VALUES ('{1,2}', '{"a": 1}', 'green apple', '[1,5)');` + definition)
			require.Empty(t, connection.Run("SELECT * FROM baltradb_check_indexes()"))
			corruptIndex(t, node, "damaged", func(txn kv.Txn, entries []kv.Pair) error {
				require.NotEmpty(t, entries)
				return txn.Delete(entries[0].Key)
			})
			require.Contains(t, connection.Run("SELECT * FROM baltradb_check_indexes()"), "index public.damaged: ")
		})
	}
}
