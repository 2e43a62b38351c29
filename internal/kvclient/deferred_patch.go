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

// A deferred patch is buffered as a placeholder value, so that savepoints and scans treat it as any other write. A
// one-phase commit sends the patch. Whatever else needs the value locks the row, and applies the patch itself.

const (
	// placeholderHeader precedes the patch. It differs from fields.RowHeader.
	placeholderHeader = 0
	// maxDeferredPatchCount bounds txn.patchedKeys.
	maxDeferredPatchCount = 16
)

// DeferPatch implements kv.Txn.
func (t *txn) DeferPatch(ctx context.Context, key, patch []byte) error {
	span := keys.Span{Start: key}
	// A replay may be due to a patch that has failed.
	if message.MakeIndexSet(span)&^message.IndexSet(t.database.contendedIndexes.Load()) != 0 || !t.isInteractive || !t.wantsReadLocks() ||
		t.locks.options.ReplayCount > 0 || len(t.patchedKeys) == maxDeferredPatchCount {
		return kv.ErrNotPatched
	}
	if write, err := t.writes.findWrite(key, 0); err != nil || write != nil {
		return cmp.Or(err, kv.ErrNotPatched)
	}
	origin, placeholder := t.makeLockOrigin(), append([]byte{placeholderHeader}, patch...)
	locks := []message.Lock{
		{Span: span, Mode: message.ModeCommit, Before: fields.UnknownRow, After: placeholder, LockOrigin: origin},
		{Span: span, Mode: message.ModeExists, LockOrigin: origin},
	}
	err := t.retryRouting(ctx, func() error {
		if home, err := t.database.locate(ctx, nil); err != nil || !home.bounds.ContainsSpan(keys.RelativeSpan) {
			return cmp.Or(err, kv.ErrNotPatched)
		}
		if err := t.prepareLocks(ctx, true); err != nil {
			return err
		}
		_, err := t.acquire(ctx, &message.Acquire{IsBlind: true, Patches: []message.Patch{{Key: key, Changes: patch}}}, locks, kv.LockWait)
		if hasStatus(err, message.StatusConditionFailed) {
			return kv.ErrNotPatched
		}
		return err
	})
	if err != nil {
		return err
	}
	t.locks.hold(locks...)
	t.recordVerified([]pendingCondition{{mutation: message.Mutation{Key: key, Condition: message.ConditionExists}, position: origin.Position}})
	t.patchedKeys = append(t.patchedKeys, bytes.Clone(key))
	return t.bufferWrite(key, version{value: placeholder, isWrite: true})
}

func (t *txn) isPlaceholder(key, value []byte) bool {
	return len(value) > 0 && value[0] == placeholderHeader && slices.ContainsFunc(t.patchedKeys, func(patched []byte) bool { return bytes.Equal(patched, key) })
}

// takePatches removes the placeholders from mutations.
func (t *txn) takePatches(mutations []message.Mutation) (patches []message.Patch) {
	for index := range mutations {
		if mutation := &mutations[index]; t.isPlaceholder(mutation.Key, mutation.Value) {
			patches, mutation.Value = append(patches, message.Patch{Key: mutation.Key, Changes: mutation.Value[1:]}), nil
		}
	}
	return patches
}

// resolvePlaceholders replaces those in results by their values.
func (t *txn) resolvePlaceholders(ctx context.Context, results []kv.Result) (err error) {
	for resultIndex := 0; len(t.patchedKeys) > 0 && resultIndex < len(results); resultIndex++ {
		for index := range results[resultIndex].Pairs {
			if pair := &results[resultIndex].Pairs[index]; t.isPlaceholder(pair.GetRowKey(), pair.Value) {
				if pair.Value, err = t.resolvePlaceholder(ctx, pair.GetRowKey(), pair.Value); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (t *txn) resolvePlaceholder(ctx context.Context, key, placeholder []byte) ([]byte, error) {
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
			lock, _ := t.makeWriteLock(key, value, message.ModeWrite, false)
			t.locks.deferred.add(lock)
			return value, nil
		}
	}
	t.hasFailedPatch = true
	return nil, kv.ErrConflict
}

// LockPatchedRows implements kv.Txn. The placeholders stay, because the running statement has not written their rows.
func (t *txn) LockPatchedRows(ctx context.Context) error {
	err := t.applyPatches(ctx, t.patchedKeys[t.lockedPatchCount:], func(_, _ []byte) error { return nil })
	if err == nil {
		t.lockedPatchCount = len(t.patchedKeys)
	}
	return err
}

// resolvePatches precedes a commit that cannot send patches.
func (t *txn) resolvePatches(ctx context.Context) error {
	return t.applyPatches(ctx, t.patchedKeys, t.Put)
}

// applyPatches locks those of patchedKeys that have a placeholder, and passes their patched values to storeValue.
func (t *txn) applyPatches(ctx context.Context, patchedKeys [][]byte, storeValue func(key, value []byte) error) error {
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
		} else if write == nil || !t.isPlaceholder(key, write.value) {
			continue
		}
		value, err := t.resolvePlaceholder(ctx, key, write.value)
		if err == nil {
			err = storeValue(key, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
