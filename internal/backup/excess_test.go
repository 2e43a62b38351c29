package backup

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// excessSize is late at the rate of newSlowFixture.
const excessSize = 5 << 20

// newSlowFixture returns a database whose large uploads wait for releaseLink. Only an urgent change starts an upload.
func newSlowFixture(t *testing.T) (database *testDatabase, link *slowBucket, releaseLink func()) {
	f := newFixture(t, idleInterval)
	f.stopUploader()
	link = &slowBucket{bucket: f.config.Store.bucket, mayContinue: make(chan struct{})}
	f.config.Store.bucket = link
	f.uploadRate.Store(1 << 20)
	f.stoppedTime.Store(new(time.Now()))
	f.restartNode()
	database = f.createDatabase("app")
	database.flushChanges()
	database.waitUntilUploaded()
	releaseLink = sync.OnceFunc(func() { close(link.mayContinue) })
	t.Cleanup(releaseLink)
	return database, link, releaseLink
}

func (d *testDatabase) isUploaded(version kv.Version) bool {
	page, err := d.OpenChangeLog(d.name).ReadChanges(d.t.Context(), aboveAllChanges)
	require.NoError(d.t, err)
	return page.State.Covers(version)
}

func TestCommitBeyondTheUploadCapacityIsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		written      rows
		rate         int64
		expectedWait bool
	}{
		"one phase":       {written: makeRows(8, 0, 1, makeRandomValue(excessSize)), rate: 1 << 20, expectedWait: true},
		"staged":          {written: makeRows(8, 0, 80, makeRandomValue(excessSize/80)), rate: 1 << 20, expectedWait: true},
		"fast link":       {written: makeRows(8, 0, 80, makeRandomValue(excessSize/80)), rate: excessSize / 2},
		"unmeasured link": {written: makeRows(8, 0, 1, makeRandomValue(excessSize/10)), expectedWait: true},
		"small":           {written: makeRows(8, 0, 1, makeRandomValue(excessSize/2)), rate: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, _, releaseLink := newSlowFixture(t)
			database.uploadRate.Store(testCase.rate)
			require.Equal(t, testCase.expectedWait, database.commitRowsAndObserve(testCase.written, releaseLink))
			if testCase.expectedWait {
				require.Positive(t, database.uploader.Load().uploadRate.Load(), "the upload has measured the link")
			}
		})
	}
}

func TestExcessDelaysLaterCommitsButNotTheUploadOfEarlierOnes(t *testing.T) {
	t.Parallel()
	const rowSize = excessSize / 10
	database, link, releaseLink := newSlowFixture(t)
	var states []pastState
	database.deferredUpload = new(kv.PendingUpload)
	database.uploadRate.Store(excessSize)
	// These rows compress to a small extent, and await a round.
	for index := range 7 {
		states = append(states, database.commitRows(makeRows(8, index, 1, string(make([]byte, rowSize)))))
		// No round ends a wait for the lag, so that must not grow on a slow machine.
		database.timeOffset.Store(int64(-time.Hour))
	}
	database.uploadRate.Store(1 << 20)
	excess := database.commitRows(makeRows(9, 0, 1, makeRandomValue(excessSize)))
	require.True(t, database.commitAndObserve(10, 1, sync.OnceFunc(func() {
		database.waitUntil("the excess has reached the link", func(Statistics) bool { return link.blockedCount.Load() > 0 })
		require.True(t, database.isUploaded(states[len(states)-1].version))
		require.False(t, database.isUploaded(excess.version))
		releaseLink()
	})))
	for _, state := range append(states, excess) {
		require.True(t, maps.Equal(state.expected, database.readVersion(state.version)))
	}
	require.False(t, database.commitAndObserve(11, 1, func() {}))
}

func TestUndecidedExcessDelaysLaterCommitsUntilItEnds(t *testing.T) {
	t.Parallel()
	for name, endExcess := range map[string]func(f *fixture, decide func()){
		"upload":       func(_ *fixture, decide func()) { decide() },
		"silent store": func(f *fixture, _ func()) { f.timeOffset.Add(int64(2 * idleInterval)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, _, releaseLink := newSlowFixture(t)
			releaseLink()
			decide := database.startUndecidedCommit(makeRows(8, 0, 80, makeRandomValue(excessSize/80)))
			require.True(t, database.commitAndObserve(9, 1, func() { endExcess(database.fixture, decide) }))
		})
	}
}

func TestNextLeadershipHoldsCommitsBehindAnExcess(t *testing.T) {
	t.Parallel()
	database, _, releaseLink := newSlowFixture(t)
	database.deferredUpload = new(kv.PendingUpload)
	database.uploadRate.Store(1100 << 10)
	// The last row replaces one of its size, so the excess does not change the database's size.
	for index := range 7 {
		database.commitRows(makeRows(8, index, 1, makeRandomValue(excessSize/9)))
		// No round ends a wait for the lag, so that must not grow on a slow machine.
		database.timeOffset.Store(int64(-time.Hour))
	}
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize/9)))
	database.Restart()
	database.server.Store(database.Server)
	require.True(t, database.commitAndObserve(9, 1, releaseLink))
	database.flushChanges()
	database.Restart()
	database.server.Store(database.Server)
	require.False(t, database.commitAndObserve(10, 1, database.flushChanges))
}

func TestBaseImageOfALoadIsAnExcess(t *testing.T) {
	t.Parallel()
	state := func(yield func([]kv.Pair, error) bool) {
		for index := range 80 {
			if !yield([]kv.Pair{{Key: []byte(makeKey(8, index)), Value: []byte(makeRandomValue(excessSize / 80))}}, nil) {
				return
			}
		}
	}
	header := kv.Header{Budget: storagetest.UnlimitedBudget}
	t.Run("clone", func(t *testing.T) {
		t.Parallel()
		source, _, releaseLink := newSlowFixture(t)
		client := source.NewClient(kvclient.Config{Sender: retryObserver{source.Cluster, releaseLink}})
		created, err := client.CreateDatabaseFrom(t.Context(), "clone", header, state)
		require.NoError(t, err)
		require.True(t, (&testDatabase{fixture: source.fixture, name: "clone"}).isUploaded(created.SchemaVersion))
	})
	t.Run("commit after an import", func(t *testing.T) {
		t.Parallel()
		source, _, releaseLink := newSlowFixture(t)
		_, err := source.ImportDatabase(t.Context(), "imported", &message.Create{Header: header}, state)
		require.NoError(t, err)
		require.True(t, (&testDatabase{fixture: source.fixture, name: "imported"}).commitAndObserve(9, 1, releaseLink))
	})
}

func TestCloneBehindTheBacklogOfANeighborIsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	source, _, releaseLink := newSlowFixture(t)
	source.commitRows(makeRows(8, 0, 1, makeRandomValue(3<<20)))
	client := source.NewClient(kvclient.Config{Sender: retryObserver{source.Cluster, func() {
		// The clone stays late after the neighbor's upload.
		source.uploadRate.Store(1 << 10)
		releaseLink()
	}}})
	created, err := client.CreateDatabaseFrom(t.Context(), "clone", kv.Header{Budget: storagetest.UnlimitedBudget}, func(yield func([]kv.Pair, error) bool) {
		for index := range 32 {
			if !yield([]kv.Pair{{Key: []byte(makeKey(8, index)), Value: []byte(makeRandomValue(64 << 10))}}, nil) {
				return
			}
		}
	})
	require.NoError(t, err)
	require.True(t, (&testDatabase{fixture: source.fixture, name: "clone"}).isUploaded(created.SchemaVersion))
}

func TestBacklogsOfSeveralDatabasesHoldOnlyLargeCommits(t *testing.T) {
	t.Parallel()
	first, _, releaseLink := newSlowFixture(t)
	second, largeRow := first.createDatabase("second"), makeRows(8, 0, 1, makeRandomValue(5<<19))
	second.flushChanges()
	require.False(t, first.commitRowsAndObserve(largeRow, releaseLink))
	require.False(t, second.commitAndObserve(9, 1, releaseLink))
	require.True(t, second.commitRowsAndObserve(largeRow, releaseLink))
}

func TestSinglePartBacklogsHoldCommitsOnceTheyExceedTheLinkTogether(t *testing.T) {
	t.Parallel()
	first, _, releaseLink := newSlowFixture(t)
	releaseLink()
	second, row := first.createDatabase("second"), makeRows(8, 0, 1, makeRandomValue(60_000))
	second.flushChanges()
	second.waitUntilUploaded()
	first.uploadRate.Store(25_000)
	require.False(t, first.commitRowsAndObserve(row, func() {}))
	state := second.commitRows(row)
	require.True(t, second.isUploaded(state.version))
}

func TestOnlyLargeObjectsLowerTheUploadRate(t *testing.T) {
	uploader := NewUploader(Config{}, idleInterval)
	for _, step := range []struct {
		size     int64
		duration time.Duration
		expected int64
	}{
		{size: 1 << 10, duration: time.Millisecond},
		{size: 64 << 10, duration: time.Second / 64, expected: 4 << 20},
		{size: 64 << 10, duration: time.Second, expected: 4 << 20},
		{size: 2 << 20, duration: time.Second, expected: 2 << 20},
	} {
		uploader.measureUploadRate(&objectWriter{size: step.size, duration: step.duration})
		require.Equal(t, step.expected, uploader.uploadRate.Load())
	}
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
			database.uploadRate.Store(2 * excessSize)
			state := database.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize)))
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
	database.uploadRate.Store(2 * excessSize)
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize)))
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

func TestHeldUploadFollowsEarlierAcknowledgedBacklogs(t *testing.T) {
	t.Parallel()
	database, link, releaseLink := newSlowFixture(t)
	neighbor := database.createDatabase("neighbor")
	neighbor.flushChanges()
	database.waitUntilUploaded()
	// This backlog is not urgent, and the next round is an hour away.
	startTime := time.Now()
	acknowledged := database.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize/10)))
	neighbor.deferredUpload = new(kv.PendingUpload)
	held := neighbor.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize)))
	database.waitUntil("an upload has reached the link", func(Statistics) bool { return link.blockedCount.Load() > 0 })
	neighborKey := database.OpenChangeLog(neighbor.name).GetHomeKey()
	blockedCount, precedingNames := link.blockedCount.Load(), database.ListPrecedingBacklogs(neighborKey)
	// The deferral ends after 10 s of the version clock, which the fixture cannot stop.
	if time.Since(startTime) < 9*time.Second {
		require.Equal(t, []string{"app"}, precedingNames)
		require.EqualValues(t, 1, blockedCount)
	}
	require.Empty(t, database.ListPrecedingBacklogs(database.OpenChangeLog(database.name).GetHomeKey()))

	// The acknowledged backlog is stuck, and cannot starve the held one.
	database.startNextEpoch(held.version)
	database.waitUntil("both uploads have reached the link", func(Statistics) bool { return link.blockedCount.Load() == 2 })
	require.Empty(t, database.ListPrecedingBacklogs(neighborKey))
	releaseLink()
	database.waitUntil("both are uploaded", func(Statistics) bool {
		return database.isUploaded(acknowledged.version) && neighbor.isUploaded(held.version)
	})
}

func TestRestoreNamesADatabaseWhoseFirstImageIsOverdue(t *testing.T) {
	t.Parallel()
	source, link, releaseLink := newSlowFixture(t)
	source.uploadRate.Store(1 << 40)
	source.commitRows(makeRows(8, 0, 1, makeRandomValue(excessSize)))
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
