package admission

import (
	"slices"
	"time"
)

// maxSlotTime is how long a task keeps its slot before it competes for it again.
const maxSlotTime = 5 * time.Millisecond

// pacedSlot is the slot of one task of Scheduler.SubmitPaced.
type pacedSlot struct {
	scheduler *Scheduler
	share     *Share
	isHeld    bool
	grantedAt time.Duration
	// usedTime is how long the task has held slots before grantedAt, since it last competed for one.
	usedTime time.Duration
}

// yield returns once the task may run another time slice.
func (p *pacedSlot) yield() {
	s := p.scheduler
	// A simulated clock stands still during a task, which therefore never blocks.
	if elapsed := s.clock.Now() - p.grantedAt; !p.isHeld || p.usedTime+elapsed > maxSlotTime {
		granted := make(chan struct{})
		switch grant := func() { close(granted) }; {
		case p.isHeld:
			p.usedTime = 0
			s.transferSlot(p.share, elapsed, grant)
		case p.usedTime > maxSlotTime:
			p.usedTime = 0
			s.acquire(p.share, grant)
		default:
			s.resume(p.share, grant)
		}
		<-granted
		p.isHeld, p.grantedAt = true, s.clock.Now()
	}
	s.yield()
}

func (p *pacedSlot) release() {
	if p.isHeld {
		elapsed := p.scheduler.clock.Now() - p.grantedAt
		p.isHeld, p.usedTime = false, p.usedTime+max(elapsed, TimeSlice)
		p.scheduler.release(p.share, elapsed)
	}
}

// resumption is a task that has released its slot before the end of its turn.
type resumption struct {
	share *Share
	grant func()
}

// resume is acquire ahead of all waiting shares. Otherwise each disk read of a task would cost it a round of the queue.
func (s *Scheduler) resume(share *Share, grant func()) {
	s.mutex.Lock()
	s.resumptions = append(s.resumptions, resumption{share, grant})
	if s.freeSlotCount == 0 {
		s.mutex.Unlock()
		return
	}
	s.freeSlotCount--
	s.resumeNextAndUnlock()
}

func (s *Scheduler) resumeNextAndUnlock() {
	next := s.resumptions[0]
	s.resumptions = slices.Delete(s.resumptions, 0, 1)
	s.recordGrantLocked(next.share)
	s.mutex.Unlock()
	next.grant()
}

// ReleaseSlot frees the task's slot, if it has one, while it waits for the disk. Pace takes a slot again once the time slice
// has ended. The caller cannot do so right after its read, because the holders of all slots may be waiting for that block.
func (p *Pacer) ReleaseSlot() {
	if p != nil && p.slot != nil {
		p.slot.release()
	}
}
