package engine

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

const testRowCount = 3000

func makeRowKey(index int) []byte {
	return keys.DataSpace.AppendKey(nil, fmt.Appendf(nil, "\x02%04d", index))
}

func openDirectory(t *testing.T, directory string) *Engine {
	engine, err := Open(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return engine
}

// openCorruptEngine flips one bit of the table that holds key, at the offset that selectOffset returns.
func openCorruptEngine(t *testing.T, key []byte, selectOffset func(*sstable.Layout) uint64) *Engine {
	engine := openDirectory(t, t.TempDir())
	for index := range testRowCount {
		require.NoError(t, engine.DB.Set(makeRowKey(index), []byte(rand.Text()), pebble.NoSync))
	}
	require.NoError(t, engine.SetDurably(key, []byte("value")))
	// This zeroes the sequence numbers, which a placeholder must not repeat.
	require.NoError(t, engine.SetDurably(key, []byte("value")))
	require.NoError(t, engine.DB.Compact(t.Context(), key, []byte{0xff}, false))
	levels, err := engine.DB.SSTables(pebble.WithKeyRangeFilter(key, keys.MakeSuccessor(key)))
	require.NoError(t, err)
	path := engine.getTablePath(&levels[len(levels)-1][0])
	require.NoError(t, engine.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := sstable.NewMemReader(data, engine.options.MakeReaderOptions())
	require.NoError(t, err)
	defer reader.Close()
	layout, err := reader.Layout()
	require.NoError(t, err)
	data[selectOffset(layout)] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return openDirectory(t, engine.Directory)
}

func TestScrubbedDamageIsLocatedAndPatched(t *testing.T) {
	for name, test := range map[string]struct {
		selectOffset func(*sstable.Layout) uint64
		expected     error
	}{
		"first block":  {func(l *sstable.Layout) uint64 { return 10 }, nil},
		"middle block": {func(l *sstable.Layout) uint64 { return l.Data[5].Offset }, nil},
		"last block":   {func(l *sstable.Layout) uint64 { return l.Data[len(l.Data)-1].Offset }, nil},
		"index":        {func(l *sstable.Layout) uint64 { return l.Index[0].Offset }, ErrTableReplaced},
		"filter":       {func(l *sstable.Layout) uint64 { return l.Filter[0].Offset }, ErrTableReplaced},
		"properties":   {func(l *sstable.Layout) uint64 { return l.Properties.Offset }, ErrTableReplaced},
		"footer":       {func(l *sstable.Layout) uint64 { return l.Footer.Offset + 2 }, ErrTableReplaced},
		"magic number": {func(l *sstable.Layout) uint64 { return l.Footer.Offset + l.Footer.Length - 1 }, ErrTableReplaced},
	} {
		t.Run(name, func(t *testing.T) {
			engine := openCorruptEngine(t, makeRowKey(0), test.selectOffset)
			require.NoError(t, engine.continueScrubPass(t.Context(), new(scrubProgress)))
			damages, err := engine.LocateDamage()
			require.NoError(t, err)
			require.Len(t, damages, 1)
			require.ErrorIs(t, engine.PatchTable(damages[0]), test.expected)
			if test.expected != nil {
				require.NoError(t, engine.Close())
				engine = openDirectory(t, engine.Directory)
			}
			defer engine.Close()
			require.NoError(t, engine.DB.DeleteRange(damages[0].Spans[0].Start, damages[0].Spans[0].End, pebble.NoSync))
			require.NoError(t, engine.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			lostRowCount := 0
			for index := range testRowCount {
				value, err := engine.Get(makeRowKey(index))
				require.NoError(t, err)
				if value == nil {
					lostRowCount++
					require.True(t, damages[0].Spans[0].Contains(makeRowKey(index)), "row %d is lost outside the damage", index)
				}
			}
			require.Equal(t, test.expected == nil, lostRowCount < testRowCount/5, "lostRowCount is %d", lostRowCount)
			require.NoError(t, engine.GetFailure())
		})
	}
}

// Virtual time does not advance while Pebble's collection of statistics retries without a delay.
func TestCorruptPropertiesCauseNoBusyLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := openCorruptEngine(t, makeRowKey(0), func(l *sstable.Layout) uint64 { return l.Properties.Offset })
		defer engine.Close()
		time.Sleep(corruptionPause / 2)
		require.True(t, engine.HasSuspectTables())
	})
}

func TestReclamationEndsBehindAFailingCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := openCorruptEngine(t, makeRowKey(0), func(*sstable.Layout) uint64 { return 10 })
		defer engine.Close()
		require.NoError(t, engine.DB.DeleteRange(makeRowKey(1), makeRowKey(testRowCount), pebble.NoSync))
		// Each of these tables adds a sublevel, so Pebble prefers their compaction to any manual one.
		for range engine.options.L0CompactionThreshold {
			require.NoError(t, engine.DB.Set(makeRowKey(0), nil, pebble.NoSync))
			require.NoError(t, engine.Flush())
		}
		time.Sleep(corruptionPause / 2)
		_, isFound, err := engine.findReclaimablePiece(nil)
		require.NoError(t, err)
		require.True(t, isFound)
		ctx, cancel := context.WithTimeout(t.Context(), 10*corruptionPause)
		defer cancel()
		require.NoError(t, engine.ReclaimSpace(ctx))
		require.NoError(t, ctx.Err())
		time.Sleep(corruptionPause / 2)
	})
}

func TestDamagedLocalKeysAreNotRepairable(t *testing.T) {
	engine := openCorruptEngine(t, []byte("bnode"), func(*sstable.Layout) uint64 { return 10 })
	defer engine.Close()
	require.NoError(t, engine.continueScrubPass(t.Context(), new(scrubProgress)))
	_, err := engine.LocateDamage()
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestScrubbingIsPacedAndContinuesAfterARestart(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const totalBytes = 2 * scrubBytesPerSecond
		engine, value := openDirectory(t, directory), make([]byte, 16<<10)
		for index := range totalBytes / len(value) {
			_, _ = rand.Read(value)
			require.NoError(t, engine.DB.Set(makeRowKey(index), value, pebble.NoSync))
		}
		require.NoError(t, engine.Flush())
		require.NoError(t, engine.Close())
		measureScrubbing := func(duration time.Duration) int64 {
			engine := openDirectory(t, directory)
			defer engine.Close()
			synctest.Wait()
			cachedBlockCount := engine.DB.Metrics().BlockCache.Count
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			engine.ScrubTables(ctx)
			require.Equal(t, cachedBlockCount, engine.DB.Metrics().BlockCache.Count)
			return engine.GetScrubbedBytes()
		}
		require.Zero(t, measureScrubbing(scrubStartDelay-time.Second))
		require.InDelta(t, scrubBytesPerSecond*3/2, measureScrubbing(scrubStartDelay+1500*time.Millisecond), windowBytes)
		require.InDelta(t, totalBytes/2, measureScrubbing(time.Hour), totalBytes/4)
		require.Zero(t, measureScrubbing(time.Hour))
		require.InDelta(t, totalBytes, measureScrubbing(scrubPassInterval), totalBytes/4)
	})
}
