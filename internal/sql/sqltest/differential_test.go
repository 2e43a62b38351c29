package sqltest

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestGeneratedStatements")
	seedCount = flag.Uint64("seed-count", 8, "the number of schemas of TestGeneratedStatements")
)

const (
	statementsPerSeed = 250
	// splitIndexCount exceeds the number of index IDs that a generated schema uses.
	splitIndexCount = 40
)

// TestGeneratedStatements runs random statements on two databases and requires equal results. The first has random
// indexes, and for even seeds one range per index. The second is PostgreSQL if -postgres is set, and otherwise a
// database without those indexes.
func TestGeneratedStatements(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			node := StartNode(t)
			subject, reference := Connect(t, node.CreateDatabase("subject")), connectReference(t, node)
			g := newGenerator(seed)
			tables, indexes := g.makeSchema()
			reference.Run(strings.Join(tables, ";"))
			subject.Run(strings.Join(append(tables, indexes...), ";"))
			if seed%2 == 0 {
				node.Cluster.SplitByIndex("subject", splitIndexCount)
			}
			nonEmptyCount := 0
			for range statementsPerSeed {
				statement := g.makeStatement()
				expected := describeOutcome(reference, statement)
				require.Equal(t, expected, describeOutcome(subject, statement), statement)
				if len(expected) > 1 {
					nonEmptyCount++
				}
			}
			require.Greater(t, nonEmptyCount, statementsPerSeed/3, "too few statements return rows")
		})
	}
}

func connectReference(t *testing.T, node *Node) *Connection {
	if *postgresURL == "" {
		return Connect(t, node.CreateDatabase("reference"))
	}
	config := CreatePostgresDatabase(t, *postgresURL)
	config.RuntimeParams["jit"] = "off"
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	return &Connection{connection, t}
}

// describeOutcome returns the SQLSTATE, or the command tag, the column types and the rows. The rows are sorted unless
// the statement orders them.
func describeOutcome(connection *Connection, statement string) []string {
	results, err := connection.Exec(connection.t.Context(), statement).ReadAll()
	if err != nil {
		return []string{GetCode(err)}
	}
	header := results[0].CommandTag.String()
	for _, field := range results[0].FieldDescriptions {
		header += fmt.Sprint(" ", field.DataTypeOID)
	}
	var rows []string
	for _, row := range results[0].Rows {
		text := ""
		for _, value := range row {
			text += fmt.Sprintf("%q/%t ", value, value == nil)
		}
		rows = append(rows, text)
	}
	if !strings.Contains(statement[strings.LastIndex(statement, ")")+1:], "ORDER BY") {
		slices.Sort(rows)
	}
	return append([]string{header}, rows...)
}
