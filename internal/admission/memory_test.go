package admission

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func TestClosedSessionAccountHoldsNothing(t *testing.T) {
	node := NewMemoryAccount(nil, 1000)
	tenant := NewMemoryAccount(node, 100)
	closed, open := tenant.NewSessionAccount(), tenant.NewSessionAccount()
	require.NoError(t, closed.Reserve(60))
	require.True(t, sqlstate.HasCode(open.Reserve(60), sqlstate.OutOfMemory))
	require.NoError(t, open.Reserve(30))
	closed.Close()
	require.EqualValues(t, 30, node.GetUsed())
	closed.Release(60)
	require.NoError(t, closed.Reserve(10))
	closed.Close()
	require.Equal(t, []int64{30, 30, 30}, []int64{node.GetUsed(), tenant.GetUsed(), open.GetUsed()})
}

func TestOnlyLightTenantsOverdrawTheNode(t *testing.T) {
	const tenantLimit = 64 << 20
	node, reclaimCount := NewMemoryAccount(nil, 4*tenantLimit), 0
	node.SetReclaimer(func() { reclaimCount++ })
	heavy := NewMemoryAccount(node, tenantLimit)
	require.NoError(t, heavy.Reserve(tenantLimit/2))
	node.ReserveAllocated(-node.GetExcessSize())
	require.True(t, sqlstate.HasCode(heavy.Reserve(1), sqlstate.InsufficientResources))
	require.Zero(t, reclaimCount)
	require.NoError(t, NewMemoryAccount(node, tenantLimit).Reserve(tenantLimit/2))
	require.Equal(t, 1, reclaimCount)
	require.True(t, sqlstate.HasCode(NewMemoryAccount(node, tenantLimit).Reserve(tenantLimit/2), sqlstate.InsufficientResources))
}

func TestHeapGrowthIsNotBlamedOnLongStatementBesideOthers(t *testing.T) {
	for _, testCase := range []struct {
		hasNeighbor, isStalled, isUnderPressure, isNearlyFull bool
		expectedCode                                          sqlstate.Code
	}{
		{isUnderPressure: true, expectedCode: sqlstate.OutOfMemory},
		{hasNeighbor: true, isUnderPressure: true},
		{hasNeighbor: true, isUnderPressure: true, isNearlyFull: true, expectedCode: sqlstate.InsufficientResources},
		{isStalled: true, expectedCode: sqlstate.OutOfMemory},
		{hasNeighbor: true, isStalled: true},
		{hasNeighbor: true, isStalled: true, isUnderPressure: true, expectedCode: sqlstate.InsufficientResources},
	} {
		scheduler, node := NewScheduler(clock.System, 1), NewMemoryAccount(nil, 64<<20)
		newMeter := func() *Meter { return NewMeter(scheduler, new(Share), NewMemoryAccount(node, 16<<20)) }
		watchdog, long := NewWatchdog(WatchdogConfig{Memory: node, Logger: slog.New(slog.DiscardHandler)}), newMeter()
		long.watch.owner = new(testOwner)
		watchdog.statements = []*watchedStatement{{meter: long, activeAt: time.Second}}
		if testCase.isStalled {
			watchdog.statements[0].stallTime = minStallTime
		}
		if testCase.hasNeighbor {
			watchdog.recordNeighbors([]*Meter{newMeter()})
		}
		watchdog.heap = heapMonitor{unaccountedSize: 64 << 20, isUnderPressure: testCase.isUnderPressure, isNearlyFull: testCase.isNearlyFull}
		watchdog.limitHeap(time.Second)
		if err := long.watch.getFailure(); testCase.expectedCode == "" {
			require.NoError(t, err)
		} else {
			require.True(t, sqlstate.HasCode(err, testCase.expectedCode), err)
		}
	}
}
