package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

var (
	// ErrRangeNotFound means that no known range has the ID.
	ErrRangeNotFound = errors.New("range does not exist")
	// ErrRecoveryRefused means that a range does not need a forced recovery, or that none is possible. It had no effect.
	ErrRecoveryRefused = errors.New("range was not recovered")
)

// maxGenerationLag is far below what a forced recovery adds to a generation.
const maxGenerationLag = 1 << 20

// survivor is a replica that answered.
type survivor struct {
	node Node
	ReplicaReport
}

// RecoverRange rebuilds a range that has lost its majority from its most advanced surviving replica, and returns the
// ranges that then hold its keys. Commits that only the lost replicas had are lost. The caller guarantees that those
// never run again: together they would be a second majority.
func (c *Client) RecoverRange(ctx context.Context, rangeID kv.RangeID) ([]Range, error) {
	ranges, err := c.ListRanges(ctx, keys.ClusterSpan, 0)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(ranges, func(listed Range) bool { return listed.Descriptor.RangeID == rangeID })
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

// recoverRangeOfKey recovers the range of key, and waits for its leader. listed holds all ranges.
func (c *Client) recoverRangeOfKey(ctx context.Context, listed []Range, key []byte) (recovered Range, err error) {
	point := keys.Span{Start: key, End: keys.MakeSuccessor(key)}
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return recovered, err
	}
	// The range map may name too few nodes, or only lost ones, so every node is asked.
	replies := callNodes(ctx, c, members, ListSurvivorsProcedure, point)
	var survivors []survivor
	for _, member := range members {
		for _, report := range replies[member.NodeID] {
			survivors = append(survivors, survivor{member, report})
		}
	}
	chosen, err := chooseSurvivor(listed, survivors, key)
	if err != nil {
		return recovered, fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
	}
	_, err = RecoverProcedure.CallNode(ctx, c.endpoint, chosen.node.Address, chosen.node.NodeID, chosen.Descriptor)
	if _, isRefusal := errors.AsType[Failure](err); isRefusal {
		return recovered, fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
	} else if err != nil {
		return recovered, err
	}
	err = Retry(ctx, func() error {
		ranges, err := c.ListRanges(ctx, point, 0)
		if err = cmp.Or(err, checkSettled(ranges, point, 0)); err == nil {
			recovered = ranges[0]
		}
		return err
	})
	return recovered, err
}

// chooseSurvivor returns the most advanced replica of key. It fails if that replica holds keys of a listed range that
// has a majority: a recovery would replace the current data there by older data.
func chooseSurvivor(listed []Range, survivors []survivor, key []byte) (survivor, error) {
	if len(survivors) == 0 {
		return survivor{}, fmt.Errorf("no replica of key %x answers", key)
	}
	newest := slices.MaxFunc(survivors, func(a, b survivor) int { return cmp.Compare(a.Descriptor.Generation, b.Descriptor.Generation) }).Descriptor
	// Only the logs of one Raft group are comparable. The recovery applies the whole log, whatever is applied so far.
	members := slices.DeleteFunc(slices.Clone(survivors), func(other survivor) bool {
		return other.Descriptor.RangeID != newest.RangeID || newest.Generation-other.Descriptor.Generation > maxGenerationLag
	})
	chosen := slices.MaxFunc(members, func(a, b survivor) int {
		return cmp.Or(cmp.Compare(a.LastLogTerm, b.LastLogTerm), cmp.Compare(a.LastLogIndex, b.LastLogIndex), cmp.Compare(a.AppliedIndex, b.AppliedIndex))
	})
	for _, other := range listed {
		if other.Descriptor.Span.Overlaps(newest.Span) && other.hasLiveMajority() {
			return chosen, fmt.Errorf("a majority of the replicas of range %d answers", other.Descriptor.RangeID)
		}
	}
	return chosen, nil
}
