package admission

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaiverIsNotRestoredWhileTheWatchdogChangesTheMeter(t *testing.T) {
	meter := &Meter{share: new(Share)}
	meter.share.waivedCost.Store(1)
	var statement sync.WaitGroup
	meter.watch.mutex.Lock()
	statement.Go(meter.ExpectColdCode)
	time.Sleep(50 * time.Millisecond)
	waivedCost := meter.share.waivedCost.Load()
	meter.watch.mutex.Unlock()
	statement.Wait()
	require.Equal(t, []int64{1, 0}, []int64{waivedCost, meter.share.waivedCost.Load()})
}
