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
	watermarks = DecodeWatermarks(watermarks.Encode())
	_, err := watermarks.AppendEpochsAfter(nil, 19)
	require.ErrorIs(t, err, message.StatusTooOld)
	epochs, err := watermarks.AppendEpochsAfter(nil, (maxWatermarkCount-1)<<epochShift+19)
	require.NoError(t, err)
	require.Equal(t, []uint32{maxWatermarkCount - 1, maxWatermarkCount}, epochs)
}
