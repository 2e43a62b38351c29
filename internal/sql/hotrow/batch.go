package hotrow

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxConflictCount bounds the executions of a batch that conflicts.
	maxConflictCount = 8
	// A batch leaves its remaining statements to the next after maxExecutionTime plus maxStatementTime for each executed
	// one. Short statements never reach that, so a busy node does not get smaller batches.
	maxExecutionTime = 10 * time.Millisecond
	maxStatementTime = 100 * time.Microsecond
	// lockTimeout bounds a statement's wait for the lock of another row, during which the batch holds its own.
	lockTimeout = 100 * time.Millisecond
	// maxInterruptionCount bounds the batches that other statements' cancellations take from one statement.
	maxInterruptionCount = 3
)

var (
	// errExcluded asks for another execution of a batch that has lost a member.
	errExcluded = errors.New("a statement has left the batch")
	// errInterrupted ends a batch without a commit, because a canceled member has waited for it.
	errInterrupted = errors.New("the batch was interrupted")
)

// batch is one transaction of queued statements.
type batch struct {
	queues *Queues
	row    uint64
	meter  *admission.Meter
	txn    batchTxn
	// schemaVersion is that of txn.
	schemaVersion kv.Version
	// members have no outcome yet.
	members               []*member
	hasClaim, isContended bool
	// fallback is the outcome of the members after a panic.
	fallback error
}

// runBatch holds the claim of row, whose key firstRead locks. ctx ends if no statement is waiting for the lock, or
// with errInterrupted.
func (q *Queues) runBatch(ctx context.Context, row uint64, firstRead kv.Read, sessionID uint64) {
	b := &batch{
		queues: q, row: row, meter: q.NewMeter(), schemaVersion: q.Database.Schemas.GetLatest().Version, hasClaim: true,
		fallback: transaction.ErrNotBatched,
	}
	b.meter.Start(context.Background())
	b.txn = batchTxn{
		Txn:      q.Database.Storage.Begin(kv.TxnOptions{SchemaVersion: b.schemaVersion, Meter: b.meter, SessionID: sessionID}),
		database: q.Database.Storage, meter: b.meter, ctx: ctx,
	}
	defer b.close()
	b.txn.StartStatement()
	err := b.txn.lockRow(ctx, firstRead)
	if ctx.Err() != nil {
		return
	}
	b.members = q.takeMembers(row)
	b.isContended = len(b.members) > 1 || b.txn.HasMetWriter()
	var version kv.Version
	if err == nil {
		version, err = b.commitMembers(ctx, firstRead)
	}
	if b.isContended {
		q.markHot(row)
	}
	switch {
	case errors.Is(err, errInterrupted):
		for _, interrupted := range slices.Clone(b.members) {
			if interrupted.interruptionCount++; interrupted.interruptionCount > maxInterruptionCount {
				b.exclude(interrupted, transaction.ErrNotBatched)
			}
		}
		b.requeue(func(*member) bool { return true })
	case err == nil && version == 0:
		// Without writes the batch is ordered at its snapshot, which may precede the arrival of these statements.
		b.requeue(func(candidate *member) bool { return candidate.isLate })
	case sqlstate.HasCode(err, sqlstate.CannotConnectNow):
		// The batch takes its members after the wait for its lock, so some have not waited through the outage.
		b.requeue(func(candidate *member) bool { return candidate.getRemainingWait() > 0 })
	}
	q.refuseIfUnavailable(row, err)
	b.finish(version, err)
}

// requeue leaves the selected members to a later batch. Those that have been canceled get their outcome.
func (b *batch) requeue(isSelected func(*member) bool) {
	var selected []*member
	b.members = slices.DeleteFunc(b.members, func(candidate *member) bool {
		if !isSelected(candidate) {
			return false
		}
		selected = append(selected, candidate)
		return true
	})
	selected = slices.DeleteFunc(selected, (*member).finishIfCanceled)
	if b.hasClaim {
		b.releaseClaim(selected)
	} else if len(selected) > 0 {
		b.queues.prepend(b.row, selected)
	}
}

func (b *batch) close() {
	if cause := recover(); cause != nil {
		b.queues.Database.Logger.Error("batch panicked", "cause", cause, "stack", string(debug.Stack()))
		b.finish(0, b.fallback)
	}
	b.txn.Rollback()
	b.releaseClaim(nil)
	b.meter.Stop()
	b.meter.Shrink(b.meter.GetUsedSize())
	b.queues.Database.Storage.Charge(b.meter.TakeUnreportedCost())
}

func (b *batch) releaseClaim(unexecuted []*member) {
	if b.hasClaim {
		b.hasClaim = false
		b.queues.release(b.row, unexecuted)
	}
}

// finish gives every member its outcome. A member's own failure holds only if the batch has committed.
func (b *batch) finish(version kv.Version, err error) {
	if err == nil {
		b.queues.Node.BatchedCount.Add(float64(len(b.members)))
	}
	outcome := Outcome{Version: version, Cost: b.meter.GetTotalCost() / admission.Cost(max(1, len(b.members))), IsContended: b.isContended}
	for _, finished := range b.members {
		outcome.Err = err
		if err == nil {
			outcome.Err = finished.failure
		}
		finished.outcome <- outcome
	}
	b.members = nil
}

// exclude gives one member an outcome. The transaction must hold none of its writes when it commits.
func (b *batch) exclude(excluded *member, err error) {
	b.members = slices.DeleteFunc(b.members, func(candidate *member) bool { return candidate == excluded })
	if !excluded.finishIfCanceled() {
		excluded.outcome <- Outcome{Err: err, IsContended: b.isContended}
	}
}

// commitMembers follows the lock of the row, and returns the outcome that all remaining members share.
func (b *batch) commitMembers(ctx context.Context, firstRead kv.Read) (version kv.Version, err error) {
	for conflictCount := 0; ; {
		if err = b.executeMembers(ctx); err == nil {
			version, err = b.commit(ctx)
		}
		if violator := b.txn.violator; violator != nil && err != nil && slices.Contains(b.members, violator) {
			b.exclude(violator, transaction.ErrNotBatched)
			err = errExcluded
		}
		switch {
		case err == nil, errors.Is(err, kv.ErrSchemaChanged), errors.Is(err, errInterrupted), isUnavailable(err):
			return version, err
		case errors.Is(err, errExcluded):
		case errors.Is(err, kv.ErrConflict) && conflictCount < maxConflictCount:
			conflictCount++
		case transaction.ConvertError(err).Code == sqlstate.InternalError && !errors.Is(b.fallback, transaction.ErrNotBatched):
			return 0, err // The batch may have committed, so no statement may run again.
		default:
			return 0, transaction.ErrNotBatched
		}
		b.fallback = transaction.ErrNotBatched
		if err := b.txn.RestartStatement(ctx); err != nil {
			return 0, err
		}
		if err := b.txn.lockRow(ctx, firstRead); err != nil {
			return 0, err
		}
	}
}

// executeMembers excludes the statements that must run alone.
func (b *batch) executeMembers(ctx context.Context) error {
	b.txn.SetLockTimeout(lockTimeout)
	b.meter.SetReporter(&b.txn)
	defer func() {
		b.meter.Start(context.Background())
		b.txn.SetLockTimeout(0)
	}()
	deadline := clock.System.Now() + maxExecutionTime
	for index, isFirst := 0, true; index < len(b.members); isFirst = false {
		if !isFirst && b.hasClaim && clock.System.Now() > deadline+time.Duration(index)*maxStatementTime {
			b.releaseClaim(b.members[index:])
			b.members = b.members[:index:index]
			break
		}
		current := b.members[index]
		b.txn.startMember(current, len(b.members)-index)
		start, err := b.txn.Savepoint(), b.executeMember(current)
		switch {
		case err != nil && ctx.Err() != nil:
			b.exclude(current, transaction.ErrNotBatched) // It has delayed the others.
			return errInterrupted
		case isUnavailable(err):
			return err
		case transaction.IsRetryable(err) && current.Runner.Session.GetSchemaVersion() == b.schemaVersion:
			return err
		case b.txn.violator != nil && b.txn.violator != current:
			return errExcluded
		case err != nil:
			b.txn.RollbackTo(start)
			current.hasWrites = false
			if b.txn.hasConditions && transaction.IsDataError(err) {
				// The rollback has dropped its unchecked conditions, whose violation would precede err.
				err = transaction.ErrNotBatched
			}
		}
		b.txn.violator = nil
		current.failure = err
		if err == nil || transaction.IsDataError(err) {
			index++
		} else if errors.Is(err, kv.ErrSchemaChanged) {
			b.exclude(current, err)
		} else {
			b.exclude(current, transaction.ErrNotBatched)
		}
	}
	return nil
}

// executeMember recovers the panic of a limit, which concerns only its own statement.
func (b *batch) executeMember(current *member) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			if _, isLimit := cause.(*sqlstate.Error); !isLimit {
				panic(cause)
			}
			err = transaction.ErrNotBatched
		}
	}()
	if current.Runner.Session.GetSchemaVersion() != b.schemaVersion {
		return kv.ErrSchemaChanged
	}
	return current.Runner.Autocommit.RunInSharedTransaction(&b.txn, b.meter, func() (err error) {
		current.hasWrites, err = current.Execute()
		return err
	})
}

// commit excludes the members whose forwarded commits have been fenced.
func (b *batch) commit(ctx context.Context) (kv.Version, error) {
	var forwardedCommits []kv.ForwardedCommit
	var delegators []*member
	hasWrites := false
	for _, executed := range b.members {
		hasWrites = hasWrites || executed.hasWrites
		if executed.Delegate != nil && executed.failure == nil {
			forwardedCommits, delegators = append(forwardedCommits, executed.Delegate()), append(delegators, executed)
		}
	}
	b.txn.ExpireConfirmation(kv.ConfirmStatement) // A member can have begun after the last request.
	if !hasWrites || !b.txn.HasWrites() {
		if err := b.txn.Check(ctx); err != nil {
			return 0, err
		}
	}
	// The next batch waits in storage for the row's lock, which passes to it before this commit is durable.
	b.releaseClaim(nil)
	b.fallback = sqlstate.Errorf(sqlstate.StatementCompletionUnknown, "the outcome of the commit is unknown")
	b.txn.SetForwardedCommits(forwardedCommits)
	version, err := b.txn.Commit(ctx)
	if fenced, isFenced := errors.AsType[*kv.FencedError](err); isFenced {
		for _, index := range fenced.Indexes {
			b.exclude(delegators[index], transaction.ErrNotBatched)
		}
		return 0, errExcluded
	}
	return version, err
}
