package concurrency

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// maxResolveSize bounds the command of one TypeResolve.
const maxResolveSize = 256 << 10

// resolve commits or removes the intents of one commit, up to a bound, and reports how far it got.
func (a *attempt) resolve() error {
	request := &a.request
	if err := a.withLock(func() error { return a.waitForOverlappingProposalsLocked(request.Spans) }); err != nil {
		return err
	}
	pending := &proposal{intentID: request.CommitID, releasesLocks: request.TxnID != 0}
	details := a.getDetails()
	for _, span := range request.Spans {
		if !a.bounds.Contains(span.Start) {
			break
		}
		if !span.IsPoint() && !a.isLarge {
			return errNeedsSlot
		}
		remaining, err := a.resolveSpan(pending, span)
		if err != nil {
			return err
		}
		if details.Span = remaining; remaining.Start != nil {
			break
		}
		details.Count++
	}
	if details.Count == 0 && details.Span.Start == nil {
		return message.StatusWrongRange
	}
	if len(pending.mutations) == 0 {
		return nil
	}
	return a.propose(pending, request.Version, nil)
}

// waitForOverlappingProposalsLocked waits until the engine shows every proposed change to an intent in spans. The latch
// then keeps those intents as they are.
func (a *attempt) waitForOverlappingProposalsLocked(spans []keys.Span) error {
	for _, other := range a.view.proposals {
		isWritten := func(span keys.Span) bool { return other.findWrite(span) != nil }
		if other.isReclaim || (other.intentID == a.request.CommitID && slices.ContainsFunc(spans, isWritten)) {
			return a.waitLocked(&other.waiters, message.WaitTimeout)
		}
	}
	return a.waitForCapacityLocked()
}

// resolveSpan returns the part of span that it did not reach.
func (a *attempt) resolveSpan(pending *proposal, span keys.Span) (remaining keys.Span, err error) {
	if span.IsPoint() {
		record, err := a.reader.ReadRecord(span.Start)
		a.resolveRecord(pending, span.Start, &record)
		return keys.Span{}, err
	}
	return a.iterateChunk(span, func(key []byte, record *mvcc.Record) bool {
		a.resolveRecord(pending, key, record)
		return a.writer.GetBatchSize() < maxResolveSize && a.reader.Cost < 2*maxReplyCost
	})
}

func (a *attempt) resolveRecord(pending *proposal, key []byte, record *mvcc.Record) {
	if !record.HasIntent || record.IntentID != a.request.CommitID {
		return
	}
	mutation := message.Mutation{Key: bytes.Clone(key), IsWrite: true, Value: presentValue}
	if a.request.Version == 0 {
		a.writer.SetRecord(key, &mvcc.Record{Version: record.Version, Value: record.Value, Undo: record.Undo})
	} else {
		a.writer.Commit(key, record.IntentValue, a.request.Version, record)
		pending.sizeDelta += mvcc.GetSize(key, record.IntentValue) - mvcc.GetSize(key, record.Value)
		if len(record.IntentValue) == 0 {
			mutation.Value = nil
		}
	}
	pending.mutations = append(pending.mutations, mutation)
}

// presentValue stands for any value in a proposal's mutations, where only deletions differ.
var presentValue = []byte{1}
