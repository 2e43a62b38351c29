package transaction

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/temporary"
)

// storageTxn is the transaction as the executor, functions and triggers see it. It enforces the read-only mode, and
// records what a re-execution must know. Txn is nil until a statement needs it.
type storageTxn struct {
	kv.Txn
	runner *Runner
	// ended is the last Txn that endTxn has rolled back, until the next one recycles it.
	ended kv.Txn
	// isUpdatingBlindly is kv.ReadOptions.IsBlind.
	isUpdatingBlindly bool
	storageUsage
	// statement is the last argument of DescribeStatement.
	statement kv.Statement
	// txnCount is the number of storage transactions that the session has begun.
	txnCount int
	// temporaryStore is nil unless the session has temporary objects, or its transaction has had some.
	temporaryStore *temporary.Store
}

// storageUsage is what has happened in one storage transaction.
type storageUsage struct {
	// hasUnlockedPatch is set from DeferPatch until lockPatchedRows.
	hasUnlockedPatch bool
	// hasLockedSpans is set by the first LockSpans or LockRecords.
	hasLockedSpans bool
	// sharesCatalog is kv.Statement.SharesCatalog for every statement.
	sharesCatalog bool
	// isPinned is set while Txn keeps its snapshot and ignores schema changes.
	isPinned bool
	// mayHaveWrites is set by the first write or row lock, and mayHaveStoredWrites by the first outside the temporary tables.
	mayHaveWrites, mayHaveStoredWrites bool
	// hasRead is set by the first read, and isInteractive is kv.TxnOptions.Interactive.
	hasRead, isInteractive bool
	// hasAcquiredAdvisoryLock is set once the session has acquired an advisory lock during Txn.
	hasAcquiredAdvisoryLock bool
	// nextQueryNeedsLatest postpones RequireLatestSnapshot until startQuery.
	nextQueryNeedsLatest bool
}

// urgentTxnCount is the number of a session's first storage transactions that have kv.TxnOptions.IsUrgent. Their client has
// already waited for a login, beside which their extra packets cost little.
const urgentTxnCount = 4

func (t *storageTxn) isUrgent() bool { return t.txnCount <= urgentTxnCount }

// IsUrgent reports whether the session's next storage transaction is exempt from rounds.
func (r *Runner) IsUrgent() bool { return r.storage.txnCount < urgentTxnCount }

// beginProbe starts a transaction that reads only to estimate. It must not wait for a lock, which the session's transaction may hold.
func (t *storageTxn) beginProbe() kv.Txn {
	r := t.runner
	txn := r.database.Storage.Begin(kv.TxnOptions{SchemaVersion: r.Session.schema.Version, Meter: r.meter, IsAdmitted: r.transaction.hasQueried, IsUrgent: t.isUrgent()})
	txn.DescribeStatement(kv.Statement{IsReadOnly: true})
	return txn
}

func (t *storageTxn) beginTxn() {
	r := t.runner
	current := &r.transaction
	if current.state == stateIdle {
		r.startTransaction(time.Now())
	}
	r.Session.schema, t.storageUsage = r.database.Schemas.GetLatest(), storageUsage{}
	current.isInteractive = current.isInteractive || current.state.isInBlock() && r.scope != ScopeCommittedScript
	t.isInteractive = current.isInteractive || !r.retryScope.isRetryable()
	t.txnCount++
	t.Txn = r.database.Storage.Begin(kv.TxnOptions{
		ReplayCount: r.record.replayCount, Recycled: t.ended, IsReadOnly: r.isSessionReadOnly,
		IsAdmitted: current.hasQueried, IsUrgent: t.isUrgent(), SessionID: r.sessionID, Terminate: r.terminate,
		SchemaVersion: r.Session.schema.Version, Meter: r.meter, Interactive: t.isInteractive, SchemaPolicy: (*schemaPolicy)(r),
	})
	t.ended = nil
	t.DescribeStatement(t.statement)
	if t.temporaryStore != nil {
		t.Txn = t.temporaryStore.Wrap(t.Txn)
	}
	r.Session.applyState()
	r.Session.applyLockTimeout()
}

// replaceTxn discards every read, write and lock so far.
func (t *storageTxn) replaceTxn() {
	t.Rollback()
	t.beginTxn()
	t.StartStatement()
}

func (t *storageTxn) endTxn() {
	if t.Txn != nil {
		t.Rollback()
		if t.temporaryStore == nil {
			t.ended = t.Txn
		}
		t.Txn = nil
	}
}

// RunBlindUpdate runs update, a statement that shows the client only whether one row exists. The block must be
// replayable, because a change of the leader fails a blind read's transaction, and only a replay hides that.
func (r *Runner) RunBlindUpdate(update func() error) error {
	r.storage.isUpdatingBlindly = true
	defer func() { r.storage.isUpdatingBlindly = false }()
	return update()
}

// DeferPatch is kv.Txn.DeferPatch for a statement that RunBlindUpdate could run.
func (r *Runner) DeferPatch(key, patch []byte) (isDeferred bool, err error) {
	if r.transaction.isReadOnly {
		return false, nil
	}
	if isDeferred, err = r.storage.DeferPatch(r.environment.StatementContext, key, patch); !isDeferred {
		return false, err
	}
	r.storage.mayHaveWrites, r.storage.hasUnlockedPatch = true, true
	r.record.running.addRowKey(key, false)
	return true, nil
}

// lockPatchedRows precedes each use of a sequence or of the clock. In PostgreSQL, the row locks of earlier updates order those.
// It also precedes each read, table lock and advisory lock, because a row lock after those would invert the client's lock order.
func (t *storageTxn) lockPatchedRows() (err error) {
	if t.hasUnlockedPatch && t.Txn != nil {
		err = t.LockPatchedRows(t.runner.environment.StatementContext)
		t.hasUnlockedPatch = err != nil
	}
	return err
}

// startQuery precedes each execution of a plan that uses a relation, also within a routine.
func (t *storageTxn) startQuery() {
	t.expireQueryConfirmation()
	t.runner.Verifier.recordCurrentRole()
	if t.nextQueryNeedsLatest && t.Txn != nil {
		t.nextQueryNeedsLatest = false
		t.RequireLatestSnapshot()
	}
}

// expireQueryConfirmation leaves a batch alone, whose commit confirms all members.
func (t *storageTxn) expireQueryConfirmation() {
	if t.Txn != nil && t.runner.execution != executingBatch {
		t.ExpireConfirmation(kv.ConfirmQuery)
	}
}

func (t *storageTxn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if autocommit := &t.runner.Autocommit; autocommit.claim != nil {
		return autocommit.readWithClaim(ctx, reads, options)
	}
	if options.Lock.LocksRows() && len(reads) > 0 {
		if err := t.checkWritable("SELECT FOR UPDATE", reads[0].Start); err != nil {
			return nil, err
		}
	}
	// A blind update shows nothing of its row, so a replay can resolve a cycle through its lock.
	if !t.isUpdatingBlindly {
		if err := t.lockPatchedRows(); err != nil {
			return nil, err
		}
	}
	options.IsBlind, t.hasRead = t.isUpdatingBlindly, true
	t.lockReadsUnlessRetryable()
	previousCount := t.GetRoundTripCount()
	results, err := t.Txn.Read(ctx, reads, options)
	if err == nil && t.canPinSnapshot() && t.GetRoundTripCount() > previousCount {
		t.pinSnapshot()
	}
	return results, err
}

// LockSpans advances the snapshot, which needs the schema version.
func (t *storageTxn) LockSpans(ctx context.Context, spans []keys.Span, mode kv.SpanLockMode, isNoWait bool) error {
	if err := t.lockPatchedRows(); err != nil {
		return err
	}
	t.unpinSnapshot()
	t.hasLockedSpans = true
	return t.Txn.LockSpans(ctx, spans, mode, isNoWait)
}

func (t *storageTxn) LockRecords(ctx context.Context, records []kv.RecordLock) error {
	if err := t.lockPatchedRows(); err != nil {
		return err
	}
	t.unpinSnapshot()
	t.hasLockedSpans = true
	return t.Txn.LockRecords(ctx, records)
}

// checkWritable lets a read-only transaction change temporary tables.
func (t *storageTxn) checkWritable(command string, key []byte) error {
	t.mayHaveWrites = true
	if temporary.IsTemporaryKey(key) {
		return nil
	} else if err := t.runner.CheckWritable(command); err != nil {
		return err
	}
	t.mayHaveStoredWrites = true
	t.lockReadsUnlessRetryable()
	return nil
}

func (t *storageTxn) Put(key, value []byte) error {
	if err := t.checkWritable("UPDATE", key); err != nil {
		return err
	}
	return t.Txn.Put(key, value)
}

func (t *storageTxn) Create(key, value []byte) error {
	if err := t.checkWritable("INSERT", key); err != nil {
		return err
	}
	return t.Txn.Create(key, value)
}

func (t *storageTxn) Delete(key []byte) error {
	if err := t.checkWritable("DELETE", key); err != nil {
		return err
	}
	return t.Txn.Delete(key)
}

func (t *storageTxn) Insert(ctx context.Context, key, value []byte, makeError func() error) error {
	if err := t.checkWritable("INSERT", key); err != nil {
		return err
	}
	return t.Txn.Insert(ctx, key, value, makeError)
}
