package transaction

import (
	"cmp"
	"time"

	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// savepoint is an entry of an immutable stack.
type savepoint struct {
	name  string
	start Checkpoint
	// boundSerial follows the portals that the client had bound before it. After a re-execution start.portalSerial is later.
	boundSerial portal.Serial
	// depth counts the savepoints up to this one. The one below it is start.savepoints.
	depth int
	// stackSize is the memory of the savepoints up to this one, with the versions of the session's state that they keep.
	stackSize int
}

const savepointSize = 512

func (s *savepoint) getStackSize() int {
	if s == nil {
		return 0
	}
	return s.stackSize
}

func (s *savepoint) getDepth() int {
	if s == nil {
		return 0
	}
	return s.depth
}

// setSavepoints replaces the stack with one of its earlier states, which has been charged for before.
func (r *Runner) setSavepoints(top *savepoint) {
	if removedSize := r.transaction.savepoints.getStackSize() - top.getStackSize(); removedSize > 0 {
		r.meter.Shrink(removedSize)
	} else if removedSize < 0 {
		_ = r.meter.Grow(-removedSize) // At the limit, the statement's next reservation fails.
	}
	r.transaction.savepoints = top
}

// IsBlock reports whether a transaction block is open.
func (r *Runner) IsBlock() bool { return r.transaction.state.isInBlock() }

// IsSnapshotOnly reports whether the block has been read-only since its first query, and stays so once it has read a row.
func (r *Runner) IsSnapshotOnly() bool { return r.transaction.isSnapshotOnly }

// IsInAnyBlock is IsBlock that also accepts an implicit block.
func (r *Runner) IsInAnyBlock() bool {
	return r.transaction.state.isInBlock() || r.scope != ScopeStatement
}

// NewBlockRequiredError returns the error of the named command outside a transaction block.
func NewBlockRequiredError(command string) error {
	return sqlstate.Errorf(sqlstate.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
}

func (r *Runner) checkSavepointsAllowed(command string) error {
	if r.transaction.state.isInBlock() || r.scope == ScopeBatch {
		return nil
	}
	return NewBlockRequiredError(command)
}

// isAlwaysReadOnly reports whether no rollback to a savepoint can end the read-only mode.
func (t *transaction) isAlwaysReadOnly() bool {
	isReadOnly := t.isReadOnly
	for entry := t.savepoints; entry != nil && isReadOnly; entry = entry.start.savepoints {
		isReadOnly = entry.start.isReadOnly
	}
	return isReadOnly
}

// BeginBlock makes the transaction a block. setModes applies the options of BEGIN.
func (r *Runner) BeginBlock(setModes func() error) error {
	t := &r.transaction
	isFirst := !t.state.isInBlock() && !t.hasQueried && t.savepoints == nil
	if !t.state.isInBlock() && r.scope != ScopeCommittedScript && r.scope != ScopeBatch {
		if r.needsLocks(true) {
			return errNeedsLocks
		} else if err := r.storage.convertToInteractive(); err != nil {
			return err
		}
	}
	if isFirst {
		r.closeRetryScope()
		r.endPlanningTransaction()
	}
	if !t.state.isInBlock() {
		t.state.apply(eventBeginBlock)
		t.blockStartCost = r.meter.GetTotalCost()
	}
	err := setModes()
	if isFirst {
		r.record.isReplayable, r.record.blockStart = true, r.MakeCheckpoint()
	}
	return err
}

// EndBlock commits, or rolls back if isCommit is false or the block has failed. It reports whether it has committed.
func (r *Runner) EndBlock(isCommit, isChained bool) (isCommitted bool, err error) {
	wasReadOnly := r.transaction.isReadOnly
	if isCommit && r.transaction.commitError != nil {
		return false, r.transaction.commitError
	}
	if isCommitted = isCommit && r.transaction.state != stateFailedBlock; isCommitted {
		err = r.Commit()
	} else {
		// As in PostgreSQL, the savepoints are rolled back before the access mode is chained.
		for entry := r.transaction.savepoints; entry != nil; entry = entry.start.savepoints {
			wasReadOnly = entry.start.isReadOnly
		}
		r.rollBack(eventEnd)
	}
	if err != nil || !isChained {
		return isCommitted, err
	}
	r.startTransaction(time.Now())
	r.transaction.isInitiallyReadOnly = wasReadOnly
	return isCommitted, r.BeginBlock(func() error { r.transaction.isReadOnly = wasReadOnly; return nil })
}

// DefineSavepoint executes SAVEPOINT.
func (r *Runner) DefineSavepoint(name string) error {
	if err := r.checkSavepointsAllowed("SAVEPOINT"); err != nil {
		return err
	}
	below, previous := r.transaction.savepoints, &r.Session.committed
	if below != nil {
		previous = &below.start.state
	}
	size := savepointSize + r.Session.getUnsharedStateSize(previous)
	if err := r.meter.Grow(size); err != nil {
		r.transaction.commitError = err
		return err
	}
	r.OpenRetryScope()
	r.transaction.savepoints = &savepoint{name, r.MakeCheckpoint(), r.stepSerial, below.getDepth() + 1, below.getStackSize() + size}
	return nil
}

// findSavepoint returns the latest savepoint with the given name.
func (r *Runner) findSavepoint(command, name string) (*savepoint, error) {
	if err := r.checkSavepointsAllowed(command); err != nil {
		return nil, err
	}
	for candidate := r.transaction.savepoints; candidate != nil; candidate = candidate.start.savepoints {
		if candidate.name == name {
			return candidate, nil
		}
	}
	return nil, sqlstate.Errorf(sqlstate.InvalidSavepointSpecification, `savepoint "%s" does not exist`, name)
}

// ReleaseSavepoint executes RELEASE SAVEPOINT.
func (r *Runner) ReleaseSavepoint(name string) error {
	released, err := r.findSavepoint("RELEASE SAVEPOINT", name)
	if err == nil {
		r.setSavepoints(released.start.savepoints)
		r.CommitSubtransaction(&released.start)
	}
	return err
}

// RollBackToSavepoint executes ROLLBACK TO SAVEPOINT.
func (r *Runner) RollBackToSavepoint(name string) error {
	target, err := r.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	// Storage cannot bring back the writes between an older savepoint and the retry scope's start.
	for older := r.retryScope.start.savepoints; older.getDepth() >= target.depth; older = older.start.savepoints {
		if older == target {
			r.retryScope.state.apply(eventForbidRetry)
		}
	}
	r.setSavepoints(target)
	r.transaction.state.apply(eventRollBackToSavepoint)
	// The checkpoints of a lost block refer to a storage transaction that has ended, and only a full rollback follows.
	if r.transaction.writeState != writesLost {
		r.abortSubtransaction(&target.start)
	}
	r.portals.DiscardBoundPortals(target.boundSerial, r.stepSerial)
	if !r.isReplayPending() {
		r.transaction.commitError = cmp.Or(r.transaction.commitError, r.CheckUsable())
	}
	return nil
}
