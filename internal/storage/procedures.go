package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// maxReportedDatabaseCount bounds NodeReport.HotDatabases.
	maxReportedDatabaseCount = 32
	// A query node is live for queryNodeLiveness after an announcement, and listed for queryNodeRetention.
	queryNodeLiveness  = 3 * control.AnnounceInterval
	queryNodeRetention = 10 * time.Minute
	// checkAttemptCount is how often a consistency check is made before a voter's silence is an error. One attempt can
	// coincide with a snapshot or a move.
	checkAttemptCount = 3
	checkPollInterval = 200 * time.Millisecond
)

func (n *node) registerProcedures() {
	control.AllocateNodeIDProcedure.HandleNode(n.mux, n.handleAllocateNodeID)
	control.ListMembersProcedure.HandleNode(n.mux, n.handleListMembers)
	control.GetReportProcedure.HandleNode(n.mux, n.handleGetReport)
	control.ListReplicasProcedure.HandleNode(n.mux, n.handleListReplicas)
	control.AnnounceProcedure.HandleNode(n.mux, n.handleAnnouncement)
	loadDiskVersionsProcedure.HandleNode(n.mux, n.diskVersions.handleLoad)
	saveDiskVersionProcedure.HandleNode(n.mux, n.diskVersions.handleSave)
	listReplacedPeersProcedure.HandleNode(n.mux, n.handleListReplacedPeers)
	saveInStoreProcedure.HandleNode(n.mux, n.handleSaveInStore)
	control.SaveReplicaVersionsProcedure.HandleRange(n.mux, n.handleSaveReplicaVersions)
	control.DrainProcedure.HandleNode(n.mux, n.handleDrain)
	control.CheckProcedure.HandleRange(n.mux, n.handleCheck)
}

func (n *node) handleAllocateNodeID(ctx context.Context, _ control.None) (control.NodeState, error) {
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout)
	defer cancel()
	nodeID, err := n.allocator.allocateNodeID(ctx)
	return control.NodeState{Identity: n.getRecord().Identity, NodeID: nodeID, RecoveryPlan: n.getRecord().RecoveryPlan, Settings: n.settings.GetSettings()}, err
}

func describeMember(member membership.Member) control.Node {
	return control.Node{
		NodeID: member.NodeID, Role: control.RoleStorage, Address: member.Address, FailureDomain: member.FailureDomain,
		IsLive: member.IsLive, IsDraining: member.IsDraining,
	}
}

func (n *node) handleListMembers(context.Context, control.None) ([]control.Node, error) {
	var nodes []control.Node
	view := n.gossip.GetView()
	for _, member := range view.Members {
		member.IsDraining = member.IsDraining || n.controller.IsRetired(member.NodeID)
		nodes = append(nodes, describeMember(member))
	}
	return append(nodes, n.listForgottenNodes(view)...), nil
}

func (n *node) handleGetReport(context.Context, control.None) (control.NodeReport, error) {
	member, _ := n.gossip.GetView().FindMember(n.id)
	local := describeMember(member)
	local.Release, local.MaxVersion = clusterconfig.Release, n.endpoint.GetMaxVersion()
	local.IsDegraded, local.ReplicaGroup = n.controller.DescribeLocalNode()
	local.IsDegraded = local.IsDegraded || n.store.IsWithheld()
	for _, status := range n.store.ListRanges(keys.ClusterSpan) {
		local.ReplicaCount++
		if status.LeaderNodeID == n.id {
			local.LeaderCount++
		}
	}
	return control.NodeReport{
		Nodes: append(n.queryNodes.listNodes(), local), HotDatabases: n.controller.ListHotDatabases(maxReportedDatabaseCount),
		Throttles: n.server.ListThrottles(), IsDiscovering: n.gossip.IsDiscovering(),
	}, nil
}

func (n *node) handleListReplicas(_ context.Context, span keys.Span) ([]control.ReplicaReport, error) {
	var reports []control.ReplicaReport
	record := n.getRecord()
	isLost, reportsFence := record.isLost(), n.settings.IsActive(clusterconfig.RecoveryFenceVersion)
	for _, status := range n.store.ListRanges(span) {
		reports = append(reports, control.ReplicaReport{
			IsCorrupt:      status.IsQuarantined || n.store.IsDamaged(status.Descriptor.Span),
			LaggingNodeIDs: status.ListLaggingNodes(), IsSuspended: isLost || n.store.IsSuspended(status.Descriptor.RangeID), IsWithheld: n.store.IsWithheld(),
			Route: makeRoute(status), SizeBytes: status.SizeBytes, DatabaseCount: status.DatabaseCount, AppliedIndex: status.AppliedIndex,
			TargetReplicaCount: n.controller.GetTargetReplicaCount(status.Descriptor), IsFenced: reportsFence && n.overlapsFence(status.Descriptor.Span),
		})
	}
	return reports, nil
}

func (n *node) handleCheck(_ context.Context, key []byte, _ control.None) (result control.CheckResult, err error) {
	for range checkAttemptCount {
		status, findError := n.controller.FindLedRange(key)
		if findError != nil {
			return result, findError
		}
		// The store's timeout grows with the range, and its end fails the request.
		checksums, checkError := n.computeChecksums(status.Descriptor)
		if errors.Is(checkError, replica.ErrNotLeader) || errors.Is(checkError, replica.ErrRangeBusy) {
			return result, control.ErrNotLeader
		} else if checkError != nil {
			return result, checkError
		}
		result.Descriptor = status.Descriptor
		if result.Difference, err = compareChecksums(status.Descriptor, checksums); err == nil {
			break
		}
	}
	return result, err
}

// computeChecksums fails with replica.ErrRangeBusy if the range's members change, because a replica that is removed or
// receives a snapshot never answers.
func (n *node) computeChecksums(descriptor *kv.RangeDescriptor) ([]replica.ReplicaChecksum, error) {
	var checksums []replica.ReplicaChecksum
	result := make(chan error, 1)
	n.store.ComputeChecksums(descriptor.RangeID, func(computed []replica.ReplicaChecksum, err error) {
		checksums = computed
		result <- err
	})
	for {
		select {
		case err := <-result:
			return checksums, err
		case <-time.After(checkPollInterval):
			if status, isLocal := n.store.GetRange(descriptor.RangeID); !isLocal || status.Descriptor.Generation != descriptor.Generation {
				return nil, replica.ErrRangeBusy
			}
		}
	}
}

// compareChecksums describes a difference between the replicas that answered, or else fails if a voter did not.
func compareChecksums(descriptor *kv.RangeDescriptor, checksums []replica.ReplicaChecksum) (difference string, err error) {
	var first *replica.ReplicaChecksum
	for _, other := range checksums {
		member, isMember := descriptor.FindReplica(other.NodeID)
		switch {
		case other.IsCorrupt:
			return fmt.Sprintf("the replica on node %d is corrupt, and is replaced if another is intact", other.NodeID), nil
		case other.Checksum == nil && isMember && !member.IsLearner:
			err = fmt.Errorf("replica of range %d on node %d did not answer", descriptor.RangeID, other.NodeID)
		case other.Checksum == nil:
		case first == nil:
			first = &other
		case !bytes.Equal(first.Checksum, other.Checksum):
			return fmt.Sprintf("node %d has checksum %x, but node %d has %x", first.NodeID, first.Checksum, other.NodeID, other.Checksum), nil
		}
	}
	return "", err
}

// queryNodeList holds the query nodes that have announced themselves to this node.
type queryNodeList struct {
	mutex sync.Mutex
	// announcements is keyed by location.
	announcements map[string]announcement
}

type announcement struct {
	node       control.Node
	receivedAt time.Time
}

func (n *node) handleAnnouncement(_ context.Context, received control.Announcement) (control.AnnouncementReply, error) {
	n.queryNodes.addNode(received.Node)
	n.settings.ObserveSettings(received.Settings)
	return control.AnnouncementReply{
		DiskVersions: n.diskVersions.exchangeWithQueryNode(n.id, received.DiskVersions, n.listWitnessNodes()), Settings: n.settings.GetSettings(),
	}, nil
}

func (l *queryNodeList) addNode(node control.Node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.announcements == nil {
		l.announcements = map[string]announcement{}
	}
	if _, isKnown := l.announcements[node.GetLocation()]; !isKnown {
		l.removeExpiredLocked()
	}
	l.announcements[node.GetLocation()] = announcement{node: node, receivedAt: time.Now()}
}

func (l *queryNodeList) removeExpiredLocked() {
	maps.DeleteFunc(l.announcements, func(_ string, latest announcement) bool { return time.Since(latest.receivedAt) > queryNodeRetention })
}

func (l *queryNodeList) listNodes() []control.Node {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeExpiredLocked()
	var nodes []control.Node
	for _, latest := range l.announcements {
		latest.node.IsLive = time.Since(latest.receivedAt) < queryNodeLiveness
		nodes = append(nodes, latest.node)
	}
	return nodes
}
