package kvclient

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/prefetch"
)

// txn implements kv.Txn.
type txn struct {
	database      *database
	meter         *admission.Meter
	schemaVersion kv.Version
	isInteractive bool
	// isShared is set once another goroutine may refer to the transaction.
	isShared bool

	// snapshot is zero until the first read. Every key in reads is unchanged from when it was read until snapshot.
	snapshot kv.Version
	// isProvisional is set while snapshot may come from a deposed leader, or a read may not hold at it.
	isProvisional bool
	// mayBeStale is set while snapshot descends from an unconfirmed one, and so may lack an acknowledged commit.
	mayBeStale bool
	// dependency is message.Request.Dependency.
	dependency uint64
	// hasVisibleRead is set by a read of the current statement that is not kv.ReadOptions.IsBlind.
	hasVisibleRead bool
	reads          readSet
	// readBody is the body of the plain read that is in flight.
	readBody message.Read
	// readAheads has the scans that are being read ahead, oldest first.
	readAheads []*readAhead
	// readSetSize is the memory of reads that the meter has been charged.
	readSetSize int
	locks       lockState

	writes writeBuffer
	// patchedKeys may have a placeholder in writes. hasFailedPatch is set once one no longer applies to its row.
	patchedKeys    [][]byte
	hasFailedPatch bool
	// lockedPatchCount is the length of patchedKeys at the last successful LockPatchedRows.
	lockedPatchCount int
	// conditions are those that no request has verified yet, in call order.
	conditions []pendingCondition
	// verified has the conditions that held at verifiedAt or later. If one is rolled back, it remains as a read and, in a
	// transaction that locks its reads, in undone.
	verified, undone conditionList
	verifiedAt       kv.Version
	// conditionArena holds their keys, which must not keep spilled rows in memory.
	conditionArena []byte
	// emptySpans had no stored key during the current statement, so inserts into them need no verification before the
	// commit.
	emptySpans  []keys.Span
	drops       []droppedSpan
	delegations []kv.Delegation
	// unfinishedSet is the request of a SetSequence that has failed, and may have had its effect. Its retry sends the same.
	unfinishedSet *message.SetSequence
	// schemaChangedAt is the position of the first MarkSchemaChanged, or zero.
	schemaChangedAt kv.Savepoint

	statementStart   kv.Savepoint
	hasContactedHome bool
	// hasCheckedHeader is set once home has confirmed its leadership since DescribeStatement.
	hasCheckedHeader bool
	// uploadVersion is the highest version of a reply with message.Response.NeedsUpload, until the end of Commit.
	uploadVersion kv.Version

	// lease is nil until the transaction may hold a lock or a registration.
	lease          *lease
	roundTripCount int
	storageCost    admission.Cost

	stage admission.Stage
	// statementStartCost is the meter's total cost at the start of the statement.
	statementStartCost admission.Cost
	growth             growth
}

type droppedSpan struct {
	span     keys.Span
	position kv.Savepoint
}

// recycleTxn returns the memory for a transaction, and its empty read set.
func recycleTxn(ended kv.Txn) (*txn, readSet) {
	if recycled, ok := ended.(*txn); ok && !recycled.isShared {
		return recycled, recycled.reads.recycle()
	}
	return new(txn), readSet{}
}

// Begin implements kv.Database.
func (d *database) Begin(options kv.TxnOptions) kv.Txn {
	started, reads := recycleTxn(options.Recycled)
	options.Recycled = nil
	prefetch.LoadObject(started)
	*started = txn{
		reads:    reads,
		database: d, meter: options.Meter, schemaVersion: options.SchemaVersion, isInteractive: options.Interactive,
		statementStart: 1, stage: admission.StageNew, statementStartCost: options.Meter.GetTotalCost(),
	}
	if options.IsAdmitted {
		started.stage = admission.StageRunning
	}
	started.locks.options = options
	started.writes = makeWriteBuffer(&d.client.config, options.Meter)
	options.Meter.SetReporter(started)
	return started
}

// call sends one of the transaction's requests, and waits for what is in its way. It returns statuses unconverted.
func (t *txn) call(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) error {
	var startTime time.Duration
	request.LockTimeout = t.locks.timeout
	if t.locks.timeout > 0 {
		startTime = t.database.client.runtime.Now()
	}
	err := t.callSince(ctx, clusterKey, request, response, &startTime)
	if hasStatus(err, message.StatusIdleHolder) {
		return t.retryAfterKeyWaits(ctx, request, response, &startTime)
	}
	return err
}

// callSince sends request under a lock timeout that counts from startTime.
func (t *txn) callSince(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response, startTime *time.Duration) error {
	return t.meterRequest(clusterKey, request, response, func() error {
		return t.database.call(ctx, clusterKey, request, response, func() error {
			return t.continueLockWait(request, response, startTime)
		})
	})
}

// meterRequest fills in the transaction's fields of request, and accounts for the exchange that send makes.
func (t *txn) meterRequest(clusterKey []byte, request *message.Request, response *message.Response, send func() error) error {
	if t.locks.options.IsReadOnly && request.WritesOrLocks() {
		return kv.NewReadOnlyError("write or lock")
	}
	t.meter.PauseForNetwork()
	defer t.meter.Resume()
	isHome := t.database.isHome(clusterKey)
	if isHome {
		request.SchemaVersion, request.Dependency = t.schemaVersion, t.dependency
		t.attachProgress(request)
	}
	if t.lease != nil && isHome {
		request.TxnID = t.lease.txnID
	}
	t.roundTripCount++
	err := send()
	prefetch.LoadObject(t)
	t.recordCost(isHome, response.Cost)
	if isReplicated(request, response) {
		t.meter.ReplicaCount = response.VoterCount
		t.meter.ChargeReplication()
	} else {
		t.meter.ChargeConfirmation(response.VoterCount)
	}
	if isHome && !hasStatus(err, message.StatusThrottled) {
		t.markAdmitted()
	}
	if isHome && err == nil && request.Flags&message.FlagSkipConfirm == 0 {
		t.hasContactedHome, t.hasCheckedHeader = true, true
	}
	if response.NeedsUpload {
		t.uploadVersion = max(t.uploadVersion, response.Version)
	}
	if hasStatus(err, message.StatusDeadlock) && !t.isInteractive {
		t.releaseStatementLocks()
		return message.StatusConflict
	}
	return t.convertDetailedError(err, response)
}

// hasConfirmedStatement reports whether home has confirmed its leadership since the SQL statement started or restarted.
// Until then, an unconfirmed reply can lack a commit that was acknowledged before the statement.
func (t *txn) hasConfirmedStatement() bool { return t.hasContactedHome && t.hasCheckedHeader }

// recordCost accounts for storage work, which only home has already taken from the bucket.
func (t *txn) recordCost(isHome bool, cost admission.Cost) {
	t.storageCost += cost
	if isHome {
		t.meter.RecordStorageCost(cost)
	} else {
		t.meter.Charge(cost)
	}
}

// convertDetailedError converts the statuses that need the response's details, which callers do not keep.
func (t *txn) convertDetailedError(err error, response *message.Response) error {
	if hasStatus(err, message.StatusFenced) {
		return newFencedError(response)
	}
	if hasStatus(err, message.StatusStorageFull) && t.meter.IsCommitting() {
		return newCommitSizeError()
	}
	if hasStatus(err, message.StatusThrottled) || hasStatus(err, message.StatusStorageFull) {
		return t.database.convertError(err, response)
	}
	return err
}

// retryRouting calls action until its requests reach the right ranges with their locks intact, and converts its error.
func (t *txn) retryRouting(ctx context.Context, action func() error) error {
	defer t.publishLocks()
	var retry backoff
	for {
		err := action()
		if t.locks.statement.AdoptSchema != nil && hasStatus(err, message.StatusSchemaChanged) {
			snapshotSchemaVersion := t.schemaVersion
			if err = t.adoptSchema(ctx, err); err == nil {
				continue
			}
			// Without locks, a reader keeps the schema of its snapshot.
			if errors.Is(err, kv.ErrSchemaChanged) && t.schemaVersion == snapshotSchemaVersion && t.locks.token != 0 && t.tryDeclineReadLocks() {
				continue
			}
		}
		if hasStatus(err, message.StatusLocksLost) {
			t.locks.forgetTokens()
			if t.locks.frozenToken != 0 {
				t.locks.hasLostFreeze = true
				return kv.ErrConflict
			}
			// A leader has answered, so a long lock wait through several leaderships is no outage.
			retry.startedAt = t.database.client.runtime.Now()
		} else if !hasStatus(err, message.StatusWrongRange) {
			return t.database.convertError(err, nil)
		}
		if err := t.backOff(ctx, &retry, err); err != nil {
			return err
		}
	}
}

func (t *txn) backOff(ctx context.Context, retry *backoff, cause error) error {
	t.meter.Pause()
	defer t.meter.Resume()
	return retry.wait(ctx, t.database.client.runtime, cause)
}

// Savepoint implements kv.Txn.
func (t *txn) Savepoint() kv.Savepoint { return t.writes.makeSavepoint() }

// RollbackTo implements kv.Txn. Reads stay, because the client has seen their results.
func (t *txn) RollbackTo(savepoint kv.Savepoint) {
	t.keepVerifiedConditions(savepoint)
	t.discardWrites(savepoint)
	t.rollBackLocks(savepoint)
}

func (t *txn) discardWrites(savepoint kv.Savepoint) {
	t.verified.rollBackTo(savepoint)
	t.locks.pending.rollBackTo(savepoint)
	t.locks.deferred.rollBackTo(savepoint)
	clear(t.locks.lockedRows)
	t.writes.rollBackTo(savepoint)
	t.invalidateMeasurement()
	t.conditions = slices.DeleteFunc(t.conditions, func(condition pendingCondition) bool { return condition.position >= savepoint })
	t.drops = slices.DeleteFunc(t.drops, func(drop droppedSpan) bool { return drop.position >= savepoint })
	if t.schemaChangedAt >= savepoint {
		t.schemaChangedAt = 0
	}
	if t.locks.frozenPosition >= savepoint {
		t.locks.frozenToken, t.locks.hasLostFreeze = 0, false
	}
	t.locks.sequences.rollBackTo(savepoint)
}

// StartStatement implements kv.Txn.
func (t *txn) StartStatement() {
	t.statementStart, t.hasContactedHome, t.hasVisibleRead = t.Savepoint(), false, false
	t.emptySpans, t.locks.lockedScans, t.locks.hasTriedWrite, t.locks.repeatsWrite = nil, nil, false, false
	clear(t.locks.lockedRows)
	t.reads.startStatement()
	t.startStatementAdmission()
}

// RestartStatement implements kv.Txn.
func (t *txn) RestartStatement(ctx context.Context) error {
	if t.hasFailedPatch {
		return kv.ErrConflict
	}
	t.discardWrites(t.statementStart)
	if t.locks.hasLostFreeze {
		return kv.ErrConflict
	}
	t.undone.rollBackTo(t.statementStart)
	if t.locks.isDeadlockVictim {
		t.locks.held.rollBackTo(t.statementStart)
		t.locks.isDeadlockVictim = false
	}
	t.emptySpans, t.locks.lockedScans = nil, nil
	t.locks.restartCount++
	// The caller chooses the schema version. The statement sets AdoptSchema again when it runs.
	t.locks.repeatsWrite, t.locks.statement.AdoptSchema = t.locks.hasTriedWrite, nil
	t.locks.isPessimistic = t.locks.isPessimistic || t.locks.restartCount >= maxOptimisticRestartCount && t.writes.isEmpty()
	t.reads.discardStatement()
	t.hasContactedHome = false
	return t.retryRouting(ctx, func() error { return t.advanceSnapshot(ctx) })
}

// advanceSnapshot makes the next read see every commit so far, if the earlier reads still hold.
func (t *txn) advanceSnapshot(ctx context.Context) error {
	if len(t.reads.checks) == 0 && (len(t.verified.locks) == 0 || !t.wantsReadLocks()) {
		t.snapshot, t.isProvisional, t.mayBeStale, t.dependency = 0, false, false, 0
		return nil
	}
	if err := t.prepareLocks(ctx, false); err != nil {
		return err
	}
	if t.isProtected() {
		if _, err := t.acquire(ctx, &message.Acquire{}, nil, kv.LockNone); err != nil || t.isProtected() {
			return err
		}
	}
	return t.refresh(ctx)
}

// refresh takes a new snapshot from home, and verifies in every range that the reads hold until then.
func (t *txn) refresh(ctx context.Context) error {
	groups, err := t.groupChecks(ctx, t.reads.checks)
	if err != nil {
		return err
	}
	var snapshot kv.Version
	for _, group := range groups {
		var response message.Response
		request := message.Request{Body: &message.Refresh{Checks: group.checks, Version: snapshot}, Snapshot: t.snapshot}
		if err := t.call(ctx, group.clusterKey, &request, &response); err != nil {
			return err
		}
		if snapshot == 0 {
			snapshot = response.Version
		}
	}
	t.snapshot, t.isProvisional, t.mayBeStale, t.dependency = snapshot, false, false, 0
	t.reads.markValidated()
	return nil
}

// checkGroup is the part of a list of checks that one range holds.
type checkGroup struct {
	target
	checks []message.Check
}

func (g *checkGroup) listSpans() (spans []keys.Span) {
	for _, check := range g.checks {
		spans = append(spans, check.Span)
	}
	return spans
}

// groupSpans is groupChecks for plain spans.
func (t *txn) groupSpans(ctx context.Context, spans []keys.Span) ([]checkGroup, error) {
	checks := make([]message.Check, len(spans))
	for index := range spans {
		checks[index].Span = spans[index]
	}
	return t.groupChecks(ctx, checks)
}

// groupChecks divides checks at range boundaries. The first group is home's, even if it is empty.
func (t *txn) groupChecks(ctx context.Context, checks []message.Check) ([]checkGroup, error) {
	home, err := t.database.locate(ctx, nil)
	if err != nil || home.bounds.ContainsSpan(keys.RelativeSpan) {
		return []checkGroup{{target: home, checks: checks}}, err
	}
	groups := []checkGroup{{target: home}}
	for _, check := range checks {
		for span := check.Span; span.Start != nil; {
			index := slices.IndexFunc(groups, func(group checkGroup) bool { return group.bounds.Contains(span.Start) })
			if index < 0 {
				destination, err := t.database.locate(ctx, span.Start)
				if err != nil {
					return nil, err
				}
				index, groups = len(groups), append(groups, checkGroup{target: destination})
			}
			group := &groups[index]
			if span.IsWithin(group.bounds) {
				check.Span, span = span, keys.Span{}
			} else {
				check.Span, span.Start = span.Intersect(group.bounds), group.bounds.End
			}
			group.checks = append(group.checks, check)
		}
	}
	return groups, nil
}

// SetSchemaVersion implements kv.Txn.
func (t *txn) SetSchemaVersion(version kv.Version) { t.schemaVersion = version }

// MarkSchemaChanged implements kv.Txn.
func (t *txn) MarkSchemaChanged() {
	if t.schemaChangedAt == 0 {
		t.schemaChangedAt = t.writes.usePosition()
	}
}

// DropSpan implements kv.Txn.
func (t *txn) DropSpan(span keys.Span) {
	span = keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	t.drops = append(t.drops, droppedSpan{span: span, position: t.writes.usePosition()})
}

// Rollback implements kv.Txn.
func (t *txn) Rollback() {
	t.releaseAllLocks()
	t.locks = lockState{options: t.locks.options}
	t.meter.Shrink(t.readSetSize)
	t.readSetSize, t.verified, t.undone, t.patchedKeys, t.hasFailedPatch = 0, conditionList{}, conditionList{}, nil, false
	t.lockedPatchCount = 0
	t.writes.close()
	t.releaseBufferedSize()
	t.reads, t.readAheads, t.conditions, t.drops, t.schemaChangedAt = t.reads.recycle(), nil, nil, nil, 0
}

// GetRoundTripCount implements kv.Txn.
func (t *txn) GetRoundTripCount() int { return t.roundTripCount }

// GetStorageCost implements kv.Txn.
func (t *txn) GetStorageCost() admission.Cost { return t.storageCost }
