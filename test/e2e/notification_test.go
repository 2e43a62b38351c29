package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

func TestIdleListenerEndsWithItsDatabase(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{QueryNodeCount: 2})
	ctx, database := harness.NewContext(t), cluster.CreateDatabase(t, "chat", nil)
	snapshot, err := cluster.Admin.CreateSnapshot(ctx, database.Name, "")
	require.NoError(t, err)
	requireTermination := func(expected sqlstate.Code, arguments ...string) {
		listener := database.Connect(t, 1)
		harness.Execute(t, listener, "LISTEN news")
		harness.Execute(t, database.Connect(t, 0), "SELECT pg_notify('news', $1)", arguments[0])
		received, err := listener.WaitForNotification(ctx)
		require.NoError(t, err)
		require.Equal(t, arguments[0], received.Payload)
		runDatabaseCommand(t, cluster, arguments...)
		_, err = listener.WaitForNotification(ctx)
		harness.RequireSQLState(t, err, expected)
	}
	requireTermination(sqlstate.AdminShutdown, "update", database.Name, "--suspended")
	runDatabaseCommand(t, cluster, "update", database.Name, "--no-suspended")
	requireTermination(sqlstate.AdminShutdown, "restore", database.Name, "--snapshot", snapshot.ID)
	requireTermination(sqlstate.DatabaseDropped, "delete", database.Name)
	database = cluster.CreateDatabase(t, database.Name, nil)
	requireTermination(sqlstate.DatabaseDropped, "delete", database.Name)
}

// BenchmarkNotificationLatency sends open-loop notifications to 10,000 listeners. Latencies start at the intended send time.
func BenchmarkNotificationLatency(b *testing.B) {
	const databaseCount, listenersPerDatabase, deliveriesPerSecond, duration = 10, 1000, 2000, 10 * time.Second
	cluster := harness.StartCluster(b, harness.Options{QueryNodeCount: 2, QueryFlags: []string{"--memory=4GiB"}})
	latencies := make(chan time.Duration, 1<<16)
	var senders []*pgxpool.Pool
	for databaseIndex := range databaseCount {
		database := cluster.CreateDatabase(b, fmt.Sprint("chat", databaseIndex), harness.LargeBudget)
		pool, err := pgxpool.New(b.Context(), database.GetURI(0))
		require.NoError(b, err)
		defer pool.Close()
		senders = append(senders, pool)
		for index := range listenersPerDatabase {
			listener, err := pgx.Connect(b.Context(), database.GetURI(index%2))
			require.NoError(b, err)
			harness.Execute(b, listener, fmt.Sprintf("LISTEN size1_%d; LISTEN size10_%d; LISTEN size100_%d; LISTEN size1000_0", index, index/10, index/100))
			go func() {
				defer listener.Close(b.Context())
				for received, err := listener.WaitForNotification(b.Context()); err == nil; received, err = listener.WaitForNotification(b.Context()) {
					sendTime, _ := time.Parse(time.RFC3339Nano, received.Payload)
					latencies <- time.Since(sendTime)
				}
			}()
		}
	}
	for _, channelSize := range []int{1, 10, 100, 1000} {
		b.Run(fmt.Sprint("listeners-per-channel-", channelSize), func(b *testing.B) {
			interval := time.Second * time.Duration(max(10, channelSize)) / deliveriesPerSecond
			commitLatencies, startTime := make([]time.Duration, duration/interval), time.Now()
			var group errgroup.Group
			for index := range commitLatencies {
				sendTime := startTime.Add(time.Duration(index) * interval)
				time.Sleep(time.Until(sendTime))
				group.Go(func() error {
					channel := fmt.Sprintf("size%d_%d", channelSize, rand.IntN(listenersPerDatabase/channelSize))
					_, err := senders[index%databaseCount].Exec(b.Context(), "SELECT pg_notify($1, $2)", channel, sendTime.Format(time.RFC3339Nano))
					commitLatencies[index] = time.Since(sendTime)
					return err
				})
			}
			require.NoError(b, group.Wait())
			deliveryLatencies := make([]time.Duration, len(commitLatencies)*channelSize)
			deliveryTimeout := time.After(duration)
			for index := range deliveryLatencies {
				select {
				case deliveryLatencies[index] = <-latencies:
				case <-deliveryTimeout:
					b.Fatalf("received %d of %d notifications within %v of the last commit", index, len(deliveryLatencies), duration)
				}
			}
			for name, values := range map[string][]time.Duration{"commit": commitLatencies, "delivery": deliveryLatencies} {
				slices.Sort(values)
				b.ReportMetric(values[len(values)/2].Seconds()*1000, name+"-p50-ms")
				b.ReportMetric(values[len(values)*99/100].Seconds()*1000, name+"-p99-ms")
			}
		})
	}
}
