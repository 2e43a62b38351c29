package containment

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/test/harness"
)

// retainedCases each make one database retain memory on query node 0. Only -cases runs them.
var retainedCases = map[string]func(t *testing.T, cluster *harness.Cluster, database harness.Database){
	"retained plans": func(t *testing.T, _ *harness.Cluster, database harness.Database) {
		reader, writer := database.Connect(t, 0), database.Connect(t, 1)
		harness.Execute(t, writer, "CREATE TABLE note (); CREATE TABLE item (); COMMENT ON TABLE item IS '"+strings.Repeat("x", 900_000)+"'")
		for index := range 250 {
			harness.Execute(t, writer, fmt.Sprintf("COMMENT ON TABLE note IS '%d'", index))
			for _, name := range []string{"item", "note", "item"} {
				harness.Execute(t, reader, "SELECT FROM "+name)
			}
		}
	},
	"retained default settings": func(t *testing.T, _ *harness.Cluster, database harness.Database) {
		harness.Execute(t, database.Connect(t, 1), fmt.Sprintf("ALTER DATABASE %s SET app.state = '%s'", database.Name, strings.Repeat("x", 250_000)))
		openConnections(t, database, "SELECT")
	},
	"retained unread results": func(t *testing.T, _ *harness.Cluster, database harness.Database) {
		openConnections(t, database, "SELECT repeat('x', 400000) FROM generate_series(1, 1000)")
	},
	"retained substrings": func(t *testing.T, _ *harness.Cluster, database harness.Database) {
		harness.Execute(t, database.Connect(t, 0), `DO $$ DECLARE titles text[]; BEGIN
			FOR n IN 1..200 LOOP titles := titles || split_part(n || ' ' || repeat('x', 4000000), ' ', 1); END LOOP; END $$`)
	},
	"retained HTTP parameters": func(t *testing.T, cluster *harness.Cluster, database harness.Database) {
		body := `{"query": "SELECT $1", "params": [` + strings.Repeat("0,", 1_900_000) + "0]}"
		request, err := http.NewRequest(http.MethodPost, strings.TrimSuffix(cluster.QueryNodes[0].MetricsURL, "metrics")+"sql", strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Neon-Connection-String", database.GetURI(0))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Regexp(t, `"(08P01|53000|53200)"`, string(text))
	},
}

// openConnections sends statement on each of many connections, and reads no result. A login may be refused.
func openConnections(t *testing.T, database harness.Database, statement string) {
	for range 300 {
		if connection, err := pgconn.Connect(harness.NewContext(t), database.GetURI(0)); err == nil {
			t.Cleanup(func() { _ = connection.Conn().Close() })
			connection.Exec(t.Context(), statement)
		}
	}
}

func TestRetainedMemoryFitsInQueryNode(t *testing.T) {
	const memorySize, databaseCount = 256 << 20, 3
	for name, retainMemory := range retainedCases {
		if *casePattern == "" || !regexp.MustCompile(*casePattern).MatchString(name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 2, QueryFlags: []string{fmt.Sprint("--memory=", memorySize)}})
			var group sync.WaitGroup
			for index := range databaseCount {
				database := cluster.CreateDatabase(t, fmt.Sprint("large", index), harness.LargeBudget)
				group.Go(func() { retainMemory(t, cluster, database) })
			}
			group.Wait()
			harness.Execute(t, cluster.CreateDatabase(t, "neighbor", harness.LargeBudget).Connect(t, 0), "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 10000) n")
			size := getPeakMemorySize(t, cluster.QueryNodes[0].ProcessID)
			t.Logf("%d MiB", size>>20)
			assert.LessOrEqual(t, size, uint64(memorySize))
		})
	}
}
