package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCreditOfAllTenantsIsBoundedPerSlot(t *testing.T) {
	const processorCount, tenantCount = 4, 500
	source := new(manualClock)
	scheduler, sliceCount := NewScheduler(source, processorCount), 0
	for range tenantCount {
		if scheduler.takeCredit(new(Share), TimeSlice) {
			sliceCount++
		}
	}
	require.InEpsilon(t, getSlotCount(processorCount)*int(maxCredit/TimeSlice), sliceCount, 0.1)
	source.now += 10 * time.Millisecond
	require.True(t, scheduler.takeCredit(new(Share), TimeSlice))
}
