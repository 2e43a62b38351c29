package hotrow

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// A statement leaves its batch, so that it delays no other, after maxRoundTripCount reads or at its second report of
	// admission.ReportThreshold. Its first report can include the work of earlier statements.
	maxRoundTripCount  = 16
	maxCachedReadCount = 1024
)

// batchTxn is a batch's transaction as its statements see it. It spares them the round trips that an earlier one has
// made, and limits the work of each.
type batchTxn struct {
	kv.Txn
	database kv.Database
	meter    *admission.Meter
	// ctx is the batch's. It replaces that of a statement, which must not cancel a request that others depend on.
	ctx context.Context
	// results holds the stored results of point reads. The commit validates them.
	results map[pointRead][]kv.Pair
	// sequenceValues holds allocated values that no statement has taken.
	sequenceValues map[uint32]*valueRun
	// hasDiscardedValues is set once another transaction's allocation has made some of sequenceValues unusable.
	hasDiscardedValues bool
	// readCount counts the reads that have reached storage.
	readCount int
	// requiresLatestSnapshot is set once a read has had to follow the arrival of every member.
	requiresLatestSnapshot bool

	// current is the running statement. remainingCount counts it and those after it.
	current             *member
	remainingCount      int
	startRoundTripCount int
	hasReported         bool
	// hasConditions means that the running statement has called Insert or Require, whose condition may be unchecked.
	hasConditions bool
	// violator is the statement whose condition of Insert or Require was last found to be violated.
	violator *member
}

type pointRead struct {
	key         string
	isIndexJoin bool
	lock        kv.LockMode
}

type valueRun struct {
	next  int64
	count int
	// version is kv.Txn.GetSequenceVersion, which returns zero again once a rollback or a restart has released the run's locks.
	version kv.Version
	// readCount is batchTxn.readCount when the run was last known to hold the sequence's latest values.
	readCount int
}

// lockRow starts an execution of the batch.
func (t *batchTxn) lockRow(ctx context.Context, read kv.Read) error {
	t.results, t.current, t.violator = map[pointRead][]kv.Pair{}, nil, nil
	_, err := t.Read(ctx, []kv.Read{read}, kv.ReadOptions{Lock: kv.LockWait})
	return err
}

func (t *batchTxn) startMember(current *member, remainingCount int) {
	t.current, t.remainingCount, t.startRoundTripCount, t.hasReported = current, remainingCount, t.GetRoundTripCount(), false
	t.hasConditions = false
}

// ReportCost implements admission.Reporter. The database's next request carries the cost.
func (t *batchTxn) ReportCost(context.Context) error {
	t.database.Charge(t.meter.TakeUnreportedCost())
	if t.current != nil && t.hasReported {
		return transaction.ErrNotBatched
	}
	t.hasReported = true
	return nil
}

func (t *batchTxn) Commit(ctx context.Context) (kv.Version, error) {
	t.current = nil
	return t.Txn.Commit(ctx)
}

func (t *batchTxn) isWritten(key []byte) bool { return t.IsWrittenSince(key, 1) }

func (t *batchTxn) Read(_ context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if len(reads) != 1 || reads[0].End != nil || options.IsLockOnly || !options.Lock.IsValidated() || t.isWritten(reads[0].Start) {
		return t.readLimited(reads, options)
	}
	read := pointRead{string(reads[0].Start), reads[0].IndexJoin, options.Lock}
	pairs, isCached := t.results[read]
	if !isCached {
		// A selection would narrow what the commit validates to what this statement uses.
		results, err := t.readLimited([]kv.Read{{Start: reads[0].Start, IndexJoin: read.isIndexJoin}}, kv.ReadOptions{Before: options.Before, Lock: read.lock})
		if err == nil && len(t.results) < maxCachedReadCount && !t.hasWrittenRow(results[0].Pairs) {
			t.results[read] = slices.Clone(results[0].Pairs)
		}
		return results, err
	}
	if !t.hasWrittenRow(pairs) {
		return []kv.Result{{Pairs: slices.Clone(pairs)}}, nil
	}
	// The index entry is unchanged, and its row is in the write buffer.
	results, err := t.Txn.Read(t.ctx, []kv.Read{{Start: pairs[0].RowKey}}, options)
	err = t.hideLockTimeout(err)
	if err == nil && len(results[0].Pairs) > 0 {
		results[0].Pairs[0].Key, results[0].Pairs[0].RowKey = pairs[0].Key, pairs[0].RowKey
	}
	return results, err
}

func (t *batchTxn) hasWrittenRow(pairs []kv.Pair) bool {
	return len(pairs) > 0 && pairs[0].RowKey != nil && t.isWritten(pairs[0].RowKey)
}

func (t *batchTxn) readLimited(reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if t.current != nil && t.GetRoundTripCount()-t.startRoundTripCount >= maxRoundTripCount {
		return nil, transaction.ErrNotBatched
	}
	// The commit validates any other read, and so orders it after the arrival of a late member.
	if !options.Lock.IsValidated() && t.current != nil && t.current.isLate && !t.requiresLatestSnapshot {
		t.requiresLatestSnapshot = true
		t.RequireLatestSnapshot()
	}
	previousCount := t.GetRoundTripCount()
	results, err := t.Txn.Read(t.ctx, reads, options)
	if t.GetRoundTripCount() != previousCount {
		t.readCount++
	}
	return results, t.hideLockTimeout(err)
}

// hideLockTimeout follows every call that can wait for a lock. The timeout is the batch's and not the statement's, so a
// routine must not catch it.
func (t *batchTxn) hideLockTimeout(err error) error {
	if t.current != nil && sqlstate.HasCode(err, sqlstate.LockNotAvailable) {
		return transaction.ErrNotBatched
	}
	return err
}

func (t *batchTxn) Check(context.Context) error { return t.hideLockTimeout(t.Txn.Check(t.ctx)) }

func (t *batchTxn) CheckWrite(context.Context) error {
	return t.hideLockTimeout(t.Txn.CheckWrite(t.ctx))
}

func (t *batchTxn) LockSpans(context.Context, []keys.Span, kv.SpanLockMode, bool) error {
	return transaction.ErrNotBatched
}

func (t *batchTxn) LockRecords(context.Context, []kv.RecordLock) error {
	return transaction.ErrNotBatched
}

func (t *batchTxn) GetSequence(_ context.Context, id uint32) (kv.SequenceState, error) {
	state, err := t.Txn.GetSequence(t.ctx, id)
	return state, t.hideLockTimeout(err)
}

// attribute makes a violation name its statement, since a later one or the commit may find it.
func (t *batchTxn) attribute(makeError func() error) func() error {
	owner := t.current
	t.hasConditions = true
	return func() error {
		t.violator = owner
		return makeError()
	}
}

func (t *batchTxn) Insert(_ context.Context, key, value []byte, makeError func() error) error {
	return t.hideLockTimeout(t.Txn.Insert(t.ctx, key, value, t.attribute(makeError)))
}

func (t *batchTxn) Require(_ context.Context, key []byte, makeError func() error) error {
	return t.hideLockTimeout(t.Txn.Require(t.ctx, key, t.attribute(makeError)))
}

// AdvanceSequence allocates for the remaining statements too, which are likely to ask for the same.
func (t *batchTxn) AdvanceSequence(_ context.Context, sequence kv.Sequence, count int) (first int64, allocatedCount int, err error) {
	run := t.sequenceValues[sequence.ID]
	if run != nil && run.count > 0 && t.GetSequenceVersion(sequence.ID) != run.version {
		if isKept, err := t.KeepSequenceValue(t.ctx, sequence, run.next, run.version); err != nil {
			return 0, 0, t.hideLockTimeout(err)
		} else if !isKept {
			run.count = 0
		}
	}
	if run != nil && run.count > 0 && run.readCount != t.readCount {
		// A lock or a restart may have shown the batch a commit that has a later value.
		state, err := t.GetSequence(t.ctx, sequence.ID)
		if err != nil {
			return 0, 0, err
		} else if state.LastValue != run.next+int64(run.count-1)*sequence.Increment {
			run.count, t.hasDiscardedValues = 0, true
		}
		run.readCount = t.readCount
	}
	if run == nil || run.count == 0 {
		requestedCount := count
		if !t.hasDiscardedValues {
			requestedCount += t.remainingCount - 1
		}
		if first, allocatedCount, err = t.Txn.AdvanceSequence(t.ctx, sequence, requestedCount); err != nil {
			return 0, 0, t.hideLockTimeout(err)
		} else if t.sequenceValues == nil {
			t.sequenceValues = map[uint32]*valueRun{}
		}
		run = &valueRun{next: first, count: allocatedCount, version: t.GetSequenceVersion(sequence.ID), readCount: t.readCount}
		t.sequenceValues[sequence.ID] = run
	}
	first, allocatedCount = run.next, min(count, run.count)
	run.next, run.count = first+int64(allocatedCount)*sequence.Increment, run.count-allocatedCount
	return first, allocatedCount, nil
}

// SetSequence makes its statement run alone, because the batch may hold values from before it.
func (t *batchTxn) SetSequence(context.Context, kv.Sequence, kv.SequenceState, bool) error {
	return transaction.ErrNotBatched
}
