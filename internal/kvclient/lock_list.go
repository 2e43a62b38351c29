package kvclient

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxLockListSize is the size in bytes above which a list has one lock per index and mode.
const maxLockListSize = 1 << 20

// lockOverhead is the memory of a listed lock, beyond its bytes.
const lockOverhead = 192

// lockList is a list of locks that is bounded in size. It owns their keys.
type lockList struct {
	locks []message.Lock
	// wide are those of locks that have a span.
	wide []message.Lock
	size int
	// hasMoreThanReads is set once the list has held a mode that is no read, until a rollback leaves none.
	hasMoreThanReads bool
	// isUnordered is set if a lock may have a lower position than one of an earlier statement.
	isUnordered bool
	// publishedCount is the number of leading locks that are unchanged since publishLocks.
	publishedCount int
	arena          []byte
}

func (l *lockList) add(locks ...message.Lock) {
	for _, lock := range locks {
		if l.covers(&lock) {
			continue
		}
		lock.Span = keys.Span{Start: retain(&l.arena, lock.Span.Start), End: retain(&l.arena, lock.Span.End)}
		l.locks, l.hasMoreThanReads = append(l.locks, lock), l.hasMoreThanReads || !lock.Mode.IsRead()
		if !lock.Span.IsPoint() {
			l.wide = append(l.wide, lock)
		} else if l.size += lockOverhead + len(lock.Span.Start) + len(lock.Before) + len(lock.After); l.size > maxLockListSize {
			l.widen()
		}
	}
}

// covers reports whether a span lock of the list makes lock needless.
func (l *lockList) covers(lock *message.Lock) bool {
	return slices.ContainsFunc(l.wide, func(wide message.Lock) bool {
		return wide.Mode == lock.Mode && wide.Position <= lock.Position && lock.Span.IsWithin(wide.Span) && (len(wide.After) == 0 || len(lock.After) > 0)
	})
}

// widen replaces each lock of a key by that of its index, or beyond maxLockedSpanCount by that of the database.
func (l *lockList) widen() {
	locks := l.locks
	*l = lockList{hasMoreThanReads: l.hasMoreThanReads, isUnordered: l.isUnordered}
	for _, lock := range locks {
		if lock.Span.IsPoint() && !l.covers(&lock) {
			lock.Span, lock.Predicate = keys.MakeEnclosingIndexSpan(lock.Span.Start), nil
			if len(l.wide) >= maxLockedSpanCount {
				lock.Span = keys.RelativeSpan
			}
			if lock.Mode.IsWrite() {
				lock.Before = fields.UnknownRow
				if len(lock.After) > 0 {
					lock.After = fields.UnknownRow
				}
			}
		}
		l.add(lock)
	}
}

// rollBackTo removes the locks that were added after savepoint, apart from those of reads.
func (l *lockList) rollBackTo(savepoint kv.Savepoint) {
	isLater := func(lock message.Lock) bool { return lock.Position >= savepoint && !lock.Mode.IsRead() }
	// Positions ascend, apart from those within one statement.
	start := len(l.locks)
	for start > 0 && (l.isUnordered || l.locks[start-1].Position >= savepoint || l.locks[start-1].Mode.IsRead()) {
		start--
	}
	count := start + len(slices.DeleteFunc(l.locks[start:], isLater))
	l.locks, l.publishedCount = l.locks[:count], min(l.publishedCount, start)
	l.wide = slices.DeleteFunc(l.wide, isLater)
	l.hasMoreThanReads = l.hasMoreThanReads && slices.ContainsFunc(l.locks, func(lock message.Lock) bool { return !lock.Mode.IsRead() })
}

// maxLockedScanCount bounds lockState.lockedScans.
const maxLockedScanCount = 8

// recordLockedScans remembers the unfinished scans of reads that home has locked whole.
func (t *txn) recordLockedScans(reads []kv.Read, results []kv.Result, deriver *message.ReadLocks) {
	for index := range results {
		if read := &reads[index]; results[index].Resume != nil && read.Limit == 0 && !read.IndexJoin && t.isProtected() && deriver.Mode.IsValidated() {
			lock := message.Lock{Span: keys.Span{Start: bytes.Clone(read.Start), End: bytes.Clone(read.End)}, Predicate: deriver.Predicate}
			t.locks.lockedScans = append(t.locks.lockedScans[max(0, len(t.locks.lockedScans)+1-maxLockedScanCount):], lock)
		}
	}
}
