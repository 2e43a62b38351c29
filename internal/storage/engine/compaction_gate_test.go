package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

// openUnrepairableEngine has flushed many versions of two rows around the damage.
func openUnrepairableEngine(t *testing.T, selectOffset func(*sstable.Layout) uint64) (*Engine, *Damage) {
	engine := openCorruptEngine(t, makeRowKey(0), selectOffset)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	require.NoError(t, engine.continueScrubPass(t.Context(), new(scrubProgress)))
	damages, err := engine.LocateDamage()
	require.NoError(t, err)
	engine.SuspendCompactions(damages[0])
	for range 2 * congestedSublevelCount {
		require.NoError(t, engine.DB.Set(makeRowKey(0), []byte("value"), pebble.NoSync))
		require.NoError(t, engine.SetDurably(makeRowKey(testRowCount-1), []byte("value")))
		time.Sleep(corruptionPause)
	}
	return engine, damages[0]
}

func TestUnrepairableTableStopsNoOtherCompaction(t *testing.T) {
	for name, selectOffset := range map[string]func(*sstable.Layout) uint64{
		"first block":  func(l *sstable.Layout) uint64 { return l.Data[0].Offset },
		"middle block": func(l *sstable.Layout) uint64 { return l.Data[5].Offset },
		"index":        func(l *sstable.Layout) uint64 { return l.Index[0].Offset },
		"footer":       func(l *sstable.Layout) uint64 { return l.Footer.Offset + 2 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				engine, damage := openUnrepairableEngine(t, selectOffset)
				require.Less(t, int(engine.DB.Metrics().Levels[0].Sublevels), congestedSublevelCount)
				iterator, err := engine.DB.NewIter(&pebble.IterOptions{LowerBound: damage.Spans[0].Start, UpperBound: damage.Spans[0].End})
				require.NoError(t, err)
				for isValid := iterator.First(); isValid; {
					isValid = iterator.Next()
				}
				require.True(t, pebble.IsCorruptionError(iterator.Close()))
				require.NoError(t, engine.SplitTablesAt(t.Context(), makeRowKey(testRowCount)))
				require.NoError(t, engine.ReclaimSpace(t.Context()))
			})
		})
	}
}

func TestPatchResumesTheSuspendedCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, damage := openUnrepairableEngine(t, func(l *sstable.Layout) uint64 { return l.Data[5].Offset })
		require.Equal(t, 1, engine.gate.getSuspendedCount())
		require.NoError(t, engine.PatchTable(damage))
		damages, err := engine.LocateDamage()
		require.NoError(t, err)
		require.Empty(t, damages)
		time.Sleep(2 * corruptionPause)
		require.Zero(t, engine.gate.getSuspendedCount())
		require.NoError(t, engine.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	})
}
