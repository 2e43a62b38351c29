package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

// A layout for each new node would move every replica about three times. So while nodes join one after another, the layout
// changes only when their number has grown by a constant factor, and when the series has ended. See journal/replica-groups.md.
const (
	layoutGrowthFactor = 2
	// The usual gap between joins is the one of usualGapRank, from the longest, among the last joinGapCount. Fewer separate joins
	// than that rank are no series.
	joinGapCount, usualGapRank = 10, 3
	// A series has ended after seriesEndGapCount usual gaps without a join, but within layoutDelay to maxJoinGap intervals.
	seriesEndGapCount, maxJoinGap = 3, 1200
)

// joinHistory holds the times between the latest joins. Every node has one, because any may come to lead the system range.
type joinHistory struct {
	nodeCount    int
	lastJoinTime time.Duration
	// gaps starts with the latest.
	gaps [joinGapCount]time.Duration
}

func (h *joinHistory) recordNodeCount(config Config, nodeCount int, now time.Duration) {
	if nodeCount > h.nodeCount {
		copy(h.gaps[1:], h.gaps[:])
		h.gaps[0], h.lastJoinTime = now-h.lastJoinTime, now
		if h.nodeCount == 0 || h.gaps[0] >= maxJoinGap*config.Interval {
			clear(h.gaps[:])
		}
	}
	h.nodeCount = nodeCount
}

func (h *joinHistory) expectsJoin(config Config, now time.Duration) bool {
	sortedGaps := h.gaps
	slices.Sort(sortedGaps[:])
	usualGap := sortedGaps[joinGapCount-usualGapRank]
	return usualGap > 0 && now-h.lastJoinTime < min(max(seriesEndGapCount*usualGap, layoutDelay*config.Interval), maxJoinGap*config.Interval)
}

// defersLayout reports whether the new nodes among members, which is sorted by ID, wait for further ones. They do not if a node
// of current has left.
func (h *joinHistory) defersLayout(config Config, current *layout, members []membership.Member, now time.Duration) bool {
	assignedIDs := slices.Concat(current.Groups...)
	hasLeft := func(nodeID kv.NodeID) bool {
		_, isMember := slices.BinarySearchFunc(members, nodeID, func(member membership.Member, nodeID kv.NodeID) int {
			return cmp.Compare(member.NodeID, nodeID)
		})
		return !isMember
	}
	return h.expectsJoin(config, now) && len(members) < layoutGrowthFactor*len(assignedIDs) && !slices.ContainsFunc(assignedIDs, hasLeft)
}
