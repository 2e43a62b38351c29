package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
)

func TestSlowYieldDoesNotCloseTheGateBesideAnIdleProcessor(t *testing.T) {
	s := NewScheduler(clock.System, 4)
	s.hasIdleProcessor = func() bool { return true }
	yieldCount := 0
	s.yield = func() {
		yieldCount++
		if yieldCount > 1 {
			<-t.Context().Done()
		}
	}
	s.closeGateIfBusy(-1)
	require.False(t, s.gate.isClosed.Load())
	s.hasIdleProcessor, yieldCount = func() bool { return false }, 0
	s.closeGateIfBusy(-1)
	require.True(t, s.gate.isClosed.Load())
}

func TestRoundsGrowOnlyWhileAProcessorIsIdle(t *testing.T) {
	s, share := NewScheduler(clock.System, 1), new(Share)
	s.gate.isClosed.Store(true)
	var roundSizes []int
	for range 55 * admittedPerProcessor {
		s.gate.enqueue(share, &Meter{grant: func() { roundSizes[len(roundSizes)-1]++ }}, clock.System.Now()+statementQueueTimeout)
	}
	s.yield = func() { roundSizes = append(roundSizes, 0) }
	s.hasIdleProcessor = func() bool { return len(roundSizes) <= 5 }
	s.dispatchRounds()
	require.Equal(t, []int{16, 32, 64, 128, 128, 64, 8, 0}, roundSizes)
}
