package exec

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// stepsPerWrittenKey is the metered work of encoding and buffering one key.
const stepsPerWrittenKey = 32

// tableWriter applies row changes to one table, with its triggers, generated columns and constraints.
type tableWriter struct {
	target      *plan.WritableTable
	queue       *mutationQueue
	environment *Environment  // Nil between executions.
	rows        *table.Writer // Nil for a view, whose INSTEAD OF triggers write the rows.
	// operator applies the policies to new rows. It is nil during referential actions, which no policy restricts.
	operator *mutationOperator
	// domainPositions are the columns whose type contains a domain.
	domainPositions     []int
	laterCheckedIndexes []*catalog.Index
	// invalidIndexes cannot enforce their constraints.
	invalidIndexes []*catalog.Index

	stepsPerRow int

	// These parallel the fields of target, with nil where target has no expression.
	defaults, generated, checks, triggerConditions []*Evaluator
	evaluators                                     []*Evaluator // All of the above, and those of indexes.
	// generationInputs has, by position, the positions that the expression of a generated column reads.
	generationInputs [][]int

	// events points to ownEvents of the statement's first writer of the table. Each common table has its own writer.
	events    *tableEvents
	ownEvents tableEvents
	// isIsolated is set if nothing else in the statement writes before it ends, so that a row needs no second look.
	isIsolated          bool
	hasAfterRowTriggers bool
	// hasBeforeUpdateTriggers is set if a trigger can change the columns that an update does not assign.
	hasBeforeUpdateTriggers bool
	// lastParentKeys has the key that each outbound reference required last.
	lastParentKeys [][]byte
	parentKey      []byte
	values         []types.Datum
}

// storedRow is a row as the transaction read it.
type storedRow struct {
	key    []byte
	values []types.Datum
	// readAt is a savepoint that no write of the row precedes unseen.
	readAt kv.Savepoint
	// following is table.Writer.FollowingRows.
	following table.StoredRows
}

func newTableWriter(queue *mutationQueue, target *plan.WritableTable) (*tableWriter, error) {
	w := &tableWriter{
		target: target, queue: queue, lastParentKeys: make([][]byte, len(target.Outbound)),
		stepsPerRow: stepsPerWrittenKey * (1 + len(target.Table.Indexes)),
	}
	for position, columnDefault := range target.Defaults {
		var expression *plan.Expression
		if columnDefault != nil && columnDefault.Sequence == nil {
			expression = columnDefault.Expression
		}
		w.defaults = append(w.defaults, w.addEvaluator(expression))
		w.generated = append(w.generated, w.addEvaluator(target.Generated[position]))
		w.generationInputs = append(w.generationInputs, listInputPositions(target.Generated[position]))
		if target.Table.Columns[position].Type.ContainsDomain {
			w.domainPositions = append(w.domainPositions, position)
		}
	}
	for _, index := range target.Table.Indexes {
		if index.IsCheckedLater() {
			w.laterCheckedIndexes = append(w.laterCheckedIndexes, index)
		}
		if index.IsInvalid && index.EnforcesConstraint() {
			w.invalidIndexes = append(w.invalidIndexes, index)
		}
	}
	for _, check := range target.Checks {
		w.checks = append(w.checks, w.addEvaluator(check))
	}
	for _, trigger := range target.Triggers {
		w.triggerConditions = append(w.triggerConditions, w.addEvaluator(trigger.Condition))
		w.hasAfterRowTriggers = w.hasAfterRowTriggers || trigger.Type&(beforeRow|insteadOfRow) == afterRow
		const beforeRowUpdate = beforeRow | catalog.TriggerOnUpdate
		w.hasBeforeUpdateTriggers = w.hasBeforeUpdateTriggers || trigger.Type&beforeRowUpdate == beforeRowUpdate
	}
	if target.Table.Primary == nil {
		return w, nil
	}
	var err error
	w.rows, err = table.NewWriter(table.WriterOptions{
		Reporter: table.Reporter{Table: target.Table, SchemaName: target.SchemaName},
		Compile: func(text string) (table.Expression, error) {
			return w.addEvaluator(target.IndexExpressions[text]).Evaluate, nil
		},
		CompileHint:        w.compileHint,
		ListInputPositions: func(text string) []int { return listInputPositions(target.IndexExpressions[text]) },
	})
	return w, err
}

// listInputPositions returns the positions of the columns that expression, which may be nil, reads.
func listInputPositions(expression *plan.Expression) (positions []int) {
	if expression == nil {
		return nil
	}
	columns := expression.Root.CollectColumns()
	for position, input := range expression.Inputs {
		if columns.Contains(input) {
			positions = append(positions, position)
		}
	}
	return positions
}

func (w *tableWriter) addEvaluator(expression *plan.Expression) *Evaluator {
	if expression == nil {
		return nil
	}
	evaluator := NewEvaluator(w.queue.environment, expression)
	w.evaluators = append(w.evaluators, evaluator)
	return evaluator
}

func (w *tableWriter) attach(environment *Environment) {
	if w.environment != nil {
		return
	}
	w.environment = environment
	if w.rows != nil {
		w.rows.SetSession(environment.GetViewer(), environment.Meter)
	}
	for _, evaluator := range w.evaluators {
		evaluator.attach(environment)
	}
}

func (w *tableWriter) detach() {
	w.ownEvents = tableEvents{}
	if w.environment == nil {
		return
	}
	for _, evaluator := range w.evaluators {
		evaluator.Close()
	}
	for i := range w.lastParentKeys {
		w.lastParentKeys[i] = w.lastParentKeys[i][:0]
	}
	if w.rows != nil {
		w.rows.SetSession(table.Viewer{}, nil)
	}
	w.environment, w.operator, w.isIsolated = nil, nil, false
}

func (w *tableWriter) getReporter() *table.Reporter {
	return &table.Reporter{Table: w.target.Table, SchemaName: w.target.SchemaName, Viewer: w.environment.GetViewer()}
}

// fillDefaults sets the column at position to its default in each of rows, which are concatenated. A sequence is
// advanced once for all of them.
func (w *tableWriter) fillDefaults(rows []types.Datum, position int) (err error) {
	width, columnDefault := len(w.target.Defaults), w.target.Defaults[position]
	var block sequenceBlock
	for start := 0; start < len(rows) && err == nil; start += width {
		value := &rows[start+position]
		switch {
		case columnDefault == nil:
			*value = types.Null
		case columnDefault.Sequence == nil:
			*value, err = w.defaults[position].Evaluate(nil)
		default:
			if start == 0 && !columnDefault.IsIdentity {
				if err := w.environment.CheckPrivilege(columnDefault.Sequence, advancePrivileges); err != nil {
					return err
				}
			}
			if block.count == 0 {
				if block, err = allocateSequenceBlock(w.environment, columnDefault.Sequence, (len(rows)-start)/width); err != nil {
					return err
				}
			}
			*value, err = applyCast(w.environment, columnDefault.Cast, types.NewInt(block.takeValue()))
		}
	}
	return err
}

// checkDomains checks the values of row that are at convertedPositions or differ from those of oldRow, which is nil for a new row.
func (w *tableWriter) checkDomains(oldRow, row []types.Datum, convertedPositions []int) error {
	for _, position := range w.domainPositions {
		if oldRow != nil && types.AreIdentical(oldRow[position], row[position]) && !slices.Contains(convertedPositions, position) {
			continue
		}
		if err := CheckDomains(w.environment, w.target.Table.Columns[position].Type, row[position]); err != nil {
			return err
		}
	}
	return nil
}

// checkInvalidIndexes refuses a row that may get a new key in an index which cannot detect a duplicate. oldRow is nil for a new row.
func (w *tableWriter) checkInvalidIndexes(oldRow, row []types.Datum) error {
	definition := w.target.Table
	for _, index := range w.invalidIndexes {
		usesWholeRow := slices.Contains(index.Dependencies, catalog.Dependency{OID: definition.OID})
		ids := slices.Concat(index.GetKeyColumnIDs(), catalog.ListColumnIDs(index.Dependencies, definition.OID))
		positions := slices.DeleteFunc(plan.FindPositions(definition, ids), func(position int) bool { return position < 0 })
		if oldRow == nil || usesWholeRow || !hasIdenticalValues(oldRow, row, positions) {
			return newInvalidIndexError(index)
		}
	}
	return nil
}

func newInvalidIndexError(index *catalog.Index) error {
	return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `index "%s" is invalid, so it cannot enforce its constraint`, index.Name).
		WithHint("Run REINDEX INDEX. If that reports duplicates, delete them first, or drop the index.")
}

// computeGeneratedColumns follows PostgreSQL, where an update keeps the values whose inputs it cannot have changed.
func (w *tableWriter) computeGeneratedColumns(oldRow, row []types.Datum, assignedPositions []int) (err error) {
	isAssigned := func(position int) bool { return slices.Contains(assignedPositions, position) }
	for position, generated := range w.generated {
		if generated == nil {
			continue
		}
		if oldRow != nil && !w.hasBeforeUpdateTriggers && !slices.ContainsFunc(w.generationInputs[position], isAssigned) {
			row[position] = oldRow[position]
		} else if row[position], err = generated.Evaluate(row); err != nil {
			return err
		}
	}
	return nil
}

// completeRow computes the generated columns of row, and checks its domains and its NOT NULL and CHECK constraints.
// oldRow is nil for a new row.
func (w *tableWriter) completeRow(oldRow, row []types.Datum, assignedPositions, convertedPositions []int) error {
	definition := w.target.Table
	if err := w.computeGeneratedColumns(oldRow, row, assignedPositions); err != nil {
		return err
	}
	// Many columns can refer to one large value, which the row's encoding repeats.
	size := types.GetRowMemorySize(row)
	if err := w.environment.Meter.Grow(size); err != nil {
		return err
	}
	w.environment.Meter.Shrink(size)
	if err := cmp.Or(w.checkInvalidIndexes(oldRow, row), w.checkDomains(oldRow, row, convertedPositions)); err != nil {
		return err
	}
	if o := w.operator; o != nil && len(o.policyChecks) > 0 {
		kind := plan.CheckUpdatedRow
		if oldRow == nil {
			kind = plan.CheckInsertedRow
		}
		if err := o.checkPolicies(kind, row); err != nil {
			return err
		}
	}
	for position := range row {
		if row[position].IsNull() && definition.Columns[position].NotNull {
			return w.getReporter().NewNotNullViolation(position, row)
		}
	}
	for i, check := range w.checks {
		result, err := check.Evaluate(row)
		if err != nil {
			return err
		}
		if !result.IsNull() && !result.GetBool() {
			return w.getReporter().NewCheckViolation(definition.Checks[i].Name, row)
		}
	}
	return w.environment.Meter.Step(w.stepsPerRow)
}

// prepareInsert makes row final and valid. It returns false if a trigger skips the row.
func (w *tableWriter) prepareInsert(row []types.Datum) (bool, error) {
	if isKept, err := w.fireBeforeRow(catalog.TriggerOnInsert, nil, row, nil); !isKept {
		return false, err
	}
	err := w.completeRow(nil, row, nil, nil)
	return err == nil, err
}

// insertPreparedRow writes a row that prepareInsert accepted. verifiedIndexes is as for table.Writer.InsertRow.
func (w *tableWriter) insertPreparedRow(row []types.Datum, verifiedIndexes []*catalog.Index) error {
	rowKey, err := w.rows.InsertRow(w.environment.StatementContext, w.environment.Txn, row, verifiedIndexes...)
	if err != nil {
		return err
	}
	if err := cmp.Or(w.queueKeyChecks(nil, row), w.queueBeforeForeignKeys(catalog.TriggerOnInsert, nil, row, nil)); err != nil {
		return err
	}
	w.recordRowChange(rowKey)
	for i := range w.target.Outbound {
		if err := w.checkParent(i, rowKey, row); err != nil {
			return err
		}
	}
	return w.queueAfterRow(catalog.TriggerOnInsert, nil, row, nil)
}

// insertRow is prepareInsert followed by insertPreparedRow.
func (w *tableWriter) insertRow(row []types.Datum) (bool, error) {
	if w.rows == nil {
		return w.fireInsteadOf(catalog.TriggerOnInsert, nil, row)
	}
	if isKept, err := w.prepareInsert(row); !isKept {
		return false, err
	}
	err := w.insertPreparedRow(row, nil)
	return err == nil, err
}

// updateRow replaces old by row, in which the statement assigned the columns at assignedPositions. It leaves the
// final values in row, and returns false if a trigger skips it.
func (w *tableWriter) updateRow(old storedRow, row []types.Datum, assignedPositions, convertedPositions []int) (bool, error) {
	if w.rows == nil {
		return w.fireInsteadOf(catalog.TriggerOnUpdate, old.values, row)
	}
	if isKept, err := w.fireBeforeRow(catalog.TriggerOnUpdate, old.values, row, assignedPositions); !isKept {
		return false, err
	}
	if err := w.completeRow(old.values, row, assignedPositions, convertedPositions); err != nil {
		return false, err
	}
	if err := w.checkUnmodified(old, "updated"); err != nil {
		return false, err
	}
	w.recordRowChange(old.key)
	if w.target.Table.RowSecurity {
		w.environment.Txn.RequirePreciseWriteLocks() // A wait would reveal the row to a role whose policy hides it.
	}
	mayHavePendingCheck := len(w.target.Outbound) > 0 && w.environment.Txn.IsWrittenSince(old.key, 1)
	w.rows.FollowingRows, w.rows.LocksReads = old.following, w.environment.Txn.LocksReads()
	rowKey, err := w.rows.UpdateRow(w.environment.StatementContext, w.environment.Txn, old.key, old.values, row)
	if err != nil {
		return false, err
	}
	if err := cmp.Or(w.queueKeyChecks(old.values, row), w.queueBeforeForeignKeys(catalog.TriggerOnUpdate, old.values, row, assignedPositions),
		w.queueRemovals(old.values, row)); err != nil {
		return false, err
	}
	// A pending check finds its row by key, so it does not follow a row that moves.
	losesPendingCheck := mayHavePendingCheck && !bytes.Equal(rowKey, old.key)
	for i, reference := range w.target.Outbound {
		// PostgreSQL checks every row that the transaction has already written, which only a NOT VALID key can fail.
		if losesPendingCheck || mayHavePendingCheck && reference.ForeignKey.NotValid || !hasIdenticalValues(old.values, row, reference.ChildPositions) {
			if err := w.checkParent(i, rowKey, row); err != nil {
				return false, err
			}
		}
	}
	err = w.queueAfterRow(catalog.TriggerOnUpdate, old.values, row, assignedPositions)
	return err == nil, err
}

// deleteRow returns false if a trigger skips the row.
func (w *tableWriter) deleteRow(old storedRow) (bool, error) {
	if w.rows == nil {
		return w.fireInsteadOf(catalog.TriggerOnDelete, old.values, nil)
	}
	if isKept, err := w.fireBeforeRow(catalog.TriggerOnDelete, old.values, nil, nil); !isKept {
		return false, err
	}
	if err := w.environment.Meter.Step(w.stepsPerRow); err != nil {
		return false, err
	}
	if err := w.checkUnmodified(old, "deleted"); err != nil {
		return false, err
	}
	w.recordRowChange(old.key)
	w.rows.FollowingRows, w.rows.LocksReads = old.following, w.environment.Txn.LocksReads()
	if err := w.rows.DeleteRow(w.environment.StatementContext, w.environment.Txn, old.key, old.values); err != nil {
		return false, err
	}
	if err := cmp.Or(w.queueBeforeForeignKeys(catalog.TriggerOnDelete, old.values, nil, nil), w.queueRemovals(old.values, nil)); err != nil {
		return false, err
	}
	err := w.queueAfterRow(catalog.TriggerOnDelete, old.values, nil, nil)
	return err == nil, err
}

func (w *tableWriter) recordRowChange(key []byte) {
	if record := w.environment.RecordRowChange; record != nil {
		if !w.target.Table.HasPrimaryKey() && w.environment.Txn.IsWrittenSince(key, 1) {
			key = nil
		}
		record(key)
	}
}

// checkUnmodified fails if a trigger or function has written the row since it was read. Its index entries would
// otherwise be derived from outdated values.
func (w *tableWriter) checkUnmodified(old storedRow, action string) error {
	if w.isIsolated || !w.environment.Txn.IsWrittenSince(old.key, old.readAt) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.TriggeredDataChangeViolation,
		"tuple to be %s was already modified by an operation triggered by the current command", action).
		WithHint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.")
}

func hasIdenticalValues(a, b []types.Datum, positions []int) bool {
	for _, position := range positions {
		if !types.AreIdentical(a[position], b[position]) {
			return false
		}
	}
	return true
}

func appendValuesAt(values, row []types.Datum, positions []int) []types.Datum {
	for _, position := range positions {
		values = append(values, row[position])
	}
	return values
}
