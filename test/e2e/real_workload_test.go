package e2e

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/test/harness"
)

func TestRealWorkload(t *testing.T) {
	const arguments = "real --step local --databases 40 --active-percent 10 --median-kb 10 --connections 12 --rate 300 --first-query-rate 20 " +
		"--modes writes --viral-rate 50 --neighbors 10 --steady 1 --runaway-rows 10 --idle 1s --warmup 0s --mix 1s --ramp 0s --duration 2s"
	cluster := harness.StartCluster(t, harness.Options{})
	result := runWorkload(t, cluster, arguments, io.Discard)
	require.Equal(t, 2, result.GeneratorCount)
	require.Nil(t, result.Phases[0].FindRow("app mix"))
	for _, name := range []string{"page of five statements", "steady", "viral writes", "runaway", "neighbor's first query", "null server", "first query, slowest 1%: query"} {
		require.NotNil(t, result.Phases[2].FindRow(name), name)
	}
	for _, generatorIndex := range []string{"0", "1"} {
		_, err := cluster.RunCommand(t, "workload", "real", "--step=delete", "--databases=40", "--generator-count=2", "--generator-index", generatorIndex)
		require.NoError(t, err)
	}
	for database, err := range cluster.Admin.ListDatabases(harness.NewContext(t)) {
		require.NoError(t, err)
		require.Fail(t, "the step delete has left a database", database.Name)
	}
}
