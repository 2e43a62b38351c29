package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// startShop returns two connections to a database with one product.
func startShop(t *testing.T) (app, other *sqltest.Connection) {
	return openShop(t, sqltest.StartNode(t))
}

// startFailingShop is startShop with a function that loses every lock, as a crash of the leader does.
func startFailingShop(t *testing.T) (app, other *sqltest.Connection, loseLocks func()) {
	node := sqltest.StartNode(t)
	app, other = openShop(t, node)
	return app, other, node.Cluster.Restart
}

func openShop(t *testing.T, node *sqltest.Node) (app, other *sqltest.Connection) {
	url := node.CreateDatabase("shop")
	app, other = sqltest.Connect(t, url), sqltest.Connect(t, url)
	app.Run(`CREATE TABLE product (id int PRIMARY KEY, price int, sold int);
		CREATE TABLE purchase (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), note text);
		INSERT INTO product VALUES (1, 10, 0)`)
	return app, other
}

func TestReplayKeepsGeneratedKeys(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	app.Run("BEGIN")
	app.Run("SELECT min(price) FROM product")
	expected := app.Run("INSERT INTO purchase (note) VALUES ('a') RETURNING (id, token)")
	loseLocks()
	other.Run("UPDATE product SET sold = sold + 10 WHERE id = 1; INSERT INTO product VALUES (2, 20, 0)")
	app.Run("COMMIT")
	require.Equal(t, expected, other.Run("SELECT string_agg((id, token)::text, '') FROM purchase"))
}

func TestReplayRepeatsSavepointsErrorsAndCurrval(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	app.Run("INSERT INTO purchase (note) VALUES ('before')")
	app.Run("BEGIN")
	app.Run("INSERT INTO purchase (id, note) VALUES (0, lastval())")
	require.Equal(t, "10", app.Run("SELECT min(price) FROM product WHERE id < 2"))
	app.Run("SET LOCAL app.note = 'kept'; SAVEPOINT s; INSERT INTO purchase (note) VALUES ('discarded')")
	require.Equal(t, "23505", app.TryRun("INSERT INTO purchase (id) VALUES (1)"))
	require.Equal(t, "25P02", app.TryRun("SELECT 1"))
	app.Run("ROLLBACK TO s")
	loseLocks()
	other.Run("UPDATE product SET sold = 5 WHERE id = 1; ALTER TABLE product ADD color text")
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
	app.Run("INSERT INTO purchase (note) VALUES (current_setting('app.note')); SAVEPOINT t; DELETE FROM purchase; ROLLBACK TO t")
	app.Run("COMMIT")
	require.Equal(t, "(1,10,6,)", other.Run("SELECT string_agg(product::text, '' ORDER BY id) FROM product"))
	require.Equal(t, "1 before kept", other.Run("SELECT string_agg(note, ' ' ORDER BY id) FROM purchase"))
}

func TestDivergedReplayCommitsNothing(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	app.Run("BEGIN")
	app.Run("INSERT INTO purchase (note) VALUES ('a')")
	require.Equal(t, "10", app.Run("SELECT min(price) FROM product"))
	app.Run("SAVEPOINT s")
	loseLocks()
	other.Run("UPDATE product SET price = 20")
	require.Equal(t, "40001", app.TryRun("UPDATE product SET sold = 1 WHERE id = 1"))
	app.Run("ROLLBACK TO s")
	require.Equal(t, "40001", app.TryRun("INSERT INTO purchase (note) VALUES ('b')"))
	app.Run("ROLLBACK TO s")
	require.Equal(t, "40001", app.TryRun("COMMIT"))
	require.Equal(t, "0", app.Run("SELECT count(*) FROM purchase"))
}

func TestUnrepeatableStatementPreventsReplay(t *testing.T) {
	for _, text := range []string{
		"DECLARE c CURSOR FOR SELECT 1",
		"SELECT generate_series(1, 100000)", "SELECT clock_timestamp() FROM generate_series(1, 1100)", "SELECT '" + strings.Repeat("x", 1<<20) + "' IS NULL",
	} {
		app, other, loseLocks := startFailingShop(t)
		app.Run("BEGIN")
		app.Run(text)
		app.Run("INSERT INTO purchase (note) SELECT min(price) FROM product")
		loseLocks()
		other.Run("INSERT INTO product VALUES (2, 20, 0)")
		require.Equal(t, "40001", app.TryRun("COMMIT"), "%.40s", text)
	}
}

func TestReplayRepeatsRandomValues(t *testing.T) {
	app, other, loseLocks := startFailingShop(t)
	app.Run("CREATE EXTENSION pgcrypto")
	app.Run("BEGIN")
	note := app.Run(`INSERT INTO purchase (note) SELECT concat(random(), random(1, 1000000), random_normal(), gen_random_bytes(8), gen_salt('bf'),
		array_shuffle('{1,2,3,4,5,6,7,8}'::int[]), min(price)) FROM product RETURNING note`)
	loseLocks()
	other.Run("INSERT INTO product VALUES (2, 20, 0)")
	app.Run("COMMIT")
	require.Equal(t, note, app.Run("SELECT note FROM purchase"))
	require.NotEqual(t, app.Run("SELECT random()"), app.Run("SELECT random()"))
}

func TestReplayFailsAfterAReturnedClockReading(t *testing.T) {
	for _, reading := range []string{"clock_timestamp()", "timeofday()"} {
		app, other, loseLocks := startFailingShop(t)
		app.Run("BEGIN")
		app.Run("INSERT INTO purchase (note) SELECT concat(" + reading + ", min(price)) FROM product RETURNING note")
		loseLocks()
		other.Run("INSERT INTO product VALUES (2, 20, 0)")
		require.Equal(t, "40001", app.TryRun("COMMIT"), reading)
	}
}

// forceReplay makes the open block of app, which has written row 1 of product, the victim of a deadlock with other.
func forceReplay(t *testing.T, app, other *sqltest.Connection) {
	other.Run("BEGIN")
	other.Run("DECLARE unrepeatable CURSOR FOR SELECT 1")
	other.Run("UPDATE product SET sold = 1 WHERE id = 2")
	finishOther := startStatement(t, other, "UPDATE product SET sold = sold + 10 WHERE id = 1; COMMIT")
	app.Run("UPDATE product SET sold = sold + 100 WHERE id = 2")
	require.Empty(t, finishOther())
}

func TestReplayResolvesDeadlock(t *testing.T) {
	for _, testCase := range []struct{ statements, query, expected string }{
		{"SELECT setval('purchase_id_seq', 100); SELECT nextval('purchase_id_seq')", "SELECT nextval('purchase_id_seq')", "102"},
		{"SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_unlock(1)", "f"},
		{"SELECT pg_advisory_lock(1)", "SELECT (pg_advisory_unlock(1), pg_advisory_unlock(1))", "(t,f)"},
		{"PREPARE a AS SELECT 1; EXECUTE a; DEALLOCATE a; PREPARE a AS SELECT 2", "EXECUTE a", "2"},
		{"CREATE TABLE log (id serial); INSERT INTO log DEFAULT VALUES RETURNING id", "INSERT INTO log DEFAULT VALUES RETURNING id", "2"},
		{"CREATE TEMP TABLE log (n int); INSERT INTO log VALUES (1); UPDATE log SET n = n + 1", "SELECT sum(n) FROM log", "2"},
	} {
		app, other := startShop(t)
		app.Run("INSERT INTO product VALUES (2, 10, 0)")
		app.Run("BEGIN")
		app.Run(testCase.statements)
		app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
		forceReplay(t, app, other)
		app.Run("COMMIT")
		require.Equal(t, "11 101", app.Run("SELECT string_agg(sold::text, ' ' ORDER BY id) FROM product"), testCase.statements)
		require.Equal(t, testCase.expected, app.Run(testCase.query), testCase.statements)
	}
}

func TestReplayKeepsWrittenRows(t *testing.T) {
	for _, testCase := range []struct{ key, write string }{
		{"PRIMARY KEY", "DELETE FROM draft WHERE id = (SELECT max(id) FROM draft)"},
		{"", "UPDATE draft SET n = 0 WHERE id = (SELECT max(id) FROM draft)"},
		{"PRIMARY KEY", "INSERT INTO draft SELECT max(id) + 10 FROM draft"},
	} {
		app, other, loseLocks := startFailingShop(t)
		app.Run("CREATE TABLE draft (id int " + testCase.key + ", n int); INSERT INTO draft VALUES (1), (2)")
		app.Run("BEGIN")
		app.Run(testCase.write)
		loseLocks()
		other.Run("INSERT INTO draft VALUES (3)")
		require.Equal(t, "40001", app.TryRun("COMMIT"), testCase.write)
		require.Equal(t, "(1,) (2,) (3,)", app.Run("SELECT string_agg(draft::text, ' ' ORDER BY id) FROM draft"))
	}
}

func TestReplayContinuesSuspendedPortal(t *testing.T) {
	app, other := startShop(t)
	app.Run("INSERT INTO product VALUES (2, 10, 0); INSERT INTO purchase (note) VALUES ('a'), ('b')")
	fetchRow := func(requests ...pgproto3.FrontendMessage) (value string) {
		for _, request := range append(requests, &pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{}) {
			app.Frontend().Send(request)
		}
		require.NoError(t, app.Frontend().Flush())
		for {
			response, err := app.ReceiveMessage(t.Context())
			require.NoError(t, err)
			switch response := response.(type) {
			case *pgproto3.DataRow:
				value = string(response.Values[0])
			case *pgproto3.ReadyForQuery:
				return value
			}
		}
	}
	app.Run("BEGIN")
	app.Run("INSERT INTO purchase (note) VALUES ('c')")
	require.Equal(t, "a", fetchRow(&pgproto3.Parse{Query: "SELECT note FROM purchase ORDER BY id"}, &pgproto3.Bind{DestinationPortal: "p"}))
	app.Run("DELETE FROM purchase")
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
	forceReplay(t, app, other)
	require.Equal(t, []string{"b", "c", ""}, []string{fetchRow(), fetchRow(), fetchRow()})
	app.Run("COMMIT")
}

func TestBlockOfManyStatementsIsReplayed(t *testing.T) {
	app, other := startShop(t)
	app.Run("INSERT INTO product VALUES (2, 10, 0)")
	app.Run("BEGIN")
	for index := range 300 {
		app.Run(fmt.Sprintf("SELECT %s 0 AS column%d", strings.Repeat("null, ", 300), index))
	}
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
	forceReplay(t, app, other)
	app.Run("COMMIT")
}
