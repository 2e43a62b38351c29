package concurrency

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/blocking"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/locktable"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// maxRepeatCount bounds the evaluations in a row of a read whose keys keep changing. Its coordinator then resends it.
	maxRepeatCount = 16
	// maxInlineKeyCount is the most keys that a request may name and still run on the connection's goroutine.
	maxInlineKeyCount    = 48
	maxInlineRequestSize = 128 << 10
	// manyKeyCount is the number of point reads from which they share an iterator. It is lower in a schema change,
	// whose keys tend to be in new, empty tables.
	manyKeyCount, manySchemaChangeKeyCount = 64, 8
)

// operation is one request, from its arrival to its reply. One goroutine owns it at a time: an attempt must not touch
// it after passing it to a wait queue or a proposal.
type operation struct {
	server     *Server
	tenant     *tenant
	clusterKey []byte
	responder  kv.Responder
	request    message.Request
	footprint  footprint
	// firstAttemptAt is zero until the operation has left the queues of its node.
	arrivedAt, firstAttemptAt time.Duration
	// memorySize counts in requestMemory, and replySize in replyMemory.
	memorySize, replySize int64
	// existences is nil, or has the result of a keyReader for each mutation.
	existences []mvcc.Existence

	isFromUploader bool
	// isLarge operations run in a scheduler slot.
	isLarge bool
	// isPaced is set once the budget has delayed the operation, which is then admitted.
	isAdmitted, isPaced bool
	hasPassedGate       bool
	hasTimedOut         bool
	repeatCount         int
	// lockDeadline is the end of the request's LockTimeout, from its first wait for a lock.
	lockDeadline time.Duration
	// lockOwner is set once the operation has entered the lock table, whose token for it was lockToken.
	lockOwner *locktable.Owner
	lockToken uint64
	// isDeclined is set once the lock table has ended the transaction's optional locks.
	isDeclined bool
	// awaitsRequiredKeys is set once a message.CheckConditions has found a key that is only proposed.
	awaitsRequiredKeys bool
	// hasAwaitedVersion is set by advanceIdleVersionLocked.
	hasAwaitedVersion bool
}

func (o *operation) hasTrait(trait traits) bool {
	return handlers[o.request.GetType()].traits&trait != 0
}

func (o *operation) hasFlag(flag message.Flags) bool { return o.request.Flags&flag != 0 }

func (o *operation) start() {
	o.footprint = getFootprint(o.request.Body)
	if o.request.Locker != nil {
		o.footprint.spanCount += len(o.request.Locker.Locks)
	}
	o.isLarge = o.hasTrait(isBulk) && !o.followsLog() || o.hasFlag(message.FlagLarge) || o.footprint.getKeyCount() > invariants.VaryValue("maxInlineKeyCount", maxInlineKeyCount, 2) ||
		o.memorySize > maxInlineRequestSize || !o.tenant.share.HasInlineCredit(o.arrivedAt) && o.isMultiRowRead()
	if !o.queueIfSaturated() {
		o.startEvaluation()
	}
}

func (o *operation) followsLog() bool {
	read, isRead := o.request.Body.(*message.ReadChanges)
	return isRead && read.Follows
}

func (o *operation) isMultiRowRead() bool {
	reads := o.footprint.reads
	return o.request.IsPlainRead() && (len(reads) > 1 || len(reads) == 1 && reads[0].End != nil)
}

// chargeInlineCredit follows an attempt that has not handed over its operation.
func (a *attempt) chargeInlineCredit(err error) {
	cost := a.reader.Cost
	if errors.Is(err, errNeedsSlot) {
		cost = maxInlineCost
	}
	if !a.isLarge && a.view != nil && cost > maxInlineCost/2 {
		a.tenant.share.ChargeInlineCredit(a.now, cost)
	}
}

// run evaluates o, now if that is quick, and otherwise in its tenant's turn.
func (o *operation) run() {
	switch {
	case o.isFromUploader && o.hasTrait(isBackupPage) && o.firstAttemptAt == 0:
		o.evaluate(nil)
	case o.isFromUploader && o.hasTrait(isBackupPage):
		// The goroutine that ends a wait may be that of Raft.
		o.server.config.Scheduler.ContinueShortWork(func() { o.evaluate(nil) })
	case o.hasTrait(isWrite) && !o.hasTrait(skipsLatch):
		o.tenant.enqueueWrite(o)
	case o.request.GetType() == message.TypeReadChanges && o.isLarge:
		// With each database's own unused share, a backlog of uploads would go ahead of all other work.
		o.server.config.Scheduler.SubmitPaced(&o.server.backgroundShare, o.evaluate)
	case o.hasTrait(isExportRead):
		o.server.config.Scheduler.SubmitPaced(&o.tenant.exportShare, o.evaluate)
	case o.isLarge:
		o.server.config.Scheduler.SubmitPaced(&o.tenant.share, o.evaluate)
	case o.tenant.workers.isDiskBound():
		o.tenant.workers.startTask(o.server, func() { o.evaluate(nil) })
	default:
		o.evaluate(nil)
	}
}

// The outcomes of an attempt that send no reply yet.
var (
	errHandedOver = errors.New("operation is waiting or proposed")
	errRepeat     = errors.New("operation must be evaluated again")
	errNeedsSlot  = errors.New("operation is too large to run inline")
	errNotLeader  = errors.New("node does not lead the range")
)

// attempt is one evaluation of an operation.
type attempt struct {
	*operation
	view     *view
	pacer    *admission.Pacer
	observer diskObserver
	now      time.Duration
	// isHome is set if the request is addressed to the home range; header is then the header at admission.
	isHome bool
	header *kv.Header
	// isCharged is set if the work is taken from the bucket here.
	isCharged bool
	// appliedVersion is the range's applied version at admission, when no header change was pending.
	appliedVersion kv.Version
	// bounds are the relative keys that the range holds.
	bounds     keys.Span
	dataPrefix []byte

	reader   mvcc.Reader
	selector fields.Selector
	writer   mvcc.Writer
	response message.Response
	records  []mvcc.Record
	// locks is a buffer for the locks to acquire, and lockCost the lock table's work.
	locks    []message.Lock
	lockCost admission.Cost
	// reservedSize is what admitCommand has reserved.
	reservedSize int64
	// hasProposed is set once a proposal owns the operation.
	hasProposed bool
	// granted are the operations to run when the attempt ends.
	granted []*operation
}

// maxPooledSize is the largest buffer that is kept for reuse.
const maxPooledSize = 2 << 20

var attemptPool = sync.Pool{New: func() any { return new(attempt) }}

// evaluate makes one attempt. pacer is nil outside a scheduler slot.
func (o *operation) evaluate(pacer *admission.Pacer) {
	if o.isLarge {
		defer o.server.wakeNextRead()
	}
	if o.waitForReplyMemory() {
		return
	}
	a := attemptPool.Get().(*attempt)
	a.operation, a.view, a.header, a.isCharged, a.hasProposed, a.pacer = o, nil, nil, false, false, pacer
	a.response = message.Response{Results: a.response.Results[:0], Prefetched: a.response.Prefetched[:0]}
	err, server := errNotLeader, o.server
	a.observer = diskObserver{server: server, tenant: o.tenant, pacer: pacer, isScan: pacer != nil && !o.hasTrait(isWrite)}
	blocking.AddObserver(&a.observer)
	server.useEngine(func() { err = a.execute() })
	blocking.RemoveObserver()
	observer := a.observer
	a.releaseCommand(server)
	granted := a.granted
	clear(a.locks[:cap(a.locks)])
	a.granted, a.lockCost = nil, 0
	if cap(a.locks) > maxInlineKeyCount {
		a.locks = nil
	}
	if errors.Is(err, errRepeat) {
		if o.repeatCount++; o.repeatCount > maxRepeatCount && !o.request.GetType().IsCommit() {
			err = message.StatusRetry
		}
	}
	isRepeated := errors.Is(err, errRepeat) || errors.Is(err, errNeedsSlot)
	if !errors.Is(err, errHandedOver) {
		a.chargeInlineCredit(err)
		if !isRepeated {
			a.reply(err)
		}
	}
	if a.reader.GetBufferedSize() <= maxPooledSize && a.writer.GetBatchSize() <= maxPooledSize {
		attemptPool.Put(a)
	}
	observer.finish()
	runAll(granted)
	if isRepeated {
		o.isLarge = o.isLarge || errors.Is(err, errNeedsSlot)
		o.run()
	}
}

// execute evaluates the request. A nil error leaves the reply in a.response.
func (a *attempt) execute() (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			a.server.config.Logger.Error("request panicked", "panic", failure, "stack", string(debug.Stack()))
			err = a.endAfterPanic(err, failure)
		}
	}()
	if err := a.attach(); err != nil {
		return err
	}
	isLoadDeferred, hasPassedGate, kind := a.hasTrait(defersLoad), a.hasPassedGate, a.classifyLoad()
	err = a.dispatch()
	if closeError := a.reader.Close(); closeError != nil && !errors.Is(err, errHandedOver) {
		err = closeError
	}
	a.reader.Cost += a.lockCost
	a.charge(a.reader.Cost)
	if hasPassedGate {
		a.view.tenant.share.AddGatedCost(a.reader.Cost - admission.ReadRequestCost)
	}
	if !isLoadDeferred {
		a.view.leader.addLoad(a.view, a.reader.Cost, kind)
	}
	return err
}

// endAfterPanic returns the result of an attempt that has panicked with failure. err is that of dispatch, if it has returned.
func (a *attempt) endAfterPanic(err error, failure any) error {
	if a.hasProposed || errors.Is(err, errHandedOver) {
		// The new owner reports the outcome.
		return errHandedOver
	}
	err = fmt.Errorf("storage request of type %d panicked: %v", a.request.GetType(), failure)
	if a.view == nil || !a.hasTrait(isWrite) {
		return err
	}
	// The view may keep the effects of a command that was never proposed. A redirection would repeat the panic.
	a.view.leader.isStopped.Store(true)
	a.view.leader.leadership.Resign()
	var response message.Response
	setFailure(&response, err)
	a.sendResponse(&response)
	return errHandedOver
}

// attach finds the leadership and the view that the request addresses.
func (a *attempt) attach() (err error) {
	rangeLeader := a.server.findLeader(a.clusterKey)
	if rangeLeader == nil || rangeLeader.isStopped.Load() {
		return errNotLeader
	}
	a.now = a.server.config.Clock.Now()
	a.firstAttemptAt = cmp.Or(a.firstAttemptAt, a.now)
	a.isHome = len(a.clusterKey) == len(a.tenant.prefix)
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	a.tenant.lastUsedAt = a.now
	if a.view, err = a.getViewLocked(rangeLeader); err == nil {
		a.selectIncarnation(a.request.Incarnation)
		a.reader.IgnoredIntents = a.request.IgnoredIntents
		a.reader.AssumesIntents = a.request.IsPlainRead()
		if keyCount := len(a.footprint.reads) + len(a.footprint.mutations); keyCount >= manyKeyCount ||
			keyCount >= manySchemaChangeKeyCount && a.footprint.isSchemaChange {
			a.reader.ExpectManyKeys(a.footprint.getKeyInterval())
		}
	}
	return err
}

// getKeyInterval returns the least span that holds the first key of every read and mutation. A wider one would make a
// seek step over every tombstone up to the next live key.
func (f *footprint) getKeyInterval() keys.Span {
	lowest, highest := keys.RelativeSpan.End, keys.RelativeSpan.Start
	include := func(key []byte) {
		if bytes.Compare(key, lowest) < 0 {
			lowest = key
		}
		if bytes.Compare(key, highest) > 0 {
			highest = key
		}
	}
	for index := range f.reads {
		include(f.reads[index].Start)
	}
	for index := range f.mutations {
		include(f.mutations[index].Key)
	}
	return keys.Span{Start: lowest, End: keys.MakePrefixEnd(highest)}
}

func (a *attempt) selectIncarnation(incarnation kv.Version) {
	a.dataPrefix = keys.AppendIncarnation(append(a.dataPrefix[:0], a.tenant.prefix...), uint64(incarnation))
	a.bounds = keys.MakeRelativeSpan(a.view.leader.span, a.dataPrefix)
	a.reader.Reset(a.server.history, a.view, a.view.leader.getCache(), a.dataPrefix)
	a.writer.Reset(a.dataPrefix)
	a.writer.UsesCompactFormat = a.server.config.Settings.IsActive(clusterconfig.CompactChangeVersion)
	a.writer.UsesSizedDeletions = a.server.config.Settings.IsActive(clusterconfig.SizedDeletionVersion)
	a.reader.Pacer = a.pacer
}

func (a *attempt) dispatch() error {
	if a.request.GetType().IsCommit() {
		return a.commitOnce()
	}
	return a.admitAndEvaluate()
}

func (a *attempt) admitAndEvaluate() error {
	if err := a.checkBounds(); err != nil {
		return err
	}
	err := a.withLock(func() error {
		if err := a.applyBacklogLimitLocked(); err != nil {
			return err
		}
		return a.admitLocked()
	})
	if err != nil {
		return err
	}
	return handlers[a.request.GetType()].evaluate(a)
}

func (a *attempt) withLock(action func() error) error {
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	return action()
}

// checkBounds verifies that the range holds every key that the request reads or writes.
func (a *attempt) checkBounds() error {
	isWithin := true
	for _, read := range a.footprint.reads {
		isWithin = isWithin && keys.Span{Start: read.Start, End: read.End}.IsWithin(a.bounds) &&
			(!read.IndexJoin || a.request.IsPlainRead() || a.bounds.ContainsSpan(keys.RelativeSpan))
	}
	for _, check := range a.footprint.checks {
		isWithin = isWithin && check.Span.IsWithin(a.bounds)
	}
	for index := range a.footprint.mutations {
		isWithin = isWithin && a.bounds.Contains(a.footprint.mutations[index].Key)
	}
	if !isWithin {
		return message.StatusWrongRange
	}
	return nil
}

func (a *attempt) getDetails() *message.Details {
	if a.response.Details == nil {
		a.response.Details = new(message.Details)
	}
	return a.response.Details
}
