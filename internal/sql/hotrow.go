package sql

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Autocommit statements that update the same row share commits. See journal/hot-row-batching.md.
//
//  1. A statement whose first read locks one key claims that key on this node until it has committed. A batch
//     claims it until it sends its commit.
//  2. A statement that finds its key claimed has done nothing yet, and queues.
//  3. The claim passes to the first in the queue, which executes all queued statements, in order, in one transaction.
//     Their sessions are blocked meanwhile, so it can use their state.
//  4. A statement that fails, or whose batch does not commit, then runs alone, and so gets its own error.

const (
	maxBatchLength = 256
	// maxBatchAttemptCount bounds the executions of a batch that conflicts.
	maxBatchAttemptCount = 4
)

var (
	errRowClaimed = errors.New("another statement on this node has claimed the row")
	// errNotBatched tells a queued statement to run alone.
	errNotBatched = errors.New("the statement was not committed with a batch")
	// errClaimPassed tells a queued statement to run the batch.
	errClaimPassed = errors.New("the claim of the row was passed on")
)

// rowClaims holds a tenant's claimed keys, by hash, each with its queue. A collision only makes two rows share a batch.
type rowClaims struct {
	mutex  sync.Mutex
	queues map[uint64][]*queuedStatement
}

type queuedStatement struct {
	session *Session
	step    step
	// outcome receives one value: nil once the statement has committed.
	outcome chan error
	// isExecuted is set if the statement's writes are in the batch's transaction.
	isExecuted bool
}

// claim reports whether the caller now holds key. If not, it appends queued, unless that is nil.
func (c *rowClaims) claim(key uint64, queued *queuedStatement) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue, isClaimed := c.queues[key]
	if isClaimed && queued != nil {
		c.queues[key] = append(queue, queued)
	} else if !isClaimed {
		if c.queues == nil {
			c.queues = map[uint64][]*queuedStatement{}
		}
		c.queues[key] = nil
	}
	return !isClaimed
}

func (c *rowClaims) release(key uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if queue := c.queues[key]; len(queue) > 0 {
		c.queues[key] = queue[1:]
		queue[0].outcome <- errClaimPassed
	} else {
		delete(c.queues, key)
	}
}

// takeBatch appends the first queued statements to batch. The caller holds key.
func (c *rowClaims) takeBatch(key uint64, batch []*queuedStatement) []*queuedStatement {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[key]
	length := min(len(queue), maxBatchLength)
	c.queues[key] = queue[length:]
	return append(batch, queue[:length]...)
}

// withdraw reports whether queued was still waiting, in which case it receives no outcome.
func (c *rowClaims) withdraw(key uint64, queued *queuedStatement) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.queues[key], queued)
	if index >= 0 {
		c.queues[key] = slices.Delete(c.queues[key], index, index+1)
	}
	return index >= 0
}

// claimingTxn claims the key of a statement's first read.
type claimingTxn struct {
	kv.Txn
	claims            *rowClaims
	key               uint64
	hasRead, hasClaim bool
}

func (t *claimingTxn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if !t.hasRead && len(reads) == 1 && reads[0].End == nil && options.Lock == kv.LockWait {
		if err := t.claimKey(reads[0].Start); err != nil {
			return nil, err
		}
	}
	t.hasRead = true
	return t.Txn.Read(ctx, reads, options)
}

func (t *claimingTxn) claimKey(key []byte) error {
	t.key, t.hasRead = maphash.Bytes(hashSeed, key), true
	if t.hasClaim = t.claims.claim(t.key, nil); !t.hasClaim {
		return errRowClaimed
	}
	return nil
}

// canBatch reports whether a started step is a whole transaction that writes.
func (s *Session) canBatch(current step) bool {
	compiled := current.portal.compiled
	if compiled == nil || !compiled.ModifiesData || !current.IsLast || current.MaxRowCount > 0 || s.engine.options.DisableRowBatching {
		return false
	}
	// A restarted unit may hold locks, and deadlock detection does not see the queue.
	isAlone := !s.transaction.isBlock && s.unit.isWholeTransaction && len(s.unit.steps) == 0 && !s.unit.isRestarted && s.locks == nil
	return isAlone && s.state.settings.LockTimeout == 0 && s.temporaryStore == nil
}

// deliverClaimedResult is deliverResult for a step that can be batched.
func (s *Session) deliverClaimedResult(current step) error {
	claiming, p := &s.claimingTxn, current.portal
	*claiming = claimingTxn{Txn: s.environment.Txn, claims: &s.tenant.claims}
	defer func() {
		if claiming.hasClaim {
			claiming.claims.release(claiming.key)
		}
		*claiming = claimingTxn{}
		s.applyRestrictions()
	}()
	s.environment.Txn = claiming
	err := s.commitPatch(current)
	if errors.Is(err, kv.ErrNotPatched) {
		if err = s.deliverResult(p, current.ExecuteOptions); err == nil {
			return nil
		}
	}
	if errors.Is(err, errRowClaimed) {
		s.environment.Txn = claiming.Txn
		p.rewind()
		err = s.runInBatch(current)
	}
	if errors.Is(err, errNotBatched) {
		return kv.ErrConflict // A restarted unit runs alone.
	} else if err != nil {
		return err
	}
	// The session's own transaction is discarded.
	s.transaction.hasQueried = false
	return s.completeResult(p, true)
}

// runInBatch returns nil once the step's rows are in the output and its writes are committed.
func (s *Session) runInBatch(current step) error {
	claiming, queued := &s.claimingTxn, &queuedStatement{session: s, step: current, outcome: make(chan error, 1)}
	ctx := s.environment.StatementContext
	// From here on, another goroutine may use the session.
	s.meter.Pause()
	outcome := errClaimPassed
	if !claiming.claims.claim(claiming.key, queued) {
		select {
		case outcome = <-queued.outcome:
		case <-ctx.Done():
			if outcome = context.Cause(ctx); !claiming.claims.withdraw(claiming.key, queued) {
				outcome = <-queued.outcome
			}
		}
	}
	s.meter.Resume()
	if !errors.Is(outcome, errClaimPassed) {
		return outcome
	}
	s.runBatch(claiming.key, claiming.claims.takeBatch(claiming.key, []*queuedStatement{queued}))
	return <-queued.outcome
}

// runBatch sends each statement its outcome, and releases key.
func (s *Session) runBatch(key uint64, batch []*queuedStatement) {
	txn := s.tenant.database.Begin(kv.TxnOptions{SchemaVersion: s.committed.version, Meter: s.meter})
	outcome, releaseClaim := errNotBatched, sync.OnceFunc(func() { s.tenant.claims.release(key) })
	defer func() {
		txn.Rollback()
		releaseClaim()
		for _, queued := range batch {
			if queued.isExecuted {
				queued.outcome <- outcome
			} else {
				queued.outcome <- errNotBatched
			}
		}
	}()
	txn.SetLockTimeout(sharedLockTimeout)
	txn.StartStatement()
	for range maxBatchAttemptCount {
		err := s.executeBatch(txn, batch)
		if err == nil {
			// The next batch waits in storage for the row's lock, which passes to it before this commit is durable.
			releaseClaim()
			// If the commit panics, its outcome is unknown.
			outcome = sqlstate.Errorf(sqlstate.StatementCompletionUnknown, "the outcome of the commit is unknown")
			_, err = txn.Commit(context.Background())
		}
		if outcome = err; err == nil {
			s.engine.metrics.batchedCount.Add(float64(len(batch)))
			return
		} else if code := convertError(err).Code; code == sqlstate.StatementCompletionUnknown || code == sqlstate.InternalError {
			return // The batch may have committed, so no statement may run again.
		}
		if outcome = errNotBatched; !errors.Is(err, kv.ErrConflict) || txn.RestartStatement(context.Background()) != nil {
			return
		}
	}
}

// executeBatch leaves out the statements that fail for a reason of their own.
func (s *Session) executeBatch(txn kv.Txn, batch []*queuedStatement) error {
	hasWrites := false
	var pacer admission.Pacer
	for _, queued := range batch {
		// Each statement has its own first time slice. As one long statement, a batch would queue behind every runaway.
		s.meter.Restart()
		pacer.Pace()
		member, start := queued.session, txn.Savepoint()
		if queued.isExecuted = false; member.committed != s.committed {
			continue
		}
		err := member.executeBorrowing(queued.step, txn, s.meter)
		if queued.isExecuted = err == nil; isRetryable(err) || sqlstate.HasCode(err, sqlstate.LockNotAvailable) {
			return err
		} else if err != nil {
			txn.RollbackTo(start)
		}
		hasWrites = hasWrites || err == nil && queued.step.portal.hasWrites()
	}
	if hasWrites {
		return nil
	}
	return txn.Check(context.Background())
}

// checkNotBorrowing precedes each effect on the session, and each wait, which a batch could not undo or bound.
func (s *Session) checkNotBorrowing() error {
	if s.isBorrowing {
		return errNotBatched
	}
	return nil
}

// executeBorrowing executes a step of this session, up to its last row, in the transaction of a batch.
func (s *Session) executeBorrowing(current step, txn kv.Txn, meter *admission.Meter) error {
	environment, p := &s.environment, current.portal
	ownTxn, ownContext := s.transaction.txn, environment.StatementContext
	defer func() {
		p.closeCursor()
		environment.Deferred.Reset()
		s.transaction.txn, s.isBorrowing = ownTxn, false
		s.applyRestrictions()
		environment.Meter, environment.StatementContext = s.meter, ownContext
	}()
	p.rewind()
	s.Output, s.output.notices = s.Output[:s.output.actionStart], nil
	s.transaction.txn, s.isBorrowing = txn, true
	s.applyRestrictions()
	s.restoreSequences(s.unit.sequences)
	environment.Meter, environment.StatementContext = meter, context.Background()
	if err := s.startPortal(p); err != nil {
		return err
	}
	if err := s.writeRows(p, current.ExecuteOptions); err != nil {
		return err
	}
	return environment.Deferred.Flush(environment)
}
