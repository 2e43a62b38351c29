package placement

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	actionTimeout = 5 * time.Minute
	// additionTimeout allows for the snapshot of a range with much history. A target that fails ends the addition earlier.
	additionTimeout = time.Hour
	// minAdditionBytesPerSecond extends additionTimeout for a large range.
	minAdditionBytesPerSecond = 4 << 20
	// stepTimeout bounds the wait for one operation of the store.
	stepTimeout = 10 * time.Second
	// stepRetryDelay is the time between two attempts at a step that waits for another node.
	stepRetryDelay = 10 * time.Millisecond
	// unsplittableDelay is the number of intervals before a range without a split key is read again.
	unsplittableDelay = 120
	// A split has up to maxSplitAttemptCount attempts to divide the size with an error below Config.MaxRangeBytes / sizeErrorDivisor.
	maxSplitAttemptCount, sizeErrorDivisor = 3, 8
)

var allocateRangeIDProcedure = control.Procedure[control.None, kv.RangeID]("AllocateRangeID")

var (
	errNoSplitKey  = errors.New("range has no split key")
	errHandoverDue = errors.New("this node must hand over the range's leadership")
)

func (c *Controller) runAction(ctx context.Context, led *ledRange, planned *action) {
	timeout := actionTimeout
	if planned.kind == actionChangeReplicas {
		status, _ := c.node.Store.GetRange(planned.descriptor.RangeID)
		timeout = additionTimeout + time.Duration(status.SizeBytes/minAdditionBytesPerSecond)*time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := c.executeAction(ctx, led, planned)
	logger := c.node.Logger.With("action", planned.kind, "range", planned.descriptor.RangeID)
	if planned.reason != "" {
		logger = logger.With("reason", planned.reason, "source", planned.source, "target", planned.target)
	}
	switch {
	case err == nil:
		logger.Info("placement action completed")
		c.node.CountAction(string(planned.kind))
		defer c.Wake()
	case errors.Is(err, errRefused) || errors.Is(err, errUnfit) || errors.Is(err, context.Canceled):
		logger.Debug("placement action was abandoned", "error", err)
	default:
		logger.Info("placement action failed", "error", err)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	led.running = nil
	if errors.Is(err, errRefused) || errors.Is(err, errUnfit) {
		c.planner.budget.addCharge(c.config, c.planner.now, -planned.countTokens())
	}
	if planned.kind != actionMerge {
		c.pollDelay = 0
	}
	switch now := clock.System.Now(); {
	case err == nil:
	case errors.Is(err, errNoSplitKey):
		led.splitAt = now + unsplittableDelay*c.config.Interval
	case planned.kind == actionMerge:
		led.mergeAt = now + rand.N(c.config.MergeDelay/2+1)
	case planned.getPace() == paceLeaderBalance || planned.getPace() == paceReplicaBalance:
		led.markRefused(c.config, now, planned.reason, errors.Is(err, errRefused))
	default:
		led.retryAt = now + c.config.Interval/2
	}
}

func (c *Controller) executeAction(ctx context.Context, led *ledRange, planned *action) error {
	rangeID := planned.descriptor.RangeID
	switch planned.kind {
	case actionIsolate:
		return c.isolateDatabases(ctx, planned)
	case actionSplit:
		if planned.keys == nil {
			return c.splitInHalf(ctx, planned.descriptor)
		}
		return c.splitAtKeys(ctx, rangeID, planned.keys)
	case actionMerge:
		return c.mergeWithRight(ctx, led)
	case actionTransfer:
		if err := c.sendOffer(ctx, led, planned); err != nil {
			return err
		}
		return c.transferLeadership(ctx, rangeID, planned.target)
	default:
		source := planned.source
		if planned.target != 0 {
			var err error
			if source, err = c.addVoter(ctx, led, planned); err != nil {
				return err
			}
		}
		if source == 0 {
			return nil
		}
		if source == c.node.ID { // The next leader removes this replica, which stops counting now.
			transfer := *planned
			transfer.kind = actionTransfer
			if planned.reason != reasonLoad {
				transfer.reason = reasonRequired // The replica counts were judged with the replica's offer.
			}
			if err := c.sendOffer(ctx, led, &transfer); err != nil {
				return err
			}
			c.withState(func() { c.departures[rangeID] = c.planner.now + stepTimeout })
			return c.transferLeadership(ctx, rangeID, planned.target)
		}
		return runStep(ctx, func(done func(error)) { c.node.Store.RemoveReplica(rangeID, source, done) })
	}
}

// runStep waits for an asynchronous operation, and repeats it while the range is busy.
func runStep(ctx context.Context, start func(done func(error))) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for delay := stepRetryDelay; ; delay = min(2*delay, 8*stepRetryDelay) {
		result := make(chan error, 1)
		start(func(err error) { result <- err })
		select {
		case err := <-result:
			if !errors.Is(err, replica.ErrRangeBusy) || !sleep(ctx, delay) {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *Controller) transferLeadership(ctx context.Context, rangeID kv.RangeID, target kv.NodeID) error {
	return c.endLeadership(ctx, func(done func(error)) { c.node.Store.TransferLeadership(rangeID, target, done) }, rangeID)
}

// endLeadership is runStep for an operation that replaces the leaderships of ranges, whose state it first stores.
func (c *Controller) endLeadership(ctx context.Context, start func(done func(error)), rangeIDs ...kv.RangeID) error {
	return runStep(ctx, func(done func(error)) { c.node.Server.HandOver(rangeIDs, start, done) })
}

// addVoter adds a learner and promotes it once it has caught up, in place of the voter on replacedID unless that is zero. It
// gives up if the target stops renewing its reservation, and planRepair then removes the learner. If the range is large,
// or the target has saved a part of its snapshot, it first waits for as long as a snapshot can resume.
func (c *Controller) addVoter(ctx context.Context, led *ledRange, planned *action) (replacedID kv.NodeID, _ error) {
	if err := c.sendOffer(ctx, led, planned); err != nil {
		return 0, err
	}
	rangeID := planned.descriptor.RangeID
	if err := runStep(ctx, func(done func(error)) { c.node.Store.AddLearner(rangeID, planned.target, done) }); err != nil {
		return 0, err
	}
	renewal := *planned
	if planned.reason != reasonLastResort {
		renewal.reason = reasonRequired
	}
	for renewedAt, offeredAt, isResumable := time.Now(), time.Now(), false; ; {
		c.mutex.Lock()
		replacedID = cmp.Or(planned.source, c.planner.chooseReplacedVoter(led, planned.target))
		isLarge, isTargetDead := c.planner.isLarge(led), c.planner.getHealth(planned.target) == healthDead
		needsHandover := (isLarge || isResumable) && c.planner.getHealth(c.node.ID) != healthAvailable && c.planner.planHandover(led) != nil
		c.mutex.Unlock()
		if needsHandover {
			return 0, errHandoverDue
		}
		err := runStep(ctx, func(done func(error)) {
			if replacedID == 0 {
				c.node.Store.PromoteLearner(rangeID, planned.target, done)
			} else {
				c.node.Store.SwapVoter(rangeID, replacedID, planned.target, done)
			}
		})
		if !errors.Is(err, replica.ErrReplicaBehind) || !sleep(ctx, stepRetryDelay) {
			return replacedID, err
		}
		if time.Since(offeredAt) > reservationLifetime/3 {
			err := c.sendOffer(ctx, led, &renewal)
			isResumable = err != nil && !isTargetDead && c.canResumeSnapshot(ctx, rangeID, planned.target)
			if err == nil {
				renewedAt = time.Now()
			} else if !isLarge && !isResumable || time.Since(renewedAt) > replica.SnapshotResumeTimeout {
				return 0, err
			}
			offeredAt = time.Now()
		}
	}
}

func (c *Controller) canResumeSnapshot(ctx context.Context, rangeID kv.RangeID, target kv.NodeID) bool {
	result := make(chan bool, 1)
	c.node.Store.CheckResumability(rangeID, target, func(isResumable bool) { result <- isResumable })
	select {
	case isResumable := <-result:
		return isResumable
	case <-ctx.Done():
		return false
	}
}

func (c *Controller) isolateDatabases(ctx context.Context, planned *action) error {
	var boundaries [][]byte
	c.mutex.Lock()
	for _, prefix := range planned.keys {
		c.isolatedAt[string(prefix)] = clock.System.Now()
		boundaries = append(boundaries, filterInside(planned.descriptor.Span, prefix, keys.MakePrefixEnd(prefix))...)
	}
	c.mutex.Unlock()
	slices.SortFunc(boundaries, func(a, b []byte) int { return bytes.Compare(b, a) })
	return c.splitAtKeys(ctx, planned.descriptor.RangeID, boundaries)
}

func (c *Controller) splitInHalf(ctx context.Context, descriptor *kv.RangeDescriptor) error {
	prefix, err := c.node.Server.FindOnlyDatabase(descriptor.Span)
	if err != nil {
		return err
	} else if prefix != nil && keys.GetEnclosingDatabase(descriptor.Span) == nil {
		return c.splitAtKeys(ctx, descriptor.RangeID, filterInside(descriptor.Span, keys.MakePrefixEnd(prefix), prefix))
	}
	status, _ := c.node.Store.GetRange(descriptor.RangeID)
	key, rightSize, err := c.node.Server.ChooseSplit(descriptor.RangeID)
	if err != nil {
		return err
	}
	splitKeys := listSplitKeys(descriptor.Span, key)
	switch {
	case len(splitKeys) == 0:
		return errNoSplitKey
	case bytes.Equal(splitKeys[0], key):
		return c.splitRange(ctx, descriptor.RangeID, key, replica.SplitSizes{RangeBytes: status.SizeBytes, RightBytes: rightSize})
	default:
		return c.splitAtKeys(ctx, descriptor.RangeID, splitKeys)
	}
}

// splitAtKeys splits a range at keys in descending order.
func (c *Controller) splitAtKeys(ctx context.Context, rangeID kv.RangeID, splitKeys [][]byte) error {
	for _, key := range splitKeys {
		sizes, err := c.measureSplit(ctx, rangeID, key)
		if err != nil {
			return err
		}
		if err := c.splitRange(ctx, rangeID, key, sizes); err != nil {
			return err
		}
	}
	return nil
}

func (c *Controller) measureSplit(ctx context.Context, rangeID kv.RangeID, key []byte) (sizes replica.SplitSizes, _ error) {
	// The application's leadership starts shortly after an election or the previous split.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := control.Retry(ctx, func() (err error) {
		status, _ := c.node.Store.GetRange(rangeID)
		sizes.RangeBytes = status.SizeBytes
		sizes.RightBytes, err = c.node.Server.MeasureRight(rangeID, key)
		return err
	}); err != nil {
		return sizes, fmt.Errorf("%w: %w", replica.ErrNotLeader, err)
	}
	return sizes, nil
}

// splitRange measures again after a large write, which would count for the left side. The last attempt accepts any, so that a range
// under steady writes splits too.
func (c *Controller) splitRange(ctx context.Context, rangeID kv.RangeID, key []byte, sizes replica.SplitSizes) error {
	rightID, err := c.allocateRangeID(ctx, rangeID)
	if err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		if attemptCount < maxSplitAttemptCount {
			sizes.MaxChangeBytes = c.config.MaxRangeBytes / sizeErrorDivisor
		}
		err := c.endLeadership(ctx, func(done func(error)) { c.node.Store.Split(rangeID, key, rightID, sizes, done) }, rangeID)
		if !errors.Is(err, replica.ErrSizeChanged) {
			return err
		}
		if sizes, err = c.measureSplit(ctx, rangeID, key); err != nil {
			return err
		}
	}
}

// allocateRangeID asks the followers of a range if this node cannot reach the system range.
func (c *Controller) allocateRangeID(ctx context.Context, rangeID kv.RangeID) (kv.RangeID, error) {
	allocatedID, err := c.handleAllocateRangeID(ctx, control.None{})
	status, _ := c.node.Store.GetRange(rangeID)
	for _, follower := range status.Followers {
		if err != nil {
			allocatedID, err = callNode(ctx, c, allocateRangeIDProcedure, follower.NodeID, control.None{})
		}
	}
	return allocatedID, err
}

func (c *Controller) handleAllocateRangeID(ctx context.Context, _ control.None) (kv.RangeID, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.node.AllocateRangeID(ctx)
}
