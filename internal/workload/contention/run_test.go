package contention

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/workload/client"
)

// nodeTarget is an in-process query node as a client.Target.
type nodeTarget struct {
	client.Target
	node *sqltest.Node
}

func (n nodeTarget) CreateDatabase(_ context.Context, name string, _ *adminapi.BudgetUpdate) error {
	n.node.CreateDatabase(name)
	return nil
}

func (n nodeTarget) DeleteDatabase(ctx context.Context, name string) error {
	return n.node.Cluster.DeleteDatabase(ctx, name)
}

func (n nodeTarget) Connect(ctx context.Context, name string) (*client.Connection, error) {
	server, err := client.NewPostgreSQL(n.node.GetURL(name))
	if err != nil {
		return nil, err
	}
	return server.Connect(ctx, name)
}

var testOptions = Options{Clients: []int{4}, Duration: 200 * time.Millisecond, Timeout: time.Minute}

func isAutocommitRole(resultName string) bool {
	patternName, roleName, _ := strings.Cut(resultName, "/")
	return slices.ContainsFunc(patterns, func(candidate pattern) bool {
		return candidate.name == patternName && slices.ContainsFunc(candidate.roles, func(r role) bool { return r.name == roleName && r.isAutocommit })
	})
}

func TestPatternsKeepTheirInvariants(t *testing.T) {
	results, err := Run(t.Context(), nodeTarget{node: sqltest.StartNode(t)}, testOptions, io.Discard)
	require.NoError(t, err)
	require.NoError(t, JoinViolations(results))
	require.GreaterOrEqual(t, len(results), len(patterns))
	for _, result := range results {
		require.Positive(t, result.Count, result.Name)
		require.Subset(t, map[string]int64{"40001": result.Errors["40001"], "40P01": result.Errors["40P01"]}, result.Errors, "%s: %v", result.Name, result.ErrorExamples)
		require.Zero(t, result.CommitFailureCount, "%s: %v", result.Name, result.ErrorExamples)
		if isAutocommitRole(result.Name) {
			require.Empty(t, result.ErrorExamples, result.Name)
		}
	}
}

func TestViolationsAndFailuresAreReported(t *testing.T) {
	m := measurement{Options: testOptions, target: nodeTarget{node: sqltest.StartNode(t)}, clientCount: 1, pattern: pattern{
		tables: []string{`CREATE TABLE t (id int UNIQUE DEFERRABLE INITIALLY DEFERRED); INSERT INTO t VALUES (1)`},
		roles: []role{
			{storedQuery: `SELECT 0`, run: func(*operation) {}},
			{run: func(o *operation) { o.expectEqual(2, o.queryInteger(`SELECT 1`)) }},
			{run: func(o *operation) { o.query(`SELECT 1 / 0`) }},
			{run: func(o *operation) { o.query(`INSERT INTO t VALUES (1)`) }},
		},
		violationQuery: `SELECT id FROM t`,
	}}
	results, err := m.run(t.Context())
	require.NoError(t, err)
	for _, expected := range []string{"0 writes are stored", "expected 2, got 1", "violate the invariant"} {
		require.ErrorContains(t, JoinViolations(results), expected)
	}
	require.Equal(t, map[string]int64{"22012": int64(results[2].StatementFailureCount)}, results[2].Errors)
	require.Equal(t, map[string]int64{"23505": int64(results[3].CommitFailureCount)}, results[3].Errors)
}
