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

// rowLocks derives the write locks of a statement from its row locks, and finds those that it has not needed.
type rowLocks struct {
	txn *txn
	// lockedRows has the rows that the statement has locked, as far as their write locks will need them.
	lockedRows map[string]lockedRow
	// hasRejectedRow is set if one of lockedRows may have had all of its reads rejected.
	hasRejectedRow bool
	// needsPreciseWriteLocks is set from RequirePreciseWriteLocks until the next statement.
	needsPreciseWriteLocks bool
	// unusedKeys is the next message.Heartbeat.UnusedKeys, and unusedRowKeys has the lockedRow.rowKey of each.
	unusedKeys    []keys.Span
	unusedRowKeys [][]byte
	// usedIndexes are those in which the transaction has locked an existing row or written.
	usedIndexes message.IndexSet
	usedKeys    usedKeys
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

// maxLockedRowCount bounds rowLocks.lockedRows. The write lock of any other row conflicts with every read of its key.
const maxLockedRowCount = 1024

// recordRowLocks follows a read that has taken the row locks in locks.
func (r *rowLocks) recordRowLocks(locks []message.Lock, results []kv.Result, hasWriteLocks bool) {
	l := &r.txn.locks
	for _, lock := range locks {
		if lock.Mode.IsRead() {
			continue
		}
		if r.txn.locks.needsReadLocks() {
			l.held.add(lock)
		}
		if previous, isListed := r.lockedRows[string(lock.Span.Start)]; lock.Mode == message.ModeRow && (isListed || len(r.lockedRows) < maxLockedRowCount) {
			if r.lockedRows == nil {
				r.lockedRows = map[string]lockedRow{}
			}
			row := lockedRow{
				isForWrite: l.statement.Writes, position: cmp.Or(previous.position, lock.Position), readCount: previous.readCount + 1, rejectedCount: previous.rejectedCount,
			}
			if hasWriteLocks {
				row.tentativePosition = lock.Position
			}
			r.lockedRows[string(lock.Span.Start)] = row
		}
	}
	for index := 0; index < len(results) && len(r.lockedRows) > 0; index++ {
		for _, pair := range results[index].Pairs {
			if pair.RowKey != nil {
				r.setSummary(pair.Key, fields.UnknownRow, pair.RowKey)
			}
			r.setSummary(pair.GetRowKey(), pair.Value, nil)
		}
	}
}

// maxUnusedKeyCount bounds rowLocks.unusedKeys.
const maxUnusedKeyCount = 64

// collectUnusedKeys follows a statement. It does not modify the previous list, which a heartbeat may be sending.
func (r *rowLocks) collectUnusedKeys() {
	previousKeys, previousRowKeys := r.unusedKeys, r.unusedRowKeys
	r.unusedKeys, r.unusedRowKeys = nil, nil
	add := func(key, rowKey []byte) {
		if len(r.unusedKeys) < maxUnusedKeyCount && !r.txn.IsWrittenSince(key, 1) && (rowKey == nil || !r.txn.IsWrittenSince(rowKey, 1)) {
			r.unusedKeys, r.unusedRowKeys = append(r.unusedKeys, keys.Span{Start: key}), append(r.unusedRowKeys, rowKey)
		}
	}
	for index, unused := range previousKeys {
		if _, isLockedAgain := r.lockedRows[string(unused.Start)]; !isLockedAgain {
			add(unused.Start, previousRowKeys[index])
		}
	}
	for key, row := range r.lockedRows {
		if row.isForWrite || row.summary == nil {
			add([]byte(key), row.rowKey)
		}
	}
}

// recordFoundRows follows every read that locks rows, even if an escalated lock has covered it.
func (r *rowLocks) recordFoundRows(results []kv.Result) {
	for index := range results {
		for _, pair := range results[index].Pairs {
			r.markKeyUsed(pair.Key)
			r.markKeyUsed(pair.GetRowKey())
		}
	}
}

func (r *rowLocks) markKeyUsed(key []byte) {
	r.usedIndexes |= message.MakeIndexSet(keys.Span{Start: key})
	if r.txn.locks.isInteractive() {
		r.usedKeys.add(key, r.txn.database.client.config.SpillDirectory)
	}
}

// listUnusedLocks returns unusedKeys, and the spans of the escalated row locks that stand only for absent rows.
func (r *rowLocks) listUnusedLocks() []keys.Span {
	unused := slices.Clip(r.unusedKeys)
	for _, held := range r.txn.locks.heldSpans.wide {
		if held.Mode == message.ModeRow && message.MakeIndexSet(held.Span)&r.usedIndexes == 0 {
			unused = append(unused, held.Span)
		}
	}
	return unused
}

func (r *rowLocks) setSummary(key, value, rowKey []byte) {
	if row, isLocked := r.lockedRows[string(key)]; isLocked {
		row.summary, row.rowKey = fields.Summarize(value), bytes.Clone(rowKey)
		r.lockedRows[string(key)] = row
	}
}

// makeWriteLock returns the lock for storing value, and whether a tentative lock already covers it.
func (r *rowLocks) makeWriteLock(key, value []byte, mode message.LockMode, isAbsent bool) (lock message.Lock, isCovered bool) {
	lock = message.Lock{Span: keys.Span{Start: key}, Mode: mode, Before: fields.UnknownRow, After: fields.Summarize(value), LockOrigin: r.txn.makeLockOrigin()}
	row, isLocked := r.lockedRows[string(key)]
	if isAbsent || isLocked {
		lock.Before = row.summary
	}
	if isCovered = row.tentativePosition != 0 && len(value) > 0; isCovered {
		lock.Position = row.tentativePosition
	}
	return lock, isCovered
}

// RequirePreciseWriteLocks implements kv.Txn.
func (t *txn) RequirePreciseWriteLocks() { t.rows.needsPreciseWriteLocks = true }

// trackWrite precedes the buffering of a write or a condition. In a transaction that locks its writes, its lock must
// be granted before the statement ends.
func (r *rowLocks) trackWrite(key []byte, added *version, isAbsent bool) error {
	t := r.txn
	l := &t.locks
	l.writeAttempt = max(l.writeAttempt, writeTried)
	r.markKeyUsed(key)
	if !t.locks.needsWriteLocks() {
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
	lock, isCovered := r.makeWriteLock(key, added.value, message.ModeWrite, isAbsent)
	if _, isLocked := r.lockedRows[string(key)]; isLocked {
		// A later write of the key replaces this one's value.
		r.lockedRows[string(key)] = lockedRow{summary: lock.After}
	} else if !isAbsent {
		previous, err := t.writes.findWrite(key, 0)
		if err != nil {
			return err
		} else if previous != nil {
			lock.Before = fields.Summarize(previous.value)
		}
	}
	if isCovered && !r.needsPreciseWriteLocks {
		l.deferred.add(lock)
	} else {
		l.pending.add(lock)
	}
	return nil
}
