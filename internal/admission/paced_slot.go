package admission

import "time"

// maxSlotTime is how long a task keeps its slot before it competes for it again.
const maxSlotTime = 5 * time.Millisecond

// pacedSlot is the slot of one task of Scheduler.SubmitPaced.
type pacedSlot struct {
	scheduler *Scheduler
	share     *Share
	isHeld    bool
	grantedAt time.Duration
}

// yield returns once the task may run another time slice.
func (p *pacedSlot) yield() {
	s := p.scheduler
	// A simulated clock stands still during a task, which therefore never blocks.
	if elapsed := s.clock.Now() - p.grantedAt; !p.isHeld || elapsed > maxSlotTime {
		granted := make(chan struct{})
		if grant := func() { close(granted) }; p.isHeld {
			s.transferSlot(p.share, elapsed, grant)
		} else {
			s.acquire(p.share, grant)
		}
		<-granted
		p.isHeld, p.grantedAt = true, s.clock.Now()
	}
	s.yield()
}

func (p *pacedSlot) release() {
	if p.isHeld {
		p.isHeld = false
		p.scheduler.release(p.share, p.scheduler.clock.Now()-p.grantedAt)
	}
}

// ReleaseSlot frees the task's slot, if it has one, while it waits for the disk. Pace takes a slot again once the time slice
// has ended. The caller cannot do so right after its read, because the holders of all slots may be waiting for that block.
func (p *Pacer) ReleaseSlot() {
	if p != nil && p.slot != nil {
		p.slot.release()
	}
}
