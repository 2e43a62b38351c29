package ddl_test

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const databaseName = "app"

func getDatabaseInfo(t *testing.T, node *sqltest.Node) kv.DatabaseInfo {
	t.Helper()
	info, err := node.Cluster.GetDatabase(t.Context(), databaseName)
	require.NoError(t, err)
	return info
}

func TestStatementsWithoutEffectKeepSchemaVersion(t *testing.T) {
	node := sqltest.StartNode(t)
	connection := sqltest.Connect(t, node.CreateDatabase(databaseName))
	const function = "CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'"
	connection.Run(`CREATE TABLE t (id serial PRIMARY KEY, name text NOT NULL); CREATE INDEX by_name ON t (name);
		CREATE TYPE mood AS ENUM ('calm'); CREATE EXTENSION pgcrypto; CREATE VIEW v AS SELECT id FROM t; GRANT ALL ON t TO PUBLIC;` + function)
	expected := getDatabaseInfo(t, node).Header.SchemaVersion
	for _, statement := range []string{
		"CREATE TABLE IF NOT EXISTS t (other serial)",
		"CREATE INDEX IF NOT EXISTS by_name ON t (id)",
		"CREATE SCHEMA IF NOT EXISTS public",
		"CREATE SEQUENCE IF NOT EXISTS t_id_seq",
		"CREATE EXTENSION IF NOT EXISTS pgcrypto",
		"CREATE OR REPLACE VIEW v AS SELECT id FROM t",
		function,
		"ALTER TABLE t ADD COLUMN IF NOT EXISTS name text, DROP COLUMN IF EXISTS missing, ALTER name SET NOT NULL",
		"ALTER TYPE mood ADD VALUE IF NOT EXISTS 'calm'",
		"DROP TABLE IF EXISTS missing",
		"GRANT ALL ON t TO PUBLIC",
		"CREATE FUNCTION pg_temp.private() RETURNS int LANGUAGE sql AS 'SELECT 1'",
		"BEGIN; DROP TABLE t CASCADE; ROLLBACK",
	} {
		connection.Run(statement)
		require.Equal(t, expected, getDatabaseInfo(t, node).Header.SchemaVersion, statement)
	}
}

func TestUnsupportedClausesAreRejected(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase(databaseName))
	connection.Run("CREATE TABLE t (id int)")
	for _, statement := range []string{
		"CREATE TABLE u (id int) PARTITION BY RANGE (id)",
		"CREATE TABLE u () INHERITS (t)",
		"CREATE TABLE u (id int PRIMARY KEY DEFERRABLE)",
		"CREATE INDEX ON t ((t IS NULL))",
		"CREATE VIEW w AS SELECT (1, 2) = (SELECT 1, 2)",
		"CREATE EXTENSION postgis",
		"CREATE VIEW w AS SELECT * FROM pg_stat_archiver",
		"CREATE FUNCTION pg_temp.one() RETURNS int LANGUAGE sql AS 'SELECT 1'; ALTER TABLE t ALTER id SET DEFAULT pg_temp.one()",
		"CREATE TYPE pair AS (x int, y int); CREATE VIEW w AS SELECT (ROW(1, 2)::pair).y; ALTER TYPE pair DROP ATTRIBUTE x",
		"CREATE TYPE pair AS (x int, y int); CREATE VIEW w AS SELECT (ROW(1, 2)::pair).y; ALTER TYPE pair ALTER ATTRIBUTE x TYPE date",
		"CREATE TABLE pair (x int, y int); CREATE VIEW w AS SELECT (ROW(1, 2)::pair).y; ALTER TABLE pair DROP x",
		"CREATE DOMAIN d AS int; CREATE FUNCTION f(int) RETURNS int RETURN 1; CREATE OR REPLACE FUNCTION f(d) RETURNS int RETURN 2",
		"CREATE ROLE limited CONNECTION LIMIT 1",
		"DO $$ BEGIN EXECUTE format('REVOKE ALL ON DATABASE %I FROM CURRENT_USER', current_database()); END $$",
	} {
		assert.EqualValues(t, sqlstate.FeatureNotSupported, connection.TryRun(statement), statement)
	}
}

func TestRoleSettingsOverrideDatabaseSettings(t *testing.T) {
	node := sqltest.StartNode(t)
	connection := sqltest.Connect(t, node.CreateDatabase(databaseName))
	for _, step := range []struct{ statement, expected string }{
		{"ALTER ROLE CURRENT_USER SET app.source = 'role'", "role"},
		{"ALTER DATABASE " + databaseName + " SET app.source = 'database'", "role"},
		{"ALTER ROLE CURRENT_USER IN DATABASE " + databaseName + " SET app.source = 'both'", "both"},
		{"ALTER ROLE CURRENT_USER RESET ALL", "both"},
		{"ALTER ROLE CURRENT_USER IN DATABASE " + databaseName + " RESET app.source", "database"},
	} {
		connection.Run(step.statement)
		// A new node decodes the stored catalog, which has no other record.
		otherNode := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{})
		require.Equal(t, step.expected, sqltest.Connect(t, otherNode.GetURL(databaseName)).Run("SHOW app.source"), step.statement)
	}
}

func TestTemporaryFunctionIsPrivate(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase(databaseName)
	owner, other := sqltest.Connect(t, url), sqltest.Connect(t, url)
	owner.Run("CREATE FUNCTION pg_temp.private() RETURNS int LANGUAGE sql AS 'SELECT 7'")
	other.Run("CREATE TABLE t ()")
	require.Equal(t, "7", owner.Run("SELECT pg_temp.private() FROM (SELECT count(*) FROM t) counted"))
	require.EqualValues(t, sqlstate.UndefinedFunction, other.TryRun("SELECT pg_temp.private()"))
}

// Writers on one node run while another node rebuilds their table. No statement may fail, and no row may be lost.
func TestRebuildsUnderConcurrentWrites(t *testing.T) {
	const writerCount, roundCount = 4, 5
	node := sqltest.StartNode(t)
	migrator := sqltest.Connect(t, node.CreateDatabase(databaseName))
	migrator.Run("CREATE TABLE t (id int, owner int, version int DEFAULT 0)")
	writerNode := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{})

	var insertedCount atomic.Int64
	var isDone atomic.Bool
	var writers sync.WaitGroup
	for owner := range writerCount {
		connection := sqltest.Connect(t, writerNode.GetURL(databaseName))
		writers.Go(func() {
			for isFirst := true; isFirst || !isDone.Load(); isFirst = false {
				id := insertedCount.Add(1)
				assert.Empty(t, connection.TryRun(fmt.Sprintf("INSERT INTO t (id, owner) VALUES (%d, %d)", id, owner)))
				assert.Empty(t, connection.TryRun(fmt.Sprintf("UPDATE t SET version = version + 1 WHERE id = %d", id)))
			}
		})
	}
	for range roundCount {
		for _, statement := range []string{
			"CREATE INDEX by_owner ON t (owner, version)", "ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t ALTER id TYPE numeric",
			"ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0)", "ALTER TABLE t DROP CONSTRAINT t_pkey, DROP CONSTRAINT positive",
			"ALTER TABLE t ALTER id TYPE int", "DROP INDEX by_owner",
		} {
			assert.Empty(t, migrator.TryRun(statement), statement)
		}
	}
	migrator.Run("CREATE INDEX by_owner ON t (owner, version)")
	isDone.Store(true)
	writers.Wait()

	expected := fmt.Sprint(insertedCount.Load())
	require.Equal(t, expected, migrator.Run("SELECT count(*) FROM t"))
	require.Equal(t, "0", migrator.Run("SELECT count(*) FROM baltradb_check_indexes()"))
	require.Equal(t, expected, migrator.Run("SELECT count(DISTINCT id) FROM t WHERE owner IN (0, 1, 2, 3) AND version = 1"))
}

func TestDroppedStorageIsReclaimed(t *testing.T) {
	node := sqltest.StartNode(t)
	connection := sqltest.Connect(t, node.CreateDatabase(databaseName))
	connection.Run(`CREATE TABLE t (id int, name text UNIQUE); INSERT INTO t SELECT n, n FROM generate_series(1, 1000) n`)
	connection.Run("ALTER TABLE t ADD PRIMARY KEY (id), ADD number serial")
	connection.Run("ALTER TABLE t ALTER id TYPE text")
	connection.Run("ALTER TABLE t DROP COLUMN name, DROP COLUMN id")
	connection.Run("TRUNCATE t RESTART IDENTITY; INSERT INTO t DEFAULT VALUES")
	connection.Run("DROP TABLE t")
	const countersRecordSize = 32
	require.Eventually(t, func() bool { return getDatabaseInfo(t, node).Usage.StorageBytes <= countersRecordSize }, time.Minute, 10*time.Millisecond)
}

func TestSchemaSizeIsLimited(t *testing.T) {
	const commentSize = 1 << 20
	node := sqltest.StartNode(t)
	connection := sqltest.Connect(t, node.CreateDatabase(databaseName))
	addTable := func(number int) string {
		return connection.TryRun(fmt.Sprintf(`DO $$ BEGIN CREATE TABLE t%[1]d ();
			EXECUTE format('COMMENT ON TABLE t%[1]d IS %%L', repeat('x', %[2]d)); END $$`, number, commentSize))
	}
	const lastNumber = catalog.MaxStoredSize / commentSize
	for number := 1; number < lastNumber; number++ {
		require.Empty(t, addTable(number))
	}
	require.EqualValues(t, sqlstate.ProgramLimitExceeded, addTable(lastNumber))

	coldNode := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{})
	sqltest.Connect(t, coldNode.GetURL(databaseName)).Run("DROP TABLE t1")
	require.Empty(t, addTable(lastNumber))
}

// TestDDLAllocationsDoNotGrowWithCatalog fails if a statement copies or visits every object.
func TestDDLAllocationsDoNotGrowWithCatalog(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase(databaseName))
	// The count covers the process. The minimum excludes background work, such as the resolution of the bulk creation.
	measureAllocatedBytes := func() uint64 {
		minSize := uint64(math.MaxUint64)
		for range 5 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			// A sum also includes work that only some executions do.
			for range 20 {
				connection.Run(`CREATE TABLE probe (id serial PRIMARY KEY, t_id int REFERENCES t1); CREATE TEMP TABLE scratch (id int);
					ALTER TABLE probe ADD extra int, ALTER id TYPE bigint; ALTER TABLE probe RENAME TO renamed; TRUNCATE renamed RESTART IDENTITY`)
				connection.Run("SELECT count(*) FROM renamed; DROP TABLE renamed, scratch")
			}
			runtime.ReadMemStats(&after)
			minSize = min(minSize, after.TotalAlloc-before.TotalAlloc)
		}
		return minSize
	}
	const createTables = `DO $$ BEGIN FOR i IN %d..%d LOOP EXECUTE 'CREATE TABLE t' || i || ' (id serial PRIMARY KEY, name text UNIQUE)'; END LOOP; END $$`
	connection.Run(fmt.Sprintf(createTables, 1, 50))
	smallCatalogBytes := measureAllocatedBytes()
	connection.Run(fmt.Sprintf(createTables, 51, 3000))
	connection.Run("VACUUM")
	require.Less(t, measureAllocatedBytes(), 3*smallCatalogBytes)
}
