package concurrency

import "github.com/baltra/baltradb/internal/kv/message"

// A message.SetSequence that its coordinator has abandoned must not move the sequence back after a later use. So it needs a
// token, which each use and a new leadership void. A coordinator that is alive gets a new one.

// sequenceToken is a current token. Its waiters are the requests that let it be used.
type sequenceToken struct {
	value   uint64
	waiters waitQueue
}

// useSequenceToken returns StatusFenced, with the current token in the response, unless set may take effect.
func (a *attempt) useSequenceToken(set *message.SetSequence) error {
	return a.withLock(func() error {
		current := a.view.sequenceTokens[set.ID]
		if set.Token == 0 || current != nil && set.Token == current.value {
			a.voidSequenceTokenLocked(set.ID)
			return nil
		} else if current == nil {
			if a.view.sequenceTokens == nil {
				a.view.sequenceTokens = map[uint32]*sequenceToken{}
			}
			current = &sequenceToken{value: a.server.makeToken()}
			a.view.sequenceTokens[set.ID] = current
		}
		a.response.Token = current.value
		return message.StatusFenced
	})
}

// settleSequenceLocked precedes a read or an allocation. No earlier message.SetSequence takes effect afterwards.
func (a *attempt) settleSequenceLocked(id uint32) error {
	current := a.view.sequenceTokens[id]
	if current == nil || a.request.GetType() == message.TypeSetSequence {
		return nil
	} else if err := a.waitForTokenUseLocked(&current.waiters); err != nil {
		return err
	}
	a.voidSequenceTokenLocked(id)
	return nil
}

func (a *attempt) voidSequenceTokenLocked(id uint32) {
	if current := a.view.sequenceTokens[id]; current != nil {
		delete(a.view.sequenceTokens, id)
		a.granted = current.waiters.drainInto(a.granted)
	}
}
