package fault

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

// stalledBuildSchema has a function that stalls a build in its second batch, until the time in the builder's setting test.resume_time.
const stalledBuildSchema = `CREATE TABLE item (id int PRIMARY KEY, code int);
	INSERT INTO item SELECT id, id FROM generate_series(1, 3000) id;
	CREATE FUNCTION stall(code int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		IF code = 2000 AND current_setting('test.resume_time', true) <> '' THEN
			PERFORM pg_sleep(extract(epoch FROM current_setting('test.resume_time')::timestamptz - clock_timestamp()));
		END IF;
		RETURN code;
	END $$`

func hasHiddenEntries(t *testing.T, connection *pgx.Conn) bool {
	return harness.QueryValue[bool](t, connection,
		"SELECT pg_indexes_size('item') > (SELECT sum(pg_relation_size(indexrelid)) FROM pg_index WHERE indrelid = 'item'::regclass)")
}

// startStalledBuild returns once query node 1 has committed a batch.
func startStalledBuild(t *testing.T, database harness.Database, stallDuration time.Duration) (builder *pgx.Conn, result chan error) {
	builder, result = database.Connect(t, 1), make(chan error, 1)
	harness.Execute(t, builder, "SELECT set_config('test.resume_time', $1, false)", time.Now().Add(stallDuration).Format(time.RFC3339Nano))
	ctx := harness.NewContext(t)
	go func() {
		_, err := builder.Exec(ctx, "CREATE UNIQUE INDEX CONCURRENTLY by_code ON item (stall(code))")
		result <- err
	}()
	observer := database.Connect(t, 0)
	harness.WaitUntil(t, "the build has entries", func() bool { return len(result) > 0 || hasHiddenEntries(t, observer) })
	return builder, result
}

func requireNoIndex(t *testing.T, database harness.Database) {
	connection := database.Connect(t, 0)
	require.True(t, harness.QueryValue[bool](t, connection, "SELECT to_regclass('by_code') IS NULL"))
	harness.WaitUntil(t, "the build is removed", func() bool { return !hasHiddenEntries(t, connection) })
	harness.Execute(t, connection, "INSERT INTO item VALUES (0, 1)")
	harness.Execute(t, connection, "DELETE FROM item WHERE id = 0")
}

func TestConcurrentIndexBuild(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{QueryNodeCount: 2})
	database := cluster.CreateDatabase(t, "shop", nil)
	writer := database.Connect(t, 0)
	harness.Execute(t, writer, stalledBuildSchema)
	requireIndex := func(t *testing.T, result chan error) {
		require.NoError(t, <-result)
		require.Zero(t, harness.QueryValue[int](t, writer, "SELECT count(*) FROM baltradb_check_indexes()"))
		_, err := writer.Exec(harness.NewContext(t), "INSERT INTO item VALUES (0, 1)")
		harness.RequireSQLState(t, err, sqlstate.UniqueViolation)
		harness.Execute(t, writer, "DROP INDEX CONCURRENTLY by_code")
	}

	t.Run("cancellation", func(t *testing.T) {
		builder, result := startStalledBuild(t, database, time.Hour)
		harness.Execute(t, writer, "UPDATE item SET code = -code WHERE id IN (2, 2999)")
		require.Equal(t, 2998, harness.QueryValue[int](t, writer, "SELECT id FROM item WHERE stall(code) = 2998"))
		require.NoError(t, builder.PgConn().CancelRequest(harness.NewContext(t)))
		harness.RequireSQLState(t, <-result, sqlstate.QueryCanceled)
		requireNoIndex(t, database)
	})
	t.Run("clone and crash of the builder", func(t *testing.T) {
		_, result := startStalledBuild(t, database, time.Hour)
		requireNoIndex(t, cluster.CloneAtTime(t, "clone", "shop", time.Now()))
		require.True(t, hasHiddenEntries(t, writer), "a running build is not abandoned")
		cluster.QueryNodes[1].Kill()
		require.Error(t, <-result)
		requireNoIndex(t, database)
		cluster.Restart(t, cluster.QueryNodes[1])
	})
	t.Run("deletion of a duplicate", func(t *testing.T) {
		harness.Execute(t, writer, "INSERT INTO item VALUES (3001, 1)")
		_, result := startStalledBuild(t, database, 3*time.Second)
		harness.Execute(t, writer, "DELETE FROM item WHERE id = 3001")
		requireIndex(t, result)
	})
	t.Run("schema change and crash of the leader", func(t *testing.T) {
		_, result := startStalledBuild(t, database, time.Second)
		harness.Execute(t, writer, "ALTER TABLE item ALTER id TYPE numeric")
		cluster.FindLeader(t, "shop").Kill()
		requireIndex(t, result)
	})
}
