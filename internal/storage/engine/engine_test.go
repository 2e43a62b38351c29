package engine

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyFlushedWritesSurviveACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	engine, err := Open(Options{Directory: "/data", FS: fs})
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
