package backup

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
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
