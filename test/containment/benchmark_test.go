package containment

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/test/harness"
)

// Each benchmark is one measurement, so run it with -benchtime 1x.

const createPosts = "CREATE TABLE posts (id int PRIMARY KEY, body text); INSERT INTO posts SELECT g, md5(g::text) FROM generate_series(1, 500) g"

// connectionPool holds the idle connections of one database.
type connectionPool chan *pgconn.PgConn

func createPostsDatabase(b *testing.B, cluster *harness.Cluster, name string, connectionCount int) connectionPool {
	database, pool := cluster.CreateDatabase(b, name, harness.LargeBudget), make(connectionPool, connectionCount)
	for index := range connectionCount {
		pool <- database.Connect(b, index%len(cluster.QueryNodes)).PgConn()
	}
	require.NoError(b, pool.executeStatement(b, createPosts))
	return pool
}

func (p connectionPool) executeStatement(b *testing.B, statement string) error {
	connection := <-p
	defer func() { p <- connection }()
	return connection.Exec(b.Context(), statement).Close()
}

// offerLoad starts operation at a fixed rate per second. It returns the sorted latencies of those that succeeded within
// a second of their due time. The others may fail only with refusalCode.
func offerLoad(b *testing.B, rate float64, duration time.Duration, refusalCode string, operation func(index int) error) []time.Duration {
	var group sync.WaitGroup
	var successCount atomic.Int64
	latencies, start := make([]time.Duration, int(rate*duration.Seconds())), time.Now()
	for index := range latencies {
		dueTime := start.Add(time.Duration(float64(index) / rate * float64(time.Second)))
		time.Sleep(time.Until(dueTime))
		group.Go(func() {
			if err := operation(index); err != nil {
				assert.Equal(b, refusalCode, sqltest.GetCode(err), err)
			} else if latency := time.Since(dueTime); latency < time.Second {
				latencies[successCount.Add(1)-1] = latency
			}
		})
	}
	group.Wait()
	return slices.Sorted(slices.Values(latencies[:successCount.Load()]))
}

// BenchmarkPagesOverBudget offers three times a budget in pages of three queries. It reports the completed pages as a
// percentage of those that the budget pays for.
func BenchmarkPagesOverBudget(b *testing.B) {
	const rate, burst, duration = 1000, 1000, 15 * time.Second
	cluster := harness.StartCluster(b, harness.Options{})
	pool := createPostsDatabase(b, cluster, "app", 20)
	loadPage := func(int) error {
		for _, query := range []string{"SELECT * FROM posts WHERE id = 5", "SELECT * FROM posts ORDER BY body LIMIT 20", "SELECT count(*) FROM posts"} {
			if err := pool.executeStatement(b, query); err != nil {
				return err
			}
		}
		return nil
	}
	startCharge := getChargedTime(b, cluster, "app")
	pageCount := len(offerLoad(b, 1000, time.Second, "", loadPage))
	pageRU := float64(getChargedTime(b, cluster, "app")-startCharge) / float64(admission.RequestUnit) / float64(pageCount)
	_, err := cluster.Admin.UpdateDatabase(b.Context(), "app", adminapi.DatabaseSettings{
		Budget: &adminapi.BudgetUpdate{RUPerSecond: new(int64(rate)), BurstRU: new(int64(burst))},
	})
	require.NoError(b, err)
	pageCount = len(offerLoad(b, 3*rate/pageRU, duration, "53400", loadPage))
	b.ReportMetric(100*float64(pageCount)*pageRU/(burst+rate*duration.Seconds()), "percent")
}

// BenchmarkOverload has 100 databases, each within its budget, saturate one node of one processor. One more database reads a
// row 100 times per second.
func BenchmarkOverload(b *testing.B) {
	const databaseCount, duration = 100, 4 * time.Second
	oneProcessor := []string{"--cpus=1"}
	for _, load := range []struct {
		name, statement string
		options         harness.Options
		rates           []float64
	}{
		{"query", "SELECT max(md5(body)) FROM posts", harness.Options{QueryNodeCount: 1, QueryFlags: oneProcessor}, []float64{2000, 6000, 12000}},
		{
			"storage", "SELECT count(*) FROM posts WHERE body ILIKE '%azz%'",
			harness.Options{StorageNodeCount: 1, QueryNodeCount: 4, StorageFlags: oneProcessor}, []float64{10000, 20000, 40000},
		},
	} {
		b.Run(load.name, func(b *testing.B) {
			cluster := harness.StartCluster(b, load.options)
			light := createPostsDatabase(b, cluster, "light", 8)
			var pools [databaseCount]connectionPool
			for index := range pools {
				pools[index] = createPostsDatabase(b, cluster, fmt.Sprint("heavy", index), 16)
			}
			for _, rate := range load.rates {
				b.Run(fmt.Sprint(rate), func(b *testing.B) {
					completedCounts := make(chan int)
					go func() {
						completedCounts <- len(offerLoad(b, rate, duration, "53000", func(index int) error {
							return pools[index%databaseCount].executeStatement(b, load.statement)
						}))
					}()
					latencies := offerLoad(b, 100, duration, "53000", func(int) error { return light.executeStatement(b, "SELECT * FROM posts WHERE id = 1") })
					b.ReportMetric(float64(<-completedCounts)/duration.Seconds(), "completed/s")
					require.NotEmpty(b, latencies)
					b.ReportMetric(float64(len(latencies))/duration.Seconds(), "light/s")
					b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "light-p50-ms")
					b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "light-p99-ms")
				})
			}
		})
	}
}
