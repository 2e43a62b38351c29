package backup

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// counterIndexID has one row that a patch can increment.
const counterIndexID = 11

// createDatabaseOfFormat2 returns a database above maxSmallDatabaseSize whose backup is current.
func createDatabaseOfFormat2(t *testing.T, sequenceIDs ...uint32) (database *testDatabase, oldState pastState) {
	database = newFixture(t, idleInterval).createDatabase("app")
	for _, id := range sequenceIDs {
		txn := database.beginTransaction()
		require.NoError(t, txn.CreateSequence(id, kv.SequenceState{LastValue: 1}))
		_, err := txn.Commit(t.Context())
		require.NoError(t, err)
	}
	database.commitRows(makeRows(counterIndexID, 0, 1, string(fields.AppendInteger([]byte{1, 1}, 0))))
	oldState = database.commitRows(makeRows(8, 0, 40, makeRandomValue(maxSmallDatabaseSize/32)))
	database.flushChanges()
	database.waitUntilUploaded()
	database.stopUploader()
	usageKey := keys.UsageSpace.AppendKey(nil, database.OpenChangeLog("app").GetHomeKey())
	usage, err := mvcc.GetCopy(database.Engine, usageKey)
	require.NoError(t, err)
	require.NoError(t, database.Engine.Set(usageKey, usage[:len(usage)-1], pebble.NoSync))
	database.restartNode()
	return database, oldState
}

func TestCommitsWaitForTheImageOfAChainOfFormat2(t *testing.T) {
	t.Parallel()
	database, _ := createDatabaseOfFormat2(t)
	require.Eventually(t, func() bool { return database.uploader.Load().storeIDs.Load() != nil }, testTimeout, time.Millisecond)
	// The blocked export cannot end the wait before it is observed.
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	database.interceptRequest.Store(new(func(context.Context, message.Type) error {
		<-blocked.Done()
		return nil
	}))
	require.False(t, database.commitAndObserve(keys.AdvisoryLockIndexID, 1, unblock))
	database.timeOffset.Add(int64(10 * time.Second))
	var rowCountsAtWait []int
	require.True(t, database.commitAndObserve(9, 1, func() {
		txn, span := database.beginTransaction(), keys.MakeIndexSpan(9)
		defer txn.Rollback()
		results, err := txn.Read(t.Context(), []kv.Read{{Start: span.Start, End: span.End}}, kv.ReadOptions{})
		require.NoError(t, err)
		rowCountsAtWait = append(rowCountsAtWait, len(results[0].Pairs))
		unblock()
		database.flushChanges()
	}))
	require.Zero(t, rowCountsAtWait[0], "the commit waits before it is applied")
}

func TestFirstCommitOfAChainOfFormat2IsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	for name, valueSize := range map[string]int{"one phase": 1, "two phases": 40 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, _ := createDatabaseOfFormat2(t)
			state := database.commitRows(makeRows(9, 0, 2, makeRandomValue(valueSize)))
			require.True(t, database.isUploaded(state.version))
			database.waitUntilUploaded()
			require.False(t, database.commitAndObserve(10, 1, database.flushChanges))
		})
	}
}

func TestStoreIsNotSilentBeforeTheUploaderRuns(t *testing.T) {
	t.Parallel()
	require.False(t, NewUploader(newFixture(t, idleInterval).config, idleInterval).isStoreSilent())
}

// commitReplyLosingSender loses the reply to the first commit.
type commitReplyLosingSender struct {
	kv.Sender
	hasLostReply atomic.Bool
}

func (s *commitReplyLosingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	reply, err := s.Sender.Send(ctx, clusterKey, request)
	if message.Type(request[0]).IsCommit() && !s.hasLostReply.Swap(true) {
		return nil, errors.New("the reply is lost")
	}
	return reply, err
}

func TestFirstPatchOfAChainOfFormat2IsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	database, _ := createDatabaseOfFormat2(t)
	txn := database.beginTransaction()
	defer txn.Rollback()
	_, err := txn.CommitPatch(t.Context(), []byte(makeKey(counterIndexID, 0)), fields.AppendAddition(nil, 1, 64, 1), true)
	require.NoError(t, err)
	require.True(t, database.isUploaded(aboveAllChanges))
}

func TestResentCommitOfAChainOfFormat2IsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	for name, valueSize := range map[string]int{"one phase": 1, "two phases": 40 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, _ := createDatabaseOfFormat2(t)
			sender := &commitReplyLosingSender{Sender: database.Cluster}
			session, _, _, err := database.NewClient(kvclient.Config{Sender: sender, MaxOnePhaseSize: 64 << 10}).OpenDatabase(t.Context(), "app", 0)
			require.NoError(t, err)
			txn := session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
			for key, value := range makeRows(9, 0, 2, makeRandomValue(valueSize)) {
				require.NoError(t, txn.Put([]byte(key), []byte(value)))
			}
			version, err := txn.Commit(t.Context())
			require.NoError(t, err)
			require.True(t, sender.hasLostReply.Load())
			require.True(t, database.isUploaded(version))
		})
	}
}

func TestSettingsOfAChainOfFormat2AreAcknowledgedAfterTheirUpload(t *testing.T) {
	t.Parallel()
	database, _ := createDatabaseOfFormat2(t)
	_, err := database.UpdateDatabase(t.Context(), "app", kv.DatabaseUpdate{Verifier: []byte("replaced")})
	require.NoError(t, err)
	require.True(t, database.isUploaded(aboveAllChanges))
}

func TestSequenceChangeOfAChainOfFormat2IsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	const sequenceID = 12
	database, _ := createDatabaseOfFormat2(t, sequenceID)
	// SetSequence logs two changes. An image between them would replace the chain, so that the second needs no wait.
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	database.interceptRequest.Store(new(func(context.Context, message.Type) error {
		<-blocked.Done()
		return nil
	}))
	txn := database.beginTransaction()
	require.NoError(t, txn.SetSequence(t.Context(), kv.Sequence{ID: sequenceID, Increment: 1}, kv.SequenceState{LastValue: 7}, false))
	unblock()
	_, err := txn.Commit(t.Context())
	require.NoError(t, err)
	require.True(t, database.isUploaded(aboveAllChanges))
}

func TestFencedCommitOfAChainOfFormat2IsAcknowledgedAfterItsUpload(t *testing.T) {
	t.Parallel()
	database, _ := createDatabaseOfFormat2(t)
	session, _, _, err := database.OpenDatabase(t.Context(), "app", 0)
	require.NoError(t, err)
	id, txn := session.NewForwardedCommitID(), session.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), DeferredUpload: new(kv.PendingUpload)})
	txn.SetForwardedCommits([]kv.ForwardedCommit{{ID: id}})
	require.NoError(t, txn.Put([]byte(makeKey(9, 0)), []byte("row")))
	version, err := txn.Commit(t.Context())
	require.NoError(t, err)
	_, isCommitted, err := session.FenceForwardedCommit(t.Context(), id)
	require.NoError(t, err)
	require.True(t, isCommitted)
	require.True(t, database.isUploaded(version))
}

func TestNoChangeExtendsAChainOfFormat2(t *testing.T) {
	t.Parallel()
	database, oldState := createDatabaseOfFormat2(t)
	firstState := database.commitRows(makeRows(9, 0, 1, "first"))
	database.flushChanges()
	// The version of a snapshot precedes that of its change.
	chain, _, err := database.reader.loadChain(t.Context(), databaseKey{name: "app", id: database.id}, makeVersionPosition(firstState.version-1))
	require.NoError(t, err)
	require.Greater(t, chain[0].To, oldState.version, "the chain starts with a new base image")
	require.True(t, maps.Equal(oldState.expected, database.readVersion(firstState.version-1)))

	database.restartNode()
	secondState := database.commitRows(makeRows(9, 1, 1, "second"))
	database.flushChanges()
	database.requireStates(oldState, firstState, secondState)
	var images []message.Extent
	for _, extent := range database.listExtents() {
		if extent.IsBase && extent.To > oldState.version {
			images = append(images, extent)
		}
	}
	require.Equal(t, chain[:1], images)
	target, _ := database.recoverFleet(ClusterRestore{})
	require.True(t, maps.Equal(database.expected, exportRows(t, target, "app")))
}
