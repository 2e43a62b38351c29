package rpc

import (
	"errors"
	"net"
	"runtime"
	"sync"
)

const (
	// maxQueuedSize is the queue size from which a connection refuses frames.
	maxQueuedSize = 128 << 20
	// maxQueuedMessageSize is the same for large one-way messages, whose senders tolerate a loss.
	maxQueuedMessageSize = 32 << 20
	// maxRetainedBufferSize bounds the memory of an idle connection.
	maxRetainedBufferSize = 128 << 10
	// pooledBufferSize holds a full batch of Raft messages.
	pooledBufferSize = 512 << 10
)

// bufferPool holds the buffers of queues that would outgrow maxRetainedBufferSize.
var bufferPool = sync.Pool{New: func() any { return new([pooledBufferSize]byte) }}

var errQueueFull = errors.New("send queue is full")

// writer coalesces the frames of one connection. At most one goroutine is the flusher: the one that queued a frame on
// an idle connection, for one non-blocking write, and otherwise runFlusher.
type writer struct {
	// output and socket are set by start, before the first flush.
	output net.Conn
	socket *socket
	// wakeUp passes the flusher's role to runFlusher.
	wakeUp  chan struct{}
	onError func(error)

	mutex sync.Mutex
	// hasFlusher is true before start, and whenever frames are queued.
	hasFlusher       bool
	queued, recycled []byte
	// queuedCount is the number of frames since the last write.
	queuedCount uint64
	// largeFrames holds the unsent remainders of fragmented frames, of largeSize bytes in total.
	largeFrames [][]byte
	largeSize   int
}

func newWriter(onError func(error)) *writer {
	return &writer{wakeUp: make(chan struct{}, 1), onError: onError, hasFlusher: true}
}

// start sends what was queued during the handshake, and later frames until closed is closed.
func (w *writer) start(output net.Conn, socket *socket, closed <-chan struct{}) {
	socket.stopBlocking()
	w.output, w.socket = output, socket
	w.flushLater()
	go w.runFlusher(closed)
}

// queueFrame queues a frame without blocking. If it returns true, the caller has become the flusher, and must call
// flushOnce or flushLater. One-way messages keep their order.
func (w *writer) queueFrame(header frameHeader, parts [][]byte) (mustFlush bool, err error) {
	header.size = sumSizes(parts)
	if err := checkPayloadSize(header.size); err != nil {
		return false, err
	}
	var largeFrame []byte
	if header.size > fragmentSize && header.kind != frameMessage {
		largeFrame = appendFrame(make([]byte, 0, headerSize+header.size), header, parts...)
	}
	w.mutex.Lock()
	// A refused reply closes the connection, so handlers bound their large replies by Request.GetBacklogSize instead.
	if len(w.queued) >= maxQueuedSize || header.kind == frameMessage && len(w.queued) >= maxQueuedMessageSize && header.size > fragmentSize ||
		largeFrame != nil && header.kind == frameRequest && w.largeSize >= maxQueuedSize {
		w.mutex.Unlock()
		return false, errQueueFull
	}
	if largeFrame != nil {
		w.largeFrames, w.largeSize = append(w.largeFrames, largeFrame), w.largeSize+len(largeFrame)
	} else {
		w.growQueueLocked(headerSize + header.size)
		w.queued = appendFrame(w.queued, header, parts...)
	}
	w.queuedCount++
	mustFlush, w.hasFlusher = !w.hasFlusher, true
	w.mutex.Unlock()
	return mustFlush, nil
}

func (w *writer) growQueueLocked(addedSize int) {
	if size := len(w.queued) + addedSize; size > max(cap(w.queued), maxRetainedBufferSize/2) && size <= pooledBufferSize {
		w.queued = append(bufferPool.Get().(*[pooledBufferSize]byte)[:0], w.queued...)
	}
}

// flushOnce makes one non-blocking write, and leaves the rest to runFlusher.
func (w *writer) flushOnce() {
	if w.flushBatch() {
		w.flushLater()
	}
}

// Flush implements eventloop.Flusher.
func (w *writer) Flush() { w.flushOnce() }

// flushLater leaves the write to runFlusher, so that the frames that follow at once share it.
func (w *writer) flushLater() { w.wakeUp <- struct{}{} }

// flushBatch writes the queued frames and one fragment. It reports whether the caller is still the flusher.
func (w *writer) flushBatch() bool {
	w.mutex.Lock()
	w.queueFragmentLocked()
	batch, frameCount := w.queued, w.queuedCount
	w.queued, w.recycled, w.queuedCount = w.recycled, nil, 0
	w.mutex.Unlock()

	if len(batch) > 0 {
		sentMessageCount.Add(frameCount)
		writeCount.Add(1)
		if _, err := w.output.Write(batch); err != nil {
			w.onError(err)
			return false
		}
	}
	hasOverflow := w.socket.hasOverflow()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if cap(batch) <= maxRetainedBufferSize {
		w.recycled = batch[:0]
	} else if cap(batch) == pooledBufferSize {
		bufferPool.Put((*[pooledBufferSize]byte)(batch[:pooledBufferSize]))
	}
	w.hasFlusher = hasOverflow || len(w.queued)+w.largeSize > 0
	return w.hasFlusher
}

func (w *writer) queueFragmentLocked() {
	if len(w.largeFrames) == 0 {
		return
	}
	remainder := w.largeFrames[0]
	size := min(len(remainder), fragmentSize)
	w.queued = appendFrame(w.queued, frameHeader{kind: frameFragment, size: size}, remainder[:size])
	w.largeFrames[0], w.largeSize = remainder[size:], w.largeSize-size
	if size == len(remainder) {
		w.largeFrames[0] = nil
		w.largeFrames = w.largeFrames[1:]
	}
}

func (w *writer) runFlusher(closed <-chan struct{}) {
	for {
		select {
		case <-closed:
			return
		case <-w.wakeUp:
		}
		// Runnable goroutines add their frames first.
		runtime.Gosched()
		for isFlusher := true; isFlusher; isFlusher = w.flushBatch() {
			if err := w.socket.drainOverflow(); err != nil {
				w.onError(err)
				return
			}
		}
	}
}
