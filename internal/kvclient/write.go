package kvclient

import (
	"context"
	"errors"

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
	if err := t.checkCommitLoad(); err != nil {
		return err
	} else if err := t.rows.trackWrite(key, &added, isAbsent); err != nil {
		return err
	}
	return t.growth.bufferWrite(key, added)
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
		return t.conditions.addCondition(ctx, key, version{value: value, isWrite: true, condition: message.ConditionAbsent}, makeError)
	case existing.isWrite && existing.value == nil:
		return t.Put(key, value)
	}
	return t.conditions.reportViolation(ctx, makeError)
}

// Require implements kv.Txn.
func (t *txn) Require(ctx context.Context, key []byte, makeError func() error) error {
	existing, err := t.writes.findRequired(key)
	switch {
	case err != nil:
		return err
	case existing == nil:
		return t.conditions.addCondition(ctx, key, version{condition: message.ConditionExists}, makeError)
	case existing.isWrite && existing.value == nil:
		return t.conditions.reportViolation(ctx, makeError)
	}
	return nil
}

// Check implements kv.Txn.
func (t *txn) Check(ctx context.Context) error {
	if err := t.lockEarlierReads(ctx); err != nil {
		return err
	}
	if err := t.conditions.checkPending(ctx, false); err != nil {
		return err
	}
	if err := t.unlocked.tryRelock(ctx); err != nil {
		return err
	}
	if err := t.unlocked.checkIgnoredSchema(); err != nil {
		return err
	}
	err := t.confirmSnapshot(ctx)
	if errors.Is(err, kv.ErrSchemaChanged) {
		err = t.unlocked.ignoreSchemaChange(ctx)
	}
	if err != nil {
		return err
	}
	return t.growth.checkStorageBudget(ctx)
}

// confirmSnapshot contacts home unless the statement has, and has sent the locks of its catalog reads.
func (t *txn) confirmSnapshot(ctx context.Context) error {
	if t.homeContact != contactNone && !t.isProvisional && t.dependency == 0 && !t.hasUnsentShares() {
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

// ConfirmDatabase implements kv.Txn.
func (t *txn) ConfirmDatabase(ctx context.Context) error {
	if t.homeContact == contactInStatement {
		return nil
	}
	defer t.SetSchemaVersion(t.schemaVersion)
	return t.retryRouting(ctx, func() error {
		t.schemaVersion = 0
		return t.call(ctx, t.database.prefix, &message.Request{Body: &message.Read{}}, new(message.Response))
	})
}

// CheckWrite implements kv.Txn.
func (t *txn) CheckWrite(ctx context.Context) error {
	if err := t.checkBlindly(ctx); err != nil || t.conditions.bulk.passCount >= maxRowCountPassCount {
		return err
	}
	return t.CheckBulkConditions(ctx) // The client sees a row count.
}

// checkBlindly is Check without the confirmation that only returned rows need.
func (t *txn) checkBlindly(ctx context.Context) error {
	if err := t.lockEarlierReads(ctx); err != nil {
		return err
	}
	if t.snapshot != 0 && !t.isProvisional && (t.dependency == 0 || !t.hasVisibleRead) {
		if err := t.conditions.checkPending(ctx, true); err != nil {
			return err
		} else if t.homeContact == contactInStatement && !t.hasUnsentShares() {
			return t.growth.checkStorageBudget(ctx)
		}
	}
	return t.Check(ctx)
}
