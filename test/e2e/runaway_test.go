package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/test/harness"
)

const runawayNodeMemorySize = 1 << 30

// runawayStatements are repeated until one fails. The table t has 1,000 rows.
var runawayStatements = map[string]string{
	"scan loop":           "SELECT count(*) FROM t WHERE name LIKE '%y%'",
	"cross join":          "SELECT count(*) FROM t a, t b, t c, t d WHERE a.id + b.id + c.id + d.id > 0",
	"recursive CTE":       "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r",
	"PL/pgSQL loop":       "DO $$ BEGIN LOOP END LOOP; END $$",
	"loop with a handler": "DO $$ BEGIN LOOP BEGIN PERFORM count(*) FROM t; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$",
	"notice loop":         "DO $$ BEGIN LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP; END $$",
	"recursive function":  "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN f(); END'; SELECT f()",
	"large sort":          "SELECT a.name || b.name || c.id FROM t a, t b, t c ORDER BY 1",
	"large aggregate":     "SELECT length(string_agg(a.name, b.name)) FROM t a, t b, t c",
	"large string":        "SELECT length(repeat('x', 1000000000))",
	"doubling string":     "DO $$ DECLARE s text := 'x'; BEGIN LOOP s := s || s; END LOOP; END $$",
	"regular expression":  "SELECT repeat('a', 100000) ~ '^(a*)*(a|aa)*b$' FROM t",
	"write flood":         "INSERT INTO t (name) SELECT name FROM t LIMIT 1000",
	"DDL flood":           "CREATE TABLE u (id int PRIMARY KEY); DROP TABLE u",
	"syntax errors":       "SELECT " + strings.Repeat("1, ", 10_000),
}

// runawayClients misuse the protocol, and return the first error.
var runawayClients = map[string]func(*testing.T, harness.Database) error{
	"connection storm": func(t *testing.T, database harness.Database) error {
		for {
			connection, err := pgconn.Connect(harness.NewContext(t), database.GetURI(0))
			if err != nil {
				return err
			}
			t.Cleanup(func() { _ = connection.Conn().Close() })
		}
	},
	"prepared statements": func(t *testing.T, database harness.Database) error {
		connection, ctx := database.Connect(t, 0), harness.NewContext(t)
		for index := 0; ; index++ {
			if _, err := connection.Prepare(ctx, strconv.Itoa(index), fmt.Sprintf("SELECT %d FROM t", index)); err != nil {
				return err
			}
		}
	},
}

// TestRunawaysAreContained requires of each kind of runaway an explicit error, a neighbor that is still served, and
// a query node within its memory.
func TestRunawaysAreContained(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{QueryNodeCount: 1, QueryFlags: []string{"--memory=" + strconv.Itoa(runawayNodeMemorySize)}})
	neighbor := cluster.CreateDatabase(t, "neighbor", nil).Connect(t, 0)
	databaseCount := 0
	runRunaway := func(name string, misbehave func(*testing.T, harness.Database) error) {
		t.Run(name, func(t *testing.T) {
			databaseCount++
			database := cluster.CreateDatabase(t, fmt.Sprint("runaway", databaseCount), &adminapi.BudgetUpdate{
				RUPerSecond: new(int64(1)), BurstRU: new(int64(20_000)),
			})
			harness.Execute(t, database.Connect(t, 0),
				"CREATE TABLE t (id serial PRIMARY KEY, name text); INSERT INTO t (name) SELECT repeat('x', 100) FROM generate_series(1, 1000)")
			err := misbehave(t, database)
			require.Regexp(t, `^5[34]\d{3}$`, sqltest.GetCode(err))
			require.Equal(t, 1, harness.QueryValue[int](t, neighbor, "SELECT 1"))
			require.Less(t, getRuntimeMemorySize(t, cluster), float64(runawayNodeMemorySize))
		})
	}
	for name, statement := range runawayStatements {
		runRunaway(name, func(t *testing.T, database harness.Database) error {
			return repeatPastSyntaxErrors(t, database.Connect(t, 0), statement)
		})
	}
	for name, misbehave := range runawayClients {
		runRunaway(name, misbehave)
	}
}

func repeatPastSyntaxErrors(t *testing.T, connection *pgx.Conn, statement string) error {
	for {
		if _, err := repeatUntilError(t, connection, statement); sqltest.GetCode(err) != "42601" {
			return err
		}
	}
}

// getRuntimeMemorySize returns what the query node's Go runtime has obtained from the system, which never decreases.
func getRuntimeMemorySize(t *testing.T, cluster *harness.Cluster) float64 {
	match := regexp.MustCompile(`(?m)^go_memstats_sys_bytes (.*)$`).FindStringSubmatch(fetchMetrics(t, cluster.QueryNodes[0]))
	require.NotNil(t, match)
	size, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return size
}
