package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
)

func TestReleasedSlotServesOthersUntilTheNextSlice(t *testing.T) {
	scheduler := NewScheduler(clock.System, 1)
	countFreeSlots := func() int {
		scheduler.mutex.Lock()
		defer scheduler.mutex.Unlock()
		return scheduler.freeSlotCount
	}
	done := make(chan struct{})
	scheduler.SubmitPaced(new(Share), func(pacer *Pacer) {
		defer close(done)
		pacer.Pace()
		pacer.ReleaseSlot()
		pacer.ReleaseSlot()
		assert.Equal(t, 1, countFreeSlots())
		time.Sleep(TimeSlice)
		pacer.Pace()
		assert.Zero(t, countFreeSlots())
		pacer.ReleaseSlot()
	})
	<-done
	require.Never(t, func() bool { return countFreeSlots() != 1 }, 20*time.Millisecond, time.Millisecond)
}

func TestTaskResumesAheadOfTheQueueUntilItsTurnEnds(t *testing.T) {
	for usedTime, expected := range map[time.Duration][]string{0: {"reader", "waiter"}, 2 * maxSlotTime: {"waiter", "reader"}} {
		scheduler := NewScheduler(clock.System, 1)
		order, holder := make(chan string, 2), new(Share)
		scheduler.acquire(holder, func() {})
		scheduler.Submit(new(Share), func() { order <- "waiter" })
		slot := &pacedSlot{scheduler: scheduler, share: &Share{service: time.Second}, usedTime: usedTime}
		go func() {
			slot.yield()
			order <- "reader"
			slot.release()
		}()
		require.Eventually(t, func() bool {
			scheduler.mutex.Lock()
			defer scheduler.mutex.Unlock()
			return len(scheduler.waiting)+len(scheduler.resumptions) == 2
		}, time.Minute, time.Millisecond)
		scheduler.release(holder, 0)
		require.Equal(t, expected, []string{<-order, <-order})
	}
}
