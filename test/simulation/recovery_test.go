package simulation

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
)

// TestRangeRecovery destroys two storage nodes while a third lags, once or twice. It runs `range recover`, continues the workload, and
// restores the resulting backup.
func TestRangeRecovery(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", chooseOne(s.random, 3, 3, 5), s.objectStore.formatURL("backup"))
		ledgers := newLedgerWorkload(c, 6)
		for range chooseOne(s.random, 1, 2) {
			stopClients := ledgers.startClients()
			time.Sleep(10 * time.Second)
			c.waitUntilReplicated()
			replicatedTime := time.Now()
			var checkOpenBlocks func()
			restorableTime := c.readRestorableTime(c.historyStartTime)
			isSplit := map[string]bool{}
			c.markSplitLedgers(ledgers, isSplit)
			lostNodes := c.destroyMajority(func() {
				stopClients()
				checkOpenBlocks = c.openReadOnlyBlocks(ledgers)
				restorableTime = c.readRestorableTime(restorableTime)
				c.markSplitLedgers(ledgers, isSplit)
			})
			reported := c.recoverRanges()
			// A range with a majority can split until the plan, whose steps keep the bounds.
			c.markSplitLedgers(ledgers, isSplit)
			checkOpenBlocks()
			for _, lost := range lostNodes {
				lost.ReplaceDisk(vfs.NewCrashableMem())
				c.startNode(lost)
			}
			c.waitUntilReplicated()
			c.deleteSuspendedLedgers(ledgers, reported, isSplit, restorableTime)
			c.checkRecoveredLedgers(ledgers, c.collectUnsavedEntries(reported), isSplit, replicatedTime, restorableTime)
		}
		stopClients := ledgers.startClients()
		c.injectFaults(10 * time.Second)
		stopClients()
		c.checkConsistency()
		c.checkRestore(ledgers)
	})
}

func (c *cluster) destroyMajority(beforeLoss func()) (lostNodes []*node) {
	nodes := slices.Clone(c.storageNodes)
	c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	lagging, lostNodes := nodes[0], nodes[1:3]
	// Every replica receives the commits so far.
	time.Sleep(2 * time.Second)
	c.logger.Info("isolating a survivor", "target", lagging.name)
	defer c.partitionNetwork(listMachines(lagging), listMachines(c.listNodes()...))()
	time.Sleep(drawDuration(c.random, 30*time.Second))
	beforeLoss()
	for _, lost := range lostNodes {
		c.logger.Info("destroying a node", "target", lost.name)
		lost.KillProcess()
		lost.nodeID.Store(0)
	}
	return lostNodes
}

// openReadOnlyBlocks reads each ledger in a transaction block. check requires a second read to fail or to return the same content.
func (c *cluster) openReadOnlyBlocks(ledgers *ledgerWorkload) (check func()) {
	var firstReads, blocks sync.WaitGroup
	resumed := make(chan struct{})
	for _, model := range ledgers.listLedgers() {
		firstReads.Go(func() {
			connection, err := c.client.Connect(context.Background(), model.name)
			if err != nil || connection.Execute("BEGIN READ ONLY") != nil {
				return
			}
			first, firstError := c.readContent(connection, model.name)
			blocks.Go(func() {
				defer connection.Close()
				<-resumed
				if second, err := c.readContent(connection, model.name); firstError == nil && err == nil && second != first {
					c.reportViolation("one transaction block in database %s has read %v and then %v", model.name, first, second)
				}
			})
		})
	}
	firstReads.Wait()
	return func() {
		close(resumed)
		blocks.Wait()
	}
}

// markSplitLedgers sets isSplit for each database for which the admin API lists several ranges.
func (c *cluster) markSplitLedgers(ledgers *ledgerWorkload, isSplit map[string]bool) {
	for _, model := range ledgers.listLedgers() {
		// A failure sets nothing, and so accepts nothing.
		_ = callWithTimeout(func(ctx context.Context) error {
			ranges, err := c.client.Admin.ListDatabaseRanges(ctx, model.name)
			isSplit[model.name] = isSplit[model.name] || len(ranges) > 1
			return err
		})
	}
}

// recoverRanges repeats `baltradb range recover` until every range has a leader, and returns the databases of the reports.
func (c *cluster) recoverRanges() (reported []adminapi.RecoveredDatabase) {
	var reportedVersion uint64
	if earlier, err := c.client.Admin.GetRecovery(context.Background()); err == nil {
		reportedVersion = earlier.Version
	}
	const failureDetectionTime = 15 * time.Second
	time.Sleep(failureDetectionTime)
	c.retryUntilSuccess("the recovery of every range", func(ctx context.Context) error {
		ranges, lastError := adminapi.Collect(c.client.Admin.ListRanges(ctx))
		for _, listed := range ranges {
			if listed.LeaderNodeID == 0 {
				_, err := c.client.Admin.StartRecovery(ctx, adminapi.RecoverRequest{AcceptDataLoss: true, RangeIDs: []uint64{listed.RangeID}})
				c.logger.Info("requested a recovery", "range_id", listed.RangeID, "error", err)
				lastError = cmp.Or(err, fmt.Errorf("range %d has no leader", listed.RangeID))
			}
		}
		if status, err := c.client.Admin.GetRecovery(ctx); err == nil && !status.Finished {
			return fmt.Errorf("the plan has not finished: %s", status.LastError)
		} else if err == nil && status.Version > reportedVersion {
			c.logger.Info("a recovery has finished", "databases", fmt.Sprintf("%+v", status.Databases), "defects", status.BackupDefects)
			reported, reportedVersion = append(reported, status.Databases...), status.Version
		}
		return lastError
	})
	return reported
}

// readRestorableTime returns restorable_through, or its earlier value while it is unknown.
func (c *cluster) readRestorableTime(earlier time.Time) time.Time {
	status, err := c.client.Admin.GetBackupStatus(context.Background())
	if err != nil || status.RestorableThrough == nil {
		return earlier
	}
	return *status.RestorableThrough
}

// deleteSuspendedLedgers accepts a suspension only for a database of several ranges without an upload: it was created after
// restorableTime, and no request on it has waited for the backup store. Its rows may hold parts of transactions, so it is deleted.
func (c *cluster) deleteSuspendedLedgers(ledgers *ledgerWorkload, reported []adminapi.RecoveredDatabase, isSplit map[string]bool, restorableTime time.Time) {
	for _, model := range ledgers.listLedgers() {
		index := slices.IndexFunc(reported, func(database adminapi.RecoveredDatabase) bool {
			return database.Name == model.name && database.Outcome == "suspended"
		})
		if index < 0 {
			continue
		} else if !isSplit[model.name] {
			c.reportViolation("the recovery has suspended database %s, which had one range: %s", model.name, reported[index].Reason)
		} else if savedIndex := max(model.uploadedIndex, model.findAcknowledgedIndex(restorableTime)); model.states[savedIndex].content != noDatabase {
			c.reportViolation("the recovery has suspended database %s, which had an upload: %s", model.name, reported[index].Reason)
		}
		c.requireNoError(c.deleteLedger(model), "delete the suspended database "+model.name)
	}
}

// collectUnsavedEntries returns the tokens in the table entries of each NAME-unsaved-* database, by NAME. It deletes those databases, since
// they may hold parts of transactions.
func (c *cluster) collectUnsavedEntries(reported []adminapi.RecoveredDatabase) map[string]content {
	entries := map[string]content{}
	for _, database := range reported {
		if database.CopyName == "" {
			continue
		}
		c.retryUntilSuccess("a read of database "+database.CopyName, func(ctx context.Context) error {
			settings := adminapi.DatabaseSettings{Password: new(c.client.Admin.DerivePassword(database.CopyName)), Suspended: new(false)}
			if _, err := c.client.Admin.UpdateDatabase(ctx, database.CopyName, settings); err != nil {
				return err
			}
			connection, err := c.client.Connect(ctx, database.CopyName)
			if err != nil {
				return err
			}
			defer connection.Close()
			rows, err := connection.Query("SELECT string_agg(token::text, ' ' ORDER BY position) FROM entries")
			if err == nil {
				entries[database.Name] = content(rows[0][0])
			} else if client.GetSQLState(err) == sqlstate.UndefinedTable {
				return nil
			}
			return err
		})
		c.retryUntilSuccess("the deletion of database "+database.CopyName, func(ctx context.Context) error { return c.client.DeleteDatabase(ctx, database.CopyName) })
	}
	return entries
}

// checkRecoveredLedgers allows each database to lose the changes after replicatedTime, except its deletion. It may return to its backup
// of restorableTime or later only if it had several ranges, and its unsaved copy has the tokens of replicatedTime.
func (c *cluster) checkRecoveredLedgers(ledgers *ledgerWorkload, unsavedEntries map[string]content, isSplit map[string]bool, replicatedTime, restorableTime time.Time) {
	for _, model := range ledgers.listLedgers() {
		observed := c.fetchContent(model.name)
		firstIndex := max(model.deletionIndex, model.findAcknowledgedIndex(replicatedTime))
		if isSplit[model.name] && strings.HasPrefix(string(unsavedEntries[model.name]), string(model.states[firstIndex].content)) {
			firstIndex = min(firstIndex, max(model.uploadedIndex, model.findAcknowledgedIndex(restorableTime)))
		}
		c.requireContent("recovered database "+model.name, observed, model.states[firstIndex:])
		c.logger.Info("recovered a database", "database", model.name, "content", observed, "previous_content", model.getContent())
		// A recovery may lose a snapshot, but one that is still listed must be intact.
		listed, err := c.client.Admin.ListSnapshots(context.Background(), model.name)
		if observed != noDatabase {
			c.requireNoError(err, "list the snapshots of database "+model.name)
		}
		maps.DeleteFunc(model.snapshots, func(id string, _ content) bool {
			return !slices.ContainsFunc(listed.Snapshots, func(snapshot adminapi.Snapshot) bool { return snapshot.ID == id })
		})
		// The backup must reach the recovered state as if a client had committed it.
		_ = model.applyChange(observed, func(context.Context) error { return nil })
	}
	c.historyStartTime = c.waitForBackup(time.Now())
}
