package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A move for balance must gain more than these parts of the source's score or replica count.
	scoreMargin        = 0.1
	replicaCountMargin = 0.05
	// groupMoveMargin is the least difference in GroupReplicaCount for a move between groups, which changes both by 1 and
	// is measured with an error of 1.
	groupMoveMargin = 3
)

// offer asks a node to take a replica or a leadership. The target judges it by its own current load, so stale loads
// cause refusals and not a stampede.
type offer struct {
	RangeID      kv.RangeID
	Span         keys.Span
	IsLeadership bool
	Reason       reason
	RUPerSecond  float64
	SizeBytes    int64
	// SenderID has a layout of LayoutVersion.
	SenderID      kv.NodeID
	LayoutVersion uint64
	// CoolFor is the time since the range's coolSince.
	CoolFor time.Duration
	// MergeTarget is set if the range is the right side of a merge.
	MergeTarget *mergeProposal
	// Source is the load of the node that the move relieves.
	Source nodeLoad
}

func (p *planner) makeOffer(led *ledRange, planned *action) offer {
	relievedID := p.localID
	if planned.reason == reasonReplicaCount || planned.reason == reasonSize {
		relievedID = planned.source
	}
	return offer{
		RangeID: planned.descriptor.RangeID, Span: planned.descriptor.Span, IsLeadership: planned.kind == actionTransfer, Reason: planned.reason,
		RUPerSecond: led.ruPerSecond, CoolFor: p.now - led.coolSince, MergeTarget: led.getMergeTarget(p.now), Source: p.getLoad(relievedID),
		SizeBytes: led.size.Bytes, SenderID: p.localID, LayoutVersion: p.layout.Version,
	}
}

// computeScore counts a leadership as 1, and the load of two barely warm databases as 1 more. So the leader of a viral
// database gives its other ranges away.
func (c Config) computeScore(load nodeLoad) float64 {
	return float64(load.LeaderCount) + load.RUPerSecond/(2*c.getWarmRUPerSecond())
}

// isWorthwhile reports whether an offer improves the balance enough, given its target's load.
func (c Config) isWorthwhile(proposed offer, target nodeLoad) bool {
	switch proposed.Reason {
	case reasonReplicaCount:
		return float64(target.ReplicaCount+1) < float64(proposed.Source.ReplicaCount)*(1-replicaCountMargin)
	case reasonGroupReplicaCount:
		return float64(target.GroupReplicaCount+groupMoveMargin) <= float64(proposed.Source.GroupReplicaCount)*(1-replicaCountMargin)
	case reasonSize:
		return improvesSizeBalance(proposed.Source.SizeBytes, target.SizeBytes, proposed.SizeBytes)
	case reasonGroupSize:
		return improvesSizeBalance(proposed.Source.GroupSizeBytes, target.GroupSizeBytes, proposed.SizeBytes)
	case reasonLoad:
		sourceScore := c.computeScore(proposed.Source)
		target.LeaderCount++
		target.RUPerSecond += proposed.RUPerSecond
		return c.computeScore(target) < sourceScore-max(0.5, scoreMargin*sourceScore)
	case reasonPrimary:
		return target.RUPerSecond+proposed.RUPerSecond <= primaryReturnShare*float64(c.PrimaryRUPerSecond)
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

// compareLoads adds to the loads of a cell's nodes, which its packed databases wait for.
func (p *planner) compareLoads(a, b kv.NodeID) int {
	weighLoad := func(nodeID kv.NodeID) float64 {
		return p.getLoad(nodeID).RUPerSecond + float64(p.rankRole(nodeID))*p.config.getWarmRUPerSecond()
	}
	return cmp.Compare(weighLoad(a), weighLoad(b))
}

func (p *planner) listAvailableFollowers(led *ledRange) []kv.NodeID {
	return slices.DeleteFunc(listVoters(led.descriptor), func(nodeID kv.NodeID) bool {
		return nodeID == p.localID || p.getHealth(nodeID) != healthAvailable || slices.Contains(led.lagging, nodeID)
	})
}

func (p *planner) isWorthMoving(led *ledRange, why reason, source, target kv.NodeID) bool {
	if why == reasonLoad && p.slowNodes[target] {
		return false
	}
	return p.config.isWorthwhile(offer{Reason: why, RUPerSecond: led.ruPerSecond, SizeBytes: led.size.Bytes, Source: p.getLoad(source)}, p.getLoad(target))
}

func (p *planner) canBalance(led *ledRange) bool {
	return p.now >= max(led.balanceAt, led.mergingUntil)
}

func (p *planner) isWarm(led *ledRange) bool {
	return led.ruPerSecond >= p.config.getWarmRUPerSecond()
}

// isCooling reports whether a range holds one database that has little load, and is waiting to be packed again.
func (p *planner) isCooling(led *ledRange) bool {
	return !led.isSystem() && p.locateRange(led).isWholeDatabase && p.isUnpinned(led) && !p.isWarm(led) && !p.isLarge(led)
}

// planLeaderMove moves a leadership, which copies no data, to the leader of the range's cell, or else to a less loaded follower in its group.
func (p *planner) planLeaderMove(led *ledRange) *action {
	if p.layout.Version == 0 { // The cell's primary is unknown, and would take the leadership back after receivedBalanceDelay.
		return nil
	} else if led.isSystem() && !p.hasCurrentLayout() { // Its leader's group becomes its group, and moves would delay the first layout.
		return nil
	}
	group := p.getGroup(led)
	followers := slices.DeleteFunc(p.listAvailableFollowers(led), func(nodeID kv.NodeID) bool { return !slices.Contains(group, nodeID) || p.slowNodes[nodeID] })
	// A slow node has already given its leaderships to any faster follower, and an election among slow disks takes seconds.
	if len(followers) == 0 || !p.canBalance(led) || p.hasSlowLog {
		return nil
	}
	if leaderID := p.findCellLeader(led); leaderID != 0 {
		if p.hasCurrentLayout() && slices.Contains(followers, leaderID) {
			if !p.isWorthMoving(led, reasonPrimary, p.localID, leaderID) {
				led.returnAt = p.now + primaryReturnDelay*p.config.Interval
			} else if p.now >= led.returnAt {
				return &action{kind: actionTransfer, target: leaderID, reason: reasonPrimary}
			}
		}
		// A leadership that has left its cell's leader does not soon move on.
		if !p.isOverloaded() || leaderID != p.localID && p.now < led.receivedUntil {
			return nil
		}
	}
	why, compare := reasonLoad, p.compareScores
	if p.now < led.isolatedUntil {
		why, compare = reasonIsolation, p.compareLoads
	} else if p.isCooling(led) {
		return nil
	}
	if target := slices.MinFunc(followers, compare); p.isWorthMoving(led, why, p.localID, target) {
		return &action{kind: actionTransfer, target: target, reason: why}
	}
	return nil
}

// planReplicaMove moves a follower within the range's group: for a warm range without a cell so that the leadership can follow,
// and otherwise to even out the replica counts.
func (p *planner) planReplicaMove(led *ledRange) *action {
	if !p.hasCurrentLayout() || !p.canBalance(led) || p.isLarge(led) {
		return nil
	}
	voters := listVoters(led.descriptor)
	sources, why, compare := voters, reasonReplicaCount, p.compareReplicaCounts
	if len(voters) > 1 {
		sources = removeNode(voters, p.localID)
	}
	sources = subtractNodes(sources, p.listRequiredNodes(led))
	if p.isWarm(led) {
		// Unless the leadership follows, two followers would replace each other without end.
		canLead := func(nodeID kv.NodeID) bool { return p.isWorthMoving(led, reasonLoad, p.localID, nodeID) }
		if p.findCellLeader(led) != 0 || !p.isWorthCopying(led) || slices.ContainsFunc(sources, canLead) {
			return nil
		}
		why, compare = reasonLoad, p.compareScores
	} else if led.isFragment || p.isCooling(led) {
		// Its merge would copy it back.
		return nil
	}
	return p.chooseReplicaMove(led, sources, why, compare)
}

// chooseReplicaMove returns the worthwhile move to the least target by compare, from the greatest of sources, or nil.
func (p *planner) chooseReplicaMove(led *ledRange, sources []kv.NodeID, why reason, compare func(a, b kv.NodeID) int) *action {
	voters := listVoters(led.descriptor)
	var best *action
	for _, target := range p.getGroup(led) {
		for _, source := range sources {
			relievedID := source
			if why == reasonLoad {
				relievedID = p.localID
			}
			isBetter := best == nil || cmp.Or(compare(best.target, target), compare(source, best.source)) > 0
			if isBetter && p.isWorthMoving(led, why, relievedID, target) && p.canReceive(led, target) && p.hasHeadroom(led, target) && p.keepsDiversity(voters, source, target) {
				best = &action{kind: actionChangeReplicas, source: source, target: target, reason: why}
			}
		}
	}
	if best == nil || !p.isSettled(led) {
		return nil
	}
	return best
}

// planGroupMove moves the leadership of an unpinned range to another group, which the replicas then follow: a hot range
// to a less loaded node, and a part of a large database to a group with fewer replicas.
func (p *planner) planGroupMove(led *ledRange) *action {
	if len(p.candidates) == 0 || led.isSystem() || !p.isUnpinned(led) || !p.hasCurrentLayout() || !p.canBalance(led) || !p.isSettled(led) {
		return nil
	}
	why := reasonLoad
	if p.isLarge(led) || p.isWarm(led) && !p.isWorthCopying(led) {
		return nil
	} else if !p.isWarm(led) {
		why = reasonGroupReplicaCount
		if p.locateRange(led).isWholeDatabase {
			return nil
		}
	}
	return p.chooseGroupMove(led, why)
}

func (p *planner) chooseGroupMove(led *ledRange, why reason) *action {
	for _, target := range p.candidates {
		if p.isWorthMoving(led, why, p.localID, target) && p.canReceive(led, target) && p.hasHeadroom(led, target) {
			return &action{kind: actionChangeReplicas, source: p.localID, target: target, reason: why}
		}
	}
	return nil
}

// chooseCandidates returns random nodes of other groups.
func (p *planner) chooseCandidates() (candidates []kv.NodeID) {
	for attempt := 0; attempt < candidateCount && len(p.layout.Groups) > 1; attempt++ {
		index := (p.localGroupIndex + 1 + p.random.IntN(len(p.layout.Groups)-1)) % len(p.layout.Groups)
		if group := p.layout.Groups[index]; len(group) > 0 {
			candidates = append(candidates, group[p.random.IntN(len(group))])
		}
	}
	return candidates
}

// getLocalGroup returns the nodes of this node's group, or nil.
func (p *planner) getLocalGroup() []kv.NodeID {
	if p.localGroupIndex == noGroup {
		return nil
	}
	return p.layout.Groups[p.localGroupIndex]
}
