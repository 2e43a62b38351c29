// Package transaction runs a session's transactions: blocks, savepoints, commits, and every kind of re-execution.
//
// Two structures carry all of it. A checkpoint (checkpoint.go) is the session's state at one moment. The record
// (record.go) lists the statements since then, and the effects that no checkpoint can undo.
//
//	Mechanism                   Returns to the checkpoint of   Then
//	ROLLBACK TO, EXCEPTION      the savepoint                  continues
//	Retry (retry.go)            the retry scope                executes the retry scope again and replaces its unsent output
//	Replay (replay.go)          BEGIN                          executes the block again and compares its output
//	Batch (autocommit.go)       the retry scope                executes the statement in a shared storage transaction
//
// The executor reaches storage only through storageTxn, and the catalog only through catalogReads' hooks, so no
// execution path registers what it reads. state_machine.go has the states and their invariants.
// See journal/transaction-runner.md and journal/transaction-states.md.
package transaction

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Status is the state of a session's transaction block, as the protocol's letter.
type Status byte

// The statuses.
const (
	StatusIdle   Status = 'I'
	StatusActive Status = 'T'
	StatusFailed Status = 'E'
)

// Scope says with what else a statement has arrived.
type Scope uint8

// The scopes. Outside a block, all but the first make an implicit block, as in PostgreSQL.
const (
	ScopeStatement Scope = iota
	// ScopeScript is a simple query of several statements, and ScopeCommittedScript one that ends with COMMIT and can run again.
	ScopeScript
	ScopeCommittedScript
	// ScopeBatch is a whole transaction without BEGIN and COMMIT, which may use savepoints.
	ScopeBatch
)

// Metrics counts re-executions.
type Metrics struct {
	RetryCount, ReplayCount prometheus.Counter
}

// Database is what the runners of one database share on a query node.
type Database struct {
	Incarnation     kv.Version
	Name            string
	Storage         kv.Database
	Schemas         *schema.Cache
	Statistics      exec.Statistics
	Memory          *admission.MemoryAccount
	Metrics         *Metrics
	Logger          *slog.Logger
	ClusterSettings *clusterconfig.Cache
	// IsOperator is set for the operator's login, whose work another query node would charge to the database.
	IsOperator     bool
	transactionIDs advisory.IDAllocator
	oidFloor       oidFloor
}

// Executor executes statements for a Runner, which commits between ExecutePortal and DeliverResult.
type Executor interface {
	// ExecutePortal runs a portal from its start, and buffers its rows. It may be called again for the same portal.
	ExecutePortal(p *portal.Portal, options portal.Options) error
	// ResumePortal is ExecutePortal for a suspended portal, or a cursor.
	ResumePortal(p *portal.Portal, options portal.Options) error
	// DeliverResult completes the output of a statement that has been verified or committed.
	DeliverResult(p *portal.Portal)
	// EndExecution follows each execution, even after a panic. failure is the statement's error, or nil.
	EndExecution(p *portal.Portal, failure error)
	// RestartStatementTimer gives the running statement its whole statement_timeout again.
	RestartStatementTimer()
}

// Config connects a Runner to its session.
type Config struct {
	Database *Database
	// Environment has the session's meter. The runner maintains its transaction, catalog, search path and settings.
	Environment *exec.Environment
	Output      *output.Buffer
	Portals     *portal.Registry
	Executor    Executor
	// SessionID and Terminate are as in kv.TxnOptions.
	SessionID uint64
	Terminate func(cause error)
	// Settings are the initial run-time parameters, and Schema the catalog that the login has read.
	Settings *settings.Values
	Schema   *schema.Snapshot
	// IsReadOnly is set for a session that can never write or lock.
	IsReadOnly bool
}

// sessionContext is what the parts of a Runner share.
type sessionContext struct {
	database    *Database
	environment *exec.Environment
	output      *output.Buffer
	// meter is the session's own. environment.Meter differs from it in a batch.
	meter     *admission.Meter
	execution executionKind
}

// Runner runs the transactions of one session. It is not safe for concurrent use.
type Runner struct {
	sessionContext
	Session       SessionState
	Verifier      Verifier
	Client        ClientStream
	AdvisoryLocks AdvisoryLocks
	Autocommit    Autocommit

	portals   *portal.Registry
	executor  Executor
	sessionID uint64
	terminate func(cause error)
	// isSessionReadOnly is Config.IsReadOnly.
	isSessionReadOnly bool
	scope             Scope
	// stepSerial is step.portalSerial of the running step.
	stepSerial portal.Serial
	// messageTime is when the message of the running statement was first executed.
	messageTime int64
	sequences   sequenceTracker
	typeOIDs    typeOIDs

	transaction  transaction
	retryScope   retryScope
	storage      storageTxn
	catalogReads catalogReads
	record       record
}

// transaction is the state of an implicit or explicit transaction. The zero value is no transaction.
type transaction struct {
	state      transactionState
	writeState writeState
	startTime  time.Time
	isReadOnly bool
	// isInitiallyReadOnly is the default or chained access mode, to which an error outside a savepoint returns.
	isInitiallyReadOnly bool
	// isEnding is set during COMMIT and ROLLBACK, whose errors end the transaction even in a block.
	isEnding bool
	// hasNothingToReplay is set, in writesAwaitReplay, if the block has rolled back to a savepoint before which it has only read.
	hasNothingToReplay bool
	// isCommitting is set once the commit has been sent, after which an error needs no verification.
	isCommitting bool
	// commitError, if set, is the answer to COMMIT even in a failed block. The client has been given reason to believe that
	// the block has survived an error, so it would not notice a silent rollback.
	commitError error
	// hasQueried is set once a statement that can use the database has run.
	hasQueried bool
	// hasTakenSnapshot is set from a client's statement for which PostgreSQL takes a snapshot until a routine's COMMIT or ROLLBACK.
	hasTakenSnapshot bool
	// statementCount counts the client's Execute messages and simple statements, other than empty ones.
	statementCount int
	// continuesRoutine is set from a routine's COMMIT or ROLLBACK until a statement other than CALL or DO starts.
	continuesRoutine bool
	// isInteractive is set once the transaction is known to outlast its first retry scope.
	isInteractive bool
	// isSnapshotOnly is set if the transaction has been read-only since its first query. Only endSnapshotOnlyMode ends that.
	isSnapshotOnly bool
	savepoints     *savepoint
	// startSerial precedes the portals of the transaction.
	startSerial portal.Serial
	// blockStartCost is the meter's total cost at BEGIN.
	blockStartCost admission.Cost
	// initialOIDFloor covers the rollbacks before the transaction, and abortedOIDFloor those of its subtransactions.
	initialOIDFloor, abortedOIDFloor catalog.OIDFloor
}

// NewRunner returns a runner without a transaction, and installs it in config.Environment.
func NewRunner(config Config) *Runner {
	environment := config.Environment
	r := &Runner{
		sessionContext: sessionContext{database: config.Database, environment: environment, output: config.Output, meter: environment.Meter},
		portals:        config.Portals, executor: config.Executor, sessionID: config.SessionID, terminate: config.Terminate, isSessionReadOnly: config.IsReadOnly,
	}
	initial := stateVersion{settings: config.Settings, sessionSettings: config.Settings}
	r.Session = SessionState{sessionContext: &r.sessionContext, storage: &r.storage, schema: config.Schema, current: initial, committed: initial}
	r.Verifier.runner, r.Client.runner, r.AdvisoryLocks.runner, r.Autocommit.runner, r.storage.runner = r, r, r, r, r
	r.sequences.current = exec.NewSequenceState(environment)
	environment.Txn, environment.Sequences, environment.ChooseUUID = &r.storage, r.sequences.current, r.record.chooseUUID
	environment.RecordRowChange, environment.GetRandomSource, environment.ChooseTime = r.storage.recordRowChange, r.record.getRandomSource, r.storage.chooseTime
	environment.GetTransactionID = r.getTransactionID
	environment.CatalogObserver, r.catalogReads.storage = &r.catalogReads, &r.storage
	environment.Statistics, environment.BeginProbe = &r.database.Statistics, r.storage.beginProbe
	environment.Names = observedNames{environment.Names, &r.catalogReads}
	r.record.sessionContext = &r.sessionContext
	r.Session.schemaHolder.Terminate = config.Terminate
	r.Session.applyState()
	return r
}

// Close rolls back the transaction, and releases the session's temporary tables and advisory locks.
func (r *Runner) Close() {
	r.Session.committed.editedCatalog, r.Session.temporaryBase = nil, nil
	r.rollBack(eventEnd)
	r.database.Schemas.Hold(&r.Session.schemaHolder, [2]*schema.Snapshot{})
	if r.AdvisoryLocks.holder != nil {
		r.AdvisoryLocks.holder.Close()
	}
}

// GetStatus returns the state of the transaction block.
func (r *Runner) GetStatus() Status {
	return [...]Status{stateIdle: StatusIdle, stateImplicit: StatusIdle, stateBlock: StatusActive, stateFailedBlock: StatusFailed}[r.transaction.state]
}

// IsStarted reports whether a transaction, implicit or explicit, is open.
func (r *Runner) IsStarted() bool { return r.transaction.state != stateIdle }

// GetStartTime returns when the open transaction started, or the zero time.
func (r *Runner) GetStartTime() time.Time { return r.transaction.startTime }

// HasStorageTransaction reports whether the open transaction can hold memory or locks.
func (r *Runner) HasStorageTransaction() bool { return r.storage.Txn != nil }

// GetStage returns how far the transaction has got, for the admission of its next statement.
func (r *Runner) GetStage() admission.Stage {
	if r.transaction.hasQueried {
		return admission.StageNextStatement
	}
	return admission.StageNew
}

// IsNewWork reports whether the running statement is the first execution of its transaction's first query.
func (r *Runner) IsNewWork() bool {
	return !r.transaction.hasQueried && !r.retryScope.isRestarted && r.execution == executingForClient
}

// IsLongTransaction reports whether the client's running statement follows more statements than an app's usual transaction has.
// Those of a short one do not queue on a saturated node, so that it releases its locks soon.
func (r *Runner) IsLongTransaction() bool {
	const maxShortStatementCount = 16
	return r.transaction.statementCount > maxShortStatementCount && r.execution == executingForClient
}

// IsFirstStatement reports whether no statement of the transaction precedes the running one.
func (r *Runner) IsFirstStatement() bool { return r.transaction.statementCount <= 1 }

// SetScope tells how the statements that follow have arrived.
func (r *Runner) SetScope(scope Scope) { r.scope = scope }

func (r *Runner) isReadOnlyByDefault() bool {
	return r.Session.current.settings.IsReadOnlyByDefault || r.isSessionReadOnly
}

// startTransaction does nothing if one is open.
func (r *Runner) startTransaction(now time.Time) {
	if t := &r.transaction; t.state == stateIdle {
		t.state.apply(eventStart)
		t.isReadOnly, t.startSerial = r.isReadOnlyByDefault(), r.portals.GetSerial()
		t.isInitiallyReadOnly, t.initialOIDFloor = t.isReadOnly, r.getLatestOIDFloor()
		t.startTime, r.environment.TransactionTime = now, types.TimestampFromTime(now)
		r.environment.TransactionID = 0
	}
}

// CheckUsable rejects a statement in a failed transaction block, and after a replay has failed, even if the client has
// since rolled back to a savepoint. It runs within an action, which it restarts if a replay has only been interrupted.
func (r *Runner) CheckUsable() error {
	switch t := &r.transaction; {
	case t.writeState == writesIntact || t.state == stateFailedBlock:
		return r.CheckNotFailed()
	case r.isReplayPending() && r.retryScope.isRetryable():
		r.OpenRetryScope()
		return errNeedsReplay
	}
	return ConvertError(kv.ErrConflict)
}

// CheckNotFailed rejects a statement in a failed transaction block.
func (r *Runner) CheckNotFailed() error {
	if r.transaction.state == stateFailedBlock {
		return sqlstate.Errorf(sqlstate.InFailedSQLTransaction,
			"current transaction is aborted, commands ignored until end of transaction block")
	}
	return nil
}

// CheckWritable rejects the named command in a read-only transaction.
func (r *Runner) CheckWritable(command string) error {
	if r.IsReadOnly() {
		return sqlstate.Errorf(sqlstate.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

// Wait runs wait, which blocks in the middle of a statement, without metering it.
func (r *Runner) Wait(wait func(ctx context.Context) error) error {
	if err := r.RecordEffect(EffectSession); err != nil {
		return err
	}
	if err := r.Verifier.CheckPostponed(); err != nil {
		return err
	}
	r.storage.expireQueryConfirmation()
	r.meter.Pause()
	defer r.meter.Resume()
	return wait(r.environment.StatementContext)
}

// Reopen makes a closed runner that of a new session. It must have run only in batches, in which a statement can change
// nothing of its session but the values of currval.
func (r *Runner) Reopen(sessionID uint64, values *settings.Values) {
	r.sessionID, r.Session.committed = sessionID, stateVersion{settings: values, sessionSettings: values}
	// The end of a transaction keeps the names of its custom parameters, which must not be the previous client's.
	r.Session.current = r.Session.committed
	r.ChangeSequences().Reset()
	r.releaseTransactionState()
}
