package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func createDatabaseAtVersion(t *testing.T, version clusterconfig.Version) (url string, settings *clusterconfig.Cache) {
	settings = clusterconfig.NewCache(clusterconfig.MakeInitialSettings(version))
	node := sqltest.StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{ClusterSettings: settings}, pgwire.Options{})
	return node.CreateDatabase("app"), settings
}

func runWithAndWithoutEntryLists(t *testing.T, test func(t *testing.T, url string)) {
	for _, version := range []clusterconfig.Version{clusterconfig.EntryListVersion - 1, clusterconfig.EntryListVersion} {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			url, _ := createDatabaseAtVersion(t, version)
			test(t, url)
		})
	}
}

func TestReindexAddsEntryListsOnceTheirVersionIsActive(t *testing.T) {
	url, settings := createDatabaseAtVersion(t, clusterconfig.EntryListVersion-1)
	session := sqltest.Connect(t, url)
	session.Run(`CREATE FUNCTION get_key(id int) RETURNS int IMMUTABLE RETURN id; CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1);
		CREATE INDEX computed ON item (get_key(id)); CREATE INDEX builtin ON item (abs(id)); REINDEX TABLE item`)
	const compareSizes = "SELECT sign(pg_relation_size('computed') - pg_relation_size('builtin'))"
	require.Equal(t, "0", session.Run(compareSizes))
	active := clusterconfig.Versions{Required: clusterconfig.EntryListVersion, Active: clusterconfig.EntryListVersion}
	settings.Merge(clusterconfig.VersionsKey.MakeChange(settings.GetSettings(), active))
	session.Run("INSERT INTO item VALUES (2); DELETE FROM item WHERE id = 1")
	require.Equal(t, "0", session.Run(compareSizes))
	session.Run("REINDEX TABLE item")
	require.Equal(t, "1", session.Run(compareSizes))
}

func TestEntryListsFollowEveryWrite(t *testing.T) {
	const function = "CREATE OR REPLACE FUNCTION list_tags(id int) RETURNS int[] LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN %s; END'"
	const original = "CASE WHEN id % 3 > 0 THEN ARRAY[id, -id] END"
	for _, table := range []string{"TABLE item (id int PRIMARY KEY, code int)", "TABLE item (id int, code int)", "TEMP TABLE item (id int PRIMARY KEY, code int)"} {
		t.Run(table, func(t *testing.T) {
			url, _ := createDatabaseAtVersion(t, clusterconfig.LatestVersion)
			session := sqltest.Connect(t, url)
			session.Run(fmt.Sprintf(function, original) + "; CREATE " + table + `; INSERT INTO item SELECT id, id FROM generate_series(1, 10) id;
				CREATE INDEX ON item USING gin (list_tags(code)); CREATE UNIQUE INDEX ON item ((list_tags(code))) WHERE cardinality(list_tags(code)) = 2`)
			const insert = "INSERT INTO item SELECT id, id FROM generate_series(11, 20) id"
			for _, statement := range []string{
				insert,
				"UPDATE item SET code = code + 100; UPDATE item SET code = code + 100",
				"UPDATE item SET id = id + 100; UPDATE item SET id = id + 100, code = code + 100",
				"DELETE FROM item WHERE id < 206; INSERT INTO item VALUES (201, 1), (202, 3)",
				"BEGIN; SAVEPOINT s; UPDATE item SET code = -code; ROLLBACK TO s; UPDATE item SET code = code + 1000; COMMIT",
				"ALTER TABLE item ALTER id TYPE bigint",
				"CREATE INDEX first ON item (id); REINDEX TABLE item; DROP INDEX first",
				"TRUNCATE item; " + insert,
			} {
				session.Run(statement)
				require.Equal(t, "0", session.Run("SELECT count(*) FROM baltradb_check_indexes()"), statement)
				// A subset of the terms, and a false predicate.
				session.Run("BEGIN; " + fmt.Sprintf(function, "ARRAY[id]") + "; DELETE FROM item")
				require.Equal(t, "0", session.Run("SELECT pg_indexes_size('item')"), statement)
				session.Run("ROLLBACK")
			}
		})
	}
}

func TestDeleteFindsTheEntriesOfAChangedFunction(t *testing.T) {
	runWithAndWithoutEntryLists(t, func(t *testing.T, url string) {
		owner := sqltest.Connect(t, url)
		const function = "CREATE OR REPLACE FUNCTION get_key(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN %s; END $$"
		owner.Run(fmt.Sprintf(function, "RETURN id") + `; CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE audit (id int);
		CREATE FUNCTION record_call() RETURNS void LANGUAGE sql AS 'INSERT INTO audit VALUES (1)';
		CREATE UNIQUE INDEX ON item (get_key(id)); CREATE INDEX ON item (get_key(id), id) WHERE id % 2 = 0;
		CREATE INDEX ON item ((1 / (id % 2))) WHERE get_key(id) % 2 = 1; CREATE INDEX ON item USING gin ((ARRAY[id, get_key(id)]));
		INSERT INTO item SELECT generate_series(1, 40)`)
		checkDeletions := func(bodies ...string) {
			for _, body := range bodies {
				owner.Run(fmt.Sprintf(function, body))
				owner.Run("DELETE FROM item WHERE id IN (SELECT id FROM item ORDER BY id LIMIT 5)")
				owner.Run(fmt.Sprintf(function, "RETURN id"))
				require.Equal(t, "0", owner.Run("SELECT count(*) FROM baltradb_check_indexes()"), body)
			}
		}
		checkDeletions("RETURN id + 1", "RETURN NULL", "RAISE 'failed'", "PERFORM record_call(); RETURN id")
		// A predicate that has become false leaves its entry, so this index is tested only with bodies that fail.
		owner.Run("CREATE INDEX ON item (get_key(id), id) WHERE get_key(id) % 2 = 0")
		checkDeletions("RAISE 'failed'", "PERFORM record_call(); RETURN id")
		require.Equal(t, "0", owner.Run("SELECT count(*) FROM audit"))
	})
}

func TestWriteUnderDefaultSettingsDoesNotLockTheIndex(t *testing.T) {
	runWithAndWithoutEntryLists(t, func(t *testing.T, url string) {
		first, second := sqltest.Connect(t, url), sqltest.Connect(t, url)
		first.Run(`CREATE FUNCTION fold_email(email text) RETURNS text IMMUTABLE RETURN lower(email);
		CREATE FUNCTION is_live(deleted_at timestamptz) RETURNS bool IMMUTABLE RETURN deleted_at IS NULL;
		CREATE FUNCTION make_document(body text) RETURNS tsvector LANGUAGE sql IMMUTABLE AS 'SELECT to_tsvector(body)';
		CREATE TABLE account (id int PRIMARY KEY, email text, score float8, deleted_at timestamptz);
		CREATE INDEX ON account USING gin (make_document(email));
		CREATE INDEX ON account (fold_email(email)) WHERE is_live(deleted_at);
		CREATE INDEX ON account USING gin (to_tsvector('english', email || ' ' || score::text));
		INSERT INTO account VALUES (1, 'ann', 1.5, now()), (2, 'bob', 2.5, NULL)`)
		first.Run("BEGIN; UPDATE account SET email = 'anna' WHERE id = 1")
		second.Run("SET lock_timeout = '30s'")
		second.Run("INSERT INTO account VALUES (3, 'carl', 3.5, NULL)")
		first.Run("COMMIT")
		require.Equal(t, "0", first.Run("SELECT count(*) FROM baltradb_check_indexes()"))
	})
}

func TestWriteOfAnOmittedRowDoesNotLockThePartialIndex(t *testing.T) {
	runWithAndWithoutEntryLists(t, func(t *testing.T, url string) {
		first, second := sqltest.Connect(t, url), sqltest.Connect(t, url)
		first.Run(`CREATE FUNCTION fold_email(email text) RETURNS text IMMUTABLE RETURN lower(email);
		CREATE FUNCTION is_active(status int) RETURNS bool IMMUTABLE RETURN status > 0;
		CREATE TABLE account (id int PRIMARY KEY, email text, status int);
		CREATE UNIQUE INDEX ON account (fold_email(email)) WHERE is_active(status);
		CREATE INDEX ON account ((100 / status)) WHERE is_active(status);
		INSERT INTO account VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 1)`)
		first.Run("BEGIN; UPDATE account SET status = 1 WHERE id = 1; DELETE FROM account WHERE id = 2")
		second.Run("SET lock_timeout = '30s'")
		second.Run("INSERT INTO account VALUES (4, 'd', 1)")
		first.Run("COMMIT")
		require.Equal(t, "0", first.Run("SELECT count(*) FROM baltradb_check_indexes()"))
	})
}

func TestBulkWritesReadOldEntriesInBatches(t *testing.T) {
	runWithAndWithoutEntryLists(t, func(t *testing.T, url string) {
		session := sqltest.Connect(t, url)
		session.Run(`CREATE FUNCTION fold_name(name text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
			CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
			CREATE TABLE list (id int PRIMARY KEY); INSERT INTO list VALUES (1);
			CREATE TABLE item (id int PRIMARY KEY, list_id int REFERENCES list ON DELETE CASCADE, name text);
			CREATE UNIQUE INDEX ON item (fold_name(name)); CREATE INDEX ON item USING gin ((ARRAY[fold_name(name), name]));
			INSERT INTO item SELECT id, 1, 'Name ' || id FROM generate_series(1, 2000) id`)
		for _, statement := range []string{
			"UPDATE item SET name = name || 'a'",
			"MERGE INTO item USING generate_series(1, 2200) n ON id = n WHEN MATCHED THEN UPDATE SET name = n WHEN NOT MATCHED THEN INSERT VALUES (n, 1, n)",
			"CREATE TRIGGER keep_row BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION keep_row()",
			"UPDATE item SET id = -id, name = name || 'b'",
			"DELETE FROM item WHERE id % 2 = 0",
			"DELETE FROM list",
		} {
			if strings.HasPrefix(statement, "CREATE") {
				session.Run(statement)
				continue
			}
			require.Less(t, countRoundTrips(t, session, statement), 200, statement)
			require.Equal(t, "0", session.Run("SELECT count(*) FROM baltradb_check_indexes()"), statement)
		}
	})
}

func TestUnbatchedWritesScanEntryLists(t *testing.T) {
	url, _ := createDatabaseAtVersion(t, clusterconfig.LatestVersion)
	session := sqltest.Connect(t, url)
	session.Run(`CREATE FUNCTION fold_name(name text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
		CREATE FUNCTION change_name(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN substr(md5(name), 1, 8); END';
		CREATE TABLE item (id int PRIMARY KEY, name text);
		CREATE INDEX ON item (fold_name(name)); CREATE INDEX ON item (fold_name(name), id) WHERE name < '2';
		INSERT INTO item SELECT id, md5(id::text) FROM generate_series(1, 5000) id`)
	for statement, maxRoundTripCount := range map[string]int{
		"UPDATE item SET name = change_name(name)":                                                                              1000,
		"UPDATE item SET id = id - 100000, name = change_name(name)":                                                            1000,
		"INSERT INTO item SELECT * FROM item ORDER BY id DESC ON CONFLICT (id) DO UPDATE SET name = change_name(item.name)":     6000,
		"UPDATE item SET name = change_name(other.name) FROM (SELECT * FROM item ORDER BY name) other WHERE item.id = other.id": 20000,
	} {
		require.Less(t, countRoundTrips(t, session, statement), maxRoundTripCount, statement)
		require.Equal(t, "0", session.Run("SELECT count(*) FROM baltradb_check_indexes()"), statement)
	}
}

func countRoundTrips(t *testing.T, session *sqltest.Connection, statement string) (roundTripCount int) {
	results, err := session.Exec(t.Context(), "EXPLAIN ANALYZE "+statement).ReadAll()
	require.NoError(t, err)
	for _, row := range results[0].Rows {
		_, _ = fmt.Sscanf(string(row[0]), "Round Trips: %d", &roundTripCount)
	}
	require.Positive(t, roundTripCount)
	return roundTripCount
}
