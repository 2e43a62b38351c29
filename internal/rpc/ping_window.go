package rpc

import (
	"sync"
	"time"
)

// A fast network has no time for a timed send window. On a busy connection, a ping follows each write of deferrable requests, and
// the next ones wait for its pong, as in Nagle's algorithm. The pong shares a write with the replies. See journal/send-windows.md.

// minPingWindowCallCount is the number of calls in flight from which a connection is busy.
const minPingWindowCallCount = 8

// pingWindow is open while a ping is unanswered.
type pingWindow struct {
	mutex           sync.Mutex
	unansweredCount int
	// hasFrames is set if the window's end must flush the writer.
	hasFrames bool
}

func (c *connection) hasFastNetwork() bool {
	roundTrip := time.Duration(c.loopRoundTrip.Load())
	return roundTrip > 0 && getWindow(roundTrip) == 0
}

// writeAfterPong sends a frame once no ping is unanswered, or earlier with one that is not deferred.
func (c *connection) writeAfterPong(header frameHeader, parts [][]byte) error {
	isFirst, err := c.writer.queueFrame(header, parts, true)
	if isFirst {
		c.updatePingWindow(0, true)
	}
	return err
}

// updatePingWindow changes the number of unanswered pings by pingCount, and sends the deferred frames if none remains.
func (c *connection) updatePingWindow(pingCount int, addsFrames bool) {
	w := &c.pingWindow
	w.mutex.Lock()
	w.unansweredCount, w.hasFrames = w.unansweredCount+pingCount, w.hasFrames || addsFrames
	mustFlush := w.hasFrames && w.unansweredCount == 0
	if mustFlush {
		w.unansweredCount, w.hasFrames = 1, false
	}
	w.mutex.Unlock()
	if mustFlush {
		c.flushWithPing()
	}
}

func (c *connection) sendPing() {
	c.updatePingWindow(1, false)
	c.flushWithPing()
}

// flushWithPing sends the queued frames and a ping that unansweredCount already includes.
func (c *connection) flushWithPing() {
	_, err := c.writer.queueFrame(frameHeader{kind: framePing}, nil, true)
	c.writer.endWindow()
	// If the queue is full, the peer is not reading, and the ping timeout applies all the same.
	if err != nil {
		c.updatePingWindow(-1, false)
	}
}
