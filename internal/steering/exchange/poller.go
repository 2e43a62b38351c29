package exchange

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/steering"
)

const (
	// maxPollRate bounds a router's polls per second. Above 150 nodes, the interval therefore exceeds reportInterval.
	maxPollRate = 600
	// A node gets no connection while its poll has been unanswered for more than maxMissedRoundCount rounds. Unlike a duration, that is not
	// reached by a pause of the router.
	maxMissedRoundCount = 2
	pollTimeout         = 5 * time.Second
	// A router that reaches fewer than one in minReachedDivisor of the live nodes is cut off itself, and would overload those few.
	minReachedDivisor = 4
	// loggedRoundCount rounds without a view outlast the nodes' first measurement.
	loggedRoundCount = 8
)

// PollerConfig configures a Poller.
type PollerConfig struct {
	// ListLiveNodes returns the query nodes that announce themselves, and ListSlots the layout.
	ListLiveNodes func(context.Context) ([]steering.Node, error)
	ListSlots     func(context.Context) ([]steering.Slot, error)
	// CallNode calls rpc.MethodHealth.
	CallNode func(ctx context.Context, address string, request []byte) ([]byte, error)
	Logger   *slog.Logger
}

// Poller keeps a router's view current. Its choices wait for no call, and it is safe for concurrent use.
type Poller struct {
	config    PollerConfig
	directory directory
	router    steering.Router
	// view is nil while the router cannot choose.
	view atomic.Pointer[steering.View]

	// Only Run uses these fields.
	nodes            map[string]*polledNode
	baseline         *steering.Health
	failedRoundCount int
}

type polledNode struct {
	// report is nil unless the last finished poll has succeeded.
	report atomic.Pointer[steering.Report]
	// pendingRoundCount is the number of rounds that have begun since the running poll did, its own included. It is zero between polls.
	pendingRoundCount atomic.Int32
}

// NewPoller returns a poller without a view.
func NewPoller(config PollerConfig) *Poller {
	return &Poller{
		config:    config,
		directory: directory{listLiveNodes: config.ListLiveNodes, listSlots: config.ListSlots, logger: config.Logger},
	}
}

// ChooseNodes returns the addresses of one or two nodes for a new connection, the better one first. It returns none without a view.
func (p *Poller) ChooseNodes(key steering.Key, seed uint64) [][]netip.Addr {
	return p.listAddresses(func(view *steering.View) (int, int) {
		return view.ChooseNodes(key, seed, p.router.CountConnection(key))
	})
}

// ChooseAnyNodes is ChooseNodes for a connection whose database is unknown.
func (p *Poller) ChooseAnyNodes(seed uint64) [][]netip.Addr {
	return p.listAddresses(func(view *steering.View) (int, int) { return view.ChooseAnyNodes(seed) })
}

func (p *Poller) listAddresses(chooseNodes func(*steering.View) (first, second int)) [][]netip.Addr {
	view := p.view.Load()
	if view == nil {
		return nil
	}
	first, second := chooseNodes(view)
	if second == steering.NoNode {
		return [][]netip.Addr{view.GetAddresses(first)}
	}
	return [][]netip.Addr{view.GetAddresses(first), view.GetAddresses(second)}
}

var (
	usableNodesMetric     = prometheus.NewDesc("baltradb_steering_nodes", "Query nodes that can get new connections from this router.", nil, nil)
	spreadDatabasesMetric = prometheus.NewDesc("baltradb_steering_spread_databases", "Databases whose load needs several query nodes.", nil, nil)
)

// CollectMetrics is a prometheus.CollectorFunc.
func (p *Poller) CollectMetrics(metrics chan<- prometheus.Metric) {
	var nodeCount, databaseCount int
	if view := p.view.Load(); view != nil {
		nodeCount, databaseCount = view.CountUsableNodes(), view.CountSpreadDatabases()
	}
	metrics <- prometheus.MustNewConstMetric(usableNodesMetric, prometheus.GaugeValue, float64(nodeCount))
	metrics <- prometheus.MustNewConstMetric(spreadDatabasesMetric, prometheus.GaugeValue, float64(databaseCount))
}

// Run polls until ctx ends.
func (p *Poller) Run(ctx context.Context) {
	go p.directory.followTopology(ctx)
	for {
		interval := reportInterval
		current := p.directory.current.Load()
		if current != nil {
			interval = max(interval, time.Duration(len(current.topology.ListNodes()))*time.Second/maxPollRate)
		}
		roundEnd := time.After(interval)
		if current != nil {
			// A slow node delays the others' reports by at most half of a round.
			select {
			case <-p.startPolls(ctx, current.topology):
			case <-time.After(interval / 2):
			}
			p.publishView(current, interval)
		}
		select {
		case <-ctx.Done():
			return
		case <-roundEnd:
		}
	}
}

// startPolls polls each node that has no running poll. The result is closed when those have ended.
func (p *Poller) startPolls(ctx context.Context, topology *steering.Topology) <-chan struct{} {
	request, _ := json.Marshal(poll{Baseline: p.baseline}) // Its numbers were decoded from JSON.
	previous := p.nodes
	p.nodes = make(map[string]*polledNode, len(previous))
	var group sync.WaitGroup
	for _, listed := range topology.ListNodes() {
		node := previous[listed.Address]
		if node == nil {
			node = &polledNode{}
		}
		p.nodes[listed.Address] = node
		if node.pendingRoundCount.Add(1) == 1 {
			group.Go(func() {
				node.report.Store(p.pollNode(ctx, listed.Address, request))
				node.pendingRoundCount.Store(0)
			})
		}
	}
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	return done
}

func (p *Poller) pollNode(ctx context.Context, address string, request []byte) (report *steering.Report) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	reply, err := p.config.CallNode(ctx, address, request)
	if err == nil {
		err = json.Unmarshal(reply, &report)
	}
	if err != nil {
		p.config.Logger.Debug("polling a query node failed", "address", address, "error", err)
		return nil
	}
	return report
}

func (p *Poller) publishView(current *listing, interval time.Duration) {
	reports, reachedCount := make([]*steering.Report, len(p.nodes)), 0
	for index, listed := range current.topology.ListNodes() {
		if node := p.nodes[listed.Address]; node.pendingRoundCount.Load() <= maxMissedRoundCount {
			reports[index] = node.report.Load()
		}
		if reports[index] != nil {
			reachedCount++
		}
	}
	view, baseline := p.router.BuildView(current.topology, reports, interval)
	if view != nil && reachedCount*minReachedDivisor >= current.liveCount {
		p.view.Store(view)
		p.baseline, p.failedRoundCount = &baseline, 0
		return
	}
	p.view.Store(nil)
	p.baseline, p.failedRoundCount = nil, p.failedRoundCount+1
	if p.failedRoundCount == loggedRoundCount {
		p.config.Logger.Warn("too few query nodes can take connections", "answering_count", reachedCount, "live_count", current.liveCount)
	}
}
