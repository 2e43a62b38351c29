package placement

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// candidateCount is the number of random nodes that are considered for moves at a time.
	candidateCount = 2
	// minPlanDelay bounds the rate of planning while actions keep finishing.
	minPlanDelay = 5 * time.Millisecond

	// These delays are in units of Config.Interval.
	receivedBalanceDelay = 10 // After a leadership arrives, so that loads settle before it moves again.
	isolatedBalanceDelay = 2  // After an isolation, so that the new range's load is known.
	maxPollDelay         = 16 // Between two choices of candidates.
	isolationMovePeriod  = 20 // The length of ledRange.isolatedUntil.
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
	// AllocateRangeID returns an unused ID.
	AllocateRangeID func(ctx context.Context) (kv.RangeID, error)
	// CountAction is called after each completed action.
	CountAction func(kind string)
}

// Controller runs placement on one node. It is safe for concurrent use.
type Controller struct {
	config Config
	node   Node
	wakeUp chan struct{}
	// encodedLoad is the local nodeLoad, for heartbeats.
	encodedLoad atomic.Pointer[[]byte]

	// mutex guards the fields below and every ledRange.
	mutex        sync.Mutex
	planner      planner
	ranges       map[kv.RangeID]*ledRange
	replicaCount int
	// reservations holds the accepted offers that have not arrived.
	reservations map[reservationKey]reservation
	// departures holds, by range, the time until which a local replica that has been replaced is expected to be removed.
	departures map[kv.RangeID]time.Duration
	// isolatedAt holds, by prefix, the recently isolated databases whose range has not appeared.
	isolatedAt                      map[string]time.Duration
	candidateLoads                  map[kv.NodeID]nodeLoad
	measuredAt, polledAt, pollDelay time.Duration
}

// NewController returns a controller that serves placement's procedures on mux.
func NewController(config Config, node Node, mux *control.Mux) *Controller {
	config, now := config.applyDefaults(), clock.System.Now()
	c := &Controller{
		config: config, node: node, wakeUp: make(chan struct{}, 1), measuredAt: now,
		planner: planner{
			config: config, localID: node.ID, startedAt: now, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
			loads: map[kv.NodeID]nodeLoad{}, unreachable: map[kv.NodeID]bool{}, retired: map[kv.NodeID]bool{},
		},
		ranges: map[kv.RangeID]*ledRange{}, reservations: map[reservationKey]reservation{}, isolatedAt: map[string]time.Duration{},
		departures: map[kv.RangeID]time.Duration{},
	}
	c.withState(func() {})
	getLoadProcedure.HandleNode(mux, func(context.Context, control.None) (nodeLoad, error) { return c.getLocalLoad(), nil })
	offerProcedure.HandleNode(mux, c.handleOffer)
	mergeProcedure.HandleRange(mux, c.handleMergeProposal)
	control.SplitProcedure.HandleRange(mux, c.handleSplit)
	control.TransferProcedure.HandleRange(mux, c.handleTransfer)
	return c
}

// Run plans and executes actions until ctx is done, and returns once none is running.
func (c *Controller) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	ticker := time.NewTicker(c.config.Interval)
	defer ticker.Stop()
	for {
		isTick := false
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			isTick = true
		case <-c.wakeUp:
			time.Sleep(minPlanDelay)
		}
		c.withState(func() {
			if isTick {
				c.measureLoadLocked()
				if candidates := c.chooseCandidatesLocked(); candidates != nil {
					group.Go(func() { c.pollCandidates(ctx, candidates) })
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
	clear(p.loads)
	clear(p.unreachable)
	maps.Copy(p.loads, c.candidateLoads)
	for _, peer := range c.node.Store.ListPeers() {
		p.unreachable[peer.NodeID] = !peer.IsLive
		if load, err := decodeLoad(peer.Load); err == nil {
			p.loads[peer.NodeID] = load
		}
	}
	c.updateRangesLocked()
	c.updateLocalLoadLocked()
	use()
}

func (c *Controller) updateTopologyLocked() {
	if view := c.node.Gossip.GetView(); view != c.planner.topology.View {
		c.planner.topology, c.pollDelay = newTopology(view), 0
	}
}

// updateRangesLocked follows the store's led ranges.
func (c *Controller) updateRangesLocked() {
	statuses := c.node.Store.ListRanges(keys.ClusterSpan)
	now, previous := c.planner.now, c.ranges
	c.ranges = make(map[kv.RangeID]*ledRange, len(previous))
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
			led = c.startHistoryLocked(status.Descriptor)
		}
		led.setDescriptor(status.Descriptor, now)
		led.size, led.lagging = rangeSize{Bytes: status.SizeBytes, DatabaseCount: status.DatabaseCount}, nil
		for _, follower := range status.Followers {
			if !follower.IsCaughtUp {
				led.lagging = append(led.lagging, follower.NodeID)
			}
		}
		if _, isIsolated := c.isolatedAt[string(status.Descriptor.Span.Start)]; isIsolated && status.DatabaseCount == 1 {
			delete(c.isolatedAt, string(status.Descriptor.Span.Start))
			led.markIsolated(c.config, now)
		}
		c.ranges[rangeID] = led
	}
	maps.DeleteFunc(c.reservations, func(_ reservationKey, reserved reservation) bool { return now > reserved.expiresAt })
	maps.DeleteFunc(c.isolatedAt, func(_ string, at time.Duration) bool { return now-at > isolationMovePeriod*c.config.Interval })
	maps.DeleteFunc(c.departures, func(_ kv.RangeID, expiresAt time.Duration) bool { return now > expiresAt })
	c.replicaCount = c.countReplicasLocked(statuses)
}

// countReplicasLocked returns the number of replicas that this node will hold when the moves in progress are complete.
func (c *Controller) countReplicasLocked(statuses []replica.RangeStatus) int {
	rangeIDs := make(map[kv.RangeID]bool, len(statuses))
	for _, status := range statuses {
		if _, isDeparting := c.departures[status.Descriptor.RangeID]; !isDeparting {
			rangeIDs[status.Descriptor.RangeID] = true
		}
	}
	for key := range c.reservations {
		if !key.isLeadership {
			rangeIDs[key.rangeID] = true
		}
	}
	return len(rangeIDs)
}

// startHistoryLocked continues the history of a leadership that arrived by an offer.
func (c *Controller) startHistoryLocked(descriptor *kv.RangeDescriptor) *ledRange {
	now := c.planner.now
	led := &ledRange{descriptor: descriptor, coolSince: now}
	key := reservationKey{rangeID: descriptor.RangeID, isLeadership: true}
	if reserved, isReserved := c.reservations[key]; isReserved {
		delete(c.reservations, key)
		led.ruPerSecond, led.isMeasured, led.coolSince = reserved.RUPerSecond, true, now-reserved.CoolFor
		led.balanceAt = now + receivedBalanceDelay*c.config.Interval
		if reserved.MergeTarget != nil {
			c.joinMergeLocked(led, reserved.MergeTarget)
		}
	}
	return led
}

func (c *Controller) updateLocalLoadLocked() {
	load := nodeLoad{ReplicaCount: c.replicaCount, LeaderCount: len(c.ranges)}
	for _, led := range c.ranges {
		load.RUPerSecond += led.ruPerSecond
	}
	for key, reserved := range c.reservations {
		if key.isLeadership {
			load.LeaderCount++
			load.RUPerSecond += reserved.RUPerSecond
		}
	}
	c.planner.loads[c.node.ID] = load
	encoded := load.encode()
	c.encodedLoad.Store(&encoded)
}

func (c *Controller) measureLoadLocked() {
	now := c.planner.now
	// A tick that was delayed is followed by an early one, whose rates would be noise.
	if now-c.measuredAt < c.config.Interval/2 {
		return
	}
	seconds := (now - c.measuredAt).Seconds()
	c.measuredAt = now
	measured := map[kv.RangeID]concurrency.RangeLoad{}
	for _, load := range c.node.Server.TakeLoad() {
		measured[load.RangeID] = load
	}
	for rangeID, led := range c.ranges {
		var hottest []databaseLoad
		for _, database := range measured[rangeID].Hottest {
			hottest = append(hottest, databaseLoad{prefix: database.Prefix, ruPerSecond: database.Cost.ToRequestUnits() / seconds})
		}
		led.recordLoad(c.config, now, measured[rangeID].Cost.ToRequestUnits()/seconds, hottest)
	}
	c.updateLocalLoadLocked()
}

// GetEncodedLoad returns the payload of this node's heartbeats. It does not block.
func (c *Controller) GetEncodedLoad() []byte { return *c.encodedLoad.Load() }

func (c *Controller) getLocalLoad() nodeLoad {
	load, _ := decodeLoad(c.GetEncodedLoad()) // The controller encoded it.
	return load
}

// Retire makes a node that is down count as dead.
func (c *Controller) Retire(nodeID kv.NodeID) {
	c.withState(func() { c.planner.retired[nodeID] = true })
	c.Wake()
}

// IsRetired reports whether Retire has been called for a node.
func (c *Controller) IsRetired(nodeID kv.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.planner.retired[nodeID]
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
