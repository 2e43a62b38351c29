package exec

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// parentCheck is the pending check that a written child row has a parent. The parent is never read: its existence
// becomes a condition of the transaction, which costs no round trip and does not conflict with updates of it.
type parentCheck struct {
	reference *plan.Reference
	values    []types.Datum // Of the foreign key's columns.
	// rowKey is the child's key, and writtenAt follows its write. A nil rowKey makes the check unconditional.
	rowKey    []byte
	writtenAt kv.Savepoint
}

// checkParent checks the outbound reference with the given ordinal for a row that was just written: at once if no
// later write can change the outcome, and otherwise at the end of the statement or of the transaction.
func (w *tableWriter) checkParent(ordinal int, rowKey []byte, row []types.Datum) (err error) {
	environment, reference := w.environment, w.target.Outbound[ordinal]
	w.values = appendValuesAt(w.values[:0], row, reference.ChildPositions)
	if isExempt(reference, w.values) {
		return nil
	}
	isDeferred := environment.Deferred.isDeferred(reference.ForeignKey)
	if !isDeferred && w.isIsolated && !w.hasAfterRowTriggers && reference.Parent != reference.Child {
		if w.parentKey, err = appendRequiredKey(environment, w.parentKey[:0], reference, w.values); err != nil {
			return err
		}
		if bytes.Equal(w.parentKey, w.lastParentKeys[ordinal]) {
			return nil
		}
		w.parentKey, w.lastParentKeys[ordinal] = w.lastParentKeys[ordinal], w.parentKey
		return requireParent(environment, w.lastParentKeys[ordinal], reference, slices.Clone(w.values))
	}
	check := parentCheck{reference, slices.Clone(w.values), bytes.Clone(rowKey), environment.Txn.Savepoint()}
	if isDeferred {
		return environment.Deferred.add(environment, deferredCheck{parentCheck: check})
	}
	w.queue.parentChecks = append(w.queue.parentChecks, queuedParentCheck{check, w.queue.removedKeyCount})
	return w.queue.chargeEntry(check.values)
}

// isExempt reports whether the NULLs among a child's values free it from needing a parent.
func isExempt(reference *plan.Reference, values []types.Datum) bool {
	if reference.ForeignKey.MatchFull {
		return !slices.ContainsFunc(values, func(value types.Datum) bool { return !value.IsNull() })
	}
	return slices.ContainsFunc(values, types.Datum.IsNull)
}

// verify requires the parent, unless the child no longer has the checked values. The write that changed them has
// queued its own check.
func (c *parentCheck) verify(environment *Environment) error {
	if err := environment.Meter.Step(stepsPerWrittenKey); err != nil {
		return err
	}
	if c.isRewritten(environment) {
		pair, isFound, err := readKey(environment, kv.Read{Start: c.rowKey}, kv.LockNone)
		if !isFound {
			return err
		}
		current := make([]types.Datum, len(c.values))
		if err := c.reference.ChildDecoder.Decode(pair.Value, current); err != nil || !slices.EqualFunc(current, c.values, types.AreIdentical) {
			return err
		}
	}
	key, err := appendRequiredKey(environment, nil, c.reference, c.values)
	if err != nil {
		return err
	}
	if err := checkParentLockable(environment, c.reference); err != nil {
		return err
	}
	return requireParent(environment, key, c.reference, c.values)
}

// precedesParentWrite reports whether the parent's key was written after the child. verify reports a key that cannot be encoded.
func (c *parentCheck) precedesParentWrite(environment *Environment) bool {
	key, err := appendRequiredKey(environment, nil, c.reference, c.values)
	return err == nil && environment.Txn.IsWrittenSince(key, c.writtenAt)
}

// isRewritten reports whether the child has been updated or deleted since the write that queued c.
func (c *parentCheck) isRewritten(environment *Environment) bool {
	return c.rowKey != nil && environment.Txn.IsWrittenSince(c.rowKey, c.writtenAt)
}

// checkParentLockable rejects a foreign key check in a transaction that became read-only after its write, because PostgreSQL's check locks a row.
func checkParentLockable(environment *Environment, reference *plan.Reference) error {
	if environment.CheckWritable == nil || catalog.IsTemporary(reference.Parent.OID) {
		return nil
	}
	return environment.CheckWritable("SELECT FOR KEY SHARE")
}

// requireParent retains values.
func requireParent(environment *Environment, key []byte, reference *plan.Reference, values []types.Datum) error {
	return environment.Txn.Require(environment.StatementContext, key, func() error {
		return newMissingParentError(environment, reference, values)
	})
}

func newChildReporter(environment *Environment, reference *plan.Reference) *table.Reporter {
	return &table.Reporter{Table: reference.Child, SchemaName: reference.ChildSchemaName, Viewer: environment.GetViewer()}
}

func newMissingParentError(environment *Environment, reference *plan.Reference, values []types.Datum) error {
	return newChildReporter(environment, reference).NewMissingParentViolation(reference.ForeignKey, reference.Parent, values)
}

// appendRequiredKey is appendReferencedKey for values that are not exempt, where a NULL violates MATCH FULL.
func appendRequiredKey(environment *Environment, key []byte, reference *plan.Reference, values []types.Datum) ([]byte, error) {
	if slices.ContainsFunc(values, types.Datum.IsNull) {
		return key, newMissingParentError(environment, reference, values)
	}
	if index := reference.ParentPath.Index; index.IsInvalid {
		return key, newInvalidIndexError(index)
	}
	return appendReferencedKey(environment, key, reference, values)
}

// appendReferencedKey appends the key in the parent's index that a child's values refer to.
func appendReferencedKey(environment *Environment, key []byte, reference *plan.Reference, values []types.Datum) ([]byte, error) {
	path, isExact := reference.ParentPath, true
	key = keys.AppendIndexID(key, path.Index.ID)
	for i, ordinal := range path.Ordinals {
		value, err := applyCast(environment, reference.ToParent[ordinal], values[ordinal])
		if err != nil {
			return key, err
		}
		if reference.IsTruncated[ordinal] {
			restored, err := applyCast(environment, reference.ToChild[ordinal], value)
			if err != nil {
				return key, err
			}
			isExact = isExact && types.AreIdentical(restored, values[ordinal])
		}
		key = table.AppendKeyValue(key, &path.Index.Keys[i], value)
	}
	if !isExact {
		// No parent equals the values, and no complete key of a unique index has a suffix.
		key = append(key, 0)
	}
	return key, nil
}

// makePathKey returns the key prefix in path's index of a parent's values.
func makePathKey(path plan.KeyPath, values []types.Datum) []byte {
	const typicalKeySize = 32
	key := keys.AppendIndexID(make([]byte, 0, typicalKeySize), path.Index.ID)
	for i, ordinal := range path.Ordinals {
		key = table.AppendKeyValue(key, &path.Index.Keys[i], values[ordinal])
	}
	return key
}

func applyCast(environment *Environment, cast builtins.Cast, value types.Datum) (types.Datum, error) {
	if cast.Eval == nil || value.IsNull() {
		return value, nil
	}
	return cast.Eval(&environment.Context, value)
}

// readKey executes one point read that sees every write of the transaction.
func readKey(environment *Environment, read kv.Read, lock kv.LockMode) (pair kv.Pair, isFound bool, err error) {
	results, err := environment.Txn.Read(environment.StatementContext, []kv.Read{read}, kv.ReadOptions{Lock: lock})
	if err != nil || len(results[0].Pairs) == 0 {
		return kv.Pair{}, false, err
	}
	return results[0].Pairs[0], true, nil
}

// getRowKey returns the key of the row in pair, which comes from a primary index or from a followed entry.
func getRowKey(pair kv.Pair) []byte {
	if pair.RowKey != nil {
		return pair.RowKey
	}
	return pair.Key
}
