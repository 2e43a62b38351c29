package backup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestOptionalImageOfASplitDatabaseHoldsBackNoChange(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	database.flushChanges()
	database.stopUploader()
	// On a slow machine, the lag would hold back a commit, and the upload would end before it.
	database.stoppedTime.Store(new(time.Now()))
	database.SplitDatabase("app", keys.AppendIndexID(nil, 9))
	for range 2 * minReplayCost / (32 << 10) {
		database.commitRows(makeRows(8, 0, 1, makeRandomValue(32<<10)))
	}
	uploader := database.uploadWithSender(database.Cluster)
	require.False(t, slices.ContainsFunc(database.listExtents()[1:], func(extent message.Extent) bool { return extent.IsBase }))
	require.Len(t, uploader.queue.jobs, 1, "the image has a job of its own")
}

// rendezvousSender holds each request for logged chunks until another of its kind is in flight, or until a timeout. The first
// request for a chunk's writes is alone, since their size is unknown.
type rendezvousSender struct {
	kv.Sender
	// partners has a channel, and overlaps a count, by IsPoint.
	partners       map[bool]chan struct{}
	overlaps       map[bool]*atomic.Int64
	pointReadCount atomic.Int64
}

func (s *rendezvousSender) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	var request message.Request
	if err := request.Decode(encoded); err != nil {
		return nil, err
	}
	read, isChunkRead := request.Body.(*message.ReadLoggedChunks)
	if isChunkRead && s.overlaps[read.IsPoint].Load() == 0 && (!read.IsPoint || s.pointReadCount.Add(1) > 1) {
		select {
		case s.partners[read.IsPoint] <- struct{}{}:
			s.overlaps[read.IsPoint].Add(1)
		case <-s.partners[read.IsPoint]:
			s.overlaps[read.IsPoint].Add(1)
		case <-time.After(10 * time.Second):
		}
	}
	return s.Sender.Send(ctx, clusterKey, encoded)
}

func TestChunksOfASplitDatabaseAreReadInParallel(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	database.flushChanges()
	database.stopUploader()
	database.SplitDatabase("app", []byte(makeKey(8, 2)))
	state := database.commitRows(makeRows(8, 0, 4, makeRandomValue(100<<10)))
	sender := &rendezvousSender{
		Sender:   database.Cluster,
		partners: map[bool]chan struct{}{false: make(chan struct{}), true: make(chan struct{})},
		overlaps: map[bool]*atomic.Int64{false: {}, true: {}},
	}
	database.uploadWithSender(sender)
	require.Positive(t, sender.overlaps[false].Load(), "ranges are listed in parallel")
	require.Positive(t, sender.overlaps[true].Load(), "large chunks are read in parallel")
	database.requireStates(state)
}
