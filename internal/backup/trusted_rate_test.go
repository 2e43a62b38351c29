package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func expireRateMeasurement(uploader *Uploader) {
	measurement := *uploader.trustedMeasurement.Load()
	measurement.endTime = time.Now().Add(-2 * rateExpiryTime)
	uploader.trustedMeasurement.Store(&measurement)
}

func TestLargeCommitWaitsAfterAnUnmeasuredSlowdown(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		size                    int
		isExpired, expectedWait bool
	}{
		"above the trusted rate":        {size: 9 << 20, expectedWait: true},
		"within the trusted rate":       {size: 1 << 20},
		"expired measurement":           {size: 1 << 20, isExpired: true, expectedWait: true},
		"small commit after the expiry": {size: 200_000, isExpired: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, _, releaseLink := newSlowFixture(t)
			database.uploadRate.Store(0)
			uploader := database.uploader.Load()
			// A probe passes slowBucket. This one prevents others for rateProbeInterval.
			uploader.roundError.Store(new(error))
			uploader.rateProbeRequests <- struct{}{}
			database.waitUntil("the probe has ended", func(Statistics) bool { return uploader.trustedMeasurement.Load() != nil })
			uploader.measureUploadRate(&objectWriter{size: 100 << 20, duration: time.Second})
			if testCase.isExpired {
				expireRateMeasurement(uploader)
			}
			written := makeRows(8, 0, 1, makeRandomValue(testCase.size))
			require.Equal(t, testCase.expectedWait, database.commitRowsAndObserve(written, releaseLink))
		})
	}
}

func TestSmallObjectReplacesOnlyAnExpiredTrustedRate(t *testing.T) {
	uploader, smallObject := NewUploader(Config{}, idleInterval), &objectWriter{size: 128 << 10, duration: time.Second}
	uploader.measureUploadRate(&objectWriter{size: 100 << 20, duration: time.Second})
	uploader.measureUploadRate(smallObject)
	require.EqualValues(t, maxTrustedUploadRate, uploader.GetTrustedUploadRate())
	expireRateMeasurement(uploader)
	require.EqualValues(t, initialUploadRate, uploader.GetTrustedUploadRate())
	uploader.measureUploadRate(smallObject)
	require.EqualValues(t, 128<<10, uploader.GetTrustedUploadRate())
	require.EqualValues(t, 100<<20, uploader.GetUploadRate(), "the exemption of small commits keeps its rate")
}
