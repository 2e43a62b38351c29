package sql_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestCommitOverBudgetReplaysItsBlockAndRunsItsDeferredChecks(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	url := sqltest.StartNodeWithOptions(t, cluster, sql.Options{Cluster: cluster}, pgwire.Options{}).CreateDatabase("app")
	block, other := sqltest.Connect(t, url), sqltest.Connect(t, url)
	setRate := func(rate int64) {
		_, err := cluster.UpdateDatabase(t.Context(), "app", kv.DatabaseUpdate{RUPerSecond: &rate, BurstRU: &rate})
		require.NoError(t, err)
	}
	other.Run(`CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0);
		CREATE TABLE event (counter_id int REFERENCES counter DEFERRABLE INITIALLY DEFERRED)`)
	block.Run("BEGIN")
	block.Run("UPDATE counter SET n = n + 1 WHERE id = 1")
	block.Run("INSERT INTO event VALUES (1)")
	// The block loses its locks, and then its read.
	cluster.Restart()
	other.Run("UPDATE counter SET n = n + 10 WHERE id = 1")
	setRate(1)
	require.Equal(t, "53400", other.TryRun("SELECT count(*) FROM generate_series(1, 100000000)"))

	block.Run("/* " + strings.Repeat("trace ", 1000) + "*/ COMMIT")
	setRate(1e9)
	require.Eventually(t, func() bool { return other.TryRun("SELECT 1") == "" }, time.Minute, 10*time.Millisecond)
	require.Equal(t, "11", other.Run("SELECT n FROM counter, event"))
}

func TestWorkThatIsNeverRefusedIsDelayedInDebt(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 1000, MaxStorageSize: 1 << 30})
	connection := sqltest.Connect(t, url)
	require.Equal(t, "53400", connection.TryRun("SELECT count(*) FROM generate_series(1, 100000000)"))
	require.Equal(t, "53400", connection.TryRun("SELECT 1 FROM pg_class"))
	const replyCount = 1600
	for _, pair := range [][2]pgproto3.FrontendMessage{{&pgproto3.Sync{}, &pgproto3.Sync{}}, {&pgproto3.Query{String: "BEGIN"}, &pgproto3.Query{String: "ROLLBACK"}}} {
		startTime := time.Now()
		for index := range replyCount {
			connection.Frontend().Send(pair[index%2])
		}
		require.NoError(t, connection.Frontend().Flush())
		for readyCount := 0; readyCount < replyCount; {
			received, err := connection.ReceiveMessage(t.Context())
			require.NoError(t, err)
			switch received := received.(type) {
			case *pgproto3.ReadyForQuery:
				readyCount++
			case *pgproto3.ErrorResponse:
				require.Fail(t, "a refusal has a delay of its own", received.Message)
			}
		}
		// Eight replies share one delay of 5 ms.
		require.Greater(t, time.Since(startTime), 900*time.Millisecond, "%T", pair[0])
	}
}

func TestSavepointsAreNeverThrottled(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 5000, MaxStorageSize: 1 << 30})
	block := sqltest.Connect(t, url)
	block.Run("CREATE TABLE item (id int)")
	block.Run("BEGIN")
	block.Run("INSERT INTO item VALUES (1)")
	for _, name := range []string{"a", "b", "c"} {
		block.Run("SAVEPOINT " + name)
		require.Equal(t, "53400", block.TryRun("SELECT count(*) FROM generate_series(1, 10000000000)"))
		block.Run("ROLLBACK TO " + name)
		block.Run("RELEASE " + name)
	}
	results, err := block.Exec(t.Context(), "COMMIT").ReadAll()
	require.NoError(t, err)
	require.Equal(t, "COMMIT", results[0].CommandTag.String())
}

func TestReleaseOfSessionResourcesIsNeverThrottled(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 5000, MaxStorageSize: 1 << 30})
	block, holder := sqltest.Connect(t, url), sqltest.Connect(t, url)
	holder.Run("CREATE FUNCTION pg_advisory_unlock(text) RETURNS int RETURN 1; SELECT pg_advisory_lock(k) FROM unnest(ARRAY[-1, 2, hashtext('a')]) k")
	block.Run("CREATE TABLE item (id int)")
	block.Run("BEGIN; INSERT INTO item VALUES (1); DECLARE items CURSOR FOR TABLE item; PREPARE p AS SELECT 1; SAVEPOINT a")
	require.Equal(t, "53400", block.TryRun("SELECT count(*) FROM generate_series(1, 10000000000)"))
	for _, text := range []string{"ROLLBACK TO a", "CLOSE items", "DEALLOCATE p", "DEALLOCATE ALL"} {
		block.Run(text)
	}
	results, err := block.Exec(t.Context(), "COMMIT").ReadAll()
	require.NoError(t, err)
	require.Equal(t, "COMMIT", results[0].CommandTag.String())

	require.Equal(t, "t", holder.Run("SELECT pg_catalog.pg_advisory_unlock(-1) AS is_released;"))
	require.Equal(t, "t", holder.Run("SELECT pg_advisory_unlock(hashtext('a'))"))
	_, err = holder.Prepare(t.Context(), "unlock", "SELECT pg_advisory_unlock($1::bigint)", nil)
	require.NoError(t, err)
	result := holder.ExecPrepared(t.Context(), "unlock", [][]byte{[]byte("2")}, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, "t", string(result.Rows[0][0]))
	holder.Run("SELECT pg_advisory_unlock_all()")
	holder.Run("DISCARD ALL")
	for _, text := range []string{
		"SELECT 1", "SELECT pg_advisory_unlock(1) FROM item", "SELECT pg_advisory_unlock(1); SELECT 1", "SELECT pg_advisory_unlock('a'::text)", "CLOSE ALL; SELECT 1",
	} {
		require.Equal(t, "53400", holder.TryRun(text), text)
	}
}

func TestExpensiveUnlockQueryIsThrottled(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 5000, MaxStorageSize: 1 << 30})
	holder := sqltest.Connect(t, url)
	holder.Run("CREATE DOMAIN expensive AS int CHECK (md5(repeat('x', VALUE)) <> ''); CREATE DOMAIN hashtextextended AS expensive")
	require.Equal(t, "53400", holder.TryRun("SELECT count(*) FROM generate_series(1, 10000000000)"))
	require.Equal(t, "f", holder.Run("SELECT pg_advisory_unlock(CAST(1 AS bigint)) AS is_released"))
	require.Equal(t, "f", holder.Run("SELECT pg_advisory_unlock(0xDEADBEEF)"))
	for _, column := range []string{"CAST(5 AS expensive)", "CAST('[]' AS jsonb)", "5::hashtextextended", "hashtextextended(5)", "1e100000", "1e100000x"} {
		assert.Equal(t, "53400", holder.TryRun("SELECT pg_advisory_unlock(1), "+column), column)
	}
	for argument, typeOID := range map[string]types.OID{strings.Repeat("x", 5000): types.Text.OID, "1e100000": types.Numeric.OID} {
		result := holder.ExecParams(t.Context(), "SELECT pg_advisory_unlock(1), $1", [][]byte{[]byte(argument)}, []uint32{typeOID}, nil, nil).Read()
		assert.ErrorContains(t, result.Err, "53400", typeOID)
	}
}

func TestPoolResetIsNeverThrottled(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 1000, MaxStorageSize: 1 << 30})
	connection := sqltest.Connect(t, url)
	require.Equal(t, "53400", connection.TryRun("SELECT count(*) FROM generate_series(1, 100000000)"))
	// The first text is asyncpg's.
	for _, text := range []string{"SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;", "RESET ROLE", "UNLISTEN jobs", "DISCARD ALL"} {
		assert.Empty(t, connection.TryRun(text), text)
	}
	require.Equal(t, "53400", connection.TryRun("RESET ALL; UNLISTEN *; SELECT count(*) FROM pg_class"))
}

func TestEmptyQueriesAreNeverThrottled(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 1000, MaxStorageSize: 1 << 30})
	connection := sqltest.Connect(t, url)
	require.Equal(t, "53400", connection.TryRun("SELECT count(*) FROM generate_series(1, 100000000)"))
	// Pools check a connection with such texts. The parse cache has none of them.
	for _, text := range []string{"", ";", "-- ping", "/* " + strings.Repeat("trace ", 4000) + "*/ ; ;"} {
		_, err := connection.Exec(t.Context(), text).ReadAll()
		require.NoError(t, err, "%.10q", text)
		require.NoError(t, connection.ExecParams(t.Context(), text+" ", nil, nil, nil, nil).Read().Err, "%.10q", text)
	}
	for _, text := range []string{"; SELECT 1 FROM pg_class", "; SELEC", strings.Repeat(";", 200)} {
		require.Equal(t, "53400", connection.TryRun(text), "%.10q", text)
	}
}

func TestUnlockInFromClauseIsNeverThrottled(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 5000, MaxStorageSize: 1 << 30})
	holder := sqltest.Connect(t, url)
	holder.Run("CREATE TABLE pg_advisory_unlock (id int); CREATE TABLE hashtext (id int); SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
	require.Equal(t, "53400", holder.TryRun("SELECT count(*) FROM generate_series(1, 10000000000)"))
	require.Equal(t, "t", holder.Run("SELECT * FROM pg_advisory_unlock(1)"))
	require.Equal(t, "t", holder.Run("SELECT * FROM pg_catalog.pg_advisory_unlock(2) AS result;"))
	for _, source := range []string{"pg_advisory_unlock", "pg_advisory_unlock(1), hashtext", "hashtext AS pg_advisory_unlock(id)", "hashtext pg_advisory_unlock(id)"} {
		assert.Equal(t, "53400", holder.TryRun("SELECT * FROM "+source), source)
	}
}

func TestConditionalUnlockIsNeverThrottled(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("app", admission.Budget{RUPerSecond: 1, BurstRU: 5000, MaxStorageSize: 1 << 30})
	holder := sqltest.Connect(t, url)
	holder.Run("SELECT pg_advisory_lock(1), pg_advisory_lock(2), pg_advisory_lock(3), pg_advisory_lock(4), pg_advisory_lock(hashtext('job:5'))")
	require.Equal(t, "53400", holder.TryRun("SELECT count(*) FROM generate_series(1, 10000000000)"))
	for _, expression := range []string{
		"CASE WHEN pg_advisory_unlock(1) THEN true ELSE false END", "coalesce(pg_advisory_unlock(1 + 1), false) AND 1 IS NOT NULL",
		"pg_advisory_unlock(3::smallint) WHERE 1 < 2", "pg_advisory_unlock(hashtext('job:' || 5)) = true",
	} {
		assert.Equal(t, "t", holder.Run("SELECT "+expression), expression)
	}
	result := holder.ExecParams(t.Context(), "SELECT CASE WHEN $1 THEN pg_advisory_unlock($2) END", [][]byte{[]byte("t"), []byte("4")}, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	assert.Equal(t, "t", string(result.Rows[0][0]))
	for _, condition := range []string{"md5('a') = ''", "(SELECT true)", "'1' = 1e100000", "'1e100000' = 1.5", strings.Repeat("'a' || ", 9) + "'a' = ''"} {
		assert.Equal(t, "53400", holder.TryRun("SELECT CASE WHEN "+condition+" THEN pg_advisory_unlock(1) END"), condition)
	}
}
