package control

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Status summarizes the ranges.
type Status struct {
	// DatabaseCount omits the ranges of which no replica answers.
	DatabaseCount                                                int64
	RangeCount, UnderReplicatedRangeCount, UnavailableRangeCount int
	// UnavailableDatabaseShare is the share of the databases that have a range without a leader. It omits the ranges whose
	// leader only this client cannot reach, which UnavailableRangeCount includes.
	UnavailableDatabaseShare float64
	CorruptReplicaCount      int
}

// GetStatus asks every storage node. Keys that no reachable node knows a range for count as one unavailable range.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	ranges, err := c.ListRanges(ctx, keys.ClusterSpan, 0)
	if err != nil {
		return Status{}, err
	}
	if !slices.ContainsFunc(ranges, func(listed Range) bool { return listed.laggingCount > 0 }) {
		return summarizeRanges(ranges), nil
	}
	// The followers of a new range or a new leader are behind for a moment, so a lag counts only if it lasts.
	if err := clock.SystemRuntime.Sleep(ctx, settleTimeout); err != nil {
		return Status{}, err
	}
	laterRanges, err := c.ListRanges(ctx, keys.ClusterSpan, 0)
	if err != nil {
		return Status{}, err
	}
	return summarizeRanges(clearNewLags(laterRanges, ranges)), nil
}

// clearNewLags modifies the ranges that were healthy in earlierRanges, or did not exist.
func clearNewLags(ranges, earlierRanges []Range) []Range {
	mayHaveLagged := map[kv.RangeID]bool{}
	for _, earlier := range earlierRanges {
		mayHaveLagged[earlier.Descriptor.RangeID] = earlier.laggingCount > 0 || earlier.LeaderNodeID == 0 || earlier.LiveReplicaCount < earlier.voterCount
	}
	for index := range ranges {
		if !mayHaveLagged[ranges[index].Descriptor.RangeID] {
			ranges[index].laggingCount = 0
		}
	}
	return ranges
}

func summarizeRanges(ranges []Range) Status {
	status := Status{RangeCount: len(ranges), UnavailableDatabaseShare: computeUnavailableShare(ranges)}
	for _, listed := range ranges {
		if listed.Descriptor.Span.Overlaps(keys.DatabasesSpan) {
			status.DatabaseCount += listed.DatabaseCount
		}
		status.CorruptReplicaCount += listed.corruptCount
		if listed.LiveReplicaCount-listed.laggingCount < listed.TargetReplicaCount {
			status.UnderReplicatedRangeCount++
		}
		if listed.LeaderNodeID == 0 || listed.IsFenced {
			status.UnavailableRangeCount++
		}
	}
	if checkSettled(ranges, keys.ClusterSpan, 0) != nil {
		status.UnavailableRangeCount = max(status.UnavailableRangeCount, 1)
	}
	return status
}

// computeUnavailableShare counts the databases of the ranges that have reported them. Names are hashed, so other keys
// hold databases in proportion to their width. Without any database, the result is the share of names that is unavailable.
func computeUnavailableShare(ranges []Range) float64 {
	var countedWidth, availableWidth, totalCount, unavailableCount float64
	// isAvailableByPrefix holds the databases that have ranges of their own.
	isAvailableByPrefix := map[string]bool{}
	for _, listed := range ranges {
		span, isAvailable := listed.Descriptor.Span, listed.isServing()
		if !span.Overlaps(keys.DatabasesSpan) {
			continue
		}
		if isAvailable {
			availableWidth += keys.GetHashShare(span)
		}
		if prefix := keys.GetEnclosingDatabase(span); prefix != nil {
			wasAvailable, isKnown := isAvailableByPrefix[string(prefix)]
			isAvailableByPrefix[string(prefix)] = isAvailable && (wasAvailable || !isKnown)
		} else if listed.HasSizes {
			countedWidth, totalCount = countedWidth+keys.GetHashShare(span), totalCount+float64(listed.DatabaseCount)
			if !isAvailable {
				unavailableCount += float64(listed.DatabaseCount)
			}
		}
	}
	for _, isAvailable := range isAvailableByPrefix {
		totalCount++
		if !isAvailable {
			unavailableCount++
		}
	}
	if totalCount == 0 {
		return 1 - availableWidth
	}
	return 1 - countedWidth + countedWidth*unavailableCount/totalCount
}
