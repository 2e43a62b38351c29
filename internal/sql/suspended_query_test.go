package sql_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const tenantNoteSchema = `CREATE TABLE note (id int PRIMARY KEY, tenant text, rank int, created_at timestamptz DEFAULT '2020-01-01 23:00+00');
	CREATE INDEX ON note (rank); INSERT INTO note SELECT id, id % 2, id FROM generate_series(1, 150) id;
	CREATE SCHEMA archive; CREATE TABLE archive.note AS SELECT * FROM note LIMIT 1; CREATE TABLE audit (id int);
	CREATE ROLE member; GRANT member TO CURRENT_USER; GRANT ALL ON note, audit TO member;
	CREATE FUNCTION get_tenant() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('app.tenant'); END $$;
	CREATE FUNCTION get_volatile_tenant() RETURNS text LANGUAGE plpgsql SET IntervalStyle = iso_8601 AS $$ BEGIN RETURN current_setting('app.tenant'); END $$;
	CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM note); END';
	CREATE FUNCTION list_notes() RETURNS SETOF note LANGUAGE sql STABLE AS $$ SELECT * FROM note WHERE tenant = current_setting('app.tenant') $$;
	CREATE FUNCTION change_settings() RETURNS void LANGUAGE sql AS $$ SELECT set_config('app.tenant', '0', true), set_config('TimeZone', 'Asia/Tokyo', true),
		set_config('IntervalStyle', 'iso_8601', true), set_config('extra_float_digits', '-5', true), set_config('search_path', 'archive, public', true) $$;
	CREATE FUNCTION list_in_loop(query text) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE value text; BEGIN
		FOR value IN EXECUTE query LOOP PERFORM public.change_settings(); RETURN NEXT value; END LOOP;
	END $$;
	CREATE FUNCTION open_as_owner(query text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
		DECLARE items refcursor := 'items'; BEGIN OPEN items FOR EXECUTE query; END $$`

func listFirstColumn(t *testing.T, session *sqltest.Connection, query string) (values []string) {
	results, err := session.Exec(t.Context(), query).ReadAll()
	require.NoError(t, err, query)
	for _, row := range results[len(results)-1].Rows {
		values = append(values, string(row[0]))
	}
	return values
}

// However it is suspended, and whenever the settings change, a query returns the rows that it returns without a suspension. A read-only block
// and a volatile condition each keep a cursor from reading ahead.
func TestStartedQueryKeepsItsSettings(t *testing.T) {
	var queries []string
	for _, query := range []string{
		"SELECT id FROM note WHERE %s AND tenant = current_setting('app.tenant') ORDER BY id DESC",
		"SELECT id FROM note WHERE %s AND rank > 0 AND tenant = get_tenant() ORDER BY rank",
		"SELECT id FROM note WHERE %s AND (current_setting('app.tenant') = '1' OR id = 1)",
		"SELECT a.id FROM note a JOIN note b ON b.id = a.rank WHERE %s AND a.tenant = current_setting('app.tenant') AND b.tenant = get_tenant()",
		"SELECT (SELECT count(*) FROM note b WHERE b.rank = a.id AND b.tenant = current_setting('app.tenant')) FROM note a WHERE %s",
		"SELECT id FROM list_notes() WHERE %s",
		"SELECT concat(created_at, make_interval(days => id), id / 3::float8) FROM note WHERE %s ORDER BY id::bigint",
		"SELECT (id / 3::float8)::text FROM note WHERE %s ORDER BY tenant, id LIMIT 100",
		"SELECT concat(count_notes(), 'note'::regclass, current_schema) FROM note WHERE %s",
		"SELECT setting FROM pg_settings, generate_series(1, 20) WHERE %s AND name = 'TimeZone'",
	} {
		queries = append(queries, fmt.Sprintf(query, "true"), fmt.Sprintf(query, "get_volatile_tenant() = '1'"))
	}
	openers := maps.Clone(cursorOpeners)
	for _, kind := range []string{"SCROLL CURSOR", "CURSOR WITH HOLD"} {
		openers[kind] = func(_ *testing.T, session *sqltest.Connection, query string) {
			session.Run("DECLARE items " + kind + " FOR " + query)
		}
	}
	forEachLayout(t, tenantNoteSchema, func(t *testing.T, session, _ *sqltest.Connection) {
		session.Run("SET app.tenant = 1")
		for _, query := range append(queries, "SELECT id FROM note WHERE tenant = current_setting('app.tenant') FOR KEY SHARE") {
			expected := listFirstColumn(t, session, query)
			require.Greater(t, len(expected), 10, query)
			require.Equal(t, expected, listFirstColumn(t, session, "SELECT * FROM list_in_loop($$"+query+"$$)"), query)
			for name, open := range openers {
				for fetchedCount, begin := range []string{"BEGIN", "BEGIN READ ONLY", "BEGIN"} {
					if begin == "BEGIN READ ONLY" && strings.HasSuffix(query, "SHARE") {
						continue
					}
					session.Run(begin)
					open(t, session, query)
					var rows []string
					for range fetchedCount {
						rows = append(rows, session.Run("FETCH items"))
					}
					session.Run("SELECT change_settings()")
					rows = append(rows, listFirstColumn(t, session, "FETCH ALL items")...)
					require.Equal(t, expected, rows, "%s after %d rows: %s", name, fetchedCount, query)
					require.Equal(t, "0 Asia/Tokyo 1", session.Run("SELECT concat_ws(' ', get_tenant(), current_setting('TimeZone'), count_notes())"))
					session.Run("ROLLBACK")
				}
			}
		}
	})
}

func TestQueryThatChangesASettingSharesThoseOfTheSession(t *testing.T) {
	forEachLayout(t, tenantNoteSchema, func(t *testing.T, session, _ *sqltest.Connection) {
		session.Run("BEGIN; DECLARE items CURSOR FOR SELECT current_setting('app.prefix') || set_config('app.tenant', id::text, true) FROM note")
		require.Equal(t, "a1", session.Run("SET LOCAL app.prefix = a; FETCH items"))
		require.Equal(t, "b2", session.Run("SET LOCAL app.prefix = b; FETCH items"))
		require.Equal(t, "2", session.Run("SHOW app.tenant"))
	})
}

func TestQueryKeepsTheSettingThatATriggerOfItsCascadeChanges(t *testing.T) {
	const schema = `CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (parent_id int REFERENCES parent ON DELETE CASCADE);
		INSERT INTO parent VALUES (1), (2), (3); INSERT INTO child TABLE parent;
		CREATE FUNCTION count_deletion() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN PERFORM set_config('app.row_count', (current_setting('app.row_count')::int + 1)::text, true); RETURN NULL; END $$;
		CREATE TRIGGER count_deletion AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION count_deletion();
		CREATE FUNCTION delete_parent(int) RETURNS int LANGUAGE sql AS 'DELETE FROM parent WHERE id = $1 RETURNING id'`
	const declaration = "BEGIN; SET LOCAL app.row_count = 0; DECLARE items CURSOR FOR SELECT delete_parent(id) FROM generate_series(1, 3) id"
	forEachLayout(t, schema, func(t *testing.T, session, _ *sqltest.Connection) {
		session.Run(declaration)
		require.Equal(t, "3", session.Run("MOVE 1 items; SET LOCAL app.other = 1; MOVE ALL items; SHOW app.row_count"))
		session.Run("ROLLBACK; " + declaration)
		require.Equal(t, "0A000", session.TryRun("SET LOCAL app.other = 1; MOVE ALL items"))
	})
}

func TestFetchUnderAnotherRoleFailsIfTheQueryCanObserveIt(t *testing.T) {
	forEachLayout(t, tenantNoteSchema, func(t *testing.T, session, _ *sqltest.Connection) {
		session.Run("SET app.tenant = 1; CREATE TABLE own_note AS SELECT id, current_user::text AS author FROM note")
		session.Run("ALTER TABLE own_note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON own_note USING (author = current_user)")
		session.Run(`CREATE FUNCTION get_key() RETURNS text STABLE RETURN 'key'; REVOKE ALL ON FUNCTION get_key FROM PUBLIC;
			CREATE FUNCTION archive.get_token() RETURNS text STABLE RETURN 'token';
			CREATE FUNCTION wrap_key() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN get_key(); END';
			CREATE FUNCTION wrap_token() RETURNS text LANGUAGE sql STABLE AS 'SELECT archive.get_token()';
			CREATE FUNCTION wrap_tenant() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN get_tenant(); END'`)
		for query, expectedCode := range map[string]string{
			"SELECT wrap_tenant() FROM note":                       "",
			"SELECT wrap_key() FROM note":                          "0A000",
			"SELECT wrap_token() FROM note":                        "0A000",
			"SELECT id, now() FROM archive.note":                   "",
			"SELECT id, random() FROM note":                        "",
			"SELECT id FROM note WHERE tenant = get_tenant()":      "",
			"SELECT relname FROM pg_class":                         "",
			"SELECT id FROM own_note":                              "0A000",
			"SELECT id FROM own_note WHERE random() < 2":           "0A000",
			"SELECT current_user FROM note":                        "0A000",
			"SELECT count_notes() FROM note":                       "0A000",
			"SELECT 1 / (count_notes() - 150) FROM note":           "0A000",
			"SELECT get_volatile_tenant() FROM note":               "0A000",
			"SELECT has_table_privilege('archive.note', 'SELECT')": "0A000",
			"SELECT table_name FROM information_schema.tables":     "0A000",
			"SELECT * FROM list_notes()":                           "0A000",
		} {
			for _, setup := range []string{
				"BEGIN; DECLARE items CURSOR FOR %s; SET LOCAL ROLE member", "BEGIN READ ONLY; DECLARE items CURSOR FOR %s; SET LOCAL ROLE member",
				"BEGIN; DECLARE items SCROLL CURSOR FOR %s; SET LOCAL ROLE member", "BEGIN; SET LOCAL ROLE member; SELECT open_as_owner($$%s$$)",
			} {
				if setup = fmt.Sprintf(setup, query); session.TryRun(setup) != "22012" {
					require.Equal(t, expectedCode, session.TryRun("FETCH items"), setup)
				}
				session.Run("ROLLBACK")
			}
		}

		session.Run("BEGIN; SET LOCAL ROLE member; SELECT open_as_owner('INSERT INTO audit VALUES (1) RETURNING count_notes()')")
		require.Equal(t, "0A000", session.TryRun("FETCH items"))
		session.Run("ROLLBACK")

		session.Run("BEGIN; SET LOCAL ROLE member; SELECT open_as_owner('INSERT INTO audit VALUES (1) RETURNING id, now()')")
		require.Equal(t, "1", session.Run("FETCH items"))
		session.Run("ROLLBACK")

		// The role may change and return, and a held cursor has no query left after its transaction.
		session.Run("BEGIN; SET LOCAL ROLE member; DECLARE items CURSOR WITH HOLD FOR SELECT current_user, random() FROM note")
		require.Equal(t, "member", session.Run("RESET ROLE; SET LOCAL ROLE member; FETCH items"))
		session.Run("COMMIT")
		require.Equal(t, "member", session.Run("FETCH items"))
	})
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
