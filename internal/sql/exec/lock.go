package exec

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// lockRows locks rows that were read without a lock. If one has changed since, the locking read fails with a
// conflict, and the statement restarts with the lock held; so the rows that pass need no second check.
type lockRows struct {
	// keyPredicate is kv.ReadOptions.KeyPredicate.
	keyPredicate []byte

	execution *execution
	node      *plan.LockRows
	input     rowBatcher
	reads     []kv.Read
	results   []kv.Result // For the rows of the batch that are not yet replayed and have a key.
	// remainingGoal is the number of rows that the consumer still expects, or at most 0 if it reads all.
	remainingGoal int
	// wasWritten tells for each row of the batch whether it was written before it was read. The writes until filledAt belong
	// to later rows of the input, which PostgreSQL computes after it has locked this one.
	wasWritten []bool
	filledAt   kv.Savepoint
}

func (e *execution) buildLockRows(node *plan.LockRows) operator {
	if node.Lock.Strength == plan.LockNone {
		if node.RefusesWrittenRows {
			e.observingCallCount++
		}
		return &writtenRowFilter{e.build(node.Input), e, node}
	}
	o := &lockRows{execution: e, node: node, input: e.newRowBatcher(node.Input, node.Input, node.Columns)}
	if node.ProtectedFieldIDs != nil {
		o.keyPredicate = fields.MakePredicate(fields.AppendProgram(nil, nil, fields.Projection{FieldIDs: node.ProtectedFieldIDs}), true)
	}
	e.addCloser(func() { o.reads, o.results, e.candidatesSeenAt = resetSlice(o.reads), nil, 0 })
	return o
}

func (o *lockRows) open(rowGoal int) error {
	o.remainingGoal = rowGoal
	return o.input.open(rowGoal)
}

func (o *lockRows) lockBatch() (hasRows bool, err error) {
	if o.remainingGoal > 0 {
		o.input.nextRowCount = min(o.remainingGoal, maxBatchRowCount)
	}
	o.reads, o.wasWritten = resetSlice(o.reads), o.wasWritten[:0]
	hasRows, err = o.input.fill(func() error {
		if key := o.execution.registers[o.node.KeyColumn]; !key.IsNull() {
			o.reads = append(o.reads, kv.Read{Start: key.GetBytes()})
		}
		if o.node.SkipsWrittenRows {
			o.wasWritten = append(o.wasWritten, o.execution.isRowWritten(o.node.KeyColumn, o.execution.savepoint))
		}
		return nil
	})
	if o.node.SkipsWrittenRows {
		o.filledAt = o.execution.environment.Txn.Savepoint()
	}
	if hasRows && len(o.reads) > 0 {
		var results []kv.Result
		environment := o.execution.environment
		results, err = environment.Txn.Read(environment.StatementContext, o.reads,
			kv.ReadOptions{Before: o.execution.savepoint, Lock: getLockMode(o.node.Lock), IsLockOnly: true, KeyPredicate: o.keyPredicate, SeenAt: &o.execution.candidatesSeenAt})
		o.results = append(o.results[:0], results...)
	}
	return hasRows && err == nil, err
}

func (o *lockRows) next() (bool, error) {
	for {
		if !o.input.replay() {
			if hasRows, err := o.lockBatch(); !hasRows {
				return false, err
			}
			continue
		}
		isLocked := true
		if !o.execution.registers[o.node.KeyColumn].IsNull() {
			isLocked, o.results = len(o.results[0].Pairs) > 0, o.results[1:]
		}
		isWritten := o.node.SkipsWrittenRows && (o.wasWritten[o.input.position-1] || o.execution.isRowWritten(o.node.KeyColumn, o.filledAt))
		if isLocked && !isWritten {
			o.remainingGoal--
			return true, nil
		}
	}
}

// isRowWritten reports whether the transaction has written the row with the key in keyColumn since savepoint.
func (e *execution) isRowWritten(keyColumn plan.ColumnID, savepoint kv.Savepoint) bool {
	key := e.registers[keyColumn]
	return !key.IsNull() && e.environment.Txn.IsWrittenSince(key.GetBytes(), savepoint)
}

// writtenRowFilter implements plan.LockRows.SkipsWrittenRows and RefusesWrittenRows for an input that has locked its rows.
type writtenRowFilter struct {
	operator
	execution *execution
	node      *plan.LockRows
}

func (o *writtenRowFilter) next() (bool, error) {
	for {
		if hasRow, err := o.operator.next(); !hasRow || !o.execution.isRowWritten(o.node.KeyColumn, o.execution.savepoint) {
			return hasRow, err
		} else if o.node.RefusesWrittenRows {
			return false, sqlstate.Unsupportedf("a join with a locking query whose later rows the statement changes").
				WithHint("Lock the rows in an earlier statement of the transaction, and remove the locking clause from this one.")
		}
	}
}
