// Package containment runs every built-in function, operator and type, and every form of statement, with huge, deeply
// nested and exponentially growing inputs on real query nodes. It compares each node's CPU time with the charge, its
// memory with --memory, and the time to cancel with a limit.
//
// By default it runs a sample, with limits that hold on a loaded machine. For all cases and the strict limits:
//
//	go test ./test/containment -timeout 2h -cases . -query-nodes 8
package containment

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/test/harness"
)

var (
	casePattern    = flag.String("cases", "", "run all cases whose names match this regular expression, with the strict limits")
	isTolerant     = flag.Bool("tolerant", false, "run the cases of -cases with the limits that hold on a loaded machine")
	queryNodeCount = flag.Int("query-nodes", 1, "number of query nodes that run cases at the same time")
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	nodeMemorySize = 1 << 30
	// cancelDelay is how long a case may run.
	cancelDelay = 700 * time.Millisecond
	// fixedCPUTime covers what a node does beside the case, such as collecting the garbage of the one before.
	fixedCPUTime = 100 * time.Millisecond
	// wakeUpTime is what an otherwise idle node spends on waking threads for one storage request. A request unit is defined
	// by a read on a busy node, where requests share those wake-ups, so it is not charged.
	wakeUpTime = 100 * time.Microsecond
)

// limits are what a case may take.
type limits struct {
	cancelTime time.Duration
	// cpuRatio is the node's CPU time divided by the charge.
	cpuRatio float64
}

var strictLimits, tolerantLimits = limits{100 * time.Millisecond, 1.5}, limits{10 * time.Second, 3}

type testCase struct{ name, statement string }

// sampledNames are the cases of the default run, beside every sampleStride-th of all.
var sampledNames = regexp.MustCompile(`^statement (doubling (views|columns|types)|large (lookup keys|numbers|normal forms|output))$`)

const sampleStride = 199

func TestExtremeInputsAreContained(t *testing.T) {
	cases, applied := slices.Concat(listStatementCases(), listCallCases()), strictLimits
	isSelected := func(index int) bool { return index%sampleStride == 0 || sampledNames.MatchString(cases[index].name) }
	if pattern := regexp.MustCompile(*casePattern); *casePattern != "" {
		isSelected = func(index int) bool { return pattern.MatchString(cases[index].name) }
	}
	if *casePattern == "" || *isTolerant {
		applied = tolerantLimits
	}
	queue := make(chan testCase, len(cases))
	for index := range cases {
		if isSelected(index) {
			queue <- cases[index]
		}
	}
	close(queue)
	require.NotEmpty(t, queue)
	t.Logf("running %d of %d cases", len(queue), len(cases))
	cluster := harness.StartCluster(t, harness.Options{
		StorageNodeCount: 1, QueryNodeCount: *queryNodeCount, QueryFlags: []string{fmt.Sprint("--memory=", nodeMemorySize)},
	})
	var group sync.WaitGroup
	outcomes := outcomeCounter{counts: map[string]int{}}
	for index := range cluster.QueryNodes {
		runner := newCaseRunner(t, cluster, index)
		group.Go(func() {
			for next := range queue {
				outcomes.add(runner.checkCase(next, applied))
			}
		})
	}
	group.Wait()
	t.Logf("outcomes by SQLSTATE: %v", outcomes.counts)
}

// outcomeCounter shows how many cases reach the code under test, which those of class 42 do not.
type outcomeCounter struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (c *outcomeCounter) add(code string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[cmp.Or(code, "00000")]++
}

// caseRunner has a query node and a database to itself.
type caseRunner struct {
	t          *testing.T
	cluster    *harness.Cluster
	database   harness.Database
	connection *pgconn.PgConn
	processID  int
	metricsURL string
}

func newCaseRunner(t *testing.T, cluster *harness.Cluster, nodeIndex int) *caseRunner {
	database := cluster.CreateDatabase(t, fmt.Sprint("node", nodeIndex), harness.LargeBudget)
	connection := database.Connect(t, nodeIndex)
	harness.Execute(t, connection, setupStatement)
	for _, name := range extensionNames {
		harness.Execute(t, connection, `CREATE EXTENSION "`+name+`"`)
	}
	node := cluster.QueryNodes[nodeIndex]
	return &caseRunner{t: t, cluster: cluster, database: database, connection: connection.PgConn(), processID: node.ProcessID, metricsURL: node.MetricsURL}
}

// outcome is what one execution took.
type outcome struct {
	code                          string
	elapsed, cpuTime, chargedTime time.Duration
	requestCount                  int
	peakMemorySize                uint64
}

// checkCase runs a case that takes long a second time, and then cancels it halfway. It returns the first SQLSTATE.
func (r *caseRunner) checkCase(checked testCase, applied limits) (code string) {
	for delay := cancelDelay; delay > strictLimits.cancelTime; {
		var result outcome
		var failures []string
		// A busy machine can delay any one execution. It cannot cause an error or use the node's memory.
		for attemptCount := 0; attemptCount == 0 || attemptCount < 3 && len(failures) > 0; attemptCount++ {
			result, failures = r.execute(checked.statement, delay), nil
			if result.elapsed > delay+applied.cancelTime {
				failures = append(failures, "slow cancellation")
			}
			if float64(result.cpuTime-fixedCPUTime-time.Duration(result.requestCount)*wakeUpTime) > applied.cpuRatio*float64(result.chargedTime) {
				failures = append(failures, "undercharged")
			}
			if result.peakMemorySize > nodeMemorySize || strings.HasPrefix(result.code, "XX") {
				failures = append(failures, "memory or internal error")
				break
			}
		}
		if len(failures) > 0 {
			r.t.Errorf("%s: %s: %+v, canceled after %v: %.240s", checked.name, strings.Join(failures, ", "), result, delay, checked.statement)
		}
		if delay == cancelDelay {
			code = result.code
		}
		if delay != cancelDelay || len(failures) > 0 {
			break
		}
		delay = min(result.elapsed, cancelDelay) / 2
	}
	return code
}

func (r *caseRunner) execute(statement string, delay time.Duration) (result outcome) {
	t, ctx := r.t, context.Background()
	resetPeakMemorySize(t, r.processID)
	startRequestCount := r.getRequestCount()
	startCharge, startCPUTime, startTime, canceled := getChargedTime(t, r.cluster, r.database.Name), getCPUTime(t, r.processID), time.Now(), make(chan struct{})
	timer := time.AfterFunc(delay, func() { assert.NoError(t, r.connection.CancelRequest(ctx)); close(canceled) })
	timeoutContext, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	err := r.connection.Exec(timeoutContext, statement).Close()
	result.code, result.elapsed, result.cpuTime = sqltest.GetCode(err), time.Since(startTime), getCPUTime(t, r.processID)-startCPUTime
	if !timer.Stop() {
		<-canceled
	}
	// The query takes the unreported cost to storage.
	require.NoError(t, r.connection.Exec(ctx, "ROLLBACK; SELECT FROM other").Close(), "after %.240s: %v", statement, err)
	result.chargedTime, result.requestCount = getChargedTime(t, r.cluster, r.database.Name)-startCharge, r.getRequestCount()-startRequestCount
	result.peakMemorySize = getPeakMemorySize(t, r.processID)
	return result
}

var requestCountPattern = regexp.MustCompile(`(?m)^baltradb_kv_request_duration_seconds_count (.*)$`)

func (r *caseRunner) getRequestCount() int {
	response, err := http.Get(r.metricsURL)
	require.NoError(r.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	count, err := strconv.ParseFloat(string(requestCountPattern.FindSubmatch(metrics)[1]), 64)
	require.NoError(r.t, err)
	return int(count)
}
