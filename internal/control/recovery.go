package control

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/rpc"
)

var (
	// ErrRangeNotFound means that no known range has the ID.
	ErrRangeNotFound = errors.New("range does not exist")
	// ErrRecoveryRefused means that a range does not need a forced recovery, or that none is possible. It had no effect.
	ErrRecoveryRefused = errors.New("range was not recovered")
)

const (
	// maxGenerationLag is far below what a forced recovery adds to a generation.
	maxGenerationLag = 1 << 20
	// recoveryGenerationGap is replica.RecoveryGap.
	recoveryGenerationGap = 1 << 24
	// memberWaitTimeout leaves half of an admin request's time for the recovery.
	memberWaitTimeout, memberPollInterval = 15 * time.Second, 250 * time.Millisecond
	// partitionProbeTimeout delays each recovery while a lost host is silent.
	partitionProbeTimeout = time.Second
)

// survivor is a replica that answered.
type survivor struct {
	node Node
	ReplicaReport
}

// RecoverRange rebuilds a range that has lost its majority from its most advanced surviving replica, and returns the
// ranges that then hold its keys. Commits that only the lost replicas had are lost. The caller guarantees that those
// never run again: together they would be a second majority.
func (c *Client) RecoverRange(ctx context.Context, rangeID kv.RangeID) ([]Range, error) {
	if err := c.waitForMembers(ctx); err != nil {
		return nil, err
	}
	ranges, err := c.ListRanges(ctx, keys.ClusterSpan, 0)
	if err != nil {
		return nil, err
	}
	// addUnlistedSpans can repeat the ID of a range that serves.
	index := slices.IndexFunc(ranges, func(listed Range) bool { return listed.Descriptor.RangeID == rangeID && !listed.hasLiveMajority() })
	if index < 0 {
		index = slices.IndexFunc(ranges, func(listed Range) bool { return listed.Descriptor.RangeID == rangeID })
	}
	if index < 0 {
		return nil, fmt.Errorf("%w: %d", ErrRangeNotFound, rangeID)
	}
	span := ranges[index].Descriptor.Span
	// The survivor's log may end with splits, whose right sides have lost their majority too.
	for remaining := span; !remaining.IsEmpty(); {
		recovered, err := c.recoverRangeOfKey(ctx, ranges, remaining.Start)
		if err != nil {
			return nil, err
		}
		remaining.Start = recovered.Descriptor.Span.End
	}
	return c.ListRanges(ctx, span, 0)
}

// waitForMembers returns once gossip has had the time to find the running nodes, and each live one answers. A recovery discards the
// newer replicas of a node that it misses.
func (c *Client) waitForMembers(ctx context.Context) error {
	for deadline := time.Now().Add(memberWaitTimeout); ; {
		members, reports, err := c.collectReports(ctx)
		if err != nil {
			return err
		}
		err = cmp.Or(
			checkRunningMembersAnswered(c.endpoint, members, reports), checkNoPartitionedNode(ctx, c.endpoint, members, c.router.ListContactAddresses()),
		)
		for nodeID, report := range reports {
			if report.IsDiscovering {
				err = fmt.Errorf("%w: node %d has just started, so nodes with newer replicas may not have found it; repeat the command", ErrRecoveryRefused, nodeID)
			}
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := clock.SystemRuntime.Sleep(ctx, memberPollInterval); err != nil {
			return err
		}
	}
}

// checkRunningMembersAnswered ignores a process that has exited, which gossip takes seconds to notice.
func checkRunningMembersAnswered[Reply any](endpoint *rpc.Endpoint, members []Node, replies map[kv.NodeID]Reply) error {
	for _, member := range members {
		if _, hasAnswered := replies[member.NodeID]; member.IsLive && !hasAnswered && !endpoint.IsPortClosed(member.Address) {
			return fmt.Errorf("%w: node %d at %s may have newer replicas, and does not answer although gossip lists it as live; "+
				"repair its link to the query node or stop it, and repeat the command", ErrRecoveryRefused, member.NodeID, member.Address)
		}
	}
	return nil
}

// checkNoPartitionedNode fails if a storage node answers that is not live in members, which come from one side of a network partition.
// It asks the other members and contactAddresses, since a node that has started during the partition knows no member beyond it.
func checkNoPartitionedNode(ctx context.Context, endpoint *rpc.Endpoint, members []Node, contactAddresses []string) error {
	isLive, needsProbe := map[kv.NodeID]bool{}, map[string]bool{}
	for _, address := range contactAddresses {
		needsProbe[address] = true
	}
	for _, member := range members {
		isLive[member.NodeID], needsProbe[member.Address] = member.IsLive, !member.IsLive
	}
	ctx, cancel := context.WithTimeout(ctx, partitionProbeTimeout)
	defer cancel()
	var probes errgroup.Group
	for address, isProbed := range needsProbe {
		if !isProbed {
			continue
		}
		probes.Go(func() error {
			// A lost node gives an error, and so an empty report.
			report, _ := GetReportProcedure.CallNode(ctx, endpoint, address, 0, None{})
			for _, node := range report.Nodes {
				if node.Role == RoleStorage && !isLive[node.NodeID] {
					return fmt.Errorf("%w: node %d at %s answers, but another storage node does not reach it; "+
						"repair the network between the storage nodes or stop those that are cut off, and repeat the command", ErrRecoveryRefused, node.NodeID, address)
				}
			}
			return nil
		})
	}
	return probes.Wait()
}

// recoverRangeOfKey recovers the range of key, and waits for its leader. listed holds all ranges.
func (c *Client) recoverRangeOfKey(ctx context.Context, listed []Range, key []byte) (recovered Range, err error) {
	for isRecovered := false; !isRecovered; {
		spans, err := c.recoverNextReplica(ctx, listed, key)
		if err != nil {
			return recovered, err
		}
		isRecovered = slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains(key) })
	}
	point := keys.Span{Start: key, End: keys.MakeSuccessor(key)}
	err = Retry(ctx, func() error {
		ranges, err := c.ListRanges(ctx, point, 0)
		if err = cmp.Or(err, checkSettled(ranges, point, 0)); err == nil {
			recovered = ranges[0]
		}
		return err
	})
	return recovered, err
}

// recoverNextReplica returns the spans that it has recovered. They lack key if another replica had to be recovered first, or if
// the survivor's log has split key off.
func (c *Client) recoverNextReplica(ctx context.Context, listed []Range, key []byte) ([]keys.Span, error) {
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return nil, err
	}
	// The range map may name too few nodes, or only lost ones, so every node is asked.
	replies := callNodes(ctx, c, members, ListSurvivorsProcedure, keys.ClusterSpan)
	if err := checkRunningMembersAnswered(c.endpoint, members, replies); err != nil {
		return nil, err
	}
	var survivors []survivor
	for _, member := range members {
		for _, report := range replies[member.NodeID] {
			survivors = append(survivors, survivor{member, report})
		}
	}
	chosen, err := chooseSurvivor(discountAbsentVoters(listed, replies), survivors, key)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
	}
	request := RecoveryRequest{
		Descriptor: chosen.Descriptor, OtherDescriptors: listOtherDescriptors(survivors, chosen), AbsentNodeIDs: listAbsentNodes(chosen.Descriptor, replies),
		FollowsLostRecovery: hasLostRecovery(listed, survivors),
	}
	for _, route := range c.router.ListRoutes(findAffectedSpan(survivors, chosen)) {
		request.RoutedDescriptors = append(request.RoutedDescriptors, route.Descriptor)
	}
	spans, err := RecoverProcedure.CallNode(ctx, c.endpoint, chosen.node.Address, chosen.node.NodeID, request)
	if _, isRefusal := errors.AsType[Failure](err); isRefusal {
		return nil, fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
	}
	return spans, err
}

// hasLostRecovery reports whether a listed range has been recovered, but no survivor has. That holds for only the first range of
// an incident, so the version clock makes one large jump.
func hasLostRecovery(listed []Range, survivors []survivor) bool {
	return slices.ContainsFunc(listed, func(other Range) bool { return other.Descriptor.Generation >= recoveryGenerationGap }) &&
		!slices.ContainsFunc(survivors, func(other survivor) bool { return other.Descriptor.Generation >= recoveryGenerationGap })
}

// listAbsentNodes returns the members of descriptor that have answered without a replica of its start key. Such a node has been
// removed, or waits for a snapshot. In both cases it has no commit of the range.
func listAbsentNodes(descriptor *kv.RangeDescriptor, replies map[kv.NodeID][]ReplicaReport) (nodeIDs []kv.NodeID) {
	holdsStart := func(report ReplicaReport) bool { return report.Descriptor.Span.Contains(descriptor.Span.Start) }
	for _, member := range descriptor.Replicas {
		if reply, hasAnswered := replies[member.NodeID]; hasAnswered && !slices.ContainsFunc(reply, holdsStart) {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}

// discountAbsentVoters returns a copy of listed in which the absent nodes of a range that does not serve are not live.
func discountAbsentVoters(listed []Range, replies map[kv.NodeID][]ReplicaReport) []Range {
	listed = slices.Clone(listed)
	for index, other := range listed {
		if other.isServing() || !other.hasLiveMajority() {
			continue
		}
		presentReplies := maps.Clone(replies)
		for _, nodeID := range listAbsentNodes(other.Descriptor, replies) {
			delete(presentReplies, nodeID)
		}
		listed[index].LiveReplicaCount = makeRange(ReplicaReport{Route: routing.Route{Descriptor: other.Descriptor}}, false, presentReplies).LiveReplicaCount
	}
	return listed
}

// compareProgress orders two replicas of one range ID. Only the logs of one Raft group are comparable, and a recovery starts another.
// It applies the whole log, whatever is applied so far.
func compareProgress(a, b survivor) int {
	if first, second := a.Descriptor.Generation, b.Descriptor.Generation; max(first, second)-min(first, second) > maxGenerationLag {
		return cmp.Compare(first, second)
	}
	return cmp.Or(cmp.Compare(a.LastLogTerm, b.LastLogTerm), cmp.Compare(a.LastLogIndex, b.LastLogIndex), cmp.Compare(a.AppliedIndex, b.AppliedIndex))
}

// chooseSurvivor returns the most advanced replica of key, or one that must be recovered before it. It fails if the recovery would
// replace the data of a listed range that has a majority by older data.
func chooseSurvivor(listed []Range, survivors []survivor, key []byte) (survivor, error) {
	holders := slices.DeleteFunc(slices.Clone(survivors), func(other survivor) bool { return !other.Descriptor.Span.Contains(key) })
	if len(holders) == 0 {
		return survivor{}, fmt.Errorf("no replica of key %x answers", key)
	}
	newest := slices.MaxFunc(holders, func(a, b survivor) int { return cmp.Compare(a.Descriptor.Generation, b.Descriptor.Generation) }).Descriptor
	chosen := slices.MaxFunc(slices.DeleteFunc(holders, func(other survivor) bool { return other.Descriptor.RangeID != newest.RangeID }), compareProgress)
	others := listOtherDescriptors(survivors, chosen)
	for _, other := range listed {
		descriptor := other.Descriptor
		if !descriptor.Span.Overlaps(newest.Span) || !other.hasLiveMajority() {
			continue
		}
		isSpared := !descriptor.Span.Contains(key) && slices.ContainsFunc(others, func(spared *kv.RangeDescriptor) bool {
			return spared.Generation > newest.Generation && spared.Span.ContainsSpan(descriptor.Span.Intersect(newest.Span))
		})
		// A replica that its range still counts on catches up by itself. That of a learner's node is retained instead.
		member, isMember := descriptor.FindReplica(chosen.node.NodeID)
		if !isSpared || isMember && !member.IsLearner && descriptor.RangeID == newest.RangeID && !chosen.IsSuspended {
			return chosen, fmt.Errorf("a majority of the replicas of range %d answers", descriptor.RangeID)
		}
	}
	if orphanedKey := findOrphanedKey(listed, survivors, newest); orphanedKey != nil {
		return chooseSurvivor(listed, survivors, orphanedKey)
	}
	return chosen, nil
}

// findAffectedSpan returns the span of chosen and of its neighbors on the same node, which an unfinished merge can involve.
func findAffectedSpan(survivors []survivor, chosen survivor) keys.Span {
	own, affected := chosen.Descriptor, chosen.Descriptor.Span
	for _, other := range survivors {
		if span := other.Descriptor.Span; other.node.NodeID == chosen.node.NodeID && bytes.Equal(span.End, own.Span.Start) {
			affected.Start = span.Start
		} else if other.node.NodeID == chosen.node.NodeID && bytes.Equal(span.Start, own.Span.End) {
			affected.End = span.End
		}
	}
	return affected
}

// listOtherDescriptors returns RecoveryRequest.OtherDescriptors.
func listOtherDescriptors(survivors []survivor, chosen survivor) (descriptors []*kv.RangeDescriptor) {
	own, affected := chosen.Descriptor, findAffectedSpan(survivors, chosen)
	for _, other := range survivors {
		isBehind := other.Descriptor.RangeID == own.RangeID && compareProgress(other, chosen) <= 0
		if other.node.NodeID != chosen.node.NodeID && other.Descriptor.Span.Overlaps(affected) && !isBehind {
			descriptors = append(descriptors, other.Descriptor)
		}
	}
	return descriptors
}

// findOrphanedKey returns a key after recovered.Span whose newest replica is from before a split, and would be deleted as
// obsolete by the recovery of that span. It returns nil if there is none.
func findOrphanedKey(listed []Range, survivors []survivor, recovered *kv.RangeDescriptor) []byte {
	for _, obsolete := range survivors {
		span := obsolete.Descriptor.Span
		if !recovered.Span.Contains(span.Start) || !span.Contains(recovered.Span.End) || obsolete.Descriptor.Generation >= recovered.Generation {
			continue
		}
		covered := []keys.Span{recovered.Span}
		for _, other := range survivors {
			if other.Descriptor.Generation > obsolete.Descriptor.Generation {
				covered = append(covered, other.Descriptor.Span)
			}
		}
		for _, other := range listed {
			if other.hasLiveMajority() {
				covered = append(covered, other.Descriptor.Span)
			}
		}
		if orphaned := span.Subtract(covered); len(orphaned) > 0 {
			return orphaned[0].Start
		}
	}
	return nil
}
