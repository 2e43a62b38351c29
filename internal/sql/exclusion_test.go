package sql_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestConcurrentInsertsNeverStoreOverlappingRanges(t *testing.T) {
	firstURL, secondURL := startTwoNodes(t)
	connection := sqltest.Connect(t, firstURL)
	connection.Run("CREATE TABLE t (id int PRIMARY KEY, span int4range, EXCLUDE USING gist (span WITH &&))")
	var nextID atomic.Int64
	runClients(t, []string{firstURL, secondURL}, 4, 30, func(client *sqltest.Connection) {
		// Each four consecutive IDs have distinct ranges that overlap.
		id := nextID.Add(1) - 1
		lower := id/4*10 + id%4
		statement := fmt.Sprintf("INSERT INTO t VALUES (%d, int4range(%d, %d))", id, lower, lower+5)
		if id%3 == 0 {
			statement += " ON CONFLICT DO NOTHING"
		}
		assert.Contains(t, []string{"", "23P01"}, client.TryRun(statement))
	})
	require.Equal(t, "30", connection.Run("SELECT count(*) FROM t"))
	require.Equal(t, "30", connection.Run("SELECT count(DISTINCT id / 4) FROM t"))
}

func TestOverlappingBlocksCommitOnlyOneRange(t *testing.T) {
	firstURL, secondURL := startTwoNodes(t)
	connection := sqltest.Connect(t, firstURL)
	connection.Run("CREATE TABLE t (span int4range, EXCLUDE USING gist (span WITH &&) DEFERRABLE INITIALLY DEFERRED)")
	connection.Run("INSERT INTO t VALUES ('[0,1)'), ('[100,101)')")
	other := sqltest.Connect(t, secondURL)
	connection.Run("BEGIN; INSERT INTO t VALUES ('[1,50)')")
	other.Run("BEGIN; INSERT INTO t VALUES ('[40,41)')")
	otherCode := make(chan string, 1)
	go func() { otherCode <- other.TryRun("COMMIT") }()
	require.Contains(t, []string{"23P01", "40001", "40P01"}, connection.TryRun("COMMIT")+<-otherCode)
	require.Equal(t, "3", other.Run("SELECT count(*) FROM t"))
}
