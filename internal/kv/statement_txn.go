package kv

import (
	"context"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
)

// StatementTxn is the part of a Txn that the executor, routines and DDL use. It cannot end or restart the transaction.
type StatementTxn interface {
	Rows
	Locks
	Sequences
	SchemaWriter
	CostCounter
}

// Rows reads and writes keys.
type Rows interface {
	// Read executes all reads at the transaction's snapshot, normally in one round trip, and merges buffered writes.
	// It returns one result per read.
	Read(ctx context.Context, reads []Read, options ReadOptions) ([]Result, error)
	Writer
	// IsWrittenSince reports whether the buffer holds a write of key that was made after savepoint.
	IsWrittenSince(key []byte, savepoint Savepoint) bool
	// Require states that key must exist, now and at commit, whatever its value. A violation is reported as for
	// Insert. A buffered write of key decides at once, so call it after the statement's writes.
	Require(ctx context.Context, key []byte, makeError func() error) error
	// Check verifies the pending conditions of Insert and Require and, if the current statement has not contacted the
	// home range, the schema version and that the database exists. It is free if there is nothing to verify. Call it
	// before the client sees an outcome that depends on the database and that Commit does not follow: rows, a command
	// tag, or an execution error, since the locking reads of a transaction that is not Interactive are provisional.
	Check(ctx context.Context) error
	// GetSnapshot returns the version at which the reads so far hold, or zero before the first.
	GetSnapshot() Version
	// KeepSnapshot makes the running statement read at snapshot, a result of GetSnapshot, and ends the read locks. It does nothing
	// if the transaction has done more than read, or has advanced its snapshot since. If isLocked is set, those locks
	// cover the remaining reads, whose rows cannot change, and so they stay.
	KeepSnapshot(snapshot Version, isLocked bool)
	// HasLockedScan reports whether the running statement has locked the unread part of a scan.
	HasLockedScan() bool
	// Savepoint returns a position in the write buffer: after every write so far and before every later one.
	Savepoint() Savepoint
	// RollbackTo discards the writes, conditions, dropped spans and schema change made after savepoint.
	RollbackTo(savepoint Savepoint)
}

// Writer buffers writes.
type Writer interface {
	// Put buffers a write. A key that may already exist must have been read, or its row must have been.
	Put(key, value []byte) error
	// Create is Put for a key that is absent if the transaction's reads and its other conditions hold, such as an index
	// entry of a new row. Storage does not read it, so a value that it does have would be lost to older snapshots.
	Create(key, value []byte) error
	// Delete buffers a deletion.
	Delete(key []byte) error
	// Insert is Put for a key that must be absent. If the key exists, the result of makeError is returned, by this
	// call or by a later Insert, Require, Check or Commit; so an autocommit INSERT is one round trip.
	Insert(ctx context.Context, key, value []byte, makeError func() error) error
}

// Locks are those that a statement controls.
type Locks interface {
	// FindMigration reports whether another transaction has an exclusive RecordLock in spans, and verifies the schema version. If shouldWait
	// is set, it then waits until none has. It keeps no lock, and takes one round trip if it finds none.
	FindMigration(ctx context.Context, spans []keys.Span, shouldWait bool) (hasFoundMigration bool, err error)
	// LocksReads reports whether plain reads take locks now.
	LocksReads() bool
	// RequirePreciseWriteLocks makes home learn the old and new values of the statement's later updates by its end, which can take
	// a round trip. Otherwise every locking read of such a row waits, whatever its filter, until the transaction's next request.
	RequirePreciseWriteLocks()
	// LockSpans waits for the transactions whose locks in spans conflict with mode, or else fails with 55P03 if isNoWait
	// is set, and advances the snapshot. DDL calls it before it reads a table.
	LockSpans(ctx context.Context, spans []keys.Span, mode SpanLockMode, isNoWait bool) error
	// DescribeQuery precedes the reads of a query that has several plans. parameters encodes its parameter values. If
	// the query tends to precede a write into its result, its executions wait for each other whichever keys they read.
	DescribeQuery(parameters []byte)
	// RejectRow states that a row of one locking Read has failed the caller's filter. Once that holds for every such Read of
	// the statement, Check and CheckWrite leave it only a read lock.
	RejectRow(key []byte)
	// ReleaseLocks follows RollbackTo, and releases the locks of what that has discarded. It is free if there are none.
	// If it fails, the next locking request releases them.
	ReleaseLocks(ctx context.Context)
}

// Sequences creates, advances and sets sequences.
type Sequences interface {
	// CreateSequence creates a sequence whose state is private to this transaction until it commits. The ID is an
	// unused index ID; a transactional restart uses a new one. DropSpan of that index removes the sequence.
	CreateSequence(id uint32, state SequenceState) error
	// AnnounceInsert precedes the computation of rows for the table with a primary index. The statement's AdvanceSequence then
	// first takes RowExclusive on those tables and on the sequence, so that no table lock comes between a value and its row.
	AnnounceInsert(indexID uint32)
	// AdvanceSequence allocates between 1 and count values, spaced by the increment, and returns the first and their
	// number. It is not undone by a rollback. It returns ErrSequenceExhausted at the limit.
	AdvanceSequence(ctx context.Context, sequence Sequence, count int) (first int64, allocatedCount int, err error)
	// SetSequence replaces a sequence's state, exactly once. With onlyAdvances, it keeps a state that is beyond state. It is
	// not undone by a rollback.
	SetSequence(ctx context.Context, sequence Sequence, state SequenceState, onlyAdvances bool) error
	// GetSequence returns a sequence's state.
	GetSequence(ctx context.Context, id uint32) (SequenceState, error)
}

// SchemaWriter records the effects of DDL beyond its writes.
type SchemaWriter interface {
	// MarkSchemaChanged makes the commit version the database's schema version.
	MarkSchemaChanged()
	// RequireUpload makes Commit wait until the backup has the commit or is failing, so that no recovery undoes it.
	RequireUpload()
	// DropSpan reclaims span after the commit, which still verifies the conditions there. The transaction must also change the schema so that no later
	// transaction uses a key in span.
	DropSpan(span keys.Span)
}

// CostCounter measures a transaction's storage requests.
type CostCounter interface {
	// GetRoundTripCount returns the number of storage requests so far.
	GetRoundTripCount() int
	// GetStorageCost returns the modelled cost of those requests.
	GetStorageCost() admission.Cost
}
