package sql_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// The read of the counter conflicts at the commit, so the whole query runs again.
func TestRetryRepeatsThousandsOfValuesAfterSetval(t *testing.T) {
	const schema = "CREATE SEQUENCE ticket; CREATE TABLE counter (total int); CREATE TABLE issued (value bigint); INSERT INTO counter VALUES (0)"
	forEachLayout(t, schema, func(t *testing.T, setter, other *sqltest.Connection) {
		other.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, setter, `SELECT setval('ticket', 1, false), total FROM counter;
			INSERT INTO issued SELECT nextval('ticket') FROM generate_series(1, 5000); SELECT pg_advisory_xact_lock(1)`)
		require.Eventually(t, func() bool { return other.Run("SELECT last_value FROM ticket") == "5000" }, time.Minute, time.Millisecond)
		other.Run("UPDATE counter SET total = 1")
		other.Run("SELECT pg_advisory_unlock(1)")
		require.Empty(t, finish())
		require.Equal(t, "5000 5000 5001", other.Run("SELECT concat_ws(' ', count(DISTINCT value), max(value), nextval('ticket')) FROM issued"))
	})
}

// A hundred calls make the sequence reserve values, so its stored state is ahead of the one that ALTER SEQUENCE must copy.
func TestRolledBackAlterationLeavesBusySequenceUnchanged(t *testing.T) {
	forEachLayout(t, "CREATE SEQUENCE ticket", func(t *testing.T, connection, _ *sqltest.Connection) {
		require.Equal(t, "100", connection.Run("SELECT max(nextval('ticket')) FROM generate_series(1, 100)"))
		connection.Run("BEGIN; ALTER SEQUENCE ticket MAXVALUE 100 CYCLE")
		require.Equal(t, "1", connection.Run("SELECT nextval('ticket')"))
		connection.Run("ROLLBACK")
		require.Equal(t, "101", connection.Run("SELECT nextval('ticket')"))
	})
}
