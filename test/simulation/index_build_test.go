package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	buildDatabase, buildRowCount = "builds", 1500
	buildSchema                  = `CREATE TABLE item (id int PRIMARY KEY, code int, score int, tags int[]);
		INSERT INTO item SELECT id, id, id % 10, ARRAY[id % 7] FROM generate_series(1, 1500) id`
	// buildCheck returns the defects of the indexes, and the duplicates that a visible unique index has admitted.
	buildCheck = `SELECT (SELECT count(*) FROM baltradb_check_indexes()) + (SELECT count(*) FROM pg_index WHERE NOT indisvalid),
		(SELECT count(code) - count(DISTINCT code + 0) FROM item WHERE to_regclass('by_code') IS NOT NULL)`
)

var buildStatements = []string{
	`CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_code ON item (code)`,
	`CREATE INDEX CONCURRENTLY IF NOT EXISTS by_score ON item (score)`,
	`CREATE INDEX CONCURRENTLY IF NOT EXISTS by_score ON item ((score + 1)) WHERE score % 2 = 0`,
	`CREATE INDEX CONCURRENTLY IF NOT EXISTS by_tags ON item USING gin (tags)`,
	`REINDEX TABLE CONCURRENTLY item`,
	`DROP INDEX CONCURRENTLY IF EXISTS by_code`,
	`DROP INDEX CONCURRENTLY IF EXISTS by_score`,
	`DROP INDEX IF EXISTS by_tags`,
}

var buildWrites = []string{
	`UPDATE item SET score = score + 1 WHERE id = {id}`,
	`BEGIN; UPDATE item SET score = score + 1, tags = ARRAY[{other} % 7, 9] WHERE id = {id}; COMMIT`,
	`UPDATE item SET code = -code WHERE id = {id}`,
	`DELETE FROM item WHERE id = {id}; INSERT INTO item VALUES ({id}, {id}, 0, '{1}') ON CONFLICT (id) DO NOTHING`,
	`UPDATE item SET code = {other} WHERE id = {id}; UPDATE item SET code = id WHERE abs(code) <> id`,
}

// TestIndexBuilds runs concurrent builds beside each other and beside writers, some of which add duplicates for a moment.
func TestIndexBuilds(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		const builderCount, clientCount = 2, 4
		c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
		c.createDatabaseWithSchema(buildDatabase, buildSchema)
		var randoms []*rand.Rand
		for index := range clientCount {
			randoms = append(randoms, s.makeRandom(fmt.Sprint("client", index)))
		}
		var runningBuildCount atomic.Int32
		stopClients := startLoops(clientCount, func(index int) time.Duration {
			random, pause := randoms[index], 100*time.Millisecond
			script := chooseOne(random, buildWrites...)
			if index < builderCount {
				script, pause = chooseOne(random, buildStatements...)+"; "+buildCheck, 5*time.Second
				runningBuildCount.Add(1)
				defer runningBuildCount.Add(-1)
			} else if runningBuildCount.Load() == 0 {
				return 5 * time.Millisecond
			}
			script = strings.NewReplacer("{id}", fmt.Sprint(1+random.IntN(buildRowCount)), "{other}", fmt.Sprint(1+random.IntN(buildRowCount))).Replace(script)
			err := callWithTimeout(func(ctx context.Context) error { return c.runBuildScript(ctx, s, index%queryNodeCount, script) })
			s.logger.Info("script", "text", script, "error", err)
			if err != nil && !strings.Contains(err.Error(), "23505") {
				s.requireDocumentedError(err)
			}
			return drawDuration(random, pause)
		})
		c.injectFaults(time.Minute)
		stopClients()
		c.retryUntilSuccess("the final build", func(ctx context.Context) error {
			return c.runBuildScript(ctx, s, 0, strings.Join([]string{buildCheck, `DELETE FROM item WHERE abs(code) <> id`, buildStatements[0], buildCheck}, "; "))
		})
	})
}

// runBuildScript sends each statement of script by itself.
func (c *cluster) runBuildScript(ctx context.Context, s *simulation, nodeIndex int, script string) error {
	connection, err := c.client.ConnectToNode(ctx, nodeIndex, buildDatabase)
	if err != nil {
		return err
	}
	defer connection.Close()
	for statement := range strings.SplitSeq(script, "; ") {
		var rows client.Rows
		if rows, err = connection.Query(statement); err != nil {
			return err
		} else if statement == buildCheck && (rows[0][0] != "0" || rows[0][1] != "0") {
			s.reportViolation("the indexes have %s defects, and the unique one has %s duplicates", rows[0][0], rows[0][1])
		}
	}
	return nil
}
