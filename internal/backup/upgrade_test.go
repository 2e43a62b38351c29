package backup

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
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

func TestOnlyARequiredUploadWaitsForTheImageOfAChainOfFormat2(t *testing.T) {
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
	require.False(t, database.commitAndObserve(9, 1, unblock))
	require.True(t, database.commitWithRequiredUploadAndObserve(unblock))
}

func TestFirstCommitOfAChainOfFormat2IsUploadedBeforeTheNextRound(t *testing.T) {
	t.Parallel()
	for name, valueSize := range map[string]int{"one phase": 1, "two phases": 40 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, _ := createDatabaseOfFormat2(t)
			state := database.commitRows(makeRows(9, 0, 2, makeRandomValue(valueSize)))
			database.waitUntil("the commit is uploaded", func(Statistics) bool { return database.isUploaded(state.version) })
		})
	}
}

func TestStoreIsNotSilentBeforeTheUploaderRuns(t *testing.T) {
	t.Parallel()
	require.False(t, NewUploader(newFixture(t, idleInterval).config, idleInterval).isStoreSilent())
}

func TestFirstPatchOfAChainOfFormat2IsUploadedBeforeTheNextRound(t *testing.T) {
	t.Parallel()
	database, _ := createDatabaseOfFormat2(t)
	txn := database.beginTransaction()
	defer txn.Rollback()
	_, err := txn.CommitPatch(t.Context(), []byte(makeKey(counterIndexID, 0)), fields.AppendAddition(nil, 1, 64, 1), true)
	require.NoError(t, err)
	database.waitUntil("the change is uploaded", func(Statistics) bool { return database.isUploaded(aboveAllChanges) })
}

func TestSettingsOfAChainOfFormat2AreUploadedBeforeTheNextRound(t *testing.T) {
	t.Parallel()
	database, _ := createDatabaseOfFormat2(t)
	_, err := database.UpdateDatabase(t.Context(), "app", kv.DatabaseUpdate{Verifier: []byte("replaced")})
	require.NoError(t, err)
	database.waitUntil("the change is uploaded", func(Statistics) bool { return database.isUploaded(aboveAllChanges) })
}

func TestSequenceChangeOfAChainOfFormat2IsUploadedBeforeTheNextRound(t *testing.T) {
	t.Parallel()
	const sequenceID = 12
	database, _ := createDatabaseOfFormat2(t, sequenceID)
	// SetSequence logs two changes. An image between them would replace the chain, so that the second waits for a round.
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
	database.waitUntil("the change is uploaded", func(Statistics) bool { return database.isUploaded(aboveAllChanges) })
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
