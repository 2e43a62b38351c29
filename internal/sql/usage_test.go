package sql_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestRetryIsAttributedToRepeatedStatement(t *testing.T) {
	node := sqltest.StartNode(t)
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE TABLE t (id int)")
	otherNode := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{})
	const expensive, cheap = "INSERT INTO t SELECT count(*) FROM generate_series(1, 100000)", "INSERT INTO t VALUES (0)"
	var batch pgconn.Batch
	for _, text := range []string{expensive, cheap} {
		description, err := app.Prepare(t.Context(), text[:20], text, nil)
		require.NoError(t, err)
		batch.ExecPrepared(description.Name, nil, nil, nil)
	}
	// The commit, which is part of the last statement, finds the catalog outdated.
	sqltest.Connect(t, otherNode.GetURL("shop")).Run("ALTER TABLE t ADD extra int")
	require.NoError(t, app.ExecBatch(t.Context(), &batch).Close())

	usages := map[string]sql.StatementUsage{}
	for _, usage := range node.ListExpensiveStatements("shop") {
		usages[usage.Text] = usage
	}
	require.EqualValues(t, 1, usages[expensive].ExecutionCount)
	require.Greater(t, usages[expensive].RequestUnits, 3*usages[cheap].RequestUnits)
}

func TestUsageHasNoPassword(t *testing.T) {
	node := sqltest.StartNode(t)
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE ROLE app LOGIN PASSWORD 'secret'")
	app.Run("SELECT 1; alter user app password E'secret'")
	app.Run("DO $$ DECLARE value text := 'secret'; BEGIN EXECUTE format('ALTER ROLE app PASSWORD %L', value); END $$")
	var texts []string
	for _, usage := range node.ListExpensiveStatements("shop") {
		texts = append(texts, usage.Text)
	}
	require.Subset(t, texts, []string{"CREATE ROLE app LOGIN PASSWORD '...'", "alter user app password '...'", "DO '...'"})
	require.NotContains(t, strings.Join(texts, " "), "secret")
}
