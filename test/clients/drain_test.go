//go:build clients

package clients

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

const connectionLifetime = 5 * time.Second

// startNodePools runs node/drain.js. The returned function stops it, and returns its acknowledged rows and its errors.
func startNodePools(t *testing.T, uri, certificateFile string) (stopPools func() (rowCount int64, errors []string)) {
	installPackages(t, "node")
	_, err := os.ReadFile("node/drain.js") // `go test` caches a result until a file that the test has read changes.
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "node", "drain.js")
	command.Dir, command.Stderr = "node", t.Output()
	command.Env = append(os.Environ(), "DATABASE_URL="+uri, "NODE_EXTRA_CA_CERTS="+certificateFile, fmt.Sprint("MAX_LIFETIME_SECONDS=", connectionLifetime.Seconds()))
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	reader := bufio.NewReader(output)
	line, _ := reader.ReadString('\n')
	require.Equal(t, "ready\n", line)
	return func() (int64, []string) {
		require.NoError(t, input.Close())
		var result struct {
			RowCount int64
			Errors   []string
		}
		require.NoError(t, json.NewDecoder(reader).Decode(&result))
		return result.RowCount, result.Errors
	}
}

func TestDrainedQueryNodesFailNoStatement(t *testing.T) {
	t.Parallel()
	exits := make(chan error, 3)
	cluster := startBalancedCluster(t, harness.Options{
		QueryNodeCount: 2, QueryFlags: []string{"--drain-timeout", "10m"}, OnExit: func(_ *devcluster.Node, err error) { exits <- err },
	})
	created, err := cluster.admin.CreateDatabase(t.Context(), "app", adminapi.DatabaseSettings{Budget: harness.LargeBudget})
	require.NoError(t, err)
	config, err := pgxpool.ParseConfig(created.ConnectionURI)
	require.NoError(t, err)
	config.MaxConnLifetime, config.MaxConns = connectionLifetime, 4
	pool, err := pgxpool.NewWithConfig(t.Context(), config)
	require.NoError(t, err)
	defer pool.Close()
	executeStatement := func(statement string) error {
		_, err := pool.Exec(t.Context(), statement)
		return err
	}
	require.NoError(t, executeStatement("CREATE TABLE writes (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), driver text NOT NULL)"))
	stopNodePools := startNodePools(t, created.ConnectionURI, cluster.certificateFile)
	const insert = "INSERT INTO writes (driver) VALUES ('pgx')"
	var rowCount atomic.Int64
	var isStopped atomic.Bool
	var writers errgroup.Group
	for range 3 {
		writers.Go(func() error {
			for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
				if err := executeStatement(insert); err != nil {
					return err
				}
				rowCount.Add(1)
			}
			return nil
		})
	}

	mappedNode, otherNode := cluster.findMappedNode(t, config.ConnConfig.Port), cluster.QueryNodes[0]
	if otherNode == mappedNode {
		otherNode = cluster.QueryNodes[1]
	}
	waitUntilExit := func() {
		harness.WaitUntil(t, "the drained node exits", func() bool { return len(exits) > 0 })
		require.ErrorContains(t, <-exits, "exit status 0")
	}
	harness.WaitUntil(t, "only the mapped node serves the pools", func() bool {
		names := cluster.listServingNodes(t, func() error { return executeStatement("SELECT pg_sleep(0.01)") })
		return len(names) == 1 && names[0] == mappedNode.Name
	})
	transaction, err := pool.Begin(t.Context())
	require.NoError(t, err)
	defer func() { _ = transaction.Rollback(t.Context()) }()
	require.NoError(t, syscall.Kill(mappedNode.ProcessID, syscall.SIGTERM))
	// The transaction outlasts the time after which haproxy.lua closes the connections of a failed node.
	_, err = transaction.Exec(t.Context(), insert+"; SELECT pg_sleep(17)")
	require.NoError(t, err)
	require.NoError(t, transaction.Commit(t.Context()))
	rowCount.Add(1)
	waitUntilExit()

	require.NoError(t, mappedNode.Start())
	harness.WaitUntil(t, "HAProxy uses the restarted node", func() bool { return cluster.countStatements(t)[mappedNode.Name] > zeroStatementCount })
	require.NoError(t, syscall.Kill(otherNode.ProcessID, syscall.SIGTERM))
	waitUntilExit()

	isStopped.Store(true)
	nodeRowCount, nodeErrors := stopNodePools()
	t.Logf("pgx: %d rows, error %v; Node.js: %d rows, %d errors", rowCount.Load(), writers.Wait(), nodeRowCount, len(nodeErrors))
	require.Empty(t, nodeErrors)
	require.NoError(t, writers.Wait())
	var storedRowCount, driverCount int64
	require.NoError(t, pool.QueryRow(t.Context(), "SELECT count(*), count(DISTINCT driver) FROM writes").Scan(&storedRowCount, &driverCount))
	require.Equal(t, []int64{rowCount.Load() + nodeRowCount, 3}, []int64{storedRowCount, driverCount})
}

// zeroStatementCount sorts before every other line of countStatements.
const zeroStatementCount = "baltradb_sql_statement_duration_seconds_count 0"

func TestDrainTimeoutClosesRemainingConnections(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 1, QueryFlags: []string{"--drain-timeout", "1s"}})
	connection := cluster.CreateDatabase(t, "app", nil).Connect(t, 0)
	cluster.QueryNodes[0].Stop()
	_, err := connection.PgConn().ReceiveMessage(t.Context())
	require.ErrorContains(t, err, "57P01")
}
