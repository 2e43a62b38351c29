package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// queueEntrySize approximates the fixed bytes of one queued check, removed key or trigger event.
const queueEntrySize = 128

// constraintWork is the referential actions and checks that no AFTER trigger separates, and that run in batches.
type constraintWork struct {
	removals     []*removal
	parentChecks []queuedParentCheck
	keyChecks    []keyCheck
	// orderedChecks run at their positions among the removed keys, whereas parentChecks follow the whole cascade.
	orderedChecks []queuedParentCheck
	// examinedCount is the number of parentChecks that have preceded a batch of removals.
	examinedCount int
}

// queuedParentCheck follows the removed keys whose sequenceNumber is at most removedKeyCount.
type queuedParentCheck struct {
	parentCheck
	removedKeyCount int
}

// queuedCall is an AFTER trigger with the work that precedes it.
type queuedCall struct {
	precedingWork constraintWork
	call          TriggerCall
	isCanceled    bool // A later cascade has queued the statement triggers of its event again.
}

// mutationQueue holds the work that follows a statement's own writes: referential actions, foreign key checks and
// AFTER triggers. As in PostgreSQL, it runs in the order in which it was queued. The zero value is empty.
type mutationQueue struct {
	environment *Environment
	// writers outlive an execution, so that a pooled one allocates nothing.
	writers []*tableWriter
	// changedRows is nil for COPY, and has a closer of its own.
	changedRows *changedRows
	calls       []queuedCall
	// constraintWork follows the last of calls.
	constraintWork
	// postponedChecks precede the next AFTER trigger that an action has queued, or else follow all other work.
	postponedChecks              []*parentCheck
	chargedSize, removedKeyCount int
	hasCalledTrigger             bool
	// causeNumber is removedKey.causeNumber for the last row that an action has written.
	causeNumber int
}

// getWriter returns the statement's writer of target, attached to environment.
func (q *mutationQueue) getWriter(environment *Environment, target *plan.WritableTable) (*tableWriter, error) {
	if target.Table.OID == environment.RewrittenTableOID {
		return nil, sqlstate.Errorf(sqlstate.ObjectInUse, `cannot write table "%s" while ALTER TABLE is rewriting it`, target.Table.Name)
	}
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

// appendCall queues call after all earlier work, and returns its index in q.calls.
func (q *mutationQueue) appendCall(call TriggerCall) int {
	q.calls = append(q.calls, queuedCall{precedingWork: q.takeWork(), call: call})
	return len(q.calls) - 1
}

func (q *mutationQueue) takeWork() constraintWork {
	work := q.constraintWork
	q.constraintWork = constraintWork{}
	return work
}

// finish runs the queued work. A referential action can queue more.
func (q *mutationQueue) finish() error {
	if q.hasMultipleWriters() {
		q.orderChecks()
		for i := range q.calls {
			q.calls[i].precedingWork.orderChecks()
		}
	}
	ownCallCount := len(q.calls)
	for index := 0; ; index++ {
		for index == len(q.calls) && len(q.removals) > 0 {
			if err := q.runRemovals(&q.constraintWork); err != nil {
				return err
			}
		}
		if index == len(q.calls) {
			if err := q.checkTablesUnchanged(); err != nil {
				return err
			}
			if err := q.runWork(q.takeWork()); err != nil {
				return err
			}
			return q.runPostponedChecks()
		}
		if err := q.runPrecedingWork(index); err != nil {
			return err
		}
		if queued := q.calls[index]; !queued.isCanceled {
			if index >= ownCallCount {
				if err := q.runPostponedChecks(); err != nil {
					return err
				}
			}
			q.hasCalledTrigger = true
			q.closeTransitions(queued.call)
			if _, err := q.environment.Triggers.CallTrigger(q.environment, queued.call); err != nil {
				return err
			}
		}
	}
}

// hasMultipleWriters reports whether the statement has attached more than one writer, as several writes in WITH do.
func (q *mutationQueue) hasMultipleWriters() bool {
	isAttached := func(writer *tableWriter) bool { return writer.environment != nil }
	first := slices.IndexFunc(q.writers, isAttached)
	return slices.ContainsFunc(q.writers[first+1:], isAttached)
}

// orderChecks turns parentChecks into orderedChecks. It must precede the first action: actions are grouped by foreign key, so the
// positions of the checks that they queue differ from PostgreSQL's. An ordered check can cost a round trip for each removed key.
func (w *constraintWork) orderChecks() {
	w.orderedChecks, w.parentChecks = w.parentChecks, nil
}

// closeTransitions makes a later cascade start the event of call again, with new transition tables and statement triggers.
func (q *mutationQueue) closeTransitions(call TriggerCall) {
	if call.Transitions == nil {
		return
	}
	for _, writer := range q.writers {
		if events := writer.events; events.transitions[call.Event] == call.Transitions {
			delete(events.transitions, call.Event)
			events.started &^= call.Event
			events.statementCallIndexes = slices.DeleteFunc(events.statementCallIndexes, func(index int) bool {
				return q.calls[index].call.Event == call.Event
			})
		}
	}
}

// runRemovals takes the removals and orderedChecks from work, which form one level of a cascade. One of parentChecks that PostgreSQL
// queues before the removal of its parent runs first, because the action would delete or change the child, and so cancel the check.
func (q *mutationQueue) runRemovals(work *constraintWork) error {
	for ; work.examinedCount < len(work.parentChecks); work.examinedCount++ {
		if check := &work.parentChecks[work.examinedCount]; check.precedesParentWrite(q.environment) {
			if err := check.verify(q.environment); err != nil {
				return err
			}
		}
	}
	// PostgreSQL checks a row that a trigger has rewritten within that trigger, so this check must not be postponed.
	for i := 0; q.hasCalledTrigger && i < len(work.orderedChecks); i++ {
		if check := &work.orderedChecks[i]; check.isRewritten(q.environment) && check.precedesParentWrite(q.environment) {
			if err := check.verify(q.environment); err != nil {
				return err
			}
		}
	}
	removals, checks := work.removals, work.orderedChecks
	work.removals, work.orderedChecks = nil, nil
	return q.enforceRemovals(removals, checks)
}

// runParentChecks postpones the check of a row that has been written again, because PostgreSQL checks only a row's last version,
// after further actions.
func (q *mutationQueue) runParentChecks(checks []queuedParentCheck) error {
	for i := range checks {
		check := &checks[i].parentCheck
		if check.isRewritten(q.environment) {
			q.postponedChecks = append(q.postponedChecks, check)
		} else if err := check.verify(q.environment); err != nil {
			return err
		}
	}
	return nil
}

func (q *mutationQueue) runPostponedChecks() error {
	checks := q.postponedChecks
	q.postponedChecks = nil
	for _, check := range checks {
		if err := check.verify(q.environment); err != nil {
			return err
		}
	}
	return nil
}

func (q *mutationQueue) runPrecedingWork(index int) error {
	work := q.calls[index].precedingWork
	q.calls[index].precedingWork = constraintWork{}
	if err := q.checkTablesUnchanged(); err != nil {
		return err
	}
	return q.runWork(work)
}

func (q *mutationQueue) runWork(work constraintWork) error {
	if len(work.removals) > 0 {
		if err := q.runRemovals(&work); err != nil {
			return err
		}
	}
	if len(work.keyChecks) > 0 {
		if err := verifyKeys(q.environment, work.keyChecks); err != nil {
			return err
		}
	}
	if q.hasCalledTrigger && len(work.orderedChecks) > 0 {
		// A trigger may have rewritten the rows, which must not postpone their checks.
		work.parentChecks = slices.Concat(work.orderedChecks, work.parentChecks)
	} else if err := q.runParentChecks(work.orderedChecks); err != nil {
		return err
	}
	for i := range work.parentChecks {
		if err := work.parentChecks[i].verify(q.environment); err != nil {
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
	q.environment.Meter.Shrink(q.chargedSize)
	for _, writer := range q.writers {
		writer.detach()
	}
	*q = mutationQueue{writers: q.writers, changedRows: q.changedRows}
}
