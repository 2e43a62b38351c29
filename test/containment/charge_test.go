package containment

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/test/harness"
)

func getClusterCPUTime(b *testing.B, cluster *harness.Cluster) (total time.Duration) {
	for _, node := range cluster.ListNodes() {
		total += getCPUTime(b, node.ProcessID)
	}
	return total
}

var runaways = map[string]string{
	"cross-join":     "SELECT count(*) FROM posts a, posts b, posts c, posts d WHERE a.id + b.id + c.id + d.id > 5",
	"sort":           "SELECT FROM generate_series(1, 1000000000) g ORDER BY md5(g::text)",
	"long-calls":     statements["large numbers"],
	"parses":         formatLoop("EXECUTE 'SELECT ARRAY[' || repeat('1, ', 20000) || random() || ']'"),
	"hash-tables":    formatLoop("PERFORM count(*) FROM (SELECT DISTINCT g::text FROM generate_series(1, 500000) g) s"),
	"large-keys":     formatLoop("PERFORM count(*) FROM generate_series(1, 15) g JOIN keyed ON k = repeat('a', 200000) || g"),
	"reads":          formatLoop("PERFORM FROM posts WHERE id = 7"),
	"deleted-rows":   formatLoop("PERFORM min(id) FROM emptied"),
	"sequences":      formatLoop("PERFORM nextval('counter')"),
	"commits":        formatLoop("UPDATE posts SET body = '' WHERE id = 1; COMMIT"),
	"ddl":            formatLoop("COMMENT ON TABLE keyed IS 'a'; COMMIT; COMMENT ON TABLE keyed IS 'b'; COMMIT"),
	"advisory-locks": formatLoop("PERFORM pg_advisory_xact_lock(pg_backend_pid()); COMMIT"),
}

// concurrentRunaways also run on many connections. The first three then fill their database's memory.
var concurrentRunaways = []string{"sort", "hash-tables", "large-keys", "reads", "commits"}

// BenchmarkRunawayCharge reports the CPU time of all nodes, above their idle use, divided by an endless statement's charge.
func BenchmarkRunawayCharge(b *testing.B) {
	const maxConnectionCount = 16
	cluster := harness.StartCluster(b, harness.Options{QueryNodeCount: 1, QueryFlags: []string{fmt.Sprint("--memory=", nodeMemorySize)}})
	pool := createPostsDatabase(b, cluster, "runaway", maxConnectionCount)
	require.NoError(b, pool.executeStatement(b, `CREATE TABLE keyed (k text PRIMARY KEY); CREATE SEQUENCE counter;
		CREATE TABLE emptied (id int PRIMARY KEY); INSERT INTO emptied SELECT generate_series(1, 30000)`))
	require.NoError(b, pool.executeStatement(b, "DELETE FROM emptied"))
	for range maxConnectionCount {
		require.NoError(b, pool.executeStatement(b, "SET statement_timeout = '3s'"))
	}
	measureStatement := func(b *testing.B, statement string, connectionCount int) (cpuTime, chargedTime time.Duration) {
		startCPUTime, startCharge := getClusterCPUTime(b, cluster), getChargedTime(b, cluster, "runaway")
		var group sync.WaitGroup
		for range connectionCount {
			group.Go(func() {
				assert.Contains(b, []string{"57014", "53200"}, sqltest.GetCode(pool.executeStatement(b, statement)))
			})
		}
		group.Wait()
		return getClusterCPUTime(b, cluster) - startCPUTime, getChargedTime(b, cluster, "runaway") - startCharge
	}
	// The first measurement includes the resolution of the setup's commits.
	measureStatement(b, "SELECT pg_sleep(9)", 1)
	idleTime, _ := measureStatement(b, "SELECT pg_sleep(9)", 1)
	runAll := func(names []string, connectionCount int) {
		for _, name := range names {
			b.Run(fmt.Sprintf("%s/%d", name, connectionCount), func(b *testing.B) {
				cpuTime, chargedTime := measureStatement(b, runaways[name], connectionCount)
				b.ReportMetric(float64(cpuTime-idleTime)/float64(chargedTime), "cpu/charge")
			})
		}
	}
	runAll(slices.Sorted(maps.Keys(runaways)), 1)
	runAll(concurrentRunaways, maxConnectionCount)
}

//go:embed testdata/shapes.sql
var shapesText string

// BenchmarkChargeUnderLoad prices statements on a quiet cluster, and then beside another tenant's runaway and two threads per core
// that copy memory. It reports the number of shapes whose price stays within 10%, and logs the others.
func BenchmarkChargeUnderLoad(b *testing.B) {
	const warmUpCount, executionCount = 20, 20
	setup, lines, _ := strings.Cut(strings.TrimSpace(shapesText), "\n\n")
	shapes, counter := strings.Split(lines, "\n"), 0
	cluster := harness.StartCluster(b, harness.Options{QueryNodeCount: 1})
	pool := createPostsDatabase(b, cluster, "app", 1)
	require.NoError(b, pool.executeStatement(b, setup))
	executeShape := func(shape string, count int) (totalCharge time.Duration) {
		for range count {
			counter++
			require.NoError(b, pool.executeStatement(b, strings.ReplaceAll(shape, "#", strconv.Itoa(counter))))
		}
		// The query takes the unreported cost to storage.
		require.NoError(b, pool.executeStatement(b, "SELECT FROM posts WHERE id = 1"))
		return getChargedTime(b, cluster, "app")
	}
	listPrices := func() (prices []float64) {
		for _, shape := range shapes {
			startCharge := executeShape(shape, warmUpCount)
			prices = append(prices, float64(executeShape(shape, executionCount)-startCharge))
		}
		return prices
	}
	// The first executions of any text, and so of that query, parse and plan it.
	for range warmUpCount {
		executeShape("", 0)
	}
	quietPrices := listPrices()

	ctx, stopLoad := context.WithCancel(b.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopLoad()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3 * runtime.NumCPU()))
	neighbor := <-createPostsDatabase(b, cluster, "neighbor", 1)
	group.Go(func() { assert.ErrorIs(b, neighbor.Exec(ctx, runaways["hash-tables"]).Close(), context.Canceled) })
	for range 2 * runtime.NumCPU() {
		group.Go(func() {
			for buffer := make([]byte, 16<<20); ctx.Err() == nil; {
				copy(buffer, buffer[len(buffer)/2:])
			}
		})
	}
	stableCount := 0
	for index, price := range listPrices() {
		if ratio := price / quietPrices[index]; 0.9 <= ratio && ratio <= 1.1 {
			stableCount++
		} else {
			b.Logf("%.2f: %s", ratio, shapes[index])
		}
	}
	b.ReportMetric(float64(stableCount), "stable")
	b.ReportMetric(float64(len(shapes)), "shapes")
}
