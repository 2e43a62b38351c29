package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// loseIndexUpdates uploads the changes of write, and recovers from a survivor that has them but not their extents, which it returns.
func (d *testDatabase) loseIndexUpdates(write func()) (lost []message.Extent) {
	ctx := d.t.Context()
	d.waitUntilUploaded()
	d.stopUploader()
	survivingCount := len(d.listExtents())
	write()
	recoverRanges := d.SaveReplicas()
	d.commitRows(makeRows(9, 0, 1, "lost"))
	delete(d.expected, makeKey(9, 0))
	d.restartNode()
	d.waitUntilUploaded()
	d.stopUploader()
	lost = d.listExtents()[survivingCount:]
	recoverRanges()

	recovery := RangeRecovery{Version: lost[len(lost)-1].To + 1, Time: d.GetWallTime().UnixMicro()}
	require.NoError(d.t, d.config.Store.RecordRangeRecovery(ctx, recovery))
	require.NoError(d.t, d.OpenChangeLog(d.name).MarkGap(ctx))
	for d.commitRows(makeRows(8, 0, 1, "after the recovery")).version < recovery.Version {
		time.Sleep(time.Millisecond)
	}
	d.restartNode()
	d.waitUntilUploaded()
	return lost
}

// createSnapshotRecord does not wait for an upload.
func (d *testDatabase) createSnapshotRecord() pastState {
	snapshot, err := d.CreateSnapshot(d.t.Context(), d.name, kv.Snapshot{})
	require.NoError(d.t, err)
	return d.captureState(snapshot.Version)
}

// restoreEmptyState returns the snapshot of the replaced state, and does not wait for an upload.
func (d *testDatabase) restoreEmptyState() pastState {
	current, err := d.GetDatabase(d.t.Context(), d.name)
	require.NoError(d.t, err)
	snapshot, err := d.RestoreDatabase(d.t.Context(), d.name, kv.Snapshot{Incarnation: current.Header.Incarnation}, func(func([]kv.Pair, error) bool) {})
	require.NoError(d.t, err)
	replaced := d.captureState(snapshot.Version)
	clear(d.expected)
	return replaced
}

func TestSnapshotSurvivesTheLostIndexUpdateOfItsUpload(t *testing.T) {
	t.Parallel()
	snapshot, restore := (*testDatabase).createSnapshotRecord, (*testDatabase).restoreEmptyState
	for name, steps := range map[string][]func(*testDatabase) pastState{
		"snapshot": {snapshot}, "replaced state": {restore}, "several extents": {snapshot, snapshot, restore, snapshot},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f := t.Context(), newFixture(t, fastInterval)
			database := f.createDatabase("app")
			database.commitRows(makeRows(8, 0, 8, "indexed"))
			var snapshots []pastState
			database.loseIndexUpdates(func() {
				for index, step := range steps {
					database.commitRows(makeRows(8, index, 1, "not indexed"))
					snapshots = append(snapshots, step(database))
				}
			})
			_, err := f.reader.ReadTime(ctx, "app", database.id, snapshots[0].time)
			require.ErrorIs(t, err, kv.ErrHistoryGap)
			for range 3 {
				database.requireSnapshots(snapshots)
				f.collectAfterWindow()
			}
			recovered, report := database.recoverWithSnapshots("second")
			require.Empty(t, report.LostSnapshots)
			recovered.requireSnapshots(snapshots)

			for _, deleted := range snapshots {
				require.NoError(t, f.DeleteSnapshot(ctx, "app", deleted.version))
			}
			f.waitUntilUploaded()
			f.collectAfterWindow()
			require.Empty(t, f.listObjects("first/recent/"))
		})
	}
}

func TestSnapshotInAGapNeedsItsRecordAndEveryEarlierExtent(t *testing.T) {
	t.Parallel()
	for name, missingIndex := range map[string]int{"changes": 0, "record": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f := t.Context(), newFixture(t, fastInterval)
			database := f.createDatabase("app")
			var snapshot pastState
			lost := database.loseIndexUpdates(func() {
				database.commitRows(makeRows(8, 0, 1, "not indexed"))
				snapshot = database.restoreEmptyState()
			})
			require.NoError(t, f.config.Store.deleteKey(ctx, f.config.Store.makeObjectKey(lost[missingIndex].Object)))
			// The extent of a diverged log spans the snapshot's version, and lacks its record.
			diverged := lost[0]
			diverged.To, diverged.Size = snapshot.version+1, 0
			database.uploadExtent(diverged, makeRows(8, 0, 1, "diverged"))
			_, err := f.reader.ReadVersion(ctx, "app", database.id, snapshot.version)
			require.ErrorIs(t, err, kv.ErrHistoryGap)
		})
	}
}
