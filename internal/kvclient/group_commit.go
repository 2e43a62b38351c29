package kvclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Transactions without reads or locks commute unless one writes a key that another names. Such transactions share one two-phase
// commit, and its version. A group that fails has no effect, and each member then commits by itself. See journal/split-group-commit.md.
const (
	// minGroupedCommitCount is the number of running two-phase commits from which further ones form groups.
	minGroupedCommitCount = 8
	maxMemberKeyCount     = 32
	// groupLockTimeout keeps one member's lock wait from delaying the others.
	groupLockTimeout = time.Millisecond
)

// groupMember belongs to its group from its removal from the queue until done is canceled.
type groupMember struct {
	mutations     []message.Mutation
	size          int
	schemaVersion kv.Version
	sizeLimit     message.SizeLimit
	markDone      context.CancelFunc
	// cancelGroup is nil while the member is queued. commitQueue.mutex guards it.
	cancelGroup context.CancelFunc
	result      groupResult
}

// groupResult has neither a version nor an error if the member must commit by itself.
type groupResult struct {
	version, uploadVersion kv.Version
	storageCost            admission.Cost
	err                    error
}

// commitQueue holds the members of one database on this node that wait for a group.
type commitQueue struct {
	mutex                        sync.Mutex
	members                      []*groupMember
	keyCount, runningMemberCount int
}

func (t *txn) canJoinGroup(decision *message.Decision) bool {
	return t.lease == nil && !t.locks.needsWriteLocks() && len(t.locks.pending.locks)+len(t.locks.deferred.locks) == 0 &&
		len(t.reads.checks)+len(t.patches.patchedKeys) == 0 && t.snapshot == 0 && !t.locks.options.IsReadOnly &&
		!decision.IsSchemaChange && len(decision.Drops)+len(decision.ForwardedCommits) == 0
}

// tryCommitInGroup returns zero and no error if it has had no effect.
func (t *txn) tryCommitInGroup(ctx context.Context, decision *message.Decision) (kv.Version, error) {
	if !t.canJoinGroup(decision) {
		return 0, nil
	}
	mutations, isComplete, err := t.collectMutations(keys.RelativeSpan, nil)
	if err != nil || !isComplete || len(mutations) > maxMemberKeyCount {
		return 0, err
	}
	d := t.database
	d.budget.unreportedCost.Add(int64(t.meter.TakeUnreportedCost()))
	done, markDone := context.WithCancel(context.Background())
	defer markDone()
	member := &groupMember{mutations: mutations, size: t.writes.totalSize, schemaVersion: t.schemaVersion, sizeLimit: decision.SizeLimit, markDone: markDone}
	t.meter.Pause()
	d.enqueueCommit(member)
	const cancellationCheckInterval = 20 * time.Millisecond
	for d.client.runtime.Sleep(done, cancellationCheckInterval) == nil {
		if ctx.Err() != nil {
			d.commitLoad.queue.cancelMember(member)
		}
	}
	t.meter.Resume()
	t.costs.recordCost(true, member.result.storageCost)
	t.uploadVersion = max(t.uploadVersion, member.result.uploadVersion)
	if member.result.version == 0 && member.result.err == nil {
		return 0, context.Cause(ctx)
	}
	return member.result.version, member.result.err
}

func (q *commitQueue) cancelMember(member *groupMember) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.members, member); index >= 0 {
		q.members, q.keyCount = slices.Delete(q.members, index, index+1), q.keyCount-len(member.mutations)
		member.markDone()
	} else {
		member.cancelGroup()
	}
}

func (d *database) enqueueCommit(member *groupMember) {
	queue := &d.commitLoad.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.members, queue.keyCount = append(queue.members, member), queue.keyCount+len(member.mutations)
	d.startGroupsLocked()
}

// startGroupsLocked waits for a full group, or for as many members as are running, so that no group is much smaller than the others.
func (d *database) startGroupsLocked() {
	queue := &d.commitLoad.queue
	for len(queue.members) > 0 && (len(queue.members) >= queue.runningMemberCount || queue.keyCount >= maxListedKeyCount) {
		ctx, cancel := context.WithCancel(context.Background())
		var count, keyCount, size int
		for _, member := range queue.members {
			if count > 0 && (keyCount+len(member.mutations) > maxListedKeyCount || size+member.size > d.getMaxOnePhaseSize()) {
				break
			}
			count, keyCount, size, member.cancelGroup = count+1, keyCount+len(member.mutations), size+member.size, cancel
		}
		members := slices.Clone(queue.members[:count])
		queue.members, queue.keyCount = slices.Delete(queue.members, 0, count), queue.keyCount-keyCount
		queue.runningMemberCount += count
		d.client.runtime.Go(func() {
			defer cancel()
			d.commitGroup(ctx, members)
			queue.mutex.Lock()
			defer queue.mutex.Unlock()
			queue.runningMemberCount -= count
			d.startGroupsLocked()
		})
	}
}

// mergeMembers returns the members that commute with the earlier ones, and their distinct mutations. It ends the wait of the others.
func mergeMembers(candidates []*groupMember) (members []*groupMember, mutations []message.Mutation) {
	first, isWritten := candidates[0], make(map[string]bool, maxListedKeyCount)
	for _, member := range candidates {
		if member.schemaVersion != first.schemaVersion || member.sizeLimit != first.sizeLimit ||
			slices.ContainsFunc(member.mutations, func(mutation message.Mutation) bool {
				wasWritten, isNamed := isWritten[string(mutation.Key)]
				return isNamed && (wasWritten || mutation.IsWrite)
			}) {
			member.markDone()
			continue
		}
		members = append(members, member)
		for _, mutation := range member.mutations {
			// A key that is named again has message.ConditionExists both times.
			if _, isNamed := isWritten[string(mutation.Key)]; !isNamed {
				isWritten[string(mutation.Key)], mutations = mutation.IsWrite, append(mutations, mutation)
			}
		}
	}
	return members, mutations
}

func (d *database) commitGroup(ctx context.Context, candidates []*groupMember) {
	members, mutations := mergeMembers(candidates)
	group := d.Begin(kv.TxnOptions{SchemaVersion: members[0].schemaVersion, Meter: admission.NewUnlimitedMeter()}).(*txn)
	group.SetLockTimeout(groupLockTimeout)
	var result groupResult
	result.version, result.err = group.attemptGroupCommit(ctx, mutations, members[0].sizeLimit)
	result.uploadVersion, result.storageCost = group.uploadVersion, group.costs.storageCost/admission.Cost(len(members))
	group.Rollback()
	d.budget.unreportedCost.Add(int64(group.meter.TakeUnreportedCost()))
	for _, member := range members {
		member.result = result
		member.markDone()
	}
}

// attemptGroupCommit returns only an error that a repetition must not follow.
func (t *txn) attemptGroupCommit(ctx context.Context, mutations []message.Mutation, sizeLimit message.SizeLimit) (kv.Version, error) {
	for _, mutation := range mutations {
		if err := t.writes.add(mutation.Key, version{value: mutation.Value, isWrite: mutation.IsWrite, condition: mutation.Condition}); err != nil {
			return 0, err
		}
	}
	commit := &twoPhaseCommit{txn: t, decision: message.Decide{Decision: message.Decision{SizeLimit: sizeLimit}}}
	if err := commit.listWrittenSpans(); err != nil {
		return 0, err
	} else if err := commit.runAttempt(ctx); err == nil {
		return commit.task.Version, nil
	} else if isLeftUnfinished(err) {
		return 0, err
	}
	return 0, nil
}
