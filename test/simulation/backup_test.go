package simulation

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kvclient"
)

// TestClusterRestore runs ledgers under faults, destroys the cluster, and restores it.
func TestClusterRestore(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", chooseOne(s.random, 3, 4, 5), s.objectStore.formatURL("backup"))
		ledgers := newLedgerWorkload(c, 6)
		stopClients := ledgers.startClients()
		c.injectFaults(time.Minute)
		stopClients()
		c.checkConsistency()
		c.checkRestore(ledgers)
	})
}

// TestBackupRetention lasts longer than the restore window, so that the collectors archive and delete objects before the restore.
func TestBackupRetention(t *testing.T) {
	if _, isChild := os.LookupEnv(seedVariable); !isChild && !*runsLongTests {
		t.Skip("needs -long")
	}
	runSeeds(t, func(s *simulation) {
		const roundCount = 6
		c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
		ledgers := newLedgerWorkload(c, 4)
		for range roundCount {
			stopClients := ledgers.startClients()
			c.injectFaults(20 * time.Second)
			stopClients()
			time.Sleep(2 * backup.MinWindow / roundCount)
		}
		c.checkConsistency()
		c.checkRestore(ledgers)
	})
}

// TestDamagedBackup deletes or corrupts some consecutive objects after the loss of the cluster. The restore must be right, or name what it lacks.
// Only a database that uses a damaged object may fail or lose a snapshot.
func TestDamagedBackup(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
		ledgers := newLedgerWorkload(c, 6)
		stopClients := ledgers.startClients()
		time.Sleep(20 * time.Second)
		stopClients()
		// The damage can then hit the last upload of a database, which no later extent refers to.
		for _, owner := range ledgers.clients[:3] {
			owner.addLedger()
		}
		c.waitForBackup(time.Now())
		keys := slices.DeleteFunc(s.listObjectKeys("backup"), func(key string) bool { return !strings.Contains(key, "/recent/") })
		slices.SortFunc(keys, func(left, right string) int { return strings.Compare(path.Base(left), path.Base(right)) })
		endIndex := chooseOne(s.random, len(keys), 1+s.random.IntN(len(keys)))
		keys = keys[max(0, endIndex-chooseOne(s.random, 1, 3, 20)):endIndex]
		restorableTime := c.destroyUnderLoad(ledgers)
		for _, key := range keys {
			s.damageObject("backup", key)
		}

		target := s.startCluster("target", 3, c.backupURL)
		report := target.restoreBackup(c.identity.ClusterID)
		maps.DeleteFunc(report.Failures, isAwaitingFirstUpload)
		if len(report.CorruptObjects)+len(report.ManifestGaps) > 0 {
			s.reportViolation("the restore of a backup with an intact manifest has returned %+v", report)
		}
		verification, err := target.openBackupStore(target.clientProcess).SelectCluster(c.identity.ClusterID).VerifyBackup(context.Background(), 0, 1)
		s.requireNoError(err, "verify the damaged backup")
		for _, model := range ledgers.listLedgers() {
			_, usesDamagedObject := verification.LostHistory[model.name]
			if failure, hasFailed := report.Failures[model.name]; hasFailed {
				if !usesDamagedObject || !slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(failure, key) }) {
					s.reportViolation("the restore of database %s has failed with %q, expected an object of it among %v; the verification has returned %+v", model.name, failure, keys, verification)
				}
				s.requireContent("failed database "+model.name, target.fetchContent(model.name), []state{{content: noDatabase, startTime: s.startTime}})
				continue
			}
			if usesDamagedObject {
				maps.DeleteFunc(model.snapshots, func(id string, _ content) bool { return slices.Contains(report.LostSnapshots[model.name], id) })
			}
			target.checkRestoredLedger(model, restorableTime)
		}
	})
}

// checkRestore destroys the cluster, verifies its backup, and restores that into a new cluster.
func (c *cluster) checkRestore(ledgers *ledgerWorkload) {
	restorableTime := c.destroyUnderLoad(ledgers)
	verification, err := c.openBackupStore(c.clientProcess).SelectCluster(c.identity.ClusterID).VerifyBackup(context.Background(), 0, 1)
	maps.DeleteFunc(verification.Failures, isAwaitingFirstUpload)
	if err != nil || verification.CountDefects() > 0 {
		c.reportViolation("the verification of an intact backup has returned %+v and the error %v", verification, err)
	}
	target := c.startCluster("target", 3, c.backupURL)
	// A deletion can reach the new cluster before its database.
	deleted := chooseOne(c.random, ledgers.listLedgers()...)
	c.requireNoError(target.deleteLedger(deleted), "delete a database before its restore")
	report := target.restoreBackup(c.identity.ClusterID)
	maps.DeleteFunc(report.Failures, isAwaitingFirstUpload)
	if len(report.Failures)+len(report.CorruptObjects)+len(report.ManifestGaps) > 0 {
		c.reportViolation("the restore of an intact backup has returned %+v", report)
	}
	for _, model := range ledgers.listLedgers() {
		target.checkRestoredLedger(model, restorableTime)
	}
	target.checkUnsavedCopies()
	target.checkConsistency()
}

// isAwaitingFirstUpload matches the failure of a database that only the manifest has. checkRestoredLedger accepts its absence only if
// it was created after restorable_through.
func isAwaitingFirstUpload(_, failure string) bool {
	return strings.HasSuffix(failure, "has not uploaded it")
}

// destroyUnderLoad kills every node, possibly during a fault of the object store. It returns an earlier value of restorable_through.
func (c *cluster) destroyUnderLoad(ledgers *ledgerWorkload) (restorableTime time.Time) {
	c.retryUntilSuccess("the change of the backup store", func(ctx context.Context) error {
		store, err := c.client.Admin.GetBackupStore(ctx)
		if err != nil || store.NextURL != "" {
			return cmp.Or(err, fmt.Errorf("the setting is %+v", store))
		}
		c.backupURL = store.URL
		return nil
	})
	ledgers.checkLedgers(c)
	defer ledgers.startClients()()
	restorableTime = c.waitForBackup(time.Now())
	c.objectStore.setFaults(chooseOne(c.random, objectStoreFaults{}, objectStoreFaults{maxDelay: 5 * time.Second}, objectStoreFaults{errorRate: 1}))
	defer c.objectStore.setFaults(objectStoreFaults{})
	time.Sleep(drawDuration(c.random, 10*time.Second))
	// An acknowledgment that precedes its upload shows only if the cluster is lost right after it.
	select {
	case <-ledgers.adminSuccesses:
	case <-time.After(10 * time.Second):
	}
	c.logger.Info("destroying the cluster", "restorable_through", restorableTime)
	for _, destroyed := range c.listNodes() {
		destroyed.KillProcess()
	}
	return restorableTime
}

// checkRestoredLedger requires a state no earlier than restorableTime and than the last acknowledged deletion, snapshot or restore.
func (c *cluster) checkRestoredLedger(model *ledger, restorableTime time.Time) {
	firstIndex := max(model.uploadedIndex, model.findAcknowledgedIndex(restorableTime))
	c.requireContent("restored database "+model.name, c.fetchContent(model.name), model.states[firstIndex:])
	c.checkSnapshots(model)
}

// waitForBackup returns the first value of restorable_through that is after minTime.
func (c *cluster) waitForBackup(minTime time.Time) (restorableTime time.Time) {
	c.retryUntilSuccess("the wait for restorable_through", func(ctx context.Context) error {
		status, err := c.client.Admin.GetBackupStatus(ctx)
		if err != nil || status.RestorableThrough == nil || !status.RestorableThrough.After(minTime) {
			return cmp.Or(err, fmt.Errorf("the status is %+v", status))
		}
		restorableTime = *status.RestorableThrough
		return nil
	})
	return restorableTime
}

// restoreBackup corresponds to `baltradb backup restore`.
func (c *cluster) restoreBackup(sourceClusterID string) (report backup.RestoreReport) {
	c.waitForBackup(c.startTime)
	c.requireNoError(callWithTimeout(func(ctx context.Context) error {
		connection, err := control.Connect(ctx, c.makeControlConfig(c.clientProcess, c.logger))
		if err != nil {
			return err
		}
		defer connection.Close()
		store := c.openBackupStore(c.clientProcess)
		restore := backup.ClusterRestore{Source: store.SelectCluster(sourceClusterID), TargetClusterID: c.identity.ClusterID, Target: backup.Config{
			Store: store.SelectCluster(c.identity.ClusterID), Client: kvclient.New(kvclient.Config{Sender: connection.GetSender(), HashKey: c.identity.HashKey}),
		}}
		report, err = restore.Run(ctx)
		c.logger.Info("restored the backup", "report", fmt.Sprintf("%+v", report))
		return err
	}), "restore the backup")
	// The client derives each password from the admin token, which differs between clusters.
	for database, err := range c.client.Admin.ListDatabases(context.Background()) {
		c.requireNoError(err, "list the restored databases")
		_, err = c.client.Admin.UpdateDatabase(context.Background(), database.Name, adminapi.DatabaseSettings{Password: new(c.client.Admin.DerivePassword(database.Name))})
		c.requireNoError(err, "set the password of database "+database.Name)
	}
	return report
}
