package backup

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient/recordstore"
)

// Each call of readWrites reads a block of every temporary file.
func TestReplayReadsSmallWritesInOneBatch(t *testing.T) {
	const keyCount = 5000
	r, span := replay{writes: recordstore.Store{Meter: admission.NewUnlimitedMeter(), MaxMemorySize: maxReplayMemorySize}}, keys.RelativeSpan
	defer r.writes.Clear()
	for number := range keyCount {
		require.NoError(t, r.writes.Add([]byte(makeKey(8, number)), make([]byte, 100), recordstore.Tag{}))
	}
	written, err := r.readWrites(&span)
	require.NoError(t, err)
	require.Equal(t, keyCount, len(written))
}

func TestReaderBoundsItsConcurrentReplays(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	state := database.commitRows(makeRows(8, 0, 1, "row"))
	replayed, err := database.reader.ReadVersion(t.Context(), database.name, database.id, state.version)
	require.NoError(t, err)
	var stopReplay func()
	for range maxDatabaseReplayCount {
		next, stop := iter.Pull2(replayed)
		defer stop()
		_, err, _ := next()
		require.NoError(t, err)
		stopReplay = stop
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	waiting, err := database.reader.ReadVersion(ctx, database.name, database.id, state.version)
	require.NoError(t, err)
	time.AfterFunc(200*time.Millisecond, cancel)
	for _, err := range waiting {
		require.ErrorIs(t, err, context.Canceled)
	}
	stopReplay()
	database.requireStates(state)
}

func TestReplaysWaitOnlyForTheirOwnDatabaseAndClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newReplayLimiter()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var totalMemorySize atomic.Int64
		// startReplays returns the number that are admitted. They run until ctx ends.
		startReplays := func(name string, size int64, count int) int {
			var admittedCount atomic.Int64
			for range count {
				go func() {
					_ = limiter.runReplay(ctx, databaseKey{name: name}, []message.Extent{{Size: size}}, func() (bool, error) { return true, nil }, func(memorySize int) {
						admittedCount.Add(1)
						totalMemorySize.Add(int64(memorySize))
						<-ctx.Done()
					})
				}()
			}
			synctest.Wait()
			return int(admittedCount.Load())
		}
		for size, slotCount := range map[int64]int{maxSmallReplaySize: maxSmallReplayCount, maxSmallReplaySize + 1: maxLargeReplayCount} {
			require.Equal(t, maxDatabaseReplayCount, startReplays(fmt.Sprint("template", size), size, 300))
			for index := maxDatabaseReplayCount; index < slotCount; index++ {
				require.Equal(t, 1, startReplays(fmt.Sprint("neighbor", size, index), size, 1))
			}
			require.Zero(t, startReplays(fmt.Sprint("last", size), size, 1))
		}
		require.Less(t, float64(totalMemorySize.Load()), 4.3*maxReplayMemorySize)
		cancel()
		synctest.Wait()
	})
}

func TestClassOfAReplayFollowsItsDecodedSize(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	for name, testCase := range map[string]struct {
		rowCount int
		isSmall  bool
	}{"small": {rowCount: 1, isSmall: true}, "compressible": {rowCount: 1 + maxSmallDecodedSize>>20}} {
		database := f.createDatabase(name)
		version := database.commitRows(makeRows(8, 0, testCase.rowCount, string(make([]byte, 1<<20)))).version
		state, err := f.reader.ReadVersion(t.Context(), name, database.id, version)
		require.NoError(t, err)
		for _, err := range state {
			require.NoError(t, err)
			areSmallSlotsFree := f.reader.replays.smallSlots.TryAcquire(maxSmallReplayCount)
			require.Equal(t, testCase.isSmall, !areSmallSlotsFree, name)
			if areSmallSlotsFree {
				f.reader.replays.smallSlots.Release(maxSmallReplayCount)
			}
		}
	}
}

func TestChainEndsBeforeAnExtentThatALateClockHasDated(t *testing.T) {
	image := message.Extent{IsBase: true, To: 1, FirstVersion: 1, FirstTime: 10, LastTime: 10}
	skewed := message.Extent{From: 2, To: 3, FirstVersion: 3, FirstTime: 22, LastTime: 22}
	builder := chainBuilder{target: position{version: latestPosition.version, time: 25}}
	builder.addExtent(image)
	builder.addExtent(skewed)
	_, err := builder.buildChain()
	require.ErrorIs(t, err, kv.ErrHistoryGap, "the extent between them is missing")

	builder.addExtent(message.Extent{From: 1, To: 2, FirstVersion: 2, FirstTime: 30, LastTime: 30})
	chain, err := builder.buildChain()
	require.NoError(t, err)
	require.Equal(t, []message.Extent{image}, chain)
}
