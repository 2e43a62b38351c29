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

// conditionSet verifies the conditions of Insert and Require.
type conditionSet struct {
	txn *txn
	// pending are the conditions that no request has verified yet, in call order.
	pending []pendingCondition
	// verified has the conditions that held at verifiedAt or later. If one is rolled back, it remains as a read and, in a
	// transaction that locks its reads, in undone.
	verified, undone conditionList
	verifiedAt       kv.Version
	// unlocked has those of verified that no lock protects, unless that has been widened. oldestVersion is zero or a lower bound on their versions.
	unlocked      []unlockedCondition
	oldestVersion kv.Version
	bulk          bulkConditions
	// heldAt is a version at which the conditions of the last successful findViolatedKey hold.
	heldAt kv.Version
	// isViolated is set once validateUnlocked or CheckBulkConditions has failed.
	isViolated bool
	// conditionArena holds their keys, which must not keep spilled rows in memory.
	conditionArena []byte
	// emptySpans had no stored key during the current statement, so inserts into them need no verification before the
	// commit.
	emptySpans []emptySpan
}

// emptySpan had no stored key at the latest version when it was found, nor at snapshot unless that is zero.
type emptySpan struct {
	keys.Span
	snapshot kv.Version
}

// HasPendingConditions implements kv.Txn.
func (t *txn) HasPendingConditions() bool { return len(t.conditions.pending) > 0 }

// checkPending takes the locks of the writes so far, verifies the pending conditions, and returns the error of the
// first that is violated. isBlind is set if the client learns nothing else.
func (c *conditionSet) checkPending(ctx context.Context, isBlind bool) error {
	t := c.txn
	if err := t.rows.releaseRejectedRows(ctx); err != nil || len(c.pending) == 0 && len(t.locks.pending.locks) == 0 {
		return err
	}
	return t.retryRouting(ctx, func() error {
		if len(c.pending) == 0 {
			return t.lockWrites(ctx, isBlind)
		}
		// Ranges are checked one after another, so a violation is the first only once all earlier conditions hold.
		var violation *pendingCondition
		for conditions := c.pending; len(conditions) > 0; {
			// In call order, each range names its first violation.
			violatedKey, err := c.findViolatedKey(ctx, conditions, violation == nil && len(conditions) >= minSortedConditionCount, isBlind)
			if err != nil {
				return err
			} else if violatedKey == nil {
				c.recordVerified(conditions)
				break
			}
			index := slices.IndexFunc(conditions, func(condition pendingCondition) bool { return bytes.Equal(condition.mutation.Key, violatedKey) })
			violation, conditions = &conditions[index], conditions[:index]
		}
		if violation != nil {
			return c.observeViolation(ctx, violation)
		}
		clear(c.pending)
		c.pending = c.pending[:0]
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
func (c *conditionSet) observeViolation(ctx context.Context, violation *pendingCondition) error {
	if !c.txn.isProtected() {
		if err := c.txn.advanceSnapshot(ctx); err != nil {
			return err
		}
	}
	call := &readCall{txn: c.txn, deriver: message.ReadLocks{Predicate: fields.ExistencePredicate}}
	results, err := call.executeReads(ctx, []kv.Read{{Start: violation.mutation.Key}})
	if err != nil {
		return err
	} else if exists := len(results[0].Pairs) > 0; exists == (violation.mutation.Condition == message.ConditionExists) {
		return message.StatusConflict
	}
	return violation.makeError()
}

// findViolatedKey returns the key of one violated condition, or nil.
func (c *conditionSet) findViolatedKey(ctx context.Context, conditions []pendingCondition, sortsKeys, isBlind bool) ([]byte, error) {
	t := c.txn
	spans := make([]keys.Span, len(conditions))
	for index := range conditions {
		spans[index].Start = conditions[index].mutation.Key
	}
	groups, err := t.database.groupSpans(ctx, spans)
	if err == nil {
		err = t.prepareLocks(ctx, true)
	}
	isNewerThanSnapshot, homeVersion := false, kv.Version(0)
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
		if (isBlind || t.locks.token != 0 && t.hasConfirmedSnapshot()) && index == 0 && t.homeContact == contactInStatement {
			request.Flags |= message.FlagSkipConfirm
		}
		if index > 0 {
			err = t.call(ctx, groups[index].clusterKey, &request, &response)
		} else if len(check.Conditions)+len(t.locks.pending.locks) > 0 || t.snapshot == 0 {
			err = c.checkAtHome(ctx, &request, &response)
			homeVersion = response.Version
		}
		if hasStatus(err, message.StatusConditionFailed) {
			return response.Details.Span.Start, nil
		}
		isNewerThanSnapshot = isNewerThanSnapshot || response.HasChanged
	}
	if err == nil && isNewerThanSnapshot && t.locks.token != 0 {
		// The earlier reads hold in that newer state only if their locks have lasted until now.
		_, err = t.acquire(ctx, &message.Acquire{}, nil, kv.LockWait)
	} else if err == nil && isNewerThanSnapshot {
		// The commit would validate the reads too, but an error or a rollback skips it.
		err = t.refresh(ctx)
	}
	c.heldAt = cmp.Or(homeVersion, t.snapshot)
	if !isNewerThanSnapshot {
		c.heldAt = cmp.Or(t.snapshot, homeVersion)
	}
	return nil, err
}

// checkAtHome sends a message.CheckConditions with the pending locks, which so precede the checks of all other ranges.
func (c *conditionSet) checkAtHome(ctx context.Context, request *message.Request, response *message.Response) error {
	t := c.txn
	if len(t.locks.pending.locks) == 0 {
		err := t.call(ctx, t.database.prefix, request, response)
		c.verifiedAt = cmp.Or(c.verifiedAt, t.snapshot, response.Version)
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

func (c *conditionSet) recordVerified(conditions []pendingCondition) {
	c.verifiedAt = cmp.Or(c.verifiedAt, c.txn.snapshot)
	for _, condition := range conditions {
		c.verified.add(keys.Span{Start: condition.mutation.Key}, condition.mutation.Condition, condition.position)
	}
	c.recordUnlocked(conditions)
}

// reportViolation returns the error of a condition that the buffer violates, unless an earlier one is violated too.
func (c *conditionSet) reportViolation(ctx context.Context, makeError func() error) error {
	if err := c.checkPending(ctx, false); err != nil {
		return err
	}
	return makeError()
}

func (c *conditionSet) addCondition(ctx context.Context, key []byte, added version, makeError func() error) error {
	t := c.txn
	if err := t.addWrite(key, added, true); err != nil {
		return err
	}
	condition := pendingCondition{mutation: message.Mutation{Key: key, Condition: added.condition}, makeError: makeError, position: t.writes.position}
	if c.verifyByEmptySpan(condition) {
		return nil
	}
	condition.mutation.Key = retain(&c.conditionArena, key)
	c.pending = append(c.pending, condition)
	if len(c.pending) < maxPendingConditionCount {
		return nil
	}
	if err := t.retryRouting(ctx, func() error { return c.findEmptySpans(ctx) }); err != nil {
		return err
	}
	c.pending = slices.DeleteFunc(c.pending, c.verifyByEmptySpan)
	return c.checkPending(ctx, false)
}

// verifyByEmptySpan reports whether condition is the absence of a key in c.emptySpans, and then records it as verified.
func (c *conditionSet) verifyByEmptySpan(condition pendingCondition) bool {
	index := slices.IndexFunc(c.emptySpans, func(span emptySpan) bool { return span.Contains(condition.mutation.Key) })
	if index < 0 || condition.mutation.Condition != message.ConditionAbsent {
		return false
	}
	c.verified.add(c.emptySpans[index].Span, message.ConditionAbsent, condition.position)
	if !c.txn.locks.needsWriteLocks() {
		c.bulk.add(condition.position, c.verifiedAt, c.emptySpans[index].snapshot)
	}
	return true
}

// findEmptySpans finds the highest stored key of each index that the last pending conditions insert into, once per
// statement. A load into a new or empty index, or past its end, then needs no more round trips.
func (c *conditionSet) findEmptySpans(ctx context.Context) error {
	t := c.txn
	const sampleCount = 16
	if t.locks.needsWriteLocks() {
		// The spans stay empty only under a lock.
		t.locks.pending.widen()
		if err := t.lockWrites(ctx, false); err != nil {
			return err
		}
	}
	for _, condition := range c.pending[len(c.pending)-sampleCount:] {
		key := condition.mutation.Key
		isKnown := slices.ContainsFunc(c.emptySpans, func(span emptySpan) bool { return keys.HaveSameIndex(key, span.Start) })
		if isKnown || condition.mutation.Condition != message.ConditionAbsent {
			continue
		}
		destination, err := t.database.locate(ctx, key)
		if err != nil {
			return err
		}
		snapshot, err := c.chooseVerificationSnapshot(ctx)
		if err != nil {
			return err
		}
		span := emptySpan{Span: keys.MakeEnclosingIndexSpan(key).Intersect(destination.bounds), snapshot: t.snapshot}
		err = c.excludeStoredKeys(ctx, destination, &span.Span, snapshot)
		if err == nil && t.snapshot != 0 && t.snapshot != snapshot {
			// This spares CheckBulkConditions its pass.
			if err = c.excludeStoredKeys(ctx, destination, &span.Span, t.snapshot); hasStatus(err, message.StatusTooOld) {
				span.snapshot, err = 0, nil
			}
		}
		if err != nil {
			return err
		}
		c.emptySpans = append(c.emptySpans, span)
	}
	return nil
}

// excludeStoredKeys moves the start of span past its highest key at version.
func (c *conditionSet) excludeStoredKeys(ctx context.Context, destination target, span *keys.Span, version kv.Version) error {
	body := &message.Read{Reads: []kv.Read{{Start: span.Start, End: span.End, Reverse: true, Limit: 1}}}
	var response message.Response
	if err := c.txn.call(ctx, destination.clusterKey, &message.Request{Body: body, Snapshot: version}, &response); err != nil {
		return err
	}
	if result := response.Results[0]; len(result.Pairs) > 0 {
		span.Start = keys.MakeSuccessor(result.Pairs[0].Key)
	} else if result.Resume != nil {
		span.Start = result.Resume
	}
	span.Start = bytes.Clone(span.Start)
	return nil
}

// chooseVerificationSnapshot returns a version of home that has every acknowledged commit in the transaction's locked
// spans. The applied version of another range lacks the commits whose intents it has not resolved.
func (c *conditionSet) chooseVerificationSnapshot(ctx context.Context) (snapshot kv.Version, err error) {
	t := c.txn
	response := message.Response{Version: t.snapshot}
	if !t.locks.needsWriteLocks() || t.snapshot == 0 {
		err = t.call(ctx, t.database.prefix, &message.Request{Body: &message.Read{}}, &response)
	}
	c.verifiedAt = cmp.Or(c.verifiedAt, t.snapshot, response.Version)
	return response.Version, err
}
