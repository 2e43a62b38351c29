package ddl_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// loseMigration runs statements, and then returns only the catalog to its earlier state, as the forced recovery of a split
// database's home range does. It returns a connection to a query node without a cached catalog.
func loseMigration(t *testing.T, node *sqltest.Node, statements string) *sqltest.Connection {
	ctx := t.Context()
	beginTransaction := func() kv.Txn {
		database, _, _, err := node.Cluster.OpenDatabase(ctx, databaseName, 0)
		require.NoError(t, err)
		return database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	}
	span, reader := keys.MakeEnclosingIndexSpan(catalog.CountersKey), beginTransaction()
	results, err := reader.Read(ctx, []kv.Read{{Start: span.Start, End: span.End}}, kv.ReadOptions{})
	require.NoError(t, err)
	defer reader.Rollback()
	sqltest.Connect(t, node.GetURL(databaseName)).Run(statements)

	writer := beginTransaction()
	for _, pair := range results[0].Pairs {
		if bytes.Equal(pair.Key, catalog.CountersKey) {
			pair.Value, err = catalog.SkipLostIndexIDs(pair.Value)
			require.NoError(t, err)
		}
		require.NoError(t, writer.Put(pair.Key, pair.Value))
	}
	writer.MarkSchemaChanged()
	_, err = writer.Commit(ctx)
	require.NoError(t, err)
	return sqltest.Connect(t, sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{}).GetURL(databaseName))
}

func TestNewColumnsOmitTheValuesOfLostColumns(t *testing.T) {
	node := sqltest.StartNode(t)
	sqltest.Connect(t, node.CreateDatabase(databaseName)).Run(`CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE);
		INSERT INTO t VALUES (1, 10), (2, 20); ALTER TABLE t ADD size int DEFAULT 7`)
	connection := loseMigration(t, node, "ALTER TABLE t ADD secret text, ADD note text; UPDATE t SET secret = 'token', note = 'abc' WHERE id = 1")
	connection.Run("ALTER TABLE t ADD nickname text, ADD credit int NOT NULL DEFAULT 0")
	require.Equal(t, "(1,10,7,,0)", connection.Run("SELECT t FROM t WHERE code = 10"))

	connection.Run("ALTER TABLE t ADD later text; CREATE TABLE u (a int); ALTER TABLE u ADD b int")
	const listNumbers = "SELECT array_agg(attnum ORDER BY attnum) FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped AND attrelid = "
	require.Equal(t, "{1,2,3,6,7,8}", connection.Run(listNumbers+"'t'::regclass"))
	require.Equal(t, "{1,2}", connection.Run(listNumbers+"'u'::regclass"))
}

func TestStoredRowTypeGainsNoAttributeAfterARecovery(t *testing.T) {
	node := sqltest.StartNode(t)
	sqltest.Connect(t, node.CreateDatabase(databaseName)).Run(`CREATE TYPE address AS (zip int); CREATE TABLE person (age int);
		CREATE TABLE t (address address, person person); INSERT INTO t VALUES (ROW(1), ROW(2))`)
	connection := loseMigration(t, node, `ALTER TYPE address ADD ATTRIBUTE secret text; ALTER TABLE person ADD secret text;
		UPDATE t SET address = ROW(1, 'token'), person = ROW(2, 'token')`)
	require.Equal(t, "0A000", connection.TryRun("ALTER TYPE address ADD ATTRIBUTE city text"))
	require.Equal(t, "0A000", connection.TryRun("ALTER TABLE person ADD credit int"))
	connection.Run(`ALTER TABLE t ALTER address TYPE int USING (address).zip; ALTER TYPE address ADD ATTRIBUTE city text;
		ALTER TABLE t ALTER address TYPE address USING ROW(address, NULL); ALTER TYPE address ADD ATTRIBUTE street text`)
	require.Equal(t, "(1,,)", connection.Run("SELECT address FROM t"))
	connection.Run("CREATE TYPE later AS (); ALTER TABLE t ADD later later; ALTER TYPE later ADD ATTRIBUTE first int")
}

func TestNewLabelsDifferFromLostLabels(t *testing.T) {
	for _, position := range []string{"", "BEFORE 'a'", "AFTER 'a'"} {
		node := sqltest.StartNode(t)
		sqltest.Connect(t, node.CreateDatabase(databaseName)).Run(
			"CREATE TYPE state AS ENUM ('a', 'b'); CREATE TABLE t (id int, state state); INSERT INTO t VALUES (1, 'a'), (2, 'b')")
		var connection *sqltest.Connection
		for _, id := range []string{"1", "2"} {
			connection = loseMigration(t, node, "ALTER TYPE state ADD VALUE 'lost' "+position+"; COMMIT; UPDATE t SET state = 'lost' WHERE id = "+id)
		}
		connection.Run("ALTER TYPE state ADD VALUE 'new' " + position)
		require.Equal(t, "0", connection.Run("SELECT count(*) FROM t WHERE state = 'new'"), position)
		require.Equal(t, "XX000", connection.TryRun("SELECT state FROM t WHERE id = 1"), position)
		require.Equal(t, "XX000", connection.TryRun("SELECT state::text FROM t WHERE id = 2"), position)
		connection.Run("UPDATE t SET state = 'new' WHERE state <> ALL (enum_range(NULL::state))")
		require.Equal(t, "{new,new}", connection.Run("SELECT array_agg(state) FROM t"), position)
	}
}
