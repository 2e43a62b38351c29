package sql_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// scriptedCluster calls hooks in the methods of its transactions.
type scriptedCluster struct {
	kv.Cluster
	mutex sync.Mutex
	// hooks holds, by the name of a method, one hook for each of its next calls. An error replaces the call.
	hooks map[string][]func(context.Context) error
}

func startScriptedNode(t *testing.T, options sql.Options) (*sqltest.Node, *scriptedCluster) {
	cluster := storagetest.NewCluster(t)
	scripted := &scriptedCluster{Cluster: cluster, hooks: map[string][]func(context.Context) error{}}
	options.Cluster = scripted
	return sqltest.StartNodeWithOptions(t, cluster, options, pgwire.Options{}), scripted
}

func (c *scriptedCluster) addHook(method string, hook func(context.Context) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hooks[method] = append(c.hooks[method], hook)
}

func (c *scriptedCluster) addResults(method string, results ...error) {
	for _, result := range results {
		c.addHook(method, func(context.Context) error { return result })
	}
}

// runHook pauses the meter, as a call to storage does. A hook may await another session, which needs the only slot of a small node.
func (t scriptedTxn) runHook(ctx context.Context, method string) error {
	c := t.cluster
	c.mutex.Lock()
	hooks := c.hooks[method]
	c.hooks[method] = hooks[min(1, len(hooks)):]
	c.mutex.Unlock()
	if len(hooks) == 0 {
		return nil
	}
	t.meter.Pause()
	defer t.meter.Resume()
	return hooks[0](ctx)
}

func (c *scriptedCluster) OpenDatabase(ctx context.Context, name string, cached kv.Version) (kv.Database, kv.Header, kv.Catalog, error) {
	database, header, stored, err := c.Cluster.OpenDatabase(ctx, name, cached)
	return scriptedDatabase{database, c}, header, stored, err
}

type scriptedDatabase struct {
	kv.Database
	cluster *scriptedCluster
}

func (d scriptedDatabase) Begin(options kv.TxnOptions) kv.Txn {
	return scriptedTxn{d.Database.Begin(options), d.cluster, options.Meter}
}

type scriptedTxn struct {
	kv.Txn
	cluster *scriptedCluster
	meter   *admission.Meter
}

func (t scriptedTxn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if err := t.runHook(ctx, "Read"); err != nil {
		return nil, err
	}
	return t.Txn.Read(ctx, reads, options)
}

func (t scriptedTxn) RestartStatement(ctx context.Context) error {
	if err := t.runHook(ctx, "RestartStatement"); err != nil {
		return err
	}
	return t.Txn.RestartStatement(ctx)
}

func (t scriptedTxn) LockSpans(ctx context.Context, spans []keys.Span, mode kv.SpanLockMode, isNoWait bool) error {
	if err := t.runHook(ctx, "LockSpans"); err != nil {
		return err
	}
	return t.Txn.LockSpans(ctx, spans, mode, isNoWait)
}

func (t scriptedTxn) FindMigration(ctx context.Context, spans []keys.Span, shouldWait bool) (bool, error) {
	if err := t.runHook(ctx, "FindMigration"); err != nil {
		return false, err
	}
	return t.Txn.FindMigration(ctx, spans, shouldWait)
}

func (t scriptedTxn) Commit(ctx context.Context) (kv.Version, error) {
	if err := t.runHook(ctx, "Commit"); err != nil {
		return 0, err
	}
	return t.Txn.Commit(ctx)
}

// Check calls its hook after a failure.
func (t scriptedTxn) Check(ctx context.Context) error {
	err := t.Txn.Check(ctx)
	if err != nil {
		_ = t.runHook(ctx, "Check")
	}
	return err
}

// CommitPatch calls its hook after the commit.
func (t scriptedTxn) CommitPatch(ctx context.Context, key, patch []byte, returnsValue bool) (kv.PatchResult, error) {
	result, err := t.Txn.CommitPatch(ctx, key, patch, returnsValue)
	_ = t.runHook(ctx, "CommitPatch")
	return result, err
}

func TestFailedRetryPreventsCommit(t *testing.T) {
	timeout := sqlstate.Errorf(sqlstate.QueryCanceled, "injected timeout")
	for name, script := range map[string]func(*scriptedCluster){
		"the first restart fails": func(cluster *scriptedCluster) {
			cluster.addResults("Read", nil, kv.ErrConflict)
			cluster.addResults("RestartStatement", sqlstate.Errorf(sqlstate.OutOfMemory, "injected failure"))
		},
		"the second restart fails": func(cluster *scriptedCluster) {
			cluster.addResults("Read", nil, kv.ErrConflict, kv.ErrConflict)
			cluster.addResults("RestartStatement", nil, timeout)
		},
		"every attempt conflicts": func(cluster *scriptedCluster) {
			cluster.addResults("Read", nil)
			for range 101 {
				cluster.addResults("Read", kv.ErrConflict)
			}
		},
	} {
		node, cluster := startScriptedNode(t, sql.Options{})
		app := sqltest.Connect(t, node.CreateDatabase("shop"))
		app.Run("CREATE TABLE item (id int PRIMARY KEY)")
		app.Run("BEGIN; SAVEPOINT step")
		script(cluster)
		results, err := app.Exec(t.Context(), "INSERT INTO item SELECT count(*) FROM item; RELEASE step; SAVEPOINT step; SELECT * FROM item").ReadAll()
		require.Error(t, err, name)
		require.Len(t, results, 3, name)
		app.Run("ROLLBACK TO step")
		require.Equal(t, "40001", app.TryRun("COMMIT"), name)
	}
}

func TestCommittedStatementReportsItsCommit(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{MemoryLimit: 32 << 20})
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE TABLE page (id int PRIMARY KEY, n int, body text); INSERT INTO page VALUES (1, 0, repeat('x', 30000))")
	cluster.addHook("CommitPatch", func(ctx context.Context) error {
		_ = app.CancelRequest(t.Context())
		<-ctx.Done()
		return nil
	})
	const update = "UPDATE page SET n = n + 1 WHERE id = 1 RETURNING n"
	require.Equal(t, "1", app.Run(update+strings.Repeat(", body", 10)))
	require.Equal(t, "40003", app.TryRun(update+strings.Repeat(", body", 1000)))
	require.Equal(t, "2", app.Run("SELECT n FROM page"))
}

func TestCursorThatFailsToOpenReleasesItsRows(t *testing.T) {
	registry := prometheus.NewRegistry()
	app := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: 32 << 20, Registerer: registry}).CreateDatabase("shop"))
	const query = `SELECT CASE WHEN g <= 70 THEN repeat('x', 100000 + g) ELSE ROW(ROW(ROW(repeat('"', 200000 + g))))::text END FROM generate_series(1, 71) g`
	for _, text := range []string{
		"DECLARE c CURSOR WITH HOLD FOR " + query,
		"DO $$ DECLARE c CURSOR FOR " + query + "; BEGIN OPEN c; MOVE ALL IN c; END $$",
		// OPEN computes all rows only for a write.
		"DO $$ DECLARE c refcursor; BEGIN CREATE TABLE copy (body text); OPEN c FOR INSERT INTO copy " + query + " RETURNING *; END $$",
	} {
		require.Equal(t, "53200", app.TryRun(text))
		require.Less(t, getMetric(t, registry, "memory_bytes"), float64(4<<20), text)
	}
}

func TestCursorDoesNotSkipTheRowsOfAFailedFetch(t *testing.T) {
	app := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}).CreateDatabase("shop"))
	app.Run("BEGIN")
	app.Run(`DECLARE c CURSOR FOR SELECT g, ROW(ROW(ROW(ROW(ROW(repeat('"', CASE g WHEN 2 THEN 1000000 ELSE 1 END)))))) FROM generate_series(1, 3) g`)
	app.Run("SAVEPOINT s")
	require.Equal(t, "53200", app.TryRun("FETCH 2 FROM c"))
	app.Run("ROLLBACK TO s")
	require.Equal(t, "55000", app.TryRun("FETCH 2 FROM c"))
}

func TestErrorComesFromTheCurrentSchema(t *testing.T) {
	migratorURL, appURL := startTwoNodes(t)
	migrator, app := sqltest.Connect(t, migratorURL), sqltest.Connect(t, appURL)
	migrator.Run("CREATE TABLE item (id int)")
	app.Run("SET default_transaction_read_only = on")
	replaceFunction := func(body string) {
		migrator.Run("CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ BEGIN " + body + "; RETURN 1; END $$")
	}
	for body, expectedCode := range map[string]string{
		"RAISE SQLSTATE '40001'": "40001", "RAISE SQLSTATE '40P01'": "40P01", "RAISE SQLSTATE '57P04'": "57P04", "INSERT INTO item VALUES (1)": "25006",
	} {
		replaceFunction(body)
		require.Equal(t, expectedCode, app.TryRun("SELECT f()"), body)
		replaceFunction("NULL")
		require.Equal(t, "1", app.Run("SELECT f()"), body)
	}
	migrator.Run("CREATE SEQUENCE number")
	require.Equal(t, "25006", app.TryRun("SELECT nextval("+migrator.Run("SELECT 'number'::regclass::oid")+")"))
	replaceFunction("PERFORM pg_sleep(1e6)")
	app.Run("SELECT FROM item; SET statement_timeout = '1s'")
	replaceFunction("NULL")
	// The first timeout shows that the function is outdated.
	app.TryRun("SELECT f()")
	require.Equal(t, "1", app.Run("SELECT f()"))
}

func TestDeadlockOfARestartIsReplayed(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE TABLE item (id int PRIMARY KEY)")
	app.Run("BEGIN")
	app.Run("INSERT INTO item SELECT count(*) FROM item")
	// The second pair occurs during the replay.
	deadlock := sqlstate.Errorf(sqlstate.DeadlockDetected, "injected deadlock")
	cluster.addResults("Read", kv.ErrConflict, kv.ErrConflict)
	cluster.addResults("RestartStatement", deadlock, deadlock)
	require.Equal(t, "1", app.Run("SELECT count(*) FROM item"))
	app.Run("COMMIT")
}

func TestLostBlockFailsItsCommitAfterANestedTransaction(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE TABLE item (id int PRIMARY KEY)")
	for _, failsAgain := range []bool{false, true} {
		app.Run("BEGIN")
		app.Run("INSERT INTO item VALUES (1)")
		cluster.addResults("Read", nil, kv.ErrConflict, kv.ErrConflict)
		cluster.addResults("RestartStatement", nil, sqlstate.Errorf(sqlstate.QueryCanceled, "injected timeout"))
		require.Equal(t, "57014", app.TryRun("INSERT INTO item SELECT 2 + count(*) FROM item; SAVEPOINT a; SELECT * FROM item"))
		app.Run("ROLLBACK TO a")
		app.Run("RELEASE a; SAVEPOINT b; RELEASE b")
		if failsAgain {
			require.Equal(t, "40001", app.TryRun("SELECT 1"))
		}
		require.Equal(t, "40001", app.TryRun("COMMIT"))
		require.EqualValues(t, 'I', app.TxStatus())
	}
}

func TestRetryGivesEachStatementItsOwnTimeout(t *testing.T) {
	t.Parallel()
	node, cluster := startScriptedNode(t, sql.Options{})
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE TABLE item (id int); SET statement_timeout = '2s'")
	cluster.addResults("Read", kv.ErrConflict)
	app.Run(strings.Repeat("SELECT pg_sleep(0.25);", 9) + "SELECT * FROM item")
	cluster.addResults("Read", kv.ErrConflict)
	require.Equal(t, "57014", app.TryRun("SELECT 1; SELECT count(*), pg_sleep(1e6) FROM item"))
}

func TestRoutineCannotCatchTheEndOfAWaitThatPostgreSQLLacks(t *testing.T) {
	t.Parallel()
	holder, writer := startShop(t)
	holder.Run("BEGIN")
	holder.Run("INSERT INTO purchase (note) SELECT sum(price) FROM product")
	require.Equal(t, "55P03", writer.TryRun(`DO $$ BEGIN
		INSERT INTO purchase (note) VALUES ('restock'); COMMIT;
		BEGIN INSERT INTO product VALUES (2, 20, 0); EXCEPTION WHEN OTHERS THEN END;
	END $$`))
}

func TestOthersCatchesOnlyTheErrorsThatPostgreSQLHas(t *testing.T) {
	holder, writer := startShop(t)
	writer.Run("SET lock_timeout = 50")
	for _, testCase := range []struct{ held, statement, condition, expected string }{
		{"INSERT INTO purchase (note) SELECT sum(price) FROM product", "UPDATE product SET price = 11", "OTHERS", "55P03"},
		{"INSERT INTO purchase (note) SELECT sum(price) FROM product", "UPDATE product SET price = 11", "lock_not_available", ""},
		{"CREATE TABLE first ()", "CREATE TABLE second ()", "OTHERS", "55P03"},
		{"UPDATE product SET price = 11 WHERE id = 1", "UPDATE product SET price = 12 WHERE id = 1", "OTHERS", ""},
		{"INSERT INTO purchase (note) SELECT sum(price) FROM product", "ALTER TABLE product ADD name text", "OTHERS", ""},
		{"SELECT 1", "INSERT INTO purchase (note) VALUES (repeat('x', 17 << 20))", "OTHERS", "54000"},
		{"SELECT 1", "PERFORM chr(0)", "OTHERS", ""},
		{"SELECT 1", "PERFORM array_remove(ARRAY[[1]], 1)", "OTHERS", ""},
		{"SELECT 1", "EXECUTE 'COMMIT'", "OTHERS", ""},
		{"SELECT 1", "LISTEN news", "OTHERS", "0A000"},
		{"SELECT 1", "LISTEN news", "feature_not_supported", ""},
		{"SELECT 1", "CREATE ROLE reader", "OTHERS", ""},
		{"SELECT 1", "CREATE EXTENSION missing", "OTHERS", ""},
	} {
		holder.Run("BEGIN; " + testCase.held)
		writer.Run("BEGIN")
		routine := "DO $$ BEGIN " + testCase.statement + "; EXCEPTION WHEN " + testCase.condition + " THEN END $$"
		require.Equal(t, testCase.expected, writer.TryRun(routine), routine)
		writer.Run("ROLLBACK")
		holder.Run("ROLLBACK")
	}
}

func TestRetriedStatementKeepsItsOwnTimeout(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE TABLE item (id int); CREATE SEQUENCE attempt")
	cluster.addResults("Read", kv.ErrConflict)
	require.Equal(t, "57014", app.TryRun(`SET statement_timeout = '2s'; SELECT pg_sleep(20 * (nextval('attempt') - 1));
		SET statement_timeout = 0; SELECT count(*) FROM item`))
}

func TestViolationThatEndsFailsNoLaterStatement(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app, other := openShop(t, node)
	cluster.addHook("Check", func(ctx context.Context) error { return other.Exec(ctx, "DELETE FROM product").Close() })
	require.Equal(t, "1", app.Run("INSERT INTO product VALUES (1); SELECT count(*) FROM product"))
}

func TestReplayThatCannotLockReportsTheConflict(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app, _ := openShop(t, node)
	app.Run("BEGIN; LOCK TABLE purchase NOWAIT")
	cluster.addResults("Read", sqlstate.Errorf(sqlstate.DeadlockDetected, "deadlock detected"))
	cluster.addResults("LockSpans", sqlstate.Errorf(sqlstate.LockNotAvailable, "could not obtain lock on row"))
	require.Equal(t, "40P01", app.TryRun("SELECT price FROM product"))
}

func TestStatementWithManyNoticesIsRetried(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app, _ := openShop(t, node)
	cluster.addResults("Read", nil, kv.ErrConflict)
	require.Empty(t, app.TryRun(`DO $$ BEGIN
		PERFORM FROM product;
		FOR i IN 1..100 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
		PERFORM FROM purchase;
	END $$`))
}
