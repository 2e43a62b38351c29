package sqltest

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// TestLocales runs each file on a database whose default collation is the file's name.
func TestLocales(t *testing.T) {
	datadriven.Walk(t, "locales", func(t *testing.T, path string) {
		order, isFound := collation.LookupLocale(filepath.Base(path))
		require.True(t, isFound, path)
		if *postgresURL != "" {
			RunFile(t, path, CreateCollatedPostgresDatabase(t, *postgresURL, order))
			return
		}
		config, err := pgconn.ParseConfig(StartNode(t).CreateCollatedDatabase("sqltest", order))
		require.NoError(t, err)
		RunFile(t, path, config)
	})
}

func TestEqualSchemasWithOtherCollationsShareNoPlan(t *testing.T) {
	node := StartNode(t)
	for order, expected := range [collation.OrderCount]string{"{B,a_c,ab}", "{ab,a_c,B}", "{a_c,ab,B}"} {
		connection := Connect(t, node.CreateCollatedDatabase("app"+string(rune('0'+order)), collation.Order(order)))
		require.Equal(t, expected, connection.Run("SELECT array_agg(w ORDER BY w) FROM unnest('{ab,B,a_c}'::text[]) w"))
		connection.Run("CREATE TABLE words (word text); INSERT INTO words VALUES ('ab'), ('B'), ('a_c')")
		require.Equal(t, expected, connection.Run("SELECT array_agg(word ORDER BY word) FROM words"))
		connection.Run(`CREATE FUNCTION is_less(a text, b text) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN a < b; END';
			ALTER TABLE words ADD is_early bool GENERATED ALWAYS AS (word < 'a') STORED`)
		require.Equal(t, order == int(collation.CodePoints), connection.Run("SELECT is_less(word, 'a') FROM words WHERE word = 'B'") == "t")
		require.Equal(t, order == int(collation.CodePoints), connection.Run("INSERT INTO words VALUES ('B') RETURNING is_early") == "t")
	}
}

func TestCollatedIndexesServeOrdersAndRanges(t *testing.T) {
	connection := Connect(t, StartNode(t).CreateCollatedDatabase("app", collation.LibcOrder))
	connection.Run("CREATE TABLE words (word text PRIMARY KEY); CREATE INDEX patterns ON words (word text_pattern_ops)")
	plan := connection.Run("EXPLAIN (FORMAT JSON) SELECT word FROM words WHERE word > 'b' ORDER BY word LIMIT 3")
	require.Contains(t, plan, "words_pkey")
	require.NotContains(t, plan, "Sort")
	require.Contains(t, connection.Run("EXPLAIN (FORMAT JSON) SELECT word FROM words WHERE word LIKE 'b%'"), "patterns")
}

func TestNewFeaturesAreNotStoredBeforeFinalization(t *testing.T) {
	settings := clusterconfig.NewCache(clusterconfig.MakeInitialSettings(clusterconfig.CollationVersion - 1))
	node := StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{ClusterSettings: settings}, pgwire.Options{})
	connection := Connect(t, node.CreateDatabase("app"))
	connection.Run(`CREATE TABLE words (word text COLLATE "C")`)
	for _, statement := range []string{
		`CREATE TABLE other (word text COLLATE "en_US")`, `CREATE DOMAIN word AS text COLLATE unicode`, `CREATE INDEX ON words (word COLLATE "en_US")`,
		`CREATE INDEX ON words (lower(word COLLATE "en_US"))`, `ALTER TABLE words ALTER word TYPE text COLLATE "en_US"`,
		`ALTER TABLE words ADD CHECK (word < 'b' COLLATE "en_US")`, `CREATE VIEW sorted AS SELECT word FROM words ORDER BY word COLLATE "en_US"`,
		`CREATE TABLE other AS SELECT word COLLATE "en_US" FROM words`, `CREATE FUNCTION is_less() RETURNS bool RETURN 'a' < 'B' COLLATE "en_US"`,
		`ALTER TABLE words ADD id uuid DEFAULT uuid_in(md5('')::cstring)`, `CREATE VIEW settings AS SELECT name FROM pg_show_all_settings()`, `CREATE EXTENSION moddatetime`,
		`CREATE VIEW records AS SELECT max(word) < 'b' FROM jsonb_to_recordset('[]') AS r(word text COLLATE "en_US")`,
	} {
		require.Equal(t, "0A000", connection.TryRun(statement), statement)
	}
	require.Equal(t, "t", connection.Run(`SELECT 'a' < 'B' COLLATE "en_US"`))
}
