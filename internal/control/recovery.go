package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/rpc"
)

var (
	// ErrRangeNotFound means that no known range has the ID.
	ErrRangeNotFound = errors.New("range does not exist")
	// ErrRecoveryRefused means that no range needs a forced recovery, or that none is possible. It had no effect.
	ErrRecoveryRefused = errors.New("range was not recovered")
	// ErrNoRecovery means that no running storage node has coordinated a recovery.
	ErrNoRecovery = errors.New("no recovery is known")
)

const (
	// planTimeout is how long a refusal that may be transient is retried.
	planTimeout          = 15 * time.Second
	recoveryPollInterval = 250 * time.Millisecond
)

// The procedures of a forced recovery.
var (
	// SurveyProcedure returns the node's copies of ranges.
	SurveyProcedure = Procedure[None, recovery.NodeSurvey]("Survey")
	// PrepareRecoveryProcedure has no effect, and fails if the node cannot do its part of a plan now.
	PrepareRecoveryProcedure = Procedure[*recovery.Plan, None]("PrepareRecovery")
	// StoreRecoveryProcedure durably stores a plan, unless the node has a later one. The plan's coordinator then drives it to its end.
	StoreRecoveryProcedure = Procedure[*recovery.Plan, None]("StoreRecovery")
	// ApplyRecoveryProcedure takes the node's remaining steps of the stored plan with a version.
	ApplyRecoveryProcedure = Procedure[kv.Version, None]("ApplyRecovery")
	// GetRecoveryProcedure describes the last plan that the node has coordinated.
	GetRecoveryProcedure = Procedure[None, recovery.Status]("GetRecovery")
)

// RecoveryOptions are the arguments of StartRecovery.
type RecoveryOptions struct {
	// RangeIDs, which may be empty, must all be among the ranges without a majority.
	RangeIDs []kv.RangeID
	// SkipsRestore is recovery.Plan.SkipsRestore.
	SkipsRestore bool
	// RequiresBackupStore refuses a plan whose nodes run without a store. Otherwise that is refused only if a survivor has one.
	RequiresBackupStore bool
	// IsDryRun only computes the plan.
	IsDryRun bool
}

// StartRecovery declares the storage nodes that do not run lost, and durably starts the recovery of all ranges that have no majority
// without them. If an unfinished plan has the same survivors and options, it returns that one.
func (c *Client) StartRecovery(ctx context.Context, options RecoveryOptions) (*recovery.Plan, error) {
	var previous *recovery.Plan
	for deadline := time.Now().Add(planTimeout); ; {
		survey, members, err := c.surveyNodes(ctx)
		var plan *recovery.Plan
		if err == nil {
			survey.SkipsRestore = options.SkipsRestore
			if unfinished := survey.FindUnfinishedPlan(); unfinished != nil && canContinue(unfinished, survey) {
				return unfinished, nil
			} else if plan, err = recovery.MakePlan(survey); err != nil {
				err = fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
			} else if err = checkPlanIsExpected(plan, survey, options.RangeIDs); err != nil {
				return c.findRepeatedPlan(ctx, plan, options, err)
			} else if err = survey.CheckBackupStores(plan, options.RequiresBackupStore); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
			} else if err = c.preparePlan(ctx, members, plan, previous); err == nil && options.IsDryRun {
				return plan, nil
			} else if err == nil {
				return plan, CallEachNode(ctx, c.endpoint, members, []kv.NodeID{plan.CoordinatorID}, StoreRecoveryProcedure, plan)
			}
		}
		if isFirstPlan := plan != nil && previous == nil; !errors.Is(err, ErrRecoveryRefused) || !isFirstPlan && time.Now().After(deadline) {
			return nil, err
		} else if err := clock.SystemRuntime.Sleep(ctx, recoveryPollInterval); err != nil {
			return nil, err
		}
		previous = plan
	}
}

// findRepeatedPlan returns the last plan if that has recovered options.RangeIDs and current has no steps, so that a client can name
// each range in a request of its own. Otherwise it returns refusal.
func (c *Client) findRepeatedPlan(ctx context.Context, current *recovery.Plan, options RecoveryOptions, refusal error) (*recovery.Plan, error) {
	last, err := c.GetRecovery(ctx)
	if err != nil || len(current.Steps) > 0 || options.IsDryRun {
		return nil, refusal
	}
	for _, rangeID := range options.RangeIDs {
		if !slices.ContainsFunc(last.Plan.Steps, func(step recovery.Step) bool { return step.RangeID == rangeID || step.Source.RangeID == rangeID }) {
			return nil, refusal
		}
	}
	return last.Plan, nil
}

func canContinue(plan *recovery.Plan, survey *recovery.Survey) bool {
	return plan.SkipsRestore == survey.SkipsRestore && !slices.ContainsFunc(plan.SurvivorIDs, func(nodeID kv.NodeID) bool {
		_, isRunning := survey.Nodes[nodeID]
		return !isRunning
	})
}

func checkPlanIsExpected(plan *recovery.Plan, survey *recovery.Survey, rangeIDs []kv.RangeID) error {
	steps := slices.Concat(plan.InheritedSteps, plan.Steps)
	for _, rangeID := range rangeIDs {
		descriptor := survey.FindDescriptor(rangeID)
		if descriptor == nil {
			return fmt.Errorf("%w: %d", ErrRangeNotFound, rangeID)
		}
		// ListRanges names keys that no current descriptor covers by the ID of their source.
		if !slices.ContainsFunc(steps, func(step recovery.Step) bool {
			return step.Source.RangeID == rangeID || step.Span.Overlaps(descriptor.Span)
		}) {
			return fmt.Errorf("%w: a majority of the replicas of range %d answers", ErrRecoveryRefused, rangeID)
		}
	}
	if len(steps) == 0 {
		return fmt.Errorf("%w: a majority of the replicas of every range answers", ErrRecoveryRefused)
	}
	return nil
}

// preparePlan requires that previous, the plan of the last survey, agrees with plan. A survey is not atomic, so a range that moves
// during one can seem to lack a majority.
func (c *Client) preparePlan(ctx context.Context, members []Node, plan, previous *recovery.Plan) error {
	if previous == nil || !slices.Equal(plan.SurvivorIDs, previous.SurvivorIDs) || !slices.EqualFunc(plan.Steps, previous.Steps, func(a, b recovery.Step) bool {
		return bytes.Equal(a.Span.Start, b.Span.Start) && bytes.Equal(a.Span.End, b.Span.End)
	}) {
		return fmt.Errorf("%w: the set of ranges without a majority is still changing; repeat the command", ErrRecoveryRefused)
	}
	if err := CallEachNode(ctx, c.endpoint, members, plan.ListActiveNodes(), PrepareRecoveryProcedure, plan); err != nil {
		return fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
	}
	return nil
}

// CallEachNode fails unless a procedure succeeds on all of nodeIDs, whose addresses are in members.
func CallEachNode[Request any](
	ctx context.Context, endpoint *rpc.Endpoint, members []Node, nodeIDs []kv.NodeID, procedure Procedure[Request, None], request Request,
) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for _, nodeID := range nodeIDs {
		group.Go(func() error {
			index := slices.IndexFunc(members, func(member Node) bool { return member.NodeID == nodeID })
			if index < 0 {
				return fmt.Errorf("gossip does not list node %d", nodeID)
			}
			_, err := procedure.CallNode(ctx, endpoint, members[index].Address, nodeID, request)
			return err
		})
	}
	return group.Wait()
}

// GetRecovery describes the last plan whose coordinator answers.
func (c *Client) GetRecovery(ctx context.Context) (newest recovery.Status, _ error) {
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return newest, err
	}
	for _, status := range callNodes(ctx, c, members, GetRecoveryProcedure, None{}) {
		if status.Plan != nil && (newest.Plan == nil || status.Plan.Version > newest.Plan.Version) {
			newest = status
		}
	}
	if newest.Plan == nil {
		return newest, ErrNoRecovery
	}
	return newest, nil
}

// WaitForRecovery returns the status of plan, or of one that has superseded it, once that has ended or timeout has passed.
func (c *Client) WaitForRecovery(ctx context.Context, plan *recovery.Plan, timeout time.Duration) recovery.Status {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status := recovery.Status{Plan: plan}
	for status.Report == nil && clock.SystemRuntime.Sleep(ctx, recoveryPollInterval) == nil {
		if latest, err := c.GetRecovery(ctx); err == nil && latest.Plan.Version >= plan.Version {
			status = latest
		}
	}
	return status
}

// ListRecoveredRanges returns the ranges that now hold the keys of plan's steps.
func (c *Client) ListRecoveredRanges(ctx context.Context, plan *recovery.Plan) ([]Range, error) {
	ranges, err := c.ListRanges(ctx, keys.ClusterSpan, 0)
	return slices.DeleteFunc(ranges, func(listed Range) bool {
		return !slices.ContainsFunc(plan.Steps, func(step recovery.Step) bool { return step.Span.Overlaps(listed.Descriptor.Span) })
	}), err
}
