package sql_test

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestAutocommitUpdateBesideQueueWorkersFailsNoTransaction(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		t.Run("split "+strconv.FormatBool(isSplit), func(t *testing.T) {
			node := sqltest.StartNode(t)
			url := node.CreateDatabase("queue")
			if isSplit {
				node.Cluster.SplitByIndex("queue", 8)
			}
			app := sqltest.Connect(t, url)
			app.Run(`CREATE TABLE job (id serial PRIMARY KEY, account_id int, finish_count int DEFAULT 0);
				CREATE INDEX ON job (id) WHERE finish_count = 0`)
			var workers sync.WaitGroup
			var isStopped atomic.Bool
			defer workers.Wait()
			defer isStopped.Store(true)
			for range 4 {
				worker := sqltest.Connect(t, url)
				workers.Go(func() {
					for !isStopped.Load() {
						worker.Run("INSERT INTO job (account_id) VALUES (0), (1)")
						id := worker.Run("BEGIN; SELECT id FROM job WHERE finish_count = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
						time.Sleep(5 * time.Millisecond)
						assert.Empty(t, worker.TryRun("UPDATE job SET finish_count = finish_count + 1 WHERE id = 0"+id))
						worker.Run("COMMIT")
					}
				})
			}
			for range 10 {
				app.Run("INSERT INTO job (account_id) SELECT generate_series(1, 500) % 2")
				app.Run("UPDATE job SET finish_count = finish_count + 1 WHERE finish_count = 0 AND account_id = 0")
			}
			require.Equal(t, "1", app.Run("SELECT max(finish_count) FROM job"))
		})
	}
}
