package placement

import (
	"cmp"

	"github.com/baltra/baltradb/internal/kv"
)

// Packed ranges have bounded sizes and hashed keys, so their counts balance their bytes. Large ranges move only to balance bytes, and
// no move for one of the two goals undoes a move for the other. See journal/large-ranges.md.

// sizeMargin is the part of the source's bytes that a move must gain.
const sizeMargin = 0.1

// improvesSizeBalance reports whether the target stays below the source's former size by sizeMargin.
func improvesSizeBalance(sourceBytes, targetBytes, movedBytes int64) bool {
	return float64(targetBytes+movedBytes) < float64(sourceBytes)*(1-sizeMargin)
}

func (p *planner) compareSizes(a, b kv.NodeID) int {
	return cmp.Compare(p.getLoad(a).SizeBytes, p.getLoad(b).SizeBytes)
}

// planSizeMove moves a replica of a large range to an emptier node of its group, or its leadership to an emptier group, which
// the other replicas then follow. It waits until the range is cool.
func (p *planner) planSizeMove(led *ledRange) *action {
	if !p.isLarge(led) || p.isWarm(led) || !p.hasCurrentLayout() || !p.canBalance(led) || !p.isSettled(led) {
		return nil
	}
	if planned := p.chooseReplicaMove(led, listVoters(led.descriptor), reasonSize, p.compareSizes); planned != nil {
		return planned
	}
	return p.chooseGroupMove(led, reasonGroupSize)
}
