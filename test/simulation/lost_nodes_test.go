package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/workload/client"
)

const shopName = "shop"

func (s *simulation) startShopCluster() *cluster {
	c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
	c.createDatabaseWithSchema(shopName, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (0)")
	c.waitForBackup(time.Now())
	c.waitUntilReplicated()
	return c
}

// insertItem returns once the backup has the row.
func (c *cluster) insertItem(id int) {
	c.retryUntilSuccess("an insertion", func(ctx context.Context) error {
		return client.RunScript(ctx, c.client, shopName, fmt.Sprintf("INSERT INTO item VALUES (%d) ON CONFLICT DO NOTHING", id))
	})
	c.waitForBackup(time.Now())
}

// checkItemCount reports a wrong count, and returns the error of a failed query.
func (c *cluster) checkItemCount(ctx context.Context, queryNodeIndex, expected int) error {
	connection, err := c.client.ConnectToNode(ctx, queryNodeIndex, shopName)
	if err != nil {
		return err
	}
	defer connection.Close()
	rows, err := connection.Query("SELECT count(*) FROM item")
	if err == nil && rows[0][0] != fmt.Sprint(expected) {
		c.reportViolation("query node %d has counted %s rows, expected %d", queryNodeIndex, rows[0][0], expected)
	}
	return err
}

func (c *cluster) requireItemCount(expected int) {
	c.retryUntilSuccess("a count of the rows", func(ctx context.Context) error { return c.checkItemCount(ctx, 0, expected) })
}

func setPaused(isPaused bool, nodes ...*node) {
	for _, target := range nodes {
		target.SetPaused(isPaused)
	}
}

// TestRecoveryFromDeposedLeader lets the survivor append a request with a later version than the commits that it lacks.
func TestRecoveryFromDeposedLeader(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startShopCluster()
		var survivor *node
		c.retryUntilSuccess("the search for the leader", func(ctx context.Context) error {
			ranges, err := c.client.Admin.ListDatabaseRanges(ctx, shopName)
			if err != nil {
				return err
			} else if survivor = c.findNode(ranges[0].LeaderNodeID); survivor == nil {
				return fmt.Errorf("range %d has no leader", ranges[0].RangeID)
			}
			return nil
		})
		connection, err := c.client.Connect(context.Background(), shopName)
		c.requireNoError(err, "connect")
		c.requireNoError(connection.Execute("INSERT INTO item VALUES (1)"), "insert a row")
		survivor.SetPaused(true)
		// The outcome may be unknown, so insertItem repeats it.
		_ = connection.Execute("INSERT INTO item VALUES (2)")
		c.insertItem(2)
		c.insertItem(3)
		for _, lost := range c.storageNodes {
			if lost != survivor {
				lost.KillProcess()
			}
		}
		survivor.SetPaused(false)
		c.recoverRanges()
		c.requireItemCount(4)
	})
}

// TestLostNodesServeNothing returns the lost majority with a query node that has missed the recovery, while the survivor is down.
func TestLostNodesServeNothing(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		// After a reboot, the lost nodes would wait for the survivor in any case.
		s.mountID = "mounted"
		c := s.startShopCluster()
		survivor, returning := c.storageNodes[0], slices.Concat(c.storageNodes[1:], c.queryNodes[1:])
		isRestarted := s.random.IntN(2) == 0
		setPaused(true, returning...)
		// The clients use only the running query node.
		allNodesAdmin := c.client.Admin
		c.client.Admin = adminapi.NewClientOnNetwork(c.clientProcess, []string{"http://" + c.queryNodes[0].FormatAddress(httpPort)}, c.identity.AdminToken, nil)
		c.recoverRanges()
		connection, err := c.client.ConnectToNode(context.Background(), 0, shopName)
		c.requireNoError(err, "connect")
		c.requireNoError(connection.Execute("INSERT INTO item VALUES (1)"), "insert a row")
		c.waitForBackup(time.Now())
		survivor.KillProcess()
		c.queryNodes[0].KillProcess()

		for _, target := range returning {
			if isRestarted {
				target.KillProcess()
			}
			target.SetPaused(false)
			if isRestarted {
				c.startNode(target)
			}
		}
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			_ = callWithTimeout(func(ctx context.Context) error { return c.checkItemCount(ctx, 1, 2) })
		}

		// The lost nodes are the last copies now, and the backup has the commit that they lack.
		c.client.Admin = allNodesAdmin
		c.startNode(c.queryNodes[0])
		c.recoverRanges()
		c.requireItemCount(2)
	})
}

// TestLostNodeThatMissesNoMemberServesNothing stands for a lost group that has restarted behind a partition, and so knows no survivor.
func TestLostNodeThatMissesNoMemberServesNothing(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startShopCluster()
		store := c.openBackupStore(s.clientProcess).SelectCluster(c.identity.ClusterID)
		for _, lost := range c.storageNodes {
			s.requireNoError(store.RecordLostNodes(context.Background(), recovery.VersionGap, []kv.NodeID{kv.NodeID(lost.nodeID.Load())}), "record a lost node")
		}
		time.Sleep(7 * time.Second)
		if callWithTimeout(func(ctx context.Context) error { return c.checkItemCount(ctx, 0, 1) }) == nil {
			c.reportViolation("the lost nodes have answered a query")
		}
	})
}
