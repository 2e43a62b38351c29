package concurrency

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// maxProposedSize is the bytes that one database may have in flight in one range before its next write waits, so
	// that it cannot fill the shared log ahead of its neighbors.
	maxProposedSize = 1 << 20
	// maxIndexedKeyCount covers the batches of which many are in flight.
	maxIndexedKeyCount = 1024
	// A large write asks again after congestionDelay, for up to maxCongestionWait.
	congestionDelay, maxCongestionWait = 50 * time.Millisecond, 500 * time.Millisecond
	// newVersion asks propose to issue a version.
	newVersion = kv.Version(math.MaxUint64)
)

// proposal is a command between its proposal and its application.
type proposal struct {
	// commitID is set if the command records that commit's outcome.
	commitID message.CommitID
	// loggedCommitID equals it if the change log holds that outcome.
	loggedCommitID message.CommitID
	// forwarded commits get the outcome of that commit.
	forwardedCommits []kv.ForwardedCommit
	// isReclaim is set if the command removes records that mutations does not name.
	isReclaim bool
	// firstLoadedKey is the stored key of the first row of a message.LoadChunk.
	firstLoadedKey []byte
	writesSnapshot bool
	// mutations name the keys that the command writes, in order.
	mutations []message.Mutation
	// undos holds the mvcc.Record.Undo of each mutation of a one-phase commit.
	undos [][]byte
	// deltas is nil, or holds the result of mvcc.MakeLoggedDelta for each mutation.
	deltas [][]byte
	// isOnePhase is set if the mutations take effect with the command, and not as the resolution of intents.
	isOnePhase bool
	// checkLocked, if set, can refuse the command in the same critical section that orders it.
	checkLocked func() error
	// lockSerial orders a one-phase commit among the grants of the lock table.
	lockSerial uint64
	// returnsValue is set if the reply holds the value of the first mutation.
	returnsValue bool
	// sizeDelta is the change of the range's size, and usageDelta that of the database's.
	sizeDelta, usageDelta, databaseCountDelta int64
	changesHeader                             bool
	header                                    *kv.Header
	// tasks are those that the command stores.
	tasks []message.Task
	// storesUsage is set if the command stores the usage record although the size is unchanged.
	storesUsage bool
	// taskKey is set if the command advances that task.
	taskKey []byte
	// decision is that of a commit. isLogged is set if the change log gets a command without one, and without a header.
	decision                 *message.Decision
	isLogged, changesExtents bool
	// reportToBackup, if set, follows the application.
	reportToBackup func()
	// onAppliedLocked, if set, updates the view, and may append woken operations to its argument.
	onAppliedLocked func(granted []*operation) []*operation

	op       *operation
	view     *view
	version  kv.Version
	size     int
	response message.Response
	waiters  waitQueue
}

// isLarge reports whether view.pendingKeys omits the proposal. Each key of a later commit then needs a search in it.
func (p *proposal) isLarge() bool {
	return len(p.mutations) > invariants.VaryValue("maxIndexedKeyCount", maxIndexedKeyCount, 2)
}

// getIncarnation returns the incarnation that the keys of mutations belong to, or zero for a nil proposal.
func (p *proposal) getIncarnation() kv.Version {
	if p == nil {
		return 0
	}
	return p.op.request.Incarnation
}

// findWrite returns the proposal's first write in span, or nil.
func (p *proposal) findWrite(span keys.Span) *message.Mutation {
	if index := p.findWriteIndex(span); index >= 0 {
		return &p.mutations[index]
	}
	return nil
}

// getRecord returns what a one-phase commit stores for the mutation at index.
func (p *proposal) getRecord(index int) mvcc.Record {
	return mvcc.Record{Version: p.version, Value: p.mutations[index].Value, Undo: p.undos[index]}
}

// findWriteIndex returns the index of the proposal's first write in span, or -1.
func (p *proposal) findWriteIndex(span keys.Span) int {
	if len(p.mutations) == 0 || bytes.Compare(p.mutations[len(p.mutations)-1].Key, span.Start) < 0 {
		return -1
	}
	index := message.SearchMutations(p.mutations, span.Start)
	for ; index < len(p.mutations); index++ {
		mutation := &p.mutations[index]
		if !bytes.Equal(mutation.Key, span.Start) && !span.Contains(mutation.Key) {
			break
		} else if mutation.IsWrite {
			return index
		}
	}
	return -1
}

// waitForCapacityLocked holds back a database that has too much in flight, and slows bulk writes before the engine would
// stall every tenant.
func (a *attempt) waitForCapacityLocked() error {
	if a.isLarge && a.isCongested() {
		if a.now-a.arrivedAt >= maxCongestionWait {
			return message.StatusRetry
		}
		a.server.config.Clock.AfterFunc(congestionDelay, a.run)
		return errHandedOver
	}
	if a.view.proposedSize >= maxProposedSize {
		return a.waitLocked(&a.view.proposals[0].waiters, message.WaitTimeout)
	}
	return nil
}

// propose replicates what a.writer holds after writeLocked, which may be nil, and hands the operation over. The version
// is that of the writes, or newVersion, or zero if they leave no history.
func (a *attempt) propose(pending *proposal, version kv.Version, writeLocked func(kv.Version)) error {
	current, rangeLeader := a.view, a.view.leader
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	if pending.checkLocked != nil {
		if err := pending.checkLocked(); err != nil {
			return err
		}
	}
	rangeLeader.mutex.Lock()
	defer rangeLeader.mutex.Unlock()
	if version == newVersion {
		version = rangeLeader.issueVersionLocked()
	}
	if a.hasFlag(message.FlagResend) {
		current.resentAt = max(current.resentAt, version)
	}
	if writeLocked != nil {
		writeLocked(version)
	}
	version = a.logChangeLocked(pending, version)
	var usage kv.Pair
	if pending.usageDelta != 0 || pending.storesUsage {
		current.usage.StorageBytes = max(0, current.usage.StorageBytes+pending.usageDelta)
		usage = current.takeUsageLocked()
		a.writer.Cost += admission.WrittenKeyCost
	}
	voterCount := rangeLeader.countVoters()
	a.reader.Cost += admission.ScaleWriteCost(admission.WriteRequestCost+a.writer.Cost, voterCount)
	pending.op, pending.view, pending.version, pending.size = a.operation, current, version, a.writer.GetBatchSize()
	pending.response = message.Response{
		Status: a.response.Status, Version: max(version, a.response.Version), Cost: a.reader.Cost, Details: a.response.Details,
		StorageBytes: current.usage.StorageBytes, MaxStorageSize: a.response.MaxStorageSize, Token: a.response.Token,
		IsOverWriteVolume: a.response.IsOverWriteVolume, ContendedIndexes: a.response.ContendedIndexes, VoterCount: voterCount,
		BudgetLevel: a.response.BudgetLevel,
	}
	if pending.returnsValue {
		pending.response.Results = []kv.Result{{Pairs: []kv.Pair{{Value: pending.mutations[0].Value}}}}
	}
	current.addProposalLocked(pending)
	if pending.isOnePhase {
		rangeLeader.commitCount += max(1, len(pending.forwardedCommits))
	}
	if pending.isOnePhase && a.tenant.locks != nil {
		// The next holder waits for this command, so it is already queued when the command is applied.
		pending.lockSerial = a.tenant.locks.IssueSerial()
		a.granted = a.tenant.releaseCommittedLocked(a.request.TxnID, a.now, a.granted)
	}
	rangeLeader.proposeLocked(&replica.Command{
		Batch: a.writer.CopyBatch(), Summary: usage, SizeDelta: pending.sizeDelta, DatabaseCountDelta: pending.databaseCountDelta,
	}, version, pending.finish)
	a.hasProposed = true
	return errHandedOver
}

func (l *leader) countVoters() (count int) {
	for _, member := range l.leadership.GetDescriptor().Replicas {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

func (v *view) addProposalLocked(pending *proposal) {
	v.proposals = append(v.proposals, pending)
	v.proposedSize += pending.size
	v.leader.server.requestMemory.addProposedSize(pending.size)
	v.stateToken = 0
	if pending.commitID != (message.CommitID{}) {
		if v.proposalsByCommit == nil {
			v.proposalsByCommit = map[message.CommitID]*proposal{}
		}
		v.proposalsByCommit[pending.commitID] = pending
	}
	raiseBound(&v.writtenAt.overall, pending.version)
	if pending.isLarge() {
		v.largeProposals = append(v.largeProposals, pending)
	} else if v.pendingKeys == nil && len(pending.mutations) > 0 {
		v.pendingKeys = map[string]*proposal{}
	}
	for index := range pending.mutations {
		mutation := &pending.mutations[index]
		if !mutation.IsWrite {
			continue
		}
		if !pending.isLarge() && (pending.isOnePhase || v.pendingKeys[string(mutation.Key)].getIncarnation() <= pending.getIncarnation()) {
			v.pendingKeys[string(mutation.Key)] = pending
		}
		v.writtenAt.raise(mutation.Key, pending.version)
		if mutation.Value == nil {
			v.recentDeletions.add(mutation.Key, pending.version, len(pending.mutations))
			v.deletedAt.raise(mutation.Key, pending.version)
		}
	}
	if pending.changesHeader && v.headerBarrier == nil {
		v.headerBarrier = new(waitQueue)
	}
}

func (v *view) removeProposalLocked(ended *proposal) {
	if invariants.Enabled {
		invariants.Assert(v.proposals[0] == ended, "the proposal of version %d ends before that of %d", ended.version, v.proposals[0].version)
	}
	v.proposals[0], v.proposals = nil, v.proposals[1:]
	if ended.isLarge() {
		v.largeProposals = slices.Delete(v.largeProposals, 0, 1)
	}
	delete(v.proposalsByCommit, ended.commitID)
	v.proposedSize -= ended.size
	v.leader.server.requestMemory.addProposedSize(-ended.size)
	for index := 0; index < len(ended.mutations) && !ended.isLarge(); index++ {
		if mutation := &ended.mutations[index]; v.pendingKeys[string(mutation.Key)] == ended {
			delete(v.pendingKeys, string(mutation.Key))
		}
	}
}

// finish receives the outcome of replication.
func (p *proposal) finish(outcome replica.Outcome) {
	if outcome == replica.Applied {
		p.updateCache()
	}
	granted := p.updateView(outcome == replica.Applied)
	for index := 0; outcome == replica.Applied && index < len(p.tasks); index++ {
		p.op.server.addTask(p.view, p.tasks[index])
	}
	switch outcome {
	case replica.Applied:
		if p.reportToBackup != nil {
			p.reportToBackup()
		}
		p.op.sendResponse(&p.response)
	case replica.Rejected:
		p.op.redirect()
	case replica.Unknown:
		p.op.sendResponse(&message.Response{Status: message.StatusAmbiguous})
	}
	runAll(granted)
}

func (p *proposal) updateCache() {
	dataPrefix := keys.AppendIncarnation(append(make([]byte, 0, 96), p.view.tenant.prefix...), uint64(p.op.request.Incarnation))
	filter := p.view.tenant.absenceFilter.Load()
	hasFilter := filter.BelongsTo(p.view.leader.nonce, dataPrefix)
	for index := range p.mutations {
		if mutation := &p.mutations[index]; mutation.IsWrite {
			if hasFilter {
				filter.Add(mutation.Key)
			}
			switch cache := p.view.leader.getCache(); {
			case mutation.Condition.IsAbsent():
				cache.RecordInsert(dataPrefix, mutation.Key)
			case p.isOnePhase && len(p.mutations) <= maxInlineKeyCount:
				cache.Update(dataPrefix, mutation.Key, new(p.getRecord(index)))
			default:
				cache.Update(dataPrefix, mutation.Key, new(mvcc.Record))
			}
			p.view.pages.Invalidate(keys.Span{Start: mutation.Key})
		}
	}
}

func (p *proposal) updateView(isApplied bool) (granted []*operation) {
	current := p.view
	current.tenant.mutex.Lock()
	defer current.tenant.mutex.Unlock()
	if !isApplied {
		// The view keeps the command's effects, so it must serve nothing more.
		current.leader.isStopped.Store(true)
		current.tenant.locks.Resume(p.op.request.TxnID)
	} else {
		endsIncarnation := p.changesHeader && current.header != nil && (p.header == nil || p.header.Incarnation != current.header.Incarnation)
		if p.changesHeader {
			current.header = p.header
		}
		if locks := current.tenant.locks; endsIncarnation && locks != nil {
			// The sessions of a deleted or replaced incarnation must not hold up the next one.
			locks.Close(current.leader.server.config.Clock.Now())
			granted = appendWoken(granted, locks.TakeWoken())
		}
		current.publishLocked(p)
		current.leader.markApplied(p.version)
		if p.onAppliedLocked != nil {
			granted = p.onAppliedLocked(granted)
		}
	}
	current.removeProposalLocked(p)
	if p.changesHeader {
		granted = current.liftHeaderBarrierLocked(granted)
	}
	return current.wakeFollowersLocked(p.waiters.drainInto(granted))
}

func (v *view) liftHeaderBarrierLocked(granted []*operation) []*operation {
	if v.headerBarrier != nil {
		granted = v.headerBarrier.drainInto(granted)
		v.headerBarrier = nil
	}
	return granted
}
