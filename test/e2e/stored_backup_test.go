package e2e

import (
	"archive/zip"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/test/harness"
)

// firstBackupArchiveVersion is the first cluster version whose backup has an archive.
const firstBackupArchiveVersion = 6

const (
	orderSummaryQuery = "SELECT concat_ws(' ', count(*), count(*) FILTER (WHERE status = 'paid')) FROM orders"
	// The results of orderSummaryQuery at the snapshot, in the backup, and on the node, whose last commit was not awaited in the backup.
	summaryAtSnapshot, summaryInBackup, summaryOnNode = "100 0", "90 10", "80 10"
)

// TestStoredBackups opens a storage node together with its backup, and restores that backup alone, for every cluster version.
func TestStoredBackups(t *testing.T) {
	getPath := func(version int) string {
		return filepath.Join(archiveDirectory, fmt.Sprintf("backup-%d.zip", version))
	}
	if *writesArchive {
		writeBackupArchive(t, getPath(int(clusterconfig.LatestVersion)))
	}
	for version := firstBackupArchiveVersion; version <= int(clusterconfig.LatestVersion); version++ {
		archive, err := zip.OpenReader(getPath(version))
		require.NoError(t, err)
		defer archive.Close()
		t.Run(fmt.Sprint("restore/version=", version), func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, archive))
			checkStoredBackup(t, restoreCluster(t, filepath.Join(directory, "backup")), summaryInBackup, summaryOnNode)
		})
		t.Run(fmt.Sprint("upgrade/version=", version), func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1, InitialFiles: archive})
			harness.WaitUntil(t, "the upgrade is finalized", func() bool {
				_, err := cluster.Admin.FinalizeUpgrade(harness.NewContext(t))
				return err == nil
			})
			checkStoredBackup(t, cluster, summaryOnNode)
			// The backup continues in the latest format.
			harness.Execute(t, connectToURI(t, makeStoredDatabaseURI(cluster)), "DELETE FROM orders WHERE id > 70")
			cluster.CloneAtTime(t, "flushed", storedDatabaseName, time.Now())
			cluster.Kill()
			checkStoredBackup(t, restoreCluster(t, filepath.Join(cluster.DataDirectory, "backup")), "70 10")
		})
	}
}

func makeStoredDatabaseURI(cluster *harness.Cluster) string {
	return adminapi.MakeConnectionURI(cluster.QueryNodes[0].Address, storedDatabaseName, storedDatabasePassword)
}

func writeBackupArchive(t *testing.T, path string) {
	cluster, ctx := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1}), harness.NewContext(t)
	_, err := cluster.Admin.CreateDatabase(ctx, storedDatabaseName, adminapi.DatabaseSettings{Password: new(storedDatabasePassword)})
	require.NoError(t, err)
	script, err := os.ReadFile("testdata/stored.sql")
	require.NoError(t, err)
	connection := connectToURI(t, makeStoredDatabaseURI(cluster))
	harness.Execute(t, connection, string(script))
	harness.Execute(t, cluster.CreateDatabase(t, "deleted", nil).Connect(t, 0), "CREATE TABLE item AS SELECT 1 AS id")
	_, err = cluster.Admin.CreateSnapshot(ctx, storedDatabaseName, "stored")
	require.NoError(t, err)
	harness.Execute(t, connection, "UPDATE orders SET status = 'paid' WHERE id <= 10; DELETE FROM orders WHERE id > 90")
	cluster.WaitUntilBackedUp(t, time.Now())
	require.NoError(t, cluster.Admin.DeleteDatabase(ctx, "deleted"))
	harness.Execute(t, connection, "DELETE FROM orders WHERE id > 80")
	cluster.Kill()
	archiveDirectories(t, path, cluster.StorageNodes[0].DataDirectory, filepath.Join(cluster.DataDirectory, "backup"))
}

func restoreCluster(t *testing.T, backupURL string) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1, BackupURL: backupURL})
	_, err := cluster.RunCommand(t, "backup", "restore", "--backup-url", backupURL)
	require.NoError(t, err)
	return cluster
}

// checkStoredBackup requires one of expectedSummaries, the snapshot's rows, and the absence of the deleted database.
func checkStoredBackup(t *testing.T, cluster *harness.Cluster, expectedSummaries ...string) {
	ctx := harness.NewContext(t)
	require.Contains(t, expectedSummaries, harness.QueryValue[string](t, connectToURI(t, makeStoredDatabaseURI(cluster)), orderSummaryQuery))
	_, err := cluster.Admin.GetDatabase(ctx, "deleted")
	require.True(t, adminapi.HasStatus(err, http.StatusNotFound), "the deleted database gives %v", err)

	list, err := cluster.Admin.ListSnapshots(ctx, storedDatabaseName)
	require.NoError(t, err)
	require.Len(t, list.Snapshots, 1)
	source := &adminapi.Source{Database: storedDatabaseName, RestorePoint: adminapi.RestorePoint{SnapshotID: &list.Snapshots[0].ID}}
	clone, err := cluster.Admin.CloneDatabase(ctx, "clone", adminapi.DatabaseSettings{}, source)
	require.NoError(t, err)
	require.Equal(t, summaryAtSnapshot, harness.QueryValue[string](t, connectToURI(t, clone.ConnectionURI), orderSummaryQuery))
	require.NoError(t, cluster.Admin.DeleteDatabase(ctx, "clone"))
}
