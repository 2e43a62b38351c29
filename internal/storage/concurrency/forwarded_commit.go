package concurrency

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A forwarded commit has an outcome record as a commit does. Its commit and its fence both run under the database's latch, and
// each looks for the other among the proposals and then among the records, so only the first has an effect.

// fence records that a forwarded commit can never commit, unless it has an outcome.
func (a *attempt) fence(*message.Fence) error {
	id := a.request.CommitID
	err := a.withLock(func() error {
		for _, pending := range a.view.proposals {
			if pending.commitID == id || slices.ContainsFunc(pending.forwardedCommits, func(d kv.ForwardedCommit) bool { return d.ID == kv.ForwardedCommitID(id) }) {
				return a.waitLocked(&pending.waiters, message.WaitTimeout)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	version, reply, err := a.reader.FindOutcomeWithReply(a.tenant.prefix, id, kv.Version(id[0]))
	if err != nil || version != 0 {
		a.response.Version, a.response.Results = version, []kv.Result{{Pairs: []kv.Pair{{Value: reply}}}}
		return err
	}
	a.response.Status = message.StatusAborted
	return a.propose(&proposal{commitID: id}, newVersion, func(version kv.Version) {
		a.view.resentAt = max(a.view.resentAt, version)
		a.writer.SetOutcome(a.tenant.prefix, id, version, false)
	})
}

// checkForwardedCommits returns StatusFenced if one of a commit's forwarded commits has, or may have, an outcome.
func (a *attempt) checkForwardedCommits(forwardedCommits []kv.ForwardedCommit) error {
	if len(forwardedCommits) == 0 {
		return nil
	}
	isFenced := make([]byte, len(forwardedCommits))
	mayBeFenced := func(forwardedCommit kv.ForwardedCommit) bool {
		return a.view.resentAt > kv.Version(forwardedCommit.ID[0])
	}
	_ = a.withLock(func() error {
		for index, forwardedCommit := range forwardedCommits {
			if mayBeFenced(forwardedCommit) && slices.ContainsFunc(a.view.proposals, func(pending *proposal) bool {
				return pending.commitID == message.CommitID(forwardedCommit.ID)
			}) {
				isFenced[index] = 1
			}
		}
		return nil
	})
	for index, forwardedCommit := range forwardedCommits {
		if !mayBeFenced(forwardedCommit) {
			continue
		}
		version, err := a.reader.FindOutcome(a.tenant.prefix, message.CommitID(forwardedCommit.ID), kv.Version(forwardedCommit.ID[0]))
		if version != 0 || errors.Is(err, message.StatusAborted) || errors.Is(err, message.StatusTooOld) {
			isFenced[index] = 1
		} else if err != nil {
			return err
		}
	}
	if !slices.Contains(isFenced, 1) {
		return nil
	}
	a.getDetails().Skipped = isFenced
	return message.StatusFenced
}
