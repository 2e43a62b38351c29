package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

// planRepair takes one step toward the target number of voters, on nodes that stay, in distinct failure domains. A
// replica is always built before the one that it replaces is removed.
func (p *planner) planRepair(led *ledRange) *action {
	descriptor := led.descriptor
	if descriptor.FindOutgoingNode() == p.localID { // The next leader completes the swap.
		return p.planHandover(led)
	}
	for _, replica := range descriptor.Replicas {
		if replica.IsLearner { // An earlier addition was interrupted.
			return &action{kind: actionChangeReplicas, source: replica.NodeID, reason: reasonRequired}
		}
	}
	// With a slow log, the store itself hands over, and only to a faster follower.
	if p.getHealth(p.localID) != healthAvailable && (!p.hasSlowLog || !p.isOnlyDegraded(p.localID)) {
		if planned := p.planHandover(led); planned != nil {
			return planned
		}
	}
	voters := listVoters(descriptor)
	staying := p.listStayingVoters(voters)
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
	isDiverse := func(nodeID kv.NodeID) bool { return !p.usesDomain(staying, nodeID) }
	mayShareDomain := isShort && p.topology.domainCount < targetCount
	target := p.chooseRepairTarget(led, isDiverse)
	if target == 0 && mayShareDomain {
		target = p.chooseRepairTarget(led, func(kv.NodeID) bool { return true })
	}
	if target != 0 {
		return &action{kind: actionChangeReplicas, target: target, reason: reasonRequired}
	}
	if !hasDead && len(voters) >= targetCount {
		return nil
	}
	// A replica on a degraded node is better than none.
	remaining := slices.DeleteFunc(voters, func(nodeID kv.NodeID) bool { return p.getHealth(nodeID) == healthDead })
	for _, member := range p.topology.available {
		nodeID := member.NodeID
		if p.isOnlyDegraded(nodeID) && !hasReplica(descriptor, nodeID) && !p.isAvoided(led, nodeID) && (mayShareDomain || !p.usesDomain(remaining, nodeID)) {
			return &action{kind: actionChangeReplicas, target: nodeID, reason: reasonLastResort}
		}
	}
	return nil
}

// chooseReplacedVoter returns the voter that a new one on target replaces, or zero if the range needs one more.
func (p *planner) chooseReplacedVoter(led *ledRange, target kv.NodeID) kv.NodeID {
	voters := listVoters(led.descriptor)
	if len(voters) < p.topology.getReplicaTarget(p.config, led.descriptor) {
		return 0
	}
	return p.findLeastUseful(led, voters, append(slices.Clone(voters), target))
}

// listStayingVoters omits the voters that are to be replaced. A degraded one is replaced without delay if commits have to
// wait for it, because the available voters are no majority.
func (p *planner) listStayingVoters(voters []kv.NodeID) []kv.NodeID {
	availableCount := 0
	for _, nodeID := range voters {
		availableCount += countIf(p.getHealth(nodeID) == healthAvailable)
	}
	return slices.DeleteFunc(slices.Clone(voters), func(nodeID kv.NodeID) bool {
		_, isDegraded := p.degraded[nodeID]
		return p.getHealth(nodeID) > healthDown || isDegraded && 2*availableCount <= len(voters)
	})
}

// planHandover moves the leadership to the least loaded available follower, preferably one that is not slow, and then one in
// the range's cell or group.
func (p *planner) planHandover(led *ledRange) *action {
	followers := p.listAvailableFollowers(led)
	if len(followers) == 0 {
		return nil
	}
	group, members := p.getGroup(led), p.getCell(led)
	rankNode := func(nodeID kv.NodeID) int {
		return countIf(slices.Contains(group, nodeID)) + countIf(slices.Contains(members, nodeID)) - 3*countIf(p.slowNodes[nodeID])
	}
	target := slices.MinFunc(followers, func(a, b kv.NodeID) int {
		return cmp.Or(rankNode(b)-rankNode(a), p.compareScores(a, b))
	})
	return &action{kind: actionTransfer, target: target, reason: reasonRequired}
}

// findLeastUseful returns the one of candidates that voters can best do without.
func (p *planner) findLeastUseful(led *ledRange, candidates, voters []kv.NodeID) kv.NodeID {
	mergeTarget, group := led.getMergeTarget(p.now), p.getGroup(led)
	rank := func(nodeID kv.NodeID) []int {
		others := removeNode(voters, nodeID)
		return []int{
			int(p.getHealth(nodeID)),
			countIf(mergeTarget != nil && !hasReplica(mergeTarget.Left, nodeID)),
			countIf(p.usesDomain(others, nodeID)),
			countIf(!slices.Contains(group, nodeID)),
			countIf(!slices.Contains(p.listRequiredNodes(led), nodeID)),
			countIf(nodeID != p.localID),
			p.getLoad(nodeID).ReplicaCount,
		}
	}
	return slices.MaxFunc(candidates, func(a, b kv.NodeID) int { return slices.Compare(rank(a), rank(b)) })
}

// planRemoval removes the least useful voter.
func (p *planner) planRemoval(led *ledRange, voters []kv.NodeID) *action {
	removed := p.findLeastUseful(led, voters, voters)
	if removed == p.localID {
		if led.getMergeTarget(p.now) != nil {
			return p.planAlignment(led)
		}
		return p.planHandover(led)
	}
	liveCount := 0
	for _, nodeID := range removeNode(voters, removed) {
		liveCount += countIf(p.isReachable(p.getMember(nodeID)))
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

// chooseRepairTarget prefers the range's cell and group, and then the groups that follow it, which keeps the peers of a node few
// even while its group lacks healthy nodes.
func (p *planner) chooseRepairTarget(led *ledRange, isAcceptable func(kv.NodeID) bool) kv.NodeID {
	if target := p.chooseTarget(led, p.listRequiredNodes(led), isAcceptable); target != 0 {
		return target
	}
	groups, groupIndex := p.layout.Groups, p.getGroupIndex(led)
	for offset := range groups {
		if target := p.chooseTarget(led, groups[(groupIndex+offset)%len(groups)], isAcceptable); target != 0 {
			return target
		}
	}
	var nodeIDs []kv.NodeID
	for _, member := range p.topology.available {
		nodeIDs = append(nodeIDs, member.NodeID)
	}
	return p.chooseTarget(led, nodeIDs, isAcceptable)
}

// chooseTarget returns the acceptable one of nodeIDs with the fewest replicas, or bytes for a large range. It is a random one
// among equals, and may be zero.
func (p *planner) chooseTarget(led *ledRange, nodeIDs []kv.NodeID, isAcceptable func(kv.NodeID) bool) (target kv.NodeID) {
	compare := p.compareReplicaCounts
	if p.isLarge(led) {
		compare = p.compareSizes
	}
	for _, index := range p.random.Perm(len(nodeIDs)) {
		nodeID := nodeIDs[index]
		if (target == 0 || compare(nodeID, target) < 0) && p.canReceive(led, nodeID) && isAcceptable(nodeID) {
			target = nodeID
		}
	}
	return target
}

// canReceive reports whether a node may be offered a replica of a range.
func (p *planner) canReceive(led *ledRange, nodeID kv.NodeID) bool {
	return !hasReplica(led.descriptor, nodeID) && !p.isAvoided(led, nodeID) && p.getHealth(nodeID) == healthAvailable
}

func (p *planner) isAvoided(led *ledRange, nodeID kv.NodeID) bool {
	return p.now < max(p.avoidedUntil[nodeID], led.avoidedUntil[nodeID])
}

func (p *planner) avoidForRange(led *ledRange, nodeID kv.NodeID) {
	if led.avoidedUntil == nil {
		led.avoidedUntil = map[kv.NodeID]time.Duration{}
	}
	led.avoidedUntil[nodeID] = p.now + avoidancePeriod*p.config.Interval
}

// keepsDiversity reports whether voters span as many failure domains with target in place of source.
func (p *planner) keepsDiversity(voters []kv.NodeID, source, target kv.NodeID) bool {
	return p.countDomains(append(removeNode(voters, source), target)) >= p.countDomains(voters)
}

func (p *planner) compareReplicaCounts(a, b kv.NodeID) int {
	return cmp.Compare(p.getLoad(a).ReplicaCount, p.getLoad(b).ReplicaCount)
}

// usesDomain reports whether one of nodeIDs is in the failure domain of otherID.
func (p *planner) usesDomain(nodeIDs []kv.NodeID, otherID kv.NodeID) bool {
	domain := p.getMember(otherID).FailureDomain
	return slices.ContainsFunc(nodeIDs, func(nodeID kv.NodeID) bool { return p.getMember(nodeID).FailureDomain == domain })
}

func (p *planner) countDomains(nodeIDs []kv.NodeID) int {
	count := 0
	for index, nodeID := range nodeIDs {
		count += countIf(!p.usesDomain(nodeIDs[:index], nodeID))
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
