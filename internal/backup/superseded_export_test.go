package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// interruptFirstImage creates a clone, and calls interrupt before the export of its first image reads the rows.
func (f *fixture) interruptFirstImage(interrupt func(clone *testDatabase)) {
	source := f.createDatabase("source")
	source.commitRows(makeRows(8, 0, 1, "cloned"))
	f.waitUntilUploaded()
	f.stopUploader()
	header, _, state, err := f.ExportDatabase(f.t.Context(), source.name)
	require.NoError(f.t, err)
	header, err = f.CreateDatabaseFrom(f.t.Context(), "clone", header, state)
	require.NoError(f.t, err)
	clone := &testDatabase{fixture: f, name: "clone", id: header.GetCreationVersion(), expected: source.expected}
	f.interceptRequest.Store(new(func(_ context.Context, requestType message.Type) error {
		if requestType == message.TypeRead && f.interceptRequest.Swap(nil) != nil {
			interrupt(clone)
		}
		return nil
	}))
	require.NoError(f.t, f.uploader.Load().UploadDatabase(f.t.Context(), clone.name))
	require.Nil(f.t, f.interceptRequest.Load())
	f.restartNode()
}

func (d *testDatabase) commitTwice() []pastState {
	return []pastState{d.commitRows(makeRows(8, 0, 1, "first")), d.commitRows(makeRows(8, 0, 1, "second"))}
}

func TestExportOfADeletedDatabaseLeavesNoGapInItsSuccessor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	var successor *testDatabase
	var states []pastState
	f.interruptFirstImage(func(clone *testDatabase) {
		require.NoError(t, f.DeleteDatabase(t.Context(), clone.name))
		successor = f.createDatabase(clone.name)
		states = successor.commitTwice()
	})
	successor.requireStates(states...)
}

func TestFailedDuplicateExportLeavesNoGapInLaterChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	var database *testDatabase
	var states []pastState
	f.interruptFirstImage(func(clone *testDatabase) {
		require.NoError(t, NewUploader(f.config, idleInterval).UploadDatabase(t.Context(), clone.name))
		database, states = clone, clone.commitTwice()
		info, err := f.GetDatabase(t.Context(), clone.name)
		require.NoError(t, err)
		_, err = f.RestoreDatabase(t.Context(), clone.name, kv.Snapshot{Incarnation: info.Header.Incarnation}, nil)
		require.NoError(t, err)
	})
	database.requireStates(states...)
}
