package kvclient

import (
	"bytes"
	"cmp"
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

// lockedRow is a row that the current statement has locked and may write.
type lockedRow struct {
	// summary is the fields.Summarize of the stored value.
	summary []byte
	// tentativePosition is that of a write lock that home has granted with the row lock, or zero.
	tentativePosition kv.Savepoint
	// isForWrite is set if a statement that writes has taken the lock.
	isForWrite bool
	// rowKey is the key of the row, if the lock is that of its index entry.
	rowKey []byte
	// position is that of the first of readCount locking reads, of which the caller has rejected rejectedCount.
	position                 kv.Savepoint
	readCount, rejectedCount int
}

// maxLockedRowCount bounds lockState.lockedRows. The write lock of any other row conflicts with every read of its key.
const maxLockedRowCount = 1024

// recordRowLocks follows a read that has taken the row locks in locks.
func (t *txn) recordRowLocks(locks []message.Lock, results []kv.Result, hasWriteLocks bool) {
	l := &t.locks
	for _, lock := range locks {
		if lock.Mode.IsRead() {
			continue
		}
		if t.wantsReadLocks() {
			l.held.add(lock)
		}
		if previous, isListed := l.lockedRows[string(lock.Span.Start)]; lock.Mode == message.ModeRow && (isListed || len(l.lockedRows) < maxLockedRowCount) {
			if l.lockedRows == nil {
				l.lockedRows = map[string]lockedRow{}
			}
			row := lockedRow{
				isForWrite: l.statement.Writes, position: cmp.Or(previous.position, lock.Position), readCount: previous.readCount + 1, rejectedCount: previous.rejectedCount,
			}
			if hasWriteLocks {
				row.tentativePosition = lock.Position
			}
			l.lockedRows[string(lock.Span.Start)] = row
		}
	}
	for index := 0; index < len(results) && len(l.lockedRows) > 0; index++ {
		for _, pair := range results[index].Pairs {
			if pair.RowKey != nil {
				l.setSummary(pair.Key, fields.UnknownRow, pair.RowKey)
			}
			l.setSummary(pair.GetRowKey(), pair.Value, nil)
		}
	}
}

// maxUnusedKeyCount bounds lockState.unusedKeys.
const maxUnusedKeyCount = 64

// collectUnusedKeys follows a statement. It does not modify the previous list, which a heartbeat may be sending.
func (t *txn) collectUnusedKeys() {
	l := &t.locks
	previousKeys, previousRowKeys := l.unusedKeys, l.unusedRowKeys
	l.unusedKeys, l.unusedRowKeys = nil, nil
	add := func(key, rowKey []byte) {
		if len(l.unusedKeys) < maxUnusedKeyCount && !t.IsWrittenSince(key, 1) && (rowKey == nil || !t.IsWrittenSince(rowKey, 1)) {
			l.unusedKeys, l.unusedRowKeys = append(l.unusedKeys, keys.Span{Start: key}), append(l.unusedRowKeys, rowKey)
		}
	}
	for index, unused := range previousKeys {
		if _, isLockedAgain := l.lockedRows[string(unused.Start)]; !isLockedAgain {
			add(unused.Start, previousRowKeys[index])
		}
	}
	for key, row := range l.lockedRows {
		if row.isForWrite || row.summary == nil {
			add([]byte(key), row.rowKey)
		}
	}
}

func (l *lockState) setSummary(key, value, rowKey []byte) {
	if row, isLocked := l.lockedRows[string(key)]; isLocked {
		row.summary, row.rowKey = fields.Summarize(value), bytes.Clone(rowKey)
		l.lockedRows[string(key)] = row
	}
}

// makeWriteLock returns the lock for storing value, and whether a tentative lock already covers it.
func (t *txn) makeWriteLock(key, value []byte, mode message.LockMode, isAbsent bool) (lock message.Lock, isCovered bool) {
	lock = message.Lock{Span: keys.Span{Start: key}, Mode: mode, Before: fields.UnknownRow, After: fields.Summarize(value), LockOrigin: t.makeLockOrigin()}
	row, isLocked := t.locks.lockedRows[string(key)]
	if isAbsent || isLocked {
		lock.Before = row.summary
	}
	if isCovered = row.tentativePosition != 0 && len(value) > 0; isCovered {
		lock.Position = row.tentativePosition
	}
	return lock, isCovered
}

// trackWrite precedes the buffering of a write or a condition. In a transaction that locks its writes, its lock must
// be granted before the statement ends.
func (t *txn) trackWrite(key []byte, added *version, isAbsent bool) error {
	l := &t.locks
	l.hasTriedWrite = true
	if !t.wantsWriteLocks() {
		return nil
	}
	wide := message.Lock{Span: keys.Span{Start: key}, Mode: message.ModeWrite, After: added.value, LockOrigin: t.makeLockOrigin()}
	if !added.isWrite {
		wide.Mode = message.ModeExists
	}
	if l.heldSpans.covers(&wide) || l.pending.covers(&wide) {
		return nil
	} else if !added.isWrite {
		l.pending.add(wide)
		return nil
	}
	lock, isCovered := t.makeWriteLock(key, added.value, message.ModeWrite, isAbsent)
	if _, isLocked := l.lockedRows[string(key)]; isLocked {
		// A later write of the key replaces this one's value.
		l.lockedRows[string(key)] = lockedRow{summary: lock.After}
	} else if !isAbsent {
		previous, err := t.writes.findWrite(key, 0)
		if err != nil {
			return err
		} else if previous != nil {
			lock.Before = fields.Summarize(previous.value)
		}
	}
	if isCovered {
		l.deferred.add(lock)
	} else {
		l.pending.add(lock)
	}
	return nil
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
