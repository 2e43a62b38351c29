package kvclient_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// offsetRuntime is the system's runtime with a clock that a test can advance.
type offsetRuntime struct {
	clock.Runtime
	offset atomic.Int64
}

func (r *offsetRuntime) Now() time.Duration { return r.Runtime.Now() + time.Duration(r.offset.Load()) }

// Home cannot find the outcome of a resent commit whose lower bound precedes its history.
func TestCommitAfterAnIdlePeriodNamesARecentVersion(t *testing.T) {
	cluster, runtime := storagetest.NewCluster(t), &offsetRuntime{Runtime: clock.SystemRuntime}
	other := cluster.AddDatabase("test")
	var lowerBound kv.Version
	sender := interceptingSender{cluster, func(request *message.Request) *message.Response {
		if request.GetType() == message.TypeCommit {
			lowerBound = request.Snapshot
		}
		return nil
	}}
	idle, _, _, err := cluster.NewClient(kvclient.Config{Sender: sender, Runtime: runtime}).OpenDatabase(ctx, "test", 0)
	require.NoError(t, err)
	commitElsewhereAndIdle := func() kv.Version {
		txn := beginTxn(other, false)
		require.NoError(t, txn.Put(makeKey(1), encodeNumber(1)))
		runtime.offset.Add(int64(5 * time.Minute))
		return requireCommit(t, txn)
	}
	recent := commitElsewhereAndIdle()
	putKey(t, idle, 2, encodeNumber(1))
	require.GreaterOrEqual(t, lowerBound, recent)
	recent = commitElsewhereAndIdle()
	require.GreaterOrEqual(t, kv.Version(idle.NewForwardedCommitID()[0]), recent)
}
