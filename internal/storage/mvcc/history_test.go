package mvcc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// advancingClock moves on every reading.
type advancingClock struct {
	clock.Clock
	now time.Duration
}

func (c *advancingClock) Now() time.Duration {
	c.now += time.Millisecond
	return c.now
}

func TestHistoryExpiresAfterRetentionAndKeepsItsFloor(t *testing.T) {
	engine, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	source := new(advancingClock)
	history, err := OpenHistory(engine, source)
	require.NoError(t, err)
	require.NoError(t, history.Expire(EpochDuration))
	require.Zero(t, history.GetFloor())

	source.now = 3 * EpochDuration
	require.NoError(t, history.Expire(EpochDuration))
	require.EqualValues(t, 2, history.GetFloor())

	restarted, err := OpenHistory(engine, new(advancingClock))
	require.NoError(t, err)
	require.EqualValues(t, 2, restarted.GetFloor())
	require.EqualValues(t, 2, getEpoch(restarted.Now()), "new versions must stay out of dropped epochs")
}

func TestWatermarksRejectSnapshotsBelowForgottenEpochs(t *testing.T) {
	var watermarks Watermarks
	for epoch := range kv.Version(maxWatermarkCount + 1) {
		watermarks.Add(epoch<<epochShift + 20)
		watermarks.Add(epoch<<epochShift + 10)
	}
	watermarks.ForgetExpiredEpochs(0)
	require.Zero(t, watermarks.Threshold, "no epoch has expired")
	watermarks.ForgetExpiredEpochs(maxWatermarkCount)
	watermarks = DecodeWatermarks(watermarks.Encode())
	_, err := watermarks.AppendEpochsAfter(nil, 19)
	require.ErrorIs(t, err, message.StatusTooOld)
	epochs, err := watermarks.AppendEpochsAfter(nil, (maxWatermarkCount-1)<<epochShift+19)
	require.NoError(t, err)
	require.Equal(t, []uint32{maxWatermarkCount - 1, maxWatermarkCount}, epochs)
}

func TestClockJumpExpiresHistoryOnlyAfterRetention(t *testing.T) {
	engine, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	source := new(advancingClock)
	history, err := OpenHistory(engine, source)
	require.NoError(t, err)
	history.Observe(1000 << epochShift)
	for _, source.now = range []time.Duration{time.Second, 4 * EpochDuration} {
		require.NoError(t, history.Expire(4*EpochDuration))
		require.Zero(t, history.GetFloor())
	}
	source.now = 4*EpochDuration + 2*time.Second
	require.NoError(t, history.Expire(4*EpochDuration))
	require.EqualValues(t, 1000, history.GetFloor())
}

func TestIncarnationThresholdsSpareOtherIncarnations(t *testing.T) {
	var left, right Watermarks
	left.Add(500)
	right.RaiseIncarnationThreshold([]byte("deleted"), 400)
	left.Merge(DecodeWatermarks(right.Encode()))
	merged := DecodeWatermarks(left.Encode())
	require.EqualValues(t, 400, merged.GetThreshold([]byte("deleted")))
	require.Zero(t, merged.GetThreshold([]byte("neighbor")))
	require.EqualValues(t, 500, DecodeMaxVersion(merged.Encode()))

	for index := range maxIncarnationThresholdCount {
		merged.RaiseIncarnationThreshold([]byte{byte(index)}, kv.Version(401+index))
	}
	require.EqualValues(t, 400, merged.GetThreshold([]byte("deleted")), "the lowest threshold outlasts the bound")
	require.EqualValues(t, 401, merged.GetThreshold([]byte{0}))
	require.Len(t, merged.incarnationThresholds, maxIncarnationThresholdCount)
}
