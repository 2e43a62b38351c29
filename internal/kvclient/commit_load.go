package kvclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// A split database commits far fewer transactions per second than a whole one, and they queue without saturating any node. Its
// excess is refused before it executes. A stall, such as a failover or a lock wait, finishes too few commits to count.
const (
	// A period is slow if at least minMeasuredCommitCount commits have finished in it, and on average each has taken maxCommitDelay
	// longer than twice the fastest so far. Two in a row are an overload.
	commitLoadPeriod, maxCommitDelay = 150 * time.Millisecond, 50 * time.Millisecond
	minMeasuredCommitCount           = 32
	// minCommitLimit is the number of concurrent commits that is never refused.
	minCommitLimit = 64
)

// commitLoad limits the small two-phase commits of one database on this node. It is safe for concurrent use.
type commitLoad struct {
	hasLimit atomic.Bool

	mutex        sync.Mutex
	runningCount int
	// limit bounds runningCount during an overload, and is zero otherwise.
	limit       int
	minDuration time.Duration
	wasSlow     bool

	// These describe the current period.
	startedAt, totalDuration time.Duration
	finishedCount            int
	hasRefused               bool
}

// isRefusable is true for a new statement, but for no block, batch or work of an operator.
func (t *txn) isRefusable() bool {
	return !t.locks.isInteractive() && !t.meter.IsCommitting() && t.schemaChangedAt == 0 && len(t.forwardedCommits) == 0 &&
		!t.locks.options.IsAdmitted && !t.locks.options.IgnoresStorageBudget && t.database.operatorFlag == 0
}

// checkCommitLoad refuses a statement that writes before its first read or write, if its commit would now be refused.
func (t *txn) checkCommitLoad() error {
	load := &t.database.commitLoad
	if !load.hasLimit.Load() || !t.locks.statement.Writes || t.snapshot != 0 || !t.writes.isEmpty() || !t.isRefusable() {
		return nil
	}
	load.mutex.Lock()
	defer load.mutex.Unlock()
	if load.admitLocked(t.database.client.runtime.Now(), true) {
		return nil
	}
	return newCommitOverloadError()
}

// startCommit reports whether a commit may start, in which case finishCommit must follow.
func (l *commitLoad) startCommit(now time.Duration, isRefusable bool) (isStarted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isStarted = l.admitLocked(now, isRefusable); isStarted {
		l.runningCount++
	}
	return isStarted
}

func (l *commitLoad) admitLocked(now time.Duration, isRefusable bool) bool {
	if elapsed := now - l.startedAt; elapsed >= commitLoadPeriod {
		l.endPeriodLocked(elapsed)
		l.hasLimit.Store(l.limit > 0)
		l.startedAt, l.totalDuration, l.finishedCount, l.hasRefused = now, 0, 0, false
	}
	isRefused := isRefusable && l.limit > 0 && l.runningCount >= l.limit
	l.hasRefused = l.hasRefused || isRefused
	return !isRefused
}

// endPeriodLocked sets the limit at which commits at the period's rate would wait for half of maxCommitDelay.
func (l *commitLoad) endPeriodLocked(elapsed time.Duration) {
	isMeasured := l.finishedCount >= minMeasuredCommitCount
	isSlow := isMeasured && l.totalDuration > (2*l.minDuration+maxCommitDelay)*time.Duration(l.finishedCount)
	l.limit = 0
	if isSlow && l.wasSlow || isMeasured && l.hasRefused {
		l.limit = max(minCommitLimit, int((2*l.minDuration+maxCommitDelay/2)*time.Duration(l.finishedCount)/elapsed))
	}
	l.wasSlow = isSlow
}

func (l *commitLoad) finishCommit(duration time.Duration, isCommitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	if !isCommitted {
		return
	}
	if l.minDuration == 0 || duration < l.minDuration {
		l.minDuration = duration
	}
	l.finishedCount, l.totalDuration = l.finishedCount+1, l.totalDuration+duration
}

func newCommitOverloadError() error {
	return sqlstate.Errorf(sqlstate.InsufficientResources, "the database receives more writes than its ranges can commit").
		WithHint("Retry the statement after a short delay, or write more rows in each statement.")
}
