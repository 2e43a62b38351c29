package querynode

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func encodeStatus(status message.Status) []byte {
	return (&message.Response{Status: status, Version: 7}).Append(nil)
}

func TestHealthFollowsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var status, probeCount atomic.Int32
		health := &healthState{ctx: t.Context()}
		health.sendProbe = func(context.Context) {
			probeCount.Add(1)
			health.observeReply(encodeStatus(message.Status(status.Load())), nil)
		}
		checkAfter := func(delay time.Duration) error {
			time.Sleep(delay)
			synctest.Wait()
			return health.checkHealth()
		}
		require.NoError(t, checkAfter(0))
		health.observeReply(encodeStatus(message.StatusOK), nil)
		status.Store(int32(message.StatusRetry))
		require.NoError(t, checkAfter(time.Hour))
		require.Zero(t, probeCount.Load(), "a client's request replaces the probe")

		require.NoError(t, checkAfter(1500*time.Millisecond), "a failover is tolerated")
		require.Error(t, checkAfter(500*time.Millisecond))
		status.Store(int32(message.StatusNotFound))
		require.NoError(t, checkAfter(probeInterval))

		time.Sleep(time.Hour)
		status.Store(int32(message.StatusRetry))
		health.observeReply(nil, kv.ErrNotDelivered)
		require.Error(t, checkAfter(2*time.Second), "a failed request starts the probes")
	})
}

func TestOneUnavailableRangeKeepsNodeHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int32
		health := &healthState{ctx: t.Context()}
		health.sendProbe = func(ctx context.Context) {
			if probeCount.Add(1)%2 == 1 {
				<-ctx.Done()
			}
			health.observeReply(encodeStatus(message.StatusNotFound), ctx.Err())
		}
		for range 1000 {
			health.observeReply(nil, kv.ErrNotDelivered) // All clients use the unavailable range.
			time.Sleep(10 * time.Millisecond)
			require.NoError(t, health.checkHealth())
		}
	})
}
