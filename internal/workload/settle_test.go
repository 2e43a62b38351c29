package workload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitUntilSettled(t *testing.T) {
	const timeout = 2 * time.Minute
	for name, testCase := range map[string]struct {
		getIsolatedCount func(elapsed time.Duration) int
		expectedWait     time.Duration
	}{
		"no isolated database":   {func(time.Duration) int { return 0 }, 0},
		"merge after one minute": {func(elapsed time.Duration) int { return 1 - int(elapsed/time.Minute) }, time.Minute + placementPollInterval},
		"large database":         {func(time.Duration) int { return 1 }, 72 * time.Second},
		"continuous splits":      {func(elapsed time.Duration) int { return 1 + int(elapsed.Seconds()) }, timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			isSettled, err := waitUntilSettled(t.Context(), timeout, func() (placementSample, error) {
				return placementSample{isolatedCount: testCase.getIsolatedCount(time.Since(startTime))}, nil
			})
			require.NoError(t, err, name)
			require.Equal(t, testCase.expectedWait, time.Since(startTime), name)
			require.Equal(t, testCase.expectedWait < timeout, isSettled, name)
		})
	}
}
