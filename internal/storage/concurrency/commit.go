package concurrency

import (
	"bytes"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// commitOnce evaluates a commit unless its ID already has an outcome. Once a commit has been resent, a failure is
// recorded durably, so that a delayed earlier delivery cannot succeed afterwards.
func (a *attempt) commitOnce() error {
	isFound, err := a.findOutcome()
	isEvaluated := !isFound && err == nil
	if isEvaluated {
		err = a.admitAndEvaluate()
	}
	if errors.Is(err, errHandedOver) || errors.Is(err, errRepeat) || errors.Is(err, errNeedsSlot) {
		return err
	}
	commit, isOnePhase := a.request.Body.(*message.Commit)
	if isFound || isOnePhase && commit.HasNoLease && !errors.Is(err, message.StatusRetry) {
		if err := a.withLock(a.releaseLocksLocked); err != nil {
			return err
		}
	}
	if !isEvaluated || !a.hasFlag(message.FlagResend) {
		return err
	}
	a.writer.Reset(a.dataPrefix)
	a.response.Status = message.StatusAborted
	return a.propose(&proposal{commitID: a.request.CommitID}, newVersion, func(version kv.Version) {
		a.writer.SetOutcome(a.tenant.prefix, a.request.CommitID, version, false)
	})
}

func (a *attempt) findOutcome() (isFound bool, err error) {
	request := &a.request
	err = a.withLock(func() error {
		switch pending := a.view.proposalsByCommit[request.CommitID]; {
		case pending == nil:
			return nil
		case a.hasTimedOut:
			return message.StatusAmbiguous
		default:
			return a.waitLocked(&pending.waiters, message.WaitTimeout)
		}
	})
	// A first delivery can only find the outcome of a resend that overtook it.
	recordedAt := a.view.resentAt
	if a.hasFlag(message.FlagResend) {
		recordedAt = kv.Version(a.view.writtenAt.overall.Load())
	}
	if err != nil || recordedAt <= request.Snapshot {
		return false, err
	}
	if a.hasFlag(message.FlagResend) {
		if a.response.Version, err = a.reader.FindLoggedOutcome(a.tenant.prefix, request.CommitID, request.Snapshot); a.response.Version != 0 || err != nil {
			return a.response.Version != 0, err
		}
	}
	a.response.Version, err = a.reader.FindOutcome(a.tenant.prefix, request.CommitID, request.Snapshot)
	if errors.Is(err, message.StatusTooOld) {
		// This version is no outcome. The coordinator repeats the commit with it, and still needs its locks.
		a.response.Version = a.view.leader.getAppliedVersion()
		return false, err
	}
	return a.response.Version != 0, err
}

// commit is the one-phase commit. The database's latch stands in for commit locks until the command is proposed.
func (a *attempt) commit(commit *message.Commit) error {
	err := a.withLock(func() error {
		if err := a.validateAgainstProposalsLocked(commit.Checks); err != nil {
			return err
		}
		return a.waitUntilWritableLocked(commit.Mutations)
	})
	if err != nil {
		return err
	}
	if err := a.checkForwardedCommits(commit.ForwardedCommits); err != nil {
		return err
	}
	if err := a.validateChecks(commit.Checks, newVersion); err != nil {
		return err
	}
	if err := a.loadRecords(commit.Mutations); err != nil {
		return err
	}
	if !a.isLarge && a.reader.GetBufferedSize() > maxInlineRequestSize {
		return errNeedsSlot
	}
	if err := a.applyPatches(commit); err != nil {
		return err
	}
	sizeDelta := a.getSizeDelta(commit.Mutations)
	deltas, omittedSize := a.makeLoggedDeltas(commit.Mutations)
	commit.WrittenSize = -int64(omittedSize)
	for index := range commit.Mutations {
		commit.WrittenSize += commit.Mutations[index].GetWrittenSize()
	}
	if err := a.checkStorageBudget(&commit.Decision, sizeDelta); err != nil {
		return err
	}
	if err := a.reader.Close(); err != nil {
		return err
	}
	pending := &proposal{
		commitID: a.request.CommitID, mutations: commit.Mutations, isOnePhase: true,
		checkLocked: func() error {
			if err := a.checkCommitLocksLocked(commit); err != nil {
				return err
			} else if invariants.Enabled {
				a.assertAbsencesLocked(commit.Mutations)
			}
			return a.checkUnreservedCommitLocked(&commit.Decision, sizeDelta)
		},
		returnsValue: commit.ReturnsValue, deltas: deltas,
		undos: make([][]byte, len(commit.Mutations)), sizeDelta: sizeDelta, usageDelta: sizeDelta,
	}
	return a.propose(pending, newVersion, func(version kv.Version) {
		for index := range commit.Mutations {
			if mutation := &commit.Mutations[index]; mutation.IsWrite {
				pending.undos[index] = a.writer.Commit(mutation.Key, mutation.Value, version, &a.records[index])
			}
		}
		a.writeDecisionLocked(pending, &commit.Decision, version)
	})
}

// makeLoggedDeltas returns those fields of a proposal, after loadRecords.
func (a *attempt) makeLoggedDeltas(mutations []message.Mutation) (deltas [][]byte, omittedSize int) {
	if !a.writer.UsesCompactFormat {
		return nil, 0
	}
	for index := range mutations {
		value := mutations[index].Value
		if delta := mvcc.MakeLoggedDelta(value, &a.records[index]); delta != nil && mutations[index].IsWrite {
			if deltas == nil {
				deltas = make([][]byte, len(mutations))
			}
			deltas[index], omittedSize = delta, omittedSize+len(value)-len(delta)
		}
	}
	return deltas, omittedSize
}

// assertAbsencesLocked reads the inserted keys, which loadRecords may not have.
func (a *attempt) assertAbsencesLocked(mutations []message.Mutation) {
	for _, mutation := range mutations {
		if mutation.Condition.IsAbsent() && !a.view.leader.isStopped.Load() {
			stored, err := mvcc.GetCopy(a.server.config.Engine, append(keys.DataSpace.AppendKey(nil, a.dataPrefix), mutation.Key...))
			invariants.Assert(err != nil || stored == nil, "inserted key %x has the record %x", mutation.Key, stored)
		}
	}
}

func (a *attempt) waitUntilWritableLocked(mutations []message.Mutation) error {
	if err := a.waitForCapacityLocked(); err != nil {
		return err
	}
	return a.waitForPendingKeysLocked(mutations)
}

// getSizeDelta returns the growth by mutations, after loadRecords.
func (a *attempt) getSizeDelta(mutations []message.Mutation) (sizeDelta int64) {
	for index := range mutations {
		if mutation := &mutations[index]; mutation.IsWrite {
			sizeDelta += mvcc.GetSize(mutation.Key, mutation.Value) - mvcc.GetSize(mutation.Key, a.records[index].Value)
		}
	}
	return sizeDelta
}

// writeDecisionLocked writes what every commit keeps at home: its outcome, its schema change and its dropped spans.
func (a *attempt) writeDecisionLocked(pending *proposal, decision *message.Decision, version kv.Version) {
	request := &a.request
	if pending.isOnePhase && a.writer.UsesCompactFormat && a.canLogOutcomeLocked() {
		pending.loggedCommitID = request.CommitID
	} else {
		a.writer.SetOutcome(a.tenant.prefix, request.CommitID, version, true)
	}
	a.addWriteVolumeLocked(decision.WrittenSize)
	pending.decision, pending.forwardedCommits = decision, decision.ForwardedCommits
	for _, forwardedCommit := range decision.ForwardedCommits {
		a.writer.SetOutcomeWithReply(a.tenant.prefix, message.CommitID(forwardedCommit.ID), version, forwardedCommit.Reply)
	}
	if decision.IsSchemaChange {
		header := *a.header
		header.SchemaVersion = version
		a.writeHeader(pending, &header)
	}
	if len(decision.Drops) > 0 {
		a.writeTask(pending, message.Task{
			Kind: message.TaskMeasure, Incarnation: request.Incarnation, CommitID: request.CommitID,
			Version: version, Spans: decision.Drops,
		})
	}
}

// canLogOutcomeLocked reports whether a resend would find a one-phase commit in the change log. A first delivery does not search
// there, and a registered two-phase commit may yet log a lower version.
func (a *attempt) canLogOutcomeLocked() bool {
	hasChangeLog := a.server.config.Backup != nil && a.view.isHome && !bytes.Equal(a.tenant.prefix, keys.SystemPrefix)
	return hasChangeLog && !a.hasFlag(message.FlagResend) && len(a.view.registrations) == 0 && a.view.outcomeWindow.ContainsSnapshot(a.request.Snapshot)
}

// writeHeader replaces the header, or deletes it if header is nil.
func (a *attempt) writeHeader(pending *proposal, header *kv.Header) {
	var value []byte
	if header != nil {
		header.Verifier = slices.Clone(header.Verifier)
		header.OperatorVerifier, header.ReadOnlyVerifier = slices.Clone(header.OperatorVerifier), slices.Clone(header.ReadOnlyVerifier)
		if a.server.config.Settings.IsActive(clusterconfig.TaggedHeaderVersion) {
			value = message.AppendTaggedHeader(nil, *header)
		} else {
			value = message.AppendHeader(nil, *header)
		}
	}
	a.writer.Set(keys.HeaderSpace, a.tenant.prefix, nil, value)
	pending.changesHeader, pending.header = true, header
}
