package kvclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// An insert of a block needs a sequence value, and then the locks and checks of the keys that hold it. With a template of the row,
// one request does both. The template is only a prediction: the statement's writes rely on it as far as they equal it. See
// journal/row-templates.md.

// maxTemplateLockCount bounds the work of a template under the database's latch.
const maxTemplateLockCount = 32

// rowTemplate implements kv.RowTemplate.
type rowTemplate struct {
	message.RowTemplate
	txn *txn
}

// DescribeRow implements kv.Txn.
func (t *txn) DescribeRow(ctx context.Context, write func(kv.RowTemplate) error) {
	t.sequences.template = nil
	if !t.locks.isInteractive() || !t.locks.needsWriteLocks() || len(t.locks.pending.locks)+len(t.conditions.pending) > 0 {
		return
	} else if home, err := t.database.locate(ctx, nil); err != nil || !home.bounds.ContainsSpan(keys.RelativeSpan) {
		return
	}
	template := &rowTemplate{txn: t}
	if write(template) == nil && len(template.Locks) <= invariants.VaryValue("maxTemplateLockCount", maxTemplateLockCount, 0) {
		t.sequences.template = &template.RowTemplate
	}
}

func (r *rowTemplate) Create(key, value []byte) error {
	lock, _ := r.txn.rows.makeWriteLock(bytes.Clone(key), value, message.ModeWrite, true)
	r.Locks = append(r.Locks, lock)
	return nil
}

func (r *rowTemplate) Insert(_ context.Context, key, value []byte, _ func() error) error {
	r.Conditions = append(r.Conditions, message.Mutation{Key: bytes.Clone(key), Condition: message.ConditionAbsent})
	return r.Create(key, value)
}

func (r *rowTemplate) Put(key, value []byte) error { return r.Create(key, value) }

func (r *rowTemplate) Delete(key []byte) error { return r.Create(key, nil) }

func (r *rowTemplate) RequireKey(key []byte) error {
	existing, err := r.txn.writes.findRequired(key)
	if existing == nil {
		key = bytes.Clone(key)
		r.Conditions = append(r.Conditions, message.Mutation{Key: key, Condition: message.ConditionExists})
		r.Locks = append(r.Locks, message.Lock{Span: keys.Span{Start: key}, Mode: message.ModeExists, LockOrigin: r.txn.makeLockOrigin()})
	}
	return err
}

// applyCheckedRow completes the pending locks and conditions if home has granted and verified all of them with a sequence value.
func (c *conditionSet) applyCheckedRow() {
	t, row := c.txn, c.txn.sequences.checkedRow
	if row == nil {
		return
	}
	t.sequences.checkedRow = nil
	isGranted := isSubset(t.locks.pending.locks, row.Locks, func(pending, granted message.Lock) bool {
		return pending.Mode == granted.Mode && pending.Position == granted.Position && pending.Span.IsPoint() && len(pending.Before) == 0 &&
			bytes.Equal(pending.Span.Start, granted.Span.Start) && bytes.Equal(pending.After, granted.After)
	})
	isVerified := isSubset(c.pending, row.Conditions, func(pending pendingCondition, verified message.Mutation) bool {
		return pending.mutation.Condition == verified.Condition && bytes.Equal(pending.mutation.Key, verified.Key)
	})
	if isGranted && isVerified {
		t.locks.holdAll(&t.locks.pending)
		c.recordVerified(c.pending)
		c.pending = slices.Delete(c.pending, 0, len(c.pending))
	}
}

func isSubset[E, F any](subset []E, superset []F, areEqual func(E, F) bool) bool {
	return !slices.ContainsFunc(subset, func(element E) bool {
		return !slices.ContainsFunc(superset, func(candidate F) bool { return areEqual(element, candidate) })
	})
}
