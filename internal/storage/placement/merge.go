package placement

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// mergeLifetime is how long a range stays in a merge after the last accepted proposal.
	mergeLifetime = 2 * time.Second
	// maxMergeRetryDelay is the longest time between two proposals while the right side moves.
	maxMergeRetryDelay = mergeLifetime / 4
)

// mergeAnswer is the right side's answer. It is ready once it has the left side's nodes and leader.
type mergeAnswer struct {
	IsAccepted, IsReady bool
	RangeID             kv.RangeID
}

var mergeProcedure = control.Procedure[mergeProposal, mergeAnswer]("ProposeMerge")

// mergeWithRight repeats its proposal until the right side is ready, or either side no longer qualifies.
func (c *Controller) mergeWithRight(ctx context.Context, left *ledRange) error {
	for delay, isAccepted := stepRetryDelay, false; ; delay = min(2*delay, maxMergeRetryDelay) {
		proposal, isQualified := c.renewMerge(left, isAccepted)
		if !isQualified {
			return errRefused
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		answer, err := mergeProcedure.CallRange(callContext, c.node.Router, proposal.Left.Span.End, proposal)
		cancel()
		if answer.IsReady {
			err = c.endLeadership(ctx, func(done func(error)) { c.node.Store.Merge(proposal.Left.RangeID, answer.RangeID, done) },
				proposal.Left.RangeID, answer.RangeID)
			if err == nil {
				return nil
			}
		}
		switch {
		case err != nil && !errors.Is(err, replica.ErrReplicaBehind):
			return err
		case !answer.IsAccepted:
			return errRefused
		case !isAccepted:
			isAccepted = true
		case !sleep(ctx, delay):
			return context.Cause(ctx)
		}
	}
}

// renewMerge returns left's proposal. Only an accepted merge excludes others, or a row of ranges that all propose at
// once would all refuse.
func (c *Controller) renewMerge(left *ledRange, isAccepted bool) (proposal mergeProposal, isQualified bool) {
	c.withState(func() { proposal, isQualified = c.renewMergeLocked(left, isAccepted) })
	return proposal, isQualified
}

func (c *Controller) renewMergeLocked(left *ledRange, isAccepted bool) (proposal mergeProposal, isQualified bool) {
	isQualified = c.ranges[left.descriptor.RangeID] == left && c.planner.mayContinueMerge(left)
	if isQualified && isAccepted {
		c.joinMergeLocked(left, nil)
	}
	return mergeProposal{Left: left.descriptor, LeaderNodeID: c.node.ID, Size: left.size}, isQualified
}

// mayContinueMerge lets a repair go first. The right side never drops a replica to match a left side that lacks one.
func (p *planner) mayContinueMerge(left *ledRange) bool {
	return p.planMerge(left) != nil && p.planRepair(left) == nil
}

func (c *Controller) joinMergeLocked(led *ledRange, target *mergeProposal) {
	led.mergeTarget, led.mergingUntil = target, c.planner.now+mergeLifetime
}

func (c *Controller) handleMergeProposal(_ context.Context, key []byte, proposal mergeProposal) (answer mergeAnswer, err error) {
	status, err := c.FindLedRange(key)
	if err != nil {
		return answer, err
	}
	c.withState(func() {
		right := c.ranges[status.Descriptor.RangeID]
		if right == nil {
			err = control.ErrNotLeader
		} else if answer.IsAccepted = c.planner.canMergeInto(right, proposal); answer.IsAccepted {
			c.joinMergeLocked(right, &proposal)
			answer.RangeID = right.descriptor.RangeID
			answer.IsReady = proposal.LeaderNodeID == c.node.ID && isColocated(proposal.Left, right.descriptor)
			c.Wake()
		}
	})
	return answer, err
}
