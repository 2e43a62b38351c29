// Package hotrow lets autocommit statements that update the same row share commits. See journal/hot-row-batching.md.
//
//  1. A statement whose first read locks one key claims that key on this node until it has committed.
//  2. A statement that finds its key claimed has done nothing yet, and queues.
//  3. When the claim is free, a batch takes it, waits for the row's lock, and executes the queued statements in order in
//     one transaction. Their sessions are blocked meanwhile, so it can use their state. It passes the claim on when it
//     sends its commit.
//  4. While a row is contended, every query node forwards its statements to the queue of one node, the row's owner. Only
//     that node then asks for the lock, so no queue forms in storage.
//
// A statement leaves a batch to run alone only for a reason of its own, and never because it has waited. Overload therefore
// lengthens the queue and the batches, and cannot turn into one commit per round trip.
package hotrow

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/panics"
	"github.com/baltra/baltradb/internal/peer"
	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxBatchLength = 1024
	// hotDuration is how long a row's statements are forwarded after the last sign of contention.
	hotDuration    = time.Second
	maxHotRowCount = 256
	// interruptionDelay is how long a canceled statement lets its batch continue. Most batches end sooner.
	interruptionDelay = 100 * time.Millisecond
	// outageTimeout is how long a statement waits in an outage. It equals storage's timeout for a range without a leader.
	outageTimeout = 10 * time.Second
)

// Node is what the databases of a query node share.
type Node struct {
	// Peers is nil if no statement is forwarded. Address is this node's among them.
	Peers                        *peer.Network
	Address                      string
	BatchedCount, ForwardedCount prometheus.Counter
}

// Queues holds the claimed rows of one database on one node, by the hash of their keys. A collision only makes two rows
// share a batch. It is safe for concurrent use.
type Queues struct {
	Node     *Node
	Database *transaction.Database
	// NewMeter returns a meter of the database, for a batch.
	NewMeter func() *admission.Meter

	mutex  sync.Mutex
	queues map[uint64]queue
	// hotUntil holds times of clock.System.
	hotUntil map[uint64]time.Duration
	// withdrawals cancels the wait of each statement that another node has forwarded.
	withdrawals map[kv.ForwardedCommitID]context.CancelCauseFunc
}

// queue is the state of a claimed row.
type queue struct {
	waiting []*member
	// cancelBatch is set while a batch waits for the row's lock.
	cancelBatch context.CancelCauseFunc
}

// Statement is a session's statement that can run in a batch.
type Statement struct {
	Runner *transaction.Runner
	// Row is the statement's first read.
	Row       kv.Read
	SessionID uint64
	// Execute runs the statement up to its last row.
	Execute func() (hasWrites bool, err error)
	// Delegate is set for a forwarded statement, and is called after Execute.
	Delegate func() kv.ForwardedCommit
}

// Outcome is the result of a statement in a batch.
type Outcome struct {
	// Err is nil once the statement's rows are in its output and its writes are committed. It is
	// transaction.ErrNotBatched if the statement must run alone.
	Err error
	// Version is that of the commit, and Cost the statement's share of the batch's.
	Version kv.Version
	Cost    admission.Cost
	// IsContended is set if other statements were updating the row.
	IsContended bool
}

type member struct {
	Statement
	ctx context.Context
	// outcome receives one value.
	outcome chan Outcome
	// queuedAt is a time of clock.System.
	queuedAt time.Duration
	// isLate is set if the statement has arrived since its batch asked for a snapshot.
	isLate bool
	// cancelBatch is that of the last batch that has taken the statement. Queues.mutex guards it.
	cancelBatch       context.CancelCauseFunc
	interruptionCount int
	// hasWrites and failure are the result of the last execution.
	hasWrites bool
	failure   error
}

// finishIfCanceled reports whether a member that is in no batch has been canceled, and then gives it its outcome.
func (m *member) finishIfCanceled() bool {
	if m.ctx.Err() == nil {
		return false
	}
	m.outcome <- Outcome{Err: context.Cause(m.ctx)}
	return true
}

// isUnavailable reports whether err follows storage's timeout for a range without a leader.
func isUnavailable(err error) bool {
	return sqlstate.HasCode(err, sqlstate.CannotConnectNow) || sqlstate.HasCode(err, sqlstate.StatementCompletionUnknown)
}

func hashKey(key []byte) uint64 { return maphash.Bytes(cache.Seed, key) }

// claim reports whether the caller now holds the row, and may update it by itself.
func (q *Queues) claim(row uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, isClaimed := q.queues[row]; isClaimed {
		q.markHotLocked(row)
		return false
	} else if until, isListed := q.hotUntil[row]; isListed && clock.System.Now() < until {
		return false
	}
	q.setQueueLocked(row, queue{})
	return true
}

func (q *Queues) setQueueLocked(row uint64, updated queue) {
	if q.queues == nil {
		q.queues = map[uint64]queue{}
	}
	q.queues[row] = updated
}

func (q *Queues) markHot(row uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.markHotLocked(row)
}

func (q *Queues) markHotLocked(row uint64) {
	if q.Node.Peers == nil {
		return
	}
	now := clock.System.Now()
	if _, isListed := q.hotUntil[row]; !isListed {
		maps.DeleteFunc(q.hotUntil, func(_ uint64, until time.Duration) bool { return until <= now })
		if len(q.hotUntil) == maxHotRowCount {
			return
		}
	}
	if q.hotUntil == nil {
		q.hotUntil = map[uint64]time.Duration{}
	}
	q.hotUntil[row] = now + hotDuration
}

// release passes the claim to a new batch, if statements are waiting. unexecuted go first.
func (q *Queues) release(row uint64, unexecuted []*member) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiting := append(slices.Clip(unexecuted), q.queues[row].waiting...); len(waiting) > 0 {
		q.startBatchLocked(row, waiting)
	} else {
		delete(q.queues, row)
	}
}

// prepend returns the members of a batch that no longer has the claim to the front of the queue.
func (q *Queues) prepend(row uint64, members []*member) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if current, isClaimed := q.queues[row]; isClaimed {
		current.waiting = append(members, current.waiting...)
		q.queues[row] = current
		for _, returned := range members {
			returned.isLate = false // Any batch that has the claim has started since.
		}
	} else {
		q.startBatchLocked(row, members)
	}
}

// refuseIfUnavailable follows the failure of the claim's holder. It ends the wait of each queued statement at that statement's own
// outageTimeout, because the next batch waits for all of storage's timeout again.
func (q *Queues) refuseIfUnavailable(row uint64, cause error) {
	if !isUnavailable(cause) {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queued := range q.queues[row].waiting {
		time.AfterFunc(queued.getRemainingWait(), func() {
			if q.withdraw(row, queued) {
				queued.outcome <- Outcome{Err: sqlstate.Errorf(sqlstate.CannotConnectNow, "no majority of the database's replicas is reachable").
					WithDetail("An earlier update of the same row failed: %s.", sqlstate.Convert(cause).Message)}
			}
		})
	}
}

func (m *member) getRemainingWait() time.Duration {
	return m.queuedAt + outageTimeout - clock.System.Now()
}

func (q *Queues) startBatchLocked(row uint64, waiting []*member) {
	for _, queued := range waiting {
		queued.isLate = false
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	q.setQueueLocked(row, queue{waiting, cancel})
	first := waiting[0].Statement
	go func() {
		defer cancel(nil)
		_ = panics.Run(func() { q.runBatch(ctx, row, first.Row, first.SessionID) })
	}()
}

// takeMembers removes the first waiting statements. The caller holds the row.
func (q *Queues) takeMembers(row uint64) []*member {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	current := q.queues[row]
	length := min(len(current.waiting), maxBatchLength)
	q.queues[row] = queue{waiting: current.waiting[length:]}
	members := slices.DeleteFunc(current.waiting[:length:length], (*member).finishIfCanceled)
	for _, taken := range members {
		taken.cancelBatch = current.cancelBatch
	}
	return members
}

// withdraw reports whether queued was still waiting, in which case it receives no outcome.
func (q *Queues) withdraw(row uint64, queued *member) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	current := q.queues[row]
	index := slices.Index(current.waiting, queued)
	if index < 0 {
		return false
	}
	current.waiting = slices.Delete(current.waiting, index, index+1)
	q.queues[row] = current
	if len(current.waiting) == 0 && current.cancelBatch != nil {
		current.cancelBatch(errInterrupted)
	}
	return true
}

// interruptBatch ends the waits of the batch that has taken a statement. A commit that has been sent still completes.
func (q *Queues) interruptBatch(taken *member) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if taken.cancelBatch != nil {
		taken.cancelBatch(errInterrupted)
	}
}

// RunInBatch queues a statement on this node. Another goroutine uses its session until this returns, so the caller has
// paused the session's meter.
func (q *Queues) RunInBatch(ctx context.Context, statement Statement) Outcome {
	row := hashKey(statement.Row.Start)
	queued := &member{Statement: statement, ctx: ctx, outcome: make(chan Outcome, 1), queuedAt: clock.System.Now(), isLate: true}
	q.mutex.Lock()
	if current, isClaimed := q.queues[row]; isClaimed {
		current.waiting = append(current.waiting, queued)
		q.queues[row] = current
	} else {
		q.startBatchLocked(row, []*member{queued})
	}
	q.mutex.Unlock()
	select {
	case outcome := <-queued.outcome:
		return outcome
	case <-ctx.Done():
	}
	for !q.withdraw(row, queued) {
		select {
		case outcome := <-queued.outcome:
			return outcome
		case <-time.After(interruptionDelay):
			q.interruptBatch(queued)
		}
	}
	return Outcome{Err: context.Cause(ctx)}
}

// Claim implements transaction.RowClaim for one session.
type Claim struct {
	Queues *Queues
	row    uint64
	isHeld bool
}

// TryClaim implements transaction.RowClaim.
func (c *Claim) TryClaim(key []byte) bool {
	c.Queues.Node.prefetchPeers()
	c.row = hashKey(key)
	c.isHeld = c.Queues.claim(c.row)
	return c.isHeld
}

// MarkContended implements transaction.RowClaim.
func (c *Claim) MarkContended() { c.Queues.markHot(c.row) }

// Release passes on the claim, if there is one. failure is the statement's error, or nil.
func (c *Claim) Release(failure error) {
	if c.isHeld {
		c.Queues.refuseIfUnavailable(c.row, failure)
		c.Queues.release(c.row, nil)
	}
	c.isHeld = false
}
