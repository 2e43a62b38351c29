package message

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// LockMode is what a Lock protects. Package locktable defines which modes conflict. The values are encoded.
type LockMode uint8

// The lock modes.
const (
	// ModeShared protects the result of a read.
	ModeShared LockMode = iota
	// ModeUpdate is ModeShared for a read that a write is likely to follow. Home chooses it.
	ModeUpdate
	// ModeExists protects a key from deletion.
	ModeExists
	// ModeKeyShare is FOR KEY SHARE: ModeExists that also excludes FOR UPDATE.
	ModeKeyShare
	// ModeRowShare is FOR SHARE.
	ModeRowShare
	// ModeRow is FOR NO KEY UPDATE, or FOR UPDATE with Lock.ExcludesKeyShare.
	ModeRow
	// ModeWrite announces a buffered write.
	ModeWrite
	// ModeCommit is ModeWrite for a patch, or for a transaction that validates its reads. Neither need exclude its kind.
	ModeCommit
	// ModeExcludeWriters is kv.ExcludeWriters.
	ModeExcludeWriters
	// These have the order and the meaning of kv.AccessShare to kv.AccessExclusive.
	ModeTableAccessShare
	ModeTableRowShare
	ModeTableRowExclusive
	ModeTableShareUpdateExclusive
	ModeTableShare
	ModeTableShareRowExclusive
	ModeTableExclusive
	ModeExcludeAll
	// ModeAccess waits for ModeExcludeAll, and is not kept.
	ModeAccess
	// ModeAdmission waits for a slot of the database's concurrency limit. Home requests it by itself.
	ModeAdmission
)

// IsRead reports whether m protects the result of a read.
func (m LockMode) IsRead() bool { return m <= ModeUpdate }

// IsWrite reports whether m announces a write.
func (m LockMode) IsWrite() bool { return m == ModeWrite || m == ModeCommit }

// ExcludesRowWriters reports whether no other transaction can hold ModeRow or a write lock beside a lock in m.
func (m LockMode) ExcludesRowWriters() bool {
	return m == ModeRow || m == ModeExcludeWriters || m == ModeTableExclusive || m == ModeExcludeAll
}

func (m LockMode) String() string {
	return [...]string{
		"Shared", "Update", "Exists", "KeyShare", "RowShare", "Row", "Write", "Commit", "ExcludeWriters", "AccessShareLock", "RowShareLock",
		"RowExclusiveLock", "ShareUpdateExclusiveLock", "ShareLock", "ShareRowExclusiveLock", "ExclusiveLock", "ExcludeAll", "Access", "Admission",
	}[min(m, ModeAdmission)]
}

// Lock is one lock of a key or span.
type Lock struct {
	Span keys.Span
	Mode LockMode
	// ExcludesKeyShare applies to ModeRow.
	ExcludesKeyShare bool
	// RepeatsPredicate stands for the Predicate of the preceding lock. Only a stored lock table uses it.
	RepeatsPredicate bool
	// The lock of a table's catalog record stands for PostgreSQL's lock in ImpliedMode on the index ImpliedIndexID, if
	// that is not zero. They decide only whether a wait is one that PostgreSQL has too.
	ImpliedMode    LockMode
	ImpliedIndexID uint32
	// Predicate is the fields.MakePredicate of a read, or the kv.ReadOptions.KeyPredicate of ModeKeyShare.
	Predicate []byte
	// Before and After are the values, or their fields.Summarize, that a write replaces and stores. For a span, Before
	// is fields.UnknownRow, and so is After unless a key may be deleted.
	Before, After []byte
	LockOrigin
}

// IsBulkWrite reports whether l is a write lock of a span, whose keys only its transaction knows. That of catalog records is not.
func (l *Lock) IsBulkWrite() bool { return l.Mode.IsWrite() && !l.Span.IsPoint() && l.ImpliedMode == 0 }

// IndexSet is a set of indexes, in which several can share a bit.
type IndexSet uint64

// MakeIndexSet returns a set with at least the indexes that span touches.
func MakeIndexSet(span keys.Span) IndexSet {
	if len(span.Start) == 0 || !span.IsPoint() && !span.IsWithin(keys.MakeEnclosingIndexSpan(span.Start)) {
		return ^IndexSet(0)
	}
	return 1 << (span.Start[0] % 64)
}

// LockOrigin describes the statement that takes a lock.
type LockOrigin struct {
	// Shape is kv.Statement.Shape.
	Shape    uint32
	Position kv.Savepoint
	// IsVisible is set if the client sees the values that the statement reads.
	IsVisible bool
}

func codeLock(c *coder, lock *Lock) {
	codeBytes(c, 1, &lock.Span.Start)
	codeBytes(c, 2, &lock.Span.End)
	codeInteger(c, 3, &lock.Mode)
	codeBytes(c, 4, &lock.Predicate)
	codeBytes(c, 5, &lock.Before)
	codeBytes(c, 6, &lock.After)
	codeInteger(c, 7, &lock.Shape)
	codeInteger(c, 8, &lock.Position)
	codeBool(c, 9, &lock.IsVisible)
	codeBool(c, 10, &lock.ExcludesKeyShare)
	codeBool(c, 11, &lock.RepeatsPredicate)
	codeInteger(c, 12, &lock.ImpliedMode)
	codeInteger(c, 13, &lock.ImpliedIndexID)
}

// Locker is the part of a request to home that concerns the lock table. Home applies it before the body.
type Locker struct {
	// Token is zero, or the Response.Token since which the transaction relies on every lock that it was granted. If
	// home has lost one, the request fails with StatusLocksLost.
	Token uint64
	// Locks are acquired together.
	Locks []Lock
	// The locks with a position in [ReleaseStart, ReleaseEnd) are released first, apart from the protection of reads.
	ReleaseStart, ReleaseEnd kv.Savepoint
	// RetainedReads replace a released table lock, as far as it has protected them.
	RetainedReads []Lock
	// LockOrigin applies to the locks that the body implies.
	LockOrigin
	// LocksReads is set if the transaction locks whatever it reads.
	LocksReads bool
	// Class is the shape of a transaction block's first statement that takes a lock, and otherwise zero.
	Class uint32
	// Writes is kv.Statement.Writes.
	Writes bool
	// IsOptional is set if the transaction has only read. Home may then end its locks and serve a plain read.
	IsOptional bool
	// SkipsAdmission is set if the transaction has already read, or must not wait.
	SkipsAdmission bool
	// IsNoWait fails the request with StatusLockUnavailable in place of a wait for another transaction's lock.
	IsNoWait bool
	// IsSpeculative is set if the transaction only has to commit, and can restart instead. The request terminates no idle holder. After
	// about a second, it reads past uncommitted writes, whose owners then wait for it, or else fails with StatusLockUnavailable.
	IsSpeculative bool
	// PrecedesRowLock is set if the statement locks the rows that the request reads.
	PrecedesRowLock bool
	// HasCheckedKeys follows StatusIdleHolder, if no other transaction has locked a key that a bulk write of Locks stands for.
	HasCheckedKeys bool
	// HasShownSequenceValue is set if the client may have seen a sequence value that a replay would renew.
	HasShownSequenceValue bool
	// IsCommitting, IsReplayable and ReplayCount guide the choice of a deadlock's victim.
	IsCommitting, IsReplayable bool
	ReplayCount                int
	SessionID                  uint64
}

// HasBulkWrite reports whether Lock.IsBulkWrite holds for one of Locks.
func (l *Locker) HasBulkWrite() bool {
	return slices.ContainsFunc(l.Locks, func(lock Lock) bool { return lock.IsBulkWrite() })
}

func codeLocker(c *coder, locker *Locker) {
	codeInteger(c, 1, &locker.Token)
	codeRecords(c, 2, &locker.Locks, codeLock)
	codeInteger(c, 3, &locker.ReleaseStart)
	codeInteger(c, 4, &locker.ReleaseEnd)
	codeInteger(c, 5, &locker.Shape)
	codeInteger(c, 6, &locker.Position)
	codeBool(c, 7, &locker.IsVisible)
	codeBool(c, 8, &locker.LocksReads)
	codeInteger(c, 9, &locker.Class)
	codeBool(c, 10, &locker.Writes)
	codeBool(c, 11, &locker.IsOptional)
	codeBool(c, 12, &locker.IsNoWait)
	codeBool(c, 13, &locker.IsReplayable)
	codeInteger(c, 14, &locker.ReplayCount)
	codeInteger(c, 15, &locker.SessionID)
	codeBool(c, 16, &locker.SkipsAdmission)
	codeBool(c, 17, &locker.IsCommitting)
	codeRecords(c, 18, &locker.RetainedReads, codeLock)
	codeBool(c, 19, &locker.PrecedesRowLock)
	codeBool(c, 20, &locker.HasCheckedKeys)
	codeBool(c, 21, &locker.HasShownSequenceValue)
	codeBool(c, 22, &locker.IsSpeculative)
}

// Acquire does nothing but apply Request.Locker. It returns a snapshot at which the locks were held, and in
// Response.HasChanged whether one of their indexes may have been written since Request.Snapshot.
type Acquire struct {
	// Candidates are acquired one by one, unless that would need a wait. Details.Skipped has a byte for each, which is
	// 1 in that case.
	Candidates []Lock
	// IsBlind is set if the client learns nothing from the reply, so that the snapshot need not be durable.
	IsBlind bool
	// Patches must apply to their keys' durable values, or the request fails with StatusConditionFailed.
	Patches []Patch
	// AddsWriteLocks asks for Response.HasWriteLocks, as after a locking read.
	AddsWriteLocks bool
	// IsRecovery is set if the transaction has lost these locks. The reply then follows every earlier commit of their keys.
	IsRecovery bool
	// ReleasedRows name row locks, by their key and their least position, that become read locks.
	ReleasedRows []Lock
}

// GetType implements Body.
func (*Acquire) GetType() Type { return TypeAcquire }

func (b *Acquire) codeFields(c *coder) {
	codeRecords(c, 1, &b.Candidates, codeLock)
	codeBool(c, 2, &b.IsBlind)
	codeRecords(c, 3, &b.Patches, codePatch)
	codeBool(c, 4, &b.AddsWriteLocks)
	codeBool(c, 5, &b.IsRecovery)
	codeRecords(c, 6, &b.ReleasedRows, codeLock)
}

// Heartbeat extends the lease of the transaction's locks and of the registration Request.CommitID.
type Heartbeat struct {
	// IsBusy is set unless the transaction waits for its client.
	IsBusy bool
	// UnusedKeys have a row lock that PostgreSQL would not hold: the row is absent, or its statement did not write it.
	// A span names an escalated row lock that stands only for absent rows.
	UnusedKeys []keys.Span
	// KeyUsages answers the last reply, in whose Details.LockOwners the Awaited locks lie in the transaction's spans.
	KeyUsages []KeyUsage
	// Recovery follows StatusLocksLost, with which a new leader asks for the locks that a crash has lost. It takes those
	// that are free, under a new token.
	Recovery *Locker
}

// GetType implements Body.
func (*Heartbeat) GetType() Type { return TypeHeartbeat }

func (b *Heartbeat) codeFields(c *coder) {
	codeBool(c, 1, &b.IsBusy)
	codeSpans(c, 2, &b.UnusedKeys)
	codeOptionalRecord(c, 3, &b.Recovery, codeLocker)
	codeRecords(c, 4, &b.KeyUsages, codeKeyUsage)
}

// KeyUsage says whether a transaction has written Key, or has locked its row.
type KeyUsage struct {
	Key    []byte
	IsUsed bool
}

func codeKeyUsage(c *coder, usage *KeyUsage) {
	codeBytes(c, 1, &usage.Key)
	codeBool(c, 2, &usage.IsUsed)
}

// Unlock releases the transaction's locks, and refuses its requests that are still on their way.
type Unlock struct{ noFields }

// GetType implements Body.
func (*Unlock) GetType() Type { return TypeUnlock }

// ListLocks returns Details.LockOwners.
type ListLocks struct {
	// Span, if set, asks for at most one LockOwner, with the first locks of single keys in it that can exclude this transaction's writes.
	Span keys.Span
}

// GetType implements Body.
func (*ListLocks) GetType() Type { return TypeListLocks }

func (b *ListLocks) codeFields(c *coder) {
	codeBytes(c, 1, &b.Span.Start)
	codeBytes(c, 2, &b.Span.End)
}

// LockOwner is one transaction's part of a lock table.
type LockOwner struct {
	TxnID uint64
	// Locker.Locks are the granted locks.
	Locker  Locker
	Awaited []Lock
	// Blockers have only a SessionID.
	Blockers []Locker

	// Only a stored lock table has the remaining fields.
	RemainingLease, IdleTime time.Duration
	// YieldedTo are the transactions whose reads have passed this one's write locks.
	YieldedTo    []uint64
	IsTerminated bool
	// ReservedSize is the growth that CheckGrowth has reserved.
	ReservedSize int64
	// TimeSinceRequest is the age of the last request or grant. It is 0 for a waiter.
	TimeSinceRequest time.Duration
}

func codeLockOwner(c *coder, owner *LockOwner) {
	codeInteger(c, 1, &owner.TxnID)
	codeRecord(c, 2, &owner.Locker, codeLocker)
	codeRecords(c, 3, &owner.Awaited, codeLock)
	codeRecords(c, 4, &owner.Blockers, codeLocker)
	codeInteger(c, 5, &owner.RemainingLease)
	codeInteger(c, 6, &owner.IdleTime)
	codeRecords(c, 7, &owner.YieldedTo, func(c *coder, txnID *uint64) { codeInteger(c, 1, txnID) })
	codeBool(c, 8, &owner.IsTerminated)
	codeInteger(c, 9, &owner.ReservedSize)
	codeInteger(c, 10, &owner.TimeSinceRequest)
}
