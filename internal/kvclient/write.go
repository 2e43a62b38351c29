package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxPendingConditionCount bounds the unverified conditions, each of which keeps what its error message needs.
	maxPendingConditionCount = 4096
)

type pendingCondition struct {
	mutation  message.Mutation
	makeError func() error
	position  kv.Savepoint
}

// Put implements kv.Txn.
func (t *txn) Put(key, value []byte) error {
	return t.addWrite(key, version{value: value, isWrite: true}, false)
}

// Create implements kv.Txn.
func (t *txn) Create(key, value []byte) error {
	return t.addWrite(key, version{value: value, isWrite: true, condition: message.ConditionImpliedAbsent}, true)
}

func (t *txn) addWrite(key []byte, added version, isAbsent bool) error {
	if err := t.trackWrite(key, &added, isAbsent); err != nil {
		return err
	}
	return t.bufferWrite(key, added)
}

// Delete implements kv.Txn.
func (t *txn) Delete(key []byte) error { return t.Put(key, nil) }

// IsWrittenSince implements kv.Txn. An unreadable spill store fails the commit, so its error is not needed here.
func (t *txn) IsWrittenSince(key []byte, savepoint kv.Savepoint) bool {
	write, _ := t.writes.findWrite(key, 0)
	return write != nil && write.position >= savepoint
}

// Insert implements kv.Txn.
func (t *txn) Insert(ctx context.Context, key, value []byte, makeError func() error) error {
	existing, err := t.writes.findVersion(key, 0)
	switch {
	case err != nil:
		return err
	case existing == nil:
		return t.addCondition(ctx, key, version{value: value, isWrite: true, condition: message.ConditionAbsent}, makeError)
	case existing.isWrite && existing.value == nil:
		return t.Put(key, value)
	}
	return t.reportViolation(ctx, makeError)
}

// Require implements kv.Txn.
func (t *txn) Require(ctx context.Context, key []byte, makeError func() error) error {
	existing, err := t.writes.findRequired(key)
	switch {
	case err != nil:
		return err
	case existing == nil:
		return t.addCondition(ctx, key, version{condition: message.ConditionExists}, makeError)
	case existing.isWrite && existing.value == nil:
		return t.reportViolation(ctx, makeError)
	}
	return nil
}

// reportViolation returns the error of a condition that the buffer violates, unless an earlier one is violated too.
func (t *txn) reportViolation(ctx context.Context, makeError func() error) error {
	if err := t.checkConditions(ctx, false); err != nil {
		return err
	}
	return makeError()
}

func (t *txn) addCondition(ctx context.Context, key []byte, added version, makeError func() error) error {
	if err := t.addWrite(key, added, true); err != nil {
		return err
	}
	condition := pendingCondition{mutation: message.Mutation{Key: key, Condition: added.condition}, makeError: makeError, position: t.writes.position}
	if t.verifyByEmptySpan(condition) {
		return nil
	}
	condition.mutation.Key = retain(&t.conditionArena, key)
	t.conditions = append(t.conditions, condition)
	if len(t.conditions) < maxPendingConditionCount {
		return nil
	}
	if err := t.retryRouting(ctx, func() error { return t.findEmptySpans(ctx) }); err != nil {
		return err
	}
	t.conditions = slices.DeleteFunc(t.conditions, t.verifyByEmptySpan)
	return t.checkConditions(ctx, false)
}

// verifyByEmptySpan reports whether condition is the absence of a key in t.emptySpans, and then records it as verified.
func (t *txn) verifyByEmptySpan(condition pendingCondition) bool {
	index := slices.IndexFunc(t.emptySpans, func(span keys.Span) bool { return span.Contains(condition.mutation.Key) })
	if index < 0 || condition.mutation.Condition != message.ConditionAbsent {
		return false
	}
	t.verified.add(t.emptySpans[index], message.ConditionAbsent, condition.position)
	return true
}

// findEmptySpans finds the highest stored key of each index that the last pending conditions insert into, once per
// statement. A load into a new or empty index, or past its end, then needs no more round trips.
func (t *txn) findEmptySpans(ctx context.Context) error {
	const sampleCount = 16
	if t.wantsWriteLocks() {
		// The spans stay empty only under a lock.
		t.locks.pending.widen()
		if err := t.lockWrites(ctx, false); err != nil {
			return err
		}
	}
	for _, condition := range t.conditions[len(t.conditions)-sampleCount:] {
		key := condition.mutation.Key
		isKnown := slices.ContainsFunc(t.emptySpans, func(span keys.Span) bool { return keys.HaveSameIndex(key, span.Start) })
		if isKnown || condition.mutation.Condition != message.ConditionAbsent {
			continue
		}
		destination, err := t.database.locate(ctx, key)
		if err != nil {
			return err
		}
		snapshot, err := t.chooseVerificationSnapshot(ctx)
		if err != nil {
			return err
		}
		span := keys.MakeEnclosingIndexSpan(key).Intersect(destination.bounds)
		body := &message.Read{Reads: []kv.Read{{Start: span.Start, End: span.End, Reverse: true, Limit: 1}}}
		var response message.Response
		if err := t.call(ctx, destination.clusterKey, &message.Request{Body: body, Snapshot: snapshot}, &response); err != nil {
			return err
		}
		if result := response.Results[0]; len(result.Pairs) > 0 {
			span.Start = keys.MakeSuccessor(result.Pairs[0].Key)
		} else if result.Resume != nil {
			span.Start = result.Resume
		}
		t.emptySpans = append(t.emptySpans, keys.Span{Start: bytes.Clone(span.Start), End: span.End})
	}
	return nil
}

// chooseVerificationSnapshot returns a version of home that has every acknowledged commit in the transaction's locked
// spans. The applied version of another range lacks the commits whose intents it has not resolved.
func (t *txn) chooseVerificationSnapshot(ctx context.Context) (snapshot kv.Version, err error) {
	response := message.Response{Version: t.snapshot}
	if !t.wantsWriteLocks() || t.snapshot == 0 {
		err = t.call(ctx, t.database.prefix, &message.Request{Body: &message.Read{}}, &response)
	}
	t.verifiedAt = cmp.Or(t.verifiedAt, t.snapshot, response.Version)
	return response.Version, err
}

// Check implements kv.Txn.
func (t *txn) Check(ctx context.Context) error {
	if err := t.lockEarlierReads(ctx); err != nil {
		return err
	}
	if err := t.checkConditions(ctx, false); err != nil {
		return err
	}
	if err := t.tryRelock(ctx); err != nil {
		return err
	}
	if err := t.checkIgnoredSchema(); err != nil {
		return err
	}
	err := t.confirmSnapshot(ctx)
	if errors.Is(err, kv.ErrSchemaChanged) {
		err = t.ignoreSchemaChange(ctx)
	}
	if err != nil {
		return err
	}
	return t.checkStorageBudget(ctx)
}

// confirmSnapshot contacts home unless the statement has, and has sent the locks of its catalog reads.
func (t *txn) confirmSnapshot(ctx context.Context) error {
	if t.hasContactedHome && !t.isProvisional && t.dependency == 0 && !t.hasUnsentShares() {
		return nil
	}
	return t.retryRouting(ctx, func() error {
		if t.isProvisional {
			return t.refresh(ctx)
		}
		if t.locks.token != 0 && len(t.locks.deferred.locks) > 0 || t.hasUnsentShares() {
			if err := t.prepareLocks(ctx, false); err != nil {
				return err
			}
			_, err := t.acquire(ctx, &message.Acquire{}, nil, kv.LockNone)
			return err
		}
		if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Read{}, Snapshot: t.snapshot}, new(message.Response)); err != nil {
			return err
		}
		t.dependency = 0
		return nil
	})
}

// CheckWrite implements kv.Txn.
func (t *txn) CheckWrite(ctx context.Context) error {
	if err := t.lockEarlierReads(ctx); err != nil {
		return err
	}
	if t.snapshot != 0 && !t.isProvisional && (t.dependency == 0 || !t.hasVisibleRead) {
		if err := t.checkConditions(ctx, true); err != nil {
			return err
		} else if t.hasConfirmedStatement() && !t.hasUnsentShares() {
			return t.checkStorageBudget(ctx)
		}
	}
	return t.Check(ctx)
}
