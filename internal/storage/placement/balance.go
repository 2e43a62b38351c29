package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A move for balance must gain more than these parts of the source's score or replica count.
	scoreMargin        = 0.1
	replicaCountMargin = 0.05
)

// offer asks a node to take a replica or a leadership. The target judges it by its own current load, so stale loads
// cause refusals and not a stampede.
type offer struct {
	RangeID      kv.RangeID
	IsLeadership bool
	Reason       reason
	RUPerSecond  float64
	// CoolFor is the time since the range's coolSince.
	CoolFor time.Duration
	// MergeTarget is set if the range is the right side of a merge.
	MergeTarget *mergeProposal
	// Source is the load of the node that the move relieves.
	Source nodeLoad
}

func (p *planner) makeOffer(led *ledRange, planned *action) offer {
	relievedID := p.localID
	if planned.reason == reasonReplicaCount {
		relievedID = planned.source
	}
	return offer{
		RangeID: planned.descriptor.RangeID, IsLeadership: planned.kind == actionTransfer, Reason: planned.reason,
		RUPerSecond: led.ruPerSecond, CoolFor: p.now - led.coolSince, MergeTarget: led.getMergeTarget(p.now), Source: p.getLoad(relievedID),
	}
}

// computeScore counts a leadership as 1, and the load of two barely hot databases as 1 more. So the leader of a viral
// database gives its other ranges away.
func (c Config) computeScore(load nodeLoad) float64 {
	return float64(load.LeaderCount) + load.RUPerSecond/float64(2*c.HotRUPerSecond)
}

// isWorthwhile reports whether an offer improves the balance enough, given its target's load.
func (c Config) isWorthwhile(proposed offer, target nodeLoad) bool {
	switch proposed.Reason {
	case reasonReplicaCount:
		return float64(target.ReplicaCount+1) < float64(proposed.Source.ReplicaCount)*(1-replicaCountMargin)
	case reasonLoad:
		sourceScore := c.computeScore(proposed.Source)
		target.LeaderCount++
		target.RUPerSecond += proposed.RUPerSecond
		return c.computeScore(target) < sourceScore-max(0.5, scoreMargin*sourceScore)
	case reasonIsolation:
		// Leaving the former neighbors' leader is a gain by itself, unless the target has a hot database too.
		return target.RUPerSecond < proposed.Source.RUPerSecond-proposed.RUPerSecond/2
	default:
		return true
	}
}

func (p *planner) compareScores(a, b kv.NodeID) int {
	return cmp.Compare(p.config.computeScore(p.getLoad(a)), p.config.computeScore(p.getLoad(b)))
}

func (p *planner) compareLoads(a, b kv.NodeID) int {
	return cmp.Compare(p.getLoad(a).RUPerSecond, p.getLoad(b).RUPerSecond)
}

func (p *planner) listAvailableFollowers(led *ledRange) []kv.NodeID {
	return slices.DeleteFunc(listVoters(led.descriptor), func(nodeID kv.NodeID) bool {
		return nodeID == p.localID || p.getHealth(nodeID) != healthAvailable || slices.Contains(led.lagging, nodeID)
	})
}

func (p *planner) isWorthMoving(led *ledRange, why reason, source, target kv.NodeID) bool {
	return p.config.isWorthwhile(offer{Reason: why, RUPerSecond: led.ruPerSecond, Source: p.getLoad(source)}, p.getLoad(target))
}

func (p *planner) canBalance(led *ledRange) bool {
	return p.now >= max(led.balanceAt, led.mergingUntil)
}

func (p *planner) isHot(led *ledRange) bool {
	return led.ruPerSecond >= float64(p.config.HotRUPerSecond)
}

// planLeaderMove moves a leadership, which copies no data, to a less loaded follower.
func (p *planner) planLeaderMove(led *ledRange) *action {
	followers := p.listAvailableFollowers(led)
	if len(followers) == 0 || !p.canBalance(led) {
		return nil
	}
	why, compare := reasonLoad, p.compareScores
	if p.now < led.isolatedUntil {
		why, compare = reasonIsolation, p.compareLoads
	}
	if target := slices.MinFunc(followers, compare); p.isWorthMoving(led, why, p.localID, target) {
		return &action{kind: actionTransfer, target: target, reason: why}
	}
	return nil
}

// planReplicaMove moves a follower to a candidate: for a hot range so that the leadership can follow, and otherwise to
// even out the replica counts.
func (p *planner) planReplicaMove(led *ledRange) *action {
	if !p.canBalance(led) || !p.isSettled(led) {
		return nil
	}
	voters := listVoters(led.descriptor)
	for _, candidate := range p.candidates {
		if hasReplica(led.descriptor, candidate) || p.getHealth(candidate) != healthAvailable {
			continue
		}
		sources := slices.DeleteFunc(removeNode(voters, p.localID), func(source kv.NodeID) bool {
			return p.countDomains(append(removeNode(voters, source), candidate)) < p.countDomains(voters)
		})
		if len(voters) == 1 {
			sources = voters
		} else if len(sources) == 0 {
			continue
		}
		if p.isHot(led) {
			if p.isWorthMoving(led, reasonLoad, p.localID, candidate) {
				source := slices.MaxFunc(sources, p.compareScores)
				return &action{kind: actionChangeReplicas, source: source, target: candidate, reason: reasonLoad}
			}
		} else if source := slices.MaxFunc(sources, p.compareReplicaCounts); p.isWorthMoving(led, reasonReplicaCount, source, candidate) {
			return &action{kind: actionChangeReplicas, source: source, target: candidate, reason: reasonReplicaCount}
		}
	}
	return nil
}
