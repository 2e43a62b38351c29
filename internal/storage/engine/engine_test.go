package engine

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestOnlyFlushedWritesSurviveACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	engine, err := Open(Options{Directory: "/data", FS: fs, YieldsProcessor: true})
	require.NoError(t, err)
	require.NoError(t, engine.SetDurably([]byte("flushed"), []byte("1")))
	require.NoError(t, engine.DB.Set([]byte("unflushed"), []byte("2"), pebble.NoSync))
	recovered, err := Open(Options{Directory: "/data", FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	require.NoError(t, err)
	for key, expected := range map[string][]byte{"flushed": []byte("1"), "unflushed": nil} {
		value, err := recovered.Get([]byte(key))
		require.NoError(t, err)
		require.Equal(t, expected, value)
	}
	require.NoError(t, engine.Close())
	require.NoError(t, recovered.Close())
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	options := Options{Directory: "/data", FS: vfs.NewMem()}
	engine, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, engine.SetDurably(formatVersionKey, []byte("99")))
	require.NoError(t, engine.Close())
	_, err = Open(options)
	require.ErrorContains(t, err, `format version "99"`)
}

func TestOlderFormatVersionIsRaisedDurably(t *testing.T) {
	fs := vfs.NewCrashableMem()
	engine, err := Open(Options{Directory: "/data", FS: fs})
	require.NoError(t, err)
	require.NoError(t, engine.SetDurably(formatVersionKey, []byte("1")))
	require.NoError(t, engine.Close())
	engine, err = Open(Options{Directory: "/data", FS: fs})
	require.NoError(t, err)
	defer engine.Close()
	recovered, err := pebble.Open("/data/engine", makePebbleOptions(Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}, newFailureState()))
	require.NoError(t, err)
	defer recovered.Close()
	version, err := (&Engine{DB: recovered}).Get(formatVersionKey)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(FormatVersion), string(version))
}

func TestFlushReturnsWhenTheDiskIsFull(t *testing.T) {
	var isFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	engine, err := Open(Options{Directory: "/data", FS: fs, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	isFull.Store(true)
	require.ErrorIs(t, engine.SetDurably([]byte("key"), []byte("value")), syscall.ENOSPC)
	require.ErrorIs(t, engine.GetFailure(), syscall.ENOSPC)
	isFull.Store(false)
	require.NoError(t, engine.Close())
}

func TestWaitingFlushesStallNoWrite(t *testing.T) {
	var diskMutex sync.RWMutex
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			diskMutex.RLock()
			defer diskMutex.RUnlock()
		}
		return nil
	}))
	engine, err := Open(Options{Directory: "/data", FS: fs, MemTableBytes: 256 << 10})
	require.NoError(t, err)
	diskMutex.Lock()
	var flushers errgroup.Group
	for index := range 10 * maxMemTableCount {
		require.NoError(t, engine.DB.Set(fmt.Append(nil, index), nil, pebble.NoSync))
		flushers.Go(engine.Flush)
		time.Sleep(time.Millisecond)
		require.LessOrEqual(t, engine.DB.Metrics().MemTable.Count, int64(2))
	}
	diskMutex.Unlock()
	require.NoError(t, flushers.Wait())
	require.NoError(t, engine.Close())
}

func TestReclaimSpaceRemovesDeletedKeys(t *testing.T) {
	engine, err := Open(Options{Directory: "/data", FS: vfs.NewMem()})
	require.NoError(t, err)
	value := make([]byte, 1000)
	for index := range 2000 {
		_, _ = rand.Read(value)
		require.NoError(t, engine.DB.Set(fmt.Appendf(nil, "d%04d", index), value, pebble.NoSync))
	}
	require.NoError(t, engine.Flush())
	fullSize := engine.DB.Metrics().Total().TablesSize
	for index := range 20 {
		require.NoError(t, engine.DB.DeleteRange(fmt.Appendf(nil, "d%02d10", index), fmt.Appendf(nil, "d%02d99", index), pebble.NoSync))
	}
	require.Eventually(t, func() bool {
		return engine.ReclaimSpaceIfQuiet(t.Context(), 0) == nil && engine.DB.Metrics().Total().TablesSize < fullSize/4
	}, 10*time.Second, 10*time.Millisecond)
	require.False(t, engine.IsCongested())
	require.NoError(t, engine.Close())
}

func TestLoadedEngineIsNotFlushedForReclamation(t *testing.T) {
	engine, err := Open(Options{Directory: "/data", FS: vfs.NewMem()})
	require.NoError(t, err)
	require.NoError(t, engine.DB.Set([]byte("key"), nil, pebble.NoSync))
	flushCount := engine.startedFlushCount.Load()
	require.NoError(t, engine.ReclaimSpaceIfQuiet(t.Context(), defaultMemTableBytes/2))
	require.Equal(t, flushCount, engine.startedFlushCount.Load())
	require.NoError(t, engine.ReclaimSpaceIfQuiet(t.Context(), 1<<10))
	require.Equal(t, flushCount+1, engine.startedFlushCount.Load())
	require.NoError(t, engine.Close())
}
