package fault

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/test/harness"
)

var isFullSize = flag.Bool("full-size", false, "give every idle tenant a schema, TestCrashDuringSplit about 20 cores of load, and TestDestroyedFleetIsRestored 100,000 databases")

// idleTenants are databases with one indexed row each. Without -full-size, nine in ten are empty.
type idleTenants []harness.Database

func (tenants idleTenants) forEachWithSchema(t *testing.T, use func(index int, connection *pgx.Conn) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(8)
	schemaPeriod := 10
	if *isFullSize {
		schemaPeriod = 1
	}
	for index := 0; index < len(tenants); index += schemaPeriod {
		group.Go(func() error {
			connection, err := pgx.Connect(t.Context(), tenants[index].GetURI(index/schemaPeriod%2))
			if err != nil {
				return err
			}
			defer connection.Close(t.Context())
			return use(index, connection)
		})
	}
	require.NoError(t, group.Wait())
}

func createIdleTenants(t *testing.T, cluster *harness.Cluster, count int) (tenants idleTenants) {
	for index := range count {
		tenants = append(tenants, cluster.CreateDatabase(t, fmt.Sprint("idle", index), nil))
	}
	tenants.createSchemas(t)
	return tenants
}

func (tenants idleTenants) createSchemas(t *testing.T) {
	tenants.forEachWithSchema(t, func(index int, connection *pgx.Conn) error {
		_, err := connection.Exec(t.Context(), fmt.Sprintf("%s; INSERT INTO entries VALUES (%d, -%[2]d, 'idle')", ledgerSchema, index))
		return err
	})
}

func (tenants idleTenants) verify(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	listedIDs := map[string]string{}
	for listed, err := range cluster.Admin.ListDatabases(harness.NewContext(t)) {
		require.NoError(t, err)
		require.Empty(t, listedIDs[listed.Name], "%s is listed twice", listed.Name)
		listedIDs[listed.Name] = listed.ID
	}
	for _, tenant := range tenants {
		require.Equal(t, tenant.ID, listedIDs[tenant.Name])
	}
	require.EqualValues(t, len(listedIDs), getStatus(t, cluster).DatabaseCount)
	tenants.forEachWithSchema(t, func(index int, connection *pgx.Conn) error {
		var rowCount, id int
		err := connection.QueryRow(t.Context(), `SELECT (SELECT count(*) FROM entries), id FROM entries WHERE mirror = $1`, -index).
			Scan(&rowCount, &id)
		if err == nil && (rowCount != 1 || id != index) {
			err = fmt.Errorf("%s has %d rows and entry %d", tenants[index].Name, rowCount, id)
		}
		return err
	})
}

func getHomeRange(t *testing.T, cluster *harness.Cluster, name string) (home adminapi.Range) {
	t.Helper()
	harness.WaitUntil(t, name+" has a home range with a leader", func() bool {
		ranges, err := cluster.Admin.ListDatabaseRanges(harness.NewContext(t), name)
		if err == nil && len(ranges) > 0 {
			home = ranges[0]
		}
		return home.LeaderNodeID != 0
	})
	return home
}

func TestHotTenantIsIsolatedMovedAndPackedAgain(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 5, StorageFlags: []string{
		"--ranges-per-node=-1", "--hot-ru-per-second=200", "--merge-delay=8s",
	}})
	idle := createIdleTenants(t, cluster, 100)
	expectedRangeCount := getStatus(t, cluster).RangeCount
	shared := getHomeRange(t, cluster, idle[0].Name)

	viral := startLedger(t, cluster, "viral", 8, 0)
	harness.WaitUntil(t, "the viral tenant has its own range and another leader", func() bool {
		home := getHomeRange(t, cluster, "viral")
		return home.DatabaseCount == 1 && home.LeaderNodeID != shared.LeaderNodeID
	})
	viral.verifyWithoutErrors(t)

	harness.WaitUntil(t, "the range count is back", func() bool { return getStatus(t, cluster).RangeCount == expectedRangeCount })
	idle.verify(t, cluster)
	requireHealthy(t, cluster)
}

// TestCrashDuringSplit kills the leader of a range with 5,000 idle tenants at varying times after the start of the two
// splits that isolate a tenant which writes as fast as it can. The simulation covers the exact steps.
func TestCrashDuringSplit(t *testing.T) {
	writerCount, processors := 32, "--cpus=2"
	if *isFullSize {
		writerCount, processors = 192, "--cpus=5"
	}
	cluster := harness.StartCluster(t, harness.Options{QueryFlags: []string{processors}, StorageFlags: []string{
		processors, "--ranges-per-node=-1", "--hot-ru-per-second=1000000000", "--merge-delay=1s", "--placement-interval=100ms",
	}})
	idle := createIdleTenants(t, cluster, 5000)
	viral := startLedger(t, cluster, "viral", writerCount, 0)
	killCounts := map[uint64]int{}
	for _, milliseconds := range []int{2, 5, 8, 12, 20, 35} {
		harness.WaitUntil(t, "all tenants share one range", func() bool { return getStatus(t, cluster).RangeCount == 2 })
		previousCount := viral.getAcknowledgedCount()
		time.Sleep(time.Second)
		t.Logf("%d transactions of two writes in the second before the split", viral.getAcknowledgedCount()-previousCount)
		leader := cluster.FindLeader(t, "viral")
		// A fourth outage degrades a node for minutes, in which its ranges do not merge.
		harness.WaitUntil(t, "a node with fewer than three outages leads", func() bool {
			if killCounts[leader.NodeID] == 3 && cluster.Admin.TransferLeadership(harness.NewContext(t), "viral", leader.NodeID%3+1) == nil {
				leader = cluster.FindLeader(t, "viral")
			}
			return killCounts[leader.NodeID] < 3
		})
		killCounts[leader.NodeID]++
		var group errgroup.Group
		group.Go(func() error {
			_, err := cluster.Admin.IsolateDatabase(harness.NewContext(t), "viral")
			return err
		})
		time.Sleep(time.Duration(milliseconds) * time.Millisecond)
		leader.Kill()
		require.NoError(t, group.Wait())
		viral.waitForProgress(t)
		cluster.Restart(t, leader)
	}
	viral.verifyWithoutErrors(t)
	idle.verify(t, cluster)
	requireHealthy(t, cluster)
}

// TestFaultsDuringConstantSplitsMergesAndMoves also splits inside the growing databases, so their commits span ranges.
func TestFaultsDuringConstantSplitsMergesAndMoves(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 5, StorageFlags: []string{
		"--ranges-per-node=-1", "--max-range-bytes=128KiB", "--max-range-databases=16", "--merge-delay=300ms",
		"--placement-interval=50ms", "--dead-node-timeout=500ms", "--hot-ru-per-second=100000",
	}})
	idle := createIdleTenants(t, cluster, 100)
	ledgers := startLedgers(t, cluster)
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 4 {
		node := cluster.StorageNodes[random.IntN(len(cluster.StorageNodes))]
		if round%2 == 0 {
			node.Kill()
		} else {
			node.Pause()
		}
		for range 5 {
			_, err := cluster.Admin.IsolateDatabase(harness.NewContext(t), idle[random.IntN(len(idle))].Name)
			require.NoError(t, err)
			ledgers.apply(t, (*ledger).waitForProgress)
		}
		node.Resume()
		if !node.IsRunning() {
			require.NoError(t, node.Start())
		}
		cluster.Restart(t)
	}
	ledgers.apply(t, (*ledger).verify)
	idle.verify(t, cluster)
	requireHealthy(t, cluster)
}
