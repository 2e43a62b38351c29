package backup

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/rolepassword"
)

func makePasswordKey(roleNumber int) string { return makeKey(keys.RolePasswordIndexID, roleNumber) }

func TestTimestampRestoreHasTheLatestRolePasswordsOrNone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database, row := f.createDatabase("app"), makeKey(8, 0)
	earlier := database.commitRows(rows{makePasswordKey(0): "replaced", makePasswordKey(1): "removed", makePasswordKey(2): "kept", row: "earlier"})
	f.waitUntilUploaded()
	earlierObjects := f.listObjects("/recent/")
	database.commitRows(rows{makePasswordKey(0): "latest", makePasswordKey(1): "", row: "later"})
	f.waitUntilUploaded()
	f.stopUploader()
	target, report := f.recoverFleet(ClusterRestore{Time: earlier.time})
	require.Empty(t, report.LostRolePasswords)
	require.Equal(t, rows{makePasswordKey(0): "latest", makePasswordKey(2): "kept", row: "earlier"}, exportRows(t, target, "app"))

	for _, key := range slices.Collect(maps.Keys(f.listObjects("/recent/"))) {
		if _, isEarlier := earlierObjects[key]; !isEarlier {
			f.hideObjects(key)
		}
	}
	target, report = f.recoverFleet(ClusterRestore{Time: earlier.time})
	require.Contains(t, report.LostRolePasswords, "app")
	require.Equal(t, rows{row: "earlier"}, exportRows(t, target, "app"))
}

func TestReplacementKeepsTheRolePasswordsOfTheTarget(t *testing.T) {
	t.Parallel()
	database, row := newFixture(t, fastInterval).createDatabase("app"), makeKey(8, 0)
	earlier := database.commitRows(rows{makePasswordKey(0): "replaced", makePasswordKey(1): "removed", row: "earlier"})
	database.commitRows(rows{row: "later"})
	restored, _ := database.recoverWithSnapshots("second")
	restored.commitRows(rows{makePasswordKey(0): "current", makePasswordKey(1): ""})
	report, err := ClusterRestore{Source: database.config.Store, Target: restored.config, Replaces: true, Time: earlier.time}.Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Failures)
	require.Equal(t, rows{makePasswordKey(0): "current", row: "earlier"}, exportRows(t, restored, "app"))
}

// racingCluster calls race after each OpenDatabase.
type racingCluster struct {
	kv.Cluster
	race func()
}

func (c racingCluster) OpenDatabase(ctx context.Context, name string, knownVersion kv.Version) (kv.Database, kv.Header, kv.Catalog, error) {
	defer c.race()
	return c.Cluster.OpenDatabase(ctx, name, knownVersion)
}

func TestRestoreLosesToOneThatSwitchesWhileItReadsThePasswords(t *testing.T) {
	t.Parallel()
	for _, racedOpenNumber := range []int{1, 2} {
		ctx, database, openCount := t.Context(), newFixture(t, fastInterval).createDatabase("app"), 0
		replaced := kv.Snapshot{Incarnation: database.id}
		cluster := racingCluster{Cluster: database.Client, race: func() {
			if openCount++; openCount == racedOpenNumber {
				_, err := database.RestoreDatabase(ctx, database.name, replaced, nil)
				require.NoError(t, err)
			}
		}}
		_, err := rolepassword.RestoreDatabase(ctx, cluster, database.name, replaced, func(func([]kv.Pair, error) bool) {})
		require.ErrorIs(t, err, kv.ErrLoadAborted)
	}
}
