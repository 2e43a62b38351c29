package simulation

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	largeDatabase = "large"
	largeSchema   = `CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), batch integer NOT NULL, body text NOT NULL);
CREATE INDEX ON events (batch)`
	insertPeriod                     = 3 * time.Second
	batchRowCount, initialBatchCount = 2, 600
)

// batchWorkload inserts numbered batches of rows. It is safe for concurrent use.
type batchWorkload struct {
	*cluster
	mutex sync.Mutex
	// results holds the error of each batch.
	results []error
}

// TestLargeDatabase merges the ranges of a database, and then rebuilds a replica of it, under writes and faults.
func TestLargeDatabase(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", chooseOne(s.random, 3, 3, 5), s.objectStore.formatURL("backup"))
		w := &batchWorkload{cluster: c}
		c.restartWithRangeLimits(256<<10, 0)
		c.createDatabaseWithSchema(largeDatabase, largeSchema)
		for range initialBatchCount {
			w.insertBatch(time.Now())
		}
		w.waitForRanges("the splits", func(count int) bool { return count > 3 })
		c.restartWithRangeLimits(256<<10, 1<<30)
		// Simultaneous inserts form group commits.
		stopClients := startLoops(28, func(int) time.Duration {
			w.insertBatch(time.Now().Truncate(insertPeriod).Add(insertPeriod))
			return time.Millisecond
		})
		time.Sleep(time.Until(time.Now().Truncate(insertPeriod).Add(insertPeriod)) + drawDuration(s.random, 10*time.Millisecond))
		w.cyclePower(chooseOne(s.random, c.listNodes()...))
		for range 2 {
			rangeCount := len(w.waitForRanges("the list of ranges", func(int) bool { return true }))
			home := w.waitForRanges("a merge", func(count int) bool { return count < rangeCount || count == 1 })[0]
			w.cyclePower(c.findNode(chooseOne(s.random, home.ReplicaNodeIDs...)))
		}
		c.injectFaults(5 * time.Second)
		w.waitForRanges("the merges", func(count int) bool { return count == 1 })
		c.waitUntilReplicated()
		merged := w.waitForRanges("the merges", func(count int) bool { return count == 1 })[0]
		replaced := c.findNode(chooseOne(s.random, merged.ReplicaNodeIDs...))
		replaced.KillProcess()
		replaced.nodeID.Store(0)
		replaced.ReplaceDisk(vfs.NewCrashableMem())
		c.startNode(replaced)
		waitForSnapshotTables(replaced)
		w.cyclePower(replaced)
		time.Sleep(time.Second + drawDuration(s.random, 6*time.Second))
		w.cyclePower(chooseOne(s.random, c.storageNodes...))
		c.waitUntilReplicated()
		stopClients()
		c.checkConsistency()
		c.retryUntilSuccess("the final read", w.checkBatches)
	})
}

// restartWithRangeLimits also makes a snapshot of the database take seconds.
func (c *cluster) restartWithRangeLimits(maxRangeBytes, maxIsolatedRangeBytes int64) {
	for _, target := range c.storageNodes {
		c.terminateNode(target)
	}
	placement := &c.settings.Placement
	placement.MaxRangeBytes, placement.MaxIsolatedRangeBytes, placement.MergeDelay = maxRangeBytes, maxIsolatedRangeBytes, 5*time.Second
	c.settings.SnapshotChunkBytes, c.snapshotBytesPerSecond = 1<<10, 64<<10
	for _, target := range c.storageNodes {
		c.startNode(target)
	}
	c.waitUntilReplicated()
}

// waitForSnapshotTables returns once a snapshot to receiver can resume, or after a timeout.
func waitForSnapshotTables(receiver *node) {
	fs := receiver.process.FS
	root := fs.PathJoin(dataDirectory, "store", "snapshots")
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		directories, _ := fs.List(root)
		for _, directory := range directories {
			if tables, _ := fs.List(fs.PathJoin(root, directory)); len(tables) > 2 && strings.HasPrefix(directory, "incoming") {
				time.Sleep(100 * time.Millisecond)
				return
			}
		}
	}
}

func (w *batchWorkload) cyclePower(target *node) {
	(&faultRun{cluster: w.cluster, random: w.random, duration: drawDuration(w.random, 3*time.Second)}).cyclePower(target)
}

func (w *batchWorkload) insertBatch(sendTime time.Time) {
	w.mutex.Lock()
	batch := len(w.results)
	w.results = append(w.results, nil)
	w.mutex.Unlock()
	err := callWithTimeout(func(ctx context.Context) error {
		const insert = "INSERT INTO events (batch, body) SELECT %d, repeat(gen_random_uuid()::text, 20) FROM generate_series(1, %d)"
		connection, err := w.client.Connect(ctx, largeDatabase)
		if err != nil {
			return err
		}
		defer connection.Close()
		time.Sleep(time.Until(sendTime))
		return connection.Execute(fmt.Sprintf(insert, batch, batchRowCount))
	})
	w.requireDocumentedError(err)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.results[batch] = err
}

func (w *batchWorkload) waitForRanges(operation string, isExpected func(count int) bool) (ranges []adminapi.Range) {
	w.retryUntilSuccess(operation, func(ctx context.Context) (err error) {
		if ranges, err = w.client.Admin.ListDatabaseRanges(ctx, largeDatabase); err == nil && !isExpected(len(ranges)) {
			return fmt.Errorf("the database has %d ranges", len(ranges))
		}
		return err
	})
	return ranges
}

func (w *batchWorkload) checkBatches(ctx context.Context) error {
	connection, err := w.client.Connect(ctx, largeDatabase)
	if err != nil {
		return err
	}
	defer connection.Close()
	rows, err := connection.Query("SELECT batch, count(body) FROM events GROUP BY batch")
	if err != nil {
		return err
	}
	rowCounts := map[string]string{}
	for _, row := range rows {
		rowCounts[row[0]] = row[1]
	}
	for batch, result := range w.results {
		rowCount, exists := rowCounts[strconv.Itoa(batch)]
		if exists && (rowCount != strconv.Itoa(batchRowCount) || client.HadNoEffect(result)) || !exists && result == nil {
			w.reportViolation("batch %d has the row count %q after the result %v", batch, rowCount, result)
		}
	}
	return nil
}
