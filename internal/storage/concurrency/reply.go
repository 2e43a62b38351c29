package concurrency

import (
	"errors"
	"sync"

	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

var replyPool = sync.Pool{New: func() any { return new([]byte) }}

// setFailure makes err the status of response.
func setFailure(response *message.Response, err error) {
	response.Results, response.Prefetched = response.Results[:0], response.Prefetched[:0]
	if status, ok := errors.AsType[message.Status](err); ok {
		response.Status = status
		return
	}
	if response.Details == nil {
		response.Details = new(message.Details)
	}
	if intent, ok := errors.AsType[*mvcc.IntentError](err); ok {
		response.Status, response.Details.CommitID, response.Details.Span = message.StatusBlocked, intent.ID, intent.Span
	} else {
		response.Status, response.Details.Message = message.StatusInternal, err.Error()
	}
}

func encodeFailure(err error) []byte {
	var response message.Response
	setFailure(&response, err)
	return response.Append(nil)
}

// needsRedirect reports whether another replica, or this one after a repair, can serve a request that failed with err.
func needsRedirect(err error) bool {
	return errors.Is(err, errNotLeader) || err != nil && engine.IsDiskFailure(err)
}

// reply sends the outcome of an attempt that proposed nothing. What it says about the database is released only after
// the leadership is confirmed.
func (a *attempt) reply(err error) {
	op := a.operation
	// A later leadership or the replica's removal may have changed what the attempt read. Neither the view nor a delegated
	// or skipped confirmation would show that.
	isOutdated := a.view != nil && a.view.leader.isStopped.Load() && !op.hasTrait(skipsConfirm)
	if isOutdated || needsRedirect(err) {
		op.redirect()
		return
	}
	if err != nil {
		setFailure(&a.response, err)
	}
	status := a.response.Status
	// A request that is addressed to a later part of the database reaches home only through an outdated range cache.
	attachRanges := status == message.StatusWrongRange || (a.view != nil && a.view.isHome && !a.isHome)
	skipsConfirmation := a.view == nil || status == message.StatusThrottled || status == message.StatusWrongRange ||
		status == message.StatusOK && (op.hasTrait(skipsConfirm) || op.hasFlag(message.FlagSkipConfirm))
	if !skipsConfirmation {
		a.response.VoterCount = a.view.leader.countVoters()
	}
	buffer := replyPool.Get().(*[]byte)
	*buffer = op.holdReply(a.response.Append((*buffer)[:0]))
	switch {
	case skipsConfirmation, a.delegateConfirmation():
		op.send(buffer, attachRanges)
	default:
		a.view.leader.leadership.Confirm(func(isConfirmed bool) {
			if isConfirmed {
				op.send(buffer, attachRanges)
			} else {
				op.redirect()
			}
		})
	}
}

// delegateConfirmation accepts either voter, so that a change of the leader's preference delays no sender.
func (a *attempt) delegateConfirmation() bool {
	preferred, alternate := a.view.leader.leadership.GetConfirmingVoters()
	return a.responder.DelegateConfirmation(alternate) || a.responder.DelegateConfirmation(preferred)
}

// send ends the operation, and takes ownership of buffer.
func (o *operation) send(buffer *[]byte, attachRanges bool) {
	o.responder.Reply(*buffer, attachRanges)
	if cap(*buffer) <= maxPooledSize {
		replyPool.Put(buffer)
	}
	o.releaseTenant()
}

// sendResponse ends the operation.
func (o *operation) sendResponse(response *message.Response) {
	buffer := replyPool.Get().(*[]byte)
	*buffer = response.Append((*buffer)[:0])
	o.send(buffer, response.Status == message.StatusWrongRange)
}

// redirect ends an operation that has had no effect.
func (o *operation) redirect() {
	o.responder.Redirect()
	o.releaseTenant()
}

func (o *operation) releaseTenant() {
	o.releaseMemory()
	owner := o.tenant
	if owner.referenceCount.Add(-1) != 0 || o.request.GetType() != message.TypeOpen {
		return
	}
	// Logins under arbitrary names must not accumulate state.
	owner.mutex.Lock()
	isMissing := owner.isMissingLocked()
	owner.mutex.Unlock()
	if isMissing {
		o.server.evictTenant(owner, owner.isMissingLocked)
	}
}

// isMissingLocked reports whether the tenant stands for a database that does not exist.
func (t *tenant) isMissingLocked() bool {
	return len(t.views) == 1 && t.views[0].isHome && t.views[0].header == nil
}
