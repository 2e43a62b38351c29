package e2e

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/test/harness"
)

func TestOverloadWorkload(t *testing.T) {
	const arguments = "overload --databases 3 --idle 2 --reports 1 --rate 50 --first-query-rate 20 --quiet 0s --event 1s --storm-rate 30 --storm-connections 8 "
	cluster := harness.StartCluster(t, harness.Options{QueryNodeCount: 2})
	for name, scenario := range map[string]struct{ flags, expectedRow string }{
		"spike":     {"--spike-rate 150", "pooled"},
		"loss":      {"--scenario node-loss", "pooled"},
		"cold":      {"--scenario cold-start", "pool filling"},
		"loops":     {"--scenario request-loops --noisy-apps 1 --pool-size 1", "request-loops"},
		"pages":     {"--scenario viral-pages --noisy-rate 20", "viral-pages"},
		"uploads":   {"--scenario uploads --noisy-apps 2", "uploads"},
		"tcp":       {"--scenario connection-per-query --storm-source 127.0.0.2", "connection per query"},
		"http":      {"--scenario connection-per-query --storm-transport http", "connection per query"},
		"websocket": {"--scenario connection-per-query --storm-transport websocket", "connection per query"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runWorkload(t, cluster, arguments+scenario.flags+" --prefix "+name, io.Discard)
			require.NotNil(t, result.Phases[0].FindRow(scenario.expectedRow))
		})
	}
}
