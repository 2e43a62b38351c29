package placement

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

// planRepair takes one step toward the target number of voters, on nodes that stay, in distinct failure domains. A
// replica is always added before the one that it replaces is removed.
func (p *planner) planRepair(led *ledRange) *action {
	descriptor := led.descriptor
	for _, replica := range descriptor.Replicas {
		if replica.IsLearner { // An earlier addition was interrupted.
			return &action{kind: actionChangeReplicas, source: replica.NodeID, reason: reasonRequired}
		}
	}
	if p.getHealth(p.localID) != healthAvailable {
		if planned := p.planHandover(led); planned != nil {
			return planned
		}
	}
	voters := listVoters(descriptor)
	staying := slices.DeleteFunc(slices.Clone(voters), func(nodeID kv.NodeID) bool { return p.getHealth(nodeID) > healthDown })
	targetCount := p.topology.getReplicaTarget(p.config, descriptor)
	hasDead := slices.ContainsFunc(voters, func(nodeID kv.NodeID) bool { return p.getHealth(nodeID) == healthDead })
	if len(voters) > targetCount && (len(staying) >= targetCount || hasDead) {
		return p.planRemoval(led, voters)
	}
	isShort := len(staying) < targetCount
	if !isShort && p.countDomains(staying) >= min(targetCount, p.topology.domainCount) {
		return nil
	}
	// Two replicas share a domain only if the cluster has too few, not while one of them is down.
	target := p.chooseNewNode(descriptor, func(member membership.Member) bool { return !p.usesDomain(staying, member) })
	if target == 0 && isShort && p.topology.domainCount < targetCount {
		target = p.chooseNewNode(descriptor, func(membership.Member) bool { return true })
	}
	if target == 0 {
		return nil
	}
	return &action{kind: actionChangeReplicas, target: target, reason: reasonRequired}
}

// planHandover moves the leadership to the least loaded available follower, if there is one.
func (p *planner) planHandover(led *ledRange) *action {
	if followers := p.listAvailableFollowers(led); len(followers) > 0 {
		return &action{kind: actionTransfer, target: slices.MinFunc(followers, p.compareScores), reason: reasonRequired}
	}
	return nil
}

// planRemoval removes the least useful voter.
func (p *planner) planRemoval(led *ledRange, voters []kv.NodeID) *action {
	mergeTarget := led.getMergeTarget(p.now)
	rank := func(nodeID kv.NodeID) []int {
		others := removeNode(voters, nodeID)
		return []int{
			int(p.getHealth(nodeID)),
			countIf(mergeTarget != nil && !hasReplica(mergeTarget.Left, nodeID)),
			countIf(p.usesDomain(others, p.getMember(nodeID))),
			countIf(nodeID != p.localID),
			p.getLoad(nodeID).ReplicaCount,
		}
	}
	removed := slices.MaxFunc(voters, func(a, b kv.NodeID) int { return slices.Compare(rank(a), rank(b)) })
	if removed == p.localID {
		if mergeTarget != nil {
			return p.planAlignment(led)
		}
		return p.planHandover(led)
	}
	liveCount := 0
	for _, nodeID := range removeNode(voters, removed) {
		liveCount += countIf(p.getMember(nodeID).IsLive && !p.unreachable[nodeID])
	}
	if 2*liveCount <= len(voters)-1 {
		return nil
	}
	return &action{kind: actionChangeReplicas, source: removed, reason: reasonRequired}
}

// planAlignment moves a range to the leader and the nodes of the range that it is to merge into. planRepair removes
// the surplus replicas.
func (p *planner) planAlignment(led *ledRange) *action {
	mergeTarget := led.getMergeTarget(p.now)
	if mergeTarget == nil {
		return nil
	}
	if leaderID := mergeTarget.LeaderNodeID; leaderID != p.localID {
		if !hasReplica(led.descriptor, leaderID) {
			return &action{kind: actionChangeReplicas, target: leaderID, reason: reasonRequired}
		}
		return &action{kind: actionTransfer, target: leaderID, reason: reasonRequired}
	}
	for _, nodeID := range listVoters(mergeTarget.Left) {
		if !hasReplica(led.descriptor, nodeID) {
			return &action{kind: actionChangeReplicas, target: nodeID, reason: reasonRequired}
		}
	}
	return nil
}

// chooseNewNode returns the emptier of two random available nodes that are acceptable and hold no replica, or zero.
func (p *planner) chooseNewNode(descriptor *kv.RangeDescriptor, isAcceptable func(membership.Member) bool) kv.NodeID {
	available := p.topology.available
	var chosen []kv.NodeID
	for attempt := 0; attempt < 2 && len(available) > 0; attempt++ {
		start := p.random.IntN(len(available))
		for offset := range available {
			member := available[(start+offset)%len(available)]
			if !hasReplica(descriptor, member.NodeID) && !slices.Contains(chosen, member.NodeID) && !p.unreachable[member.NodeID] &&
				isAcceptable(member) {
				chosen = append(chosen, member.NodeID)
				break
			}
		}
	}
	if len(chosen) == 0 {
		return 0
	}
	return slices.MinFunc(chosen, p.compareReplicaCounts)
}

func (p *planner) compareReplicaCounts(a, b kv.NodeID) int {
	return cmp.Compare(p.getLoad(a).ReplicaCount, p.getLoad(b).ReplicaCount)
}

func (p *planner) usesDomain(nodeIDs []kv.NodeID, member membership.Member) bool {
	return slices.ContainsFunc(nodeIDs, func(nodeID kv.NodeID) bool {
		return p.getMember(nodeID).FailureDomain == member.FailureDomain
	})
}

func (p *planner) countDomains(nodeIDs []kv.NodeID) int {
	count := 0
	for index, nodeID := range nodeIDs {
		count += countIf(!p.usesDomain(nodeIDs[:index], p.getMember(nodeID)))
	}
	return count
}

func removeNode(nodeIDs []kv.NodeID, removed kv.NodeID) []kv.NodeID {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID kv.NodeID) bool { return nodeID == removed })
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
