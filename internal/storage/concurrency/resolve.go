package concurrency

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// resolve commits or removes one chunk of a commit, and reports the spans that then hold no other. Concurrent requests
// for the same spans take different chunks.
func (a *attempt) resolve(resolve *message.Resolve) error {
	if !a.bounds.Contains(resolve.Spans[0].Start) {
		return message.StatusWrongRange
	}
	var chunk *mvcc.Chunk
	var hasMore bool
	err := a.withLock(func() error {
		var isAnyResolving bool
		chunk, hasMore, isAnyResolving = a.findUnresolvedChunk(resolve.Spans)
		if chunk == nil && isAnyResolving && len(a.view.proposals) > 0 {
			return a.waitLocked(&a.view.proposals[len(a.view.proposals)-1].waiters, message.WaitTimeout)
		} else if chunk == nil {
			return nil
		}
		if resolve.Version != 0 {
			a.view.GetIntents().MarkCommitted(chunk, resolve.Version)
		}
		if !chunk.IsInline() && !a.isLarge {
			return errNeedsSlot
		}
		return a.waitForCapacityLocked()
	})
	if err != nil {
		return err
	}
	if details := a.getDetails(); !hasMore {
		a.reportResolvedSpans(resolve.Spans, details)
	}
	if chunk == nil {
		return nil
	}
	return a.resolveChunk(chunk, resolve.Version)
}

// findUnresolvedChunk returns the first chunk in spans whose resolution is not proposed yet.
func (a *attempt) findUnresolvedChunk(spans []keys.Span) (first *mvcc.Chunk, hasMore, isAnyResolving bool) {
	intents := a.view.GetIntents()
	for _, span := range spans {
		for _, chunk := range intents.ListChunks(a.request.CommitID, span) {
			switch {
			case chunk.IsResolving:
				isAnyResolving = true
			case first == nil:
				first = chunk
			case first != chunk:
				return first, true, isAnyResolving
			}
		}
	}
	return first, false, isAnyResolving
}

// reportResolvedSpans reports the part of spans that lies in this range as finished.
func (a *attempt) reportResolvedSpans(spans []keys.Span, details *message.Details) {
	for _, span := range spans {
		if !span.IsWithin(a.bounds) {
			if bytes.Compare(span.Start, a.bounds.End) < 0 {
				details.Span = keys.Span{Start: bytes.Clone(a.bounds.End), End: span.End}
			}
			return
		}
		details.Count++
	}
}

func (a *attempt) resolveChunk(chunk *mvcc.Chunk, version kv.Version) (err error) {
	current := a.view
	pending := &proposal{onAppliedLocked: func(granted []*operation) []*operation {
		current.setIntentsLocked(current.GetIntents().Remove(chunk))
		return current.resolutionWaiters.drainInto(granted)
	}}
	if version != 0 {
		if pending.mutations, err = a.reader.ReadChunk(chunk); err != nil {
			return err
		}
		if pending.sizeDelta, err = a.commitIntents(pending.mutations, version); err != nil {
			return err
		}
		a.writer.LogChunk(pending.mutations, version, a.server.config.Backup != nil)
	}
	a.writer.DeleteChunk(chunk)
	current.leader.addLoad(current, a.reader.Cost+a.writer.Cost, loadBulk)
	// The commit has paid for this work when it prepared the chunk.
	a.reader.Cost, a.writer.Cost = 0, 0
	chunk.IsResolving = true
	pending.checkLocked = func() error {
		a.granted = current.resolutionWaiters.drainInto(a.granted) // They run after the proposal.
		return nil
	}
	return a.propose(pending, version, nil)
}

// commitIntents writes the values of intents, which have kept their keys unchanged since they were prepared.
func (a *attempt) commitIntents(intents []message.Mutation, version kv.Version) (sizeDelta int64, err error) {
	span := keys.Span{Start: intents[0].Key, End: keys.MakePrefixEnd(intents[len(intents)-1].Key)}
	if !a.bounds.Contains(intents[len(intents)-1].Key) {
		return 0, fmt.Errorf("chunk %x extends past its range %x", span, a.bounds)
	} else if len(intents) >= manyKeyCount {
		a.reader.ExpectManyKeys(span)
	}
	a.reader.RecordPages = a.getPageScope()
	for _, intent := range intents {
		var previous mvcc.Record
		if intent.Condition != message.ConditionAbsent {
			if previous, err = a.reader.ReadRecord(intent.Key); err != nil {
				return 0, err
			}
		}
		a.writer.Commit(intent.Key, intent.Value, version, &previous)
		sizeDelta += mvcc.GetSize(intent.Key, intent.Value) - mvcc.GetSize(intent.Key, previous.Value)
	}
	return sizeDelta, a.reader.Close()
}

// resolutionTimeout is the time after which a read resolves an intent in place of its coordinator.
const resolutionTimeout = 25 * time.Millisecond

// waitForResolution spares a read the three round trips of resolving an intent, if that resolution is proposed or
// expected. It returns nil if it has answered the read, and otherwise the intent.
func (a *attempt) waitForResolution(intent *mvcc.IntentError, body *message.Read) error {
	isResolution := func(pending *proposal) bool { return !pending.isOnePhase && pending.findWrite(intent.Span) != nil }
	return a.withLock(func() error {
		switch timeout := a.arrivedAt + resolutionTimeout - a.now; {
		case timeout <= 0 || a.hasTimedOut:
			return intent
		case len(a.view.GetIntents().ListChunks(intent.ID, intent.Span)) == 0:
			return errRepeat
		case body.WaitsForResolution && a.tryReadResolutionLocked(body):
			return nil
		case body.WaitsForResolution || intent.Span.IsPoint() && slices.ContainsFunc(a.view.proposals, isResolution):
			return a.waitLocked(&a.view.resolutionWaiters, timeout)
		default:
			return intent
		}
	})
}

// tryReadResolutionLocked answers a plain read of one key from a resolution that is still being replicated. The intent and
// its decision are durable, and no later write of the key is applied before the resolution.
func (a *attempt) tryReadResolutionLocked(body *message.Read) (isAnswered bool) {
	if a.hasLocker() || len(body.Reads) != 1 || body.Reads[0].End != nil || body.Reads[0].IndexJoin || body.Program != nil || body.SeenAt != 0 {
		return false
	}
	key := body.Reads[0].Start
	pending := a.view.findPendingLocked(key)
	if pending == nil || pending.isOnePhase || pending.getIncarnation() != a.request.Incarnation || pending.version > a.response.Version {
		return false
	}
	var result kv.Result
	if value := pending.findWrite(keys.Span{Start: key}).Value; len(value) > 0 {
		result.Pairs = []kv.Pair{{Key: key, Value: value}}
	}
	a.response.Results = append(a.response.Results[:0], result)
	return true
}
