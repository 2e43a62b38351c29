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

func TestInstancePoolKeepsAsManyInstancesAsRunAtOnce(t *testing.T) {
	const peakCount, usedCount = 1000, 300
	// No garbage collection trims this pool before the test does.
	pool := instancePool[int]{isTrimScheduled: true}
	for range peakCount {
		pool.addInstance(new(int))
	}
	pool.unusedCount = peakCount
	for range usedCount {
		require.NotNil(t, pool.takeInstance())
	}
	for range usedCount {
		pool.addInstance(new(int))
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	pool.trimInstances()
	for range usedCount {
		require.NotNil(t, pool.takeInstance())
	}
	require.Nil(t, pool.takeInstance())
}
