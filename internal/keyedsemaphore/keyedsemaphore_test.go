package keyedsemaphore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSameKeyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots Map[string]
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		releaseFirst, err := slots.Acquire(ctx, "first", 1)
		require.NoError(t, err)
		releaseSecond, err := slots.Acquire(ctx, "second", 1)
		require.NoError(t, err)
		_, err = slots.Acquire(ctx, "first", 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		releaseFirst()
		releaseSecond()
		require.Empty(t, slots.entries)
	})
}
