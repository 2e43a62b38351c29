package kvclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// heartbeatInterval is well below the time after which home presumes a coordinator dead.
	heartbeatInterval = 250 * time.Millisecond
	// A running statement sends busyHeartbeatCount heartbeats in that interval, or home would take it for an idle reader.
	busyHeartbeatCount = 3
)

const maxPendingHeartbeatCount = 4

// lease keeps a transaction's locks and its registration alive at home. Short transactions send no heartbeat.
type lease struct {
	database *database
	txnID    uint64
	// terminate is kv.TxnOptions.Terminate.
	terminate func(error)
	// pendingCount is the number of unanswered notifications.
	pendingCount atomic.Int32

	mutex    sync.Mutex
	commitID message.CommitID
	isIdle   bool
	// stallsAt is the time from which a wait for the client counts as idle, or zero outside such a wait.
	stallsAt time.Duration
	// skippedCount is the number of timer events since the last heartbeat.
	skippedCount int
	// unusedKeys is message.Heartbeat.UnusedKeys, and immutable.
	unusedKeys []keys.Span
	// usedKeys is complete while isIdle is set. contested are the locks that the last reply has asked about.
	usedKeys  usedKeys
	contested []message.Lock
	// recovery is nil, or a message.Heartbeat.Recovery without its locks, which are held, reads and deferred.
	recovery              *message.Locker
	held, reads, deferred []message.Lock
	// timer is nil once the lease has ended.
	timer clock.Timer
}

// startLease precedes a request that may leave state at home. It does nothing if there is a lease.
func (t *txn) startLease(txnID uint64) {
	if t.lease != nil {
		return
	}
	runtime := t.database.client.runtime
	if txnID == 0 {
		txnID = runtime.Random() | 1
	}
	started := &lease{database: t.database, txnID: txnID, terminate: t.locks.options.Terminate}
	started.mutex.Lock()
	defer started.mutex.Unlock()
	t.lease, started.timer = started, runtime.AfterFunc(heartbeatInterval/busyHeartbeatCount, started.sendHeartbeat)
}

func (l *lease) setCommitID(id message.CommitID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commitID = id
}

func (l *lease) setIdle(isIdle bool, unusedKeys []keys.Span, used usedKeys) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isIdle, l.unusedKeys, l.usedKeys = isIdle, unusedKeys, used
	}
}

// publishLocks lets the heartbeats of a block or routine that has written recover its locks after a crash, while it sends no
// request, which can also be within a statement. An idle block that has only read loses its locks anyway.
func (t *txn) publishLocks() {
	l, published := &t.locks, t.lease
	if published == nil || !t.locks.isInteractive() {
		return
	}
	published.mutex.Lock()
	defer published.mutex.Unlock()
	if !l.held.hasMoreThanReads {
		published.recovery = nil
		return
	} else if published.recovery == nil {
		published.recovery = &message.Locker{LocksReads: true, Writes: true, SkipsAdmission: true, SessionID: l.options.SessionID}
	}
	published.recovery.Class = l.class
	heldCount, readCount := min(l.held.publishedCount, len(published.held)), min(t.reads.publishedCount, len(published.reads))
	published.held = append(published.held[:heldCount], l.held.locks[heldCount:]...)
	published.reads = t.appendReadLocks(published.reads[:readCount], t.reads.checks[readCount:])
	published.deferred = append(published.deferred[:0], l.deferred.locks...)
	// A scan can still extend the last check.
	l.held.publishedCount, t.reads.publishedCount = len(l.held.locks), max(0, len(t.reads.checks)-1)
}

// getRecovery returns nil if there is nothing to recover, and once the lease has ended.
func (l *lease) getRecovery() *message.Locker {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timer == nil || l.recovery == nil {
		return nil
	}
	recovery := *l.recovery
	recovery.Locks = slices.Concat(l.held, l.reads, l.deferred)
	return &recovery
}

// stallTimeout is the wait within a statement that distinguishes a client which has stopped from a slow one.
const stallTimeout = 500 * time.Millisecond

// SetClientWait implements kv.Txn.
func (t *txn) SetClientWait(isWaiting bool) {
	if l := t.lease; l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.stallsAt = 0
		if isWaiting {
			l.stallsAt = l.database.client.runtime.Now() + stallTimeout
		}
	}
}

func (l *lease) sendHeartbeat() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timer == nil {
		return
	}
	isIdle := l.isIdle || l.stallsAt != 0 && l.stallsAt <= l.database.client.runtime.Now()
	l.timer = l.database.client.runtime.AfterFunc(heartbeatInterval/busyHeartbeatCount, l.sendHeartbeat)
	l.skippedCount++
	// The additional heartbeats leave the allowance of unanswered ones to the regular ones.
	if pendingCount := l.pendingCount.Load(); !isIdle && pendingCount == 0 || l.skippedCount >= busyHeartbeatCount && pendingCount < maxPendingHeartbeatCount {
		l.skippedCount = 0
		heartbeat := &message.Heartbeat{IsBusy: !isIdle, UnusedKeys: l.unusedKeys}
		if l.isIdle {
			heartbeat.KeyUsages = l.usedKeys.describeUsage(l.contested)
		}
		l.notifyHome(message.Request{Body: heartbeat, CommitID: l.commitID})
	}
}

// notifyHome sends request in the background. A lost notification only lets the lease expire.
func (l *lease) notifyHome(request message.Request) {
	request.TxnID = l.txnID
	l.pendingCount.Add(1)
	l.database.client.runtime.Go(func() {
		defer l.pendingCount.Add(-1)
		var response message.Response
		err := l.database.send(context.Background(), l.database.prefix, &request, &response)
		if err == nil {
			l.recordContestedKeys(response.Details)
		} else if hasStatus(err, message.StatusLocksLost) {
			if recovery := l.getRecovery(); recovery != nil {
				request.Body = &message.Heartbeat{Recovery: recovery}
				err = l.database.send(context.Background(), l.database.prefix, &request, new(message.Response))
			}
		}
		if hasStatus(err, message.StatusTerminated) && l.terminate != nil && l.stop() {
			l.terminate(newTerminationError())
		}
	})
}

func (l *lease) recordContestedKeys(details *message.Details) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.contested = nil
	if details != nil && len(details.LockOwners) > 0 {
		l.contested = details.LockOwners[0].Awaited
	}
}

// stop ends the heartbeats, and reports whether they were still being sent.
func (l *lease) stop() (wasRunning bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if wasRunning = l.timer != nil; wasRunning {
		l.timer.Stop()
	}
	l.timer = nil
	return wasRunning
}

// releaseAllLocks waits for the release of row and table locks. The client's next statement, or another execution of this one, may
// try them with NOWAIT or SKIP LOCKED.
func (t *txn) releaseAllLocks() {
	t.endLease((t.locks.held.hasMoreThanReads || t.locks.hasImplicitRowLocks) && t.tryUnlock())
}

// tryUnlock reports whether home has released the locks within heartbeatInterval.
func (t *txn) tryUnlock() bool {
	if t.lease == nil {
		return true
	}
	t.meter.PauseForNetwork()
	defer t.meter.Resume()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer t.database.client.runtime.AfterFunc(heartbeatInterval, cancel).Stop()
	return t.database.send(ctx, t.database.prefix, &message.Request{Body: &message.Unlock{}, TxnID: t.lease.txnID}, new(message.Response)) == nil
}

// endLease also releases the locks, unless home has. A later lock gets a new ID, which a release in flight cannot affect.
func (t *txn) endLease(isReleased bool) {
	ended := t.lease
	t.lease, t.locks.token = nil, 0
	if ended == nil {
		return
	}
	ended.stop()
	if !isReleased {
		ended.notifyHome(message.Request{Body: &message.Unlock{}})
	}
}
