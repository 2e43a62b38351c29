// Package kv is the contract between SQL and storage: transactions over one database's keys, the database lifecycle,
// range descriptors and errors.
package kv

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
)

// Version orders the commits of one database. Zero is below every commit.
type Version uint64

// TxnOptions configures a transaction.
type TxnOptions struct {
	// SchemaVersion is the version of the catalog that the statements are planned with.
	SchemaVersion Version
	// Meter accumulates the caller's work, which the transaction reports with its requests, and accounts for the
	// write buffer. It is required.
	Meter *admission.Meter
	// Interactive is set if the client sees results before the commit, so that the transaction cannot be re-executed.
	// It then locks what it reads and writes, so that a conflict is a wait. Any other does so after repeated conflicts.
	Interactive bool
	// IsReadOnly makes every request that would write or lock fail with SQLSTATE 25006.
	IsReadOnly bool
	// IsAdmitted is set if the transaction continues work that the budget has admitted, as a replay does.
	IsAdmitted bool
	// IgnoresStorageBudget is set for writes that the caller bounds, and that a full database needs.
	IgnoresStorageBudget bool
	// IsUrgent keeps requests from waiting for a round, which costs CPU time.
	IsUrgent bool
	// ReplayCount is the number of earlier attempts at the same work. A higher one is less often a deadlock's victim.
	ReplayCount int
	// SessionID identifies the transaction in Database.ListLocks.
	SessionID uint64
	// Terminate, if set, is called from another goroutine once the transaction has lost its locks for idling.
	Terminate func(cause error)
	// SchemaPolicy, if set, decides what a transaction that has only read, and has no locks, does about a newer schema.
	SchemaPolicy SchemaPolicy
	// Recycled, if set, is a result of Begin that has been rolled back and is no longer used. Begin may reuse its memory.
	Recycled Txn
}

// SchemaPolicy is the caller's knowledge of what its statements have used.
type SchemaPolicy interface {
	// CanFollowSchema reports whether the caller expects to recover from ErrSchemaChanged. Otherwise Read keeps the snapshot.
	CanFollowSchema() (bool, error)
	// FindIgnorableSchema returns the latest schema version if the statements so far have the same outcome under it, and otherwise
	// zero. Check and AdvanceSequence then succeed.
	FindIgnorableSchema() (Version, error)
}

// Txn is a serializable transaction on one database. It is not safe for concurrent use.
//
// Keys are relative keys, and no key may be a prefix of another. Values are not empty. Writes are buffered until
// Commit, and the transaction copies what it keeps of any argument. Returned keys and values are immutable and stay
// valid for as long as they are referenced.
//
// Any method with a context may return ErrSchemaChanged, ErrConflict, the context's cause, or a *sqlstate.Error.
type Txn interface {
	StatementTxn
	Lifecycle
	LockControl
	Patcher
	SequenceReuse
}

// ConfirmationScope is what home must confirm again.
type ConfirmationScope uint8

const (
	// ConfirmStatement is the database and its schema version, for a statement of the client that begins.
	ConfirmStatement ConfirmationScope = iota
	// ConfirmQuery is only the database, for a query within such a statement, which keeps its schema.
	ConfirmQuery
)

// Lifecycle starts, restarts and ends a transaction and its statements.
type Lifecycle interface {
	// StartStatement marks the start of a client statement.
	StartStatement()
	// RestartStatement discards the current statement's reads and writes, keeps its locks, and advances the snapshot,
	// so that the statement can be executed again after ErrConflict or ErrSchemaChanged. It returns ErrConflict if an
	// earlier statement read something that has changed since. An implicit transaction is one statement, and may
	// also restart after Commit failed with either error.
	RestartStatement(ctx context.Context) error
	// SetSchemaVersion replaces TxnOptions.SchemaVersion after ErrSchemaChanged. The caller has verified that the
	// objects used by earlier statements are unchanged.
	SetSchemaVersion(version Version)
	// WatchSchema makes the next read of a transaction without a schema version compare version, unless that is zero, with the latest.
	// IsWatchedSchemaConfirmed then reports whether it has found them equal.
	WatchSchema(version Version)
	IsWatchedSchemaConfirmed() bool
	// DescribeStatement precedes each SQL statement, of which there may be several per StartStatement.
	DescribeStatement(statement Statement)
	// ExpireConfirmation makes the next read from a cache, and ConfirmDatabase, ask home again. With ConfirmStatement, so does Check.
	ExpireConfirmation(scope ConfirmationScope)
	// ConfirmDatabase follows Check, and verifies that the database has existed since ExpireConfirmation.
	ConfirmDatabase(ctx context.Context) error
	// CheckBulkConditions follows Check, and returns ErrConflict if a condition of a bulk write does not hold at the snapshot. It can
	// take a pass over all writes, so it precedes only what the client sees.
	CheckBulkConditions(ctx context.Context) error
	// RequireLatestSnapshot makes the next Read see every commit so far, or else fail with ErrConflict or ErrSchemaChanged.
	RequireLatestSnapshot()
	// CheckWrite is Check for a statement that returns no rows, which needs no round trip if it has left no condition or
	// lock, and one of its requests has reached the home range. It includes CheckBulkConditions, for a bounded number of passes.
	CheckWrite(ctx context.Context) error
	// HasWrites reports whether the buffer holds anything that Commit must send.
	HasWrites() bool
	// HasPendingConditions reports whether Check could still find that a buffered write violates its condition.
	HasPendingConditions() bool
	// SetForwardedCommits makes Commit, if it writes, give each forwarded commit its outcome, or fail with a *FencedError.
	SetForwardedCommits(forwardedCommits []ForwardedCommit)
	// Commit applies the buffered writes exactly once and returns the commit version. Without writes it returns zero,
	// and is free unless conditions are pending or locks are held. After an error, call RestartStatement or Rollback.
	Commit(ctx context.Context) (Version, error)
	// Rollback ends the transaction. It blocks only briefly, for the release of an interactive one's row, write and
	// table locks. After a successful Commit it does nothing.
	Rollback()
}

// LockControl decides what a transaction locks, and how long it waits.
type LockControl interface {
	// LockReads makes a transaction that is not Interactive lock its reads from now on, but not its writes. The next request or
	// Check locks the earlier reads, and fails with ErrConflict if one no longer holds.
	LockReads()
	// MakeInteractive sets TxnOptions.Interactive, even if it fails. hasWrites is set if the transaction has written or locked a row.
	// It then locks and verifies its reads, writes and conditions. Otherwise, unless its reads are locked, it continues as one that
	// has lost its locks.
	MakeInteractive(ctx context.Context, hasWrites bool) error
	// HasOnlyRead reports whether the transaction could continue without its locks. Storage ends those if they delay a writer.
	HasOnlyRead() bool
	// SetLockTimeout makes a wait for a statement lock fail with 55P03 after timeout. Zero, the default, waits forever.
	// In the Commit of an Interactive transaction, it covers only the waits that PostgreSQL has too.
	SetLockTimeout(timeout time.Duration)
	// LockRecords is LockSpans for DDL that waits for the transactions which have called ShareSpan.
	LockRecords(ctx context.Context, records []RecordLock) error
	// ShareSpan locks span as read with the next locking request, or in Check if the transaction holds locks. It is for
	// the catalog, which the schema version validates, and does nothing if the whole transaction can be executed again.
	ShareSpan(span keys.Span)
	// MarkIdle states that the caller waits for its client, until the next DescribeStatement.
	MarkIdle()
	// SetClientWait brackets a wait for the client within a statement. One that lasts long counts as MarkIdle does.
	SetClientWait(isWaiting bool)
	// HasMetWriter reports whether the last locking read returned a value whose commit was still in flight.
	HasMetWriter() bool
	// IsVerified reports whether every read holds at a confirmed, durable snapshot, and every condition has been checked.
	IsVerified() bool
}

// Patcher updates a row without reading it.
type Patcher interface {
	// CommitPatch takes the place of Commit in a transaction that has read and written nothing. In one round trip it
	// replaces the value of key by the result of fields.ApplyPatch.
	CommitPatch(ctx context.Context, key, patch []byte, returnsValue bool) (PatchResult, error)
	// DeferPatch is an Interactive transaction's update of an existing row, whose value starts with fields.RowHeader, by
	// fields.ApplyPatch. The commit applies patch to the latest value, so other patches need not wait. The client must
	// learn only that the row exists. It reports false, and changes nothing, if the index is not contended or the patch
	// does not apply.
	DeferPatch(ctx context.Context, key, patch []byte) (isDeferred bool, err error)
	// LockPatchedRows takes the row locks that DeferPatch has omitted. It precedes an operation that no commit validates, and
	// whose order those locks would determine.
	LockPatchedRows(ctx context.Context) error
}

// PatchResult is the outcome of CommitPatch.
type PatchResult struct {
	// IsApplied is false, and the transaction is unchanged, if the patch does not apply or its key is outside the home range.
	IsApplied bool
	// Value is the patched value, if returnsValue is set.
	Value []byte
}

// SequenceReuse carries allocated values over to another execution.
type SequenceReuse interface {
	// GetSequenceVersion follows AdvanceSequence. If that has taken locks, it returns the version of the sequence's last
	// SetSequence or of its creation, and otherwise zero.
	GetSequenceVersion(id uint32) Version
	// KeepSequenceValue takes the locks of AdvanceSequence for a value of an earlier attempt, with its GetSequenceVersion. It
	// reports false if the sequence may issue that value again, or may have.
	KeepSequenceValue(ctx context.Context, sequence Sequence, value int64, version Version) (bool, error)
}

// Savepoint is a position in a transaction's write buffer. Txn.Savepoint never returns zero.
type Savepoint uint32

// Read is a point read of Start if End is nil, and otherwise a scan of [Start, End).
type Read struct {
	Start, End []byte
	// Limit is the maximum number of pairs of a scan; zero means as many as fit in one reply.
	Limit   int
	Reverse bool
	// IndexJoin treats each value as a key and returns that key's value, in the same round trip.
	IndexJoin bool
	// AwaitsAllIntents makes a scan wait for the intents of its whole span, and not only for those that it reaches.
	AwaitsAllIntents bool
	// IsContinued is set by Advance. Without a Limit, the next part of such a scan is then read ahead.
	IsContinued bool
	// Selection, if set, allows storage to shorten a scan's result, and limits what the read conflicts with. The reads of one call have the same.
	Selection *Selection
}

// Selection is a hint: any result may be given as if there were none. The caller's outcome depends only on the rows that
// pass the filter and, if IsPacked or IsProjected is set, only on their projections. Limit counts the rows that are not
// omitted.
type Selection struct {
	// Program is a result of fields.AppendProgram. Rows that fail its filter may be omitted.
	Program []byte
	// IsPacked allows Result.Packed in place of Result.Pairs.
	IsPacked, IsProjected bool
	// RowSpan holds every key that Read.IndexJoin can reach. It is empty if the program builds rows from the keys of their
	// entries; the caller then uses no other field of a row.
	RowSpan keys.Span
}

// ReadOptions applies to all reads of one call.
type ReadOptions struct {
	// Before hides the buffered writes made after this savepoint, so that a statement does not read its own output.
	// Zero shows all.
	Before Savepoint
	// PrefetchHints, if set, is for plain reads.
	PrefetchHints *PrefetchHints
	Lock          LockMode
	// IsBlind states of a locking read of one key that the client learns only whether the key exists, unless Check
	// follows. An Interactive transaction then does not wait for the replication of the key's last update. If that is
	// lost, the transaction's next request fails with ErrConflict.
	IsBlind bool
	// SeenAt is required by LockCandidates, which sets it if it is zero. LockSkipLocked then omits the rows that have
	// changed since.
	SeenAt *Version
	// IsLockOnly states that each read is a key that the statement has just found, and that the values are not needed.
	// A result's pair may then have no value.
	IsLockOnly bool
	// KeyPredicate is nil, or the fields.MakePredicate of the unique columns that ForKeyShare protects.
	KeyPredicate []byte
	// PrecedesRowLock states that a later read locks the rows that this one finds, so that PostgreSQL would wait for their writers.
	PrecedesRowLock bool
	// FollowsWrites takes the locks of the statement's writes first, because PostgreSQL would wait for those and not for the read.
	FollowsWrites bool
}

// Pair is a key with its value.
type Pair struct {
	Key, Value []byte
	// RowKey is the row's key under Read.IndexJoin, and Value is then its value.
	RowKey []byte
}

// Result is the outcome of one Read. A point read is always complete, with no pair or one.
type Result struct {
	Pairs []Pair
	// Packed holds the projections of PackedCount rows, for fields.SplitPacked. Pairs is then empty.
	Packed      []byte
	PackedCount int
	// JoinedKeys holds, for fields.SplitPacked, the key of each row that a Selection was applied to under Read.IndexJoin.
	JoinedKeys []byte
	// Resume is non-nil if a scan stopped early: at its limit, at the reply size limit or at a range boundary. Pairs
	// may then be shorter than the limit, even empty. Continue with Read.Advance.
	Resume []byte
}

// Advance narrows r to the keys that result did not cover, and reports whether there are any.
func (r *Read) Advance(result Result) bool {
	if result.Resume == nil {
		return false
	}
	r.IsContinued = true
	if r.Reverse {
		r.End = result.Resume
	} else {
		r.Start = result.Resume
	}
	return true
}

// Sequence holds the parameters of a sequence.
type Sequence struct {
	// OID stays the same when DDL gives the sequence another ID.
	ID, OID             uint32
	Increment, Min, Max int64
	Cycle               bool
}

// SequenceState is a sequence's position. If IsCalled is false, LastValue is the next value.
type SequenceState struct {
	LastValue int64
	IsCalled  bool
}
