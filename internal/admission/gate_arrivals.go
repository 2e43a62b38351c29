package admission

import (
	"sync/atomic"
	"time"
)

// arrival is work that has found the gate's mutex taken.
type arrival struct {
	state    *gateState
	work     GatedWork
	deadline time.Duration
	next     *arrival
}

// arrivalStack passes work to the gate's dispatcher without a lock. If work waited for the gate's mutex, each waiter would
// hold a thread, and the dispatcher would queue behind thousands of them for every round. See journal/fleet-timeouts.md.
//
// After a push, and after opening the gate, the caller admits all arrivals if the gate is open. So none is left behind.
type arrivalStack struct{ newest atomic.Pointer[arrival] }

func (s *arrivalStack) push(added *arrival) {
	for added.next = s.newest.Load(); !s.newest.CompareAndSwap(added.next, added); {
		added.next = s.newest.Load()
	}
}

// takeAll empties the stack, and returns its content as a list in order of arrival.
func (s *arrivalStack) takeAll() (oldest *arrival) {
	for current := s.newest.Swap(nil); current != nil; {
		older := current.next
		current.next, oldest = oldest, current
		current = older
	}
	return oldest
}

func (s *arrivalStack) admitAll() {
	for next := s.takeAll(); next != nil; next = next.next {
		next.work.EndGateWait(false)
	}
}
