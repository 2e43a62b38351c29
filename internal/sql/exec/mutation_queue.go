package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// queueEntrySize approximates the fixed bytes of one queued check, removed key or trigger event.
const queueEntrySize = 128

// mutationQueue holds the work that follows a statement's own writes: referential actions, foreign key checks and
// AFTER triggers, in that order. The zero value is empty.
type mutationQueue struct {
	environment *Environment
	// writers outlive an execution, so that a pooled one allocates nothing.
	writers      []*tableWriter
	removals     []*removal
	parentChecks []parentCheck
	keyChecks    []keyCheck
	events       []TriggerCall
	chargedSize  int
	// isHidingWrites is set while this statement has replaced the stable savepoint, which was outerSavepoint.
	isHidingWrites bool
	outerSavepoint kv.Savepoint
}

// getWriter returns the statement's writer of target, attached to environment.
func (q *mutationQueue) getWriter(environment *Environment, target *plan.WritableTable) (*tableWriter, error) {
	q.environment = environment
	for _, writer := range q.writers {
		if writer.target == target {
			writer.attach(environment)
			return writer, nil
		}
	}
	writer, err := newTableWriter(q, target)
	if err != nil {
		return nil, err
	}
	q.writers = append(q.writers, writer)
	first := slices.IndexFunc(q.writers, func(other *tableWriter) bool { return other.target.Table == target.Table })
	writer.events = &q.writers[first].ownEvents
	writer.attach(environment)
	return writer, nil
}

// hideWrites keeps the statement's writes, which follow savepoint, from the STABLE functions that it calls.
func (q *mutationQueue) hideWrites(savepoint kv.Savepoint) {
	if !q.isHidingWrites {
		q.isHidingWrites, q.outerSavepoint = true, q.environment.Triggers.SwapStableSavepoint(savepoint)
	}
}

func (q *mutationQueue) restoreWriteVisibility() {
	if q.isHidingWrites {
		q.isHidingWrites = false
		q.environment.Triggers.SwapStableSavepoint(q.outerSavepoint)
	}
}

// chargeEntry accounts for one queued entry that retains rows, until reset.
func (q *mutationQueue) chargeEntry(rows ...[]types.Datum) error {
	size := queueEntrySize
	for _, row := range rows {
		size += types.GetRowMemorySize(row)
	}
	return q.charge(size)
}

func (q *mutationQueue) charge(size int) error {
	if err := q.environment.Meter.Grow(size); err != nil {
		return err
	}
	q.chargedSize += size
	return nil
}

// finish runs the queued work. A referential action can queue more.
func (q *mutationQueue) finish() error {
	defer q.restoreWriteVisibility()
	for len(q.removals) > 0 {
		removals := q.removals
		q.removals = nil
		if err := q.enforceRemovals(removals); err != nil {
			return err
		}
	}
	if err := q.checkTablesUnchanged(); err != nil {
		return err
	}
	if len(q.keyChecks) > 0 {
		if err := verifyKeys(q.environment, q.keyChecks); err != nil {
			return err
		}
	}
	for i := range q.parentChecks {
		if err := q.parentChecks[i].verify(q.environment); err != nil {
			return err
		}
	}
	for i := range q.events {
		if _, err := q.environment.Triggers.CallTrigger(q.environment, q.events[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkTablesUnchanged fails if a function or trigger has altered a table while the statement was writing it.
func (q *mutationQueue) checkTablesUnchanged() error {
	for _, writer := range q.writers {
		if writer.environment == nil {
			continue
		}
		if err := writer.environment.Catalog.CheckUnaltered(writer.target.Table); err != nil {
			return err
		}
	}
	return nil
}

// reset ends an execution, successful or not.
func (q *mutationQueue) reset() {
	if q.environment == nil {
		return
	}
	q.restoreWriteVisibility()
	q.environment.Meter.Shrink(q.chargedSize)
	for _, writer := range q.writers {
		writer.detach()
	}
	*q = mutationQueue{writers: q.writers}
}
