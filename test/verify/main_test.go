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

// maxRoundCount bounds the rounds in which a slow machine gathers the evidence that a test needs.
const maxRoundCount = 10

func TestMain(m *testing.M) { harness.Main(m) }

// startCluster starts a cluster that splits, merges and moves ranges all the time.
func startCluster(t *testing.T, storageFlags ...string) *harness.Cluster {
	return harness.StartCluster(t, harness.Options{
		StorageNodeCount: 4,
		QueryFlags:       []string{"--read-cache=always"},
		StorageFlags:     append(storageFlags, "--max-range-bytes=512KiB", "--merge-delay=1s", "--placement-interval=200ms", "--dead-node-timeout=3s"),
	})
}

// recorder runs the verify workload in rounds that continue one history.
type recorder struct {
	t   *testing.T
	run *verify.Run
}

// expectNoFaults makes every error that only a fault explains a violation.
func expectNoFaults(options *verify.Options) { options.NoFaults = true }

func newRecorder(t *testing.T, cluster *harness.Cluster, sqlAddresses []string, changes ...func(*verify.Options)) recorder {
	target, err := client.NewCluster(cluster.Admin, sqlAddresses, nil)
	require.NoError(t, err)
	target.SetHTTPURLs(cluster.GetManifest().AdminURLs, nil)
	options := verify.Options{
		Seed: 1, Duration: time.Hour, Timeout: harness.Timeout, Prefix: "verify", Load: 1, LoadRows: 2000,
		PackedDatabases: 1, SplitDatabases: 1, IdleDatabases: 20, MoveInterval: 500 * time.Millisecond,
	}
	for _, change := range changes {
		change(&options)
	}
	run, err := verify.Prepare(t.Context(), target, options, io.Discard)
	require.NoError(t, err)
	return recorder{t, run}
}

// recordRound runs the clients until act returns, and checks the history of all rounds.
func (r recorder) recordRound(act func()) *check.Report {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	recorded := make(chan *history.History, 1)
	go func() { recorded <- r.run.Record(ctx) }()
	act()
	cancel()
	return check.CheckHistory(<-recorded)
}

func formatReport(t *testing.T, report *check.Report) string {
	var text strings.Builder
	require.NoError(t, report.WriteTable(&text))
	return text.String()
}
