package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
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
	decision message.Request
	// task lists where the intents are.
	task     message.Task
	isStaged bool
	// registeredAt is below the commit's version.
	registeredAt    kv.Version
	hasRequirements bool
	// response is the last reply.
	response message.Response
}

func (t *txn) commitTwoPhase(ctx context.Context) (_ kv.Version, violatedKey []byte, _ error) {
	commit := &twoPhaseCommit{txn: t, decision: t.makeDecision(message.TypeDecide)}
	if err := commit.listWrittenSpans(); err != nil {
		return 0, nil, err
	}
	t.addLockedRange(target{clusterKey: t.database.prefix})
	var retry backoff
	for range maxTwoPhaseAttemptCount {
		err := commit.attempt(ctx)
		failure := commit.response
		if sqlstate.HasCode(err, sqlstate.StatementCompletionUnknown) || sqlstate.HasCode(err, sqlstate.CannotConnectNow) {
			// Whoever meets the intents, or else home, finishes the commit.
			return 0, nil, err
		}
		commit.finish(ctx, err == nil)
		switch {
		case err == nil:
			return commit.task.Version, nil, nil
		case hasStatus(err, message.StatusConditionFailed):
			return 0, failure.Details.Span.Start, err
		case hasStatus(err, message.StatusBlocked):
			// Waiting only after the own intents are gone rules out deadlocks between commits.
			t.meter.Pause()
			err = t.database.clearIntent(ctx, &commit.decision, &failure)
			t.meter.Resume()
		case hasStatus(err, message.StatusAborted):
			err = nil
		}
		if err == nil {
			retry.startedAt = t.database.client.runtime.Now()
			err = t.backOff(ctx, &retry, message.StatusAborted)
		}
		if err != nil {
			return 0, nil, err
		}
	}
	return 0, nil, message.StatusConflict
}

func (c *twoPhaseCommit) listWrittenSpans() error {
	var points, condensed []keys.Span
	err := c.writes.iterateMutations(keys.RelativeSpan.Start, c.decision.Drops, func(mutation message.Mutation) bool {
		if !mutation.IsWrite {
			c.hasRequirements = true
			return true
		}
		if len(points) <= maxListedKeyCount {
			points = append(points, keys.Span{Start: mutation.Key})
		}
		condensed = extendSpans(condensed, keys.Span{Start: mutation.Key, End: mutation.Key})
		return true
	})
	c.task = message.Task{Incarnation: c.database.incarnation, Spans: points}
	c.isStaged = len(points) > maxListedKeyCount || c.writes.totalSize > maxOnePhaseSize
	if len(points) > maxListedKeyCount {
		for index := range condensed {
			condensed[index].End = keys.MakePrefixEnd(condensed[index].End)
		}
		c.task.Spans = condensed
	}
	return err
}

// send makes one step. It waits for commands in flight, but not for the intents of another commit.
func (c *twoPhaseCommit) send(ctx context.Context, clusterKey []byte, request *message.Request) error {
	request.CommitID = c.task.CommitID
	return c.meterRequest(clusterKey, request, &c.response, func() error {
		for {
			if err := c.database.send(ctx, clusterKey, request, &c.response); !hasStatus(err, message.StatusRetry) {
				return err
			} else if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
	})
}

func (c *twoPhaseCommit) attempt(ctx context.Context) error {
	c.task.CommitID, c.task.Version, c.decision.SizeDelta = message.CommitID{}, 0, 0
	register := message.Request{Type: message.TypeRegister, Spans: c.task.Spans}
	if c.isStaged {
		register.Flags = message.FlagStaged
	}
	if err := c.call(ctx, c.database.prefix, &register, &c.response); err != nil {
		return err
	}
	c.task.CommitID, c.registeredAt = c.response.Details.CommitID, c.response.Version
	c.lease.setCommitID(c.task.CommitID)
	err := c.sendMutations(ctx, message.Request{Type: message.TypePrepare, Version: c.registeredAt}, true)
	if err != nil {
		return err
	}
	if err := c.send(ctx, c.database.prefix, &message.Request{Type: message.TypeTakeVersion, Flags: c.decision.Flags &^ message.FlagResend}); err != nil {
		return err
	}
	c.task.Version = c.response.Version
	if err := c.validate(ctx); err != nil {
		return err
	}
	c.decision.Snapshot = c.registeredAt
	return c.send(ctx, c.database.prefix, &c.decision)
}

// sendMutations sends, in chunks, either the writes or the conditions without a write.
func (c *twoPhaseCommit) sendMutations(ctx context.Context, request message.Request, areWrites bool) error {
	var retry backoff
	for start := keys.RelativeSpan.Start; start != nil; {
		destination, err := c.database.locate(ctx, start)
		if err != nil {
			return err
		}
		mutations, next, err := c.collectMutations(keys.Span{Start: start, End: destination.bounds.End}, c.decision.Drops, maxChunkSize)
		request.Mutations = mutations[:0]
		for _, mutation := range mutations {
			if mutation.IsWrite == areWrites {
				request.Mutations = append(request.Mutations, mutation)
			}
		}
		if err == nil && len(request.Mutations) > 0 {
			if err = c.send(ctx, destination.clusterKey, &request); err == nil && areWrites {
				c.decision.SizeDelta += c.response.Details.Size
			}
		}
		if hasStatus(err, message.StatusWrongRange) {
			err = c.backOff(ctx, &retry, err)
		} else {
			start, retry = next, backoff{}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *twoPhaseCommit) validate(ctx context.Context) error {
	request := message.Request{Type: message.TypeValidate, Snapshot: c.snapshot, Version: c.task.Version}
	groups, err := c.groupSpans(ctx, c.reads.spans)
	for index := 0; err == nil && index < len(groups); index++ {
		if request.Checks = groups[index].spans; len(request.Checks) > 0 {
			err = c.send(ctx, groups[index].clusterKey, &request)
		}
	}
	if err != nil || !c.hasRequirements {
		return err
	}
	request.Checks = nil
	return c.sendMutations(ctx, request, false)
}

// finish resolves the intents of a decided or failed attempt. If that fails, others finish it.
func (c *twoPhaseCommit) finish(ctx context.Context, isCommitted bool) {
	if c.task.CommitID == (message.CommitID{}) {
		return
	}
	c.meter.Pause()
	defer c.meter.Resume()
	ctx = context.WithoutCancel(ctx)
	owner, task := c.database, c.task
	resolve := message.Request{Type: message.TypeResolve, CommitID: task.CommitID}
	if isCommitted {
		resolve.Version, resolve.TxnID = task.Version, c.lease.txnID
	} else if owner.send(ctx, owner.prefix, &message.Request{Type: message.TypeAbort, CommitID: task.CommitID}, new(message.Response)) != nil {
		return
	}
	if _, err := owner.processSpans(ctx, resolve, task.Spans); err == nil && (isCommitted || c.isStaged) {
		owner.client.runtime.Go(func() { _ = owner.updateTask(ctx, task.MakeKey(), nil, 0) })
	}
}
