package kvclient

import (
	"cmp"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// bulkConditions describes the verified conditions that only the write buffer lists, and that no lock has protected throughout. Verifying
// them takes a pass over that buffer, so it precedes the client's output instead of following each read. That suffices, because
// every earlier read holds at the latest snapshot.
type bulkConditions struct {
	// position is zero if there are none, and otherwise a lower bound on their positions.
	position kv.Savepoint
	// Each of them holds at oldestVersion or a later version. All hold at snapshot, unless that is zero.
	oldestVersion, snapshot kv.Version
	// passCount is the number of times that CheckBulkConditions has found one of their indexes changed.
	passCount int
}

// maxRowCountPassCount is the passCount from which CheckWrite omits CheckBulkConditions. Each statement of a streaming transaction
// advances its snapshot, so a pipeline of updates would otherwise take one pass per statement.
const maxRowCountPassCount = 4

// add records conditions from position on that hold at version or later, and at snapshot unless that is zero.
func (b *bulkConditions) add(position kv.Savepoint, version, snapshot kv.Version) {
	if b.position == 0 {
		*b = bulkConditions{position: position, oldestVersion: version, snapshot: snapshot}
		return
	}
	b.position, b.oldestVersion = min(b.position, position), min(b.oldestVersion, version)
	if b.snapshot != snapshot {
		b.snapshot = 0
	}
}

// CheckBulkConditions implements kv.Txn.
func (t *txn) CheckBulkConditions(ctx context.Context) error {
	c := &t.conditions
	if c.bulk.position == 0 || t.snapshot == 0 || t.snapshot == c.bulk.snapshot {
		return nil
	}
	return t.retryRouting(ctx, func() error {
		if err := t.prepareLocks(ctx, true); err != nil {
			return err
		}
		hasChanged, err := t.hasBufferedIndexChanged(ctx, min(c.bulk.oldestVersion, t.snapshot))
		if err == nil && hasChanged {
			c.bulk.passCount++
			err = c.verifyBufferedConditions(ctx)
		}
		if hasStatus(err, message.StatusConditionFailed) || hasStatus(err, message.StatusTooOld) {
			// The snapshot may precede the verification of an empty span.
			if err = t.advanceSnapshot(ctx); err == nil && t.snapshot != 0 {
				err = c.verifyBufferedConditions(ctx)
			}
		}
		if hasStatus(err, message.StatusConditionFailed) || hasStatus(err, message.StatusTooOld) {
			c.isViolated, err = true, message.StatusConflict
		}
		if err != nil {
			return err
		}
		c.bulk.oldestVersion, c.bulk.snapshot = cmp.Or(t.snapshot, c.bulk.oldestVersion), t.snapshot
		// Each insert into a span of another snapshot would need this pass again.
		c.emptySpans = slices.DeleteFunc(c.emptySpans, func(span emptySpan) bool { return span.snapshot != t.snapshot })
		if t.locks.needsWriteLocks() {
			c.bulk = bulkConditions{}
		}
		return nil
	})
}

// hasBufferedIndexChanged reports false only if no commit after version has written an index of the write buffer. It reads no key.
func (t *txn) hasBufferedIndexChanged(ctx context.Context, version kv.Version) (bool, error) {
	locker := t.makeEmptyLocker()
	for _, span := range t.writes.records.ListIndexSpans() {
		locker.Locks = append(locker.Locks, message.Lock{Span: span, Mode: message.ModeAccess})
	}
	var response message.Response
	err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Acquire{}, Snapshot: version, Locker: locker}, &response)
	return response.HasChanged || response.Token == 0, err
}

// verifyBufferedConditions returns StatusConditionFailed if a condition of the write buffer does not hold at the snapshot.
func (c *conditionSet) verifyBufferedConditions(ctx context.Context) error {
	t := c.txn
	var chunk []message.Mutation
	var destination target
	size := 0
	sendChunk := func() error {
		if len(chunk) == 0 {
			return nil
		}
		request := message.Request{Body: &message.Validate{Conditions: chunk, Version: t.snapshot}, Snapshot: t.snapshot}
		err := t.call(ctx, destination.clusterKey, &request, new(message.Response))
		chunk, size = chunk[:0], 0
		return err
	}
	err := t.writes.iterateMutations(nil, func(mutation message.Mutation) (_ bool, err error) {
		if mutation.Condition != message.ConditionAbsent && mutation.Condition != message.ConditionExists || advisorySpan.Contains(mutation.Key) {
			return true, t.meter.Step(1)
		}
		if size > t.database.client.getMaxChunkSize() || len(chunk) == 0 || !destination.bounds.Contains(mutation.Key) {
			if err = sendChunk(); err == nil {
				destination, err = t.database.locate(ctx, mutation.Key)
			}
		}
		condition := message.Mutation{Key: slices.Clone(mutation.Key), Condition: mutation.Condition}
		chunk, size = append(chunk, condition), size+getMutationSize(&condition)
		return true, cmp.Or(err, t.meter.Step(1))
	})
	if err != nil {
		return err
	}
	return sendChunk()
}
