package placement

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
)

// A cell is a primary and, if ranges have several replicas, a secondary in the same group. The primary leads the packed ranges of
// the cell's slots, and the secondary is their quorum follower, so their requests, Raft messages and log writes share batches. Further
// replicas are balanced over the group. See journal/cells.md.
type cell []kv.NodeID

// buildCells returns the cells of each group. It keeps each node of previous in its role while that is possible.
func (b *groupBuilder) buildCells(groups [][]kv.NodeID, previous [][]cell) [][]cell {
	cells := make([][]cell, len(groups))
	var primaryIDs []kv.NodeID
	for index, group := range groups {
		// With fewer cells, a primary would hold more than its share of the group's replicas.
		cells[index] = make([]cell, (len(group)+b.replicaCount-1)/b.replicaCount)
		for cellIndex := 0; index < len(previous) && cellIndex < min(len(previous[index]), len(cells[index])); cellIndex++ {
			before := previous[index][cellIndex]
			kept := subtractNodes(before, subtractNodes(before, group))
			cells[index][cellIndex], primaryIDs = kept, append(primaryIDs, kept[:min(1, len(kept))]...)
		}
	}
	// The loss of a failure domain then takes an equal share of the primaries.
	primaryCounts := b.countByDomain(primaryIDs)
	for index, group := range groups {
		// A pass can end a second role that the previous pass has assigned.
		for range maxPassCount {
			b.completeCells(cells[index], group, primaryCounts)
		}
	}
	return cells
}

// completeCells fills the vacant roles of one group's cells.
func (b *groupBuilder) completeCells(cells []cell, group []kv.NodeID, primaryCounts map[string]int) {
	domainSizes := b.countByDomain(group)
	chooseNode := func(candidates []kv.NodeID) kv.NodeID {
		assigned := slices.Concat(cells...)
		roleCounts := b.countByDomain(assigned)
		rankNode := func(nodeID kv.NodeID) []int {
			domain := b.domains[nodeID]
			return []int{countIf(slices.Contains(assigned, nodeID)), roleCounts[domain] - domainSizes[domain], primaryCounts[domain]}
		}
		return slices.MinFunc(candidates, func(first, second kv.NodeID) int { return slices.Compare(rankNode(first), rankNode(second)) })
	}
	for index, members := range cells {
		if len(members) == 0 {
			cells[index] = cell{chooseNode(group)}
			primaryCounts[b.domains[cells[index][0]]]++
		}
	}
	for index, members := range cells {
		candidates := slices.DeleteFunc(removeNode(group, members[0]), func(nodeID kv.NodeID) bool {
			return b.replicaCount == 1 || len(domainSizes) > 1 && b.domains[nodeID] == b.domains[members[0]]
		})
		cells[index] = members[:1:1]
		if unassigned := subtractNodes(candidates, slices.Concat(cells...)); len(unassigned) > 0 {
			candidates = unassigned
		}
		if len(members) > 1 && slices.Contains(candidates, members[1]) {
			candidates = members[1:]
		}
		if len(candidates) > 0 {
			cells[index] = append(cells[index], chooseNode(candidates))
		}
	}
}

// getCells returns the cells of a group. A layout of an earlier release has none.
func (l *layout) getCells(groupIndex int) []cell {
	if groupIndex == noGroup || groupIndex >= len(l.Cells) {
		return nil
	}
	return l.Cells[groupIndex]
}

// assignCells divides each group's slots equally among its cells, with the fewest changes from previous. Both have an element per slot.
func (l *layout) assignCells(slots, previous []slotRun) {
	groupSlots, slotCells := make([][]int, len(l.Groups)), make([][]int, len(l.Groups))
	for slot, assigned := range slots {
		groupIndex, cellIndex := assigned.GroupIndex, noGroup
		if before := previous[slot]; before.GroupIndex == groupIndex && before.CellIndex < len(l.Cells[groupIndex]) {
			cellIndex = before.CellIndex
		}
		groupSlots[groupIndex], slotCells[groupIndex] = append(groupSlots[groupIndex], slot), append(slotCells[groupIndex], cellIndex)
	}
	for groupIndex, cells := range l.Cells {
		for index, cellIndex := range assignSlots(slotCells[groupIndex], slices.Repeat([]float64{1}, len(cells))) {
			slots[groupSlots[groupIndex][index]].CellIndex = cellIndex
		}
	}
}

// getCell returns the cell of a range, or nil if the range is unpinned or cells are off.
func (p *planner) getCell(led *ledRange) cell {
	location := p.locateRange(led)
	if cells := p.layout.getCells(location.groupIndex); len(cells) > 0 && p.config.PrimaryRUPerSecond > 0 && !p.isUnpinned(led) {
		return cells[location.cellIndex]
	}
	return nil
}

// listRequiredNodes returns the nodes that a range needs replicas on. A database with a range of its own is not copied for that.
func (p *planner) listRequiredNodes(led *ledRange) []kv.NodeID {
	if p.locateRange(led).isWithinDatabase {
		return nil
	}
	return p.getCell(led)
}

// findMissingCellNode returns the first required node that can replace another voter of a range, or zero. A range with an unhealthy
// voter would lose that one, and with it a failure domain.
func (p *planner) findMissingCellNode(led *ledRange) kv.NodeID {
	required, voters := p.listRequiredNodes(led), listVoters(led.descriptor)
	for _, target := range required {
		canReplace := func(source kv.NodeID) bool { return p.keepsDiversity(voters, source, target) }
		if p.canReceive(led, target) && p.hasHeadroom(led, target) && p.isSettled(led) && slices.ContainsFunc(subtractNodes(voters, required), canReplace) {
			return target
		}
	}
	return 0
}

// findCellLeader returns the first node of a range's cell that is this one or an available voter, or zero. In place of a slow one it
// returns the next, or else this node.
func (p *planner) findCellLeader(led *ledRange) (leaderID kv.NodeID) {
	for _, nodeID := range p.getCell(led) {
		if nodeID == p.localID || hasReplica(led.descriptor, nodeID) && p.getHealth(nodeID) == healthAvailable {
			if !p.slowNodes[nodeID] {
				return nodeID
			}
			leaderID = p.localID
		}
	}
	return leaderID
}

// listPreferredFollowers orders the nodes of the local group: this node's secondary, the nodes of no cell, and the other secondaries.
// So the commits and reads of a hot database wait for a primary only if they must.
func (p *planner) listPreferredFollowers() []kv.NodeID {
	cells := p.layout.getCells(p.localGroupIndex)
	if len(cells) == 0 || p.config.PrimaryRUPerSecond < 0 {
		return p.moveSlowNodesLast(nil)
	}
	order := subtractNodes(p.getLocalGroup(), slices.Concat(cells...))
	for _, members := range cells {
		if members[0] == p.localID {
			order = slices.Insert(order, 0, members[1:]...)
		} else {
			order = append(order, members[1:]...)
		}
	}
	return p.moveSlowNodesLast(order)
}

// rankRole returns 2 for a primary of the local group, 1 for a secondary, and otherwise 0.
func (p *planner) rankRole(nodeID kv.NodeID) (rank int) {
	for _, members := range p.layout.getCells(p.localGroupIndex) {
		if index := slices.Index(members, nodeID); index >= 0 {
			rank = max(rank, 2-index)
		}
	}
	return rank
}
