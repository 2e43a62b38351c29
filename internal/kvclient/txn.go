package kvclient

import (
	"bytes"
	"context"
	"errors"
	"slices"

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
	schemaWatch   schemaWatch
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
	// readSetSize is the memory of reads that the meter has been charged.
	readSetSize int
	locks       lockState

	writes           writeBuffer
	drops            []droppedSpan
	forwardedCommits []kv.ForwardedCommit
	// schemaChangedAt is the position of the first MarkSchemaChanged, or zero.
	schemaChangedAt kv.Savepoint

	statementStart kv.Savepoint
	homeContact    homeContact
	// requiresUpload is set by RequireUpload, and outlasts a rollback to a savepoint.
	requiresUpload bool

	// lease is nil until the transaction may hold a lock or a registration.
	lease *lease

	costs      costAccount
	growth     growth
	rows       rowLocks
	conditions conditionSet
	patches    patchSet
	sequences  sequenceClient
	unlocked   unlockedReader
	scans      scanPrefetcher
}

// homeContact says how recently home has confirmed, as the leader, that the database exists. It alone decides whether Check, ConfirmDatabase
// and a cached read ask home. Only recordConfirmation raises it.
type homeContact uint8

const (
	contactNone homeContact = iota
	// contactSinceStart is a confirmation since the client's statement began, which also covers the schema version.
	contactSinceStart
	// contactInStatement also follows the start of the last query, such as a statement of a routine.
	contactInStatement
)

// ExpireConfirmation implements kv.Txn.
func (t *txn) ExpireConfirmation(scope kv.ConfirmationScope) {
	if scope == kv.ConfirmQuery {
		t.homeContact = min(t.homeContact, contactSinceStart)
	} else {
		t.homeContact = contactNone
	}
}

func (t *txn) recordConfirmation() { t.homeContact = contactInStatement }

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
		database: d, meter: options.Meter, schemaVersion: options.SchemaVersion,
		statementStart: 1,
		costs:          costAccount{database: d, meter: options.Meter, stage: admission.StageNew, statementStartCost: options.Meter.GetTotalCost()},
		growth:         growth{txn: started}, rows: rowLocks{txn: started}, conditions: conditionSet{txn: started}, patches: patchSet{txn: started},
		sequences: sequenceClient{txn: started}, unlocked: unlockedReader{txn: started}, scans: scanPrefetcher{txn: started},
	}
	if options.IsAdmitted {
		started.costs.stage = admission.StageRunning
	}
	started.locks.options = options
	if options.Interactive {
		started.locks.apply(eventMakeInteractive)
	}
	started.writes = makeWriteBuffer(&d.client.config, options.Meter)
	options.Meter.SetReporter(&started.costs)
	return started
}

// call sends one of the transaction's requests, and waits for what is in its way. It returns statuses unconverted.
func (t *txn) call(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) error {
	if t.shouldWatchSchema(clusterKey, request) {
		return t.callWithSchemaWatch(ctx, clusterKey, request, response)
	}
	wait := lockWait{txn: t}
	request.LockTimeout = t.locks.timeout
	if t.locks.timeout > 0 {
		wait.startTime = t.database.client.runtime.Now()
	}
	err := wait.sendRequest(ctx, clusterKey, request, response)
	if hasStatus(err, message.StatusIdleHolder) {
		return wait.retryAfterKeyWaits(ctx, request, response)
	}
	return err
}

// meterRequest fills in the transaction's fields of request, and accounts for the exchange that send makes.
func (t *txn) meterRequest(clusterKey []byte, request *message.Request, response *message.Response, send func() error) error {
	if t.locks.options.IsReadOnly && request.WritesOrLocks() {
		return kv.NewReadOnlyError("write or lock")
	}
	t.meter.PauseForNetwork()
	defer t.meter.Resume()
	if rounds := t.findRounds(); rounds != nil {
		rounds.WaitForRound()
	}
	isHome := t.database.isHome(clusterKey)
	if isHome {
		request.SchemaVersion, request.Dependency = t.schemaVersion, t.dependency
		t.costs.attachProgress(request)
	}
	if t.lease != nil && isHome {
		request.TxnID = t.lease.txnID
	}
	t.costs.roundTripCount++
	err := send()
	prefetch.LoadObject(t)
	t.costs.recordCost(isHome, response.Cost)
	if isReplicated(request, response) {
		t.meter.ReplicaCount = response.VoterCount
		t.meter.ChargeReplication()
	} else {
		t.meter.ChargeConfirmation(response.VoterCount)
	}
	if isHome && !hasStatus(err, message.StatusThrottled) {
		t.costs.markAdmitted()
	}
	if isHome && err == nil && request.Flags&message.FlagSkipConfirm == 0 {
		t.recordConfirmation()
	}
	if hasStatus(err, message.StatusDeadlock) && !t.locks.isInteractive() {
		t.releaseStatementLocks()
		return message.StatusConflict
	}
	return t.convertDetailedError(err, response)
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
		t.locks.checkInvariants(t.lease != nil)
		if t.locks.statement.AdoptSchema != nil && hasStatus(err, message.StatusSchemaChanged) {
			snapshotSchemaVersion := t.schemaVersion
			if err = t.adoptSchema(ctx, err); err == nil {
				continue
			}
			// Without locks, a reader keeps the schema of its snapshot.
			if errors.Is(err, kv.ErrSchemaChanged) && t.schemaVersion == snapshotSchemaVersion && t.locks.token != 0 && t.unlocked.tryDropReadLocks() {
				continue
			}
		}
		if hasStatus(err, message.StatusLocksLost) {
			t.forgetTokens()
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
	t.conditions.keepVerified(savepoint)
	t.discardWrites(savepoint)
	t.rollBackLocks(savepoint)
}

func (t *txn) discardWrites(savepoint kv.Savepoint) {
	t.conditions.verified.rollBackTo(savepoint)
	t.conditions.discardUnlocked(savepoint)
	t.locks.pending.rollBackTo(savepoint)
	t.locks.deferred.rollBackTo(savepoint)
	clear(t.rows.lockedRows)
	t.writes.rollBackTo(savepoint)
	t.growth.invalidateMeasurement(savepoint)
	t.conditions.pending = slices.DeleteFunc(t.conditions.pending, func(condition pendingCondition) bool { return condition.position >= savepoint })
	t.drops = slices.DeleteFunc(t.drops, func(drop droppedSpan) bool { return drop.position >= savepoint })
	if t.schemaChangedAt >= savepoint {
		t.schemaChangedAt = 0
	}
	if t.locks.frozenPosition >= savepoint {
		t.locks.frozenToken, t.locks.hasLostFreeze = 0, false
	}
	t.sequences.rollBackTo(savepoint)
}

// StartStatement implements kv.Txn.
func (t *txn) StartStatement() {
	t.statementStart, t.homeContact, t.hasVisibleRead = t.Savepoint(), contactNone, false
	t.conditions.emptySpans, t.locks.lockedScans, t.locks.writeAttempt = nil, nil, writeNotTried
	t.rows.needsPreciseWriteLocks, t.sequences.unusedAllocation = false, nil
	clear(t.rows.lockedRows)
	t.reads.startStatement()
	t.costs.startStatement()
}

// RestartStatement implements kv.Txn.
func (t *txn) RestartStatement(ctx context.Context) error {
	if t.patches.hasFailedPatch {
		return kv.ErrConflict
	}
	t.discardWrites(t.statementStart)
	if t.locks.hasLostFreeze || t.conditions.isViolated {
		return kv.ErrConflict
	}
	t.conditions.undone.rollBackTo(t.statementStart)
	if t.locks.isDeadlockVictim {
		t.locks.held.rollBackTo(t.statementStart)
		t.locks.isDeadlockVictim = false
	}
	t.conditions.emptySpans, t.locks.lockedScans = nil, nil
	t.locks.restartCount++
	// The caller chooses the schema version. The statement sets AdoptSchema again when it runs.
	t.locks.statement.AdoptSchema = nil
	if t.locks.writeAttempt == writeTried {
		t.locks.writeAttempt = writeRepeated
	}
	if t.locks.restartCount >= maxOptimisticRestartCount && t.writes.isEmpty() {
		t.locks.apply(eventRepeatConflict)
	}
	t.reads.discardStatement()
	t.homeContact = contactNone
	return t.retryRouting(ctx, func() error { return t.advanceSnapshot(ctx) })
}

// advanceSnapshot makes the next read see every commit so far, if the earlier reads still hold.
func (t *txn) advanceSnapshot(ctx context.Context) error {
	if len(t.reads.checks) == 0 && (len(t.conditions.verified.locks) == 0 || !t.locks.needsReadLocks()) {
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
	groups, err := t.database.groupChecks(ctx, t.reads.checks)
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
	t.writes.close()
	t.rows.usedKeys.close()
	t.growth.releaseBufferedSize()
	t.reads, t.readSetSize, t.drops, t.schemaChangedAt, t.requiresUpload = t.reads.recycle(), 0, nil, 0, false
	t.rows, t.conditions, t.patches = rowLocks{txn: t}, conditionSet{txn: t}, patchSet{txn: t}
	t.sequences, t.unlocked, t.scans = sequenceClient{txn: t}, unlockedReader{txn: t}, scanPrefetcher{txn: t}
}

// GetRoundTripCount implements kv.Txn.
func (t *txn) GetRoundTripCount() int { return t.costs.roundTripCount }

// GetStorageCost implements kv.Txn.
func (t *txn) GetStorageCost() admission.Cost { return t.costs.storageCost }
