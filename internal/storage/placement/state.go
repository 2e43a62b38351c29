package placement

import (
	"bytes"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

// smoothingFactor is the weight of the latest measurement in a range's load.
const smoothingFactor = 0.3

// nodeLoad is what a node carries, including what it has agreed to take.
type nodeLoad struct {
	// ReplicaCount counts the fragments of a range as one.
	ReplicaCount, LeaderCount int
	// RUPerSecond is the load of the ranges that the node leads.
	RUPerSecond float64
	// GroupReplicaCount is the highest ReplicaCount in the node's group.
	GroupReplicaCount int
	// SizeBytes is the size of the node's replicas, and GroupSizeBytes its mean in the node's group.
	SizeBytes, GroupSizeBytes int64
}

// rangeSize is what the split thresholds apply to.
type rangeSize struct{ Bytes, DatabaseCount int64 }

// ledRange is a range that this node leads, with its load statistics since the leadership or the bounds began.
type ledRange struct {
	descriptor *kv.RangeDescriptor
	size       rangeSize
	location   slotLocation
	// lagging holds the followers that are down or behind.
	lagging []kv.NodeID
	// ruPerSecond is smoothed. The hottest databases are those of the latest measurement, the hottest first.
	ruPerSecond float64
	isMeasured  bool
	hottest     []databaseLoad
	// coolSince is the last time at which a database was not cool, or the start of the statistics.
	coolSince time.Duration
	// sampleCount is the number of measurements. One of at least busyCommitRate sets busyUntil.
	sampleCount int
	busyUntil   time.Duration

	// avoidedUntil is planner.avoidedUntil for this range alone.
	avoidedUntil map[kv.NodeID]time.Duration
	// running is the action in progress.
	running *action
	// These are the earliest times for any action, a move for balance, a split by size and a merge proposal.
	retryAt, balanceAt, splitAt, mergeAt time.Duration
	// returnAt is the earliest time at which the leadership returns to its cell's primary, and receivedUntil the earliest at which
	// load moves it to a third node.
	returnAt, receivedUntil time.Duration
	// isFragment is set if the range is expected to merge with a neighbor on the same nodes.
	isFragment bool
	// Until isolatedUntil, a newly isolated range seeks another leader than that of the range that it was part of.
	isolatedUntil time.Duration
	// A range takes part in one merge at a time, until mergingUntil. The right side moves to the nodes and the
	// leader of mergeTarget, which is nil on the left side.
	mergingUntil time.Duration
	mergeTarget  *mergeProposal
}

// mergeProposal describes the left side of a merge to the right side.
type mergeProposal struct {
	Left         *kv.RangeDescriptor
	LeaderNodeID kv.NodeID
	Size         rangeSize
}

// setDescriptor resets the load statistics if the range has split.
func (r *ledRange) setDescriptor(descriptor *kv.RangeDescriptor, now time.Duration) {
	if order := bytes.Compare(descriptor.Span.End, r.descriptor.Span.End); order != 0 {
		r.isMeasured, r.mergingUntil, r.mergeAt = false, 0, 0
		r.hottest = slices.DeleteFunc(r.hottest, func(database databaseLoad) bool { return !descriptor.Span.Contains(database.prefix) })
		if order < 0 || isPartOfDatabase(r.descriptor.Span) && !isPartOfDatabase(descriptor.Span) && len(r.hottest) > 0 {
			r.coolSince = now
		}
	}
	r.descriptor = descriptor
}

func (r *ledRange) markIsolated(config Config, now time.Duration) {
	r.balanceAt, r.isolatedUntil = now+isolatedBalanceDelay*config.Interval, now+isolationMovePeriod*config.Interval
}

// markReceived follows the arrival of the leadership by an offer.
func (r *ledRange) markReceived(config Config, now time.Duration, why reason) {
	r.isolatedUntil, r.balanceAt = 0, now+receivedBalanceDelay*config.Interval
	switch why {
	case reasonOperator:
		r.balanceAt = max(r.balanceAt, now+config.MergeDelay)
	case reasonLoad:
		r.returnAt, r.receivedUntil = now+primaryReturnDelay*config.Interval, now+2*primaryReturnDelay*config.Interval
	}
}

// recordLoad adds one measurement.
func (r *ledRange) recordLoad(config Config, now time.Duration, node nodeSample, ruPerSecond float64, hottest []databaseLoad) {
	r.sampleCount++
	if !r.isMeasured {
		r.ruPerSecond, r.isMeasured = ruPerSecond, true
	}
	r.ruPerSecond += smoothingFactor * (ruPerSecond - r.ruPerSecond)
	// A database is cool below half of the load that could isolate it again, and one that is packed already below half of the hot load.
	coolRUPerSecond := float64(config.HotRUPerSecond) / 2
	if keys.GetEnclosingDatabase(r.descriptor.Span) != nil {
		coolRUPerSecond = config.getWarmRUPerSecond() / 2
	}
	// Load does not delay the merge of a database's parts, which makes its commits cheaper.
	isNotCool := func(database databaseLoad) bool { return database.ruPerSecond >= coolRUPerSecond }
	if !isPartOfDatabase(r.descriptor.Span) && slices.ContainsFunc(hottest, isNotCool) {
		r.coolSince = now
	}
	r.recordDatabaseLoads(config, node, ruPerSecond, hottest)
}

func (r *ledRange) isSystem() bool { return r.descriptor.Span.Contains(keys.SystemPrefix) }

// getMergeTarget returns the left side of the merge that the range is the right side of, or nil.
func (r *ledRange) getMergeTarget(now time.Duration) *mergeProposal {
	if now < r.mergingUntil {
		return r.mergeTarget
	}
	return nil
}

func listVoters(descriptor *kv.RangeDescriptor) []kv.NodeID {
	voters := make([]kv.NodeID, 0, len(descriptor.Replicas))
	for _, replica := range descriptor.Replicas {
		if !replica.IsLearner {
			voters = append(voters, replica.NodeID)
		}
	}
	return voters
}

func hasReplica(descriptor *kv.RangeDescriptor, nodeID kv.NodeID) bool {
	_, isMember := descriptor.FindReplica(nodeID)
	return isMember
}

func isColocated(left, right *kv.RangeDescriptor) bool {
	return len(left.Replicas) == len(right.Replicas) && len(listVoters(right)) == len(right.Replicas) &&
		!slices.ContainsFunc(right.Replicas, func(replica kv.ReplicaDescriptor) bool { return !hasReplica(left, replica.NodeID) })
}

// topology is a membership view with its totals, which are computed once per change.
type topology struct {
	*membership.View
	// available holds the nodes that can take replicas and leaderships now.
	available []membership.Member
	// nodeCount and domainCount include the nodes that are down but may come back.
	nodeCount, domainCount int
	// layoutAnnouncer is the member with the highest LayoutVersion, and a live one if there are several.
	layoutAnnouncer membership.Member
}

// markRetired returns view with the retired nodes as draining, whether or not they know of their drain.
func markRetired(view *membership.View, retired map[kv.NodeID]bool) *membership.View {
	members := slices.Clone(view.Members)
	for index := range members {
		members[index].IsDraining = members[index].IsDraining || retired[members[index].NodeID]
	}
	return &membership.View{Members: members}
}

func newTopology(view *membership.View) topology {
	result := topology{View: view}
	domains := map[string]bool{}
	for _, member := range view.Members {
		if !member.IsDraining && !member.IsReplaced {
			result.nodeCount++
			domains[member.FailureDomain] = true
		}
		if newest := result.layoutAnnouncer.LayoutVersion; member.LayoutVersion > newest || member.LayoutVersion == newest && member.IsLive {
			result.layoutAnnouncer = member
		}
		if isAvailable(member) {
			result.available = append(result.available, member)
		}
	}
	result.domainCount = len(domains)
	return result
}

func isAvailable(member membership.Member) bool {
	return member.IsLive && !member.IsDraining && !member.IsStopping
}

// getReplicaTarget returns the number of voters that a range should have if there are enough nodes.
func (t topology) getReplicaTarget(config Config, descriptor *kv.RangeDescriptor) int {
	if descriptor.Span.Contains(keys.SystemPrefix) && t.domainCount >= systemReplicaCount {
		return max(systemReplicaCount, config.ReplicaCount)
	}
	return config.ReplicaCount
}
