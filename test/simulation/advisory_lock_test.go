package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/workload/client"
)

const lockDatabase = "locks"

// criticalSections acquire one advisory lock, and later run {write} and release it.
var criticalSections = []struct{ entry, exit string }{
	{`SELECT pg_advisory_lock(1)`, `{write}`},
	{`SELECT pg_advisory_lock(1)`, `BEGIN; {write}; SELECT pg_advisory_unlock(1); COMMIT`},
	{`SELECT pg_advisory_lock(1)`, `SELECT pg_advisory_lock(1); {write}`},
	{`BEGIN; SELECT pg_advisory_xact_lock(1)`, `{write}; COMMIT`},
	{`BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE visits SET visit_count = visit_count + 1`, `{write}; COMMIT`},
}

// TestAdvisoryLocks has each holder of a lock read a number on another connection and insert the next one, so only the lock prevents a
// duplicate. Query nodes are paused for longer than a lease.
func TestAdvisoryLocks(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
		c.createDatabaseWithSchema(lockDatabase, `CREATE TABLE numbers (number int); CREATE TABLE visits AS SELECT 0 AS visit_count`)
		var randoms []*rand.Rand
		for index := range queryNodeCount {
			randoms = append(randoms, s.makeRandom(fmt.Sprint("holder", index)))
		}
		stopClients := startLoops(queryNodeCount, func(index int) time.Duration {
			err := callWithTimeout(func(ctx context.Context) error { return c.runCriticalSection(ctx, index, randoms[index]) })
			s.logger.Info("critical section", "node_index", index, "error", err)
			s.requireDocumentedError(err)
			return drawDuration(randoms[index], time.Second)
		})
		c.injectFaults(2*time.Minute, fault{name: "expiry of a query node's leases", isExclusive: true, inject: func(f *faultRun) {
			paused := chooseOne(f.random, f.queryNodes...)
			paused.SetPaused(true)
			defer paused.SetPaused(false)
			time.Sleep(advisory.DefaultLeaseDuration + f.duration)
		}})
		stopClients()
		c.retryUntilSuccess("the final read", func(ctx context.Context) error {
			rows, err := c.queryOnce(ctx, 0, `SELECT count(*), count(DISTINCT number) FROM numbers`)
			if err == nil && (rows[0][0] == "0" || rows[0][0] != rows[0][1]) {
				s.reportViolation("the holders of the lock have inserted %s numbers, of which %s are distinct", rows[0][0], rows[0][1])
			}
			return err
		})
	})
}

func (c *cluster) runCriticalSection(ctx context.Context, nodeIndex int, random *rand.Rand) error {
	holder, err := c.client.ConnectToNode(ctx, nodeIndex, lockDatabase)
	if err != nil {
		return err
	}
	defer holder.Close()
	section := chooseOne(random, criticalSections...)
	if err := holder.Execute(section.entry); err != nil {
		return err
	}
	rows, err := c.queryOnce(ctx, nodeIndex, `SELECT count(*) FROM numbers`)
	if err != nil {
		return err
	}
	time.Sleep(drawDuration(random, 2*time.Second))
	return holder.Execute(strings.Replace(section.exit, "{write}", "INSERT INTO numbers VALUES ("+rows[0][0]+")", 1))
}

// queryOnce runs statement on a new connection to lockDatabase.
func (c *cluster) queryOnce(ctx context.Context, nodeIndex int, statement string) (client.Rows, error) {
	connection, err := c.client.ConnectToNode(ctx, nodeIndex, lockDatabase)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.Query(statement)
}
