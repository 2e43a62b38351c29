package transaction

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/settings"
)

// Checkpoint is the state of a session at one moment. Every field is immutable or a position, so making one is cheap.
// State that a statement can change belongs here, or else the change is an Effect.
type Checkpoint struct {
	// A rollback and a re-execution both restore these.
	state                stateVersion
	isBlock, isReadOnly  bool
	deferred             exec.DeferredMark
	storage              kv.Savepoint
	portalSerial         portal.Serial
	advisoryLocks        advisory.Counts
	createdSequenceCount int
	// mayHaveWrites is set unless the transaction is known to have neither written nor locked a row. Nothing restores it.
	mayHaveWrites bool

	// Only a re-execution restores these. After a rollback the client has still seen what was read and generated.
	savepoints       *savepoint
	sequences        *exec.SequenceState
	catalogReadCount int
	hasQueried       bool
	hasTakenSnapshot bool
	isSnapshotOnly   bool
	abortedOIDFloor  catalog.OIDFloor
}

// MakeCheckpoint returns the current state. It is valid until the transaction ends or returns to an earlier one.
func (r *Runner) MakeCheckpoint() Checkpoint {
	t := &r.transaction
	created := Checkpoint{
		state: r.Session.current, isBlock: t.state.isInBlock(), isReadOnly: t.isReadOnly, deferred: r.environment.Deferred.Mark(), portalSerial: r.portals.GetSerial(),
		savepoints: t.savepoints, sequences: r.sequences.getSnapshot(), catalogReadCount: len(r.catalogReads.oids), abortedOIDFloor: t.abortedOIDFloor,
		hasQueried: t.hasQueried, hasTakenSnapshot: t.hasTakenSnapshot, mayHaveWrites: r.storage.mayHaveWrites || t.writeState != writesIntact,
		createdSequenceCount: len(r.sequences.createdIDs), advisoryLocks: r.AdvisoryLocks.getCounts(), isSnapshotOnly: t.isSnapshotOnly,
	}
	if r.storage.Txn != nil {
		created.storage = r.storage.Savepoint()
	}
	return created
}

// CommitSubtransaction ends the subtransaction that started at start, and keeps its effects except SET TRANSACTION READ ONLY.
func (r *Runner) CommitSubtransaction(start *Checkpoint) {
	r.transaction.isReadOnly = start.isReadOnly
}

// RollBackTo aborts the exception block that started at target, and has caught cause.
func (r *Runner) RollBackTo(target *Checkpoint, cause error) error {
	r.abortSubtransaction(target)
	// cause may have shown that an object does not exist. A constraint violation cannot.
	if ConvertError(cause).Code[:2] == "23" || slices.Contains(r.catalogReads.oids, wholeCatalog) {
		return nil
	}
	r.catalogReads.ReadCatalog()
	if r.hasRoutineEndedTransaction() && r.storage.hasLockedSpans {
		return r.Verifier.Check() // This sends the lock of ReadCatalog, without which any DDL would fail the routine.
	}
	return nil
}

func (r *Runner) abortSubtransaction(target *Checkpoint) {
	// Before a replay, target may refer to a storage transaction that has ended. The replay repeats the rollback.
	if r.transaction.writeState != writesAwaitReplay {
		if r.storage.rollBackWrites(target) != nil {
			r.transaction.writeState.apply(eventLoseWrites)
		}
		if r.storage.Txn != nil {
			r.storage.ReleaseLocks(r.environment.StatementContext)
		}
	} else {
		r.transaction.hasNothingToReplay = !target.mayHaveWrites && target.state.editedCatalog == r.Session.committed.editedCatalog
	}
	r.portals.DiscardPortals(target.portalSerial)
	r.AdvisoryLocks.restoreTransactionCounts(target.advisoryLocks)
	r.AdvisoryLocks.freeReleasedInScope()
	restored := *target
	restored.state.keepCustomNames(r.Session.current.settings)
	r.transaction.abortedOIDFloor = r.transaction.abortedOIDFloor.Raise(r.retireOIDs(&target.state))
	r.restoreTransactionalState(&restored)
	r.typeOIDs.settleDescribedTypes(r.environment.Catalog, false)
}

// keepCustomNames gives s the custom parameters of aborted. As in PostgreSQL, a rollback leaves them defined and empty.
func (s *stateVersion) keepCustomNames(aborted *settings.Values) {
	hasLocalSettings := s.settings != s.sessionSettings
	s.sessionSettings = s.sessionSettings.WithCustomNamesOf(aborted)
	if hasLocalSettings {
		s.settings = s.settings.WithCustomNamesOf(aborted)
	} else {
		s.settings = s.sessionSettings
	}
}

// rewindTo prepares the re-execution of everything since target. The caller has discarded the storage writes.
func (r *Runner) rewindTo(target *Checkpoint) {
	t := &r.transaction
	r.setSavepoints(target.savepoints)
	t.hasQueried, t.isCommitting, t.abortedOIDFloor = target.hasQueried, false, target.abortedOIDFloor
	t.hasTakenSnapshot, t.isSnapshotOnly = target.hasTakenSnapshot, t.isSnapshotOnly || target.isSnapshotOnly
	r.catalogReads.truncate(target.catalogReadCount)
	r.sequences.restore(target.sequences)
	r.portals.DiscardRoutineCursors(target.portalSerial)
	if r.execution == executingReplay {
		r.AdvisoryLocks.restoreTransactionCounts(target.advisoryLocks) // A replay omits the session-level changes.
	} else {
		r.AdvisoryLocks.restoreCounts(target.advisoryLocks)
	}
	r.restoreTransactionalState(target)
}

func (r *Runner) restoreTransactionalState(target *Checkpoint) {
	r.Session.current, r.transaction.isReadOnly = target.state, target.isReadOnly
	r.transaction.state.apply(getRestoreEvent(target.isBlock))
	r.environment.Deferred.RollbackTo(target.deferred)
	r.sequences.createdIDs = r.sequences.createdIDs[:min(target.createdSequenceCount, len(r.sequences.createdIDs))]
	r.Session.applyState()
}
