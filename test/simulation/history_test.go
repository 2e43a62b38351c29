package simulation

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/workload/verify"
	"github.com/baltra/baltradb/internal/workload/verify/check"
)

// TestClientHistory runs the workload and the checks of `baltradb workload verify` under faults.
func TestClientHistory(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		const duration = 20 * time.Second
		c := s.startCluster("source", chooseOne(s.random, 3, 4, 5), s.objectStore.formatURL("backup"))
		run, err := verify.Prepare(context.Background(), c.client, verify.Options{
			Seed: s.seed, Duration: time.Hour, Timeout: requestTimeout, Prefix: "verify", PackedDatabases: 1, SplitDatabases: 1, IdleDatabases: 4,
			LoadRows: 500, Load: 0.05, MoveInterval: time.Second,
		}, io.Discard)
		s.requireNoError(err, "create the databases")
		ledgers := newLedgerWorkload(c, 2)
		stopLedgers := ledgers.startClients()
		ctx, stopClients := context.WithCancel(context.Background())
		go func() {
			defer stopClients()
			c.injectFaults(duration)
		}()
		report := check.CheckHistory(run.Record(ctx))
		s.requireNoError(report.WriteTable(os.Stdout), "print the report")
		for _, result := range report.Results {
			if result.ViolationCount > 0 {
				s.reportViolation("check %q: %s", result.Name, strings.Join(result.Violations, "\n"))
			}
		}
		stopLedgers()
		c.checkConsistency()
		c.checkRestore(ledgers)
	})
}
