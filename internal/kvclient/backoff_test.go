package kvclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestOnlyUninterruptedFailuresCountAsAnOutage(t *testing.T) {
	for _, test := range []struct {
		name            string
		cause           error
		attemptDuration time.Duration
		expectsTimeout  bool
	}{
		{"a lock wait between splits", message.StatusWrongRange, 12 * time.Second, false},
		{"a route that stays stale", message.StatusWrongRange, 10 * time.Millisecond, true},
		{"a silent leader", kv.ErrNotDelivered, time.Second, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var retry backoff
				var err error
				for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(test.attemptDuration) {
					err = retry.wait(t.Context(), clock.SystemRuntime, test.cause)
				}
				require.Equal(t, test.expectsTimeout, err != nil, "error: %v", err)
			})
		})
	}
}
