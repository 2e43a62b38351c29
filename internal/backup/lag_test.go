package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// retryObserver reports each reply that ends a wait without a result.
type retryObserver struct {
	kv.Sender
	observeRetry func()
}

func (s retryObserver) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	reply, err := s.Sender.Send(ctx, clusterKey, request)
	if response := new(message.Response); err == nil && response.Decode(reply) == nil && response.Status == message.StatusRetry {
		s.observeRetry()
	}
	return reply, err
}

// commitAndObserve commits one row of valueSize bytes, and reports whether the commit has waited. It then calls release.
func (d *testDatabase) commitAndObserve(indexID uint32, valueSize int, release func()) bool {
	var hasWaited atomic.Bool
	sender := retryObserver{d.Cluster, func() {
		hasWaited.Store(true)
		release()
	}}
	session, _, _, err := d.NewClient(kvclient.Config{Sender: sender, MaxOnePhaseSize: 64 << 10}).OpenDatabase(d.t.Context(), d.name, 0)
	require.NoError(d.t, err)
	txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	require.NoError(d.t, txn.Put([]byte(makeKey(indexID, 0)), make([]byte, valueSize)))
	_, err = txn.Commit(d.t.Context())
	require.NoError(d.t, err)
	return hasWaited.Load()
}

func TestCommitsWaitWhileTheBackupIsBehind(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		lag                                               time.Duration
		valueSize                                         int
		hasOutage, hasStall, isBacklogSmall, expectedWait bool
	}{
		"usual lag":            {lag: 0, valueSize: 1},
		"small commit":         {lag: 6 * time.Second, valueSize: 1},
		"large commit":         {lag: 6 * time.Second, valueSize: 2 << 20, expectedWait: true},
		"one phase":            {lag: 10 * time.Second, valueSize: 1, expectedWait: true},
		"two phases":           {lag: 10 * time.Second, valueSize: 128 << 10, expectedWait: true},
		"backlog of an outage": {lag: 10 * time.Second, valueSize: 1, hasOutage: true},
		"stalled upload":       {lag: 10 * time.Second, valueSize: 1, hasStall: true},
		"lag of neighbors":     {lag: 10 * time.Second, valueSize: 1, isBacklogSmall: true},
		"failing backup":       {lag: 3 * time.Minute, valueSize: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// With this interval, the store never counts as silent.
			database := newFixture(t, idleInterval).createDatabase("app")
			database.flushChanges()
			database.waitUntilUploaded()
			if testCase.isBacklogSmall {
				database.commitRows(makeRows(8, 0, 1, "pending"))
			} else {
				database.commitRows(makeRows(8, 0, 1, makeRandomValue(2<<20)))
			}
			if testCase.hasStall {
				database.config.Store.bucket.(*directoryBucket).recordStall()
			}
			database.timeOffset.Add(int64(testCase.lag))
			if testCase.hasOutage {
				database.uploader.Load().pauseJobs()
				require.NoError(t, database.uploader.Load().startRound(t.Context()))
			}
			require.Equal(t, testCase.expectedWait, database.commitAndObserve(9, testCase.valueSize, database.flushChanges))
		})
	}
}

func TestUndecidedCommitHoldsBackLaterOnesButNotItself(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	database.flushChanges()
	decide := database.startUndecidedCommit(makeRows(8, 0, 2, makeRandomValue(64<<10)))
	database.commitRows(makeRows(10, 0, 1, "pending"))
	database.timeOffset.Add(int64(10 * time.Second))
	database.Server.ObserveVersionClock(database.Server.GetVersionClock() + kv.Version((10 * time.Second).Microseconds()))
	require.False(t, database.commitAndObserve(keys.AdvisoryLockIndexID, 1, func() {
		decide()
		database.flushChanges()
	}), "a lease is renewed")
	require.True(t, database.commitAndObserve(9, 1, func() {
		decide()
		database.flushChanges()
	}))
}

func TestNoCommitWaitsForASilentStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	f.waitUntilUploaded()
	f.stopUploader()
	database.commitRows(makeRows(8, 0, 1, makeRandomValue(2<<20)))
	f.timeOffset.Add(int64(10 * time.Second))
	require.False(t, database.commitAndObserve(9, 1, f.restartNode))
}
