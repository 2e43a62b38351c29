package control

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
)

const (
	// settleTimeout is how long a listing is repeated while it shows a split, a merge or an election in progress.
	settleTimeout = 300 * time.Millisecond
	// maxConcurrentCheckCount paces the consistency check, which reads every replica in full.
	maxConcurrentCheckCount = 4
)

// Range describes a range to an operator.
type Range struct {
	Descriptor *kv.RangeDescriptor
	// LeaderNodeID is zero unless the leader and a majority answer.
	LeaderNodeID kv.NodeID
	// LiveReplicaCount is the number of voters that answered and are not suspended, and TargetReplicaCount the number that should.
	LiveReplicaCount, TargetReplicaCount int
	SizeBytes, DatabaseCount             int64
	// HasSizes means that a replica reported SizeBytes and DatabaseCount. Otherwise only the range map knows the range.
	HasSizes bool
	// IsFenced is ReplicaReport.IsFenced.
	IsFenced   bool
	voterCount int
	// followerCount is the number of voters that answered and follow a leader.
	followerCount int
	// laggingCount is the number of voters that answered, but that a commit cannot rely on yet.
	laggingCount int
	corruptCount int
}

// isServing includes a range whose leader reaches its followers but not this client, because they relay requests.
func (r Range) isServing() bool {
	return !r.IsFenced && (r.LeaderNodeID != 0 || 2*r.followerCount > r.voterCount)
}

func (r Range) hasLiveMajority() bool { return 2*r.LiveReplicaCount > r.voterCount }

// Inconsistency is a range whose replicas differ.
type Inconsistency struct {
	RangeID kv.RangeID
	Detail  string
}

// ListRanges returns the ranges that overlap span in key order: up to limit, or all if it is zero.
func (c *Client) ListRanges(ctx context.Context, span keys.Span, limit int) (ranges []Range, err error) {
	if span.IsEmpty() {
		return nil, nil
	}
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return nil, err
	}
	settleContext, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	// If the ranges do not settle, the last listing is the answer.
	_ = Retry(settleContext, func() error {
		// Without a directory, the cached map still names the nodes to ask.
		refreshError := c.router.Refresh(ctx, span)
		ranges = c.collectRanges(ctx, members, span, limit)
		return errors.Join(refreshError, checkSettled(ranges, span, limit))
	})
	return ranges, context.Cause(ctx)
}

// collectRanges asks the nodes that the range map names for span.
func (c *Client) collectRanges(ctx context.Context, members []Node, span keys.Span, limit int) []Range {
	routes := c.router.ListRoutes(span)
	// Twice the limit leaves room for merges that the map does not show yet.
	if limit > 0 && len(routes) > 2*limit {
		routes = routes[:2*limit]
		span = span.Intersect(keys.Span{Start: span.Start, End: routes[len(routes)-1].Descriptor.Span.End})
	}
	var reports []ReplicaReport
	isNamed := map[kv.NodeID]bool{}
	for _, route := range routes {
		reports = append(reports, ReplicaReport{Route: routing.Route{Descriptor: route.Descriptor}})
		for _, replica := range route.Descriptor.Replicas {
			isNamed[replica.NodeID] = true
		}
	}
	members = slices.DeleteFunc(slices.Clone(members), func(member Node) bool { return !isNamed[member.NodeID] })
	replies := callNodes(ctx, c, members, ListReplicasProcedure, span)
	replies[0] = reports
	ranges := addUnlistedSpans(combineReports(replies), replies, span)
	if limit > 0 {
		ranges = ranges[:min(limit, len(ranges))]
	}
	return ranges
}

// combineReports returns the newest state of each range, from the reports of the nodes that answered. The reports
// under node ID zero come from the range map.
func combineReports(replies map[kv.NodeID][]ReplicaReport) []Range {
	type sourcedReport struct {
		ReplicaReport
		isFromLeader bool
	}
	var reports []sourcedReport
	for nodeID, reply := range replies {
		for _, report := range reply {
			reports = append(reports, sourcedReport{report, nodeID != 0 && report.LeaderNodeID == nodeID})
		}
	}
	// The best report of a range comes first: the leader's, at the highest generation and term.
	slices.SortFunc(reports, func(a, b sourcedReport) int {
		order := cmp.Or(cmp.Compare(b.Descriptor.Generation, a.Descriptor.Generation), cmp.Compare(b.Term, a.Term))
		if order != 0 || a.isFromLeader == b.isFromLeader {
			return order
		} else if a.isFromLeader {
			return -1
		}
		return 1
	})
	var rangesByEnd btree.Map[string, Range]
	for _, report := range reports {
		span, isSuperseded := report.Descriptor.Span, false
		rangesByEnd.Ascend(string(keys.MakeSuccessor(span.Start)), func(_ string, next Range) bool {
			isSuperseded = next.Descriptor.Span.Overlaps(span)
			return false
		})
		if !isSuperseded {
			rangesByEnd.Set(string(span.End), makeRange(report.ReplicaReport, report.isFromLeader, replies))
		}
	}
	return rangesByEnd.Values()
}

// addUnlistedSpans adds the keys of span that only a leaderless replica from before a split holds, under the ID of that replica's
// range. After the loss of the directories, nothing else names them for a forced recovery.
func addUnlistedSpans(ranges []Range, replies map[kv.NodeID][]ReplicaReport, span keys.Span) []Range {
	listedSpans := make([]keys.Span, len(ranges))
	for index, listed := range ranges {
		listedSpans[index] = listed.Descriptor.Span
	}
	for _, unlisted := range span.Subtract(listedSpans) {
		var holders []ReplicaReport
		for nodeID, reply := range replies {
			for _, report := range reply {
				if nodeID != 0 && report.LeaderNodeID == 0 && report.Descriptor.Span.Overlaps(unlisted) {
					holders = append(holders, report)
				}
			}
		}
		slices.SortFunc(holders, func(a, b ReplicaReport) int { return cmp.Compare(b.Descriptor.Generation, a.Descriptor.Generation) })
		var addedSpans []keys.Span
		for _, holder := range holders {
			for _, part := range unlisted.Intersect(holder.Descriptor.Span).Subtract(addedSpans) {
				descriptor := *holder.Descriptor
				descriptor.Span, addedSpans = part, append(addedSpans, part)
				ranges = append(ranges, makeRange(ReplicaReport{Route: routing.Route{Descriptor: &descriptor}}, false, replies))
			}
		}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.Descriptor.Span.Start, b.Descriptor.Span.Start) })
	return ranges
}

func makeRange(report ReplicaReport, isFromLeader bool, replies map[kv.NodeID][]ReplicaReport) Range {
	result := Range{Descriptor: report.Descriptor, SizeBytes: report.SizeBytes, DatabaseCount: report.DatabaseCount, IsFenced: report.IsFenced}
	for _, replica := range report.Descriptor.Replicas {
		if !replica.IsLearner {
			result.voterCount++
			reply, hasAnswered := replies[replica.NodeID]
			isSuspended := slices.ContainsFunc(reply, func(own ReplicaReport) bool {
				return own.IsSuspended && own.Descriptor.Span.Overlaps(report.Descriptor.Span)
			}) || len(reply) > 0 && reply[0].IsWithheld && !slices.ContainsFunc(reply, func(own ReplicaReport) bool {
				return own.Descriptor.RangeID == report.Descriptor.RangeID
			})
			if slices.ContainsFunc(reply, func(own ReplicaReport) bool {
				return own.IsCorrupt && own.Descriptor.RangeID == report.Descriptor.RangeID
			}) {
				result.corruptCount++
			}
			if hasAnswered && !isSuspended {
				result.LiveReplicaCount++
				if slices.Contains(report.LaggingNodeIDs, replica.NodeID) {
					result.laggingCount++
				}
			}
			if !isFromLeader && slices.ContainsFunc(reply, func(own ReplicaReport) bool {
				return own.Descriptor.RangeID == report.Descriptor.RangeID && own.LeaderNodeID != 0
			}) {
				result.followerCount++
			}
		}
	}
	result.TargetReplicaCount, result.HasSizes = cmp.Or(report.TargetReplicaCount, result.voterCount), report.TargetReplicaCount > 0
	if isFromLeader && result.hasLiveMajority() {
		result.LeaderNodeID = report.LeaderNodeID
	}
	return result
}

func checkSettled(ranges []Range, span keys.Span, limit int) error {
	covered := span.Start
	for _, listed := range ranges {
		if !listed.Descriptor.Span.Contains(covered) || listed.LeaderNodeID == 0 {
			return fmt.Errorf("key %x has no leader", covered)
		}
		covered = listed.Descriptor.Span.End
	}
	if span.Contains(covered) && (limit == 0 || len(ranges) < limit) {
		return fmt.Errorf("key %x has no range", covered)
	}
	return nil
}

// ListDatabaseRanges returns the ranges that hold the named database, or would if it existed.
func (c *Client) ListDatabaseRanges(ctx context.Context, name string) ([]Range, error) {
	return c.ListRanges(ctx, c.makeDatabaseSpan(name), 0)
}

// CheckConsistency compares the replicas of every range, and returns the ranges whose replicas differ.
func (c *Client) CheckConsistency(ctx context.Context) ([]Inconsistency, error) {
	ranges, err := c.ListRanges(ctx, keys.ClusterSpan, 0)
	if err == nil {
		err = checkSettled(ranges, keys.ClusterSpan, 0)
	}
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var inconsistencies []Inconsistency
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCheckCount)
	for _, listed := range ranges {
		group.Go(func() error {
			found, err := c.checkSpan(ctx, listed.Descriptor.Span)
			mutex.Lock()
			defer mutex.Unlock()
			inconsistencies = append(inconsistencies, found...)
			return err
		})
	}
	err = group.Wait()
	return inconsistencies, err
}

// checkSpan checks the ranges of span, which may have split since it was listed.
func (c *Client) checkSpan(ctx context.Context, span keys.Span) ([]Inconsistency, error) {
	var inconsistencies []Inconsistency
	for !span.IsEmpty() {
		result, err := CheckProcedure.CallRange(ctx, c.router, span.Start, None{})
		if err != nil {
			return inconsistencies, fmt.Errorf("cannot check the range of key %x: %w", span.Start, err)
		}
		if result.Difference != "" {
			inconsistencies = append(inconsistencies, Inconsistency{RangeID: result.Descriptor.RangeID, Detail: result.Difference})
		}
		span.Start = result.Descriptor.Span.End
	}
	return inconsistencies, nil
}
