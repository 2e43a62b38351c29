package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// conflictResolver executes ON CONFLICT. One locking read fetches the arbiter keys of a whole batch; it locks absent
// keys too, so concurrent upserts of a new key queue instead of failing validation.
type conflictResolver struct {
	*mutationOperator
	action    *plan.ConflictAction
	condition evaluator
	changes   assignments
	// arbiterConditions parallels action.Arbiters, and arbiters has those that apply to the execution.
	arbiterConditions []evaluator
	arbiters          []*catalog.Index

	// reads and results hold the arbiter keys of the batch. Those of a row end at its element of readEnds.
	reads    []kv.Read
	results  []kv.Result
	readEnds []int
	readAt   kv.Savepoint
	// exclusionQueries parallels action.Exclusions once the first row has needed it.
	exclusionQueries []*ConflictQuery
}

func newConflictResolver(operator *mutationOperator, action *plan.ConflictAction) *conflictResolver {
	e := operator.execution
	r := &conflictResolver{mutationOperator: operator, action: action}
	if action.Update != nil {
		r.condition, r.changes = e.compile(action.Condition), e.compileAssignments(action.Update, operator.base.Target.Table)
		r.events = append(r.events, triggerEvent{event: catalog.TriggerOnUpdate, assignedPositions: action.Update.Positions})
	}
	for _, index := range action.Arbiters {
		r.arbiterConditions = append(r.arbiterConditions, e.compile(action.ArbiterConditions[index]))
	}
	e.addCloser(func() {
		clear(r.reads)
		r.results = nil
	})
	return r
}

// selectArbiters precedes the first batch of an execution.
func (r *conflictResolver) selectArbiters() error {
	r.arbiters = r.arbiters[:0]
	for i, index := range r.action.Arbiters {
		if isInferred, err := testCondition(r.arbiterConditions[i]); err != nil {
			return err
		} else if isInferred {
			r.arbiters = append(r.arbiters, index)
		}
	}
	if len(r.arbiters) == 0 && len(r.action.Arbiters) > 0 && !r.action.RequiresConflict {
		return plan.NewMissingArbiterError()
	}
	return nil
}

// prepareBatch finalizes the rows, removes those that a trigger skips, and reads their conflicts.
func (r *conflictResolver) prepareBatch(batch *insertBatch) error {
	clear(r.reads)
	r.reads, r.results, r.readEnds = r.reads[:0], r.results[:0], r.readEnds[:0]
	for ordinal := range batch.rowCount {
		row := batch.getRow(ordinal)
		isKept, err := r.writer.prepareInsert(row)
		if isKept {
			copy(batch.getRow(len(r.readEnds)), row)
			err = r.addReads(row)
		}
		if err != nil {
			return err
		}
	}
	batch.rowCount = len(r.readEnds)
	environment := r.execution.environment
	r.readAt = environment.Txn.Savepoint()
	for reads := range slices.Chunk(r.reads, maxReadsPerRequest) {
		results, err := environment.Txn.Read(environment.StatementContext, reads, kv.ReadOptions{Lock: kv.LockWait})
		if err != nil {
			return err
		}
		r.results = append(r.results, results...)
	}
	return nil
}

func (r *conflictResolver) addReads(row []types.Datum) error {
	const typicalKeySize = 32
	for _, index := range r.arbiters {
		key, err := r.writer.rows.GetEncoder(index).AppendUniqueKey(make([]byte, 0, typicalKeySize), row)
		if err != nil {
			return err
		}
		if len(key) > 0 {
			r.reads = append(r.reads, kv.Read{Start: key, IndexJoin: index != r.base.Target.Table.Primary})
		}
	}
	r.readEnds = append(r.readEnds, len(r.reads))
	return nil
}

// findConflict returns the first row that shares an arbiter key with the batch's row at ordinal.
func (r *conflictResolver) findConflict(ordinal int) (pair kv.Pair, isFound bool, err error) {
	environment, start := r.execution.environment, 0
	if ordinal > 0 {
		start = r.readEnds[ordinal-1]
	}
	for i := start; i < r.readEnds[ordinal] && !isFound && err == nil; i++ {
		if ordinal > 0 && environment.Txn.IsWrittenSince(r.reads[i].Start, r.readAt) {
			pair, isFound, err = readKey(environment, r.reads[i], kv.LockNone)
		} else if isFound = len(r.results[i].Pairs) > 0; isFound {
			pair = r.results[i].Pairs[0]
		}
	}
	return pair, isFound, err
}

// isExcluded reports whether a stored row conflicts with row under an exclusion constraint that is an arbiter.
func (r *conflictResolver) isExcluded(row []types.Datum) (bool, error) {
	environment := r.execution.environment
	for position, index := range r.action.Exclusions {
		if position == len(r.exclusionQueries) {
			query, err := CompileConflictQuery(environment, r.base.Target.Table, index, ConflictOfProposedRow)
			if err != nil {
				return false, err
			}
			r.exclusionQueries = append(r.exclusionQueries, query)
		}
		key, err := getChangedKey(r.writer.rows.GetEncoder(index), nil, row)
		if key != nil {
			key, _, err = r.exclusionQueries[position].Find(environment, key)
		}
		if key != nil || err != nil {
			return key != nil, err
		}
	}
	return false, nil
}

// upsertRow inserts row or takes the conflict action. An updated row is left in newRow.
func (r *conflictResolver) upsertRow(ordinal int, row []types.Datum) (isAffected, isUpdated bool, err error) {
	pair, isFound, err := r.findConflict(ordinal)
	if err != nil || isFound && r.action.Update == nil {
		return false, false, err
	}
	if !isFound {
		if isExcluded, err := r.isExcluded(row); err != nil || isExcluded {
			return false, false, err
		}
		if r.action.RequiresConflict {
			return false, false, plan.NewDeferrableArbiterError()
		}
		err = r.writer.insertPreparedRow(row, r.arbiters)
		return err == nil, false, err
	}
	old := storedRow{key: getRowKey(pair), values: r.oldRow, readAt: r.execution.savepoint}
	if r.execution.environment.Txn.IsWrittenSince(old.key, old.readAt) {
		return false, false, sqlstate.Errorf(sqlstate.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
			WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
	}
	if err := r.base.Target.Decoder.Decode(pair.Value, r.oldRow); err != nil {
		return false, false, err
	}
	// The WHERE clause must not see a row that the policies hide.
	if err := r.checkPolicies(plan.CheckConflictingRow, r.oldRow); err != nil {
		return false, false, err
	}
	r.execution.storeRegisters(r.base.Outputs, r.oldRow)
	r.execution.storeRegisters(r.action.Excluded, row)
	if isUpdated, err = testCondition(r.condition); isUpdated {
		isUpdated, err = r.updateStoredRow(old, &r.changes)
	}
	return isUpdated, isUpdated, err
}
