package engine

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// openWithReadHook opens an engine whose key "d1" is not cached, and then calls beforeRead for each read of a table.
func openWithReadHook(t *testing.T, beforeRead func() error) *Engine {
	var isOpen atomic.Bool
	fs := errorfs.Wrap(createClosedEngine(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isOpen.Load() && operation.Kind == errorfs.OpFileReadAt && isTablePath(operation.Path) {
			return beforeRead()
		}
		return nil
	}))
	engine, err := Open(Options{Directory: "/data", FS: fs, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	isOpen.Store(true)
	return engine
}

func TestFailedReadIsAnEngineFailure(t *testing.T) {
	engine := openWithReadHook(t, func() error { return syscall.EIO })
	_, err := engine.Get([]byte("d1"))
	require.True(t, IsDiskFailure(err), "error %v", err)
	require.ErrorIs(t, engine.GetFailure(), syscall.EIO)
}

func TestStalledReadIsMeasured(t *testing.T) {
	started, resumed := make(chan struct{}), make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(started) })
	engine := openWithReadHook(t, func() error {
		reportStart()
		<-resumed
		return nil
	})
	var reader sync.WaitGroup
	reader.Go(func() { _, _ = engine.Get([]byte("d1")) })
	<-started
	for expected := range 5 {
		require.Equal(t, expected, engine.SampleReads())
	}
	close(resumed)
	reader.Wait()
	require.NoError(t, engine.GetFailure())
}

func TestObsoleteTableStaysUntilRemovalIsEnabled(t *testing.T) {
	const path = testEngineDirectory + "/000999.sst"
	fs := createClosedEngine(t)
	file, err := fs.Create(path, "")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	engine, err := Open(Options{Directory: "/data", FS: fs})
	require.NoError(t, err)
	require.NoError(t, engine.Close())
	require.Contains(t, listEngineFiles(t, fs), fs.PathBase(path))
	require.NoError(t, engine.EnableFileRemoval())
	require.NotContains(t, listEngineFiles(t, fs), fs.PathBase(path))
}

func TestNoCompactionIsGrantedDuringOpen(t *testing.T) {
	isGranted, _ := newCompactionScheduler(new(compactionGate)).TrySchedule()
	require.False(t, isGranted)
}
