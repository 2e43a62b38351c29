package control

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// BackupProgress describes the backup of some ranges.
type BackupProgress struct {
	// The store has every commit that was acknowledged by RestorableTime, in Unix microseconds. It is zero if no such time is known.
	RestorableTime int64
	// OldestDatabase determines RestorableTime, and is one of the PendingDatabaseCount with changes that the store lacks.
	OldestDatabase       string
	PendingDatabaseCount int
	// UnreportedRangeCount is the number of ranges without the report of a confirmed leader.
	UnreportedRangeCount int
}

// Add extends p to the ranges of other.
func (p *BackupProgress) Add(other BackupProgress) {
	if other.RestorableTime < p.RestorableTime {
		p.RestorableTime, p.OldestDatabase = other.RestorableTime, other.OldestDatabase
	}
	p.PendingDatabaseCount += other.PendingDatabaseCount
	p.UnreportedRangeCount += other.UnreportedRangeCount
}

// MeasureBackupProcedure fails unless the storage node makes a backup, and leads the ranges of all spans.
var MeasureBackupProcedure = Procedure[[]keys.Span, BackupProgress]("MeasureBackup")

// MeasureBackup returns the progress of the whole cluster. A majority confirms each leader after the start of the call, so a
// deposed one cannot hide a commit from before that.
func (c *Client) MeasureBackup(ctx context.Context) (BackupProgress, error) {
	total := BackupProgress{RestorableTime: time.Now().UnixMicro()}
	ranges, err := c.ListRanges(ctx, keys.DatabasesSpan, 0)
	if err != nil {
		return total, err
	}
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return total, err
	}
	var listedSpans []keys.Span
	spansByLeader := map[kv.NodeID][]keys.Span{}
	for _, listed := range ranges {
		listedSpans = append(listedSpans, listed.Descriptor.Span)
		spansByLeader[listed.LeaderNodeID] = append(spansByLeader[listed.LeaderNodeID], listed.Descriptor.Span)
	}
	total.UnreportedRangeCount = len(ranges) + len(keys.DatabasesSpan.Subtract(listedSpans))
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for _, member := range members {
		if spans := spansByLeader[member.NodeID]; len(spans) > 0 {
			group.Go(func() error {
				if progress, err := MeasureBackupProcedure.CallNode(ctx, c.endpoint, member.Address, member.NodeID, spans); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					total.Add(progress)
					total.UnreportedRangeCount -= len(spans)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No function of the group fails.
	if total.UnreportedRangeCount > 0 {
		total.RestorableTime = 0
	}
	return total, nil
}
