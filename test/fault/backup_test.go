package fault

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/test/harness"
)

// TestDestroyedFleetIsRestored destroys a cluster under load, soon after a failover and right after a deletion.
func TestDestroyedFleetIsRestored(t *testing.T) {
	idleCount, writerCount, pause, processors := 300, 4, 5*time.Millisecond, "--cpus=2"
	if *isFullSize {
		idleCount, writerCount, pause, processors = 100_000, 64, 0, "--cpus=4"
	}
	options := harness.Options{BackupURL: t.TempDir(), QueryFlags: []string{processors}, StorageFlags: []string{processors}}
	if !*isFullSize {
		options.StorageFlags = append(options.StorageFlags, "--max-range-bytes=128KiB")
	}
	lost := harness.StartCluster(t, options)
	idle, deleted := createFleet(t, lost, idleCount), lost.CreateDatabase(t, "deleted", nil)
	ledgers := append(startLedgers(t, lost), startLedger(t, lost, "viral", writerCount, pause))
	leader := lost.FindLeader(t, "viral")
	leader.Kill()
	ledgers.apply(t, (*ledger).waitForProgress)
	lost.Restart(t, leader)

	// A clone of the present waits for the backup, which must then hold everything that was acknowledged before.
	flushedAt := time.Now()
	for _, l := range ledgers {
		lost.CloneAtTime(t, l.database.Name+"_clone", l.database.Name, flushedAt)
	}
	lost.WaitUntilBackedUp(t, time.Now())
	if *isFullSize {
		// Close to the worst moment, which is just before the next upload.
		time.Sleep(backup.DefaultInterval * 7 / 8)
	}
	require.NoError(t, lost.Admin.DeleteDatabase(harness.NewContext(t), deleted.Name))
	lost.Kill()
	destroyedAt := time.Now()
	for _, l := range ledgers {
		l.stop()
	}
	for _, node := range lost.StorageNodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	objectCount, size := measureDirectory(t, options.BackupURL)

	restored, startedAt := harness.StartCluster(t, options), time.Now()
	output, err := restored.RunCommand(t, "backup", "restore", "--json", "--backup-url", options.BackupURL)
	require.NoError(t, err)
	var report backup.RestoreReport
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	t.Logf("restored %d databases from %d objects of %d bytes in %v", report.RestoredCount, objectCount, size, time.Since(startedAt).Round(time.Millisecond))
	require.Equal(t, idleCount+2*len(ledgers), report.RestoredCount)
	require.EqualValues(t, report.RestoredCount, getStatus(t, restored).DatabaseCount)

	for index := range idle {
		idle[index] = idle[index].MoveTo(restored)
	}
	idle.verify(t, restored)
	for _, l := range ledgers {
		l.verifyRestored(t, restored, flushedAt, destroyedAt)
	}
}

// createFleet is createIdleTenants with concurrent requests.
func createFleet(t *testing.T, cluster *harness.Cluster, count int) idleTenants {
	tenants := make(idleTenants, count)
	var group errgroup.Group
	group.SetLimit(32)
	for index := range tenants {
		group.Go(func() error {
			created, err := cluster.Admin.CreateDatabase(t.Context(), fmt.Sprint("idle", index), adminapi.DatabaseSettings{})
			tenants[index] = harness.Database{CreatedDatabase: created}.MoveTo(cluster)
			return err
		})
	}
	require.NoError(t, group.Wait())
	tenants.createSchemas(t)
	return tenants
}

func measureDirectory(t *testing.T, directory string) (fileCount int, size int64) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(_ string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		info, err := file.Info()
		if err == nil {
			fileCount, size = fileCount+1, size+info.Size()
		}
		return err
	}))
	return fileCount, size
}

// verifyRestored requires whole transactions that form a prefix of the history, with everything before flushedAt.
func (l *ledger) verifyRestored(t *testing.T, restored *harness.Cluster, flushedAt, destroyedAt time.Time) {
	l.database = l.database.MoveTo(restored)
	stored, firstLossTime, lostCount := l.listStoredEntries(t), destroyedAt, 0
	for _, id := range l.acknowledged {
		if _, isStored := slices.BinarySearch(stored, id); !isStored {
			lostCount++
			if l.timings[id].endedAt.Before(firstLossTime) {
				firstLossTime = l.timings[id].endedAt
			}
		}
	}
	t.Logf("%s: lost %d of %d acknowledged writes, all from the last %v",
		l.database.Name, lostCount, len(l.acknowledged), destroyedAt.Sub(firstLossTime).Round(time.Millisecond))
	require.False(t, firstLossTime.Before(flushedAt))
	for _, id := range stored {
		require.False(t, l.timings[id].startedAt.After(firstLossTime), "entry %d is stored, but started after the acknowledgement of a lost one", id)
		require.NotContains(t, l.rejected, id)
	}
}
