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
	// isFinishing is set once finishImage has started the last write.
	isFinishing bool
}

// newSegmentWriter requires a call of stop, after image.finish and before image.abort.
func newSegmentWriter(ctx context.Context, image *extentWriter) *segmentWriter {
	ctx, cancel := context.WithCancel(image.config.Store.withOutageTolerance(ctx, segmentDuration))
	return &segmentWriter{image: image, ctx: ctx, cancel: cancel}
}

// startPage requires that waitUntilIdle has returned true.
func (w *segmentWriter) startPage(pairs []kv.Pair) {
	w.startWrite(func(ctx context.Context) error {
		return w.image.addState(ctx, func(yield func([]kv.Pair, error) bool) { yield(pairs, nil) })
	})
}

func (w *segmentWriter) startWrite(write func(context.Context) error) {
	result := make(chan error, 1)
	w.lastWrite = result
	go func() { result <- write(w.ctx) }()
}

// finishImage requires that every page is written. It returns false if image.finish, which uploads up to three buffered parts,
// is still running after endTime. The next call continues the wait.
func (w *segmentWriter) finishImage(endTime time.Time) (isFinished bool, _ error) {
	if !w.isFinishing {
		w.isFinishing = true
		w.startWrite(w.image.finish)
	}
	return w.waitUntilIdle(func() bool { return w.image.config.GetWallTime().After(endTime) })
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
