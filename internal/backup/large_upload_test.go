package backup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// largeRowSize needs an object of its own, and exceeds testBacklogLimit.
const largeRowSize = 5 << 20

// newSlowFixture returns a database whose large uploads wait for releaseLink. Only an urgent change starts an upload.
func newSlowFixture(t *testing.T) (database *testDatabase, link *slowBucket, releaseLink func()) {
	return newFixture(t, idleInterval).blockLargeUploads()
}

func (f *fixture) blockLargeUploads() (database *testDatabase, link *slowBucket, releaseLink func()) {
	f.stopUploader()
	link = &slowBucket{bucket: f.config.Store.bucket, mayContinue: make(chan struct{})}
	f.config.Store.bucket = link
	f.stoppedTime.Store(new(time.Now()))
	f.restartNode()
	database = f.createDatabase("app")
	database.flushChanges()
	database.waitUntilUploaded()
	releaseLink = sync.OnceFunc(func() { close(link.mayContinue) })
	f.t.Cleanup(releaseLink)
	return database, link, releaseLink
}

func (d *testDatabase) isUploaded(version kv.Version) bool {
	page, err := d.OpenChangeLog(d.name).ReadChanges(d.t.Context(), aboveAllChanges)
	require.NoError(d.t, err)
	return page.State.Covers(version)
}

func TestDuplicatedExportEnds(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		age                                      time.Duration
		isDeposed, isFinishedByPeer, expectedEnd bool
	}{
		"early move":       {age: -time.Hour, isDeposed: true},
		"late move":        {age: time.Second, isDeposed: true},
		"finished by peer": {age: time.Second, isFinishedByPeer: true, expectedEnd: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, link, releaseLink := newSlowFixture(t)
			uploader := database.uploader.Load()
			state := database.commitRows(makeRows(8, 0, 1, makeRandomValue(largeRowSize)))
			database.timeOffset.Add(int64(testCase.age))
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			outcomes := make(chan error, 1)
			go func() {
				outcomes <- uploader.exportUnlessDuplicated(ctx, uploader.config.newExport("app", *uploader.storeIDs.Load(), false))
			}()
			database.waitUntil("the upload has started", func(Statistics) bool { return link.blockedCount.Load() > 0 })
			database.isDeposed.Store(testCase.isDeposed)
			if testCase.isFinishedByPeer {
				peer := database.config
				store, err := OpenStore(ctx, database.directory)
				require.NoError(t, err)
				peer.Store = store.SelectCluster("first")
				require.NoError(t, NewUploader(peer, idleInterval).UploadDatabase(ctx, "app"))
				require.True(t, database.isUploaded(state.version))
			}
			if testCase.expectedEnd {
				require.ErrorIs(t, <-outcomes, errDuplicatedExport)
			} else {
				time.AfterFunc(3*duplicateCheckInterval, releaseLink)
				require.NoError(t, <-outcomes)
			}
		})
	}
}

func TestFormerLeaderLeavesAYoungExportToItsSuccessorOnce(t *testing.T) {
	t.Parallel()
	database, link, releaseLink := newSlowFixture(t)
	uploader := database.uploader.Load()
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(largeRowSize)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	database.isDeposed.Store(true)
	for _, expected := range []error{errDuplicatedExport, nil} {
		outcomes, blockedCount := make(chan error, 1), link.blockedCount.Load()
		go func() {
			outcomes <- uploader.exportUnlessDuplicated(ctx, uploader.config.newExport("app", *uploader.storeIDs.Load(), false))
		}()
		database.waitUntil("the upload has started", func(Statistics) bool { return link.blockedCount.Load() > blockedCount })
		database.timeOffset.Add(int64(2 * handoverDelay))
		if expected == nil {
			time.AfterFunc(3*duplicateCheckInterval, releaseLink)
		}
		require.ErrorIs(t, <-outcomes, expected)
	}
}

func TestRestoreNamesADatabaseWhoseFirstImageIsOverdue(t *testing.T) {
	t.Parallel()
	source, link, releaseLink := newSlowFixture(t)
	source.commitRows(makeRows(8, 0, 1, makeRandomValue(largeRowSize)))
	clone, _ := source.createClone("clone")
	uploader := source.uploader.Load()
	uploader.ObserveChange(clone.name, source.GetWallTime().UnixMicro(), true)
	source.waitUntil("the image has reached the link", func(Statistics) bool { return link.blockedCount.Load() > 0 })
	restoreClone := func() RestoreReport {
		report, err := ClusterRestore{Source: source.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}, Name: clone.name}.Run(t.Context())
		require.NoError(t, err)
		return report
	}
	require.NoError(t, uploader.recordPendingCreations(t.Context()))
	require.Empty(t, restoreClone().Failures, "a recent creation is like any recent commit")

	source.timeOffset.Add(int64(2 * message.MaxUnlistedCreationAge))
	uploader.maintenance.observeRound()
	source.waitUntil("a restore names the clone", func(Statistics) bool { return restoreClone().Failures[clone.name] == errNeverUploaded.Error() })
	content, err := source.config.Store.loadContent(t.Context(), nil, keys.DatabasesSpan)
	require.NoError(t, err)
	isAnnounced := false
	require.NoError(t, content.visitManifest(t.Context(), keys.DatabasesSpan, func(slice *manifest.Slice, _ *inventory) error {
		for _, encoded := range slice.Records {
			record, err := message.DecodeManifestRecord(encoded.Key, encoded.Value)
			require.NoError(t, err)
			isAnnounced = isAnnounced || record.DatabaseID == clone.id && record.Kind == message.ManifestUpload && len(record.Extents) == 0
		}
		return nil
	}))
	require.True(t, isAnnounced, "a round writes the form that a binary of cluster version 5 ignores")

	releaseLink()
	clone.flushChanges()
	report := restoreClone()
	require.Empty(t, report.Failures)
	require.Equal(t, 1, report.RestoredCount)
}
