package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

func TestDatabaseControls(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *harness.Cluster){
		"clone":               testClone,
		"delete protection":   testDeleteProtection,
		"read-only passwords": testReadOnlyPasswordChanges,
		"read-only session":   testReadOnlySession,
		"suspension":          testSuspension,
	})
}

func runDatabaseCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	output, err := cluster.RunCommand(t, append([]string{"db"}, arguments...)...)
	require.NoError(t, err)
	return output
}

func sendHTTPQuery(t *testing.T, cluster *harness.Cluster, database harness.Database, statement string) string {
	request, err := http.NewRequestWithContext(harness.NewContext(t), http.MethodPost, cluster.QueryNodes[0].HTTPURL+"/sql", strings.NewReader(`{"query": "`+statement+`"}`))
	require.NoError(t, err)
	request.Header.Set("Neon-Connection-String", database.GetURI(0))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func connectThroughWebSocket(t *testing.T, cluster *harness.Cluster, database harness.Database) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(database.GetURI(0) + "?sslmode=disable")
	require.NoError(t, err)
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		socket, _, err := websocket.Dial(ctx, cluster.QueryNodes[0].HTTPURL+"/v2", nil) //nolint:bodyclose // Dial closes it.
		require.NoError(t, err)
		return websocket.NetConn(t.Context(), socket, websocket.MessageBinary), nil
	}
	return pgx.ConnectConfig(harness.NewContext(t), config)
}

// cloneDatabase creates a database with the password of source.
func cloneDatabase(t *testing.T, cluster *harness.Cluster, source harness.Database, name string, flags ...string) harness.Database {
	runDatabaseCommand(t, cluster, append([]string{"create", name, "--source", source.Name, "--password", source.Password}, flags...)...)
	source.Name = name
	return source
}

func testClone(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	source := cluster.CreateDatabase(t, "source", harness.LargeBudget)
	connection := source.Connect(t, 0)
	harness.Execute(t, connection, `CREATE TABLE items (id serial PRIMARY KEY, name text UNIQUE); INSERT INTO items (name) VALUES ('first');
		CREATE TABLE dropped AS SELECT repeat('x', 100000)`)
	harness.Execute(t, connection, "DROP TABLE dropped; SELECT pg_advisory_lock(1)")
	small := cloneDatabase(t, cluster, source, "small_clone")
	harness.Execute(t, connection, "INSERT INTO items (name) SELECT md5(i::text) FROM generate_series(1, 9999) i")
	large := cloneDatabase(t, cluster, source, "large_clone")
	_, err := cluster.Admin.CloneDatabase(ctx, large.Name, adminapi.DatabaseSettings{}, &adminapi.Source{Database: source.Name})
	require.True(t, adminapi.HasStatus(err, http.StatusConflict), err)
	runDatabaseCommand(t, cluster, "delete", source.Name)
	_, err = cluster.Admin.CloneDatabase(ctx, "late_clone", adminapi.DatabaseSettings{}, &adminapi.Source{Database: source.Name})
	require.True(t, adminapi.HasStatus(err, http.StatusNotFound), err)

	described, err := cluster.Admin.GetDatabase(ctx, small.Name)
	require.NoError(t, err)
	require.InDelta(t, 5000, described.Usage.StorageBytes, 4900)
	for rowCount, clone := range map[int]harness.Database{1: small, 10_000: large} {
		connection := clone.Connect(t, 1)
		require.Equal(t, rowCount, harness.QueryValue[int](t, connection, "SELECT count(*) FROM items"))
		require.Greater(t, harness.QueryValue[int](t, connection, "INSERT INTO items (name) VALUES ('new') RETURNING id"), rowCount)
		require.True(t, harness.QueryValue[bool](t, connection, "SELECT pg_try_advisory_lock(1)"))
		runDatabaseCommand(t, cluster, "check", clone.Name)
	}
}

func testDeleteProtection(t *testing.T, cluster *harness.Cluster) {
	runDatabaseCommand(t, cluster, "create", "protected", "--delete-protection")
	require.Contains(t, runDatabaseCommand(t, cluster, "update", "protected", "--burst-ru=5", "--json"), `"delete_protection": true`)
	require.True(t, adminapi.HasStatus(cluster.Admin.DeleteDatabase(harness.NewContext(t), "protected"), http.StatusConflict))
	runDatabaseCommand(t, cluster, "update", "protected", "--no-delete-protection")
	runDatabaseCommand(t, cluster, "delete", "protected")
}

func testSuspension(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	database := cluster.CreateDatabase(t, "suspended", nil)
	idle, inTransaction := database.Connect(t, 0), database.Connect(t, 1)
	tunneled, err := connectThroughWebSocket(t, cluster, database)
	require.NoError(t, err)
	harness.Execute(t, idle, "CREATE TABLE items (id int PRIMARY KEY)")
	harness.Execute(t, inTransaction, "BEGIN; INSERT INTO items VALUES (1)")
	require.Contains(t, sendHTTPQuery(t, cluster, database, "SELECT 1"), `"rows"`)
	for _, connection := range []*pgx.Conn{idle, inTransaction} {
		harness.WaitUntil(t, "the query nodes know each other", func() bool {
			return harness.QueryValue[int](t, connection, "SELECT count(*) FROM pg_stat_activity") == 3
		})
	}

	runDatabaseCommand(t, cluster, "update", database.Name, "--suspended")
	for _, connection := range []*pgx.Conn{idle, inTransaction, tunneled} {
		harness.RequireSQLState(t, connection.PgConn().WaitForNotification(ctx), sqlstate.AdminShutdown)
	}
	_, err = pgx.Connect(ctx, database.GetURI(1))
	harness.RequireSQLState(t, err, sqlstate.ObjectNotInPrerequisiteState)
	_, err = connectThroughWebSocket(t, cluster, database)
	harness.RequireSQLState(t, err, sqlstate.ObjectNotInPrerequisiteState)
	require.Contains(t, sendHTTPQuery(t, cluster, database, "SELECT 1"), `"55000"`)
	runDatabaseCommand(t, cluster, "check", database.Name)

	runDatabaseCommand(t, cluster, "update", database.Name, "--no-suspended")
	harness.Execute(t, database.Connect(t, 0), "INSERT INTO items VALUES (1)")
	require.Contains(t, sendHTTPQuery(t, cluster, database, "SELECT 1"), `"rows"`)
}

func testReadOnlyPasswordChanges(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	database := cluster.CreateDatabase(t, "two_passwords", nil)
	requireMode := func(password, expected string) {
		database.Password = password
		tunneled, err := connectThroughWebSocket(t, cluster, database)
		require.NoError(t, err)
		for _, connection := range []*pgx.Conn{database.Connect(t, 1), tunneled} {
			require.Equal(t, expected, harness.QueryValue[string](t, connection, "SHOW transaction_read_only"))
		}
		require.Contains(t, sendHTTPQuery(t, cluster, database, "SHOW transaction_read_only"), `"`+expected+`"`)
	}
	runDatabaseCommand(t, cluster, "update", database.Name, "--read-only-password=first")
	runDatabaseCommand(t, cluster, "update", database.Name, "--password=second")
	requireMode("first", "on")
	requireMode("second", "off")
	for _, settings := range []adminapi.DatabaseSettings{{Password: new("first")}, {ReadOnlyPassword: new("second")}} {
		_, err := cluster.Admin.UpdateDatabase(ctx, database.Name, settings)
		require.True(t, adminapi.HasStatus(err, http.StatusBadRequest), err)
	}
	for _, deletion := range []string{`""`, "null"} {
		runDatabaseCommand(t, cluster, "update", database.Name, "--password=first", "--read-only-password=second")
		requireMode("second", "on")
		_, content := sendRequest(t, cluster, http.MethodPatch, "/v1/databases/"+database.Name, `{"read_only_password": `+deletion+`}`)
		require.Contains(t, string(content), `"has_read_only_password":false`)
		_, err := pgx.Connect(ctx, database.GetURI(0))
		harness.RequireSQLState(t, err, sqlstate.InvalidPassword)
	}
}

func testReadOnlySession(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	database := cluster.CreateDatabase(t, "read_only", nil)
	writer := database.Connect(t, 0)
	harness.Execute(t, writer, `CREATE TABLE items (id serial PRIMARY KEY, count int); INSERT INTO items (count) VALUES (0);
		CREATE FUNCTION increment() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN UPDATE items SET count = count + 1; END'`)
	database.Password = "reader"
	runDatabaseCommand(t, cluster, "update", database.Name, "--read-only-password", database.Password)
	reader, err := pgx.Connect(ctx, database.GetURI(1)+"?default_transaction_read_only=off")
	require.NoError(t, err)
	defer reader.Close(ctx)

	const update = "UPDATE items SET count = count + 1 WHERE id = 1"
	for _, preparation := range []string{"SET default_transaction_read_only = off", "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE", "RESET ALL", "DISCARD ALL"} {
		harness.Execute(t, reader, preparation)
		for _, statement := range []string{
			update, "INSERT INTO items VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET count = 2", "TRUNCATE items", "EXPLAIN ANALYZE " + update,
			"WITH deleted AS (DELETE FROM items RETURNING id) TABLE deleted", "COPY items FROM STDIN", "COPY (DELETE FROM items RETURNING id) TO STDOUT",
			"SELECT increment()", "DO 'BEGIN " + update + "; END'", "SELECT * INTO copied FROM items", "CREATE TEMPORARY TABLE copied (id int)",
			"ALTER DATABASE read_only SET statement_timeout = 1", "SELECT nextval('items_id_seq')", "SELECT setval('items_id_seq', 9)",
			"BEGIN READ WRITE", "SET transaction_read_only = off", "SELECT set_config('transaction_read_only', 'off', false)",
			"BEGIN; SAVEPOINT first; ROLLBACK TO first; " + update, "BEGIN; COMMIT AND CHAIN; " + update,
			"SELECT * FROM items FOR UPDATE", "SELECT * FROM items FOR KEY SHARE", "BEGIN; LOCK TABLE items", "BEGIN; LOCK TABLE items IN SHARE MODE",
			"SELECT pg_advisory_lock(1)", "SELECT pg_try_advisory_xact_lock_shared(1)",
		} {
			_, err := reader.Exec(ctx, statement)
			require.ErrorContains(t, err, string(sqlstate.ReadOnlySQLTransaction), statement)
			harness.Execute(t, reader, "ROLLBACK")
		}
		_, err = reader.Exec(ctx, "RESET transaction_read_only; "+update)
		harness.RequireSQLState(t, err, sqlstate.FeatureNotSupported)
	}
	for _, function := range []string{"pg_terminate_backend", "pg_cancel_backend"} {
		_, err = reader.Exec(ctx, "SELECT "+function+"($1)", writer.PgConn().PID())
		harness.RequireSQLState(t, err, sqlstate.InsufficientPrivilege)
	}
	require.Contains(t, sendHTTPQuery(t, cluster, database, update), `"25006"`)

	harness.Execute(t, reader, "BEGIN; LOCK TABLE items IN ACCESS SHARE MODE")
	require.Zero(t, harness.QueryValue[int](t, reader, "SELECT count FROM items"))
	harness.Execute(t, writer, "BEGIN; LOCK TABLE items NOWAIT; "+update+"; COMMIT")
	require.Equal(t, 2, harness.QueryValue[int](t, writer, "SELECT nextval('items_id_seq')"))
}
