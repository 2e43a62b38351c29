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
	result := runWorkload(t, harness.StartCluster(t, harness.Options{}), arguments, io.Discard)
	require.Equal(t, 2, result.GeneratorCount)
	require.Nil(t, result.Phases[0].FindRow("app mix"))
	for _, name := range []string{"page of five statements", "steady", "viral writes", "runaway", "neighbor's first query", "null server", "first query, slowest 1%: query"} {
		require.NotNil(t, result.Phases[2].FindRow(name), name)
	}
}
