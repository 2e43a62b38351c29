// Package verify runs the independent history check against real processes.
package verify

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/verify"
	"github.com/baltra/baltradb/internal/workload/verify/check"
	"github.com/baltra/baltradb/internal/workload/verify/history"
	"github.com/baltra/baltradb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startCluster starts a cluster that splits, merges and moves ranges all the time.
func startCluster(t *testing.T, storageFlags ...string) *harness.Cluster {
	return harness.StartCluster(t, harness.Options{
		StorageNodeCount: 4,
		StorageFlags:     append(storageFlags, "--max-range-bytes=512KiB", "--merge-delay=1s", "--placement-interval=200ms", "--dead-node-timeout=3s"),
	})
}

// runWorkload records a history while act runs, through sqlAddresses, and checks it.
func runWorkload(t *testing.T, cluster *harness.Cluster, sqlAddresses []string, act func()) (report *check.Report, table string) {
	target, err := client.NewCluster(cluster.Admin, sqlAddresses, nil)
	require.NoError(t, err)
	run, err := verify.Prepare(t.Context(), target, verify.Options{
		Seed: 1, Duration: time.Hour, Timeout: harness.Timeout, Prefix: "verify", Load: 1, LoadRows: 2000,
		PackedDatabases: 1, SplitDatabases: 1, IdleDatabases: 20, MoveInterval: 500 * time.Millisecond,
	}, io.Discard)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	recorded := make(chan *history.History, 1)
	go func() { recorded <- run.Record(ctx) }()
	act()
	cancel()
	report = check.CheckHistory(<-recorded)
	var text strings.Builder
	require.NoError(t, report.WriteTable(&text))
	return report, text.String()
}
