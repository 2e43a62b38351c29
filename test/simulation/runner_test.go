// Package simulation runs whole clusters, from the client protocols to the backup store, in the virtual time of testing/synctest.
// See CONTRIBUTING.md.
package simulation

import (
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/test/simulation/machine"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "first seed")
	seedCount     = flag.Uint64("seeds", 1, "number of seeds of each test")
	runsLongTests = flag.Bool("long", false, "also run the tests that take hours of virtual time")
	stallTimeout  = flag.Duration("stall-timeout", time.Minute, "real time without progress of the virtual time after which a seed fails")
)

// seedVariable is set in the child process that runs one seed.
const seedVariable = "BALTRADB_SIMULATION_SEED"

var failureExpression = regexp.MustCompile(`(?ms)^(VIOLATION|panic: |fatal error: ).*`)

// runSeeds runs scenario once per seed, each in a child process. Pooled channels cannot pass from one synctest bubble to the next, and
// a panic of a node ends only its own seed.
func runSeeds(t *testing.T, scenario func(*simulation)) {
	if text, isChild := os.LookupEnv(seedVariable); isChild {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err)
		invariants.SetVariationSeed(seed)
		var tickCount atomic.Int64
		go detectStall(&tickCount)
		synctest.Test(t, func(*testing.T) {
			// A bubble starts in the year 2000, which precedes the origin of clock.System.
			time.Sleep(time.Second - clock.System.Now())
			go func() {
				for range time.Tick(100 * time.Millisecond) {
					tickCount.Add(1)
				}
			}()
			s := newSimulation(seed)
			scenario(s)
			s.logger.Info("passed")
			// synctest.Test would wait for the goroutines of every node.
			os.Exit(0)
		})
	}
	t.Parallel()
	testName := t.Name()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runChildProcess(t, testName, seed)
		})
	}
}

// detectStall runs outside the bubble. Virtual time advances only while every goroutine is durably blocked, which excludes a wait for a
// mutex, for a real socket, or for a channel that was created outside the bubble.
func detectStall(tickCount *atomic.Int64) {
	for previous := int64(-1); tickCount.Load() != previous; time.Sleep(*stallTimeout) {
		previous = tickCount.Load()
	}
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2) // A strings.Builder does not fail.
	fmt.Printf("%s\nVIOLATION: these goroutines have stopped the virtual time for %v:\n", &stacks, *stallTimeout)
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if strings.Contains(stack, "synctest bubble") && !strings.Contains(stack, "(durable)") && !strings.Contains(stack, "[coroutine") {
			fmt.Println(stack)
		}
	}
	os.Exit(1)
}

func runChildProcess(t *testing.T, testName string, seed uint64) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+testName+"$", "-stall-timeout="+stallTimeout.String())
	// The environment has no credentials or configuration of a real object store.
	command.Env = []string{
		fmt.Sprint(seedVariable, "=", seed), "GOMAXPROCS=1", "GOGC=200", "TMPDIR=" + t.TempDir(), "HOME=" + t.TempDir(),
		"AWS_ACCESS_KEY_ID=simulation", "AWS_SECRET_ACCESS_KEY=simulation", "AWS_EC2_METADATA_DISABLED=true",
	}
	output, exitError := command.CombinedOutput()
	if exitError == nil && !testing.Verbose() {
		return
	}
	logFile, err := os.CreateTemp("", fmt.Sprintf("baltradb-%s-%d-*.log", testName, seed))
	require.NoError(t, err)
	defer logFile.Close()
	_, err = logFile.Write(output)
	require.NoError(t, err)
	t.Log("log file:", logFile.Name())
	if strings.HasPrefix(testName, "TestOpenBug") && strings.Contains(string(output), "replication of every range has failed") {
		t.Skip("expected failure")
	} else if exitError != nil {
		t.Fatalf("%v; repeat with: go test ./test/simulation -run %s -seed %d\n%.3000s", exitError, testName, seed, failureExpression.Find(output))
	}
}

// simulation is the state of one seed. The seed determines the configuration and every random stream of this package, but neither
// the order of goroutines nor the nodes' uses of math/rand.
type simulation struct {
	// mountID is replica.Config.MountID. Unless it is set, each start of a storage node follows a reboot.
	mountID string

	seed uint64
	// random belongs to the scenario's goroutine.
	random     *rand.Rand
	startTime  time.Time
	logger     *slog.Logger
	network    *machine.Network
	conditions machine.Conditions
	// clientProcess opens the connections of applications and operators. No fault affects it.
	clientProcess *machine.Process
	objectStore   *objectStore
	// unsavedCopies has the entries of each NAME-unsaved-* database of a recovery.
	unsavedCopies map[string]content
	// hasPartialTransactions is set for the suspended databases and unsaved copies that a recovery has made of several ranges.
	hasPartialTransactions map[string]bool
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{seed: seed, startTime: time.Now(), unsavedCopies: map[string]content{}, hasPartialTransactions: map[string]bool{}}
	s.random, s.logger = s.makeRandom("scenario"), s.makeLogger("simulation")
	delay := chooseOne(s.random, 50*time.Microsecond, 500*time.Microsecond, 2*time.Millisecond)
	s.conditions = machine.Conditions{MinDelay: delay, MeanJitter: chooseOne(s.random, 0, delay/4, delay)}
	s.network = machine.NewNetwork(seed, s.conditions)
	s.clientProcess = s.network.AddMachine().StartProcess()
	s.objectStore = startObjectStore(s)
	s.logger.Info("started", "seed", seed, "conditions", s.conditions)
	return s
}

// makeRandom returns a stream that depends only on the seed and on streamName.
func (s *simulation) makeRandom(streamName string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(streamName))
	return rand.New(rand.NewPCG(s.seed, hash.Sum64()))
}

// makeLogger returns a logger that prints the virtual time since the start.
func (s *simulation) makeLogger(processName string) *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Value.Kind() == slog.KindTime {
			return slog.String(attribute.Key, fmt.Sprintf("%.3f", attribute.Value.Time().Sub(s.startTime).Seconds()))
		}
		return attribute
	}})).With("process", processName)
}

// reportViolation ends the seed. Any goroutine may call it.
func (s *simulation) reportViolation(format string, arguments ...any) {
	fmt.Printf("VIOLATION at %.3f s: %s\n", time.Since(s.startTime).Seconds(), fmt.Sprintf(format, arguments...))
	os.Exit(1)
}

func (s *simulation) requireNoError(err error, operation string) {
	if err != nil {
		s.reportViolation("%s: %v", operation, err)
	}
}

const (
	// requestTimeout exceeds the longest fault.
	requestTimeout = 2 * time.Minute
	retryTimeout   = 5 * time.Minute
	retryDelay     = 500 * time.Millisecond
)

// retryUntilSuccess reports a violation if attempt still fails after retryTimeout.
func (s *simulation) retryUntilSuccess(operation string, attempt func(context.Context) error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryDelay) {
		if err := callWithTimeout(attempt); err == nil {
			return
		} else if time.Now().After(deadline) {
			s.reportViolation("%s has failed for %v: %v", operation, retryTimeout, err)
		}
	}
}

func callWithTimeout(request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return request(ctx)
}

func chooseOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// drawDuration returns a duration below limit. Short ones are more frequent.
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Float64() * random.Float64() * float64(limit))
}
