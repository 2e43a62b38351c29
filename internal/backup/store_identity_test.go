package backup

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// moveToStore returns the configuration of a node that sees directory, while two other storage nodes see the store of f.
func (f *fixture) moveToStore(directory string) Config {
	store, err := OpenStore(f.t.Context(), directory)
	require.NoError(f.t, err)
	config, witness := f.config, NewUploader(f.config, f.interval)
	config.Store = store.SelectCluster(f.config.Store.clusterID)
	config.AskWitnesses = func(ctx context.Context, query control.StoreQuery) []control.StoreReport {
		return []control.StoreReport{witness.InspectStore(ctx, query), witness.InspectStore(ctx, query)}
	}
	return config
}

func TestOutageOfTheStoreMovesNoLeadership(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.createDatabase("app")
	f.waitUntilUploaded()
	f.disconnectStore()
	f.stopUploader()
	var cutOffCount atomic.Int64
	f.config = f.moveToStore(f.directory)
	f.config.ReportCutOff = func(isCutOff bool) {
		if isCutOff {
			cutOffCount.Add(1)
		}
	}
	f.restartNode()
	f.waitUntil("many rounds have failed", func(statistics Statistics) bool { return statistics.FailureCount > 10 })
	require.Zero(t, cutOffCount.Load())
}

func TestIdleNodeNoticesAnEmptiedStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 5, "idle"))
	f.waitUntilUploaded()
	// The rounds that the last upload has requested end.
	time.Sleep(25 * fastInterval)

	require.NoError(t, os.Rename(f.directory, f.directory+".emptied"))
	f.waitUntil("the database is uploaded again", func(Statistics) bool { return len(f.listObjects("recent/")) > 0 })
	f.waitUntilUploaded()
	recovered, _ := f.recoverFleet(ClusterRestore{})
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
}

func TestAnotherIdentityRestartsIdleDatabases(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 5, "idle"))
	f.waitUntilUploaded()
	storeIDs := *f.uploader.Load().storeIDs.Load()
	require.NoError(t, f.config.Store.deleteStoreIDs(t.Context(), storeIDs))
	f.waitUntil("the database has a base image under the new identity", func(Statistics) bool {
		page, err := f.OpenChangeLog("app").ReadChanges(t.Context(), 0)
		return err == nil && !slices.Contains(storeIDs, page.State.StoreID)
	})
}

func TestFlushAndDeletionDoNotCountForAnotherIdentity(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	database, log := f.createDatabase("app"), f.OpenChangeLog("app")
	f.waitUntilUploaded()
	f.stopUploader()
	otherID := (*f.uploader.Load().storeIDs.Load())[0] + 1
	_, err := log.ListExtents(ctx, &message.ListExtents{DatabaseID: database.id, FlushVersion: 1, StoreIDs: []uint64{otherID}})
	require.ErrorIs(t, err, message.StatusUndecided)

	require.NoError(t, f.DeleteDatabase(ctx, "app"))
	require.ErrorIs(t, f.config.applyDefaults().finishDeletion(ctx, databaseKey{name: "app", id: database.id}, otherID), os.ErrNotExist)
	deletionTimes, err := log.ListDeletions(ctx)
	require.NoError(t, err)
	require.Equal(t, []kv.Version{database.id}, slices.Collect(maps.Keys(deletionTimes)))
}

func TestUploadToAStoreThatWasJustUnmountedIsNotIndexed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	database := f.createDatabase("app")
	database.flushChanges()
	extents := database.listExtents()

	// No round notices this.
	require.NoError(t, os.Rename(f.directory, f.directory+".unmounted"))
	database.commitRows(makeRows(8, 0, 1, "row"))
	f.ObserveChange("app", 0, true)
	f.waitUntil("the upload ends", func(statistics Statistics) bool {
		return statistics.FailureCount > 0 || statistics.PendingDatabaseCount == 0
	})
	require.Equal(t, extents, database.listExtents())
}
