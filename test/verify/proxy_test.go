package verify

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/workload/verify/check"
	"github.com/baltra/baltradb/test/harness"
)

const (
	minBugDuration = 4 * time.Second
	minHitCount    = 10
)

// injectedBug replaces text in the bytes that pass a proxy, in either direction, by text that is no longer.
type injectedBug struct {
	name, original, replacement, expectedCheck string
}

// A proxy before each query node makes the real cluster look broken, so this tests the scenarios and the recorder
// together with the checkers. The bugs of one run affect different checks.
func TestInjectedBugsAreFound(t *testing.T) {
	cluster := startCluster(t)
	for _, bugs := range [][]injectedBug{
		{
			{"apply appends that were rolled back", "ROLLBACK TO nested", "RELEASE nested", check.Durability},
			{"lose an increment", "value = value + 1", "value = value + 0", check.Counters},
			{"lock another key", "try_advisory_lock(1)", "try_advisory_lock(2)", check.AdvisoryLocks},
			{"repeat sequence values", "nextval('tickets_id_seq')", "1", check.Sequences},
			{"omit the retry hint", "retry after", "again after", check.Throttling},
			{"report an internal error", "C23502", "CXX000", check.Errors},
			{"skip part of a migration", "ALTER TABLE subjects ALTER", "--", check.AtomicDDL},
			{"skip part of a bulk write", "SET version = excluded.version", "SET version = 0", check.BulkWrites},
			{"skip rows of an aggregate", "FROM events WHERE kind = $1", "FROM events WHERE kind > $1", check.Aggregates},
			{"miss rows in an index", "FROM loaded WHERE tag >= 0", "FROM loaded WHERE tag >= 9", check.Loads},
			{"miss a child", "FROM children WHERE family = $1)", "FROM children WHERE family =-$1)", check.Constraints},
		},
		{
			{"commit half of a pipeline", "pipeline_second SET value = value + 1", "pipeline_second SET value = value", check.Pipelines},
			{"omit rows from a dump", "SELECT version FROM archive_", "SELECT 0       FROM archive_", check.Dumps},
			{"keep a savepoint's writes", "ROLLBACK TO attempt", "RELEASE attempt", check.Savepoints},
			{"leave a claimed job ready", "is_done = true WHERE id = $1", "is_done = false WHERE id =$1", check.SkipLocked},
			{"lose rows of a temporary table", "SELECT count(*) AS amount", "SELECT 0 AS amount", check.TemporaryTables},
		},
		{
			{"run a transaction without isolation", "BEGIN\x00", "     \x00", check.Serializability},
		},
	} {
		proxy := &faultyProxy{bugs: bugs, hitCounts: make([]atomic.Int64, len(bugs))}
		var addresses []string
		for _, node := range cluster.QueryNodes {
			addresses = append(addresses, proxy.start(t, node.Address))
		}
		injectBugs := func() {
			proxy.isActive.Store(true)
			time.Sleep(minBugDuration)
			for index, bug := range bugs {
				harness.WaitUntil(t, "the proxy has injected: "+bug.name, func() bool { return proxy.hitCounts[index].Load() >= minHitCount })
			}
			proxy.isActive.Store(false)
		}
		// Some bugs show only in a race between clients.
		workload := newRecorder(t, cluster, addresses)
		report := workload.recordRound(injectBugs)
		isMissed := func(bug injectedBug) bool { return report.GetResult(bug.expectedCheck).ViolationCount == 0 }
		for round := 1; round < maxRoundCount && slices.ContainsFunc(bugs, isMissed); round++ {
			report = workload.recordRound(injectBugs)
		}
		for _, bug := range bugs {
			require.False(t, isMissed(bug), "bug: %s\n%s", bug.name, formatReport(t, report))
		}
	}
}

// faultyProxy injects bugs while it is active.
type faultyProxy struct {
	bugs      []injectedBug
	hitCounts []atomic.Int64
	isActive  atomic.Bool
}

func (p *faultyProxy) forward(destination, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		content := buffer[:length]
		for index, bug := range p.bugs {
			if p.isActive.Load() && bytes.Contains(content, []byte(bug.original)) {
				p.hitCounts[index].Add(1)
				content = bytes.ReplaceAll(content, []byte(bug.original), fmt.Appendf(nil, "%-*s", len(bug.original), bug.replacement))
			}
		}
		if _, err := destination.Write(content); err != nil {
			return
		}
	}
}

// start returns a new address that leads to serverAddress.
func (p *faultyProxy) start(t *testing.T, serverAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			clientSocket, err := listener.Accept()
			if err != nil {
				return
			}
			serverSocket, err := net.Dial("tcp", serverAddress)
			if err != nil {
				clientSocket.Close()
				continue
			}
			go p.forward(serverSocket, clientSocket)
			go p.forward(clientSocket, serverSocket)
		}
	}()
	return listener.Addr().String()
}
