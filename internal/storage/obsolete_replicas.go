package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// obsoleteCheckInterval is how long a replica is suspect before the node asks whether its range has left.
	obsoleteCheckInterval = 2 * time.Second
	// leaderCheckPeriod is the number of intervals between two such questions of a leader.
	leaderCheckPeriod = 15
	// replicaProbeTimeout bounds the wait of probeReplicas for a silent host.
	replicaProbeTimeout = 2 * time.Second
)

type replicaLocation struct {
	nodeID  kv.NodeID
	rangeID kv.RangeID
}

// replicaGenerations holds the descriptor generation that each replica has reported.
type replicaGenerations map[replicaLocation]uint64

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
		n.probedReplicas.Store(nil)
		previousCounts := suspectCounts
		suspectCounts = map[kv.RangeID]int{}
		var dueDescriptors []*kv.RangeDescriptor
		for _, status := range n.store.ListRanges(keys.ClusterSpan) {
			descriptor, isLeaderless := status.Descriptor, status.LeaderNodeID == 0 || status.IsRetained
			if !isLeaderless && !slices.ContainsFunc(status.Followers, func(follower replica.FollowerStatus) bool { return !follower.IsCaughtUp }) {
				continue
			}
			count := previousCounts[descriptor.RangeID]
			suspectCounts[descriptor.RangeID] = count + 1
			if status.IsRetained || isLeaderless && count > 0 || count%leaderCheckPeriod == 1 {
				dueDescriptors = append(dueDescriptors, descriptor)
			}
		}
		checkpoints, err := n.store.ListCheckpoints()
		for _, checkpoint := range checkpoints {
			dueDescriptors = append(dueDescriptors, checkpoint.Descriptor)
		}
		n.observeDescriptors(ctx, dueDescriptors)
		for _, checkpoint := range checkpoints {
			if !n.lacksMajority(checkpoint.Descriptor.Span, checkpoint.Descriptor.Generation) {
				err = errors.Join(err, n.store.DeleteCheckpoint(checkpoint))
			}
		}
		if err != nil {
			n.logger.Warn("cannot delete the checkpoints of removed replicas", "error", err)
		}
	}
}

// lacksMajority implements replica.Config.LacksMajority by the cached routes, which observeDescriptors refreshes. Only a replica that has
// answered probeReplicas counts, because gossip lists a lost node as live for many seconds.
func (n *node) lacksMajority(span keys.Span, obsoleteGeneration uint64) bool {
	generations := n.probedReplicas.Load()
	if generations == nil {
		return true
	}
	view, peers := n.gossip.GetView(), n.store.ListPeers()
	isLive := func(nodeID kv.NodeID) bool {
		member, _ := view.FindMember(nodeID)
		// Gossip takes seconds longer than the store to notice a failure.
		return member.IsLive && !slices.ContainsFunc(peers, func(peer replica.PeerStatus) bool { return peer.NodeID == nodeID && !peer.IsLive })
	}
	var availableSpans []keys.Span
	for _, route := range n.router.ListRoutes(span) {
		hasNewerReplica := func(nodeID kv.NodeID) bool {
			return (*generations)[replicaLocation{nodeID, route.Descriptor.RangeID}] > obsoleteGeneration && isLive(nodeID)
		}
		if route.Descriptor.Generation > obsoleteGeneration && replica.HasQuorum(route.Descriptor, hasNewerReplica) {
			availableSpans = append(availableSpans, route.Descriptor.Span)
		}
	}
	return len(span.Subtract(availableSpans)) > 0
}

// observeDescriptors makes one lookup for all of localDescriptors, because each lookup may wait for an
// unreachable directory.
func (n *node) observeDescriptors(ctx context.Context, localDescriptors []*kv.RangeDescriptor) {
	if len(localDescriptors) == 0 {
		return
	}
	span := localDescriptors[0].Span
	for _, local := range localDescriptors {
		span = encloseSpans(span, local.Span)
	}
	// Without a directory, the cached routes still name the nodes to probe.
	_ = n.router.Refresh(ctx, span)
	var newerDescriptors []*kv.RangeDescriptor
	for _, local := range localDescriptors {
		for _, route := range n.router.ListRoutes(local.Span) {
			// The members that a forced recovery has replaced must not serve until the probe ends.
			n.store.ObserveDescriptor(route.Descriptor)
			if route.Descriptor.Generation > local.Generation {
				newerDescriptors = append(newerDescriptors, route.Descriptor)
			}
		}
	}
	generations := n.probeReplicas(ctx, newerDescriptors)
	n.probedReplicas.Store(&generations)
	for _, descriptor := range newerDescriptors {
		n.store.ObserveDescriptor(descriptor)
	}
	n.store.ReportNewerDescriptors(slices.DeleteFunc(newerDescriptors, func(descriptor *kv.RangeDescriptor) bool {
		return !slices.ContainsFunc(descriptor.Replicas, func(member kv.ReplicaDescriptor) bool {
			return !member.IsLearner && member.NodeID != n.id && generations[replicaLocation{member.NodeID, descriptor.RangeID}] >= descriptor.Generation
		})
	}))
}

// probeReplicas makes one call to each live node of descriptors. It omits suspended replicas.
func (n *node) probeReplicas(ctx context.Context, descriptors []*kv.RangeDescriptor) replicaGenerations {
	spans := map[kv.NodeID]keys.Span{}
	for _, descriptor := range descriptors {
		for _, member := range descriptor.Replicas {
			span := descriptor.Span
			if earlier, exists := spans[member.NodeID]; exists {
				span = encloseSpans(span, earlier)
			}
			spans[member.NodeID] = span
		}
	}
	ctx, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	generations := replicaGenerations{}
	for nodeID, span := range spans {
		member, _ := n.gossip.GetView().FindMember(nodeID)
		if !member.IsLive {
			continue
		}
		calls.Go(func() {
			// A lost node gives an error, and so no reports.
			reports, _ := control.ListReplicasProcedure.CallNode(ctx, n.endpoint, member.Address, nodeID, span)
			mutex.Lock()
			defer mutex.Unlock()
			for _, report := range reports {
				if !report.IsSuspended {
					generations[replicaLocation{nodeID, report.Descriptor.RangeID}] = report.Descriptor.Generation
				}
			}
		})
	}
	calls.Wait()
	return generations
}

func encloseSpans(a, b keys.Span) keys.Span {
	return keys.Span{Start: slices.MinFunc([][]byte{a.Start, b.Start}, bytes.Compare), End: slices.MaxFunc([][]byte{a.End, b.End}, bytes.Compare)}
}
