package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/admin/adminapi"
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
			lostNodes := c.destroyMajority()
			stopClients()
			c.recoverRanges()
			for _, lost := range lostNodes {
				lost.ReplaceDisk(vfs.NewCrashableMem())
				c.startNode(lost)
			}
			c.waitUntilReplicated()
			c.checkRecoveredLedgers(ledgers, replicatedTime)
		}
		stopClients := ledgers.startClients()
		c.injectFaults(10 * time.Second)
		stopClients()
		c.checkConsistency()
		c.checkRestore(ledgers)
	})
}

func (c *cluster) destroyMajority() (lostNodes []*node) {
	nodes := slices.Clone(c.storageNodes)
	c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	lagging, lostNodes := nodes[0], nodes[1:3]
	// Every replica receives the commits so far.
	time.Sleep(2 * time.Second)
	c.logger.Info("isolating a survivor", "target", lagging.name)
	defer c.partitionNetwork(listMachines(lagging), listMachines(c.listNodes()...))()
	time.Sleep(drawDuration(c.random, 30*time.Second))
	for _, lost := range lostNodes {
		c.logger.Info("destroying a node", "target", lost.name)
		lost.KillProcess()
		lost.nodeID.Store(0)
	}
	return lostNodes
}

// recoverRanges repeats `baltradb range recover` until every range has a leader.
func (c *cluster) recoverRanges() {
	const failureDetectionTime = 15 * time.Second
	time.Sleep(failureDetectionTime)
	c.retryUntilSuccess("the recovery of every range", func(ctx context.Context) error {
		ranges, lastError := adminapi.Collect(c.client.Admin.ListRanges(ctx))
		for _, listed := range ranges {
			if listed.LeaderNodeID == 0 {
				_, err := c.client.Admin.RecoverRange(ctx, listed.RangeID, adminapi.RecoverRequest{AcceptDataLoss: true})
				c.logger.Info("requested a recovery", "range_id", listed.RangeID, "error", err)
				lastError = cmp.Or(err, fmt.Errorf("range %d has no leader", listed.RangeID))
			}
		}
		return lastError
	})
}

// checkRecoveredLedgers allows each database to lose the changes after replicatedTime, except its deletion.
func (c *cluster) checkRecoveredLedgers(ledgers *ledgerWorkload, replicatedTime time.Time) {
	for _, model := range ledgers.listLedgers() {
		observed := c.fetchContent(model.name)
		c.requireContent("recovered database "+model.name, observed, model.states[max(model.deletionIndex, model.findAcknowledgedIndex(replicatedTime)):])
		c.logger.Info("recovered a database", "database", model.name, "content", observed, "previous_content", model.getContent())
		clear(model.snapshots)
		// The backup must reach the recovered state as if a client had committed it.
		_ = model.applyChange(observed, func(context.Context) error { return nil })
	}
	c.historyStartTime = c.waitForBackup(time.Now())
}
