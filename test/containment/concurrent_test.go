package containment

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/test/harness"
)

const createLargeRow = "CREATE TABLE t (id int PRIMARY KEY, n int, body text); INSERT INTO t VALUES (1, 0, repeat('x', 15000000))"

// concurrentCases each fit in a node's memory, but not on all of their connections at once. The default run has the first.
var concurrentCases = []struct {
	name                           string
	databaseCount, connectionCount int
	setup, statement               string
}{
	{"concurrent reads", 1, 60, createLargeRow, "SELECT md5(body) FROM t WHERE id = 1"},
	{"concurrent readers", 12, 10, createLargeRow, "SELECT length(body || 'a') FROM t"},
	{"concurrent updates", 12, 3, createLargeRow, "UPDATE t SET n = n + 1 WHERE id = 1"},
	{"concurrent writers", 150, 8, strings.Replace(createLargeRow, "15000000", "900000", 1), "UPDATE t SET n = n + 1 WHERE id = 1"},
	{"concurrent texts", 4, 60, "SELECT", "SELECT length('" + strings.Repeat("x", 15_000_000) + "')"},
	{"concurrent values", 12, 4, "SELECT", "SELECT length(upper(repeat('a', 60000000) || random()))"},
	{"concurrent buffers", 12, 4, "SELECT", "SELECT length(array_to_string(array_fill(NULL::int, ARRAY[100000]), ',', repeat('a', 1000000)))"},
	{"concurrent jsonb input", 12, 4, "SELECT", "SELECT jsonb_array_length(('[' || repeat('1,', 5000000) || '1]')::jsonb)"},
}

func TestConcurrentLargeValuesFitInBothNodeKinds(t *testing.T) {
	flags := []string{fmt.Sprint("--memory=", nodeMemorySize)}
	for index, checked := range concurrentCases {
		if *casePattern == "" && index > 0 || !regexp.MustCompile(*casePattern).MatchString(checked.name) {
			continue
		}
		t.Run(checked.name, func(t *testing.T) {
			options := harness.Options{QueryNodeCount: 1, QueryFlags: flags, StorageFlags: flags}
			if *casePattern == "" {
				options.StorageNodeCount = 1
			}
			cluster := harness.StartCluster(t, options)
			neighbor := cluster.CreateDatabase(t, "neighbor", harness.LargeBudget).Connect(t, 0)
			harness.Execute(t, neighbor, "CREATE TABLE counter AS SELECT 0 AS n")
			var connections []*pgx.Conn
			for databaseIndex := range checked.databaseCount {
				database := cluster.CreateDatabase(t, fmt.Sprint("large", databaseIndex), harness.LargeBudget)
				for range checked.connectionCount {
					connections = append(connections, database.Connect(t, 0))
				}
				harness.Execute(t, connections[len(connections)-1], checked.setup)
			}
			var group sync.WaitGroup
			for _, connection := range connections {
				group.Go(func() {
					// A message that does not fit closes its connection.
					if err := connection.PgConn().Exec(harness.NewContext(t), checked.statement).Close(); !connection.IsClosed() {
						assert.Contains(t, []string{"", "53000", "53200"}, sqltest.GetCode(err), err)
					}
				})
			}
			finished := make(chan struct{}, 1)
			go func() { group.Wait(); finished <- struct{}{} }()
			for expected := 1; len(finished) == 0; expected++ {
				require.Equal(t, expected, harness.QueryValue[int](t, neighbor, "UPDATE counter SET n = n + 1 RETURNING n"))
			}
			for _, node := range cluster.ListNodes() {
				size := getPeakMemorySize(t, node.ProcessID)
				t.Logf("%s: %d MiB", node.Name, size>>20)
				assert.LessOrEqual(t, size, uint64(nodeMemorySize), node.Name)
			}
		})
	}
}
