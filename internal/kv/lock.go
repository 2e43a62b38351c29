package kv

import "github.com/baltra/baltradb/internal/keys"

// LockMode selects the row locks of a read: on each returned row (the row's key under IndexJoin), and on the key of a
// point read even if it is absent. Such a read returns the latest committed values, and advances the snapshot if
// necessary; it returns ErrConflict if an earlier read has changed since.
//
// It is a wait policy, combined by | with a strength if the policy locks rows.
type LockMode uint8

// The wait policies.
const (
	LockNone       LockMode = iota
	LockWait                // Wait for the holder; a deadlock is 40P01.
	LockNoWait              // Fail with 55P03 if another transaction holds a lock.
	LockSkipLocked          // Omit the rows that another transaction has locked. Only the returned rows count as read.
	// LockNoneNoWait finds the rows that a later read locks without waiting. It does not wait for their writers either.
	LockNoneNoWait
	// LockCandidates finds the rows that a later read locks under LockSkipLocked. It does not count as a read.
	LockCandidates

	policyMask LockMode = 7
)

// The strengths, which conflict as PostgreSQL's locking clauses do.
const (
	ForNoKeyUpdate LockMode = iota * (policyMask + 1)
	// ForKeyShare requires ReadOptions.IsLockOnly, because it protects only the existence of a row.
	ForKeyShare
	ForShare
	ForUpdate
)

// GetPolicy returns m without its strength.
func (m LockMode) GetPolicy() LockMode { return m & policyMask }

// GetStrength returns m without its wait policy.
func (m LockMode) GetStrength() LockMode { return m &^ policyMask }

// LocksRows reports whether m takes row locks.
func (m LockMode) LocksRows() bool { return m != LockNone && m.GetPolicy() < LockNoneNoWait }

// IsExclusiveWait reports whether m waits for a lock that excludes its own kind.
func (m LockMode) IsExclusiveWait() bool {
	return m == LockWait|ForNoKeyUpdate || m == LockWait|ForUpdate
}

// SkipsLocked reports whether the policy is LockSkipLocked.
func (m LockMode) SkipsLocked() bool { return m.GetPolicy() == LockSkipLocked }

// IsNoWait reports whether a read fails in place of a wait.
func (m LockMode) IsNoWait() bool { return m.GetPolicy() == LockNoWait || m == LockNoneNoWait }

// IsValidated reports whether the transaction depends on the absence of the rows that a read did not return.
func (m LockMode) IsValidated() bool { return !m.SkipsLocked() && m != LockCandidates }

// SpanLockMode selects whom a span lock excludes.
type SpanLockMode uint8

// The span lock modes. AccessShare to AccessExclusive have the numbers and the conflicts of PostgreSQL's table lock modes, in
// which a read counts as AccessShare, a row lock as RowShare and a write as RowExclusive.
const (
	// ExcludeWriters is ShareRowExclusive that also excludes the row locks which precede writes.
	ExcludeWriters SpanLockMode = iota
	AccessShare
	RowShare
	RowExclusive
	ShareUpdateExclusive
	Share
	ShareRowExclusive
	Exclusive
	// AccessExclusive does not exclude the reads of a read-only transaction, or those at an older snapshot. On the key of a
	// sequence, it excludes changes of its state.
	AccessExclusive
	// FreezeSequence is AccessExclusive on the key of a sequence whose state the transaction copies. No validation covers that
	// read, so the transaction fails with ErrConflict if it loses the lock.
	FreezeSequence
)

// RecordLock is the lock of a write of every catalog record in Span. In a deadlock, a reader can pass it.
type RecordLock struct {
	Span keys.Span
	// IndexID is zero, or an index that the writers of the record's table lock. A wait for one of those has no time limit.
	IndexID uint32
	// IsExclusive extends that to the table's readers, for DDL that takes ACCESS EXCLUSIVE in PostgreSQL.
	IsExclusive bool
	// ExcludesOnlyWriters lets the readers of Span proceed.
	ExcludesOnlyWriters bool
}

// Statement describes an SQL statement to the lock manager, which learns from it what to lock.
type Statement struct {
	// Shape is a hash of the text without its constants.
	Shape uint32
	// Writes is set if the statement is known to write. Any other may write too.
	Writes bool
	// IsVisible is set if the client sees values that the statement reads.
	IsVisible bool
	// IsReadOnly is set in a read-only transaction, which takes no lock and never waits for one.
	IsReadOnly bool
	// IsReplayable is set if the caller can execute the transaction again after 40P01.
	IsReplayable bool
	// SharesCatalog makes Txn.ShareSpan lock even in a transaction that is not Interactive.
	SharesCatalog bool
	// AdoptSchema, if set, is called in place of failing with ErrSchemaChanged, and returns the schema version to continue
	// under. It is for a statement that cannot be executed again, or that DDL keeps restarting.
	AdoptSchema func() (Version, error)
}

// LockInfo describes one granted or awaited lock to an operator.
type LockInfo struct {
	SessionID uint64
	Span      keys.Span
	Mode      string
	IsGranted bool
	// BlockerSessionIDs are the sessions that an awaited lock's transaction waits for.
	BlockerSessionIDs []uint64
}
