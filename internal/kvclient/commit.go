package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// HasWrites implements kv.Txn.
func (t *txn) HasWrites() bool { return !t.writes.isEmpty() || t.schemaChangedAt != 0 }

// Commit implements kv.Txn.
func (t *txn) Commit(ctx context.Context) (version kv.Version, err error) {
	isReadOnly := !t.HasWrites()
	// A statement whose first request is its commit has not been admitted yet.
	if t.costs.stage != admission.StageNew || t.locks.isInteractive() || isReadOnly {
		t.costs.stage = admission.StageCommit
		defer func() { t.costs.stage = admission.StageRunning }()
	}
	if isReadOnly {
		err = t.finishReadOnly(ctx)
	} else {
		err = t.retryRouting(ctx, func() error {
			version, err = t.commitWrites(ctx)
			return t.locks.convertValidationError(err)
		})
	}
	if err != nil {
		t.releaseValidationLocks()
		return 0, err
	}
	t.database.ObserveVersion(version)
	upload := t.getRequiredUpload(ctx, version)
	t.Rollback()
	if err := t.waitForUpload(ctx, upload); err != nil {
		return 0, err
	}
	return version, nil
}

// finishReadOnly needs no validation: the transaction is serialized at its snapshot.
func (t *txn) finishReadOnly(ctx context.Context) error {
	if t.isProvisional {
		return t.Check(ctx)
	}
	if t.meter.ShouldReport() {
		return t.costs.ReportCost(ctx)
	}
	return nil
}

// makeDecision measures the dropped spans only if the writes may need their space.
func (t *txn) makeDecision(ctx context.Context) (decision message.Decision, err error) {
	decision = message.Decision{IsSchemaChange: t.schemaChangedAt != 0, SizeLimit: t.growth.getSizeLimit(), ForwardedCommits: t.forwardedCommits}
	if len(t.drops) == 0 {
		return decision, nil
	}
	for _, drop := range t.drops {
		decision.Drops = append(decision.Drops, drop.span)
	}
	// A span that is listed twice would be taken off the database's size twice.
	slices.SortFunc(decision.Drops, func(left, right keys.Span) int { return bytes.Compare(left.Start, right.Start) })
	decision.Drops = slices.CompactFunc(decision.Drops, keys.Span.Overlaps)
	if t.growth.bufferedSize > t.database.budget.getFreeSize() {
		decision.DroppedSize, err = t.growth.measureSpans(ctx, decision.Drops)
	}
	return decision, err
}

func (d *database) getMaxOnePhaseSize() int { return d.client.config.MaxOnePhaseSize }

// getMaxChunkSize bounds one request of a staged commit or a load.
func (c *Client) getMaxChunkSize() int { return c.config.MaxOnePhaseSize * 3 / 16 }

// getMutationSize returns what a mutation counts toward the size of a request.
func getMutationSize(mutation *message.Mutation) int {
	return versionOverhead + len(mutation.Key) + len(mutation.Value)
}

// collectMutations returns all mutations if they are within bounds and fit in one log entry, and otherwise false.
func (t *txn) collectMutations(bounds keys.Span, dropped []keys.Span) (mutations []message.Mutation, isComplete bool, err error) {
	size, isComplete := 0, true
	mutations = make([]message.Mutation, 0, min(t.writes.totalSize, t.database.getMaxOnePhaseSize())/versionOverhead)
	err = t.writes.iterateMutations(dropped, func(mutation message.Mutation) (bool, error) {
		size += getMutationSize(&mutation)
		isComplete = bytes.Compare(mutation.Key, bounds.End) < 0 && (size <= t.database.getMaxOnePhaseSize() || len(mutations) == 0)
		mutations = append(mutations, mutation)
		return isComplete, nil
	})
	return mutations, isComplete, err
}

func (t *txn) commitWrites(ctx context.Context) (version kv.Version, err error) {
	if err := t.prepareLocks(ctx, true); err != nil {
		return 0, err
	}
	home, err := t.database.locate(ctx, nil)
	if err != nil {
		return 0, err
	}
	decision, err := t.makeDecision(ctx)
	if err != nil {
		return 0, err
	}
	commit := &message.Commit{Decision: decision}
	var isComplete bool
	if commit.Mutations, isComplete, err = t.collectMutations(home.bounds, commit.Drops); err != nil {
		return 0, err
	}
	switch {
	case isComplete && t.schemaChangedAt == 0 && !slices.ContainsFunc(commit.Mutations, func(mutation message.Mutation) bool { return mutation.IsWrite }):
		// Every write was rolled back, so no commit confirms the statement.
		if err := t.conditions.checkPending(ctx, false); err != nil {
			return 0, err
		} else if err := t.confirmSnapshot(ctx); err != nil {
			return 0, err
		}
		return 0, t.finishReadOnly(ctx)
	case isComplete && (t.isProtected() || !slices.ContainsFunc(t.reads.checks, func(check message.Check) bool { return !check.Span.IsWithin(home.bounds) })):
		// Locks make validation needless, but where it is cheap and exact it still guards against their defects.
		if !t.isProtected() || !t.reads.isWidened && home.bounds.ContainsSpan(keys.RelativeSpan) {
			commit.Checks = t.reads.checks
		}
		commit.Patches = t.patches.takePatches(commit.Mutations)
		var response message.Response
		err = t.commitOnePhase(ctx, commit, &response)
		if hasStatus(err, message.StatusTooLarge) && response.Details == nil && !t.isProtected() {
			// The validation is long. A refresh holds back neither writes nor the backup, and leaves only the indexes that change again.
			if err = t.refresh(ctx); err == nil {
				err = t.commitOnePhase(ctx, commit, &response)
			}
		}
		version = response.Version
		if hasStatus(err, message.StatusTooLarge) {
			version, err = t.commitTwoPhase(ctx, decision)
		}
	default:
		version, err = t.commitTwoPhase(ctx, decision)
	}
	if hasStatus(err, message.StatusConditionFailed) {
		// Report the first violated condition. One that held earlier is a conflict.
		t.patches.hasFailedPatch = len(commit.Patches) > 0
		return 0, cmp.Or(t.conditions.checkPending(ctx, false), kv.ErrConditionChanged)
	}
	return version, err
}

func (t *txn) commitOnePhase(ctx context.Context, commit *message.Commit, response *message.Response) error {
	client := t.database.client
	request := &message.Request{Body: commit, Snapshot: t.snapshot}
	if t.lease == nil {
		request.TxnID, commit.HasNoLease = client.runtime.Random()|1, true
	} else if t.locks.token != 0 || t.locks.frozenToken != 0 || t.sequences.token != 0 {
		request.Locker = t.makeEmptyLocker()
	}
	if len(t.reads.checks) == 0 {
		if t.database.isKnownVersionExpired() {
			t.meter.PauseForNetwork()
			err := t.database.refreshKnownVersion(ctx)
			t.meter.Resume()
			if err != nil {
				return err
			}
		}
		request.Snapshot = kv.Version(t.database.knownVersion.Load())
	}
	for {
		request.CommitID = client.newCommitID(request.Snapshot)
		err := t.call(ctx, t.database.prefix, request, response)
		switch {
		case err == nil:
			t.endLease(true)
			return nil
		case hasStatus(err, message.StatusTooOld) && len(t.reads.checks) == 0:
			request.Snapshot = response.Version
		case !hasStatus(err, message.StatusAborted):
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}
