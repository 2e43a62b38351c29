package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

type actionKind string

const (
	actionSplit   actionKind = "split"   // At keys, or in half if there are none.
	actionIsolate actionKind = "isolate" // The databases whose prefixes are keys.
	actionMerge   actionKind = "merge"   // With the right neighbor.
	// actionChangeReplicas adds a replica on target and removes the one on source. Either may be zero. If the range would have
	// a voter too many, the new one replaces the least useful.
	actionChangeReplicas actionKind = "change_replicas"
	actionTransfer       actionKind = "transfer" // The leadership, to target.
)

// reason says what a move is for, and so when its target refuses it.
type reason string

const (
	reasonRequired          reason = "required"            // Repair, drain or merge: only a busy target refuses.
	reasonLastResort        reason = "last_resort"         // Repair without an available target: a degraded one accepts too.
	reasonRelocation        reason = "relocation"          // To the range's group or cell, or from a node without headroom.
	reasonReplicaCount      reason = "replica_count"       // Within a group.
	reasonGroupReplicaCount reason = "group_replica_count" // To another group.
	reasonPrimary           reason = "primary"             // To the leader of the range's cell.
	reasonOperator          reason = "operator"
	reasonSize              reason = "size"       // Within a group.
	reasonGroupSize         reason = "group_size" // To another group.
	reasonLoad              reason = "load"
	reasonIsolation         reason = "isolation"
)

type action struct {
	kind           actionKind
	descriptor     *kv.RangeDescriptor
	keys           [][]byte
	source, target kv.NodeID
	reason         reason
}

// pace names a class of actions of which a node runs a limited number at a time.
type pace int

const (
	paceIsolation pace = iota
	paceBounds
	paceRepair
	paceRelocation
	paceLeaderBalance
	paceReplicaBalance
	paceCount
)

var paceLimits = [paceCount]int{
	paceIsolation: 8, paceBounds: 4, paceRepair: 4, paceRelocation: 2, paceLeaderBalance: 1, paceReplicaBalance: 1,
}

func (a *action) getPace() pace {
	switch {
	case a.kind == actionIsolate:
		return paceIsolation
	case a.kind == actionSplit || a.kind == actionMerge:
		return paceBounds
	case a.reason == reasonRequired || a.reason == reasonLastResort:
		return paceRepair
	case a.reason == reasonRelocation:
		return paceRelocation
	case a.kind == actionTransfer:
		return paceLeaderBalance
	default:
		return paceReplicaBalance
	}
}

// planner holds everything that a node's decisions depend on.
type planner struct {
	config  Config
	localID kv.NodeID
	random  *rand.Rand
	// startedAt is when the node started, and so since when the nodes that are missing from the view are down.
	startedAt, now time.Duration
	topology       topology
	// loads holds the local node's current load and the last known loads of some others.
	loads map[kv.NodeID]nodeLoad
	// disks has the same nodes.
	disks map[kv.NodeID]diskReport
	// layout is empty until one has been read or fetched, and localGroupIndex is this node's group in it.
	layout          *layout
	localGroupIndex int
	// latestLayoutVersion is the highest version that any node is known to have. It is at least layout.Version.
	latestLayoutVersion uint64
	// candidates are a few random nodes of other groups with fresh loads, to which unpinned ranges may move.
	candidates []kv.NodeID
	// peerReachability says, for each node that shares a range with this one, whether its heartbeats arrive.
	peerReachability map[kv.NodeID]bool
	// degraded is the healthMonitor's verdict.
	degraded map[kv.NodeID]degradation
	// slowNodes holds each node's speedReport.isSlow.
	slowNodes map[kv.NodeID]bool
	// hasSlowLog is replica.Store.HasSlowLog.
	hasSlowLog bool
	// avoidedUntil holds the nodes that failed to take a replica, and are not chosen as targets meanwhile.
	avoidedUntil map[kv.NodeID]time.Duration
	// retired holds the nodes that an operator drained while they were down.
	retired  map[kv.NodeID]bool
	budget   moveBudget
	capacity capacity
}

// planActions returns the actions to start now, and records them as running. It reorders ranges.
func (p *planner) planActions(ranges []*ledRange) []*action {
	slices.SortFunc(ranges, func(a, b *ledRange) int {
		return cmp.Or(cmp.Compare(b.ruPerSecond, a.ruPerSecond), cmp.Compare(a.descriptor.RangeID, b.descriptor.RangeID))
	})
	p.observeCapacity()
	var runningCounts [paceCount]int
	for _, led := range ranges {
		if led.running != nil {
			runningCounts[led.running.getPace()]++
		}
	}
	var actions []*action
	for _, led := range ranges {
		if led.running != nil || p.now < led.retryAt {
			continue
		}
		planned := p.planRange(led)
		if planned == nil || runningCounts[planned.getPace()] >= paceLimits[planned.getPace()] {
			continue
		}
		runningCounts[planned.getPace()]++
		p.budget.addCharge(p.config, p.now, planned.countTokens())
		planned.descriptor, led.running = led.descriptor, planned
		actions = append(actions, planned)
	}
	return actions
}

// planRange returns the most urgent action for a range, or nil.
func (p *planner) planRange(led *ledRange) *action {
	for _, plan := range []func(*ledRange) *action{
		p.planIsolation, p.planRepair, p.planSlowHandover, p.planSizeSplit, p.planAlignment, p.planSpaceMove, p.planRelocation, p.planSlotSplit,
		p.planLeaderMove, p.planMerge, p.planReplicaMove, p.planGroupMove, p.planSizeMove,
	} {
		if planned := plan(led); planned != nil {
			return planned
		}
	}
	return nil
}

// isSettled reports whether all replicas of a range are voters that have caught up, on available nodes.
func (p *planner) isSettled(led *ledRange) bool {
	return len(led.lagging) == 0 && !slices.ContainsFunc(led.descriptor.Replicas, func(replica kv.ReplicaDescriptor) bool {
		return replica.IsLearner || p.getHealth(replica.NodeID) != healthAvailable
	})
}

// getLoad assumes that a node of unknown load is like this one.
func (p *planner) getLoad(nodeID kv.NodeID) nodeLoad {
	if load, isKnown := p.loads[nodeID]; isKnown {
		return load
	}
	return p.loads[p.localID]
}
