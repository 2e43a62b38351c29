package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func (f *fixture) measureRestorableTimes() []int64 {
	scanned, err := f.uploader.Load().measureUploads([]keys.Span{keys.ClusterSpan})
	require.NoError(f.t, err)
	own, err := f.uploader.Load().MeasureOwnRestorableTime()
	require.NoError(f.t, err)
	return []int64{scanned.RestorableTime, own}
}

func TestRestorableTimePrecedesEveryCommitThatTheStoreLacks(t *testing.T) {
	t.Parallel()
	database, _, releaseLink := newSlowFixture(t)
	saved := database.commitRows(makeRows(8, 0, 1, "saved"))
	database.flushChanges()
	unsaved := database.commitRows(makeRows(8, 1, 1, makeRandomValue(2*maxSmallExportSize)))
	for range 2 {
		for _, restorableTime := range database.measureRestorableTimes() {
			require.GreaterOrEqual(t, restorableTime, saved.time.UnixMicro())
			require.Less(t, restorableTime, unsaved.time.UnixMicro())
		}
		database.restartNode()
		database.waitUntil("a round has ended", func(Statistics) bool { return database.uploader.Load().storeIDs.Load() != nil })
	}
	releaseLink()
	database.flushChanges()
	for _, restorableTime := range database.measureRestorableTimes() {
		require.GreaterOrEqual(t, restorableTime, unsaved.time.UnixMicro())
	}
	database.isDeposed.Store(true)
	_, err := database.uploader.Load().MeasureProgress([]keys.Span{keys.ClusterSpan})
	require.ErrorIs(t, err, control.ErrNotLeader)
}

func TestRestorableTimePrecedesAnUnfinishedDeletionAndItsPendingCommits(t *testing.T) {
	t.Parallel()
	for _, hasPendingCommit := range []bool{true, false} {
		database := newFixture(t, idleInterval).createDatabase("app")
		saved := database.commitRows(makeRows(8, 0, 1, "saved"))
		database.flushChanges()
		database.stopUploader()
		var unsaved pastState
		if hasPendingCommit {
			unsaved = database.commitRows(makeRows(8, 1, 1, "unsaved"))
		}
		require.NoError(t, database.DeleteDatabase(t.Context(), database.name))
		if !hasPendingCommit {
			unsaved = database.captureState(0)
		}
		for _, restorableTime := range database.measureRestorableTimes() {
			require.GreaterOrEqual(t, restorableTime, saved.time.UnixMicro())
			require.Less(t, restorableTime, unsaved.time.UnixMicro())
		}

		// The next leader does not know the pending time.
		successor := NewUploader(database.config, idleInterval)
		successor.node = database.fixture
		successor.storeIDs.Store(database.uploader.Load().storeIDs.Load())
		successor.ObserveLeadership(keys.ClusterSpan)
		database.uploader.Store(successor)
		require.Equal(t, []int64{0, 0}, database.measureRestorableTimes())

		database.restartNode()
		database.waitUntilUploaded()
		for _, restorableTime := range database.measureRestorableTimes() {
			require.GreaterOrEqual(t, restorableTime, unsaved.time.UnixMicro())
		}
	}
}

// An extent that ends with the two-phase commit makes its time the database's PendingTime.
func TestTwoPhaseCommitIsDatedBeforeTheCommitsThatOvertakeIt(t *testing.T) {
	t.Parallel()
	database, _, _ := newSlowFixture(t)
	decide := database.startUndecidedCommit(makeRows(8, 0, 2, makeRandomValue(64<<10)))
	overtaking := database.commitRows(makeRows(10, 0, 1, "row"))
	decide()
	page, err := database.OpenChangeLog("app").ReadChanges(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, message.ChangeTwoPhase, page.Changes[0].Kind)
	require.LessOrEqual(t, page.Changes[0].Time, overtaking.time.UnixMicro())
}

func TestRestorableTimePrecedesTheCommitsDuringAGapImage(t *testing.T) {
	t.Parallel()
	database, storeIDs := createDatabaseWithoutUploader(t)
	states := []pastState{database.commitRows(makeRows(8, 0, 1, "in the gap"))}
	for number := range 2 {
		database.startNextEpoch(states[number].version)
		states = append(states, database.commitRows(makeRows(8, 1, 1, "in the gap")))
	}
	database.expireEpochsBefore(states[2].version)
	// A commit follows each reply to the export.
	uploader := database.uploadWithSender(replyObserver{database.Cluster, func() {
		states = append(states, database.commitRows(makeRows(8, 2, 1, "during the image")))
	}})
	uploader.node = database.fixture
	uploader.storeIDs.Store(&storeIDs)
	progress, err := uploader.measureUploads([]keys.Span{keys.ClusterSpan})
	require.NoError(t, err)
	page, err := database.OpenChangeLog("app").ReadChanges(t.Context(), 0)
	require.NoError(t, err)
	require.Greater(t, states[len(states)-1].version, page.State.Cursor)
	for _, state := range states {
		require.Equal(t, state.version <= page.State.Cursor, state.time.UnixMicro() <= progress.RestorableTime, "version %d", state.version)
	}
}

// replyObserver calls observeReply before it returns each reply.
type replyObserver struct {
	kv.Sender
	observeReply func()
}

func (s replyObserver) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	defer s.observeReply()
	return s.Sender.Send(ctx, clusterKey, request)
}

func TestRestorableTimeIsUnknownUntilTheCheckpoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.waitUntilUploaded()
	f.stopUploader()
	uploader := f.uploader.Load()
	for _, hasCheckpoint := range []bool{true, false} {
		progress, err := uploader.MeasureProgress([]keys.Span{keys.ClusterSpan})
		require.NoError(t, err)
		require.Equal(t, hasCheckpoint, progress.RestorableTime != 0)
		uploader.maintenance.checkpointEpoch.Store(nil)
	}
}

func TestRestorableTimeReachesTheFirstCommitDuringAnUpload(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		database, storeIDs := createDatabaseWithoutUploader(t)
		database.commitRows(makeRows(8, 1, 1, "saved"))
		recordUpload := database.prepareUpload(jobChanges, storeIDs)
		database.timeOffset.Add(int64(3 * time.Second))
		timeBeforeCommit := database.GetWallTime().UnixMicro()
		unsaved := database.commitRows(makeRows(8, 2, 1, "unsaved"))
		if hasFailover {
			database.Restart()
			database.server.Store(database.Server)
		}
		database.commitRows(makeRows(8, 3, 1, "later"))
		recordUpload()
		progress, err := database.uploader.Load().measureUploads([]keys.Span{keys.ClusterSpan})
		require.NoError(t, err)
		require.Less(t, progress.RestorableTime, unsaved.time.UnixMicro())
		require.Equal(t, !hasFailover, progress.RestorableTime >= timeBeforeCommit-1)
	}
}
