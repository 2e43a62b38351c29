//go:build clients

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup/s3test"
	"github.com/baltra/baltradb/test/harness"
)

func TestBackupInS3(t *testing.T) {
	const digestQuery = "SELECT md5(string_agg(id || md5(body), ',' ORDER BY id)) FROM notes"
	ctx, server := harness.NewContext(t), s3test.StartServer(t, fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)))
	options := harness.Options{BackupURL: server.BucketURL}
	lost := harness.StartCluster(t, options)
	database, deleted := lost.CreateDatabase(t, "app", harness.LargeBudget), lost.CreateDatabase(t, "deleted", nil)
	connection := database.Connect(t, 0)
	// The rows compress to more than one part of a multipart upload.
	harness.Execute(t, connection, `CREATE TABLE notes (id serial PRIMARY KEY, body text);
		INSERT INTO notes (body) SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1200000) n GROUP BY n / 1000`)
	loadedAt, loadedDigest := time.Now(), harness.QueryValue[string](t, connection, digestQuery)
	snapshot, err := lost.Admin.CreateSnapshot(ctx, "app", "loaded")
	require.NoError(t, err)
	lost.WaitUntilBackedUp(t, loadedAt)

	server.KillProcess()
	harness.Execute(t, connection, "DELETE FROM notes WHERE id % 2 = 0")
	err = lost.Admin.DeleteDatabase(ctx, deleted.Name)
	require.True(t, adminapi.HasStatus(err, http.StatusServiceUnavailable), err)
	changedAt, changedDigest := time.Now(), harness.QueryValue[string](t, connection, digestQuery)
	_, err = lost.Admin.RestoreDatabase(ctx, "app", adminapi.RestorePoint{Timestamp: &loadedAt})
	require.True(t, adminapi.HasStatus(err, http.StatusServiceUnavailable), err)
	harness.WaitUntil(t, "a node counts a failed upload", func() bool {
		return strings.Count(fetchMetrics(t, lost.StorageNodes...), `backup_failures_total{step="upload"} 0`) < len(lost.StorageNodes)
	})

	server.StartProcess(t)
	err = lost.Admin.DeleteDatabase(ctx, deleted.Name)
	require.True(t, adminapi.HasStatus(err, http.StatusNotFound), err)
	lost.WaitUntilBackedUp(t, changedAt)
	require.Equal(t, loadedDigest, harness.QueryValue[string](t, lost.CloneAtTime(t, "clone", "app", loadedAt).Connect(t, 1), digestQuery))
	lost.Kill()
	for _, node := range lost.ListNodes() {
		require.NotContains(t, node.ReadLogTail(1000), "SDK ")
	}

	restored := harness.StartCluster(t, options)
	restoreDatabase := func(name string) error {
		_, err := harness.RunCommand(t, "backup", "restore", "--backup-url", server.BucketURL, "--join", restored.StorageNodes[0].Address, "--database", name)
		return err
	}
	require.ErrorContains(t, restoreDatabase(deleted.Name), "a deleted one cannot be restored")
	require.NoError(t, restoreDatabase("app"))
	require.ErrorContains(t, restoreDatabase("app"), `database "app" exists`)
	connection = database.MoveTo(restored).Connect(t, 0)
	require.Equal(t, changedDigest, harness.QueryValue[string](t, connection, digestQuery))
	require.Greater(t, harness.QueryValue[int](t, connection, "INSERT INTO notes (body) VALUES ('') RETURNING id"), 1201)
	_, err = restored.Admin.RestoreDatabase(harness.NewContext(t), "app", adminapi.RestorePoint{SnapshotID: &snapshot.ID})
	require.NoError(t, err)
	require.Equal(t, loadedDigest, harness.QueryValue[string](t, database.MoveTo(restored).Connect(t, 0), digestQuery))
}
