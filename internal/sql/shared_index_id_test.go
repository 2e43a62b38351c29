package sql_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// openWithSharedIndexID runs setup, and then stores a catalog in which the relation with reusingName has the index ID of the one with ownerName.
func openWithSharedIndexID(t *testing.T, setup, reusingName, ownerName string) *sqltest.Connection {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("shop")
	sqltest.Connect(t, url).Run(setup)
	editStoredCatalog(t, node, "shop", func(before *catalog.Catalog, editor *catalog.Editor) {
		cloneOwner := func(name string) (catalog.Object, *catalog.IndexID) {
			relation := before.FindRelation(catalog.MakeSearchPath("public"), "", name)
			if relation.Sequence != nil {
				sequence, err := catalog.Clone(before, relation.Sequence)
				require.NoError(t, err)
				return sequence, &sequence.ID
			}
			table, err := catalog.Clone(before, relation.Table)
			require.NoError(t, err)
			if relation.Index != nil {
				return table, &table.GetIndex(relation.Index.OID).ID
			}
			return table, &table.Primary.ID
		}
		_, ownerID := cloneOwner(ownerName)
		reusing, reusingID := cloneOwner(reusingName)
		*reusingID = *ownerID
		require.NoError(t, editor.Put(reusing))
	})
	return sqltest.Connect(t, sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{}).GetURL("shop"))
}

func requireRefusals(t *testing.T, app *sqltest.Connection, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		require.Equal(t, "55000", app.TryRun(statement), statement)
	}
}

func TestTablesWithOneIndexIDAreRefused(t *testing.T) {
	app := openWithSharedIndexID(t, `CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE summary (id int PRIMARY KEY, total int);
		CREATE TABLE owner (id int PRIMARY KEY); CREATE TABLE unrelated (id int); CREATE TABLE logged (id int);
		CREATE TABLE line (code int REFERENCES item (code));
		ALTER TABLE summary ADD FOREIGN KEY (total) REFERENCES owner ON DELETE CASCADE;
		CREATE VIEW summaries AS SELECT id FROM summary;
		CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item';
		CREATE FUNCTION add_summary() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO summary VALUES (9); RETURN NULL; END';
		CREATE TRIGGER add_summary AFTER INSERT ON logged EXECUTE FUNCTION add_summary();
		CREATE FUNCTION clear_summary() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE summary; RETURN NULL; END';
		CREATE TRIGGER clear_summary BEFORE TRUNCATE ON item EXECUTE FUNCTION clear_summary();
		INSERT INTO item VALUES (1, 10), (2, 20)`, "summary", "item")
	requireRefusals(t, app, "TABLE item", "TABLE summaries", "INSERT INTO summary VALUES (3)", "UPDATE item SET code = 0 WHERE id = 1", "DELETE FROM summaries",
		"MERGE INTO summary USING unrelated ON false WHEN NOT MATCHED THEN INSERT VALUES (4)", "SELECT count_items()", "INSERT INTO logged VALUES (1)",
		"INSERT INTO line VALUES (10)", "DELETE FROM owner", "CREATE TABLE copied AS TABLE item", "CREATE INDEX ON summary (total)", "REINDEX TABLE item",
		"ALTER TABLE summary ALTER total TYPE bigint USING total + 1", "ALTER TABLE summary ADD CHECK (id > 0)")
	for _, name := range []string{"summary", "line"} {
		_, err := app.CopyFrom(t.Context(), strings.NewReader(""), "COPY "+name+" FROM STDIN")
		require.Equal(t, "55000", sqltest.GetCode(err), name)
	}
	_, err := app.CopyTo(t.Context(), io.Discard, "COPY summary TO STDOUT")
	require.ErrorContains(t, err, "table public.item and table public.summary share index ID")
	require.Equal(t, "55000", sqltest.GetCode(app.ExecParams(t.Context(), "TABLE item", nil, nil, nil, nil).Read().Err))
	app.Run("INSERT INTO unrelated VALUES (1); CREATE VIEW items AS TABLE item")

	require.Equal(t, "2", app.Run("BEGIN; DROP TABLE item CASCADE; SELECT count(*) FROM summary"))
	app.Run("ROLLBACK")
	require.Equal(t, "0", app.Run("BEGIN; TRUNCATE item CASCADE; SELECT count(*) FROM summary"))
	app.Run("ROLLBACK")
	requireRefusals(t, app, "TABLE summary")

	app.Run("TRUNCATE summary; INSERT INTO summary VALUES (3)")
	require.Equal(t, "{10,20}", app.Run("SELECT array_agg(code ORDER BY code) FROM item"))
	requireRefusals(t, app, "INSERT INTO item VALUES (3, 30)", "INSERT INTO line VALUES (10)")
	app.Run("DELETE FROM item WHERE code = 20; REINDEX TABLE item; INSERT INTO item VALUES (3, 30); INSERT INTO line VALUES (10)")
	require.Equal(t, "0", app.Run("SELECT count(*) FROM baltradb_check_indexes()"))
}

func TestSeparationLeavesNoKeysOfAnotherObject(t *testing.T) {
	const setup = `CREATE TABLE item (id int PRIMARY KEY, name text); CREATE INDEX by_name ON item (name);
		CREATE TABLE tag (id int PRIMARY KEY, name text); CREATE INDEX by_tag ON tag (name);
		CREATE TABLE price (id int PRIMARY KEY, amount numeric); CREATE SEQUENCE ticket; CREATE SEQUENCE invoice;`
	const fillItem, fillTag = "INSERT INTO item VALUES (1, 'a'), (2, 'b');", "INSERT INTO tag VALUES (7, 'a');"
	for _, test := range []struct{ fill, reusingName, ownerName, refused, separation, query, expected string }{
		{fillTag, "by_name", "by_tag", "SELECT FROM item WHERE name = 'a'", "REINDEX INDEX by_tag", "SELECT count(*) FROM item WHERE name = 'a'", "0"},
		{fillTag, "item", "by_tag", "INSERT INTO tag VALUES (8, 'b')", "REINDEX INDEX by_tag", "SELECT count(*) FROM item", "0"},
		{fillItem, "by_tag", "item", "TABLE tag", "DROP TABLE item", "SELECT count(*) FROM tag WHERE name >= ''", "0"},
		{fillItem, "by_name", "item", "TABLE item", "DROP INDEX by_name", "SELECT count(*) FROM item", "2"},
		{"INSERT INTO price VALUES (1, 1.5)", "item", "price", "TABLE item", "TRUNCATE price", "SELECT count(*) FROM item", "0"},
		{"", "item", "ticket", "TABLE item", "ALTER SEQUENCE ticket RESTART", "SELECT count(*) FROM item", "0"},
		{"", "item", "ticket", "SELECT nextval('ticket')", "DROP TABLE item", "SELECT nextval('ticket')", "1"},
		{"", "invoice", "ticket", "SELECT setval('invoice', 5)", "ALTER SEQUENCE invoice RESTART 5", "SELECT nextval('invoice') + nextval('ticket')", "6"},
		{"", "invoice", "ticket", "TABLE ticket", "DROP SEQUENCE invoice", "SELECT last_value FROM ticket", "1"},
	} {
		t.Run(test.reusingName+" and "+test.ownerName, func(t *testing.T) {
			app := openWithSharedIndexID(t, setup+test.fill, test.reusingName, test.ownerName)
			requireRefusals(t, app, test.refused)
			app.Run(test.separation)
			require.Equal(t, test.expected, app.Run(test.query))
			app.Run("REINDEX SCHEMA public")
			require.Equal(t, "0", app.Run("SELECT count(*) FROM baltradb_check_indexes()"))
		})
	}
}

func TestSeparationKeepsRowsOfEveryType(t *testing.T) {
	const values = `1, true, 1::oid, 1.5::float4, 2::numeric, 1e40, ''::text, 'a'::char(2), 'a'::"char", 'a'::name, 'a'::bytea, gen_random_uuid(), current_date,
		localtime, current_time, localtimestamp, now(), '1 day'::interval, '1'::json, '1'::jsonb, '::1'::inet, 'a'::tsvector, int4range(1, 2), B'1', 'low'::level,
		ARRAY[1], ROW(1)::pair, NULL::int`
	columns := "c" + strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyz12", ""), ", c")
	app := openWithSharedIndexID(t, "CREATE TYPE level AS ENUM ('low'); CREATE TYPE pair AS (a int); CREATE TABLE price (id text PRIMARY KEY); "+
		"CREATE TABLE expected ("+columns+") AS SELECT "+values+"; CREATE TABLE item AS TABLE expected", "price", "item")
	app.Run("DROP TABLE price")
	require.Equal(t, app.Run("SELECT expected::text FROM expected"), app.Run("SELECT item::text FROM item"))
}
