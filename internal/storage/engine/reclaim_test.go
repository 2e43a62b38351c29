package engine

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func makeTableInfo(firstIndex, lastIndex int, sizeBytes, garbageBytes uint64) (table pebble.SSTableInfo) {
	table.Smallest.UserKey, table.Largest.UserKey = fmt.Appendf(nil, "d%05d", firstIndex), fmt.Appendf(nil, "d%05dz", lastIndex)
	table.Size, table.TableStats.RangeDeletionsBytesEstimate = sizeBytes, garbageBytes
	return table
}

func TestPiecesOfALargeEngineAreBounded(t *testing.T) {
	const tableCount = 1 << 40 / maxTableBytes
	levels := make([][]pebble.SSTableInfo, 7)
	for index := range tableCount {
		levels[6] = append(levels[6], makeTableInfo(index, index, maxTableBytes, 0))
	}
	levels[5] = append(levels[5], makeTableInfo(100, 103, 1<<10, 2*maxTableBytes))
	garbagePieceCount := 0
	for _, candidate := range listPieces(levels) {
		if candidate.garbageBytes > 0 {
			garbagePieceCount++
			require.EqualValues(t, 4*maxTableBytes+1<<10, estimateInputBytes(levels, candidate.span))
		}
	}
	require.Equal(t, 4, garbagePieceCount)
}

type limitedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (fs *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes.Load()}, nil
}

func TestNoPieceIsSelectedWithoutFreeSpace(t *testing.T) {
	fs := &limitedFS{FS: vfs.NewMem()}
	options := makePebbleOptions(Options{FS: fs}, newFailureState())
	options.DisableAutomaticCompactions = true
	database, err := pebble.Open("/data", options)
	require.NoError(t, err)
	defer database.Close()
	for index := range 10_000 {
		require.NoError(t, database.Set(fmt.Appendf(nil, "d%04d", index), []byte(rand.Text()), pebble.NoSync))
	}
	require.NoError(t, database.Compact(t.Context(), []byte("d"), []byte("e"), false))
	require.NoError(t, database.DeleteRange([]byte("d1"), []byte("d4"), pebble.NoSync))
	require.NoError(t, database.Flush())
	hasPiece := func() bool {
		_, isFound, _ := (&Engine{DB: database, FS: fs}).findReclaimablePiece(nil)
		return isFound
	}
	fs.freeBytes.Store(1 << 20)
	require.Eventually(t, hasPiece, time.Minute, time.Millisecond)
	fs.freeBytes.Store(100 << 10)
	require.False(t, hasPiece())
}

func TestChainOfTablesIsNoCongestion(t *testing.T) {
	engine, err := Open(Options{Directory: "/data", FS: vfs.NewMem(), MemTableBytes: 1 << 20})
	require.NoError(t, err)
	defer engine.Close()
	value := make([]byte, 64<<10)
	_, _ = rand.Read(value)
	for index := range congestedSublevelCount + 2 {
		require.NoError(t, engine.DB.Set(fmt.Appendf(nil, "d%02d", index), value, pebble.NoSync))
		require.NoError(t, engine.SetDurably(fmt.Appendf(nil, "d%02d", index+1), nil))
	}
	require.GreaterOrEqual(t, int(engine.DB.Metrics().Levels[0].Sublevels), congestedSublevelCount)
	require.False(t, engine.IsCongested())
}
