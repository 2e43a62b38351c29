package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// With a backup, the change log holds the outcomes of most commits.
func TestResentCommitAppliesOnce(t *testing.T) {
	t.Parallel()
	splitDatabase := func(d *testDatabase) { d.SplitDatabase(d.name, []byte(makeKey(9, 0))) }
	for name, beforeResend := range map[string]func(*testDatabase){
		"same leader": func(*testDatabase) {},
		"restart":     (*testDatabase).restartNode,
		"upload":      (*testDatabase).flushChanges,
		"split":       splitDatabase,
		"merge":       func(d *testDatabase) { splitDatabase(d); d.MergeAll() },
	} {
		// The counts are on both sides of the bound of mvcc.OutcomeWindow.
		for _, earlierChangeCount := range []int{0, 300, 600} {
			t.Run(fmt.Sprint(name, "/", earlierChangeCount), func(t *testing.T) {
				database, key := newFixture(t, idleInterval).createDatabase("app"), makeKey(8, 0)
				opened, _, _, err := database.config.Client.OpenDatabase(t.Context(), database.name, 0)
				require.NoError(t, err)
				txn := opened.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
				defer txn.Rollback()
				require.NoError(t, txn.Put([]byte(key), []byte("first")))
				for number := range earlierChangeCount {
					database.commitRows(makeRows(8, 1, 1, fmt.Sprint(number)))
				}
				callCount, overwritten := 0, pastState{}
				dropFirstReply := func(_ context.Context, requestType message.Type) error {
					if requestType != message.TypeCommit {
						return nil
					} else if callCount++; callCount != 2 {
						return nil
					}
					overwritten = database.commitRows(rows{key: "second"})
					beforeResend(database)
					return errors.New("the reply was dropped")
				}
				database.interceptRequest.Store(&dropFirstReply)
				version, err := txn.Commit(t.Context())
				require.NoError(t, err)
				require.Less(t, version, overwritten.version)
				require.Equal(t, database.expected, exportRows(t, database.Cluster, database.name))
			})
		}
	}
}
