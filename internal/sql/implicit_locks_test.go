package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImplicitTransactionLocksBeforeWhatNoRetryUndoes(t *testing.T) {
	const read = "SELECT price FROM product; "
	for _, prefix := range []string{"DECLARE c CURSOR FOR " + read + "FETCH c; ", read + "DEALLOCATE ALL; ", read + "PREPARE p AS SELECT 1; ", read + "CLOSE ALL; "} {
		app, other := startShop(t)
		other.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, app, prefix+"INSERT INTO purchase (note) VALUES ('a'); SELECT pg_advisory_xact_lock(1)")
		waitForValue(t, other, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'advisory'")
		code := other.TryRun("SET lock_timeout = 20; UPDATE product SET price = 11")
		other.Run("SELECT pg_advisory_unlock(1)")
		require.Equal(t, "55P03", code, prefix)
		require.Empty(t, finish(), prefix)
	}
}

func TestBlockIsReplayedBeforeItsFirstCopy(t *testing.T) {
	app, other := startShop(t)
	for _, isFrom := range []bool{false, true} {
		other.Run("CREATE SEQUENCE obsolete")
		app.Run("BEGIN")
		app.Run("SELECT 1")
		other.Run("DROP SEQUENCE obsolete")
		var err error
		if isFrom {
			_, err = app.CopyFrom(t.Context(), strings.NewReader("a\n"), "COPY purchase (note) FROM STDIN")
		} else {
			_, err = app.CopyTo(t.Context(), new(strings.Builder), "COPY product TO STDOUT")
		}
		require.NoError(t, err)
		app.Run("COMMIT")
	}
	require.Equal(t, "a", other.Run("SELECT note FROM purchase"))
}
