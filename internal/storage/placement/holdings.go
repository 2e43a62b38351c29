package placement

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// An isolation leaves three fragments of a range on the same nodes. They count as the one range that they will merge into, and the
// balance moves none of them. So the balance depends only on slots and bytes, and the merges copy nothing.

// holdings describes the replicas of a node.
type holdings struct {
	// mergedCount is what replicaCount will be once the fragments have merged.
	replicaCount, mergedCount int
	sizeBytes                 int64
	fragments                 map[kv.RangeID]bool
}

// measureHoldings takes replicas in key order.
func measureHoldings(config Config, slotCount int, statuses []replica.RangeStatus) holdings {
	held := holdings{replicaCount: len(statuses), fragments: map[kv.RangeID]bool{}}
	var merged rangeSize
	for index, status := range statuses {
		size := rangeSize{Bytes: max(0, status.SizeBytes), DatabaseCount: status.DatabaseCount}
		held.sizeBytes += size.Bytes
		merged = rangeSize{Bytes: merged.Bytes + size.Bytes, DatabaseCount: merged.DatabaseCount + size.DatabaseCount}
		if index > 0 && config.fitsMerge(merged, config.MaxRangeBytes) && isPackedNeighbor(config, slotCount, statuses[index-1].Descriptor.Span, status.Descriptor.Span) {
			held.fragments[statuses[index-1].Descriptor.RangeID], held.fragments[status.Descriptor.RangeID] = true, true
		} else {
			held.mergedCount, merged = held.mergedCount+1, size
		}
	}
	return held
}

// isPackedNeighbor reports whether two spans of whole databases meet at a boundary that a merge may remove.
func isPackedNeighbor(config Config, slotCount int, left, right keys.Span) bool {
	return bytes.Equal(left.End, right.Start) && !isPartOfDatabase(left) && !isPartOfDatabase(right) && !isProtectedBoundary(config, slotCount, left.End)
}

// measureReplicasLocked returns what this node will hold when the moves in progress are complete.
func (c *Controller) measureReplicasLocked(statuses []replica.RangeStatus) holdings {
	statuses = slices.DeleteFunc(slices.Clone(statuses), func(status replica.RangeStatus) bool {
		_, isDeparting := c.departures[status.Descriptor.RangeID]
		_, isArriving := c.reservations[reservationKey{rangeID: status.Descriptor.RangeID}]
		return isDeparting || isArriving
	})
	for key, reserved := range c.reservations {
		if !key.isLeadership {
			statuses = append(statuses, replica.RangeStatus{Descriptor: &kv.RangeDescriptor{RangeID: key.rangeID, Span: reserved.Span}, SizeBytes: reserved.SizeBytes})
		}
	}
	slices.SortFunc(statuses, func(a, b replica.RangeStatus) int {
		return bytes.Compare(a.Descriptor.Span.Start, b.Descriptor.Span.Start)
	})
	return measureHoldings(c.config, c.planner.layout.SlotCount, statuses)
}
