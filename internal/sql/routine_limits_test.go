package sql_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestTriggerThatCanChangeSettingsLocksNoRejectedRow(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	first, second := sqltest.Connect(t, url), sqltest.Connect(t, url)
	first.Run(`CREATE TABLE item (id int PRIMARY KEY, expires_at timestamptz, price int);
		INSERT INTO item SELECT id, now() + (id - 3) * interval '1 day', 0 FROM generate_series(1, 5000) id;
		CREATE FUNCTION audit_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT 1'; RETURN NEW; END $$;
		CREATE TRIGGER audit_item BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION audit_item()`)
	first.Run("ANALYZE")
	second.Run("SET lock_timeout = '30s'")
	for _, statement := range []string{"DELETE FROM item WHERE expires_at < now()", "UPDATE item SET price = 1 WHERE expires_at < now()",
		"UPDATE item SET price = 1 WHERE current_user = 'admin' OR id = 5"} {
		first.Run("BEGIN")
		first.Run(statement)
		require.Empty(t, second.TryRun("UPDATE item SET price = price + 1 WHERE id = 4000"), statement)
		first.Run("ROLLBACK")
	}
}

func TestSpeculativeCallOfAnExcludedRowIsAbandoned(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	connection.Run(`CREATE TABLE category (id int PRIMARY KEY, parent_id int);
		INSERT INTO category SELECT id, CASE WHEN id > 19 THEN id WHEN id > 1 THEN 1 END FROM generate_series(1, 500) id;
		CREATE FUNCTION get_root(category_id int) RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE next_id int; BEGIN
			LOOP
				SELECT parent_id INTO next_id FROM category WHERE id = category_id;
				EXIT WHEN next_id IS NULL;
				category_id := next_id;
			END LOOP;
			RETURN category_id;
			EXCEPTION WHEN OTHERS OR query_canceled THEN RETURN 0; END $$;
		CREATE FUNCTION count_numbers(category_id int) RETURNS bigint STABLE LANGUAGE sql
			AS 'SELECT count(*) FROM category, generate_series(1, CASE WHEN id % 7 = 0 THEN 50000 ELSE 1 END) WHERE id = category_id';
		SET statement_timeout = '60s'`)
	require.Equal(t, "19", connection.Run("SELECT count(*) FROM (SELECT id FROM category WHERE get_root(id) = 1 ORDER BY id LIMIT 19) page"))
	require.Equal(t, "71", connection.Run("SELECT count(*) FROM category WHERE count_numbers(id) = 50000"))
}

func TestSpeculativeReadsFitInTheQueryMemory(t *testing.T) {
	connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("wiki"))
	connection.Run(`CREATE TABLE document (id int PRIMARY KEY, owner text, body text); CREATE TABLE comment (id int PRIMARY KEY);
		INSERT INTO comment SELECT generate_series(1, 150);
		CREATE FUNCTION owns_document(int) RETURNS boolean STABLE LANGUAGE sql AS $$ SELECT owner = 'ada' FROM document WHERE id = $1 $$`)
	// The first documents are small, so they underestimate the others.
	connection.Run(`DO $$ BEGIN FOR id IN 1..150 LOOP
		INSERT INTO document VALUES (id, 'ada', repeat('x', CASE WHEN id > 50 THEN 100000 ELSE 1 END)); COMMIT; END LOOP; END $$`)
	for _, begin := range []string{"BEGIN READ ONLY", "BEGIN; INSERT INTO comment VALUES (0)"} {
		connection.Run(begin)
		require.Equal(t, "150", connection.Run("SELECT count(*) FROM comment WHERE owns_document(id)"))
		require.Equal(t, "100", connection.Run("SELECT count(*) FROM comment WHERE id > 50 AND owns_document(id)"))
		connection.Run("COMMIT")
	}
}

func TestFunctionResultDoesNotRetainItsSource(t *testing.T) {
	const sourceSize, rowCount = 4 << 20, 60
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
	connection.Run(`CREATE FUNCTION get_title(n int) RETURNS text STABLE LANGUAGE plpgsql
			AS $$ BEGIN RETURN split_part(n || ' ' || repeat('x', 4 << 20), ' ', 1); END $$;
		CREATE FUNCTION list_titles() RETURNS SETOF text LANGUAGE plpgsql
			AS $$ BEGIN FOR n IN 1..60 LOOP RETURN NEXT split_part(n || ' ' || repeat('x', 4 << 20), ' ', 1); END LOOP; END $$;
		CREATE FUNCTION open_title(n int) RETURNS refcursor LANGUAGE plpgsql AS $$
			DECLARE report text := n || ' ' || repeat('x', 4 << 20); title text := split_part(report, ' ', 1); titles refcursor;
			BEGIN OPEN titles FOR SELECT title, now(); RETURN titles; END $$`)
	getHeapSize := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	for _, cursor := range []string{"SELECT get_title(n) FROM generate_series(1, 100) n; MOVE 60 titles", "SELECT * FROM list_titles(); MOVE titles",
		"SELECT open_title(n) FROM generate_series(1, 60) n; MOVE ALL titles"} {
		startSize := getHeapSize()
		connection.Run("BEGIN; DECLARE titles CURSOR FOR " + cursor)
		require.Less(t, getHeapSize()-startSize, sourceSize*rowCount/2, cursor)
		connection.Run("ROLLBACK")
	}
}

func TestStableLoopOverLargeRowsFitsInTheQueryMemory(t *testing.T) {
	connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("shop"))
	connection.Run(`BEGIN; DO $$ DECLARE body text; BEGIN
		FOR body IN SELECT repeat('x', 300000) || n || now() FROM generate_series(1, 70) n LOOP END LOOP; END $$; COMMIT`)
}

func TestOpenCursorIsChargedForItsParameters(t *testing.T) {
	connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("shop"))
	connection.Run(`CREATE FUNCTION open_titles(title_length int) RETURNS refcursor LANGUAGE plpgsql AS $$
		DECLARE report text := repeat('x', 500000); title text := left(report, title_length); titles refcursor;
		BEGIN OPEN titles FOR SELECT title, now(); RETURN titles; END $$`)
	connection.Run("BEGIN")
	for range 40 {
		connection.Run("SELECT open_titles(10)")
	}
	requireMemoryRefusal(t, 40, func(int) string { return connection.TryRun("SELECT open_titles(500000)") })
}

func TestVariableDoesNotRetainTheSourceOfItsValue(t *testing.T) {
	const sourceSize, count = 4 << 20, 60
	url := startNode(t, sql.Options{}).CreateDatabase("shop")
	observer := sqltest.Connect(t, url)
	for _, statement := range []string{
		"titles := titles || split_part(n || ' ' || repeat('x', 4 << 20), ' ', 1)",
		"titles[n] := (string_to_array(n || ' ' || repeat('x', 4 << 20), ' '))[1]",
		"title := (string_to_array(n || ' ' || repeat('x', 4 << 20), ' '))[1]; titles := titles || title",
	} {
		connection, startSize := sqltest.Connect(t, url), getLiveHeapSize()
		observer.Run("SELECT pg_advisory_lock(1)")
		result := connection.Exec(t.Context(), fmt.Sprintf(`DO $$ DECLARE title text; titles text[]; BEGIN
			FOR n IN 1..%d LOOP %s; END LOOP; PERFORM pg_advisory_lock(2); PERFORM pg_advisory_xact_lock(1); PERFORM titles, pg_advisory_unlock(2); END $$`, count, statement))
		require.Eventually(t, func() bool {
			return observer.Run("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 2") == "1"
		}, time.Minute, 10*time.Millisecond)
		assert.Less(t, getLiveHeapSize()-startSize, sourceSize*count/2, statement)
		observer.Run("SELECT pg_advisory_unlock(1)")
		require.NoError(t, result.Close())
	}
}
