package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// keyCheck is the pending check that no other row conflicts with a key of a deferrable unique constraint or of an
// exclusion constraint.
type keyCheck struct {
	tableOID catalog.OID
	index    *catalog.Index
	values   []types.Datum
}

// queueKeyChecks queues a check, for the end of the statement or of the transaction, for each such key of row
// that differs in oldRow, which may be nil.
func (w *tableWriter) queueKeyChecks(oldRow, row []types.Datum) error {
	for _, index := range w.laterCheckedIndexes {
		values, err := getChangedKey(w.rows.GetEncoder(index), oldRow, row)
		check := keyCheck{w.target.Table.OID, index, values}
		switch deferred := &w.environment.Deferred; {
		case values == nil || !index.NullsNotDistinct && slices.ContainsFunc(values, types.Datum.IsNull):
		case deferred.isKeyDeferred(check):
			deferred.events = append(deferred.events, deferredEvent{keyCheck: new(check)})
			err = w.environment.Meter.Grow(queueEntrySize + types.GetRowMemorySize(check.values))
		default:
			w.queue.keyChecks = append(w.queue.keyChecks, check)
			err = w.queue.chargeEntry(check.values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getChangedKey returns the key values of row, or nil if the index omits the row or has the same entry for oldRow.
func getChangedKey(encoder *table.IndexEncoder, oldRow, row []types.Datum) ([]types.Datum, error) {
	if oldRow != nil && encoder.IsUnaffected(oldRow, row) {
		return nil, nil
	}
	values, isIndexed, err := encoder.GetKeyValues(row)
	if !isIndexed {
		return nil, err
	}
	values = slices.Clone(values)
	if oldRow != nil && encoder.HasReliableKeys() {
		if oldValues, _, err := encoder.GetKeyValues(oldRow); err != nil || slices.EqualFunc(oldValues, values, types.AreIdentical) {
			return nil, err
		}
	}
	return values, nil
}

// isObsolete reports whether the index has since been dropped, or rebuilt and so validated.
func (c *keyCheck) isObsolete(current *catalog.Catalog) bool {
	definition := current.GetTable(c.tableOID)
	return definition == nil || !slices.ContainsFunc(definition.Indexes, func(index *catalog.Index) bool { return index.ID == c.index.ID })
}

// encodeKey returns a map key for values in the check's index.
func (c *keyCheck) encodeKey(values []types.Datum) string {
	return string(table.AppendKeyPrefix(nil, c.index, values))
}

// verifyKeys runs the checks that are not obsolete in batches.
func verifyKeys(environment *Environment, checks []keyCheck) error {
	checks = slices.DeleteFunc(slices.Clone(checks), func(check keyCheck) bool { return check.isObsolete(environment.Catalog) })
	exclusions, checks := splitBy(checks, func(check keyCheck) bool { return check.index.Constraint == catalog.ConstraintExclusion })
	if err := verifyExclusions(environment, exclusions); err != nil {
		return err
	}
	for batch := range slices.Chunk(checks, maxReadsPerRequest) {
		reads := make([]kv.Read, len(batch))
		for i, check := range batch {
			span := keys.MakePrefixSpan(table.AppendKeyPrefix(nil, check.index, check.values))
			reads[i] = kv.Read{Start: span.Start, End: span.End, Limit: 2}
		}
		results, err := environment.Txn.Read(environment.StatementContext, reads, kv.ReadOptions{})
		for i := 0; i < len(results) && err == nil; i++ {
			err = batch[i].verify(environment, reads[i], results[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verify continues read, of which result is the first reply, until it has found two entries or none remain.
func (c *keyCheck) verify(environment *Environment, read kv.Read, result kv.Result) error {
	entryCount := len(result.Pairs)
	for entryCount < 2 && read.Advance(result) {
		results, err := environment.Txn.Read(environment.StatementContext, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return err
		}
		result = results[0]
		entryCount += len(result.Pairs)
	}
	if entryCount < 2 {
		return environment.Meter.Step(stepsPerWrittenKey)
	}
	return c.newReporter(environment).NewUniqueViolation(c.index, c.values)
}

func (c *keyCheck) newReporter(environment *Environment) *table.Reporter {
	definition := environment.Catalog.GetTable(c.tableOID)
	return &table.Reporter{Table: definition, SchemaName: environment.Catalog.GetSchemaName(definition), Viewer: environment.GetViewer()}
}
