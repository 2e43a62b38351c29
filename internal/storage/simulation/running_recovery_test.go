package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func TestRunningStatementRecoversOnlyTheLocksThatItHolds(t *testing.T) {
	for _, isSpread := range []bool{false, true} {
		runLockScenario(t, isSpread, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
			routine := beginTransaction(database, true)
			defer routine.Rollback()
			routine.DescribeStatement(kv.Statement{Writes: true})
			require.NoError(t, lockKey(t, routine, firstRowKey))
			savepoint := routine.Savepoint()
			require.NoError(t, lockKey(t, routine, lastRowKey))
			routine.RollbackTo(savepoint)
			routine.ReleaseLocks(t.Context())

			leader, _ := c.findLeader(c.databases[0].dataPrefix)
			leader.crash()
			require.NoError(t, runtime.Sleep(t.Context(), 4*time.Second))
			other := beginTransaction(database, true)
			defer other.Rollback()
			_, err := other.Read(t.Context(), []kv.Read{{Start: lastRowKey}}, kv.ReadOptions{Lock: kv.LockNoWait})
			require.NoError(t, err)
			_, err = other.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{Lock: kv.LockNoWait})
			require.True(t, sqlstate.HasCode(err, sqlstate.LockNotAvailable), "expected 55P03, got %v", err)
		})
	}
}
