package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

// layout divides the storage nodes into replica groups and the databases' keys into equal slots, and assigns each slot
// to a cell of a group. It is immutable. The system range stores it, and only that range's leader changes it.
type layout struct {
	// Version increases with every change.
	Version uint64
	// Groups holds each group's nodes in the order of their assignment. A node is in at most one group. An empty group
	// has no slot.
	Groups [][]kv.NodeID
	// Cells holds the cells of each group.
	Cells [][]cell
	// SlotCount is a power of two, so that a growing cluster only adds boundaries. It is zero in the empty layout.
	SlotCount int
	// Runs is sorted, and starts at slot 0. Adjacent runs have different cells.
	Runs []slotRun
}

// slotRun assigns the slots from FirstSlot up to the next run's FirstSlot.
type slotRun struct{ FirstSlot, GroupIndex, CellIndex int }

// noGroup is the group index of a node or slot that is not assigned.
const noGroup = -1

// findRun returns the index of the run that holds slot.
func (l *layout) findRun(slot int) int {
	return sort.Search(len(l.Runs), func(index int) bool { return l.Runs[index].FirstSlot > slot }) - 1
}

func (l *layout) findGroup(nodeID kv.NodeID) int {
	return slices.IndexFunc(l.Groups, func(group []kv.NodeID) bool { return slices.Contains(group, nodeID) })
}

func (l *layout) hasSameAssignments(other *layout) bool {
	return l.SlotCount == other.SlotCount && slices.Equal(l.Runs, other.Runs) && slices.EqualFunc(l.Groups, other.Groups, slices.Equal) &&
		slices.EqualFunc(slices.Concat(l.Cells...), slices.Concat(other.Cells...), slices.Equal)
}

// computeNextLayout returns the layout of members, which is not empty, that differs least from previous. It leaves
// Version zero.
func computeNextLayout(config Config, previous *layout, members []membership.Member) *layout {
	builder := newGroupBuilder(config, members)
	next := &layout{Groups: builder.buildGroups(previous.Groups)}
	next.Cells = builder.buildCells(next.Groups, previous.Cells)
	weights, nodeCount := make([]float64, len(next.Groups)), 0
	for index, group := range next.Groups {
		weights[index] = builder.computeWeight(group)
		nodeCount += len(group)
	}
	slotsPerNode := config.RangesPerNode
	if slotsPerNode < 0 {
		slotsPerNode = DefaultConfig.RangesPerNode
	}
	next.SlotCount = 1 << bits.Len(uint(slotsPerNode*nodeCount-1))
	if previous.SlotCount == 2*next.SlotCount { // A cluster near a power of two must not split and merge by turns.
		next.SlotCount = previous.SlotCount
	}
	slots := make([]slotRun, next.SlotCount)
	for slot, groupIndex := range assignSlots(previous.listSlotGroups(next.SlotCount), weights) {
		slots[slot] = slotRun{FirstSlot: slot, GroupIndex: groupIndex}
	}
	next.assignCells(slots, previous.listSlots(next.SlotCount))
	next.Runs = slices.CompactFunc(slots, func(a, b slotRun) bool { return a.GroupIndex == b.GroupIndex && a.CellIndex == b.CellIndex })
	return next
}

// listSlots returns the run of each slot's first key, if the keys were divided into slotCount slots.
func (l *layout) listSlots(slotCount int) []slotRun {
	slots := slices.Repeat([]slotRun{{GroupIndex: noGroup}}, slotCount)
	for slot := 0; l.SlotCount > 0 && slot < slotCount; slot++ {
		slots[slot] = l.Runs[l.findRun(slot*l.SlotCount/slotCount)]
	}
	return slots
}

func (l *layout) listSlotGroups(slotCount int) (slotGroups []int) {
	for _, run := range l.listSlots(slotCount) {
		slotGroups = append(slotGroups, run.GroupIndex)
	}
	return slotGroups
}

// assignSlots reassigns the fewest slots that make each group's count proportional to its weight. It modifies and
// returns slotGroups.
func assignSlots(slotGroups []int, weights []float64) []int {
	counts := make([]int, len(weights))
	for _, groupIndex := range slotGroups {
		if groupIndex != noGroup {
			counts[groupIndex]++
		}
	}
	remaining := computeQuotas(counts, weights, len(slotGroups))
	for slot, groupIndex := range slotGroups {
		if groupIndex != noGroup && remaining[groupIndex] > 0 {
			remaining[groupIndex]--
		} else {
			slotGroups[slot] = noGroup
		}
	}
	receiver := 0
	for slot, groupIndex := range slotGroups {
		if groupIndex == noGroup {
			for remaining[receiver] == 0 {
				receiver++
			}
			slotGroups[slot] = receiver
			remaining[receiver]--
		}
	}
	return slotGroups
}

// computeQuotas rounds each group's exact share of slotCount toward its current count, as far as the sum allows.
func computeQuotas(counts []int, weights []float64, slotCount int) []int {
	totalWeight := 0.0
	for _, weight := range weights {
		totalWeight += weight
	}
	quotas, shares, order := make([]int, len(counts)), make([]float64, len(counts)), make([]int, len(counts))
	excess := -slotCount
	for index, count := range counts {
		shares[index], order[len(counts)-1-index] = weights[index]/totalWeight*float64(slotCount), index
		quotas[index] = min(max(count, int(math.Floor(shares[index]))), int(math.Ceil(shares[index])))
		excess += quotas[index]
	}
	// The groups that were rounded down the most come first, and then the newest: the oldest also holds the system range.
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(float64(quotas[a])-shares[a], float64(quotas[b])-shares[b]) })
	for _, index := range order[:max(0, -excess)] {
		quotas[index]++
	}
	for _, index := range order[len(order)-max(0, excess):] {
		quotas[index]--
	}
	return quotas
}
