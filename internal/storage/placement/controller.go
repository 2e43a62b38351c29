package placement

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// candidateCount is the number of random nodes of other groups that are considered for moves at a time.
	candidateCount = 2
	// minPlanDelay bounds the rate of planning while actions keep finishing.
	minPlanDelay = 5 * time.Millisecond

	// These delays are in units of Config.Interval.
	receivedBalanceDelay = 10 // After a leadership arrives, so that loads settle before it moves again.
	isolatedBalanceDelay = 2  // After an isolation, so that the new range's load is known.
	maxPollDelay         = 16 // Between two polls of loads.
	urgentPollDelay      = 2  // The same, after a failed poll and while the node leads a hot range that is unpinned.
	isolationMovePeriod  = 20 // The length of ledRange.isolatedUntil.
	overloadDelay        = 10 // For which a primary is overloaded before it gives leaderships away.
	primaryReturnDelay   = 60 // For which it has the capacity for such a leadership before that returns.
)

// Node is the storage node that a Controller runs on.
type Node struct {
	ID       kv.NodeID
	Store    *replica.Store
	Server   *concurrency.Server
	Endpoint *rpc.Endpoint
	Router   *routing.Router
	Gossip   *membership.Gossip
	Logger   *slog.Logger
	// SystemDatabase holds the layout.
	SystemDatabase kv.Database
	Engine         *engine.Engine
	Settings       *clusterconfig.Cache
	// AllocateRangeID returns an unused ID.
	AllocateRangeID func(ctx context.Context) (kv.RangeID, error)
	// ReadProcessorTimes is nil in a simulation.
	ReadProcessorTimes func() ProcessorTimes
	// CountAction is called after each completed action.
	CountAction func(kind string)
}

// Controller runs placement on one node. It is safe for concurrent use.
type Controller struct {
	config Config
	node   Node
	wakeUp chan struct{}
	// payload is the local one, except for its part in disk.
	payload atomic.Pointer[heartbeatPayload]
	disk    atomic.Pointer[diskReport]

	// mutex guards the fields below and every ledRange.
	mutex   sync.Mutex
	planner planner
	// view is the source of planner.topology, or nil if that is outdated.
	view     *membership.View
	ranges   map[kv.RangeID]*ledRange
	holdings holdings
	// reservations holds the accepted offers that have not arrived.
	reservations map[reservationKey]reservation
	// departures holds, by range, the time until which a local replica that has been replaced is expected to be removed.
	departures map[kv.RangeID]time.Duration
	// isolatedAt holds, by prefix, the recently isolated databases whose range has not appeared.
	isolatedAt map[string]time.Duration
	// polledLoads holds the heartbeatPayloads of the candidates and the nodes of the local group that are not peers. A
	// node that did not answer has nil.
	polledLoads                     map[kv.NodeID][]byte
	isPolling                       bool
	measuredAt, polledAt, pollDelay time.Duration
	monitor                         *healthMonitor
	// peers is the input of monitor.
	peers map[kv.NodeID]peerObservation
	speed speedMonitor
	// speedTotals is the latest input of speed, and bulkWork the next one's.
	speedTotals speedSample
	bulkWork    float64

	leadsSystemRange, isLayoutTaskRunning bool
	layoutSchedule                        layoutSchedule
	joins                                 joinHistory
	// layoutSourceID has the layout of planner.latestLayoutVersion, and layoutFetchCount counts the attempts to fetch it.
	layoutSourceID   kv.NodeID
	layoutFetchCount int
}

// NewController returns a controller that serves placement's procedures on mux.
func NewController(config Config, node Node, mux *control.Mux) *Controller {
	if usage, err := node.Engine.FS.GetDiskUsage(node.Engine.Directory); err == nil {
		config.diskBytes = int64(min(usage.TotalBytes, math.MaxInt64))
	}
	config, now := config.applyDefaults(), clock.System.Now()
	c := &Controller{
		config: config, node: node, wakeUp: make(chan struct{}, 1), measuredAt: now,
		planner: planner{
			config: config, localID: node.ID, startedAt: now, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
			loads: map[kv.NodeID]nodeLoad{}, peerReachability: map[kv.NodeID]bool{}, retired: map[kv.NodeID]bool{},
			avoidedUntil: map[kv.NodeID]time.Duration{}, disks: map[kv.NodeID]diskReport{}, slowNodes: map[kv.NodeID]bool{},
		},
		ranges: map[kv.RangeID]*ledRange{}, reservations: map[reservationKey]reservation{}, isolatedAt: map[string]time.Duration{},
		departures: map[kv.RangeID]time.Duration{}, monitor: newHealthMonitor(config, node.ID, now), peers: map[kv.NodeID]peerObservation{},
	}
	c.disk.Store(&diskReport{})
	c.planner.degraded = c.monitor.degraded
	c.planner.setLayout(&layout{})
	c.withState(func() {})
	getLoadProcedure.HandleNode(mux, c.handleGetLoad)
	control.ListSlotCellsProcedure.HandleNode(mux, c.handleListSlotCells)
	getLayoutProcedure.HandleNode(mux, c.handleGetLayout)
	allocateRangeIDProcedure.HandleNode(mux, c.handleAllocateRangeID)
	offerProcedure.HandleNode(mux, c.handleOffer)
	mergeProcedure.HandleRange(mux, c.handleMergeProposal)
	control.SplitProcedure.HandleRange(mux, c.handleSplit)
	control.TransferProcedure.HandleRange(mux, c.handleTransfer)
	return c
}

// Run plans and executes actions until ctx is done, and returns once none is running.
func (c *Controller) Run(ctx context.Context) {
	go c.monitorDisks(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	for tick := clock.AfterAligned(c.config.Interval); ; {
		isTick := false
		select {
		case <-ctx.Done():
			return
		case <-tick:
			isTick, tick = true, clock.AfterAligned(c.config.Interval)
		case <-c.wakeUp:
			time.Sleep(minPlanDelay)
		}
		c.withState(func() {
			if isTick {
				c.observeHealthLocked()
				c.measureLoadLocked()
				c.observeSpeedLocked()
				if nodeIDs := c.choosePolledNodesLocked(); len(nodeIDs) > 0 {
					group.Go(func() { c.pollLoads(ctx, nodeIDs) })
				}
				if task := c.chooseLayoutTaskLocked(); task != nil {
					group.Go(func() { c.runLayoutTask(ctx, task) })
				}
			}
			for _, planned := range c.planner.planActions(slices.Collect(maps.Values(c.ranges))) {
				led := c.ranges[planned.descriptor.RangeID]
				group.Go(func() { c.runAction(ctx, led, planned) })
			}
		})
	}
}

// Wake makes the controller plan before the next interval. It does not block.
func (c *Controller) Wake() {
	select {
	case c.wakeUp <- struct{}{}:
	default:
	}
}

// withState calls use under the mutex, after it has brought the state up to date.
func (c *Controller) withState(use func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := &c.planner
	p.now = clock.System.Now()
	c.updateTopologyLocked()
	c.updatePeersLocked()
	c.updateRangesLocked()
	c.updateLocalLoadLocked()
	use()
}

func (c *Controller) updateTopologyLocked() {
	if view := c.node.Gossip.GetView(); view != c.view {
		c.view, c.planner.topology = view, newTopology(markRetired(view, c.planner.retired))
		announcer := c.planner.topology.layoutAnnouncer
		c.observeLayoutVersionLocked(announcer.NodeID, announcer.LayoutVersion)
		if announcer.LayoutVersion == c.planner.latestLayoutVersion {
			c.layoutSourceID = announcer.NodeID
		}
	}
}

// observeHealthLocked updates the verdicts on degraded nodes.
func (c *Controller) observeHealthLocked() {
	p := &c.planner
	p.hasSlowLog = c.node.Store.HasSlowLog()
	maps.DeleteFunc(p.avoidedUntil, func(_ kv.NodeID, until time.Duration) bool { return p.now >= until })
	for _, nodeID := range c.monitor.observe(p.now, c.node.Store.IsSlow(), c.peers) {
		report := c.peers[nodeID].report
		if nodeID == c.node.ID {
			report = c.monitor.report
		}
		c.node.Logger.Warn("node is degraded, so it loses its leaderships and then its replicas", "degraded_node_id", nodeID,
			"is_slow", report.IsSlow, "its_broken_links", report.BrokenLinks, "local_broken_links", c.monitor.report.BrokenLinks)
	}
}

// updateRangesLocked follows the store's led ranges.
func (c *Controller) updateRangesLocked() {
	statuses := c.node.Store.ListRanges(keys.ClusterSpan)
	now, previous := c.planner.now, c.ranges
	c.ranges, c.leadsSystemRange = make(map[kv.RangeID]*ledRange, len(previous)), false
	for _, status := range statuses {
		rangeID := status.Descriptor.RangeID
		if local, _ := status.Descriptor.FindReplica(c.node.ID); !local.IsLearner {
			delete(c.reservations, reservationKey{rangeID: rangeID})
		}
		if status.LeaderNodeID != c.node.ID {
			continue
		}
		led := previous[rangeID]
		if led == nil {
			led = c.startTrackingLocked(status.Descriptor)
		}
		led.setDescriptor(status.Descriptor, now)
		led.size, led.lagging = rangeSize{Bytes: status.SizeBytes, DatabaseCount: status.DatabaseCount}, status.ListLaggingNodes()
		if _, isIsolated := c.isolatedAt[string(status.Descriptor.Span.Start)]; isIsolated && status.DatabaseCount == 1 {
			delete(c.isolatedAt, string(status.Descriptor.Span.Start))
			led.markIsolated(c.config, now)
		}
		c.ranges[rangeID], c.leadsSystemRange = led, c.leadsSystemRange || led.isSystem()
	}
	maps.DeleteFunc(c.reservations, func(_ reservationKey, reserved reservation) bool { return now > reserved.expiresAt })
	maps.DeleteFunc(c.isolatedAt, func(_ string, at time.Duration) bool { return now-at > isolationMovePeriod*c.config.Interval })
	maps.DeleteFunc(c.departures, func(_ kv.RangeID, expiresAt time.Duration) bool { return now > expiresAt })
	c.node.Store.GetHeadroomMeter().SetReserved(c.sumReservedBytesLocked())
	c.holdings = c.measureReplicasLocked(statuses)
	for rangeID, led := range c.ranges {
		led.isFragment = c.holdings.fragments[rangeID]
	}
}

// startTrackingLocked continues the load statistics of a leadership that arrived by an offer.
func (c *Controller) startTrackingLocked(descriptor *kv.RangeDescriptor) *ledRange {
	now := c.planner.now
	led := &ledRange{descriptor: descriptor, coolSince: now}
	key := reservationKey{rangeID: descriptor.RangeID, isLeadership: true}
	if reserved, isReserved := c.reservations[key]; isReserved {
		delete(c.reservations, key)
		led.ruPerSecond, led.isMeasured, led.coolSince = reserved.RUPerSecond, true, now-reserved.CoolFor
		led.markReceived(c.config, now, reserved.Reason)
		if reserved.MergeTarget != nil {
			c.joinMergeLocked(led, reserved.MergeTarget)
		}
	}
	return led
}

// Retire makes a node count as draining, and so as dead while it is down.
func (c *Controller) Retire(nodeID kv.NodeID) {
	c.withState(func() { c.planner.retired[nodeID], c.view = true, nil })
	c.Wake()
}

// IsRetired reports whether Retire has been called for a node.
func (c *Controller) IsRetired(nodeID kv.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.planner.retired[nodeID]
}

// DescribeLocalNode returns control.Node's IsDegraded and ReplicaGroup.
func (c *Controller) DescribeLocalNode() (isDegraded bool, replicaGroup int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isDegraded = c.planner.degraded[c.node.ID]
	return isDegraded, c.planner.localGroupIndex + 1
}

// HasHandovers reports whether this node leads a range that a follower could take over.
func (c *Controller) HasHandovers() (hasHandovers bool) {
	c.withState(func() {
		for _, led := range c.ranges {
			hasHandovers = hasHandovers || c.planner.planHandover(led) != nil
		}
	})
	return hasHandovers
}

// GetTargetReplicaCount returns the number of live voters below which a range is under-replicated.
func (c *Controller) GetTargetReplicaCount(descriptor *kv.RangeDescriptor) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTopologyLocked()
	known := c.planner.topology
	return min(known.getReplicaTarget(c.config, descriptor), max(known.nodeCount, len(listVoters(descriptor))))
}

// ListHotDatabases returns up to limit of the busiest databases in the latest measurement.
func (c *Controller) ListHotDatabases(limit int) []control.HotDatabase {
	loads := map[string]float64{}
	c.withState(func() {
		for _, led := range c.ranges {
			for _, database := range led.hottest {
				if !led.isSystem() {
					loads[keys.GetDatabaseName(database.prefix)] += database.ruPerSecond
				}
			}
		}
	})
	return control.RankDatabases(loads, limit)
}
