package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopIsBusyBeyondOneWorkerWithHysteresis(t *testing.T) {
	var meter loadMeter
	var now time.Duration
	for index, step := range []struct {
		load           float64
		isExpectedBusy bool
	}{{0.5, false}, {0.9, false}, {1.2, true}, {0.9, true}, {0.5, false}} {
		for range 2 * loadInterval / time.Millisecond {
			now += time.Millisecond
			meter.recordBatch(now-time.Duration(step.load*float64(time.Millisecond)), now)
		}
		require.Equal(t, step.isExpectedBusy, meter.isBusy, "step %d", index)
	}
}
