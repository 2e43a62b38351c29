package temporary

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

var firstKey = keys.AppendIndexID(nil, keys.FirstTemporaryIndexID)

// IsTemporaryKey reports whether key belongs to a temporary table or sequence.
func IsTemporaryKey(key []byte) bool {
	return len(key) > 0 && key[0] == firstKey[0] && bytes.Compare(key, firstKey) >= 0
}

// mark is what one savepoint of a Txn stands for.
type mark struct {
	storage     kv.Savepoint
	logPosition int
}

// Txn is a storage transaction extended by a Store.
type Txn struct {
	kv.Txn
	store *Store
	// marks[i] is the savepoint marks[0].storage + i. A lower savepoint was taken before the transaction was wrapped.
	marks          []mark
	statementStart int
}

// Wrap returns storage, which may have been in use, with the temporary data of s.
func (s *Store) Wrap(storage kv.Txn) *Txn {
	return &Txn{Txn: storage, store: s, marks: []mark{{storage: storage.Savepoint()}}}
}

// Savepoint implements kv.Txn.
func (t *Txn) Savepoint() kv.Savepoint {
	if current := (mark{t.Txn.Savepoint(), len(t.store.log)}); current != t.marks[len(t.marks)-1] {
		t.marks = append(t.marks, current)
	}
	return t.marks[0].storage + kv.Savepoint(len(t.marks)-1)
}

func (t *Txn) getMark(savepoint kv.Savepoint) mark {
	if savepoint < t.marks[0].storage {
		return mark{storage: savepoint}
	}
	return t.marks[savepoint-t.marks[0].storage]
}

// RollbackTo implements kv.Txn.
func (t *Txn) RollbackTo(savepoint kv.Savepoint) {
	target := t.getMark(savepoint)
	t.Txn.RollbackTo(target.storage)
	t.store.rollBackTo(target.logPosition)
}

// Read implements kv.Txn. No other session sees temporary rows, so they are never locked.
func (t *Txn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	limit := len(t.store.log)
	if options.Before != 0 {
		before := t.getMark(options.Before)
		options.Before, limit = before.storage, before.logPosition
	}
	isTemporaryRead := func(read kv.Read) bool { return IsTemporaryKey(read.Start) }
	if !slices.ContainsFunc(reads, isTemporaryRead) {
		return t.Txn.Read(ctx, reads, options)
	}
	var stored []kv.Result
	if storageReads := slices.DeleteFunc(slices.Clone(reads), isTemporaryRead); len(storageReads) > 0 {
		var err error
		if stored, err = t.Txn.Read(ctx, storageReads, options); err != nil {
			return nil, err
		}
	}
	results := make([]kv.Result, len(reads))
	for i, read := range reads {
		if isTemporaryRead(read) {
			results[i] = t.store.read(read, limit)
		} else {
			results[i], stored = stored[0], stored[1:]
		}
	}
	return results, nil
}

// Put implements kv.Txn.
func (t *Txn) Put(key, value []byte) error {
	if !IsTemporaryKey(key) {
		return t.Txn.Put(key, value)
	}
	return t.store.write(&version{key: string(key), value: bytes.Clone(value)})
}

// Create implements kv.Txn.
func (t *Txn) Create(key, value []byte) error {
	if !IsTemporaryKey(key) {
		return t.Txn.Create(key, value)
	}
	return t.Put(key, value)
}

// Delete implements kv.Txn.
func (t *Txn) Delete(key []byte) error {
	if !IsTemporaryKey(key) {
		return t.Txn.Delete(key)
	}
	return t.store.write(&version{key: string(key), isDeleted: true})
}

// IsWrittenSince implements kv.Txn.
func (t *Txn) IsWrittenSince(key []byte, savepoint kv.Savepoint) bool {
	since := t.getMark(savepoint)
	if !IsTemporaryKey(key) {
		return t.Txn.IsWrittenSince(key, since.storage)
	}
	newest := t.store.getNewest(key)
	return newest != nil && newest.position >= since.logPosition
}

func (t *Txn) findCurrent(key []byte) *version {
	return t.store.getNewest(key).findVisible(len(t.store.log))
}

// Insert implements kv.Txn.
func (t *Txn) Insert(ctx context.Context, key, value []byte, makeError func() error) error {
	switch {
	case !IsTemporaryKey(key):
		return t.Txn.Insert(ctx, key, value, makeError)
	case t.findCurrent(key) != nil:
		return makeError()
	}
	return t.Put(key, value)
}

// Require implements kv.Txn.
func (t *Txn) Require(ctx context.Context, key []byte, makeError func() error) error {
	switch {
	case !IsTemporaryKey(key):
		return t.Txn.Require(ctx, key, makeError)
	case t.findCurrent(key) == nil:
		return makeError()
	}
	return nil
}

// StartStatement implements kv.Txn.
func (t *Txn) StartStatement() {
	t.statementStart = len(t.store.log)
	t.Txn.StartStatement()
}

// RestartStatement implements kv.Txn.
func (t *Txn) RestartStatement(ctx context.Context) error {
	t.store.rollBackTo(t.statementStart)
	return t.Txn.RestartStatement(ctx)
}

// LockSpans implements kv.Txn. The spans belong to one table.
func (t *Txn) LockSpans(ctx context.Context, spans []keys.Span, mode kv.SpanLockMode, isNoWait bool) error {
	if IsTemporaryKey(spans[0].Start) {
		return nil
	}
	return t.Txn.LockSpans(ctx, spans, mode, isNoWait)
}

// DropSpan implements kv.Txn. It deletes temporary keys at once, so that the transaction can reuse their index ID.
func (t *Txn) DropSpan(span keys.Span) {
	if !IsTemporaryKey(span.Start) {
		t.Txn.DropSpan(span)
		return
	}
	var deletions []*version
	t.store.visit(string(span.Start), string(span.End), false, func(newest *version) bool {
		if !newest.isDeleted {
			deletions = append(deletions, &version{key: newest.key, isDeleted: true})
		}
		return true
	})
	for _, deletion := range deletions {
		_ = t.store.write(deletion) // A deletion cannot fail.
	}
}

// Commit implements kv.Txn.
func (t *Txn) Commit(ctx context.Context) (kv.Version, error) {
	commitVersion, err := t.Txn.Commit(ctx)
	if err == nil {
		t.store.commit()
	}
	return commitVersion, err
}

// DeferPatch implements kv.Txn.
func (t *Txn) DeferPatch(ctx context.Context, key, patch []byte) (isDeferred bool, err error) {
	if IsTemporaryKey(key) {
		return false, nil
	}
	return t.Txn.DeferPatch(ctx, key, patch)
}

// CommitPatch implements kv.Txn. Only storage applies patches, so the executor must update a temporary row.
func (t *Txn) CommitPatch(ctx context.Context, key, patch []byte, returnsValue bool) (kv.PatchResult, error) {
	if IsTemporaryKey(key) {
		return kv.PatchResult{}, nil
	}
	return t.Txn.CommitPatch(ctx, key, patch, returnsValue)
}

// Rollback implements kv.Txn.
func (t *Txn) Rollback() {
	t.store.rollBackTo(0)
	t.Txn.Rollback()
}

// findSequence returns the state of a temporary sequence, or nil for a permanent one.
func (t *Txn) findSequence(id uint32) *kv.SequenceState {
	if current := t.findCurrent(keys.AppendIndexID(nil, id)); current != nil {
		return current.sequence
	}
	return nil
}

// CreateSequence implements kv.Txn.
func (t *Txn) CreateSequence(id uint32, state kv.SequenceState) error {
	if id < keys.FirstTemporaryIndexID {
		return t.Txn.CreateSequence(id, state)
	}
	return t.store.write(&version{key: string(keys.AppendIndexID(nil, id)), sequence: &state})
}

// AdvanceSequence implements kv.Txn.
func (t *Txn) AdvanceSequence(ctx context.Context, sequence kv.Sequence, count int) (int64, int, error) {
	if state := t.findSequence(sequence.ID); state != nil {
		first, allocatedCount, next, err := sequence.Advance(*state, count)
		*state = next
		return first, allocatedCount, err
	}
	return t.Txn.AdvanceSequence(ctx, sequence, count)
}

// SetSequence implements kv.Txn.
func (t *Txn) SetSequence(ctx context.Context, sequence kv.Sequence, state kv.SequenceState, onlyAdvances bool) error {
	if current := t.findSequence(sequence.ID); current != nil {
		*current = state
		return nil
	}
	return t.Txn.SetSequence(ctx, sequence, state, onlyAdvances)
}

// GetSequence implements kv.Txn.
func (t *Txn) GetSequence(ctx context.Context, id uint32) (kv.SequenceState, error) {
	if state := t.findSequence(id); state != nil {
		return *state, nil
	}
	return t.Txn.GetSequence(ctx, id)
}
