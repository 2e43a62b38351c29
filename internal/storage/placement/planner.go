package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

type actionKind string

const (
	actionSplit   actionKind = "split"   // At keys, or in half if there are none.
	actionIsolate actionKind = "isolate" // The databases whose prefixes are keys.
	actionMerge   actionKind = "merge"   // With the right neighbor.
	// actionChangeReplicas adds a replica on target and then removes the one on source. Either may be zero.
	actionChangeReplicas actionKind = "change_replicas"
	actionTransfer       actionKind = "transfer" // The leadership, to target.
)

// reason says what a move is for, and so when its target refuses it.
type reason string

const (
	reasonRequired     reason = "required" // Repair, drain or merge: only a busy target refuses.
	reasonReplicaCount reason = "replica_count"
	reasonLoad         reason = "load"
	reasonIsolation    reason = "isolation"
)

type action struct {
	kind           actionKind
	descriptor     *kv.RangeDescriptor
	keys           [][]byte
	source, target kv.NodeID
	reason         reason
}

// pace names a group of actions of which a node runs a limited number at a time.
type pace int

const (
	paceIsolation pace = iota
	paceBounds
	paceRepair
	paceLeaderBalance
	paceReplicaBalance
	paceCount
)

var paceLimits = [paceCount]int{paceIsolation: 8, paceBounds: 4, paceRepair: 4, paceLeaderBalance: 1, paceReplicaBalance: 1}

func (a *action) getPace() pace {
	switch {
	case a.kind == actionIsolate:
		return paceIsolation
	case a.kind == actionSplit || a.kind == actionMerge:
		return paceBounds
	case a.reason == reasonRequired:
		return paceRepair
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
	// candidates are a few random nodes with fresh loads, to which replicas may move for balance.
	candidates []kv.NodeID
	// unreachable holds the peers whose heartbeats have stopped, which gossip notices later.
	unreachable map[kv.NodeID]bool
	// retired holds the nodes that an operator drained while they were down.
	retired map[kv.NodeID]bool
}

// planActions returns the actions to start now, and records them as running. It reorders ranges.
func (p *planner) planActions(ranges []*ledRange) []*action {
	slices.SortFunc(ranges, func(a, b *ledRange) int {
		return cmp.Or(cmp.Compare(b.ruPerSecond, a.ruPerSecond), cmp.Compare(a.descriptor.RangeID, b.descriptor.RangeID))
	})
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
		planned.descriptor, led.running = led.descriptor, planned
		actions = append(actions, planned)
	}
	return actions
}

// planRange returns the most urgent action for a range, or nil.
func (p *planner) planRange(led *ledRange) *action {
	for _, plan := range []func(*ledRange) *action{
		p.planIsolation, p.planRepair, p.planSplit, p.planAlignment, p.planLeaderMove, p.planMerge, p.planReplicaMove,
	} {
		if planned := plan(led); planned != nil {
			return planned
		}
	}
	return nil
}

// health orders nodes by how much a range should rely on them.
type health int

const (
	healthAvailable health = iota
	healthDown             // Not serving, but expected back.
	healthDraining
	healthDead
)

func (p *planner) getMember(nodeID kv.NodeID) membership.Member {
	if member, isKnown := p.topology.FindMember(nodeID); isKnown {
		return member
	}
	return membership.Member{NodeID: nodeID, DownSince: p.startedAt}
}

func (p *planner) getHealth(nodeID kv.NodeID) health {
	switch member := p.getMember(nodeID); {
	case isAvailable(member) && !p.unreachable[nodeID]:
		return healthAvailable
	case member.IsLive && member.IsDraining:
		return healthDraining
	case member.IsLive:
		return healthDown
	case member.IsReplaced || member.IsDraining || p.retired[nodeID] || p.now-member.DownSince >= p.config.DeadNodeTimeout:
		return healthDead
	default:
		return healthDown
	}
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
