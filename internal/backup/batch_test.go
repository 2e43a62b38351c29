package backup

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// pausedBucket blocks the uploads of objects while isPaused is set, until mayContinue is closed.
type pausedBucket struct {
	bucket
	isPaused     atomic.Bool
	blockedCount atomic.Int64
	mayContinue  chan struct{}
}

func (b *pausedBucket) startUpload(ctx context.Context, key string) (upload, error) {
	if b.isPaused.Load() && strings.Contains(key, "/recent/") {
		b.blockedCount.Add(1)
		select {
		case <-b.mayContinue:
		case <-ctx.Done():
		}
	}
	return b.bucket.startUpload(ctx, key)
}

func TestChangesThatArriveDuringAnUploadShareTheNextObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	f.stopUploader()
	store := &pausedBucket{bucket: f.config.Store.bucket, mayContinue: make(chan struct{})}
	f.config.Store.bucket = store
	f.restartNode()
	databases := make([]*testDatabase, 8*workerCounts[changeLane])
	for index := range databases {
		databases[index] = f.createDatabase(fmt.Sprint("app", index))
		databases[index].flushChanges()
	}
	f.waitUntilUploaded()
	for _, database := range databases {
		database.commitRows(makeRows(8, 0, 1, "row"))
	}

	uploader := f.uploader.Load()
	firstObjectCount := uploader.GetStatistics().ObjectCount
	store.isPaused.Store(true)
	uploader.ObserveChange(databases[0].name, 0, true)
	f.waitUntil("the first upload has started", func(Statistics) bool { return store.blockedCount.Load() > 0 })
	for _, database := range databases[1:] {
		uploader.ObserveChange(database.name, 0, true)
	}
	f.waitUntil("every change is exported", func(Statistics) bool { return len(uploader.exported[smallWriter]) == len(databases)-1 })
	close(store.mayContinue)
	f.waitUntilUploaded()

	require.EqualValues(t, 2, uploader.GetStatistics().ObjectCount-firstObjectCount)
	for _, database := range databases {
		require.Equal(t, database.expected, database.readVersion(aboveAllChanges))
	}
}
