package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

const (
	// domainChunkSize is the number of nodes of one failure domain that are assigned to consecutive groups. The few nodes
	// of one machine then share their groups with the same other machines.
	domainChunkSize = 4
	maxPassCount    = 8
)

// groupBuilder divides nodes into groups.
//
// A set of nodes is complete if it has minSize nodes or a few more, and no failure domain has so many of them that they
// could not carry equal loads. A group's nodes beyond its complete subset are its surplus. A node changes its group
// only if it is surplus, or if its group can no longer hold a range.
type groupBuilder struct {
	members []membership.Member
	domains map[kv.NodeID]string
	// domainTarget is the number of failure domains that each range spans.
	domainTarget                   int
	replicaCount, minSize, maxSize int
}

func newGroupBuilder(config Config, members []membership.Member) *groupBuilder {
	b := &groupBuilder{members: members, domains: map[kv.NodeID]string{}, replicaCount: config.ReplicaCount, minSize: config.getGroupSize()}
	knownDomains := map[string]bool{}
	for _, member := range members {
		b.domains[member.NodeID] = member.FailureDomain
		if member.FailureDomain == "" {
			// The node has been down since before this one started.
			b.domains[member.NodeID] = fmt.Sprint("unknown domain of node ", member.NodeID)
		} else {
			knownDomains[member.FailureDomain] = true
		}
	}
	b.domainTarget, b.maxSize = max(1, min(b.replicaCount, len(knownDomains))), 2*b.minSize
	return b
}

// buildGroups returns the groups that follow previous. A group keeps its index.
func (b *groupBuilder) buildGroups(previous [][]kv.NodeID) [][]kv.NodeID {
	// The nodes that one pass attaches can let the next complete a group.
	for range maxPassCount {
		groups := b.improveGroups(previous)
		if slices.EqualFunc(groups, previous, slices.Equal) {
			break
		}
		previous = groups
	}
	return previous
}

// improveGroups completes groups, dissolves unusable ones, forms new ones, and attaches the remaining nodes.
func (b *groupBuilder) improveGroups(previous [][]kv.NodeID) [][]kv.NodeID {
	groups, surplusOrigins, unassigned := b.separateSurplus(previous)
	candidates := slices.Concat(b.interleaveDomains(unassigned), slices.Sorted(maps.Keys(surplusOrigins)))
	takeNodes := func(group []kv.NodeID) []kv.NodeID {
		candidates = slices.DeleteFunc(candidates, func(nodeID kv.NodeID) bool { return slices.Contains(group, nodeID) })
		return group
	}
	hasUsableGroup := false
	for index, group := range groups {
		if len(group) > 0 && b.selectComplete(group, nil) == nil {
			if complete := b.selectComplete(group, candidates); complete != nil {
				for _, nodeID := range subtractNodes(group, complete) {
					surplusOrigins[nodeID], candidates = index, append(candidates, nodeID)
				}
				groups[index] = takeNodes(complete)
			}
		}
		hasUsableGroup = hasUsableGroup || b.isUsable(groups[index])
	}
	for index, group := range groups {
		if len(group) > 0 && !b.isUsable(group) {
			if hasUsableGroup {
				groups[index], candidates = nil, append(candidates, group...)
			}
			hasUsableGroup = true // The first group remains if no group is usable, and receives the others' nodes.
		}
	}
	for complete := b.selectComplete(nil, candidates); complete != nil; complete = b.selectComplete(nil, candidates) {
		groups = insertGroup(groups, takeNodes(complete))
	}
	var remaining []kv.NodeID
	for _, nodeID := range candidates {
		if origin, isSurplus := surplusOrigins[nodeID]; isSurplus && len(groups[origin]) < b.maxSize {
			groups[origin] = append(groups[origin], nodeID)
		} else {
			remaining = append(remaining, nodeID)
		}
	}
	for _, nodeID := range remaining {
		groups = b.attachNode(groups, nodeID)
	}
	return keepNodeOrder(previous, groups)
}

// separateSurplus returns previous without its surplus and the nodes that have left, the group index of each surplus
// node, and the nodes that are in no group.
func (b *groupBuilder) separateSurplus(previous [][]kv.NodeID) (groups [][]kv.NodeID, surplusOrigins map[kv.NodeID]int, unassigned []kv.NodeID) {
	surplusOrigins, isAssigned := map[kv.NodeID]int{}, map[kv.NodeID]bool{}
	for index, group := range previous {
		group = slices.DeleteFunc(slices.Clone(group), func(nodeID kv.NodeID) bool { return b.domains[nodeID] == "" })
		for _, nodeID := range group {
			isAssigned[nodeID] = true
		}
		if complete := b.selectComplete(group, nil); complete != nil {
			for _, nodeID := range subtractNodes(group, complete) {
				surplusOrigins[nodeID] = index
			}
			group = complete
		}
		groups = append(groups, group)
	}
	for _, member := range b.members {
		if !isAssigned[member.NodeID] {
			unassigned = append(unassigned, member.NodeID)
		}
	}
	return groups, surplusOrigins, unassigned
}

// selectComplete returns the smallest complete set that takes the earliest nodes of group and then of candidates, or nil.
func (b *groupBuilder) selectComplete(group, candidates []kv.NodeID) []kv.NodeID {
	for size := b.minSize; size < b.minSize+b.domainTarget; size++ {
		var selected []kv.NodeID
		domainCounts := map[string]int{}
		for _, nodeIDs := range [...][]kv.NodeID{group, candidates} {
			for _, nodeID := range nodeIDs {
				if domain := b.domains[nodeID]; domainCounts[domain] < size/b.domainTarget {
					domainCounts[domain]++
					selected = append(selected, nodeID)
					if len(selected) == size {
						return selected
					}
				}
			}
		}
	}
	return nil
}

// interleaveDomains orders nodes so that every failure domain is spread evenly over the result, in chunks.
func (b *groupBuilder) interleaveDomains(nodeIDs []kv.NodeID) []kv.NodeID {
	domainSizes, ranks, positions := b.countByDomain(nodeIDs), map[string]int{}, map[kv.NodeID]float64{}
	for _, nodeID := range nodeIDs {
		domain := b.domains[nodeID]
		chunkCount := (domainSizes[domain] + domainChunkSize - 1) / domainChunkSize
		positions[nodeID] = (float64(ranks[domain]/domainChunkSize) + 0.5) / float64(chunkCount)
		ranks[domain]++
	}
	return slices.SortedStableFunc(slices.Values(nodeIDs), func(first, second kv.NodeID) int {
		return cmp.Or(cmp.Compare(positions[first], positions[second]), cmp.Compare(b.domains[first], b.domains[second]))
	})
}

// attachNode adds a node to the group that has the fewest nodes of its failure domain, and then the fewest nodes. A
// node stays unassigned if every group is full.
func (b *groupBuilder) attachNode(groups [][]kv.NodeID, nodeID kv.NodeID) [][]kv.NodeID {
	if !slices.ContainsFunc(groups, func(group []kv.NodeID) bool { return len(group) > 0 }) {
		return insertGroup(groups, []kv.NodeID{nodeID})
	}
	bestIndex, bestRank := noGroup, []int{math.MaxInt}
	for index, group := range groups {
		sameDomainCount := b.countByDomain(group)[b.domains[nodeID]]
		isOpen := len(group) < b.maxSize || sameDomainCount == 0 && !b.isUsable(group)
		if rank := []int{sameDomainCount, len(group)}; len(group) > 0 && isOpen && slices.Compare(rank, bestRank) < 0 {
			bestIndex, bestRank = index, rank
		}
	}
	if bestIndex != noGroup {
		groups[bestIndex] = append(groups[bestIndex], nodeID)
	}
	return groups
}

// isUsable reports whether a group can hold all replicas of a range.
func (b *groupBuilder) isUsable(group []kv.NodeID) bool {
	return len(group) >= b.replicaCount && len(b.countByDomain(group)) >= b.domainTarget
}

// computeWeight returns the number of nodes of a group that can carry equal loads. No failure domain holds more than
// its share of each range's replicas, however many nodes it has.
func (b *groupBuilder) computeWeight(group []kv.NodeID) float64 {
	domainSizes := slices.Sorted(maps.Values(b.countByDomain(group)))
	nodeCount, domainTarget := len(group), min(b.domainTarget, len(domainSizes))
	for _, size := range slices.Backward(domainSizes) {
		if size*domainTarget <= nodeCount {
			return float64(nodeCount*b.domainTarget) / float64(domainTarget)
		}
		nodeCount, domainTarget = nodeCount-size, domainTarget-1
	}
	return 0
}

func (b *groupBuilder) countByDomain(nodeIDs []kv.NodeID) map[string]int {
	counts := map[string]int{}
	for _, nodeID := range nodeIDs {
		counts[b.domains[nodeID]]++
	}
	return counts
}

// insertGroup reuses the index of an empty group if there is one.
func insertGroup(groups [][]kv.NodeID, group []kv.NodeID) [][]kv.NodeID {
	if index := slices.IndexFunc(groups, func(other []kv.NodeID) bool { return len(other) == 0 }); index >= 0 {
		groups[index] = group
		return groups
	}
	return append(groups, group)
}

// keepNodeOrder puts the nodes that stayed in a group first, in their previous order, so that an unchanged group is equal.
func keepNodeOrder(previous, groups [][]kv.NodeID) [][]kv.NodeID {
	for index, before := range previous {
		groups[index] = slices.Concat(subtractNodes(before, subtractNodes(before, groups[index])), subtractNodes(groups[index], before))
	}
	return groups
}

func subtractNodes(nodeIDs, removed []kv.NodeID) []kv.NodeID {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID kv.NodeID) bool { return slices.Contains(removed, nodeID) })
}
