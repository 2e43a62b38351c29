package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

// A node redirects the requests for keys that a forced recovery may have replaced:
//
//   - those of the affected databases while a plan is unfinished, and of all databases until the node has that plan;
//   - all, once the backup store shows that the node is lost;
//   - all after a pause, until the node has asked whether it is lost.

const (
	// minPauseDuration is below the time in which gossip reports a silent node as down and a recovery then surveys the others twice.
	minPauseDuration = 3 * time.Second
	// The sum of pauseCheckInterval and a delay of the scheduler, and lostCheckTimeout, must each stay below minPauseDuration.
	pauseCheckInterval, lostCheckTimeout = time.Second, 2 * time.Second
	lostCheckRetryDelay                  = 20 * time.Millisecond
	// lostCheckTickCount is the period, in units of witnessInterval, of the checks of a node that misses no member. One that has
	// started behind a partition knows none beyond it.
	lostCheckTickCount = 5
)

var errFenced = errors.New("a recovery has fenced the database")

// isLost reports whether the backup store has declared the node lost, and the node has survived no later plan.
func (r *nodeRecord) isLost() bool {
	return r.LostVersion > clusterconfig.RecoveryKey.Get(r.Settings).Version
}

// updateFence runs under recordMutex once the node serves. The version clock makes every later incarnation at least the plan's version.
func (n *node) updateFence(record *nodeRecord) {
	var spans []keys.Span
	switch state, plan := clusterconfig.RecoveryKey.Get(record.Settings), record.RecoveryPlan; {
	case record.isLost():
		spans = []keys.Span{keys.ClusterSpan}
	case state.Version <= state.FinishedVersion:
	case plan == nil || plan.Version < state.Version:
		spans = []keys.Span{keys.DatabasesSpan}
	default:
		spans = plan.ListFencedSpans()
		n.server.ObserveVersionClock(plan.Version)
	}
	n.fencedSpans.Store(&spans)
}

// overlapsFence ignores pauses.
func (n *node) overlapsFence(span keys.Span) bool {
	return slices.ContainsFunc(*n.fencedSpans.Load(), span.Overlaps)
}

// fencedBackupNode writes no checkpoint of fenced keys. That of an outdated survivor would hide from the recovery that the manifest
// has none of the lost leader.
type fencedBackupNode struct {
	*concurrency.Server
	node *node
}

// ReadCheckpointPage implements backup.Node.
func (f fencedBackupNode) ReadCheckpointPage(span keys.Span, windowStart int64) (records []message.ManifestRecord, end []byte, err error) {
	if f.node.overlapsFence(keys.Span{Start: span.Start, End: keys.MakeSuccessor(span.Start)}) {
		return nil, nil, nil
	}
	return f.Server.ReadCheckpointPage(span, windowStart)
}

// isFenced reports whether this node must not serve an encoded message.Request.
func (n *node) isFenced(clusterKey, encoded []byte) bool {
	if n.hasPaused(n.config.Clock.Now()) {
		return true
	}
	spans := *n.fencedSpans.Load()
	index, isStart := slices.BinarySearchFunc(spans, clusterKey, func(span keys.Span, key []byte) int { return bytes.Compare(span.Start, key) })
	if !isStart && (index == 0 || !spans[index-1].Contains(clusterKey)) {
		return false
	}
	var request message.Request
	return request.Decode(encoded) != nil || request.Flags&message.FlagRecovery == 0
}

func (n *node) hasPaused(now time.Duration) bool {
	return now-time.Duration(n.lastActiveTime.Load()) > minPauseDuration
}

// watchForPauses advances lastActiveTime, but across a pause only after askWhetherLost.
func (n *node) watchForPauses(ctx context.Context) {
	for ctx.Err() == nil {
		now := n.config.Clock.Now()
		hasPaused := n.hasPaused(now)
		if hasPaused {
			n.askWhetherLost(ctx)
		}
		if n.endpoint.GetSupportContext().Err() != nil {
			return
		}
		n.lastActiveTime.Store(int64(now))
		if hasPaused {
			continue
		}
		elapsed := make(chan struct{})
		timer := n.config.Clock.AfterFunc(clock.GetAlignedDelay(now, pauseCheckInterval), func() { close(elapsed) })
		select {
		case <-elapsed:
		case <-ctx.Done():
			timer.Stop()
		}
	}
}

// askWhetherLost returns once the backup store has answered, or after lostCheckTimeout. If the store fails or has no records of lost
// nodes, it waits for all peers and witness nodes.
func (n *node) askWhetherLost(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lostCheckTimeout)
	defer cancel()
	var checks sync.WaitGroup
	if n.getBackupStore() != nil && n.settings.IsActive(clusterconfig.RecoveryFenceVersion) {
		checks.Go(func() {
			if n.checkLostRecord(ctx) == nil {
				cancel()
			}
		})
	}
	members := n.listWitnessNodes()
	for _, peer := range n.store.ListPeers() {
		if member, isKnown := n.gossip.GetView().FindMember(peer.NodeID); isKnown {
			members = append(members, member)
		}
	}
	for _, member := range members {
		if member.NodeID != n.id && !member.IsReplaced {
			checks.Go(func() { n.fetchSettings(ctx, member) })
		}
	}
	checks.Wait()
}

// fetchSettings retries until ctx is done. A member that refuses this node as lost ends the endpoint's support context.
func (n *node) fetchSettings(ctx context.Context, member membership.Member) {
	for {
		if state, err := control.GetStateProcedure.CallNode(ctx, n.endpoint, member.Address, member.NodeID, control.None{}); err == nil {
			_ = n.mergeSettings(state.Settings) // Gossip repeats it.
			return
		} else if clock.SystemRuntime.Sleep(ctx, lostCheckRetryDelay) != nil {
			return
		}
	}
}

// watchLostRecord covers a partition that separates no replicas of this node's ranges. The store witness checks while a peer is down.
func (n *node) watchLostRecord(ctx context.Context) {
	for tickCount := 1; n.config.Backup.Store != nil; tickCount++ {
		select {
		case <-ctx.Done():
			return
		case <-clock.AfterAligned(witnessInterval):
		}
		lostNodeIDs := clusterconfig.RecoveryKey.Get(n.getRecord().Settings).LostNodeIDs
		isDue := tickCount%lostCheckTickCount == 0 && n.settings.IsActive(clusterconfig.RecoveryFenceVersion)
		if (isDue || hasUnreachableMember(n.gossip.GetView(), lostNodeIDs)) && !n.isPeerDown() {
			checkContext, cancel := context.WithTimeout(ctx, control.CallTimeout)
			_ = n.checkLostRecord(checkContext) // The next iteration repeats it.
			cancel()
		}
	}
}

// hasUnreachableMember reports whether a member that could recover this node's ranges is down.
func hasUnreachableMember(view *membership.View, lostNodeIDs []kv.NodeID) bool {
	return slices.ContainsFunc(view.Members, func(member membership.Member) bool {
		return !member.IsLive && !member.IsReplaced && !member.IsDraining && !slices.Contains(lostNodeIDs, member.NodeID)
	})
}

// checkLostRecord fences this node if the backup store lists it as lost. The node keeps its data directory until a survivor refuses
// it, because the survivors may be lost too.
func (n *node) checkLostRecord(ctx context.Context) error {
	lostVersion, err := n.getBackupStore().LoadLostVersion(ctx, n.id)
	if err != nil || lostVersion <= n.getRecord().LostVersion {
		return err
	}
	return n.updateRecord(func(record *nodeRecord) error {
		record.LostVersion = max(record.LostVersion, lostVersion)
		if record.isLost() {
			n.logger.Error("`range recover` has declared this node lost, so it answers no request; start a node that has survived that recovery, " +
				"or, if all are lost, run `baltradb range recover` again")
		}
		n.updateFence(record)
		return nil
	})
}

// recordLostNodes does nothing without a backup store, or before clusterconfig.RecoveryFenceVersion.
func (n *node) recordLostNodes(ctx context.Context, version kv.Version, nodeIDs []kv.NodeID) error {
	store := n.getBackupStore()
	if store == nil || !n.settings.IsActive(clusterconfig.RecoveryFenceVersion) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout)
	defer cancel()
	if err := store.RecordLostNodes(ctx, version, nodeIDs); err != nil {
		return n.makeStoreError("record the lost nodes", err)
	}
	return nil
}
