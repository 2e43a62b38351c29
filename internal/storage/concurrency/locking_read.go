package concurrency

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/locktable"
)

// maxTentativeWriteCount is the most row locks of one request that come with write locks.
const maxTentativeWriteCount = 8

// readAndLock serves a read with a locker, for a database that is one range, as message.ReadLocks describes. It reads
// the latest values. If they are newer than the snapshot, that advances or the coordinator is told to advance it.
func (a *attempt) readAndLock(body *message.Read) error {
	if !a.bounds.ContainsSpan(keys.RelativeSpan) {
		return message.StatusWrongRange
	}
	locker := a.request.Locker
	deriver := message.ReadLocks{Mode: body.Lock, LocksReads: locker.LocksReads, KeyPredicate: body.KeyPredicate, Origin: locker.LockOrigin}
	if locker.LocksReads {
		deriver.Predicate = fields.MakePredicate(body.Program, body.IsPacked || body.IsProjected)
	}
	a.locks = a.locks[:0]
	for index := range body.Reads {
		a.locks = deriver.AppendBefore(a.locks, &body.Reads[index])
	}
	impliedCount := len(a.locks)
	if isAnswered, err := a.readPipelined(body); isAnswered || err != nil {
		return err
	}
	a.clearRejectedRowShapes(a.locks[:impliedCount], deriver.Predicate)
	var state lockedSnapshot
	err := a.withLock(func() error {
		err := a.acquireListedLocked(a.locks[:impliedCount])
		if err == nil {
			state = a.describeSnapshotLocked()
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := a.executeLockingReads(body, &deriver); err != nil {
		return err
	}
	a.locks = a.locks[:impliedCount]
	for index := range a.response.Results {
		a.locks = deriver.AppendAfter(a.locks, &body.Reads[index], &a.response.Results[index])
	}
	a.clearRejectedRowShapes(a.locks[impliedCount:], deriver.Predicate)
	if err := a.withLock(func() error { return a.lockResultsLocked(a.locks[impliedCount:], state) }); err != nil {
		return err
	}
	return a.advanceSnapshot(body)
}

// clearRejectedRowShapes prevents an update lock of each row in locks that fails the filter of encodedPredicate, and that another
// transaction has locked. No write follows from such a read, and a wait for that row lock would reveal a row that a policy hides.
func (a *attempt) clearRejectedRowShapes(locks []message.Lock, encodedPredicate []byte) {
	isRowRead := func(lock message.Lock) bool {
		return lock.Mode == message.ModeShared && lock.Span.IsPoint() && lock.Predicate != nil
	}
	if !slices.ContainsFunc(locks, isRowRead) {
		return
	}
	var contested []*message.Lock
	_ = a.withLock(func() error {
		for index := range locks {
			if isRowRead(locks[index]) && a.getLocksLocked().HasOtherRowLock(a.lockOwner, locks[index].Span.Start) {
				contested = append(contested, &locks[index])
			}
		}
		return nil
	})
	if len(contested) == 0 {
		return
	}
	predicate := fields.LoadPredicate(encodedPredicate)
	for index := 0; index < len(contested) && predicate.HasFilter(); index++ {
		// The read itself meets the same error.
		if record, err := a.reader.ReadLatest(contested[index].Span.Start); err == nil && record.Exists() {
			if !predicate.Changes(record.Value, nil) {
				contested[index].Shape = 0
			}
			a.reader.ReleaseValue()
		}
	}
}

// lockedSnapshot is the state of the owner's locks when a read took its snapshot.
type lockedSnapshot struct {
	grantSerial uint64
	// missedCommits precede those locks, but not the snapshot.
	missedCommits []*proposal
}

func (a *attempt) describeSnapshotLocked() lockedSnapshot {
	state := lockedSnapshot{grantSerial: a.lockOwner.GetGrantSerial()}
	for _, pending := range a.view.proposals {
		if pending.isOnePhase && pending.lockSerial <= state.grantSerial {
			state.missedCommits = append(state.missedCommits, pending)
		}
	}
	return state
}

func (a *attempt) executeLockingReads(body *message.Read, deriver *message.ReadLocks) error {
	options, err := a.makeReadOptions(body, a.appliedVersion)
	if err != nil {
		return err
	}
	if body.Lock.SkipsLocked() {
		options.ShouldSkip = func(rowKey []byte) bool {
			a.tenant.mutex.Lock()
			defer a.tenant.mutex.Unlock()
			return !a.tryAcquireLocked(deriver.MakeRowLock(rowKey))
		}
		options.IsLocked = func(rowKey []byte) bool {
			a.tenant.mutex.Lock()
			defer a.tenant.mutex.Unlock()
			return a.checkOwnerLocked() == nil && a.tenant.locks.HasActiveRowHolder(a.lockOwner, deriver.MakeRowLock(rowKey), a.now)
		}
	}
	return a.executeReads(body, options)
}

// lockResultsLocked takes the locks that the results have added. The reads are repeated if they can have changed before
// one of those.
func (a *attempt) lockResultsLocked(added []message.Lock, state lockedSnapshot) error {
	if err := a.acquireLocked(added); err != nil {
		return err
	}
	if err := a.waitForEarlierCommitsLocked(added); err != nil {
		return err
	}
	if escalated, isFound := a.lockOwner.GetEscalatedSpan(); isFound {
		// The coordinator reads all of that span at this snapshot.
		added = append(slices.Clip(added), message.Lock{Span: escalated})
	}
	if a.lockOwner.GetGrantSerial() != state.grantSerial && a.isAnyWrittenSince(added, a.appliedVersion) {
		return errRepeat
	}
	// An earlier attempt may have taken the locks.
	for _, missed := range state.missedCommits {
		if slices.ContainsFunc(added, func(lock message.Lock) bool { return missed.findWrite(lock.Span) != nil }) {
			return errRepeat
		}
	}
	a.finishLockingReadLocked()
	return nil
}

func (a *attempt) isAnyWrittenSince(locks []message.Lock, version kv.Version) bool {
	return slices.ContainsFunc(locks, func(lock message.Lock) bool { return a.view.writtenAt.get(lock.Span) > version })
}

// finishLockingReadLocked adds a write lock to each row lock in a.locks, if the statement writes and that needs no wait.
// The statement then ends without another request.
func (a *attempt) finishLockingReadLocked() {
	locker := a.request.Locker
	a.tenant.locks.Withdraw(a.lockOwner, a.now)
	a.finishLockWorkLocked(0)
	if !locker.Writes || locker.Class == 0 || len(a.locks) > maxTentativeWriteCount {
		return
	}
	for _, lock := range a.locks {
		if lock.Mode == message.ModeRow && !a.tryAcquireLocked(locktable.MakeTentativeWrite(lock.Span.Start, lock.LockOrigin)) {
			return
		}
	}
	a.response.HasWriteLocks = true
}

// advanceSnapshot makes the snapshot of a locking read's reply one at which its results and the earlier reads hold.
func (a *attempt) advanceSnapshot(body *message.Read) (err error) {
	request := &a.request
	isStale := request.Snapshot == 0 || body.CanAdvance && len(body.Checks) == 0 || a.reader.NewestVersion > request.Snapshot
	for index := 0; index < len(a.response.Results) && !isStale && err == nil; index++ {
		isStale, err = a.reader.HasDeletions(body.Reads[index].GetCoveredSpan(a.response.Results[index].Resume), request.Snapshot)
	}
	switch {
	case err != nil || !isStale:
		return err
	case !body.CanAdvance:
		return message.StatusStale
	}
	a.response.Version = a.appliedVersion
	return a.validateChecks(body.Checks, a.appliedVersion)
}
