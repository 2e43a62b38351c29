package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	beforeRow       = catalog.TriggerBefore | catalog.TriggerForEachRow
	afterRow        = catalog.TriggerForEachRow
	insteadOfRow    = catalog.TriggerInsteadOf | catalog.TriggerForEachRow
	beforeStatement = catalog.TriggerBefore
	afterStatement  = catalog.TriggerType(0)
)

// triggerEvent is a change that triggers can fire for. A row is nil where the event has none.
type triggerEvent struct {
	timing, event     catalog.TriggerType
	oldRow, newRow    []types.Datum
	assignedPositions []int
	// precedesForeignKeys selects the AFTER row triggers that fire before the row's foreign keys are enforced.
	precedesForeignKeys bool
}

// foreignKeyTriggerPrefix starts the names of the triggers by which PostgreSQL enforces foreign keys. Triggers fire in
// name order.
const foreignKeyTriggerPrefix = "RI_ConstraintTrigger"

// tableEvents is what one statement has done to one table.
type tableEvents struct {
	// started are the events whose BEFORE statement triggers have fired.
	started catalog.TriggerType
	// statementCallIndexes has the index in mutationQueue.calls of each queued AFTER statement trigger.
	statementCallIndexes []int
	// transitions collects the rows of each event that has a trigger with transition tables.
	transitions map[catalog.TriggerType]*TransitionTables
}

// isTriggered reports whether the trigger with the given ordinal fires for event.
func (w *tableWriter) isTriggered(ordinal int, event *triggerEvent) (bool, error) {
	trigger := w.target.Triggers[ordinal]
	if trigger.Type&(beforeRow|insteadOfRow) != event.timing || !trigger.Type.Has(event.event) {
		return false, nil
	}
	if event.timing == afterRow && (trigger.Name < foreignKeyTriggerPrefix) != event.precedesForeignKeys {
		return false, nil
	}
	isAssigned := func(position int) bool { return slices.Contains(event.assignedPositions, position) }
	if event.event == catalog.TriggerOnUpdate && len(trigger.UpdatePositions) > 0 && !slices.ContainsFunc(trigger.UpdatePositions, isAssigned) {
		return false, nil
	}
	if trigger.Condition == nil {
		return true, nil
	}
	width := len(w.target.Table.Columns)
	rows := make([]types.Datum, 2*width)
	copy(rows, event.oldRow)
	copy(rows[width:], event.newRow)
	result, err := w.triggerConditions[ordinal].Evaluate(rows)
	return result.GetBool(), err
}

// fireTriggers calls the BEFORE triggers of event, or queues its AFTER triggers. It returns false if a BEFORE row
// trigger returns NULL, and otherwise leaves the row that the last one returned in event.newRow.
func (w *tableWriter) fireTriggers(event triggerEvent) (bool, error) {
	for ordinal, trigger := range w.target.Triggers {
		isTriggered, err := w.isTriggered(ordinal, &event)
		if err != nil {
			return false, err
		}
		if !isTriggered {
			continue
		}
		if slices.Contains(catalog.BuiltinTriggers, trigger.Function) {
			if isKept, err := w.callBuiltinTrigger(trigger, &event); !isKept || err != nil {
				return false, err
			}
			continue
		}
		call := TriggerCall{
			Trigger: trigger.Trigger, Function: trigger.Function, Table: w.target.Table, Event: event.event,
			OldRow: slices.Clone(event.oldRow), NewRow: slices.Clone(event.newRow),
		}
		if event.timing == afterRow || event.timing == afterStatement {
			if err := w.queueCall(call); err != nil {
				return false, err
			}
			continue
		}
		result, err := w.environment.Triggers.CallTrigger(w.environment, call)
		if err != nil || result == nil && event.timing != beforeStatement {
			return false, err
		}
		copy(event.newRow, result)
		if event.event == catalog.TriggerOnUpdate {
			w.clearGeneratedColumns(event.newRow)
		}
	}
	return true, nil
}

// callBuiltinTrigger returns false if the function of trigger suppresses the change.
func (w *tableWriter) callBuiltinTrigger(trigger *plan.Trigger, event *triggerEvent) (bool, error) {
	switch trigger.Function {
	case catalog.TextSearchTrigger:
		return true, w.updateSearchVector(trigger.Arguments, event)
	case catalog.TimestampTrigger:
		return true, w.updateTimestamp(trigger.Arguments, event)
	}
	if event.timing != beforeRow || event.event != catalog.TriggerOnUpdate {
		return false, sqlstate.Errorf(sqlstate.TriggerProtocolViolated, "%s: must be called before update for each row", trigger.Function.Name)
	}
	for position, column := range w.target.Table.Columns {
		// Generated columns are computed after the BEFORE triggers.
		if column.Generated == "" && !types.AreIdentical(event.oldRow[position], event.newRow[position]) {
			return true, nil
		}
	}
	return false, nil
}

// queueCall postpones an AFTER trigger to the end of the statement or, if it is deferred, of the transaction.
func (w *tableWriter) queueCall(call TriggerCall) error {
	if deferred := &w.environment.Deferred; deferred.isCallDeferred(call) {
		deferred.events = append(deferred.events, deferredEvent{call: new(call)})
		return w.environment.Meter.Grow(queueEntrySize + types.GetRowMemorySize(call.OldRow) + types.GetRowMemorySize(call.NewRow))
	}
	if hasTransitionTables(call.Trigger) {
		call.Transitions = w.events.getTransitions(call.Event)
	}
	index := w.queue.appendCall(call)
	if !call.Trigger.Type.Has(catalog.TriggerForEachRow) {
		w.events.statementCallIndexes = append(w.events.statementCallIndexes, index)
	}
	return w.queue.chargeEntry(call.OldRow, call.NewRow)
}

func hasTransitionTables(trigger *catalog.Trigger) bool {
	return trigger.OldTableName != "" || trigger.NewTableName != ""
}

func (e *tableEvents) getTransitions(event catalog.TriggerType) *TransitionTables {
	if e.transitions == nil {
		e.transitions = map[catalog.TriggerType]*TransitionTables{}
	}
	if e.transitions[event] == nil {
		e.transitions[event] = new(TransitionTables)
	}
	return e.transitions[event]
}

// recordTransition keeps the rows of event if a trigger reads them as a table.
func (w *tableWriter) recordTransition(event catalog.TriggerType, oldRow, newRow []types.Datum) error {
	if !slices.ContainsFunc(w.target.Triggers, func(trigger *plan.Trigger) bool {
		return trigger.Type.Has(event) && hasTransitionTables(trigger.Trigger)
	}) {
		return nil
	}
	tables, rowType := w.events.getTransitions(event), w.target.Table.RowType
	if oldRow != nil {
		tables.OldRows = append(tables.OldRows, types.NewRecord(rowType, slices.Clone(oldRow)))
	}
	if newRow != nil {
		tables.NewRows = append(tables.NewRows, types.NewRecord(rowType, slices.Clone(newRow)))
	}
	return w.queue.chargeEntry(oldRow, newRow)
}

// fireInsteadOf changes a row of a view. It returns false if a trigger returns NULL.
func (w *tableWriter) fireInsteadOf(event catalog.TriggerType, oldRow, newRow []types.Datum) (bool, error) {
	return w.fireTriggers(triggerEvent{timing: insteadOfRow, event: event, oldRow: oldRow, newRow: newRow})
}

func (w *tableWriter) fireBeforeRow(event catalog.TriggerType, oldRow, newRow []types.Datum, assignedPositions []int) (bool, error) {
	if len(w.target.Triggers) == 0 {
		return true, nil
	}
	w.clearGeneratedColumns(newRow)
	return w.fireTriggers(triggerEvent{beforeRow, event, oldRow, newRow, assignedPositions, false})
}

// clearGeneratedColumns lets a BEFORE trigger see NULL in the columns that are computed afterwards, as in PostgreSQL.
func (w *tableWriter) clearGeneratedColumns(row []types.Datum) {
	for position := range row {
		if w.generated[position] != nil {
			row[position] = types.Null
		}
	}
}

// queueBeforeForeignKeys queues the AFTER row triggers that precede the row's foreign keys, and queueAfterRow the others.
func (w *tableWriter) queueBeforeForeignKeys(event catalog.TriggerType, oldRow, newRow []types.Datum, assignedPositions []int) error {
	if !w.hasAfterRowTriggers {
		return nil
	}
	_, err := w.fireTriggers(triggerEvent{afterRow, event, oldRow, newRow, assignedPositions, true})
	return err
}

func (w *tableWriter) queueAfterRow(event catalog.TriggerType, oldRow, newRow []types.Datum, assignedPositions []int) error {
	if len(w.target.Triggers) == 0 {
		return nil
	}
	if err := w.recordTransition(event, oldRow, newRow); err != nil {
		return err
	}
	_, err := w.fireTriggers(triggerEvent{afterRow, event, oldRow, newRow, assignedPositions, false})
	return err
}

// startEvent fires the BEFORE statement triggers of event, once per statement.
func (w *tableWriter) startEvent(event catalog.TriggerType, assignedPositions []int) error {
	if len(w.target.Triggers) == 0 || w.events.started.Has(event) {
		return nil
	}
	w.events.started |= event
	_, err := w.fireTriggers(triggerEvent{timing: beforeStatement, event: event, assignedPositions: assignedPositions})
	return err
}

// endEvent queues the AFTER statement triggers of event. As in PostgreSQL, it cancels those that an earlier part of the
// statement has queued and that have not fired.
func (w *tableWriter) endEvent(event catalog.TriggerType, assignedPositions []int) error {
	w.events.statementCallIndexes = slices.DeleteFunc(w.events.statementCallIndexes, func(index int) bool {
		queued := &w.queue.calls[index]
		queued.isCanceled = queued.call.Event == event
		return queued.isCanceled
	})
	_, err := w.fireTriggers(triggerEvent{timing: afterStatement, event: event, assignedPositions: assignedPositions})
	return err
}

// FireTruncateTriggers fires the triggers of a table that run before, or else after, TRUNCATE.
func FireTruncateTriggers(environment *Environment, options plan.Options, definition *catalog.Table, isBefore bool) error {
	if len(definition.Triggers) == 0 {
		return nil
	}
	target, err := binder.BindInsertTarget(options, definition, nil)
	if err != nil {
		return err
	}
	var queue mutationQueue
	defer queue.reset()
	writer, err := queue.getWriter(environment, target)
	if err != nil {
		return err
	}
	if isBefore {
		return writer.startEvent(catalog.TriggerOnTruncate, nil)
	}
	if err := writer.endEvent(catalog.TriggerOnTruncate, nil); err != nil {
		return err
	}
	return queue.finish()
}
