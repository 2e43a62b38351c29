package simulation

import (
	"cmp"
	"context"
	"fmt"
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

// checkRestore destroys every node under load, and restores the backup into a new cluster. Each database must return to one of its
// states, no earlier than restorable_through and than its last acknowledged deletion, snapshot or restore.
func (c *cluster) checkRestore(ledgers *ledgerWorkload) {
	ledgers.checkLedgers(c)
	stopClients := ledgers.startClients()
	restorableTime := c.waitForBackup(time.Now())
	time.Sleep(drawDuration(c.random, 5*time.Second))
	c.logger.Info("destroying the cluster", "restorable_through", restorableTime)
	for _, destroyed := range c.listNodes() {
		destroyed.KillProcess()
	}
	stopClients()

	target := c.startCluster("target", 3, c.backupURL)
	target.restoreBackup(c.identity.ClusterID)
	for _, model := range ledgers.listLedgers() {
		firstIndex := max(model.uploadedIndex, model.findAcknowledgedIndex(restorableTime))
		c.requireContent("restored database "+model.name, target.fetchContent(model.name), model.states[firstIndex:])
		target.checkSnapshots(model)
	}
	target.checkConsistency()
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
func (c *cluster) restoreBackup(sourceClusterID string) {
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
		report, err := restore.Run(ctx)
		c.logger.Info("restored the backup", "report", fmt.Sprintf("%+v", report))
		return err
	}), "restore the backup")
	// The client derives each password from the admin token, which differs between clusters.
	for database, err := range c.client.Admin.ListDatabases(context.Background()) {
		c.requireNoError(err, "list the restored databases")
		_, err = c.client.Admin.UpdateDatabase(context.Background(), database.Name, adminapi.DatabaseSettings{Password: new(c.client.Admin.DerivePassword(database.Name))})
		c.requireNoError(err, "set the password of database "+database.Name)
	}
}
