package concurrency

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// A command moves from the view's proposals to the engine. So an attempt examines the proposals for all of its keys
// before it reads any key from the engine.

// refresh verifies that a transaction's reads still hold at a newer snapshot.
func (a *attempt) refresh(refresh *message.Refresh) error {
	a.response.Version = cmp.Or(refresh.Version, a.appliedVersion)
	return a.validateChecks(refresh.Checks, a.response.Version)
}

func (a *attempt) getCheckVersion(check *message.Check) kv.Version {
	return cmp.Or(check.Version, a.request.Snapshot)
}

// isUnchanged reports whether no write of the check's span above its version is known. Only home learns of a two-phase
// commit's version before its intents are resolved.
func (a *attempt) isUnchanged(check *message.Check) bool {
	return a.view.writtenAt.get(check.Span) <= a.getCheckVersion(check)
}

// areChecksLocked reports whether locks protect the request's checks. Validation then only guards against a defect, and
// omits what would be slow or imprecise.
func (a *attempt) areChecksLocked() bool {
	return a.hasLocker() && a.request.Locker != nil && a.request.Locker.Token != 0 && a.request.Locker.LocksReads
}

// validateAgainstProposalsLocked fails if a proposed one-phase commit writes a key in checks.
func (a *attempt) validateAgainstProposalsLocked(checks []message.Check) error {
	for index := range checks {
		check := &checks[index]
		if a.isUnchanged(check) || check.Predicate != nil && a.areChecksLocked() {
			continue
		}
		if pending := a.view.findCommitLocked(check.Span); pending != nil && !a.isSeen(pending) {
			return message.StatusConflict
		}
	}
	return nil
}

// maxLatchedValidationCost is the work after which a one-phase commit, which holds back all of its database's writes, gives
// way to two phases.
const maxLatchedValidationCost = admission.Cost(100 * time.Millisecond)

// validateChecks fails if the engine shows that one of checks has another result at targetVersion.
func (a *attempt) validateChecks(checks []message.Check, targetVersion kv.Version) error {
	var predicate *fields.Predicate
	for index := range checks {
		check := &checks[index]
		if a.isHome && a.isUnchanged(check) || a.areChecksLocked() && a.reader.Cost > maxInlineCost {
			continue
		}
		if a.reader.Cost > maxLatchedValidationCost && a.request.GetType() == message.TypeCommit {
			return message.StatusTooLarge
		}
		if err := a.reader.CheckIntents(check.Span); err != nil {
			return err
		} else if a.isUnchanged(check) {
			continue
		}
		if !check.Span.IsPoint() && (!a.isLarge || a.areChecksLocked()) && !a.isShortSpan(check.Span) {
			if a.areChecksLocked() {
				continue
			}
			return errNeedsSlot
		}
		if !bytes.Equal(predicate.GetEncoding(), check.Predicate) {
			predicate = fields.LoadPredicate(check.Predicate)
		}
		switch hasChanged, err := a.reader.HasChanged(check.Span, predicate, a.getCheckVersion(check), targetVersion); {
		case errors.Is(err, message.StatusTooOld) && a.areChecksLocked():
		case err != nil:
			return err
		case hasChanged:
			return message.StatusConflict
		}
	}
	return nil
}

// isShortSpan reports whether span can be validated inline.
func (a *attempt) isShortSpan(span keys.Span) bool {
	err := a.reader.Iterate(span, false, func([]byte, *mvcc.Record) (bool, error) { return a.reader.Cost <= maxInlineCost, nil })
	return err == nil && a.reader.Cost <= maxInlineCost
}

// presentValue stands for the value of a key that is only known to exist.
var presentValue = []byte{1}

// checkConditions verifies the conditions of a statement before its transaction commits.
func (a *attempt) checkConditions(check *message.CheckConditions) error {
	mutations := check.Conditions
	if err := a.checkThreshold(); err != nil {
		return err
	}
	err := a.withLock(func() error {
		if a.hasLocker() {
			if err := a.acquireListedLocked(a.locks[:0]); err != nil {
				return err
			}
		}
		a.response.Version = a.appliedVersion
		return a.waitForPendingKeysLocked(mutations)
	})
	if err != nil {
		return err
	}
	// The client sees the outcome, so a key that a proposal writes must also exist durably.
	hasProposedKey := slices.ContainsFunc(a.records, func(record mvcc.Record) bool { return record.Exists() })
	clear(a.records)
	if err := a.loadRecords(mutations); errors.Is(err, message.StatusConditionFailed) && hasProposedKey {
		a.awaitsRequiredKeys = true
		return errRepeat
	} else if errors.Is(err, message.StatusConditionFailed) {
		return cmp.Or(a.checkHeaderUnchanged(), err)
	} else if err != nil {
		return err
	}
	a.response.HasChanged = !a.hasLocker() && a.request.Snapshot != 0 && a.mayDifferAtSnapshot(mutations)
	return a.checkHeaderUnchanged()
}

// mayDifferAtSnapshot follows loadRecords, and reports false only if each key's existence is the same at the snapshot.
func (a *attempt) mayDifferAtSnapshot(mutations []message.Mutation) bool {
	for index := range mutations {
		isNewer, err := a.records[index].Version > a.request.Snapshot, error(nil)
		if !a.records[index].Exists() {
			isNewer, err = a.reader.HasDeletions(keys.Span{Start: mutations[index].Key}, a.request.Snapshot)
		}
		if isNewer || err != nil {
			return true
		}
	}
	return false
}

// waitForPendingKeysLocked waits until the engine shows the proposed writes of the mutations' keys, and prepares
// a.records for loadRecords.
func (a *attempt) waitForPendingKeysLocked(mutations []message.Mutation) error {
	a.records = append(a.records[:0], make([]mvcc.Record, len(mutations))...)
	for index := 0; index < len(mutations) && len(a.view.proposals) > 0; index++ {
		mutation := &mutations[index]
		switch pending := a.view.findPendingLocked(mutation.Key); {
		case pending == nil:
		case pending.satisfiesRequirement(mutation) && !a.awaitsRequiredKeys:
			// A row that is updated all the time must not starve the rows that refer to it.
			a.records[index].Value = presentValue
		case (a.isSeen(pending) || pending.isOnePhase && a.isPatched(mutation.Key)) && pending.findWrite(keys.Span{Start: mutation.Key}).Value != nil:
			a.records[index] = pending.getRecord(pending.findWriteIndex(keys.Span{Start: mutation.Key}))
		default:
			return a.waitLocked(&pending.waiters, message.WaitTimeout)
		}
	}
	return nil
}

// satisfiesRequirement reports whether mutation only requires a key that p stores.
func (p *proposal) satisfiesRequirement(mutation *message.Mutation) bool {
	return !mutation.IsWrite && mutation.Condition == message.ConditionExists && p.isOnePhase && p.findWrite(keys.Span{Start: mutation.Key}).Value != nil
}

// maxReplacedSize bounds the values that one command moves to history, apart from the last.
const maxReplacedSize = 4 << 20

// loadRecords reads the latest record of each mutation's key into a.records, and verifies its condition.
func (a *attempt) loadRecords(mutations []message.Mutation) (err error) {
	replacedSize := 0
	for index := range mutations {
		mutation, record := &mutations[index], &a.records[index]
		if replacedSize > maxReplacedSize {
			a.getDetails().Count = index
			return message.StatusTooLarge
		}
		if !record.Exists() {
			if *record, err = a.readRecord(mutation, index); err != nil {
				return err
			}
		}
		if err := a.compareCondition(mutation, record.Exists()); err != nil {
			return err
		}
		replacedSize += len(record.Value)
	}
	return a.admitCommand(replacedSize)
}

// readRecord returns the latest record of the mutation's key, with its value only if the mutation replaces that.
func (a *attempt) readRecord(mutation *message.Mutation, index int) (record mvcc.Record, err error) {
	// The first key of a message.Prepare shows whether its chunk has been resolved already.
	isKnown := mutation.Condition == message.ConditionImpliedAbsent && (index > 0 || a.request.GetType() == message.TypeCommit)
	if a.existences != nil && a.view.leader.getCache().IsCurrent(a.existences[index]) {
		isKnown, a.reader.Cost = true, a.reader.Cost+a.existences[index].Cost
		if a.existences[index].IsPresent {
			record.Value = presentValue
		}
	}
	if isKnown {
		// Another commit may have an intent on the key all the same.
		return record, a.reader.CheckIntents(keys.Span{Start: mutation.Key})
	}
	record, err = a.reader.ReadLatest(mutation.Key)
	if !mutation.IsWrite && record.Exists() {
		a.reader.ReleaseValue()
		record = mvcc.Record{Version: record.Version, Value: presentValue}
	}
	return record, err
}

func (a *attempt) compareCondition(mutation *message.Mutation, exists bool) error {
	if mutation.Condition == message.ConditionNone || mutation.Condition == message.ConditionImpliedAbsent ||
		exists == (mutation.Condition == message.ConditionExists) {
		return nil
	}
	a.getDetails().Span.Start = mutation.Key
	return message.StatusConditionFailed
}
