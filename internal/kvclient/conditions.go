package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// minSortedConditionCount is the number of conditions from which storage reads sorted keys much faster.
const minSortedConditionCount = 64

// checkConditions takes the locks of the writes so far, verifies the pending conditions, and returns the error of the
// first that is violated. isBlind is set if the client learns nothing else.
func (t *txn) checkConditions(ctx context.Context, isBlind bool) error {
	if err := t.releaseRejectedRows(ctx); err != nil || len(t.conditions) == 0 && len(t.locks.pending.locks) == 0 {
		return err
	}
	return t.retryRouting(ctx, func() error {
		if len(t.conditions) == 0 {
			return t.lockWrites(ctx, isBlind)
		}
		// Ranges are checked one after another, so a violation is the first only once all earlier conditions hold.
		var violation *pendingCondition
		for conditions := t.conditions; len(conditions) > 0; {
			// In call order, each range names its first violation.
			violatedKey, err := t.findViolatedKey(ctx, conditions, violation == nil && len(conditions) >= minSortedConditionCount, isBlind)
			if err != nil {
				return err
			} else if violatedKey == nil {
				t.recordVerified(conditions)
				break
			}
			index := slices.IndexFunc(conditions, func(condition pendingCondition) bool { return bytes.Equal(condition.mutation.Key, violatedKey) })
			violation, conditions = &conditions[index], conditions[:index]
		}
		if violation != nil {
			return t.observeViolation(ctx, violation)
		}
		clear(t.conditions)
		t.conditions = t.conditions[:0]
		return nil
	})
}

// lockWrites takes the pending locks.
func (t *txn) lockWrites(ctx context.Context, isBlind bool) error {
	if err := t.prepareLocks(ctx, true); err != nil || len(t.locks.pending.locks) == 0 {
		return err
	}
	_, err := t.acquire(ctx, &message.Acquire{IsBlind: isBlind}, t.locks.pending.locks, kv.LockWait)
	if err == nil {
		t.locks.holdAll(&t.locks.pending)
	}
	return err
}

// observeViolation returns the error of a violated condition. That error reveals the key's latest state, which the
// transaction may outlive by a savepoint, so it counts as a read.
func (t *txn) observeViolation(ctx context.Context, violation *pendingCondition) error {
	if !t.isProtected() {
		if err := t.advanceSnapshot(ctx); err != nil {
			return err
		}
	}
	call := &readCall{deriver: message.ReadLocks{Predicate: fields.ExistencePredicate}}
	results, err := t.executeReadCall(ctx, []kv.Read{{Start: violation.mutation.Key}}, call)
	if err != nil {
		return err
	} else if exists := len(results[0].Pairs) > 0; exists == (violation.mutation.Condition == message.ConditionExists) {
		return message.StatusConflict
	}
	return violation.makeError()
}

// findViolatedKey returns the key of one violated condition, or nil.
func (t *txn) findViolatedKey(ctx context.Context, conditions []pendingCondition, sortsKeys, isBlind bool) ([]byte, error) {
	spans := make([]keys.Span, len(conditions))
	for index := range conditions {
		spans[index].Start = conditions[index].mutation.Key
	}
	groups, err := t.groupSpans(ctx, spans)
	if err == nil {
		err = t.prepareLocks(ctx, true)
	}
	isNewerThanSnapshot := false
	for index := 0; err == nil && index < len(groups); index++ {
		check := &message.CheckConditions{Conditions: make([]message.Mutation, 0, len(groups[index].checks))}
		for _, condition := range conditions {
			if groups[index].bounds.Contains(condition.mutation.Key) {
				check.Conditions = append(check.Conditions, condition.mutation)
			}
		}
		if sortsKeys {
			slices.SortFunc(check.Conditions, func(left, right message.Mutation) int { return bytes.Compare(left.Key, right.Key) })
		}
		request, response := message.Request{Body: check, Snapshot: t.snapshot}, message.Response{}
		// The lock token shows that home was deposed. Nothing would show it of another range.
		if isBlind && index == 0 && t.hasConfirmedStatement() {
			request.Flags |= message.FlagSkipConfirm
		}
		if index > 0 {
			err = t.call(ctx, groups[index].clusterKey, &request, &response)
		} else if len(check.Conditions)+len(t.locks.pending.locks) > 0 || t.snapshot == 0 {
			err = t.checkAtHome(ctx, &request, &response)
		}
		if hasStatus(err, message.StatusConditionFailed) {
			return response.Details.Span.Start, nil
		}
		isNewerThanSnapshot = isNewerThanSnapshot || response.HasChanged
	}
	if err == nil && isNewerThanSnapshot && t.locks.token != 0 {
		// The earlier reads hold in that newer state only if their locks have lasted until now.
		_, err = t.acquire(ctx, &message.Acquire{}, nil, kv.LockWait)
	}
	return nil, err
}

// checkAtHome sends a message.CheckConditions with the pending locks, which so precede the checks of all other ranges.
func (t *txn) checkAtHome(ctx context.Context, request *message.Request, response *message.Response) error {
	if len(t.locks.pending.locks) == 0 {
		err := t.call(ctx, t.database.prefix, request, response)
		t.verifiedAt = cmp.Or(t.verifiedAt, t.snapshot, response.Version)
		return err
	}
	request.Locker = t.makeLocker(kv.LockWait)
	request.Locker.Locks = append(request.Locker.Locks, t.locks.pending.locks...)
	if err := t.callWithLocker(ctx, request, response); err != nil {
		return err
	}
	t.locks.holdAll(&t.locks.pending)
	t.snapshot, t.dependency = response.Version, 0
	return nil
}

func (t *txn) recordVerified(conditions []pendingCondition) {
	t.verifiedAt = cmp.Or(t.verifiedAt, t.snapshot)
	for _, condition := range conditions {
		t.verified.add(keys.Span{Start: condition.mutation.Key}, condition.mutation.Condition, condition.position)
	}
}
