package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/baltradb/internal/keyedsemaphore"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// These counts bound the concurrent replays of a Reader, and so their memory and temporary files. One database cannot fill a class.
	maxSmallReplayCount, maxLargeReplayCount, maxDatabaseReplayCount = 16, 24, 8
	// The replay of a chain of up to maxSmallReplaySize stored bytes and maxSmallDecodedSize bytes of writes waits for no large one.
	maxSmallReplaySize, maxSmallDecodedSize = 1 << 20, 8 << 20
)

// replayLimiter admits replays in their order of arrival within each class of size.
type replayLimiter struct {
	smallSlots, largeSlots *semaphore.Weighted
	runningCount           atomic.Int64

	databaseSlots keyedsemaphore.Map[databaseKey]
}

func newReplayLimiter() *replayLimiter {
	return &replayLimiter{
		smallSlots: semaphore.NewWeighted(maxSmallReplayCount), largeSlots: semaphore.NewWeighted(maxLargeReplayCount),
	}
}

// runReplay calls run with its share of memory, unless ctx ends before its admission. isSmall is called in a small slot, and can
// move the replay to the large class.
func (l *replayLimiter) runReplay(ctx context.Context, database databaseKey, chain []message.Extent, isSmall func() (bool, error), run func(memorySize int)) error {
	release, err := l.databaseSlots.Acquire(ctx, database, maxDatabaseReplayCount)
	if err != nil {
		return err
	}
	defer release()
	classSlots, err := l.acquireClassSlot(ctx, chain, isSmall)
	if err != nil {
		return err
	}
	defer classSlots.Release(1)
	defer l.runningCount.Add(-1)
	// The Nth oldest replay has at most 1/N of maxReplayMemorySize, so all have less than 4.3 times that.
	run(maxReplayMemorySize / int(l.runningCount.Add(1)))
	return nil
}

func (l *replayLimiter) acquireClassSlot(ctx context.Context, chain []message.Extent, isSmall func() (bool, error)) (*semaphore.Weighted, error) {
	var size int64
	for _, extent := range chain {
		size += extent.Size
	}
	if size <= maxSmallReplaySize {
		if err := l.smallSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		keepsSlot, err := isSmall()
		if keepsSlot {
			return l.smallSlots, nil
		}
		l.smallSlots.Release(1)
		if err != nil {
			return nil, err
		}
	}
	return l.largeSlots, l.largeSlots.Acquire(ctx, 1)
}

// isSmallWhenDecoded reports whether chain has at most maxSmallDecodedSize bytes of writes, and reads no more than that. The index has
// only compressed sizes. A damaged chain counts as large, since its replay may find a copy, or end before the damage.
func (s *Store) isSmallWhenDecoded(ctx context.Context, chain []message.Extent) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probe, size := &replay{store: s, chain: chain, prefetchBudget: maxSmallReplaySize}, 0
	countWrites := func(change *message.Change) error {
		if size += len(change.Writes); size > maxSmallDecodedSize {
			return errStopped
		}
		return nil
	}
	for index := range chain {
		if err := probe.visitExtent(ctx, index, countWrites); errors.Is(err, errStopped) || isDamagedObject(err) {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
		}
	}
	return true, nil
}
