package backup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) MustDeferUpload(prefix []byte, maxSize int) bool {
	return f.server.Load().MustDeferUpload(prefix, maxSize)
}

func (f *fixture) MustCancelUpload(prefix []byte, maxSize int) bool {
	return f.server.Load().MustCancelUpload(prefix, maxSize)
}

func (f *fixture) IsBacklogHeld(prefix []byte) bool { return f.server.Load().IsBacklogHeld(prefix) }

func TestHeldCommitIsUploadedAfterInheritedAcknowledgedOnes(t *testing.T) {
	t.Parallel()
	database, _, releaseLink := newSlowFixture(t)
	releaseLink()
	neighbor := database.createDatabase("neighbor")
	neighbor.flushChanges()
	acknowledged := database.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize/10)))
	database.Restart()
	database.server.Store(database.Server)
	neighbor.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize)))
	require.True(t, database.isUploaded(acknowledged.version))
}

func TestHeldCommitIsUploadedAfterEarlierAcknowledgedOnes(t *testing.T) {
	t.Parallel()
	database, _, releaseLink := newSlowFixture(t)
	releaseLink()
	neighbor := database.createDatabase("neighbor")
	neighbor.flushChanges()
	acknowledged := database.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize/10)))
	neighbor.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize)))
	require.True(t, database.isUploaded(acknowledged.version))
}

func TestInheritedBacklogPreemptsARunningHeldUpload(t *testing.T) {
	t.Parallel()
	database, link, releaseLink := newSlowFixture(t)
	neighbor := database.createDatabase("neighbor")
	neighbor.flushChanges()
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize/10)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	uploader, outcomes := database.uploader.Load(), make(chan error, 1)
	hasWaited := neighbor.commitRowsAndObserve(makeRows(8, 0, 1, makeRandomValue(excessSize)), sync.OnceFunc(func() {
		defer releaseLink()
		exported := uploader.config.newExport("neighbor", *uploader.storeIDs.Load(), false)
		exported.isPreemptible = true
		go func() { outcomes <- uploader.exportUnlessDuplicated(ctx, exported) }()
		database.waitUntil("the upload has started", func(Statistics) bool { return link.blockedCount.Load() > 0 })
		time.Sleep(3 * duplicateCheckInterval)
		require.Empty(t, outcomes, "a backlog that is only older has ended the upload")
		database.Restart()
		database.server.Store(database.Server)
		require.ErrorIs(t, <-outcomes, errPreemptedExport)
	}))
	require.True(t, hasWaited)
}
