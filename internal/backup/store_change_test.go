package backup

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

func TestOnlyARequiredUploadIsAcknowledgedAfterTheFirstImageInAnotherStore(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	require.False(t, database.commitAndObserve(8, 1, database.flushChanges), "a new database has no former store")
	database.flushChanges()
	database.waitUntilUploaded()
	database.stopUploader()
	require.NoError(t, os.RemoveAll(database.directory))
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	database.interceptRequest.Store(new(func(context.Context, message.Type) error {
		<-blocked.Done()
		return nil
	}))
	database.restartNode()
	require.Eventually(t, func() bool { return database.uploader.Load().storeIDs.Load() != nil }, testTimeout, time.Millisecond)

	require.False(t, database.commitAndObserve(9, 1, unblock))
	require.True(t, database.commitWithRequiredUploadAndObserve(unblock))
	page, err := database.OpenChangeLog("app").ReadChanges(t.Context(), aboveAllChanges)
	require.NoError(t, err)
	require.False(t, database.IsOtherStore(page.State.StoreID))
	database.flushChanges()
	database.waitUntilUploaded()
	require.False(t, database.commitAndObserve(10, 1, database.flushChanges))
}

// prepareUpload writes an export of d to the store, and returns a function that records it.
func (d *testDatabase) prepareUpload(kind jobKind, storeIDs []uint64) (recordUpload func()) {
	ctx, uploader := d.t.Context(), d.uploader.Load()
	exported := exportedJob{job: job{jobKey: jobKey{kind: kind}}, export: uploader.config.newExport(d.name, storeIDs, true)}
	if kind == jobImage {
		require.NoError(d.t, exported.export.exportImage(ctx))
	} else {
		require.NoError(d.t, exported.export.exportChanges(ctx))
	}
	require.NoError(d.t, uploader.writeSharedObject(ctx, []exportedJob{exported}))
	return func() { require.NoError(d.t, uploader.recordUpload(ctx, exported)) }
}

// createDatabaseWithoutUploader returns a database whose backup is current, and the identities of its store.
func createDatabaseWithoutUploader(t *testing.T) (*testDatabase, []uint64) {
	database := newFixture(t, fastInterval).createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "uploaded"))
	database.waitUntilUploaded()
	database.stopUploader()
	return database, *database.uploader.Load().storeIDs.Load()
}

func TestUploadToAFormerStoreDoesNotChangeTheChainOfTheNext(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]jobKind{"changes": jobChanges, "image": jobImage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, formerIDs := createDatabaseWithoutUploader(t)
			recordNextImage := database.prepareUpload(jobChanges, []uint64{formerIDs[0] + 1})
			state := database.commitRows(makeRows(8, 1, 1, "pending"))
			recordFormerUpload := database.prepareUpload(kind, formerIDs)
			recordNextImage()
			expected := database.listExtents()
			recordFormerUpload()
			require.Equal(t, expected, database.listExtents())
			require.False(t, database.isUploaded(state.version))
		})
	}
}

func TestOptionalImageIsNotWrittenForAChainInAnotherStore(t *testing.T) {
	t.Parallel()
	database, storeIDs := createDatabaseWithoutUploader(t)
	exported := database.uploader.Load().config.newExport(database.name, []uint64{storeIDs[0] + 1}, true)
	require.ErrorIs(t, exported.exportImage(t.Context()), errSuperseded)
}

func TestIdleDatabaseIsUploadedAgainAfterALateUploadToAFormerStore(t *testing.T) {
	t.Parallel()
	database, storeIDs := createDatabaseWithoutUploader(t)
	recordFormerImage := database.prepareUpload(jobChanges, []uint64{storeIDs[0] - 1})
	database.restartNode()
	require.Eventually(t, func() bool { return database.uploader.Load().storeIDs.Load() != nil }, testTimeout, time.Millisecond)
	database.waitUntilUploaded()
	recordFormerImage()
	database.waitUntilUploaded()
	page, err := database.OpenChangeLog(database.name).ReadChanges(t.Context(), 0)
	require.NoError(t, err)
	require.Contains(t, storeIDs, page.State.StoreID)
}

func TestCommitWaitsForTheImageAfterTheEmptyingHasFailedAnUpload(t *testing.T) {
	t.Parallel()
	for name, isFailureBeforeRound := range map[string]bool{"failure before the round": true, "failure after the round": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, formerIDs := createDatabaseWithoutUploader(t)
			ctx, cancel := context.WithCancel(t.Context())
			var writer sync.WaitGroup
			defer writer.Wait()
			defer cancel()
			// The test runs the rounds and the job of this uploader.
			uploader := NewUploader(database.config, idleInterval)
			uploader.node = database.fixture
			require.NoError(t, uploader.startRound(ctx))
			writer.Go(func() { uploader.writeBatches(ctx, smallWriter) })
			database.commitRows(makeRows(8, 1, 1, "pending"))
			pendingTime := uploader.config.getTime()
			uploader.ObserveChange(database.name, pendingTime, true)
			run, _ := uploader.queue.takeJob(changeLane)
			exported, err := uploader.runJob(ctx, run)
			require.NoError(t, err)

			require.NoError(t, database.config.Store.deleteStoreIDs(ctx, formerIDs))
			_, err = uploader.config.loadStoreIDs(ctx)
			require.NoError(t, err)
			assert.False(t, uploader.IsOtherStore(formerIDs[0]), "jobs still use the former identity")
			if !isFailureBeforeRound {
				require.NoError(t, uploader.startRound(ctx))
			}
			uploader.exported[smallWriter].addExport(ctx, run, exported)
			require.Eventually(t, func() bool {
				uploader.queue.mutex.Lock()
				defer uploader.queue.mutex.Unlock()
				return !uploader.queue.jobs[run.jobKey].isRunning
			}, testTimeout, time.Millisecond)
			if isFailureBeforeRound {
				require.NoError(t, uploader.startRound(ctx))
			}
			require.True(t, uploader.IsOtherStore(formerIDs[0]))
			require.True(t, uploader.ExpediteUpload(database.name, pendingTime))
		})
	}
}
