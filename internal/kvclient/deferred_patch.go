package kvclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A deferred patch is buffered as a placeholder value, so that savepoints and scans treat it as any other write. A
// one-phase commit sends the patch. Whatever else needs the value locks the row, and applies the patch itself.

const (
	// placeholderHeader precedes the patch. It differs from fields.RowHeader.
	placeholderHeader = 0
	// maxDeferredPatchCount bounds patchSet.patchedKeys.
	maxDeferredPatchCount = 16
)

// patchSet holds the deferred patches of a transaction.
type patchSet struct {
	txn *txn
	// patchedKeys may have a placeholder in writes. hasFailedPatch is set once one no longer applies to its row.
	patchedKeys    [][]byte
	hasFailedPatch bool
	// lockedPatchCount is the length of patchedKeys at the last successful LockPatchedRows.
	lockedPatchCount int
}

// DeferPatch implements kv.Txn.
func (t *txn) DeferPatch(ctx context.Context, key, patch []byte) (isDeferred bool, err error) {
	span := keys.Span{Start: key}
	// A replay may be due to a patch that has failed.
	if message.MakeIndexSet(span)&^message.IndexSet(t.database.contendedIndexes.Load()) != 0 || !t.locks.isInteractive() || !t.locks.needsReadLocks() ||
		t.locks.options.ReplayCount > 0 || len(t.patches.patchedKeys) == maxDeferredPatchCount {
		return false, nil
	}
	if write, err := t.writes.findWrite(key, 0); err != nil || write != nil {
		return false, err
	}
	origin, placeholder := t.makeLockOrigin(), append([]byte{placeholderHeader}, patch...)
	locks := []message.Lock{
		{Span: span, Mode: message.ModeCommit, Before: fields.UnknownRow, After: placeholder, LockOrigin: origin},
		{Span: span, Mode: message.ModeExists, LockOrigin: origin},
	}
	err = t.retryRouting(ctx, func() error {
		if home, err := t.database.locate(ctx, nil); err != nil || !home.bounds.ContainsSpan(keys.RelativeSpan) {
			return err
		}
		if err := t.prepareLocks(ctx, true); err != nil {
			return err
		}
		_, err := t.acquire(ctx, &message.Acquire{IsBlind: true, Patches: []message.Patch{{Key: key, Changes: patch}}}, locks, kv.LockWait)
		if hasStatus(err, message.StatusConditionFailed) {
			return nil
		}
		isDeferred = err == nil
		return err
	})
	if !isDeferred {
		return false, err
	}
	t.locks.hold(locks...)
	t.conditions.recordVerified([]pendingCondition{{mutation: message.Mutation{Key: key, Condition: message.ConditionExists}, position: origin.Position}})
	t.patches.patchedKeys = append(t.patches.patchedKeys, bytes.Clone(key))
	err = t.growth.bufferWrite(key, version{value: placeholder, isWrite: true})
	return err == nil, err
}

func (p *patchSet) isPlaceholder(key, value []byte) bool {
	return len(value) > 0 && value[0] == placeholderHeader && slices.ContainsFunc(p.patchedKeys, func(patched []byte) bool { return bytes.Equal(patched, key) })
}

// takePatches removes the placeholders from mutations.
func (p *patchSet) takePatches(mutations []message.Mutation) (patches []message.Patch) {
	for index := range mutations {
		if mutation := &mutations[index]; p.isPlaceholder(mutation.Key, mutation.Value) {
			patches, mutation.Value = append(patches, message.Patch{Key: mutation.Key, Changes: mutation.Value[1:]}), nil
		}
	}
	return patches
}

// resolvePlaceholders replaces those in results by their values.
func (p *patchSet) resolvePlaceholders(ctx context.Context, results []kv.Result) (err error) {
	for resultIndex := 0; len(p.patchedKeys) > 0 && resultIndex < len(results); resultIndex++ {
		for index := range results[resultIndex].Pairs {
			if pair := &results[resultIndex].Pairs[index]; p.isPlaceholder(pair.GetRowKey(), pair.Value) {
				if pair.Value, err = p.resolvePlaceholder(ctx, pair.GetRowKey(), pair.Value); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (p *patchSet) resolvePlaceholder(ctx context.Context, key, placeholder []byte) ([]byte, error) {
	t := p.txn
	t.hasVisibleRead = true
	// These locks replace that of the patch, and so must last as long. The commit would otherwise wait, and could deadlock.
	if write, err := t.writes.findWrite(key, 0); err != nil {
		return nil, err
	} else if write != nil {
		l := &t.locks
		l.patchPosition, l.held.isUnordered, l.deferred.isUnordered = write.position, true, true
		defer func() { l.patchPosition = 0 }()
	}
	results, err := t.fetch(ctx, []kv.Read{{Start: key}}, kv.ReadOptions{Lock: kv.LockWait})
	if err != nil {
		return nil, err
	}
	if pairs := results[0].Pairs; len(pairs) > 0 {
		if value, isApplied := fields.ApplyPatch(nil, pairs[0].Value, placeholder[1:]); isApplied {
			lock, _ := t.rows.makeWriteLock(key, value, message.ModeWrite, false)
			t.locks.deferred.add(lock)
			return value, nil
		}
	}
	p.hasFailedPatch = true
	return nil, kv.ErrConflict
}

// LockPatchedRows implements kv.Txn. The placeholders stay, because the running statement has not written their rows.
func (t *txn) LockPatchedRows(ctx context.Context) error {
	err := t.patches.applyPatches(ctx, t.patches.patchedKeys[t.patches.lockedPatchCount:], func(_, _ []byte) error { return nil })
	if err == nil {
		t.patches.lockedPatchCount = len(t.patches.patchedKeys)
	}
	return err
}

// resolvePatches precedes a commit that cannot send patches.
func (p *patchSet) resolvePatches(ctx context.Context) error {
	return p.applyPatches(ctx, p.patchedKeys, p.txn.Put)
}

// applyPatches locks those of patchedKeys that have a placeholder, and passes their patched values to storeValue.
func (p *patchSet) applyPatches(ctx context.Context, patchedKeys [][]byte, storeValue func(key, value []byte) error) error {
	t := p.txn
	// Two transactions that locked one row at a time would each wait for the other's remaining patch locks.
	var locks []message.Lock
	for _, key := range patchedKeys {
		if t.IsWrittenSince(key, 1) {
			locks = append(locks, message.Lock{Span: keys.Span{Start: key}, Mode: message.ModeRow, LockOrigin: t.makeLockOrigin()})
		}
	}
	if len(locks) > 1 {
		err := t.retryRouting(ctx, func() error {
			if err := t.prepareLocks(ctx, true); err != nil {
				return err
			}
			_, err := t.acquire(ctx, &message.Acquire{}, locks, kv.LockWait)
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, key := range patchedKeys {
		write, err := t.writes.findWrite(key, 0)
		if err != nil {
			return err
		} else if write == nil || !p.isPlaceholder(key, write.value) {
			continue
		}
		value, err := p.resolvePlaceholder(ctx, key, write.value)
		if err == nil {
			err = storeValue(key, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
