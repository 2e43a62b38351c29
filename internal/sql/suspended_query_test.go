package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const tenantNoteSchema = `CREATE TABLE note (id int PRIMARY KEY, tenant text, rank int, body text); CREATE INDEX ON note (rank);
	INSERT INTO note SELECT id, id % 2, id, repeat('x', 500) FROM generate_series(1, 3000) id;
	CREATE FUNCTION open_query(query text) RETURNS void LANGUAGE plpgsql AS $$ DECLARE listed refcursor := 'listed'; BEGIN OPEN listed FOR EXECUTE query; END $$`

// Each row has the other tenant than its predecessor, so a change before each FETCH must return all of them.
func TestCursorTestsEachRowUnderTheCurrentSetting(t *testing.T) {
	forEachLayout(t, tenantNoteSchema, func(t *testing.T, session, _ *sqltest.Connection) {
		for _, scan := range []struct {
			clause          string
			firstID, stride int
		}{{"ORDER BY id", 1, 1}, {"ORDER BY id DESC", 3000, -1}, {"AND rank > 0 ORDER BY rank", 1, 1}} {
			session.Run("BEGIN; UPDATE note SET body = 'y' WHERE id IN (3, 2998)")
			session.Run("DECLARE listed CURSOR FOR SELECT id, body FROM note WHERE tenant = current_setting('app.tenant') " + scan.clause)
			id := scan.firstID
			for _, rowCount := range []int{1, 1, 1, 1200, 1, 1} {
				session.Run(fmt.Sprintf("SET LOCAL app.tenant = %d", id%2))
				if rowCount > 1 {
					session.Run(fmt.Sprintf("MOVE %d listed", rowCount-1))
				}
				id += 2 * (rowCount - 1) * scan.stride
				require.Regexp(t, fmt.Sprintf(`^%d\b`, id), session.Run("FETCH listed"), scan.clause)
				id += scan.stride
			}
			session.Run("ROLLBACK")
		}
	})
}

func TestStartedQueryRefusesRowsOfAnEarlierState(t *testing.T) {
	session := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	session.Run(tenantNoteSchema + "; CREATE ROLE member; GRANT member TO CURRENT_USER")
	const optionalFilter = "DECLARE listed CURSOR FOR SELECT id FROM note WHERE current_setting('app.admin') = 'on' OR id = 1"
	const join = `DECLARE listed CURSOR FOR SELECT a.id FROM note a JOIN note b ON b.id = a.rank
		WHERE a.tenant = current_setting('app.tenant') AND b.tenant = current_setting('app.tenant') AND a.id < 20`
	const locking = "DECLARE listed CURSOR FOR SELECT id FROM note WHERE tenant = current_setting('app.tenant') AND id < 20 FOR KEY SHARE"
	for _, step := range []struct{ setup, expectedCode string }{
		{"SET LOCAL app.tenant = 1; " + locking + "; FETCH 2 listed; SET LOCAL app.tenant = 0", "0A000"},
		{"SET LOCAL app.tenant = 1; " + locking + "; FETCH 2 listed; SET LOCAL app.admin = 'on'", ""},
		{"SET LOCAL app.admin = 'on'; " + optionalFilter + "; FETCH listed; SET LOCAL app.admin = 'off'", "0A000"},
		{"SET LOCAL app.admin = 'off'; " + optionalFilter + "; FETCH listed; SET LOCAL app.admin = 'on'", "0A000"},
		{"SET LOCAL app.admin = 'on'; " + optionalFilter + "; FETCH listed; SET LOCAL app.tenant = 1", ""},
		{"SET LOCAL app.tenant = 1; " + join + "; FETCH listed; SET LOCAL app.tenant = 0", "0A000"},
		{"SET LOCAL app.tenant = 1; " + join + "; FETCH listed; SET LOCAL ROLE member; SET LOCAL app.admin = 'on'", ""},
		{"DECLARE listed SCROLL CURSOR FOR SELECT make_interval(days => id)::text FROM note; SET LOCAL IntervalStyle = iso_8601", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT (id / 3::float8)::text FROM note; SET LOCAL extra_float_digits = 0", "0A000"},
		{"DECLARE listed SCROLL CURSOR FOR SELECT id / 3::float8 FROM note; SET LOCAL extra_float_digits = 0", ""},
		{"SELECT open_query('SELECT table_name FROM information_schema.tables WHERE table_schema = ''public'''); FETCH listed; SET LOCAL ROLE member", "0A000"},
	} {
		session.Run("BEGIN; " + step.setup)
		require.Equal(t, step.expectedCode, session.TryRun("FETCH listed"), step.setup)
		session.Run("ROLLBACK")
	}
}

// The reader's node learns of the first DDL from the read of DECLARE, which then runs again.
func TestRestartedDeclarationTakesASnapshot(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	reader := sqltest.Connect(t, sqltest.StartNodeWithOptions(t, cluster, sql.Options{}, pgwire.Options{}).CreateDatabase("shop"))
	migrator := sqltest.Connect(t, sqltest.StartNodeWithOptions(t, cluster, sql.Options{}, pgwire.Options{}).GetURL("shop"))
	reader.Run("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
	migrator.Run("CREATE TABLE unrelated ()")
	reader.Run("BEGIN")
	reader.Run("DECLARE items CURSOR FOR SELECT id FROM item")
	migrator.Run("ALTER TABLE item ADD COLUMN color text")
	require.Equal(t, "1", reader.Run("FETCH ALL FROM items"))
}

func TestQueryWithoutReadOutlivesDDL(t *testing.T) {
	for _, first := range []string{"SELECT * FROM item", "DECLARE items CURSOR FOR SELECT id FROM item; FETCH 1 FROM items"} {
		forEachLayout(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2)", func(t *testing.T, reader, migrator *sqltest.Connection) {
			for index, query := range []string{"SELECT 1", "EXPLAIN TABLE item", "DO $$ BEGIN END $$", "DECLARE later CURSOR FOR TABLE item"} {
				reader.Run("BEGIN")
				reader.Run(first)
				migrator.Run(fmt.Sprintf("ALTER TABLE item ADD COLUMN column_%d text", index))
				reader.Run(query)
				require.Equal(t, "40001", reader.TryRun("INSERT INTO item VALUES (3)"), query)
				reader.Run("ROLLBACK")
			}
		})
	}
}
