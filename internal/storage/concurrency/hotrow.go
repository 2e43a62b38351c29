package concurrency

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// Updates of one row are pipelined: the next one reads the value that is still being replicated, and takes its version
// as the snapshot. That is safe while the transaction keeps its lock token: a later command of the leadership, such as a
// commit or a stored lock table, is applied only if all earlier ones are. Every request but the commit and a blind read
// waits until that snapshot is durable.

// readPipelined answers a read with IsBlind, whose row lock is in a.locks, and reports whether it did. No earlier read
// needs validation. Unless the commit is all that the client will see, a proposed value is returned only for a key that
// also exists durably.
func (a *attempt) readPipelined(body *message.Read) (isAnswered bool, err error) {
	if !body.IsBlind {
		return false, nil
	}
	key := body.Reads[0].Start
	var record mvcc.Record
	err = a.withLock(func() error {
		a.locks = append(a.locks, a.request.Locker.Locks...)
		if err := a.acquireLocked(a.locks); err != nil {
			return err
		}
		if err := a.waitForEarlierCommitsLocked(a.locks[1:]); err != nil {
			return err
		}
		if pending := a.view.findCommitLocked(keys.Span{Start: key}); pending != nil {
			record = pending.getRecord(pending.findWriteIndex(keys.Span{Start: key}))
		}
		return a.takeSnapshotLocked()
	})
	if err != nil {
		return false, err
	}
	isShown := a.request.Locker.Class != 0
	if record.Version == 0 || isShown && record.Exists() {
		stored, err := a.reader.ReadLatest(key)
		if err != nil {
			return false, err
		} else if record.Version == 0 || !stored.Exists() {
			record = stored
		}
	}
	if !record.Exists() {
		// The key may be about to appear or disappear, so the read waits for the commits in flight.
		body.IsBlind = false
		return false, errRepeat
	}
	if a.response.Version = max(a.request.Snapshot, record.Version, a.appliedVersion); a.response.Version > a.appliedVersion {
		a.response.Dependency = a.lockToken
	}
	a.response.Results = append(a.response.Results, kv.Result{Pairs: []kv.Pair{{Key: key, Value: record.Value}}})
	return true, a.withLock(func() error {
		a.locks = a.locks[:1]
		a.finishLockingReadLocked()
		return nil
	})
}

// checkSnapshotLocked admits a request at home only if this leadership has everything up to its snapshot.
func (a *attempt) checkSnapshotLocked() error {
	request := &a.request
	if request.Dependency != 0 {
		if request.Dependency != a.tenant.locks.Find(request.TxnID).GetToken() {
			return message.StatusConflict
		}
		if a.allowsUndurableSnapshot() {
			return nil
		}
		for _, pending := range a.view.proposals {
			if pending.version == request.Snapshot {
				return a.waitLocked(&pending.waiters, message.WaitTimeout)
			}
		}
	}
	// A deposed leader's unconfirmed reply would pass for a value at the snapshot, and validation would accept it.
	if a.isHome && a.appliedVersion < request.Snapshot {
		return errNotLeader
	}
	return nil
}

func (a *attempt) allowsUndurableSnapshot() bool {
	switch body := a.request.Body.(type) {
	case *message.Commit:
		return true
	case *message.Read:
		return body.IsBlind
	case *message.Acquire:
		return body.IsBlind
	default:
		return false
	}
}

// isSeen reports whether a commit that may follow a proposal has that proposal in its snapshot.
func (a *attempt) isSeen(pending *proposal) bool {
	return pending.isOnePhase && a.request.Dependency != 0 && pending.version <= a.request.Snapshot
}
