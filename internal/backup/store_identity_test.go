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
	"github.com/baltra/baltradb/internal/tenant"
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

func TestNodeWithAnotherStoreUploadsAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, fastInterval)
	database, _ := f.createDatabase("app"), f.createDatabase("deleted")
	f.waitUntilUploaded()
	f.stopUploader()
	var isCutOff atomic.Bool
	mounted, unmounted := f.moveToStore(f.directory), f.moveToStore(t.TempDir())
	mounted.ReportCutOff, unmounted.ReportCutOff = isCutOff.Store, isCutOff.Store
	f.config = unmounted
	f.restartNode()

	state := database.commitRows(makeRows(8, 0, 1, "row"))
	service := tenant.NewService(f.Client, tenant.Options{History: NewReader(unmounted)})
	require.ErrorIs(t, service.DeleteDatabase(ctx, "deleted"), kv.ErrHistoryUnavailable)
	f.waitUntil("the node hands over its leaderships", func(Statistics) bool { return isCutOff.Load() })
	require.Empty(t, f.listObjects("recent/"))
	require.Empty(t, f.listObjects(tombstonePrefix))

	f.config = mounted
	f.restartNode()
	f.waitUntil("the node takes leaderships again", func(Statistics) bool { return !isCutOff.Load() })
	f.waitUntilUploaded()
	database.requireStates(state)
	require.Len(t, f.listObjects(tombstonePrefix), 1)
}

func TestStoreIdentityNeedsMostStorageNodes(t *testing.T) {
	t.Parallel()
	same, other := control.StoreReport{IsReachable: true, StoreIDs: []uint64{2, 1}}, control.StoreReport{IsReachable: true}
	for name, testCase := range map[string]struct {
		reports                            []control.StoreReport
		isStorageNode, isExpectedToSucceed bool
	}{
		"single node":                   {nil, true, true},
		"one other node is unmounted":   {[]control.StoreReport{same, other}, true, true},
		"query node without a majority": {[]control.StoreReport{same, other}, false, false},
		"minority":                      {[]control.StoreReport{same, other, other, other}, true, false},
		"others know nothing":           {[]control.StoreReport{{}, {}}, true, false},
		"others have lost their store":  {[]control.StoreReport{same, {StoreIDs: []uint64{3}}, {StoreIDs: []uint64{3}}}, true, false},
	} {
		config := &Config{GetWallTime: time.Now, AskWitnesses: func(context.Context, control.StoreQuery) []control.StoreReport { return testCase.reports }}
		identity := storeIdentity{config: config, isStorageNode: testCase.isStorageNode}
		require.Equal(t, testCase.isExpectedToSucceed, identity.confirmIDs(t.Context(), []uint64{1}) == nil, name)
	}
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

func TestFormerStoreConfirmsNoDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.stopUploader()
	var haveOthersMoved atomic.Bool
	f.config = f.moveToStore(f.directory)
	askWitnesses := f.config.AskWitnesses
	f.config.AskWitnesses = func(ctx context.Context, query control.StoreQuery) []control.StoreReport {
		if haveOthersMoved.Load() {
			return []control.StoreReport{{IsReachable: true}, {IsReachable: true}}
		}
		return askWitnesses(ctx, query)
	}
	f.restartNode()
	service := tenant.NewService(f.Client, tenant.Options{History: NewReader(f.config)})
	f.createDatabase("app")
	_, err := service.CreateSnapshot(t.Context(), "app", "")
	require.NoError(t, err)

	haveOthersMoved.Store(true)
	f.timeOffset.Add(int64(maxConfirmationAge))
	require.ErrorIs(t, service.DeleteDatabase(t.Context(), "app"), kv.ErrHistoryUnavailable)
	f.waitUntil("the uploader refuses too", func(statistics Statistics) bool { return statistics.FailureCount > 0 })
	require.Empty(t, f.listObjects(tombstonePrefix))
}

func TestOutdatedCopyOfTheStoreGetsEveryDatabaseAndTombstone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.stopUploader()
	var saved atomic.Pointer[LastWrite]
	f.config.SaveLastWrite = func(last LastWrite) error {
		saved.Store(&last)
		return nil
	}
	database, _ := f.createDatabase("app"), f.createDatabase("deleted")
	f.restartNode()
	f.waitUntilUploaded()
	f.stopUploader()
	require.NoError(t, os.CopyFS(f.directory+".copy", os.DirFS(f.directory)))
	database.commitRows(makeRows(8, 0, 1, "after the copy"))
	require.NoError(t, f.DeleteDatabase(t.Context(), "deleted"))
	f.restartNode()
	f.waitUntilUploaded()

	f.stopUploader()
	require.NoError(t, os.RemoveAll(f.directory))
	require.NoError(t, os.Rename(f.directory+".copy", f.directory))
	f.config.LastWrite = *saved.Load()
	f.restartNode()
	f.waitUntil("both are uploaded again", func(statistics Statistics) bool {
		return statistics.ObjectCount > 0 && statistics.PendingDatabaseCount == 0
	})
	recovered, report := f.recoverFleet(ClusterRestore{})
	require.Equal(t, 1, report.RestoredCount)
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
}

func TestNodeStopsUploadingToAFormerStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.stopUploader()
	var isCutOff atomic.Bool
	var witness atomic.Pointer[Uploader]
	witness.Store(NewUploader(f.config, f.interval))
	movedWitness := NewUploader(f.moveToStore(t.TempDir()), f.interval)
	_, err := movedWitness.identity.loadIDs(t.Context())
	require.Error(t, err)
	f.config.ReportCutOff = isCutOff.Store
	f.config.AskWitnesses = func(ctx context.Context, query control.StoreQuery) []control.StoreReport {
		return []control.StoreReport{witness.Load().InspectStore(ctx, query), witness.Load().InspectStore(ctx, query)}
	}
	f.restartNode()
	database := f.createDatabase("app")
	f.waitUntilUploaded()

	witness.Store(movedWitness)
	f.waitUntil("the node hands over its leaderships", func(Statistics) bool { return isCutOff.Load() })
	state := database.commitRows(makeRows(8, 0, 1, "row"))
	failureCount := f.uploader.Load().GetStatistics().FailureCount
	f.waitUntil("more rounds have failed", func(statistics Statistics) bool { return statistics.FailureCount > failureCount+5 })
	require.False(t, database.isUploaded(state.version))
}

func TestConfirmationIsRevokedOnlyIfEveryRangeHasAReplicaWithTheOtherStore(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		youngerNodeIDs [][]uint64
		isRevoked      bool
	}{
		"two nodes remain":                 {[][]uint64{{2}, {1}}, true},
		"three nodes remain":               {[][]uint64{{1}, {1}}, false},
		"two nodes remain and one is down": {[][]uint64{{1}, nil}, false},
	} {
		identity := storeIdentity{config: &Config{AskWitnesses: func(_ context.Context, query control.StoreQuery) []control.StoreReport {
			reports := slices.Repeat([]control.StoreReport{{StoreIDs: []uint64{2}}}, 4)
			if query.AsksAllMembers {
				for _, ids := range testCase.youngerNodeIDs {
					reports = append(reports, control.StoreReport{StoreIDs: ids})
				}
			}
			return reports
		}}}
		identity.confirmedIDs.Store(&[]uint64{1})
		identity.checkConfirmation(t.Context())
		require.Equal(t, testCase.isRevoked, identity.confirmedIDs.Load() == nil, name)
	}
}

func TestOnlyAMajorityWithOneStoreRevokesAConfirmation(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		witnessIDs [][]uint64
		isRevoked  bool
	}{
		"two of three nodes":             {[][]uint64{{2}, {2, 3}}, true},
		"three of five nodes":            {[][]uint64{{1}, {2}, {2}, {2}}, true},
		"two of four nodes":              {[][]uint64{{1}, {2}, {2}}, false},
		"the third node is down":         {[][]uint64{{2}}, false},
		"two separate mount points":      {[][]uint64{{2}, {3}}, false},
		"the other nodes do not respond": {[][]uint64{nil, nil}, false},
	} {
		identity := storeIdentity{config: &Config{AskWitnesses: func(context.Context, control.StoreQuery) (reports []control.StoreReport) {
			for _, ids := range testCase.witnessIDs {
				reports = append(reports, control.StoreReport{StoreIDs: ids})
			}
			return reports
		}}}
		identity.confirmedIDs.Store(&[]uint64{1})
		identity.checkConfirmation(t.Context())
		require.Equal(t, testCase.isRevoked, identity.confirmedIDs.Load() == nil, name)
	}
}

func TestRefusedTombstoneKeepsTheConfirmationOfUploads(t *testing.T) {
	t.Parallel()
	identity := storeIdentity{isStorageNode: true, config: &Config{GetWallTime: time.Now, AskWitnesses: func(context.Context, control.StoreQuery) []control.StoreReport {
		return slices.Repeat([]control.StoreReport{{StoreIDs: []uint64{2}}}, 4)
	}}}
	formerIDs := []uint64{1}
	identity.confirmedIDs.Store(&formerIDs)
	for range 2 {
		require.ErrorIs(t, identity.reconfirmIDs(t.Context(), formerIDs), errOtherStore)
		require.NoError(t, identity.confirmIDs(t.Context(), formerIDs))
	}
}
