package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// startShop returns two connections to a database with one product.
func startShop(t *testing.T) (app, other *sqltest.Connection) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	app, other = sqltest.Connect(t, url), sqltest.Connect(t, url)
	app.Run(`CREATE TABLE product (id int PRIMARY KEY, price int, sold int);
		CREATE TABLE purchase (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), note text);
		INSERT INTO product VALUES (1, 10, 0)`)
	return app, other
}

func TestReplayKeepsGeneratedKeys(t *testing.T) {
	app, other := startShop(t)
	app.Run("BEGIN")
	app.Run("SELECT min(price) FROM product")
	expected := app.Run("INSERT INTO purchase (note) VALUES ('a') RETURNING (id, token)")
	other.Run("UPDATE product SET sold = sold + 10 WHERE id = 1")
	app.Run("COMMIT")
	require.Equal(t, expected, other.Run("SELECT string_agg((id, token)::text, '') FROM purchase"))
}

func TestReplayRepeatsSavepointsErrorsAndCurrval(t *testing.T) {
	app, other := startShop(t)
	app.Run("INSERT INTO purchase (note) VALUES ('before')")
	app.Run("BEGIN")
	app.Run("INSERT INTO purchase (id, note) VALUES (0, lastval())")
	require.Equal(t, "10", app.Run("SELECT min(price) FROM product WHERE id < 2"))
	app.Run("SET LOCAL app.note = 'kept'; SAVEPOINT s; INSERT INTO purchase (note) VALUES ('discarded')")
	require.Equal(t, "23505", app.TryRun("INSERT INTO purchase (id) VALUES (1)"))
	require.Equal(t, "25P02", app.TryRun("SELECT 1"))
	app.Run("ROLLBACK TO s")
	other.Run("UPDATE product SET sold = 5 WHERE id = 1; ALTER TABLE product ADD color text")
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
	app.Run("INSERT INTO purchase (note) VALUES (current_setting('app.note')); SAVEPOINT t; DELETE FROM purchase; ROLLBACK TO t")
	app.Run("COMMIT")
	require.Equal(t, "(1,10,6,)", other.Run("SELECT string_agg(product::text, '' ORDER BY id) FROM product"))
	require.Equal(t, "1 before kept", other.Run("SELECT string_agg(note, ' ' ORDER BY id) FROM purchase"))
}

func TestDivergedReplayCommitsNothing(t *testing.T) {
	app, other := startShop(t)
	app.Run("BEGIN")
	app.Run("INSERT INTO purchase (note) VALUES ('a')")
	require.Equal(t, "10", app.Run("SELECT min(price) FROM product"))
	app.Run("SAVEPOINT s")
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
		"SELECT setval('purchase_id_seq', 100)", "SELECT pg_advisory_lock(1)", "DECLARE c CURSOR FOR SELECT 1",
		"SELECT generate_series(1, 100000)", "SELECT random()", "SELECT '" + strings.Repeat("x", 1<<20) + "' IS NULL",
	} {
		app, other := startShop(t)
		app.Run("BEGIN")
		app.Run(text)
		app.Run("INSERT INTO purchase (note) SELECT min(price) FROM product")
		other.Run("UPDATE product SET sold = 1")
		require.Equal(t, "40001", app.TryRun("COMMIT"), "%.40s", text)
	}
}
