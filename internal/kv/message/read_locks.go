package message

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
)

// ReadLocks derives the locks of reads: at home if that holds the whole database, and otherwise at the coordinator.
//
// A read takes the locks that its request determines, is executed, and takes those that its result determines. If one
// of the latter is new and its index has been written meanwhile, the read is executed again.
type ReadLocks struct {
	Mode kv.LockMode
	// LocksReads is Locker.LocksReads.
	LocksReads bool
	// Predicate applies to rows, and not to the index entries that lead to them.
	Predicate []byte
	// KeyPredicate is that of kv.ReadOptions.
	KeyPredicate []byte
	Origin       LockOrigin
}

func (l *ReadLocks) appendRead(locks []Lock, span keys.Span, isRow bool) []Lock {
	if !l.LocksReads || !l.Mode.IsValidated() {
		return locks
	}
	lock := Lock{Span: span, Mode: ModeShared, LockOrigin: l.Origin}
	if isRow && !l.Mode.LocksRows() {
		lock.Predicate = l.Predicate
	}
	return append(locks, lock)
}

// MakeRowLock returns the lock of one row. It requires that Mode locks rows.
func (l *ReadLocks) MakeRowLock(key []byte) Lock {
	lock := Lock{Span: keys.Span{Start: key}, Mode: ModeRow, LockOrigin: l.Origin}
	switch l.Mode.GetStrength() {
	case kv.ForKeyShare:
		lock.Mode, lock.Predicate = ModeKeyShare, l.KeyPredicate
	case kv.ForShare:
		lock.Mode = ModeRowShare
	case kv.ForUpdate:
		lock.ExcludesKeyShare = true
	}
	return lock
}

func (l *ReadLocks) appendKey(locks []Lock, key []byte, isRow bool) []Lock {
	if l.Mode.LocksRows() {
		return append(locks, l.MakeRowLock(key))
	}
	return l.appendRead(locks, keys.Span{Start: key}, isRow)
}

// AppendBefore appends the locks that read needs whatever its result.
func (l *ReadLocks) AppendBefore(locks []Lock, read *kv.Read) []Lock {
	switch {
	case l.Mode.SkipsLocked():
	case read.End == nil:
		return l.appendKey(locks, read.Start, !read.IndexJoin)
	case read.Limit == 0:
		return l.appendRead(locks, keys.Span{Start: read.Start, End: read.End}, !read.IndexJoin)
	}
	return locks
}

// AppendAfter appends the locks that result adds. Under kv.LockSkipLocked that is one for each row.
func (l *ReadLocks) AppendAfter(locks []Lock, read *kv.Read, result *kv.Result) []Lock {
	if read.End != nil && read.Limit > 0 {
		locks = l.appendRead(locks, read.GetCoveredSpan(result.Resume), !read.IndexJoin)
	}
	if len(result.JoinedKeys) > 0 {
		for key, rest := fields.SplitPacked(result.JoinedKeys); len(key) > 0; key, rest = fields.SplitPacked(rest) {
			locks = l.appendKey(locks, key, true)
		}
		return locks
	}
	locksPairs := !read.IndexJoin && l.Mode.LocksRows() && (read.End != nil || l.Mode.SkipsLocked())
	for index := range result.Pairs {
		if pair := &result.Pairs[index]; pair.RowKey != nil || locksPairs {
			locks = l.appendKey(locks, pair.GetRowKey(), true)
		}
	}
	return locks
}

// Check is a read that a transaction depends on.
type Check struct {
	Span keys.Span
	// Predicate is as in Lock.
	Predicate []byte
	// Version is a snapshot at which the read had its result. Zero stands for Request.Snapshot.
	Version kv.Version
}

func codeCheck(c *coder, check *Check) {
	codeBytes(c, 1, &check.Span.Start)
	codeBytes(c, 2, &check.Span.End)
	codeBytes(c, 3, &check.Predicate)
	codeInteger(c, 4, &check.Version)
}
