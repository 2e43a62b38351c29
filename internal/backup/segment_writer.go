package backup

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

const segmentPollInterval = 250 * time.Millisecond

// segmentWriter adds the pages of a long image in the background. One write can wait for the link for longer than a version lasts,
// and the image must move to newer versions meanwhile.
type segmentWriter struct {
	image  *extentWriter
	ctx    context.Context
	cancel context.CancelFunc
	// lastWrite receives the result of the last page. It is nil once that has been taken.
	lastWrite chan error
}

// newSegmentWriter requires a call of stop, after image.finish and before image.abort.
func newSegmentWriter(ctx context.Context, image *extentWriter) *segmentWriter {
	ctx, cancel := context.WithCancel(image.config.Store.withOutageTolerance(ctx, segmentDuration))
	return &segmentWriter{image: image, ctx: ctx, cancel: cancel}
}

// startPage requires that waitUntilIdle has returned true.
func (w *segmentWriter) startPage(pairs []kv.Pair) {
	result := make(chan error, 1)
	w.lastWrite = result
	go func() {
		result <- w.image.addState(w.ctx, func(yield func([]kv.Pair, error) bool) { yield(pairs, nil) })
	}()
}

// waitUntilIdle returns false if hasTimedOut becomes true before the end of the last write.
func (w *segmentWriter) waitUntilIdle(hasTimedOut func() bool) (isIdle bool, err error) {
	for w.lastWrite != nil {
		select {
		case err = <-w.lastWrite:
			w.lastWrite = nil
		case <-time.After(segmentPollInterval):
			if hasTimedOut() {
				return false, nil
			}
		}
	}
	return true, err
}

func (w *segmentWriter) stop() {
	w.cancel()
	if w.lastWrite != nil {
		<-w.lastWrite
	}
}
