package simulation

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

// scheduler runs events in the order of virtual time.
type scheduler struct {
	random     *rand.Rand
	now        time.Duration
	queue      eventQueue
	eventCount uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	// callback is nil once the event has run or was stopped.
	callback func()
}

// Stop implements clock.Timer.
func (e *event) Stop() bool {
	isPending := e.callback != nil
	e.callback = nil
	return isPending
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(item any) { *q = append(*q, item.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// Now implements clock.Clock.
func (s *scheduler) Now() time.Duration { return s.now }

// AfterFunc implements clock.Clock.
func (s *scheduler) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	s.eventCount++
	added := &event{time: s.now + max(0, delay), sequence: s.eventCount, callback: callback}
	heap.Push(&s.queue, added)
	return added
}

// runUntil runs events until condition holds, and reports whether that happened within timeout.
func (s *scheduler) runUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := s.now + timeout; !condition(); {
		if len(s.queue) == 0 || s.queue[0].time > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.queue).(*event)
		if callback := next.callback; callback != nil {
			s.now, next.callback = next.time, nil
			callback()
		}
	}
	return true
}

func (s *scheduler) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// repeat calls action at random intervals around meanInterval until it returns false.
func (s *scheduler) repeat(meanInterval time.Duration, action func() bool) {
	s.AfterFunc(s.drawDuration(2*meanInterval), func() {
		if action() {
			s.repeat(meanInterval, action)
		}
	})
}

func (s *scheduler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *scheduler) drawMilliseconds(choices ...int) time.Duration {
	return time.Duration(drawElement(s, choices)) * time.Millisecond
}

func (s *scheduler) drawBool(probability float64) bool { return s.random.Float64() < probability }

func drawElement[T any](s *scheduler, elements []T) T { return elements[s.random.IntN(len(elements))] }

// process is one run of a node's program. Its events are held while it is paused, and dropped once it has ended.
type process struct {
	scheduler         *scheduler
	isPaused, isEnded bool
	held              []func()
}

// Now implements clock.Clock.
func (p *process) Now() time.Duration { return p.scheduler.now }

// AfterFunc implements clock.Clock.
func (p *process) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	timer := &event{callback: callback}
	p.scheduler.AfterFunc(delay, func() {
		p.run(func() {
			if timer.Stop() {
				callback()
			}
		})
	})
	return timer
}

func (p *process) run(callback func()) {
	switch {
	case p.isEnded:
	case p.isPaused:
		p.held = append(p.held, callback)
	default:
		callback()
	}
}

// resume releases the held events in random order, as threads wake in any order.
func (p *process) resume() {
	held := p.held
	p.isPaused, p.held = false, nil
	for _, callback := range held {
		p.AfterFunc(p.scheduler.drawDuration(time.Millisecond), callback)
	}
}
