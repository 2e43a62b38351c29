package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// rewriteUsageRecord edits the stored usage record of d, whose uploader is stopped, and restarts the node.
func (d *testDatabase) rewriteUsageRecord(edit func(record []byte) []byte) {
	key := keys.UsageSpace.AppendKey(nil, d.OpenChangeLog(d.name).GetHomeKey())
	record, err := mvcc.GetCopy(d.Engine, key)
	require.NoError(d.t, err)
	require.NoError(d.t, d.Engine.Set(key, edit(record), pebble.NoSync))
	d.restartNode()
}

func TestStoreChangeKeepsTheHistoryOfAnIdleDatabaseOfFormat1(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	f.stopUploader()
	database := f.createDatabase("app")
	database.commitRows(makeRows(8, 0, 1, "idle"))
	state := readStoredBackupState(f)
	database.rewriteUsageRecord(func(record []byte) []byte { return record[:len(record)-len(state.Append(nil))] })
	f.waitUntilUploaded()
	require.Zero(t, database.listExtents()[0].To)
	pastTime := database.captureState(0).time

	f.changeStore(func() {})("recent|archives")
	require.Equal(t, database.expected, database.readTime(pastTime))
	target, _ := f.recoverFleet(ClusterRestore{Time: pastTime})
	require.Equal(t, database.expected, exportRows(t, target, "app"))
}

// readStoredBackupState returns the state of the only database of f.
func readStoredBackupState(f *fixture) (state message.BackupState) {
	visitDatabase := func(_ string, stored message.BackupState) { state = stored }
	require.NoError(f.t, f.ListBackupWork(keys.ClusterSpan, visitDatabase, func(string, kv.Version) {}))
	return state
}

func TestIdleSplitDatabaseOfFormat2GetsABaseImage(t *testing.T) {
	t.Parallel()
	for name, isSplit := range map[string]bool{"split": true, "one range": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, _ := createDatabaseWithoutUploader(t)
			if isSplit {
				database.SplitDatabase("app", keys.AppendIndexID(nil, 9))
			}
			database.rewriteUsageRecord(func(record []byte) []byte { return record[:len(record)-1] })
			database.waitUntil("the search has ended", func(Statistics) bool { return database.uploader.Load().storeIDs.Load() != nil })
			database.waitUntilUploaded()
			state := readStoredBackupState(database.fixture)
			require.Equal(t, isSplit, state.ReplayCost < message.UntrustedReplayCost)
			target, _ := database.recoverFleet(ClusterRestore{})
			require.Equal(t, database.expected, exportRows(t, target, "app"))
		})
	}
}
