package backup

import (
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// createSnapshotSource returns an uploaded database with one snapshot.
func createSnapshotSource(t *testing.T) (*testDatabase, pastState) {
	source := newFixture(t, fastInterval).createDatabase("source")
	source.commitRows(makeRows(8, 0, 2, "pinned"))
	snapshot := source.requestSnapshot()
	source.uploadRow(0)
	source.waitUntilUploaded()
	return source, snapshot
}

// restoreWithPause restores d to target, and calls pause between the import of its snapshots and its creation.
func (d *testDatabase) restoreWithPause(target *fixture, pause func()) (*testDatabase, RestoreReport) {
	config := target.config
	config.Client = target.NewClient(kvclient.Config{Sender: pausingSender{target.Cluster, message.TypeCreate, sync.OnceFunc(pause)}})
	report, err := ClusterRestore{Source: d.config.Store, Target: config}.Run(d.t.Context())
	require.NoError(d.t, err)
	require.Empty(d.t, report.Failures)
	return &testDatabase{fixture: target, name: d.name, id: d.id, expected: maps.Clone(d.expected)}, report
}

func TestRestoreThatOutlastsTheWindowKeepsOrReportsItsSnapshots(t *testing.T) {
	t.Parallel()
	for duration, isLost := range map[time.Duration]bool{3 * MinWindow: false, 2 * importReviewDelay: true} {
		source, snapshot := createSnapshotSource(t)
		target := source.newTargetFixture("second")
		target.config.InitialWindow = MinWindow
		restored, report := source.restoreWithPause(target, func() { target.collectGarbageAfter(duration) })
		if isLost {
			require.Equal(t, []string{kv.Snapshot{Version: snapshot.version}.FormatID()}, report.LostSnapshots[source.name])
		} else {
			require.Empty(t, report.LostSnapshots)
			restored.requireSnapshots([]pastState{snapshot})
		}
	}
}

func TestRestoreThroughAnAliasFollowsAChangeOfTheStore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source, snapshot := createSnapshotSource(t)
	target, _ := newSettingFixture(t)
	aliasPath := filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(target.directory, aliasPath))
	alias, err := OpenStore(ctx, aliasPath)
	require.NoError(t, err)
	config := target.config
	config.Store, err = NewClusterStore(Config{}, "first", target.source).MakeAliasedStore(ctx, alias)
	require.NoError(t, err)
	require.NoError(t, target.setStore(t.TempDir(), ChangeByCopy))
	target.runSteps(3)
	_, err = ClusterRestore{Source: source.config.Store, Target: config}.Run(ctx)
	require.NoError(t, err)
	(&testDatabase{fixture: target.fixture, name: source.name, id: source.id}).requireSnapshots([]pastState{snapshot})

	_, err = NewClusterStore(Config{}, "first", target.source).MakeAliasedStore(ctx, alias)
	require.ErrorIs(t, err, errNoEpochMarker)
}

func TestMovedStoreKeepsAnImportedSnapshotThatWasArchivedAfterTheCopy(t *testing.T) {
	t.Parallel()
	source, snapshot := createSnapshotSource(t)
	// The extent that follows the first snapshot stays with it.
	for _, size := range []int{1, 16 << 10} {
		source.commitRows(makeRows(9, 0, 1, makeRandomValue(size)))
		source.requestSnapshot()
	}
	source.waitUntilUploaded()
	target, other := newSettingFixture(t)
	restored, _ := source.restoreWithPause(target.fixture, func() {})
	_, snapshots, err := target.ListSnapshots(t.Context(), source.name)
	require.NoError(t, err)
	for _, deleted := range snapshots[1:] {
		require.NoError(t, target.DeleteSnapshot(t.Context(), source.name, deleted.Version))
	}
	copied, original := target.copyStoreDirectory(), restored.listExtents()[0]
	target.collectAfterWindow()
	target.collectAfterWindow()
	require.NotEqual(t, original.Object, restored.listExtents()[0].Object)
	target.moveToCopy(copied, other, restored)
	for range 3 {
		restored.requireSnapshots([]pastState{snapshot})
		target.collectAfterWindow()
	}
}
