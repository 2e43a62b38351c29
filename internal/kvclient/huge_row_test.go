package kvclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// sleeplessRuntime ends each sleep at once.
type sleeplessRuntime struct{ *offsetRuntime }

func (sleeplessRuntime) Sleep(ctx context.Context, _ time.Duration) error { return ctx.Err() }

func TestCommitThatAwaitsItsTurnHasNoTimeout(t *testing.T) {
	for _, isAwaitingTurn := range []bool{false, true} {
		cluster, runtime := storagetest.NewCluster(t), sleeplessRuntime{&offsetRuntime{Runtime: clock.SystemRuntime}}
		putKey(t, cluster.AddDatabase("test"), 1, encodeNumber(1))
		remainingCount := 30
		sender := interceptingSender{cluster, func(request *message.Request) *message.Response {
			if request.GetType() != message.TypeCommit || remainingCount == 0 {
				return nil
			}
			remainingCount--
			runtime.offset.Add(int64(time.Second))
			return &message.Response{Status: message.StatusBusy, Details: &message.Details{IsAwaitingTurn: isAwaitingTurn}}
		}}
		database, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender, Runtime: runtime}).OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		err = runImplicit(database, func(txn kv.Txn) error { return txn.Delete(makeKey(1)) })
		if isAwaitingTurn {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "SQLSTATE 53000")
		}
	}
}
