package concurrency

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/locktable"
)

// coordinatorGracePeriod is how long a coordinator has to resolve its intents before home does.
const coordinatorGracePeriod = 5 * time.Second

// registration is an undecided two-phase commit. It exists only in the memory of the leadership that issued its ID, and
// only that leadership can decide it. So an ID with neither a registration nor a decision record is aborted, and
// neither starting nor aborting needs a write.
type registration struct {
	id        message.CommitID
	spans     []keys.Span
	expiresAt time.Duration
	// lockOwner has the write locks. It is set, and pinned, together with version.
	lockOwner *locktable.Owner
	// version is zero until all intents are in place.
	version           kv.Version
	ownsHeaderBarrier bool
	size              int
	// overtakenTime, unless it is zero, is the time of the first logged change with a higher one.
	overtakenTime int64
	// writtenBefore bounds the writes of the commits with a lower version.
	writtenBefore versionBounds
	// isDeciding is set once the decision is being evaluated, which no one else may then prevent.
	isDeciding bool
	waiters    waitQueue
}

func (v *view) findRegistrationLocked(id message.CommitID) *registration {
	return v.registrationsByID[id]
}

func (v *view) addRegistrationLocked(started *registration) {
	if v.registrationsByID == nil {
		v.registrationsByID = map[message.CommitID]*registration{}
	}
	v.registrations, v.registrationsByID[started.id] = append(v.registrations, started), started
	v.nextExpiry = min(v.nextExpiry, started.expiresAt)
}

func (v *view) removeRegistrationLocked(ended *registration, granted []*operation) []*operation {
	v.registrations = slices.DeleteFunc(v.registrations, func(candidate *registration) bool { return candidate == ended })
	delete(v.registrationsByID, ended.id)
	if ended.lockOwner != nil {
		ended.lockOwner.Unpin()
	}
	if ended.ownsHeaderBarrier {
		granted = v.liftHeaderBarrierLocked(granted)
	}
	return v.wakeFollowersLocked(ended.waiters.drainInto(granted))
}

// expireRegistrationsLocked aborts the commits of dead coordinators.
func (v *view) expireRegistrationsLocked(now time.Duration, granted []*operation) []*operation {
	if now < v.nextExpiry {
		return granted
	}
	v.nextExpiry = math.MaxInt64
	for _, candidate := range slices.Clone(v.registrations) {
		if !candidate.isDeciding && candidate.expiresAt <= now {
			granted = v.removeRegistrationLocked(candidate, granted)
		} else {
			v.nextExpiry = min(v.nextExpiry, candidate.expiresAt)
		}
	}
	return granted
}

func (a *attempt) ownsHeaderBarrierLocked() bool {
	own := a.view.findRegistrationLocked(a.request.CommitID)
	return own != nil && own.ownsHeaderBarrier
}

// register also takes the write locks that the transaction lacks.
func (a *attempt) register(register *message.Register) error {
	request := &a.request
	started := &registration{
		id: message.CommitID{uint64(a.appliedVersion), a.server.config.Random()}, spans: register.Spans, expiresAt: a.now + locktable.LeaseDuration,
		size: register.Size,
	}
	err := a.withLock(func() error {
		if !a.hasLocker() {
			return message.StatusLocksLost
		}
		a.lockOwner.PrepareCommit()
		if err := a.acquireListedLocked(a.locks[:0]); err != nil {
			return err
		}
		a.granted = a.view.expireRegistrationsLocked(a.now, a.granted)
		a.view.addRegistrationLocked(started)
		return nil
	})
	if err != nil {
		return err
	}
	a.response.Version, a.getDetails().CommitID = a.appliedVersion, started.id
	if !register.IsStaged {
		return nil
	}
	pending := new(proposal)
	a.writeTask(pending, message.Task{Incarnation: request.Incarnation, CommitID: started.id, Spans: register.Spans})
	return a.propose(pending, 0, nil)
}

// prepare stores a chunk of intents. It never waits for an intent, so it cannot deadlock. A
// duplicate that arrives after the resolution finds its keys written above the registration, and fails.
func (a *attempt) prepare(prepare *message.Prepare) error {
	request, current := &a.request, a.view
	err := a.withLock(func() error {
		if a.isHome && current.findRegistrationLocked(request.CommitID) == nil {
			return message.StatusAborted
		}
		if err := a.waitUntilWritableLocked(prepare.Mutations); err != nil {
			return err
		}
		return a.admitStagedRowsLocked(prepare.Mutations)
	})
	if err != nil {
		return err
	}
	a.reader.IgnoredIntents = []message.CommitID{request.CommitID}
	// The statement has usually just scanned the rows that it replaces.
	a.reader.RecordPages = a.getPageScope()
	if err := a.loadRecords(prepare.Mutations); err != nil {
		return err
	}
	if err := a.checkUnchangedSinceRegistration(prepare); err != nil {
		return err
	}
	a.getDetails().Size = a.getSizeDelta(prepare.Mutations)
	for index := range prepare.Mutations {
		// The resolution is charged now: it writes the value, and the history of a key that exists.
		intent := &prepare.Mutations[index]
		intent.Condition, a.reader.Cost = message.ConditionAbsent, a.reader.Cost+admission.WrittenKeyCost
		if a.records[index].Exists() {
			intent.Condition, a.reader.Cost = message.ConditionExists, a.reader.Cost+admission.WrittenKeyCost+admission.WrittenByteCost*admission.Cost(len(a.records[index].Value))
		}
	}
	chunk := a.writer.SetChunk(request.CommitID, prepare.Mutations)
	err = a.withLock(func() error {
		intents, isAdded := current.GetIntents().Add(chunk)
		if !isAdded {
			return message.StatusAborted
		}
		current.setIntentsLocked(intents)
		return nil
	})
	if err != nil {
		return err
	}
	return a.propose(&proposal{onAppliedLocked: func(granted []*operation) []*operation {
		chunk.MarkStored()
		return granted
	}}, 0, nil)
}

// checkUnchangedSinceRegistration follows loadRecords, and closes the reader.
func (a *attempt) checkUnchangedSinceRegistration(prepare *message.Prepare) (err error) {
	for index := range prepare.Mutations {
		hasChanged := a.records[index].Version > prepare.RegisteredAt
		if !a.records[index].Exists() {
			if hasChanged, err = a.reader.HasDeletions(keys.Span{Start: prepare.Mutations[index].Key}, prepare.RegisteredAt); err != nil {
				return err
			}
		}
		if hasChanged {
			return message.StatusAborted
		}
	}
	return a.reader.Close()
}

// takeVersion orders a commit whose intents are all in place. From here on, a change of the schema holds back every
// other request, which might otherwise get a later version under the old schema.
func (a *attempt) takeVersion(body *message.TakeVersion) error {
	return a.withLock(func() error {
		own := a.view.findRegistrationLocked(a.request.CommitID)
		if own == nil {
			return message.StatusAborted
		}
		if own.version == 0 {
			if a.isSuspended() {
				return message.StatusSuspended
			} else if !a.hasLocker() {
				return message.StatusLocksLost
			} else if err := a.checkOwnerLocked(); err != nil {
				return err
			} else if !a.lockOwner.Pin() {
				return message.StatusAborted
			}
			own.lockOwner = a.lockOwner
			a.view.leader.mutex.Lock()
			own.version = a.view.leader.issueVersionLocked()
			a.view.leader.mutex.Unlock()
			a.view.writtenAt.copyTo(&own.writtenBefore)
			for _, span := range own.spans {
				a.view.writtenAt.raise(span.Start, own.version)
			}
			if body.IsSchemaChange {
				own.ownsHeaderBarrier, a.view.headerBarrier = true, new(waitQueue)
			}
		}
		own.expiresAt, a.response.Version = a.now+locktable.LeaseDuration, own.version
		return nil
	})
}

// validatePrepared verifies a versioned commit's reads and conditions. Every commit with a lower version has its
// intents in place or its command proposed.
func (a *attempt) validatePrepared(validate *message.Validate) error {
	request := &a.request
	a.reader.IgnoredIntents = []message.CommitID{request.CommitID}
	err := a.withLock(func() error {
		if own := a.view.findRegistrationLocked(request.CommitID); own != nil && own.version != 0 {
			validate.Checks = slices.DeleteFunc(validate.Checks, func(check message.Check) bool { return own.writtenBefore.get(check.Span) <= a.getCheckVersion(&check) })
			a.footprint.checks = validate.Checks
		}
		for index := range validate.Conditions {
			if pending := a.view.findCommitLocked(keys.Span{Start: validate.Conditions[index].Key}); pending != nil && pending.version < validate.Version {
				return a.waitLocked(&pending.waiters, message.WaitTimeout)
			}
		}
		return a.validateAgainstProposalsLocked(validate.Checks)
	})
	if err != nil {
		return err
	}
	if err := a.validateChecks(validate.Checks, validate.Version); err != nil {
		return err
	}
	for index := range validate.Conditions {
		mutation := &validate.Conditions[index]
		value, err := a.reader.Get(mutation.Key, validate.Version)
		if err == nil {
			a.reader.ReleaseValue()
			err = a.compareCondition(mutation, value != nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// decide writes the decision record, which also tells a later leader where the intents are.
func (a *attempt) decide(decide *message.Decide) error {
	request := &a.request
	if request.Locker != nil {
		if err := a.takeVersion(new(message.TakeVersion)); err != nil {
			return err
		}
	}
	var own *registration
	err := a.withLock(func() error {
		own = a.view.findRegistrationLocked(request.CommitID)
		switch {
		case own == nil || own.version == 0:
			return message.StatusAborted
		case a.view.headerBarrier != nil && !own.ownsHeaderBarrier && len(a.view.proposals) > 0:
			// The database may be being deleted or restored.
			return a.waitLocked(&a.view.proposals[len(a.view.proposals)-1].waiters, message.WaitTimeout)
		}
		if err := a.checkIncarnationLocked(); err != nil {
			return err
		}
		a.header, own.isDeciding = a.view.header, true
		return nil
	})
	if err != nil {
		return err
	}
	if err := cmp.Or(a.checkForwardedCommits(decide.ForwardedCommits), a.checkStorageBudget(&decide.Decision, decide.SizeDelta)); err != nil {
		return a.withLock(func() error {
			a.granted = a.view.removeRegistrationLocked(own, a.granted)
			return err
		})
	}
	current := a.view
	pending := &proposal{commitID: own.id, usageDelta: decide.SizeDelta, onAppliedLocked: func(granted []*operation) []*operation {
		granted = current.removeRegistrationLocked(own, granted)
		return current.tenant.releaseCommittedLocked(request.TxnID, current.leader.server.config.Clock.Now(), granted)
	}}
	pending.checkLocked = func() error {
		if current.locksStoredAt != 0 {
			own.isDeciding = false
			return a.waitForHandoverLocked()
		}
		err := a.checkUnreservedCommitLocked(&decide.Decision, decide.SizeDelta)
		if err != nil {
			a.granted = current.removeRegistrationLocked(own, a.granted)
		}
		return err
	}
	return a.propose(pending, own.version, func(version kv.Version) {
		a.writeDecisionLocked(pending, &decide.Decision, version)
		a.writeTask(pending, message.Task{Incarnation: request.Incarnation, CommitID: own.id, Version: version, Spans: own.spans})
	})
}

func (a *attempt) abort(*message.Abort) error {
	return a.withLock(func() error {
		if own := a.view.findRegistrationLocked(a.request.CommitID); own != nil && !own.isDeciding {
			a.granted = a.view.removeRegistrationLocked(own, a.granted)
		}
		return nil
	})
}

// getOutcome answers someone who found an intent. The decision record is removed only after every intent is resolved,
// so StatusAborted is right for any intent that still exists.
func (a *attempt) getOutcome(*message.GetOutcome) error {
	request := &a.request
	err := a.withLock(func() error {
		a.granted = a.view.expireRegistrationsLocked(a.now, a.granted)
		other := a.view.findRegistrationLocked(request.CommitID)
		switch {
		case other == nil:
			return nil
		case request.Snapshot != 0 && (other.version == 0 || other.version > request.Snapshot):
			return message.StatusUndecided
		}
		return a.waitLocked(&other.waiters, message.WaitTimeout)
	})
	if err != nil {
		return err
	}
	value, err := a.loadTask((&message.Task{CommitID: request.CommitID}).MakeKey())
	if err != nil {
		return err
	}
	if value != nil {
		task, err := message.DecodeTask(value)
		a.response.Version = task.Version
		if err != nil || task.Version != 0 {
			return err
		}
	}
	return message.StatusAborted
}
