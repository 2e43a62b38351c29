package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (d *testDatabase) commitWithRequiredUpload() (isUploaded bool) {
	return d.commitWithRequiredUploadAndObserve(func() {})
}

// commitWithRequiredUploadAndObserve calls observeWait whenever a wait of the commit has timed out.
func (d *testDatabase) commitWithRequiredUploadAndObserve(observeWait func()) (isUploaded bool) {
	session, _, _, err := d.NewClient(kvclient.Config{Sender: retryObserver{d.Cluster, observeWait}}).OpenDatabase(d.t.Context(), d.name, 0)
	require.NoError(d.t, err)
	txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	require.NoError(d.t, txn.Put([]byte(makeKey(8, 0)), []byte("revoked")))
	txn.RequireUpload()
	version, err := txn.Commit(d.t.Context())
	require.NoError(d.t, err)
	return d.isUploaded(version)
}

func TestRequiredUploadPrecedesTheAcknowledgment(t *testing.T) {
	t.Parallel()
	database := newDatabaseWithoutRounds(t)
	database.flushChanges()
	require.True(t, database.commitWithRequiredUpload())
	require.False(t, database.isUploaded(database.commitRows(makeRows(8, 1, 1, "ordinary")).version))
}

func TestUnreachableStoreStopsNoCommitWithARequiredUpload(t *testing.T) {
	t.Parallel()
	database := newFixture(t, fastInterval).createDatabase("app")
	database.waitUntilUploaded()
	database.disconnectStore()
	require.False(t, database.commitWithRequiredUpload())
}

func TestRequiredUploadWaitsForTheImageOfAGap(t *testing.T) {
	t.Parallel()
	database := newDatabaseWithoutRounds(t)
	database.flushChanges()
	require.NoError(t, database.OpenChangeLog(database.name).MarkGap(t.Context()))
	require.True(t, database.commitWithRequiredUpload())
}

func TestRequiredUploadOutlastsTheSuspicionOfAStall(t *testing.T) {
	t.Parallel()
	database := newDatabaseWithoutRounds(t)
	database.flushChanges()
	database.commitRows(makeRows(8, 1, 1, "before the pause"))
	database.config.Store.bucket.(*directoryBucket).recordStall()
	require.True(t, database.commitWithRequiredUpload())
}

func TestRequiredUploadOutlastsAnyBacklogThatProgresses(t *testing.T) {
	t.Parallel()
	for name, hasProgress := range map[string]bool{"progress": true, "no progress": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, link, releaseLink := newSlowFixture(t)
			first := database.commitRows(makeRows(9, 0, 1, makeRandomValue(2*maxSmallExportSize)))
			database.ObserveChange(database.name, 0, true)
			database.waitUntil("the upload has started", func(Statistics) bool { return link.blockedCount.Load() > 0 })
			database.commitRows(makeRows(9, 1, 1, makeRandomValue(2*maxSmallExportSize)))
			waitCount := 0
			require.Equal(t, hasProgress, database.commitWithRequiredUploadAndObserve(func() {
				if waitCount++; waitCount > 1 {
					releaseLink()
					return
				}
				database.clockOffset.Add(int64(70 * time.Second))
				if hasProgress {
					link.mayContinue <- struct{}{}
					database.waitUntil("the first commit is uploaded", func(Statistics) bool { return database.isUploaded(first.version) })
				}
				database.clockOffset.Add(int64(70 * time.Second))
			}))
		})
	}
}

// cancelableSender fails each request whose context has ended.
type cancelableSender struct{ kv.Sender }

func (s cancelableSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

func TestCancellationConfirmsNoRequiredUpload(t *testing.T) {
	t.Parallel()
	database := newDatabaseWithoutRounds(t)
	database.flushChanges()
	version := database.commitRows(makeRows(8, 0, 1, "revoked")).version
	opened, _, _, err := database.NewClient(kvclient.Config{Sender: cancelableSender{database.Cluster}}).OpenDatabase(t.Context(), database.name, 0)
	require.NoError(t, err)
	waitAfterCancellation := func(cause error) error {
		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(cause)
		return opened.WaitForUpload(ctx, version)
	}
	cancelRequest := sqlstate.Errorf(sqlstate.QueryCanceled, "canceled")
	require.True(t, sqlstate.HasCode(waitAfterCancellation(cancelRequest), sqlstate.StatementCompletionUnknown))
	termination := sqlstate.Errorf(sqlstate.AdminShutdown, "terminated")
	termination.Severity = "FATAL"
	failure := sqlstate.Convert(waitAfterCancellation(termination))
	require.Equal(t, sqlstate.StatementCompletionUnknown, failure.Code)
	require.Equal(t, termination.Severity, failure.Severity)
	require.False(t, database.isUploaded(version))
	require.NoError(t, waitAfterCancellation(kv.ErrStatementTimeout))
	require.True(t, database.isUploaded(version))
}

func TestRequiredUploadFollowsAFinalizationThatTheCacheLacks(t *testing.T) {
	t.Parallel()
	database, cache, isFinalized := newDatabaseWithoutRounds(t), clusterconfig.NewCache(nil), false
	database.flushChanges()
	client := kvclient.New(kvclient.Config{
		Sender: database.Cluster, HashKey: database.GetHashKey(), Settings: cache,
		FetchSettings: func(context.Context) (clusterconfig.Settings, error) {
			if !isFinalized {
				return nil, context.DeadlineExceeded
			}
			cache.Merge(clusterconfig.MakeInitialSettings(clusterconfig.RequiredUploadVersion))
			return cache.GetSettings(), nil
		},
	})
	opened, _, _, err := client.OpenDatabase(t.Context(), database.name, 0)
	require.NoError(t, err)
	for _, isFinalized = range []bool{false, true} {
		txn := opened.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
		require.NoError(t, txn.Put([]byte(makeKey(8, 0)), []byte("revoked")))
		txn.RequireUpload()
		version, err := txn.Commit(t.Context())
		require.NoError(t, err)
		require.Equal(t, isFinalized, database.isUploaded(version))
	}
}
