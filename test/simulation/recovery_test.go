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
	"github.com/baltra/baltradb/internal/control"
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
			reported, splitNames := c.recoverRanges()
			// A range with a majority can split until the plan, whose steps keep the bounds.
			c.markSplitLedgers(ledgers, isSplit)
			// A database that has merged before the loss gets no exception, unless a survivor has missed that merge.
			maps.DeleteFunc(isSplit, func(name string, _ bool) bool { return !slices.Contains(splitNames, name) })
			checkOpenBlocks()
			for _, lost := range lostNodes {
				lost.ReplaceDisk(vfs.NewCrashableMem())
				c.startNode(lost)
			}
			c.waitUntilReplicated()
			entries := c.checkSurvivingRows(ledgers, reported, isSplit)
			c.deleteSuspendedLedgers(ledgers, reported, entries, isSplit, replicatedTime, restorableTime)
			c.checkRecoveredLedgers(ledgers, entries, isSplit, replicatedTime, restorableTime)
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

// recoverRanges repeats `baltradb range recover` until every range has a leader, and returns the databases of the reports,
// and those that the plans have recovered in several parts.
func (c *cluster) recoverRanges() (reported []adminapi.RecoveredDatabase, splitNames []string) {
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
			names, err := c.listSplitDatabases(ctx)
			if err != nil {
				return err
			}
			splitNames = append(splitNames, names...)
			c.logger.Info("a recovery has finished", "split_databases", names, "databases", fmt.Sprintf("%+v", status.Databases), "defects", status.BackupDefects)
			reported, reportedVersion = append(reported, status.Databases...), status.Version
		}
		return lastError
	})
	return reported, splitNames
}

// readRestorableTime returns restorable_through, or its earlier value while it is unknown.
func (c *cluster) readRestorableTime(earlier time.Time) time.Time {
	status, err := c.client.Admin.GetBackupStatus(context.Background())
	if err != nil || status.RestorableThrough == nil {
		return earlier
	}
	return *status.RestorableThrough
}

// listSplitDatabases returns the databases that the last plan recovers in several parts.
func (c *cluster) listSplitDatabases(ctx context.Context) ([]string, error) {
	connection, err := control.Connect(ctx, c.makeControlConfig(c.clientProcess, c.logger))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	status, err := connection.GetRecovery(ctx)
	if err != nil {
		return nil, err
	}
	return status.Plan.ListSplitDatabases(), nil
}

// checkSurvivingRows reads the suspended databases and the unsaved copies, and returns their entries by the name of the recovered database.
// Only those of a split database may hold parts of transactions, and none may hold a token that its ledger has not written.
func (c *cluster) checkSurvivingRows(ledgers *ledgerWorkload, reported []adminapi.RecoveredDatabase, isSplit map[string]bool) map[string]content {
	entries := map[string]content{}
	for _, database := range reported {
		if database.CopyName == "" && database.Outcome != "suspended" {
			continue
		}
		name := cmp.Or(database.CopyName, database.Name)
		entries[database.Name] = c.fetchEntries(name)
		c.hasPartialTransactions[name] = isSplit[database.Name] || c.hasPartialTransactions[database.Name]
		if database.CopyName != "" {
			c.unsavedCopies[name] = entries[database.Name]
		}
		for _, model := range ledgers.listLedgers() {
			if model.name == database.Name && isSplit[model.name] {
				c.requireWrittenTokens(name, entries[model.name], model)
			} else if model.name == database.Name {
				c.requireContent("database "+name, c.fetchContent(name), model.states)
			}
		}
	}
	if len(entries) > 0 {
		c.checkConsistency()
	}
	return entries
}

func (c *cluster) requireWrittenTokens(name string, entries content, model *ledger) {
	for token := range strings.FieldsSeq(string(entries)) {
		if !slices.ContainsFunc(model.states, func(written state) bool { return slices.Contains(strings.Fields(string(written.content)), token) }) {
			c.reportViolation("database %s has the token %s, which ledger %s has not written", name, token, model.name)
		}
	}
}

// fetchEntries ends the suspension of a database, and returns the tokens in its table entries.
func (c *cluster) fetchEntries(name string) (entries content) {
	c.retryUntilSuccess("a read of database "+name, func(ctx context.Context) error {
		settings := adminapi.DatabaseSettings{Password: new(c.client.Admin.DerivePassword(name)), Suspended: new(false)}
		if _, err := c.client.Admin.UpdateDatabase(ctx, name, settings); err != nil {
			return err
		}
		connection, err := c.client.Connect(ctx, name)
		if err != nil {
			return err
		}
		defer connection.Close()
		rows, err := connection.Query("SELECT coalesce(string_agg(token::text, ' ' ORDER BY position), '') FROM entries")
		if err == nil {
			entries = content(rows[0][0])
		} else if client.GetSQLState(err) == sqlstate.UndefinedTable {
			return nil
		}
		return err
	})
	return entries
}

// checkUnsavedCopies requires that later recoveries, faults and restores have not changed the copies.
func (c *cluster) checkUnsavedCopies() {
	for name, expected := range c.unsavedCopies {
		c.requireContent("database "+name, c.fetchEntries(name), []state{{content: expected, startTime: c.startTime}})
	}
}

// deleteSuspendedLedgers accepts a suspension only for a database of several ranges without an upload: it was created after
// restorableTime, and no request on it has waited for the backup store. It must have the tokens of replicatedTime. No client can continue
// with parts of transactions, so it is then deleted.
func (c *cluster) deleteSuspendedLedgers(ledgers *ledgerWorkload, reported []adminapi.RecoveredDatabase, entries map[string]content, isSplit map[string]bool,
	replicatedTime, restorableTime time.Time,
) {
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
		replicated := model.states[max(model.deletionIndex, model.findAcknowledgedIndex(replicatedTime))].content
		if replicated != noDatabase && replicated != noTables && !strings.HasPrefix(string(entries[model.name]), string(replicated)) {
			c.reportViolation("the suspended database %s has %v, expected at least %v", model.name, entries[model.name], replicated)
		}
		c.requireNoError(c.deleteLedger(model), "delete the suspended database "+model.name)
		delete(c.hasPartialTransactions, model.name)
		delete(entries, model.name)
	}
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
