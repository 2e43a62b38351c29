package backup

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kvclient"
)

// temporaryLeader leads all ranges from start until end.
type temporaryLeader struct {
	Node
	start, end time.Time
}

func (n temporaryLeader) IsLeader([]byte) bool {
	return !time.Now().Before(n.start) && time.Now().Before(n.end)
}

func TestNewLeaderCollectsAtOnceAndThenHourly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, err := OpenStore(t.Context(), directory)
		require.NoError(t, err)
		store = store.SelectCluster("first")
		// Each collection reports the expired, corrupt object, so the failure count is the number of collections.
		object, err := store.startObject(t.Context(), time.Now().Add(-2*DefaultWindow).UnixMicro(), false, nil)
		require.NoError(t, err)
		require.NoError(t, object.commit())
		require.NoError(t, os.WriteFile(filepath.Join(directory, store.makeObjectKey(object.id)), make([]byte, 100), 0o600))

		start := time.Now()
		collector := NewCollector(Config{Store: store, Client: kvclient.New(kvclient.Config{}), Logger: slog.New(slog.DiscardHandler)})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() {
			collector.Run(ctx, temporaryLeader{start: start.Add(10 * time.Minute), end: start.Add(80 * time.Minute)})
		})
		for _, step := range []struct{ minute, expectedCount int64 }{{9, 0}, {12, 1}, {69, 1}, {72, 2}, {200, 2}} {
			time.Sleep(time.Until(start.Add(time.Duration(step.minute) * time.Minute)))
			require.Equal(t, step.expectedCount, collector.GetFailureCount(), "minute %d", step.minute)
		}
	})
}
