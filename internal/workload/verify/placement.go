package verify

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/verify/history"
)

const (
	placementPollInterval = 500 * time.Millisecond
	placementCallTimeout  = 5 * time.Second
)

// watchPlacement counts the changes of ranges until ctx ends. A poll that fails is skipped.
func (r *Run) watchPlacement(ctx context.Context, placement *history.Placement) {
	var previous map[uint64]adminapi.Range
	for pollCount := 0; sleep(ctx, placementPollInterval); pollCount++ {
		callContext, cancel := context.WithTimeout(ctx, placementCallTimeout)
		if ranges, err := adminapi.Collect(r.cluster.Admin.ListRanges(callContext)); err == nil {
			previous = countChanges(placement, previous, ranges)
		}
		ranges, _ := r.cluster.Admin.ListDatabaseRanges(callContext, r.tenantNames[pollCount%len(r.tenantNames)])
		cancel()
		placement.MaxRangesPerDatabase = max(placement.MaxRangesPerDatabase, len(ranges))
		for _, current := range ranges {
			placement.MaxDatabasesPerRange = max(placement.MaxDatabasesPerRange, current.DatabaseCount)
		}
	}
}

// countChanges compares ranges with the previous poll, if there was one, and returns them by ID.
func countChanges(placement *history.Placement, previous map[uint64]adminapi.Range, ranges []adminapi.Range) map[uint64]adminapi.Range {
	rangesByID := map[uint64]adminapi.Range{}
	for _, current := range ranges {
		old, wasKnown := previous[current.RangeID]
		delete(previous, current.RangeID)
		slices.Sort(current.ReplicaNodeIDs)
		if current.LeaderNodeID == 0 && wasKnown {
			current = old
		}
		rangesByID[current.RangeID] = current
		if !wasKnown && previous != nil {
			placement.SplitCount++
		}
		if wasKnown && old.LeaderNodeID != current.LeaderNodeID {
			placement.LeaderChangeCount++
		}
		if wasKnown && slices.ContainsFunc(current.ReplicaNodeIDs, func(id uint64) bool { return !slices.Contains(old.ReplicaNodeIDs, id) }) {
			placement.ReplicaMoveCount++
		}
	}
	placement.MergeCount += len(previous)
	return rangesByID
}

// changePlacement isolates databases and transfers their leaderships until ctx ends. These requests only provoke
// races, so their errors are ignored; watchPlacement shows their effect.
func (r *Run) changePlacement(ctx context.Context, random *rand.Rand) {
	for r.options.MoveInterval > 0 && sleep(ctx, r.options.MoveInterval) {
		name := r.tenantNames[random.IntN(len(r.tenantNames))]
		if random.IntN(2) == 0 {
			name = r.databases[random.IntN(len(r.databases))].name
		}
		callContext, cancel := context.WithTimeout(ctx, placementCallTimeout)
		if random.IntN(3) == 0 {
			_, _ = r.cluster.Admin.IsolateDatabase(callContext, name)
		} else if ranges, _ := r.cluster.Admin.ListDatabaseRanges(callContext, name); len(ranges) > 0 && len(ranges[0].ReplicaNodeIDs) > 0 {
			nodeIDs := ranges[0].ReplicaNodeIDs
			_ = r.cluster.Admin.TransferLeadership(callContext, name, nodeIDs[random.IntN(len(nodeIDs))])
		}
		cancel()
	}
}
