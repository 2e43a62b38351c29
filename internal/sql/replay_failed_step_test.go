package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplayComparesIDShownByAFailedStatement(t *testing.T) {
	for name, body := range map[string]string{
		"notice":  "RAISE NOTICE '%', lastval(); RAISE division_by_zero",
		"hint":    "RAISE division_by_zero USING HINT = lastval()",
		"column":  "RAISE division_by_zero USING COLUMN = lastval()",
		"context": "EXECUTE format('SELECT %s / 0', lastval())",
	} {
		t.Run(name, func(t *testing.T) {
			app, other := startShop(t)
			app.Run("INSERT INTO product VALUES (2, 10, 0), (3, 10, 0)")
			app.Run("BEGIN")
			app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
			app.Run("INSERT INTO purchase DEFAULT VALUES")
			app.Run("SAVEPOINT s")
			require.Equal(t, "22012", app.TryRun("DO $$ BEGIN "+body+"; END $$"))
			app.Run("ROLLBACK TO s")
			// The rows before this error are discarded, so the replay must not compare them.
			require.Equal(t, "22012", app.TryRun("SELECT 1 / (2000 - n) FROM generate_series(1, 2000) n"))
			app.Run("ROLLBACK TO s")
			require.Empty(t, replayAfterCommit(t, app, other, "SELECT 1"))
			require.Equal(t, "40P01", replayAfterCommit(t, app, other, "SELECT nextval('purchase_id_seq')"))
			app.Run("ROLLBACK")
			require.Equal(t, "0", app.Run("SELECT count(*) FROM purchase"))
		})
	}
}
