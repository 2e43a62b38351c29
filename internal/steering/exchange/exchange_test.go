package exchange

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/steering"
)

var errInjected = errors.New("injected failure")

type nodeState struct {
	health                                          steering.Health
	isSilent, isRefusing, isUnlisted, isWithoutData bool
	isDraining                                      bool
	pollCount, measurementCount                     int
}

// testFleet runs a poller and the reporters of warm nodes in virtual time.
type testFleet struct {
	poller     *Poller
	stopPoller context.CancelFunc
	reporters  []*Reporter

	mutex         sync.Mutex
	states        []nodeState
	isStorageDown bool
}

func makeIP(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)})
}

func runFleet(t *testing.T, nodeCount int, test func(t *testing.T, f *testFleet)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // The last measurements end.
		defer cancel()
		f := &testFleet{states: make([]nodeState, nodeCount)}
		for index := range nodeCount {
			f.reporters = append(f.reporters, NewReporter(ctx, f.makeReporterConfig(index)))
		}
		time.Sleep(time.Minute)
		f.poller = NewPoller(PollerConfig{
			ListLiveNodes: f.listLiveNodes, CallNode: f.callNode, Logger: slog.New(slog.DiscardHandler),
			ListSlots: func(context.Context) ([]steering.Slot, error) { return nil, nil },
		})
		require.Empty(t, f.poller.ChooseNodes(0, 0))
		ctx, f.stopPoller = context.WithCancel(ctx)
		go f.poller.Run(ctx)
		time.Sleep(2 * time.Second)
		require.Len(t, f.countChoices(), nodeCount)
		test(t, f)
	})
}

// updateNode returns the new state.
func (f *testFleet) updateNode(index int, update func(*nodeState)) nodeState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update(&f.states[index])
	return f.states[index]
}

func (f *testFleet) getNode(index int) nodeState { return f.updateNode(index, func(*nodeState) {}) }

func (f *testFleet) makeReporterConfig(index int) ReporterConfig {
	return ReporterConfig{
		MeasureHealth: func(interval time.Duration) steering.Health {
			time.Sleep(interval)
			return f.updateNode(index, func(s *nodeState) { s.measurementCount++ }).health
		},
		CheckHealth: func() error {
			if f.getNode(index).isWithoutData {
				return errInjected
			}
			return nil
		},
		IsDraining:    func() bool { return f.getNode(index).isDraining },
		ListAddresses: func() []netip.Addr { return []netip.Addr{makeIP(index)} },
		Loads:         &steering.LoadMeter{},
		MakeKey:       func(string) steering.Key { return 7 },
	}
}

func (f *testFleet) listLiveNodes(context.Context) (nodes []steering.Node, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStorageDown {
		return nil, errInjected
	}
	for index, state := range f.states {
		if !state.isUnlisted {
			nodes = append(nodes, steering.Node{Address: strconv.Itoa(index)})
		}
	}
	return nodes, nil
}

func (f *testFleet) callNode(ctx context.Context, address string, request []byte) ([]byte, error) {
	index, _ := strconv.Atoi(address)
	state := f.updateNode(index, func(s *nodeState) { s.pollCount++ })
	if state.isSilent {
		<-ctx.Done()
	}
	if state.isSilent || state.isRefusing {
		return nil, errInjected
	}
	return f.reporters[index].HandlePoll(request)
}

// countChoices returns how often each node is the first choice for evenly spread keys.
func (f *testFleet) countChoices() map[netip.Addr]int {
	counts := map[netip.Addr]int{}
	for index := range uint32(4096) {
		if nodes := f.poller.ChooseNodes(steering.Key(index<<20), rand.Uint64()); len(nodes) > 0 {
			counts[nodes[0][0]]++
		}
	}
	return counts
}

func TestFailedNodeLeavesAnswersWithinOneSecond(t *testing.T) {
	for name, state := range map[string]nodeState{
		"silent": {isSilent: true}, "refusing": {isRefusing: true}, "draining": {isDraining: true}, "without storage": {isWithoutData: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 8, func(t *testing.T, f *testFleet) {
				before := f.countChoices()
				f.updateNode(2, func(s *nodeState) { *s = state })
				time.Sleep(time.Second)
				require.NotContains(t, f.countChoices(), makeIP(2))
				f.updateNode(2, func(s *nodeState) { *s = nodeState{} })
				time.Sleep(pollTimeout + time.Second)
				require.Equal(t, before, f.countChoices())
			})
		})
	}
}

func TestOnlyNodeThatIsSlowerThanTheOthersLosesConnections(t *testing.T) {
	for _, health := range []steering.Health{{Utilization: 0.9}, {StealShare: 0.3}, {QueueDelay: 8 * time.Millisecond}} {
		runFleet(t, 8, func(t *testing.T, f *testFleet) {
			f.updateNode(2, func(s *nodeState) { s.health = health })
			time.Sleep(3 * time.Second)
			require.Less(t, f.countChoices()[makeIP(2)], 25)
			for index := range f.reporters {
				f.updateNode(index, func(s *nodeState) { s.health = health })
			}
			time.Sleep(30 * time.Second)
			require.Equal(t, 512, f.countChoices()[makeIP(2)])
		})
	}
}

func TestReportedDatabaseSpreadsWithinOneSecond(t *testing.T) {
	runFleet(t, 8, func(t *testing.T, f *testFleet) {
		preferred := f.poller.ChooseNodes(7, 0)[0]
		f.reporters[5].config.Loads.AddWork("viral", 20_000)
		time.Sleep(time.Second)
		require.False(t, slices.Equal(preferred, f.poller.ChooseNodes(7, 0)[0]))
	})
}

func TestStorageOutageKeepsAnswers(t *testing.T) {
	runFleet(t, 8, func(t *testing.T, f *testFleet) {
		before := f.countChoices()
		for index := range f.reporters {
			f.updateNode(index, func(s *nodeState) { s.isWithoutData, f.isStorageDown = true, true })
		}
		time.Sleep(5 * time.Minute)
		require.Equal(t, before, f.countChoices())
	})
}

func TestRouterThatIsCutOffChoosesNothing(t *testing.T) {
	runFleet(t, 8, func(t *testing.T, f *testFleet) {
		for index := 1; index < 8; index++ {
			f.updateNode(index, func(s *nodeState) { s.isSilent = true })
		}
		time.Sleep(time.Second)
		require.Empty(t, f.countChoices())
		// Storage confirms that the others are down.
		for index := 1; index < 8; index++ {
			f.updateNode(index, func(s *nodeState) { s.isUnlisted = true })
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, map[netip.Addr]int{makeIP(0): 4096}, f.countChoices())
		time.Sleep(maxAbsenceCount * listingInterval)
		pollCount := f.getNode(1).pollCount
		time.Sleep(time.Minute)
		require.Equal(t, pollCount, f.getNode(1).pollCount)
	})
}

func TestCostsAreBounded(t *testing.T) {
	runFleet(t, 300, func(t *testing.T, f *testFleet) {
		pollCount := f.getNode(0).pollCount
		time.Sleep(5 * time.Second)
		require.InDelta(t, 5*maxPollRate/300, f.getNode(0).pollCount-pollCount, 1)
		f.stopPoller()
		time.Sleep(maxUnreadReportCount*reportInterval + time.Second)
		measurementCount := f.getNode(0).measurementCount
		time.Sleep(time.Minute)
		require.Equal(t, measurementCount, f.getNode(0).measurementCount)
	})
}
