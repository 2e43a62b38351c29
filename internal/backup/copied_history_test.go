package backup

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// changeStore calls whileStopped, and continues with an empty store. The result copies the former store's keys that match pattern.
func (f *fixture) changeStore(whileStopped func()) (copyKeys func(pattern string)) {
	f.waitUntilUploaded()
	f.stopUploader()
	formerKeys, formerDirectory := f.listObjects(""), filepath.Join(f.t.TempDir(), "former")
	require.NoError(f.t, os.Rename(f.directory, formerDirectory))
	whileStopped()
	f.timeOffset.Add(int64(20 * time.Second))
	f.restartNode()
	require.Eventually(f.t, func() bool { return f.uploader.Load().storeIDs.Load() != nil }, testTimeout, time.Millisecond)
	f.waitUntilUploaded()
	return func(pattern string) {
		for key := range formerKeys {
			if regexp.MustCompile(pattern).MatchString(key) {
				require.NoError(f.t, os.MkdirAll(filepath.Dir(filepath.Join(f.directory, key)), 0o700))
				require.NoError(f.t, os.Link(filepath.Join(formerDirectory, key), filepath.Join(f.directory, key)))
			}
		}
	}
}

func TestRecoveryRefusesADatabaseThatOnlyAFormerStoreHad(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"recent|archives", "recent|archives|identity"} {
		t.Run(pattern, func(t *testing.T) {
			f := newFixture(t, fastInterval)
			live := f.createDatabase("live")
			live.commitRows(makeRows(8, 0, 1, "kept"))
			f.waitUntilUploaded()
			restoreDisks := f.SaveReplicas()
			f.createDatabase("discarded")
			f.changeStore(restoreDisks)(pattern)
			f.createDatabase("later")
			f.waitUntilUploaded()

			target := storagetest.NewCluster(t)
			report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: target.Client}, IgnoredClusterIDs: []string{"first"}}.Run(t.Context())
			require.NoError(t, err)
			require.Equal(t, 2, report.RestoredCount)
			require.Empty(t, report.Failures, "the checkpoint shows that the cluster did not have the third")
			require.Equal(t, live.expected, exportRows(t, target, "live"))

			_, report = f.recoverFleet(ClusterRestore{Name: "discarded", IgnoredClusterIDs: []string{"former-store"}})
			require.Equal(t, 1, report.RestoredCount)
		})
	}
}

func TestRecoveryOmitsTheCopiedCommitsOfAnUnrecordedRollback(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	firstState := database.commitRows(makeRows(8, 0, 1, "kept"))
	snapshot := database.requestSnapshot()
	f.waitUntilUploaded()
	database.uploadDiscardedChange()

	f.changeStore(func() {})("recent|archives")
	database.commitRows(makeRows(8, 2, 1, "later"))
	recovered, _ := database.recoverWithSnapshots("second")
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
	recovered.requireSnapshots([]pastState{snapshot})
	target, _ := f.recoverFleet(ClusterRestore{Time: firstState.time})
	require.Equal(t, firstState.expected, exportRows(t, target, "app"))
}

func TestCopiedDeletionOfAnUnrecordedRollbackIsContested(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	live := f.createDatabase("app")
	live.commitRows(makeRows(8, 0, 1, "kept"))
	f.waitUntilUploaded()
	restoreDisks := f.SaveReplicas()
	require.NoError(t, f.newService().DeleteDatabase(t.Context(), "app"))
	f.createDatabase("app").commitRows(makeRows(8, 0, 1, "discarded"))
	f.changeStore(restoreDisks)("^delet|recent|archives")

	report, err := ClusterRestore{Source: f.config.Store, Target: Config{Client: storagetest.NewCluster(t).Client}}.Run(t.Context())
	require.NoError(t, err)
	require.Contains(t, report.Failures["app"], "--ignore-deletions-in first")
	target, _ := f.recoverFleet(ClusterRestore{IgnoredClusterIDs: []string{"first"}})
	require.Equal(t, live.expected, exportRows(t, target, "app"))
}
