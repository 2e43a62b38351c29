package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	beforeRow       = catalog.TriggerBefore | catalog.TriggerForEachRow
	afterRow        = catalog.TriggerForEachRow
	beforeStatement = catalog.TriggerBefore
	afterStatement  = catalog.TriggerType(0)
)

// triggerEvent is a change that triggers can fire for. A row is nil where the event has none.
type triggerEvent struct {
	timing, event     catalog.TriggerType
	oldRow, newRow    []types.Datum
	assignedPositions []int
}

// isTriggered reports whether the trigger with the given ordinal fires for event.
func (w *tableWriter) isTriggered(ordinal int, event *triggerEvent) (bool, error) {
	trigger := w.target.Triggers[ordinal]
	if trigger.Type&beforeRow != event.timing || !trigger.Type.Has(event.event) {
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
	return result.Bool(), err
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
		call := TriggerCall{
			Trigger: trigger.Trigger, Function: trigger.Function, Table: w.target.Table, Event: event.event,
			OldRow: slices.Clone(event.oldRow), NewRow: slices.Clone(event.newRow),
		}
		if !event.timing.Has(catalog.TriggerBefore) {
			w.queue.events = append(w.queue.events, call)
			if err := w.queue.chargeEntry(call.OldRow, call.NewRow); err != nil {
				return false, err
			}
			continue
		}
		result, err := w.environment.Triggers.CallTrigger(w.environment, call)
		if err != nil || result == nil && event.timing == beforeRow {
			return false, err
		}
		copy(event.newRow, result)
	}
	return true, nil
}

func (w *tableWriter) fireBeforeRow(event catalog.TriggerType, oldRow, newRow []types.Datum, assignedPositions []int) (bool, error) {
	if len(w.target.Triggers) == 0 {
		return true, nil
	}
	return w.fireTriggers(triggerEvent{beforeRow, event, oldRow, newRow, assignedPositions})
}

func (w *tableWriter) queueAfterRow(event catalog.TriggerType, oldRow, newRow []types.Datum, assignedPositions []int) error {
	if len(w.target.Triggers) == 0 {
		return nil
	}
	_, err := w.fireTriggers(triggerEvent{afterRow, event, oldRow, newRow, assignedPositions})
	return err
}

// startEvent fires the BEFORE statement triggers of event, once per statement.
func (w *tableWriter) startEvent(event catalog.TriggerType, assignedPositions []int) error {
	return w.fireStatementTriggers(&w.startedEvents, triggerEvent{timing: beforeStatement, event: event, assignedPositions: assignedPositions})
}

// endEvent queues the AFTER statement triggers of event, once per statement.
func (w *tableWriter) endEvent(event catalog.TriggerType, assignedPositions []int) error {
	return w.fireStatementTriggers(&w.endedEvents, triggerEvent{timing: afterStatement, event: event, assignedPositions: assignedPositions})
}

func (w *tableWriter) fireStatementTriggers(handledEvents *catalog.TriggerType, event triggerEvent) error {
	if len(w.target.Triggers) == 0 || handledEvents.Has(event.event) {
		return nil
	}
	*handledEvents |= event.event
	_, err := w.fireTriggers(event)
	return err
}

// FireTruncateTriggers fires the triggers of a table that run before, or else after, TRUNCATE.
func FireTruncateTriggers(environment *Environment, options plan.Options, definition *catalog.Table, isBefore bool) error {
	if len(definition.Triggers) == 0 {
		return nil
	}
	target, err := plan.BindInsertTarget(options, definition, nil)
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
