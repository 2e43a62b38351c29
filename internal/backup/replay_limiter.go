package backup

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/baltradb/internal/keyedsemaphore"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// These counts bound the concurrent replays of a Reader, and so their memory and temporary files. One database cannot fill a class.
	maxSmallReplayCount, maxLargeReplayCount, maxDatabaseReplayCount = 16, 24, 8
	// maxSmallReplaySize is the stored size of a chain up to which its replay waits for no large one.
	maxSmallReplaySize = 1 << 20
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

// runReplay calls run with its share of memory, unless ctx ends before its admission.
func (l *replayLimiter) runReplay(ctx context.Context, database databaseKey, chain []message.Extent, run func(memorySize int)) error {
	var size int64
	for _, extent := range chain {
		size += extent.Size
	}
	classSlots := l.smallSlots
	if size > maxSmallReplaySize {
		classSlots = l.largeSlots
	}
	release, err := l.databaseSlots.Acquire(ctx, database, maxDatabaseReplayCount)
	if err != nil {
		return err
	}
	defer release()
	if err := classSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer classSlots.Release(1)
	defer l.runningCount.Add(-1)
	// The Nth oldest replay has at most 1/N of maxReplayMemorySize, so all have less than 4.3 times that.
	run(maxReplayMemorySize / int(l.runningCount.Add(1)))
	return nil
}
