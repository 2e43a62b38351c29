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
