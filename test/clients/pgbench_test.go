//go:build clients

package clients

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPgbench(t *testing.T) {
	uri := startServer(t)(t)
	runProgram(t, ".", uri, "pgbench", "--initialize", "--quiet", uri)
	for _, protocol := range []string{"simple", "extended", "prepared"} {
		output := runProgram(t, ".", uri, "pgbench", "--no-vacuum", "--client=4", "--transactions=25", "--protocol="+protocol, uri)
		require.Contains(t, output, "actually processed: 100/100", protocol)
	}
	const balanceQuery = `SELECT count(*), sum(delta) = ALL (
		SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
		UNION ALL SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_history`
	require.Equal(t, "300|t\n", runProgram(t, ".", uri, "psql", "--no-psqlrc", "--no-align", "--tuples-only", "--command="+balanceQuery, uri))
}
