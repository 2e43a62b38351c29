package sql_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedInsertDoesNotWaitForAdvisoryLock(t *testing.T) {
	app, other := startShop(t)
	other.Run("SELECT pg_advisory_lock(1)")
	// The timeout only ends a wait that must not begin.
	app.Run("SET lock_timeout = '30s'")
	for _, function := range []string{"pg_advisory_lock", "pg_advisory_xact_lock"} {
		start := time.Now()
		_, err := app.Exec(t.Context(), "DO $$ BEGIN INSERT INTO product VALUES (1, 10, 0); PERFORM "+function+"(1); END $$").ReadAll()
		require.ErrorContains(t, err, "23505", function)
		require.Less(t, time.Since(start), 30*time.Second, function)
	}
}
