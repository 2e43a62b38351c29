package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const createQueue = "CREATE TABLE jobs (id int PRIMARY KEY, due int); CREATE INDEX ON jobs (due); INSERT INTO jobs SELECT g, g FROM generate_series(1, %d) g"

func TestDrainingAQueueInOneTransactionIsLinear(t *testing.T) {
	node := sqltest.StartNode(t)
	for index, clauses := range []string{"ORDER BY id LIMIT 1", "ORDER BY due DESC LIMIT 1 FOR UPDATE", "ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED"} {
		measureCostPerJob := func(jobCount int) admission.Cost {
			name := fmt.Sprintf("queue_%d_%d", index, jobCount)
			connection := sqltest.Connect(t, node.CreateDatabase(name))
			connection.Run(fmt.Sprintf(createQueue, jobCount))
			connection.Run(fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d LOOP DELETE FROM jobs WHERE id = (SELECT id FROM jobs %s); END LOOP; END $$", jobCount, clauses))
			require.Equal(t, "0", connection.Run("SELECT count(*) FROM jobs"))
			database, err := node.Cluster.GetDatabase(t.Context(), name)
			require.NoError(t, err)
			return database.Usage.Cost / admission.Cost(jobCount)
		}
		// Both loops are long enough for the highest price of a round trip.
		require.Less(t, measureCostPerJob(2400), 3*measureCostPerJob(800)/2, clauses)
	}
}

func TestDrainingFindsAJobThatWasLockedOrIsAddedAgain(t *testing.T) {
	const takeJob = "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
	url := sqltest.StartNode(t).CreateDatabase("queue")
	worker, other := sqltest.Connect(t, url), sqltest.Connect(t, url)
	worker.Run(fmt.Sprintf(createQueue, 100))
	other.Run("BEGIN; SELECT id FROM jobs WHERE id = 3 FOR UPDATE")
	worker.Run("BEGIN")
	takeJobs := func(expectedIDs ...string) {
		for _, expected := range expectedIDs {
			require.Equal(t, expected, worker.Run(takeJob))
		}
	}
	takeJobs("1", "2", "4", "5")
	other.Run("ROLLBACK")
	takeJobs("3", "6")
	worker.Run("INSERT INTO jobs VALUES (2, 2); SAVEPOINT s")
	takeJobs("2", "7", "8")
	worker.Run("ROLLBACK TO s")
	takeJobs("2", "7")
}
