package workerpool

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBurstRunsAtOnceAndLeavesBoundedGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(t.Context().Done())
		for range 2 {
			var started sync.WaitGroup
			started.Add(2 * maxIdleCount)
			for range 2 * maxIdleCount {
				pool.StartTask(func() {
					started.Done()
					started.Wait()
				})
			}
			synctest.Wait()
			require.EqualValues(t, maxIdleCount, pool.idleCount.Load())
		}
	})
}
