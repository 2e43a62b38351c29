package concurrency

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv/message"
)

// An operator whose request has an unknown outcome reads the database to learn it. That read, the next change and a new
// leadership each void the token of a request that is still on its way. A coordinator that is alive gets a new one.

// tokenGracePeriod is how long a read lets a request with a token arrive, so that frequent reads do not starve it.
const tokenGracePeriod = 250 * time.Millisecond

func (s *Server) makeToken() uint64 { return max(s.config.Random(), message.UnknownLifecycleToken+1) }

// waitForTokenUseLocked returns nil once tokenGracePeriod has passed, and the caller may void the token.
func (a *attempt) waitForTokenUseLocked(waiters *waitQueue) error {
	if remaining := a.arrivedAt + tokenGracePeriod - a.now; remaining > 0 && !a.hasTimedOut {
		return a.waitLocked(waiters, remaining)
	}
	return nil
}

// useLifecycleTokenLocked is in the critical section that orders the request's command.
func (a *attempt) useLifecycleTokenLocked() error {
	body, isFenced := a.request.Body.(message.FencedBody)
	if !isFenced {
		return nil
	} else if token := body.GetLifecycleFence().Token; token == 0 || token == a.view.lifecycleToken {
		a.voidLifecycleTokenLocked()
		return nil
	} else if a.view.lifecycleToken == 0 {
		a.view.lifecycleToken = a.server.makeToken()
	}
	a.response.Token = a.view.lifecycleToken
	return message.StatusFenced
}

func (a *attempt) voidLifecycleTokenLocked() {
	a.view.lifecycleToken, a.granted = 0, a.view.tokenWaiters.drainInto(a.granted)
}

// settleLifecycleLocked precedes the operator's reads of a header or of snapshots. No earlier request changes those afterwards.
func (a *attempt) settleLifecycleLocked() error {
	if requestType := a.request.GetType(); requestType != message.TypeGetUsage && requestType != message.TypeListSnapshots {
		return nil
	} else if a.view.lifecycleToken != 0 {
		if err := a.waitForTokenUseLocked(&a.view.tokenWaiters); err != nil {
			return err
		}
		a.voidLifecycleTokenLocked()
	}
	// A change of the header has its own barrier.
	for _, other := range slices.Backward(a.view.proposals) {
		if otherType := other.op.request.GetType(); otherType == message.TypeCreateSnapshot || otherType == message.TypeDeleteSnapshot {
			return a.waitLocked(&other.waiters, message.WaitTimeout)
		}
	}
	return nil
}
