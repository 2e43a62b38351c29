package storage

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// obsoleteCheckInterval is how long a replica is suspect before the node asks whether its range has left.
	obsoleteCheckInterval = 2 * time.Second
	// leaderCheckPeriod is the number of intervals between two such questions of a leader.
	leaderCheckPeriod = 15
)

// removeObsoleteReplicas shows the store the cluster's descriptors for the replicas that may be obsolete. A replica
// without a leader may belong to a range that moved or merged while the node was down, and none of its former peers may
// be left to tell it. A leader with a silent follower may belong to a lost majority that has returned after the range
// was recovered from that follower.
func (n *node) removeObsoleteReplicas(ctx context.Context) {
	// suspectCounts holds the number of consecutive intervals for which a replica has been suspect.
	for suspectCounts := map[kv.RangeID]int{}; ; {
		select {
		case <-ctx.Done():
			return
		case <-clock.AfterAligned(obsoleteCheckInterval):
		}
		previousCounts := suspectCounts
		suspectCounts = map[kv.RangeID]int{}
		var dueSpans []keys.Span
		for _, status := range n.store.ListRanges(keys.ClusterSpan) {
			descriptor, isLeaderless := status.Descriptor, status.LeaderNodeID == 0 || status.IsRetained
			if !isLeaderless && !slices.ContainsFunc(status.Followers, func(follower replica.FollowerStatus) bool { return !follower.IsCaughtUp }) {
				continue
			}
			count := previousCounts[descriptor.RangeID]
			suspectCounts[descriptor.RangeID] = count + 1
			if status.IsRetained || isLeaderless && count > 0 || count%leaderCheckPeriod == 1 {
				dueSpans = append(dueSpans, descriptor.Span)
			}
		}
		n.observeDescriptors(ctx, dueSpans)
	}
}

// lacksMajority implements replica.Config.LacksMajority by the cached routes, which observeDescriptors refreshes.
func (n *node) lacksMajority(span keys.Span, obsoleteGeneration uint64) bool {
	view, peers := n.gossip.GetView(), n.store.ListPeers()
	isLive := func(nodeID kv.NodeID) bool {
		member, _ := view.FindMember(nodeID)
		// Gossip takes seconds longer than the store to notice a failure.
		return member.IsLive && !slices.ContainsFunc(peers, func(peer replica.PeerStatus) bool { return peer.NodeID == nodeID && !peer.IsLive })
	}
	var availableSpans []keys.Span
	for _, route := range n.router.ListRoutes(span) {
		if route.Descriptor.Generation > obsoleteGeneration && replica.HasQuorum(route.Descriptor, isLive) {
			availableSpans = append(availableSpans, route.Descriptor.Span)
		}
	}
	return len(span.Subtract(availableSpans)) > 0
}

// observeDescriptors makes one lookup for all of spans, which are in key order, because each lookup may wait for an
// unreachable directory.
func (n *node) observeDescriptors(ctx context.Context, spans []keys.Span) {
	if len(spans) == 0 || n.router.Refresh(ctx, keys.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}) != nil {
		return
	}
	for _, span := range spans {
		for _, route := range n.router.ListRoutes(span) {
			n.store.ObserveDescriptor(route.Descriptor)
		}
	}
}
