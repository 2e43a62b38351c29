package exec

import (
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// mutationOperator holds what the operators of all data-modifying statements share.
type mutationOperator struct {
	execution *execution
	base      *plan.MutationBase
	input     operator
	writer    *tableWriter // Set by start.
	// events are the statement-level events, in the order of their BEFORE triggers.
	events       []triggerEvent
	viewChecks   []evaluator // Parallels base.ViewChecks.
	policyChecks []evaluator // Parallels base.PolicyChecks.
	// oldRow and newRow are reused for each row.
	oldRow, newRow []types.Datum
}

// writeCounts counts the statements that have started to write each table. Tables can share a counter.
type writeCounts [31]uint32

func (c *writeCounts) find(tableOID catalog.OID) *uint32 { return &c[int(tableOID)%len(c)] }

func (e *execution) buildMutation(node plan.Node) operator {
	if insert, isInsert := node.(*plan.Insert); isInsert {
		return e.buildInsert(insert)
	}
	modify, _ := node.(*plan.Modify)
	return e.buildModify(modify)
}

func (e *execution) initializeMutation(o *mutationOperator, base *plan.MutationBase) {
	if e.mutations == nil {
		e.mutations = &mutationQueue{changedRows: &changedRows{memory: memoryCharge{execution: e}}}
		e.addCloser(e.mutations.changedRows.reset)
		e.addFinisher(e.mutations.finish)
		e.addCloser(e.mutations.reset)
	}
	e.mutations.changedRows.addMutation(base.Target)
	e.writtenTableOIDs = append(e.writtenTableOIDs, base.Target.Table.OID)
	width := len(base.Outputs)
	*o = mutationOperator{execution: e, base: base, input: e.build(base.Input), oldRow: e.newScratch(width), newRow: e.newScratch(width)}
	for _, check := range base.PolicyChecks {
		o.policyChecks = append(o.policyChecks, e.compile(check.Condition))
	}
	for _, check := range base.ViewChecks {
		o.viewChecks = append(o.viewChecks, e.compile(check.Condition))
	}
}

// outputNewRow stores an inserted or updated row in the output registers, and applies WITH CHECK OPTION to it.
func (o *mutationOperator) outputNewRow(row []types.Datum) error {
	o.execution.storeRegisters(o.base.Outputs, row)
	for i, check := range o.viewChecks {
		if isVisible, err := testCondition(check); err != nil {
			return err
		} else if !isVisible {
			return o.writer.getReporter().NewViewCheckViolation(o.base.ViewChecks[i].ViewName, row)
		}
	}
	return nil
}

func (o *mutationOperator) start() (err error) {
	e := o.execution
	if o.writer, err = e.mutations.getWriter(e.environment, o.base.Target); err != nil {
		return err
	}
	if primary := o.base.Target.Table.Primary; primary != nil {
		e.environment.Txn.AnnounceInsert(primary.ID)
	}
	*e.environment.writeCounts.find(o.base.Target.Table.OID)++
	o.writer.operator = o
	o.writer.isIsolated = len(e.statement.Writers) == 0 && !e.statement.CallsUserFunctions
	for _, event := range o.events {
		o.writer.isIsolated = o.writer.isIsolated && !o.base.Target.RunsUserCode(event.event)
		if err := o.writer.startEvent(event.event, event.assignedPositions); err != nil {
			return err
		}
	}
	return o.input.open(0)
}

func (o *mutationOperator) end() error {
	o.writer.operator = nil
	for i := len(o.events) - 1; i >= 0; i-- {
		if err := o.writer.endEvent(o.events[i].event, o.events[i].assignedPositions); err != nil {
			return err
		}
	}
	return nil
}

// assignments is a compiled plan.Assignments.
type assignments struct {
	// rows evaluate plan.Assignments.Rows into rowRegisters.
	rows         []evaluator
	rowRegisters []*types.Datum
	positions    []int
	values       []evaluator
	// convertedPositions omits the positions that get a value of their own domain, which PostgreSQL does not check again.
	convertedPositions []int
}

func (e *execution) compileAssignments(source *plan.Assignments, target *catalog.Table) assignments {
	compiled := assignments{positions: source.Positions, values: e.compileAll(source.Values)}
	for i, value := range source.Values {
		if !hasDomainType(value, target.Columns[source.Positions[i]].Type) {
			compiled.convertedPositions = append(compiled.convertedPositions, source.Positions[i])
		}
	}
	for _, row := range source.Rows {
		compiled.rows, compiled.rowRegisters = append(compiled.rows, e.compile(row.Expr)), append(compiled.rowRegisters, &e.registers[row.Column])
	}
	return compiled
}

// hasDomainType reports whether value has the domain columnType without a conversion or an assignment to one of its parts.
func hasDomainType(value *plan.Expr, columnType *types.Type) bool {
	isRebuilt := value.Kind == plan.ExprCast || value.Kind == plan.ExprRow || value.Kind == plan.ExprCall && value.Call.Function.Definition == nil
	return !isRebuilt && value.Type.IsNamedByDomain() && value.Type.GetCatalogOID() == columnType.GetCatalogOID()
}

func (a *assignments) apply(row []types.Datum) (err error) {
	for i, evaluate := range a.rows {
		if *a.rowRegisters[i], err = evaluate(); err != nil {
			return err
		}
	}
	for i, value := range a.values {
		if row[a.positions[i]], err = value(); err != nil {
			return err
		}
	}
	return nil
}

// updateStoredRow applies changes to old, and leaves the result in newRow.
func (o *mutationOperator) updateStoredRow(old storedRow, changes *assignments) (bool, error) {
	copy(o.newRow, old.values)
	if err := changes.apply(o.newRow); err != nil {
		return false, err
	}
	// A subquery of the assignments may have run a common table that changed the row first.
	if e := o.execution; len(e.statement.Writers) > 0 && old.key != nil && e.environment.Txn.IsWrittenSince(old.key, old.readAt) &&
		e.mutations.changedRows.containsKey(old.key) {
		return false, nil
	}
	isUpdated, err := o.writer.updateRow(old, o.newRow, changes.positions, changes.convertedPositions)
	return o.recordChange(old, isUpdated, err)
}

// recordChange takes the results of updateRow or deleteRow, and returns them.
func (o *mutationOperator) recordChange(old storedRow, isChanged bool, err error) (bool, error) {
	if isChanged && err == nil && old.key != nil {
		err = o.execution.mutations.changedRows.addKey(old.key)
	}
	return isChanged && err == nil, err
}

// modifyOperator executes UPDATE, DELETE and MERGE.
type modifyOperator struct {
	mutationOperator
	node    *plan.Modify
	actions []compiledAction
	// followingRows is nil unless the input is read ahead.
	followingRows table.StoredRows
}

type compiledAction struct {
	*plan.Action
	condition evaluator
	changes   assignments
}

func (e *execution) buildModify(node *plan.Modify) operator {
	o := &modifyOperator{node: node}
	e.initializeMutation(&o.mutationOperator, &node.MutationBase)
	e.mutations.changedRows.canRepeat = e.mutations.changedRows.canRepeat || node.IsJoined
	if lookahead, isReadAhead := node.Input.(*plan.Lookahead); isReadAhead {
		o.followingRows = e.getLookahead(lookahead).iterateFollowingRows(node.KeyColumn, node.ValueColumn)
	}
	for i := range node.Actions {
		action := &node.Actions[i]
		o.actions = append(o.actions, compiledAction{action, e.compile(action.Condition), e.compileAssignments(&action.Assignments, node.Target.Table)})
	}
	for _, event := range []catalog.TriggerType{catalog.TriggerOnInsert, catalog.TriggerOnUpdate, catalog.TriggerOnDelete} {
		statementEvent := triggerEvent{}
		for _, action := range node.Actions {
			if action.Event == event {
				statementEvent.event, statementEvent.assignedPositions = event, append(statementEvent.assignedPositions, action.Positions...)
			}
		}
		if statementEvent.event != 0 {
			o.events = append(o.events, statementEvent)
		}
	}
	return o
}

func (o *modifyOperator) open(int) error { return o.start() }

func (o *modifyOperator) next() (bool, error) {
	for {
		hasRow, err := o.input.next()
		if err != nil {
			return false, err
		}
		if !hasRow {
			return false, o.end()
		}
		if isAffected, err := o.modifyRow(); isAffected || err != nil {
			return err == nil, err
		}
	}
}

// modifyRow takes the first applicable action, and reports whether that has affected a row.
func (o *modifyOperator) modifyRow() (bool, error) {
	for i := range o.actions {
		action := &o.actions[i]
		isChosen, err := testCondition(action.condition)
		if err != nil || isChosen && action.Event == 0 {
			return false, err
		}
		if isChosen {
			return o.takeAction(action)
		}
	}
	return false, nil
}

func (o *modifyOperator) takeAction(action *compiledAction) (isAffected bool, err error) {
	if action.Event == catalog.TriggerOnInsert {
		isAffected, err = o.insertRow(action)
	} else {
		isAffected, err = o.changeStoredRow(action)
	}
	if !isAffected {
		return false, err
	}
	if o.node.ActionColumn != 0 {
		o.execution.registers[o.node.ActionColumn] = types.NewText(action.Event.GetEventKeyword())
	}
	if action.Event == catalog.TriggerOnDelete {
		o.execution.storeRegisters(o.base.Outputs, o.oldRow)
		return true, nil
	}
	return true, o.outputNewRow(o.newRow)
}

func (o *modifyOperator) insertRow(action *compiledAction) (bool, error) {
	for _, position := range action.DefaultPositions {
		if err := o.writer.fillDefaults(o.newRow, position); err != nil {
			return false, err
		}
	}
	if err := action.changes.apply(o.newRow); err != nil {
		return false, err
	}
	return o.writer.insertRow(o.newRow)
}

func (o *modifyOperator) changeStoredRow(action *compiledAction) (bool, error) {
	e := o.execution
	if o.node.KeyColumn == 0 {
		e.loadRegisters(o.oldRow, o.node.ViewColumns)
		return o.changeRow(action, storedRow{values: o.oldRow})
	}
	old := storedRow{key: e.registers[o.node.KeyColumn].GetBytes(), values: o.oldRow, readAt: e.savepoint, following: o.followingRows}
	// As in PostgreSQL, only the first change of a row in one statement takes effect.
	if changed := e.mutations.changedRows; (changed.canRepeat || changed.runsUserCode) && e.environment.Txn.IsWrittenSince(old.key, e.savepoint) {
		switch {
		case !changed.containsKey(old.key) && action.Event == catalog.TriggerOnDelete:
			return false, o.writer.checkUnmodified(old, "deleted")
		case !changed.containsKey(old.key):
			return false, o.writer.checkUnmodified(old, "updated")
		case o.node.IsMerge():
			return false, sqlstate.Errorf(sqlstate.CardinalityViolation, "MERGE command cannot affect row a second time").
				WithHint("Ensure that not more than one source row matches any one target row.")
		}
		return false, nil
	}
	if err := o.base.Target.Decoder.Decode(e.registers[o.node.ValueColumn].GetBytes(), o.oldRow); err != nil {
		return false, err
	}
	return o.changeRow(action, old)
}

func (o *modifyOperator) changeRow(action *compiledAction, old storedRow) (bool, error) {
	if action.Event == catalog.TriggerOnDelete {
		if err := o.checkPolicies(plan.CheckMergeDelete, old.values); err != nil {
			return false, err
		}
		isDeleted, err := o.writer.deleteRow(old)
		return o.recordChange(old, isDeleted, err)
	}
	if err := o.checkPolicies(plan.CheckMergeUpdate, old.values); err != nil {
		return false, err
	}
	return o.updateStoredRow(old, &action.changes)
}
