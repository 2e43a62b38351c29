package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// The lifetime of a stored lock table only bounds a freeze whose operation never returns.
func TestTransferToUnreachableNodeFreezesLocksBriefly(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Millisecond; delay += 500 * time.Microsecond {
		runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
			holder := beginTransaction(database, true)
			require.NoError(t, lockKey(t, holder, firstRowKey))
			leader, status := c.findLeader(keys.GetDatabasePrefix(c.databases[0].dataPrefix))
			target := c.nodes[(slices.Index(c.nodes, leader)+1)%len(c.nodes)]
			startTime := c.now
			c.AfterFunc(delay, target.cutPower)
			c.withHandover(c.transferToNextNode)(leader.store, status.Descriptor, func(error) {})
			require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), lastRowKey))
			require.Less(t, c.now-startTime, 2*time.Second, "the target failed after %s", delay)
			holder.Rollback()
		})
	}
}
