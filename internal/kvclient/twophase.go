package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxListedKeyCount is the most written keys that a commit's record lists one by one.
	maxListedKeyCount = 256
	// maxTwoPhaseAttemptCount bounds the attempts that leader changes and other commits abort.
	maxTwoPhaseAttemptCount = 50
)

// twoPhaseCommit is one attempt to commit across ranges, or in several log entries: register, write the intents, take a
// version, validate, decide, resolve.
type twoPhaseCommit struct {
	*txn
	decision message.Decide
	// task lists where the intents are.
	task     message.Task
	isStaged bool
	// registeredAt is below the commit's version.
	registeredAt                       kv.Version
	hasRequirements, hasLongValidation bool
	// commitLocks are the write locks of a transaction that has not taken them at its statements.
	commitLocks []message.Lock

	// mutex guards the following fields while requests run in parallel.
	mutex sync.Mutex
	// failure is the reply that names an intent in the way.
	failure message.Response
	// homeCost and otherCost are the storage work that the meter has not seen.
	homeCost, otherCost admission.Cost
}

func (t *txn) commitTwoPhase(ctx context.Context, decision message.Decision) (version kv.Version, err error) {
	if t.writes.totalSize > smallBufferSize {
		return t.runTwoPhaseCommit(ctx, decision)
	}
	load, runtime := &t.database.commitLoad, t.database.client.runtime
	startTime := runtime.Now()
	if !load.startCommit(startTime, t.isRefusable()) {
		return 0, newCommitOverloadError()
	}
	defer func() { load.finishCommit(runtime.Now()-startTime, version != 0) }()
	return t.runTwoPhaseCommit(ctx, decision)
}

func (t *txn) runTwoPhaseCommit(ctx context.Context, decision message.Decision) (kv.Version, error) {
	if err := t.patches.resolvePatches(ctx); err != nil {
		return 0, err
	}
	// A load that cannot fit must not fill the disks with intents first.
	if t.writes.totalSize > t.database.getMaxOnePhaseSize() && !decision.SizeLimit.IsCheckedAtStatements() && t.growth.mayExceedStorageBudget() {
		if err := t.growth.checkGrowth(ctx, decision); err != nil {
			return 0, err
		}
	}
	commit := &twoPhaseCommit{txn: t, decision: message.Decide{Decision: decision}}
	if err := commit.listWrittenSpans(); err != nil {
		return 0, err
	}
	if t.needsLongValidation() && t.database.client.config.Settings.IsActive(clusterconfig.SpeculativeLockVersion) {
		if err := commit.validateUnderLocks(ctx); err != nil {
			return 0, err
		}
	}
	commit.hasLongValidation = t.needsLongValidation()
	var retry backoff
	for range maxTwoPhaseAttemptCount {
		err := commit.runAttempt(ctx)
		switch {
		case err == nil:
			return commit.task.Version, nil
		case hasStatus(err, message.StatusBlocked):
			// Waiting only after the own intents are gone rules out deadlocks between commits.
			t.meter.Pause()
			err = t.database.clearIntent(ctx, &message.Request{Body: &commit.decision}, &commit.failure)
			t.meter.Resume()
		case hasStatus(err, message.StatusAborted):
			err = nil
		}
		if err == nil {
			retry.startedAt = t.database.client.runtime.Now()
			err = t.backOff(ctx, &retry, message.StatusAborted)
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, message.StatusConflict
}

// isLeftUnfinished reports whether, after an attempt with err, whoever meets the intents, or else home, finishes the commit.
func isLeftUnfinished(err error) bool {
	return sqlstate.HasCode(err, sqlstate.StatementCompletionUnknown) || sqlstate.HasCode(err, sqlstate.CannotConnectNow)
}

func (c *twoPhaseCommit) runAttempt(ctx context.Context) error {
	err := c.attempt(ctx)
	if !isLeftUnfinished(err) {
		c.finish(ctx, err == nil)
	}
	if err == nil {
		c.endLease(true)
	}
	return err
}

func (c *twoPhaseCommit) listWrittenSpans() error {
	c.task = message.Task{Incarnation: c.database.incarnation}
	err := c.writes.iterateMutations(c.decision.Drops, func(mutation message.Mutation) (bool, error) {
		if mutation.IsWrite {
			c.task.Spans = append(c.task.Spans, keys.Span{Start: bytes.Clone(mutation.Key)})
			if !c.locks.needsWriteLocks() {
				lock, _ := c.rows.makeWriteLock(c.task.Spans[len(c.task.Spans)-1].Start, mutation.Value, message.ModeCommit, mutation.Condition.IsAbsent())
				c.commitLocks = append(c.commitLocks, lock)
			}
		}
		return len(c.task.Spans) <= maxListedKeyCount, nil
	})
	c.isStaged = len(c.task.Spans) > maxListedKeyCount || c.writes.totalSize > c.database.getMaxOnePhaseSize()
	if len(c.task.Spans) > maxListedKeyCount {
		// A span of the catalog would cover the records of unrelated tables, which their users have locked.
		listsCatalog := bytes.Compare(c.task.Spans[maxListedKeyCount].Start, keys.CatalogSpan.End) >= 0
		isListed := func(span keys.Span) bool { return listsCatalog && keys.CatalogSpan.Contains(span.Start) }
		c.commitLocks = slices.DeleteFunc(c.commitLocks, func(lock message.Lock) bool { return !isListed(lock.Span) })
		c.task.Spans = c.writes.records.ListIndexSpans()
		for _, span := range c.task.Spans {
			if !c.locks.needsWriteLocks() && !isListed(span) {
				c.commitLocks = append(c.commitLocks, message.Lock{Span: span, Mode: message.ModeCommit, Before: fields.UnknownRow})
			}
		}
	}
	return err
}

// send makes one step at home. It waits for commands in flight, but not for the intents of another commit.
func (c *twoPhaseCommit) send(ctx context.Context, request *message.Request) (*message.Response, error) {
	response := new(message.Response)
	return response, c.meterRequest(c.database.prefix, request, response, func() error {
		return c.sendUnmetered(ctx, c.database.prefix, request, response)
	})
}

func (c *twoPhaseCommit) sendUnmetered(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) error {
	request.CommitID = c.task.CommitID
	for {
		if err := c.database.send(ctx, clusterKey, request, response); !hasStatus(err, message.StatusRetry) {
			return err
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

// sendParallel makes one of the steps that run concurrently.
func (c *twoPhaseCommit) sendParallel(ctx context.Context, clusterKey []byte, request message.Request) (*message.Details, error) {
	var response message.Response
	err := c.sendUnmetered(ctx, clusterKey, &request, &response)
	for hasStatus(err, message.StatusBlocked) {
		if err = c.database.clearEndedIntent(ctx, response.Details); err != nil {
			break
		}
		err = c.sendUnmetered(ctx, clusterKey, &request, &response)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.costs.roundTripCount++
	if c.database.isHome(clusterKey) {
		c.homeCost += response.Cost
	} else {
		c.otherCost += response.Cost
	}
	switch {
	case err == nil && request.GetType() == message.TypePrepare:
		c.decision.SizeDelta += response.Details.Size
	case hasStatus(err, message.StatusBlocked) && c.failure.Status == message.StatusOK:
		c.failure = response
	}
	return response.Details, err
}

// join waits for concurrent steps. A failure with details takes precedence, so that the error and c.failure agree.
func (c *twoPhaseCommit) join(requests *requestGroup, err error) error {
	err = cmp.Or(requests.wait(), err)
	c.costs.recordCost(true, c.homeCost)
	c.costs.recordCost(false, c.otherCost)
	c.homeCost, c.otherCost = 0, 0
	if c.failure.Status != message.StatusOK {
		return c.failure.Status
	}
	return err
}

func (c *twoPhaseCommit) attempt(ctx context.Context) error {
	c.task.CommitID, c.task.Version, c.failure = message.CommitID{}, 0, message.Response{}
	c.decision.SizeDelta, c.decision.WrittenSize = 0, 0
	register, response := message.Request{Body: &message.Register{Spans: c.task.Spans, IsStaged: c.isStaged, Size: c.writes.totalSize}}, new(message.Response)
	// Home verifies that a pipelined snapshot is durable. Validation would accept a value that was never applied.
	register.Snapshot, register.Locker = c.snapshot, c.makeLocker(kv.LockWait)
	register.Locker.Locks = slices.Concat(register.Locker.Locks, c.commitLocks, c.locks.pending.locks)
	if err := c.callWithLocker(ctx, &register, response); err != nil {
		return err
	}
	c.locks.holdAll(&c.locks.pending)
	c.task.CommitID, c.registeredAt, c.dependency = response.Details.CommitID, response.Version, 0
	c.lease.setCommitID(c.task.CommitID)
	requests := c.newRequestGroup()
	err := c.startMutations(ctx, requests, true)
	if err := c.join(requests, err); err != nil {
		return err
	}
	locker := c.makeEmptyLocker()
	locker.Token = response.Token
	if !c.decision.IsSchemaChange && !c.isStaged && !c.needsValidation() {
		response, err = c.send(ctx, &message.Request{Body: &c.decision, Snapshot: c.registeredAt, Locker: locker})
		c.task.Version = response.Version
		return err
	}
	if c.task.Version, err = c.takeVersion(ctx, locker); err != nil {
		return err
	}
	if err := c.join(requests, c.startValidation(ctx, requests)); err != nil {
		return err
	}
	_, err = c.send(ctx, &message.Request{Body: &c.decision, Snapshot: c.registeredAt})
	return err
}

// takeVersion keeps the intents through a schema change that the statement can adopt, because DDL may be more frequent than they
// can be written again. The snapshot need not advance: locks or the validation cover the reads up to the version.
func (c *twoPhaseCommit) takeVersion(ctx context.Context, locker *message.Locker) (kv.Version, error) {
	body := &message.TakeVersion{IsSchemaChange: c.decision.IsSchemaChange, HasLongValidation: c.hasLongValidation}
	for {
		response, err := c.send(ctx, &message.Request{Body: body, Locker: locker})
		if err == nil {
			return response.Version, nil
		} else if !hasStatus(err, message.StatusSchemaChanged) || c.locks.statement.AdoptSchema == nil || c.decision.IsSchemaChange {
			return 0, err
		}
		schemaVersion, err := c.locks.statement.AdoptSchema()
		if err != nil {
			return 0, err
		}
		c.schemaVersion = schemaVersion
	}
}

// needsValidation reports whether the commit has a read or a required key that no lock has protected since it was verified.
func (c *twoPhaseCommit) needsValidation() bool {
	if c.isProtected() {
		return c.hasRequirements && (!c.locks.needsWriteLocks() || len(c.conditions.pending)+len(c.conditions.verified.wide) > 0)
	}
	return c.hasRequirements || len(c.reads.checks) > 0
}

var chunkPool = sync.Pool{New: func() any { return new([]message.Mutation) }}

func releaseChunk(chunk *[]message.Mutation) {
	clear(*chunk)
	*chunk = (*chunk)[:0]
	chunkPool.Put(chunk)
}

// startMutations sends, in chunks, the writes to prepare them, or else the conditions without a write.
func (c *twoPhaseCommit) startMutations(ctx context.Context, requests *requestGroup, areWrites bool) error {
	chunk := chunkPool.Get().(*[]message.Mutation)
	var destination target
	var size int
	defer func() { releaseChunk(chunk) }()
	startChunk := func() error {
		if len(*chunk) == 0 {
			return nil
		}
		// A chunk of one huge row must not be one of many in memory.
		if size > c.database.getMaxOnePhaseSize() {
			if err := requests.waitUntilAtMost(1); err != nil {
				return err
			}
		}
		sent := chunk
		chunk, size = chunkPool.Get().(*[]message.Mutation), 0
		return requests.start(func() error {
			defer releaseChunk(sent)
			return c.sendMutations(ctx, *sent)
		})
	}
	err := c.writes.iterateMutations(c.decision.Drops, func(mutation message.Mutation) (_ bool, err error) {
		c.hasRequirements = c.hasRequirements || !mutation.IsWrite
		if mutation.IsWrite != areWrites {
			return true, nil
		}
		c.decision.WrittenSize += mutation.GetWrittenSize()
		isInNextRange := bytes.Compare(mutation.Key, destination.bounds.End) >= 0
		if isInNextRange || size+getMutationSize(&mutation) > c.database.client.getMaxChunkSize() {
			err = startChunk()
		}
		if isInNextRange && err == nil {
			destination, err = c.database.locate(ctx, mutation.Key)
		}
		*chunk, size = append(*chunk, mutation), size+getMutationSize(&mutation)
		return true, err
	})
	if err != nil {
		return err
	}
	return startChunk()
}

// sendMutations sends one chunk, in several requests if its range has split or it replaces large values.
func (c *twoPhaseCommit) sendMutations(ctx context.Context, mutations []message.Mutation) error {
	var retry backoff
	for maxCount := len(mutations); len(mutations) > 0; {
		destination, err := c.database.locate(ctx, mutations[0].Key)
		if err != nil {
			return err
		}
		inRange := mutations[:sort.Search(min(len(mutations), maxCount), func(index int) bool { return !destination.bounds.Contains(mutations[index].Key) })]
		details, err := c.sendParallel(ctx, destination.clusterKey, c.makeChunkRequest(inRange))
		switch {
		case err == nil:
			mutations, maxCount = mutations[len(inRange):], maxCount+maxCount/8+1
		case hasStatus(err, message.StatusTooLarge):
			maxCount, err = details.Count, nil
		case hasStatus(err, message.StatusWrongRange):
			err = retry.wait(ctx, c.database.client.runtime, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// makeChunkRequest returns the request for a chunk of writes, or for one of conditions without a write.
func (c *twoPhaseCommit) makeChunkRequest(mutations []message.Mutation) message.Request {
	if mutations[0].IsWrite {
		return message.Request{Body: &message.Prepare{Mutations: mutations, RegisteredAt: c.registeredAt}}
	}
	return message.Request{Body: &message.Validate{Conditions: mutations, Version: c.task.Version}, Snapshot: c.snapshot}
}

func (c *twoPhaseCommit) startValidation(ctx context.Context, requests *requestGroup) error {
	groups, err := c.database.groupChecks(ctx, c.reads.checks)
	// Home has verified the locks of a protected transaction together with its version.
	for index := 0; err == nil && index < len(groups) && !c.isProtected(); index++ {
		if group := groups[index]; len(group.checks) > 0 {
			request := message.Request{Body: &message.Validate{Checks: group.checks, Version: c.task.Version}, Snapshot: c.snapshot}
			err = requests.start(func() error {
				_, err := c.sendParallel(ctx, group.clusterKey, request)
				return err
			})
		}
	}
	if err != nil || !c.hasRequirements {
		return err
	}
	return c.startMutations(ctx, requests, false)
}

// finish resolves the intents of a decided or failed attempt. If that fails, others finish it. A commit is
// acknowledged before its resolution, unless the database's backlog is full.
func (c *twoPhaseCommit) finish(ctx context.Context, isCommitted bool) {
	if c.task.CommitID == (message.CommitID{}) {
		return
	}
	c.meter.Pause()
	defer c.meter.Resume()
	pending := resolution{database: c.database, task: c.task, isStaged: c.isStaged}
	if !isCommitted {
		pending.task.Version = 0
	} else if pending.startInBackground(context.WithoutCancel(ctx)) {
		return
	}
	pending.runUntilCanceled(ctx)
}
