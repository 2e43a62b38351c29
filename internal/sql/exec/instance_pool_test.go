package exec

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInstancePoolReusesInstancesAndFreesUnusedOnes(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var pool instancePool[[64]byte]
	instance := new([64]byte)
	pool.addInstance(instance)
	require.Same(t, instance, pool.takeInstance())
	require.Nil(t, pool.takeInstance())

	pool.addInstance(instance)
	require.Eventually(t, func() bool {
		runtime.GC()
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return !pool.isTrimScheduled
	}, time.Minute, time.Millisecond)
	require.Nil(t, pool.takeInstance())
}
