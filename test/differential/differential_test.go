package differential

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var (
	postgresURL     = flag.String("postgres", "", "compare with the PostgreSQL 17 server that has this superuser URL")
	usesCluster     = flag.Bool("cluster", false, "use replicated clusters of processes, not one node in this process")
	firstSeed       = flag.Uint64("first-seed", 1, "the first seed")
	seedCount       = flag.Uint64("seeds", 4, "the number of seeds, each of which has its own schema")
	statementCount  = flag.Int("statements", 500, "the number of statements per seed")
	callCount       = flag.Int("calls", 4, "the number of calls per built-in function")
	locale          = flag.String("locale", "C.UTF-8", "the default collation of the databases, unless -cluster is set")
	replayDirectory = flag.String("replay-directory", "", "write a psql script that ends with the first difference of each seed here")
)

func getDefaultOrder(t *testing.T) collation.Order {
	order, isFound := collation.LookupLocale(*locale)
	require.True(t, isFound && (order == collation.CodePoints || !*usesCluster), "-locale %s", *locale)
	return order
}

func connectToPostgres(t *testing.T) *pgconn.PgConn {
	config := sqltest.CreateCollatedPostgresDatabase(t, *postgresURL, getDefaultOrder(t))
	config.RuntimeParams["jit"] = "off"
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	return connection
}

func execute(t *testing.T, connection *pgconn.PgConn, statement Statement) Outcome {
	outcome, err := Execute(t.Context(), connection, statement)
	require.NoError(t, err, statement)
	assert.NotEqual(t, string(sqlstate.InternalError), outcome.Code, "%s\n%s", statement, outcome.Message)
	return outcome
}

// comparison runs statements on several databases, of which the first is the reference.
type comparison struct {
	t           *testing.T
	names       []string
	connections []*pgconn.PgConn
	history     strings.Builder
}

func newComparison(t *testing.T, createDatabases databaseFactory) *comparison {
	c := &comparison{t: t}
	if *postgresURL != "" {
		c.names, c.connections = []string{"postgres"}, []*pgconn.PgConn{connectToPostgres(t)}
	}
	packedURL, splitURL := createDatabases(t)
	c.names = append(c.names, "packed", "split")
	c.connections = append(c.connections, sqltest.Connect(t, packedURL).PgConn, sqltest.Connect(t, splitURL).PgConn)
	c.compare(Statement{Text: "SET statement_timeout = '30s'"})
	// Under load, a serializable PostgreSQL reports conflicts even between different databases.
	c.compare(Statement{Text: "SET default_transaction_isolation = 'read committed'"})
	return c
}

// compare returns the reference's outcome. A difference in a write ends the test, since the data has diverged.
func (c *comparison) compare(statement Statement) Outcome {
	fmt.Fprintln(&c.history, statement)
	expected := execute(c.t, c.connections[0], statement)
	if *postgresURL != "" && len(expected.Lines) > 0 && expected.Lines[0] != "" {
		require.NoError(c.t, expected.Describe(c.t.Context(), c.connections[0], statement))
	}
	isReported, hasDiverged := false, false
	for i, connection := range c.connections[1:] {
		difference := DescribeDifference(expected, execute(c.t, connection, statement))
		if difference != "" && !isReported {
			c.writeReplay()
			c.t.Errorf("%s differs from %s:\n%s\n%s", c.names[i+1], c.names[0], statement, difference)
		}
		isReported = isReported || difference != ""
		hasDiverged = hasDiverged || isReported && statement.IsWrite || connection.TxStatus() != c.connections[0].TxStatus()
	}
	if hasDiverged {
		c.t.FailNow()
	}
	return expected
}

func (c *comparison) writeReplay() {
	if *replayDirectory != "" && !c.t.Failed() {
		path := filepath.Join(*replayDirectory, filepath.Base(c.t.Name())+".sql")
		require.NoError(c.t, os.WriteFile(path, []byte(c.history.String()), 0o600))
	}
}

// differsUnderPolicies matches the statements for which docs/roles.md lists a difference.
var differsUnderPolicies = regexp.MustCompile(`DO UPDATE .* WHERE |^ALTER TABLE .* TYPE `)

func TestGeneratedStatements(t *testing.T) {
	var totalCount, errorCount, nonEmptyCount atomic.Int64
	t.Cleanup(func() {
		t.Logf(
			"%d statements: %d failed on the reference, %d returned rows",
			totalCount.Load(),
			errorCount.Load(),
			nonEmptyCount.Load(),
		)
		require.Less(t, 4*errorCount.Load(), totalCount.Load(), "most statements must be valid")
	})
	createDatabases := startFactory(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			c, generator := newComparison(t, createDatabases), NewGenerator(seed)
			schema, hasPolicies := generator.GenerateSchema(), seed%4 == 0
			if hasPolicies {
				schema = append(schema, generator.GeneratePolicies(fmt.Sprint("member_", seed))...)
			}
			for _, statement := range schema {
				c.compare(statement)
			}
			// Without statistics, PostgreSQL chooses plans that can outlast the timeout.
			c.compare(Statement{Text: "ANALYZE"})
			var outcome Outcome
			for range *statementCount {
				statement := generator.GenerateStatement(outcome.Code != "")
				if hasPolicies && differsUnderPolicies.MatchString(statement.Text) {
					continue
				}
				outcome = c.compare(statement)
				totalCount.Add(1)
				if outcome.Code != "" {
					errorCount.Add(1)
				} else if len(outcome.Lines) > 2 {
					nonEmptyCount.Add(1)
				}
			}
		})
	}
}

func TestVolatileWrites(t *testing.T) {
	const writeCount = 25
	createDatabases := startFactory(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			c, generator := newComparison(t, createDatabases), NewGenerator(seed)
			statements := generator.GenerateVolatileSchema()
			for range writeCount {
				statements = append(statements, generator.GenerateVolatileWrite()...)
			}
			for _, statement := range statements {
				outcome := c.compare(statement)
				require.Empty(t, outcome.Code, "%s\n%s", statement, outcome.Message)
			}
		})
	}
}

func TestGeneratedScripts(t *testing.T) {
	const useCount = 60
	createDatabases := startFactory(t)
	for name, generate := range map[string]func(*Generator, int) []Statement{
		"errors": (*Generator).GenerateCaughtErrors, "domains": (*Generator).GenerateDomainUses, "sets": (*Generator).GenerateSetFilters,
	} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				c, errorCount := newComparison(t, createDatabases), 0
				for _, statement := range generate(NewGenerator(seed), useCount) {
					if c.compare(statement).Code != "" {
						errorCount++
					}
				}
				require.Less(t, errorCount, useCount/2, "most statements must be valid")
			})
		}
	}
}

func TestBuiltinCalls(t *testing.T) {
	c := newComparison(t, startFactory(t))
	c.compare(Statement{Text: "SET TIME ZONE 'America/New_York'"})
	calls := GenerateCalls(*firstSeed, *callCount)
	for _, statement := range calls {
		c.compare(statement)
	}
	t.Logf("%d calls", len(calls))
}
