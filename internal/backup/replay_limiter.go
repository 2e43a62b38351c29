package backup

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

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

	mutex sync.Mutex
	// databases has those with a running or waiting replay.
	databases map[databaseKey]*databaseReplays
}

type databaseReplays struct {
	slots          *semaphore.Weighted
	referenceCount int
}

func newReplayLimiter() *replayLimiter {
	return &replayLimiter{
		smallSlots: semaphore.NewWeighted(maxSmallReplayCount), largeSlots: semaphore.NewWeighted(maxLargeReplayCount),
		databases: map[databaseKey]*databaseReplays{},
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
	databaseSlots := l.addReferences(database, 1)
	defer l.addReferences(database, -1)
	for _, slots := range []*semaphore.Weighted{databaseSlots, classSlots} {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	defer l.runningCount.Add(-1)
	// The Nth oldest replay has at most 1/N of maxReplayMemorySize, so all have less than 4.3 times that.
	run(maxReplayMemorySize / int(l.runningCount.Add(1)))
	return nil
}

// addReferences returns the slots of database.
func (l *replayLimiter) addReferences(database databaseKey, count int) *semaphore.Weighted {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replays := l.databases[database]
	if replays == nil {
		replays = &databaseReplays{slots: semaphore.NewWeighted(maxDatabaseReplayCount)}
		l.databases[database] = replays
	}
	if replays.referenceCount += count; replays.referenceCount == 0 {
		delete(l.databases, database)
	}
	return replays.slots
}
