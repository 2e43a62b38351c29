package concurrency

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// fakeClock runs timers on the goroutine that advances it, in the order of their deadlines and then of their creation.
type fakeClock struct {
	now    time.Duration
	timers []*fakeTimer
}

type fakeTimer struct {
	clock    *fakeClock
	deadline time.Duration
	callback func()
}

func (c *fakeClock) Now() time.Duration { return c.now }

func (c *fakeClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	timer := &fakeTimer{clock: c, deadline: c.now + max(delay, 0), callback: callback}
	c.timers = append(c.timers, timer)
	return timer
}

func (t *fakeTimer) Stop() bool {
	index := slices.Index(t.clock.timers, t)
	if index >= 0 {
		t.clock.timers = slices.Delete(t.clock.timers, index, index+1)
	}
	return index >= 0
}

// runNextTimer reports false if no timer is due by deadline.
func (c *fakeClock) runNextTimer(deadline time.Duration) bool {
	if len(c.timers) == 0 {
		return false
	}
	next := slices.MinFunc(c.timers, func(left, right *fakeTimer) int { return cmp.Compare(left.deadline, right.deadline) })
	if next.deadline > deadline {
		return false
	}
	next.Stop()
	c.now = next.deadline
	next.callback()
	return true
}

// fakeLeadership is a replica.Leadership whose proposals wait until the script applies or fails them.
type fakeLeadership struct {
	script     *script
	descriptor kv.RangeDescriptor
	state      []byte
	isStopped  bool
}

type heldProposal struct {
	leadership *fakeLeadership
	command    *replica.Command
	done       func(replica.Outcome)
}

func (l *fakeLeadership) GetDescriptor() *kv.RangeDescriptor { return &l.descriptor }

func (*fakeLeadership) GetConfirmingVoters() (preferred, alternate kv.ConfirmingVoter) {
	return preferred, alternate
}

func (l *fakeLeadership) Confirm(done func(bool)) {
	l.script.clock.AfterFunc(0, func() { done(!l.isStopped) })
}

func (l *fakeLeadership) Resign() {
	l.script.clock.AfterFunc(0, func() { l.script.replaceLeaderships(false, nil) })
}

func (l *fakeLeadership) Propose(command *replica.Command, done func(replica.Outcome)) {
	l.script.proposals = append(l.script.proposals, heldProposal{leadership: l, command: command, done: done})
}
