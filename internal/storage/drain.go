package storage

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

const (
	// returnCheckInterval is how often a node looks for a drained node that has returned without knowing of its drain.
	returnCheckInterval = time.Second
	// drainedNodeRetention is how long after its drain a node that gossip has forgotten is listed.
	drainedNodeRetention = 24 * time.Hour
)

// handleDrain records the drain of a node that is down on each live node's own disk, so that it needs no system range.
func (n *node) handleDrain(_ context.Context, nodeID kv.NodeID) (control.None, error) {
	err := n.updateRecord(func(record *nodeRecord) error {
		if nodeID == n.id {
			record.IsDraining = true
		} else if !slices.Contains(record.RetiredNodeIDs, nodeID) {
			record.RetiredNodeIDs = append(slices.Clip(record.RetiredNodeIDs), nodeID)
		}
		return nil
	})
	switch {
	case err != nil:
	case nodeID == n.id:
		n.logger.Info("draining")
		n.gossip.UpdateLocal(func(local *membership.Member) { local.IsDraining = true })
	default:
		n.controller.Retire(nodeID)
		n.drainTimes.Store(nodeID, time.Now())
	}
	return control.None{}, err
}

// listForgottenNodes returns the recently drained nodes that view lacks, so that their replica counts are seen to reach zero.
func (n *node) listForgottenNodes(view *membership.View) (nodes []control.Node) {
	for _, nodeID := range n.getRecord().RetiredNodeIDs {
		drainTime, isRecorded := n.drainTimes.Load(nodeID)
		if _, isKnown := view.FindMember(nodeID); !isKnown && isRecorded && time.Since(drainTime.(time.Time)) < drainedNodeRetention {
			nodes = append(nodes, describeMember(membership.Member{NodeID: nodeID, IsDraining: true}))
		}
	}
	return nodes
}

// drainReturnedNodes passes its drain on to each retired node that starts again, until ctx is done.
func (n *node) drainReturnedNodes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-clock.AfterAligned(returnCheckInterval):
		}
		for _, nodeID := range n.getRecord().RetiredNodeIDs {
			if member, _ := n.gossip.GetView().FindMember(nodeID); member.IsLive && !member.IsDraining {
				callContext, cancel := context.WithTimeout(ctx, control.CallTimeout)
				// A failure is repeated at the next interval.
				_, _ = control.DrainProcedure.CallNode(callContext, n.endpoint, member.Address, nodeID, nodeID)
				cancel()
			}
		}
	}
}
