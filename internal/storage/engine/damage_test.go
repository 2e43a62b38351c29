package engine

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"slices"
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

// openEngineWithTable flushes the writes of fill to one table, and flips a bit of it at offset, which counts from the end if negative.
func openEngineWithTable(t *testing.T, offset int, fill func(*pebble.DB) error) *Engine {
	engine := openDirectory(t, t.TempDir())
	require.NoError(t, fill(engine.DB))
	require.NoError(t, engine.Flush())
	levels, err := engine.DB.SSTables(pebble.WithKeyRangeFilter(keys.ReplicatedSpaces.Start, keys.ReplicatedSpaces.End))
	require.NoError(t, err)
	path := engine.getTablePath(&slices.Concat(levels...)[0])
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, engine.Close())
	data[(offset+len(data))%len(data)] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return openDirectory(t, engine.Directory)
}

func makeRandomValue(length int) []byte {
	value := make([]byte, length)
	_, _ = rand.Read(value)
	return value
}

func TestTableOfAnySizeIsReplaced(t *testing.T) {
	key := keys.DataSpace.AppendKey(nil, []byte{2})
	fills := map[string]func(*pebble.DB) error{
		"deletion":       func(db *pebble.DB) error { return db.Delete(key, pebble.NoSync) },
		"range deletion": func(db *pebble.DB) error { return db.DeleteRange(key, keys.MakeSuccessor(key), pebble.NoSync) },
		"compressed key": func(db *pebble.DB) error { return db.Set(slices.Concat(key, make([]byte, 4000)), nil, pebble.NoSync) },
	}
	// The lengths of a table's offsets change within these sizes.
	for length := 0; length < 400; length += 13 {
		fills[fmt.Sprint("value of ", length)] = func(db *pebble.DB) error { return db.Set(key, makeRandomValue(length), pebble.NoSync) }
	}
	for name, fill := range fills {
		t.Run(name, func(t *testing.T) {
			engine := openEngineWithTable(t, -1, fill)
			require.NoError(t, engine.continueScrubPass(t.Context(), new(scrubProgress)))
			damages, err := engine.LocateDamage()
			require.NoError(t, err)
			require.ErrorIs(t, engine.PatchTable(damages[0]), ErrTableReplaced)
			require.NoError(t, engine.Close())
			engine = openDirectory(t, engine.Directory)
			defer engine.Close()
			isIntact, err := engine.VerifySpan(t.Context(), keys.ClusterSpan)
			require.NoError(t, err)
			require.True(t, isIntact)
			value, err := engine.Get(key)
			require.NoError(t, err)
			require.Nil(t, value)
			require.NoError(t, engine.ReclaimSpace(t.Context()))
			require.NoError(t, engine.SetDurably(key, key))
			require.NoError(t, engine.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			require.NoError(t, engine.GetFailure())
		})
	}
}

// Pebble's own error names the flipped bit, after a search whose duration grows with the block.
func TestCorruptBlockIsRejectedBeforePebbleSearchesIt(t *testing.T) {
	const expected = "bytes at offset 0 of"
	engine := openEngineWithTable(t, 1000, func(db *pebble.DB) error { return db.Set(makeRowKey(0), makeRandomValue(1<<20), pebble.NoSync) })
	defer engine.Close()
	checkpointPath := t.TempDir() + "/checkpoint"
	require.NoError(t, engine.DB.Checkpoint(checkpointPath))
	checkpoint, err := engine.OpenCheckpoint(checkpointPath)
	require.NoError(t, err)
	defer checkpoint.Close()
	for _, database := range []*pebble.DB{engine.DB, checkpoint} {
		_, _, err := database.Get(makeRowKey(0))
		require.True(t, pebble.IsCorruptionError(err))
		require.ErrorContains(t, err, expected)
	}
	require.Len(t, engine.ListSuspectTables(), 1)
	require.ErrorContains(t, engine.readTableFile(engine.ListSuspectTables()[0], engine.yieldProcessor, (*sstable.Reader).ValidateBlockChecksums), expected)
}

func TestVerificationReadsOnlyTheBlocksOfItsSpan(t *testing.T) {
	engine := openCorruptEngine(t, makeRowKey(0), func(*sstable.Layout) uint64 { return 10 })
	defer engine.Close()
	for _, firstIndex := range []int{testRowCount / 2, 0} {
		isIntact, err := engine.VerifySpan(t.Context(), keys.Span{Start: makeRowKey(firstIndex)[keys.SpaceLength:], End: keys.ClusterSpan.End})
		require.NoError(t, err)
		require.Equal(t, firstIndex > 0, isIntact)
		require.Equal(t, firstIndex == 0, engine.HasSuspectTables())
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
