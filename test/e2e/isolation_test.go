package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

// TestTenantsAreIsolated runs every tenant on one query node. testDeletion covers connections that outlive a database.
func TestTenantsAreIsolated(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *harness.Cluster){
		"cancel requests": testCancelRequestIsolation,
		"credentials":     testCredentialIsolation,
		"locks":           testLockIsolation,
		"names":           testNameIsolation,
		"shared plans":    testSharedPlanIsolation,
	})
}

// connectToTwins creates databases with identical catalogs, which therefore share plans. Each stores its own name.
func connectToTwins(t *testing.T, cluster *harness.Cluster, names ...string) (connections []*pgx.Conn) {
	for _, name := range names {
		connection := cluster.CreateDatabase(t, name, harness.LargeBudget).Connect(t, 0)
		harness.Execute(t, connection, `
			CREATE TABLE notes (id serial PRIMARY KEY, owner text UNIQUE DEFAULT current_database(), version integer DEFAULT 0);
			CREATE VIEW owners AS SELECT owner FROM notes;
			CREATE FUNCTION get_owner() RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN (SELECT owner FROM notes); END'`)
		harness.Execute(t, connection, "INSERT INTO notes DEFAULT VALUES")
		connections = append(connections, connection)
	}
	return connections
}

func testSharedPlanIsolation(t *testing.T, cluster *harness.Cluster) {
	const roundCount = 100
	// Each name is a prefix of the next.
	names := []string{"plan", "plan_", "plan_0"}
	var group errgroup.Group
	ctx := harness.NewContext(t)
	for index, connection := range connectToTwins(t, cluster, names...) {
		harness.Execute(t, connection, "SELECT set_config('app.owner', $1, false)", names[index])
		group.Go(func() error {
			for round := 1; round <= roundCount; round++ {
				var actual string
				err := connection.QueryRow(ctx, `UPDATE notes SET version = version + 1 WHERE id = 1
					RETURNING concat_ws(' ', owner, (SELECT owner FROM owners), get_owner(), current_database(), current_user,
						current_setting('app.owner'), (SELECT string_agg(datname, '') FROM pg_database), version, nextval('notes_id_seq') > version)`,
				).Scan(&actual)
				if err != nil {
					return err
				}
				if expected := fmt.Sprintf("%s%d t", strings.Repeat(names[index]+" ", 7), round); actual != expected {
					return fmt.Errorf("result is %q, expected %q", actual, expected)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func testNameIsolation(t *testing.T, cluster *harness.Cluster) {
	connections := connectToTwins(t, cluster, "reader", "neighbor")
	reader, neighbor := connections[0], connections[1]
	harness.Execute(t, neighbor, "CREATE TABLE secrets (value text); INSERT INTO secrets VALUES ('secret'); PREPARE get_secret AS TABLE secrets")
	secretsOID := harness.QueryValue[int64](t, neighbor, "SELECT 'secrets'::regclass::bigint")
	for statement, expectedCode := range map[string]sqlstate.Code{
		"TABLE secrets":                       sqlstate.UndefinedTable,
		"TABLE neighbor.secrets":              sqlstate.UndefinedTable,
		"TABLE neighbor.public.notes":         sqlstate.FeatureNotSupported,
		"EXECUTE get_secret":                  sqlstate.InvalidSQLStatementName,
		"SELECT pg_database_size('neighbor')": sqlstate.InvalidCatalogName,
		"DROP DATABASE neighbor":              sqlstate.FeatureNotSupported,
	} {
		_, err := reader.Exec(harness.NewContext(t), statement)
		require.Error(t, err, statement)
		harness.RequireSQLState(t, err, expectedCode)
	}
	for _, statement := range []string{"SET ROLE neighbor", "SET SESSION AUTHORIZATION neighbor"} {
		_, err := reader.Exec(harness.NewContext(t), statement)
		require.Error(t, err, statement)
	}
	require.Zero(t, harness.QueryValue[int](t, reader, "SELECT count(*) FROM pg_class WHERE oid::bigint = $1", secretsOID))

	harness.Execute(t, reader, "DROP SCHEMA public CASCADE")
	require.Equal(t, "neighbor", harness.QueryValue[string](t, neighbor, "SELECT owner FROM owners"))
}

func testLockIsolation(t *testing.T, cluster *harness.Cluster) {
	for _, connection := range connectToTwins(t, cluster, "first-locker", "second-locker") {
		harness.Execute(t, connection, "BEGIN; SELECT * FROM notes FOR UPDATE NOWAIT; LOCK TABLE notes NOWAIT")
		require.True(t, harness.QueryValue[bool](t, connection, "SELECT pg_try_advisory_lock(1)"))
	}
}

func testCredentialIsolation(t *testing.T, cluster *harness.Cluster) {
	own, other := cluster.CreateDatabase(t, "own", nil), cluster.CreateDatabase(t, "other", nil)
	own.Connect(t, 0)
	other.Connect(t, 0)
	for _, names := range [][2]string{{own.Name, other.Name}, {other.Name, other.Name}, {other.Name, own.Name}} {
		config, err := pgx.ParseConfig(own.GetURI(0))
		require.NoError(t, err)
		config.User, config.Database = names[0], names[1]
		_, err = pgx.ConnectConfig(harness.NewContext(t), config)
		harness.RequireSQLState(t, err, sqlstate.InvalidPassword)
	}
}

func testCancelRequestIsolation(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	database := cluster.CreateDatabase(t, "waiter", harness.LargeBudget)
	holder, waiter := database.Connect(t, 0), database.Connect(t, 0)
	canceler := cluster.CreateDatabase(t, "canceler", nil).Connect(t, 0)
	harness.Execute(t, holder, "CREATE SEQUENCE started; SELECT pg_advisory_lock(1)")
	var group errgroup.Group
	group.Go(func() error {
		_, err := waiter.Exec(ctx, "SELECT nextval('started'); SELECT pg_advisory_lock(1)")
		return err
	})
	harness.WaitUntil(t, "the statement has started", func() bool {
		return harness.QueryValue[bool](t, holder, "SELECT is_called FROM started")
	})

	request, err := (&pgproto3.CancelRequest{ProcessID: waiter.PgConn().PID(), SecretKey: canceler.PgConn().SecretKey()}).Encode(nil)
	require.NoError(t, err)
	for _, node := range cluster.QueryNodes {
		socket, err := net.Dial("tcp", node.Address)
		require.NoError(t, err)
		_, err = socket.Write(request)
		require.NoError(t, err)
		// The node closes the socket once it has handled the request.
		_, err = io.ReadAll(socket)
		require.NoError(t, err)
		require.NoError(t, socket.Close())
	}
	for _, function := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
		var isSignaled bool
		err := canceler.QueryRow(ctx, fmt.Sprintf("SELECT %s(%d)", function, waiter.PgConn().PID())).Scan(&isSignaled)
		require.False(t, err == nil && isSignaled, function)
	}
	harness.Execute(t, holder, "SELECT pg_advisory_unlock(1)")
	require.NoError(t, group.Wait())
}
