package rpc

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	readBufferSize = 16 << 10
	// batchingThreshold is the number of other calls in flight from which a frame waits for more to share its write.
	batchingThreshold = 4
)

// ErrNotSent means that no handler has received or will receive the request.
var ErrNotSent = errors.New("request was not sent")

// RemoteError is the argument of a handler's Request.Fail.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

// Handler serves one method on the connection's reader goroutine, so it must not block. The handler of a call may do so after
// blocking.NotifyObservers.
type Handler func(request Request)

// Request is a received call or one-way message. A call needs exactly one Reply or Fail, from any goroutine.
type Request struct {
	// Payload belongs to the handler.
	Payload []byte

	connection *connection
	callID     uint64
}

// GetSourceNodeID returns the sender's ID, or zero if it is not a storage node.
func (r Request) GetSourceNodeID() kv.NodeID { return r.connection.sourceNodeID }

// Reply sends the concatenation of parts. It does not block or retain them.
func (r Request) Reply(parts ...[]byte) { r.connection.writeReply(frameReply, r.callID, parts) }

// Fail makes the call return a *RemoteError with the text of err.
func (r Request) Fail(err error) {
	r.connection.writeReply(frameFailure, r.callID, [][]byte{[]byte(err.Error())})
}

// connection carries calls and messages from the side that dialed, and replies back. It queues frames until serve.
type connection struct {
	endpoint *Endpoint
	// peer is nil on the accepting side, and sourceNodeID is zero on the dialing side.
	peer         *Peer
	sourceNodeID kv.NodeID
	writer       *writer
	closed       chan struct{}
	activity     activity
	// remoteVersions is nil during the handshake.
	remoteVersions atomic.Pointer[versionRange]
	// loopRoundTrip is the network's round trip if the event loop may read the connection, and otherwise zero.
	loopRoundTrip atomic.Int64
	// unansweredCount is the number of received calls without a reply.
	unansweredCount atomic.Int32
	// progressTime is that of the last reply of readPayload, and belongs to the reader.
	progressTime time.Time

	mutex sync.Mutex
	// socket is nil until the handshake has succeeded.
	socket     *socket
	closeError error
	lastCallID uint64
	// calls holds the calls in flight. Whoever removes a call finishes it.
	calls map[uint64]*Call
}

func newConnection(endpoint *Endpoint, peer *Peer) *connection {
	c := &connection{endpoint: endpoint, peer: peer, closed: make(chan struct{}), calls: map[uint64]*Call{}}
	c.writer = newWriter(c.close)
	return c
}

// writeFrame sends a frame without blocking. If expectsMore is set, other frames are likely to follow at once.
func (c *connection) writeFrame(header frameHeader, parts [][]byte, expectsMore bool) error {
	isFlusher, err := c.writer.queueFrame(header, parts)
	// Handlers make replies and confirmations. Other frames come from goroutines that the cork would only delay.
	isFromHandler := c.peer == nil || c.peer.target.Lane == LaneHeartbeat
	switch {
	case !isFlusher || (isFromHandler && c.endpoint.cork.delayFlush(c.writer)):
	case expectsMore:
		c.writer.flushLater()
	default:
		c.writer.flushOnce()
	}
	return err
}

// writeInBatch sends a frame with the others of the event loop's batch.
func (c *connection) writeInBatch(header frameHeader, parts [][]byte) error {
	isFlusher, err := c.writer.queueFrame(header, parts)
	if isFlusher {
		eventloop.FlushAfterBatch(c.writer)
	}
	return err
}

func (c *connection) writeReply(kind frameKind, callID uint64, parts [][]byte) {
	if callID == 0 {
		return
	}
	expectsMore := c.unansweredCount.Add(-1) >= batchingThreshold
	if err := c.writeFrame(frameHeader{kind: kind, callID: callID}, parts, expectsMore); err != nil {
		c.close(err)
	}
}

// serve runs the connection over stream, which is socket or TLS on top of it, until it closes.
func (c *connection) serve(stream net.Conn, socket *socket) {
	c.mutex.Lock()
	if c.closeError != nil {
		c.mutex.Unlock()
		socket.Close()
		return
	}
	c.socket = socket
	c.mutex.Unlock()
	c.writer.start(stream, socket, c.closed)
	source := &frameSource{stream: streamReader{connection: c, stream: stream}}
	source.buffer = bufio.NewReaderSize(&source.stream, readBufferSize)
	(&frameReader{connection: c, source: source}).readFrames()
	<-c.closed
}

// streamReader holds the cork between two reads of an accepted connection. It records every read as activity, so that
// a slow large frame counts as an answer.
type streamReader struct {
	connection *connection
	stream     io.Reader
	hasCork    bool
}

func (r *streamReader) Read(buffer []byte) (int, error) {
	r.leaveCork()
	size, err := r.stream.Read(buffer)
	if c := r.connection; c.peer == nil {
		c.endpoint.cork.enter()
		r.hasCork = true
	} else if !c.activity.hasReceived.Load() {
		c.activity.hasReceived.Store(true)
	}
	return size, err
}

func (r *streamReader) leaveCork() {
	if r.hasCork {
		r.hasCork = false
		r.connection.endpoint.cork.leave()
	}
}

// readPayload keeps the sender of large one-way messages from timing out, because its ping waits behind them on a slow link. It does so
// with replies to no call, which count as an answer and are otherwise ignored.
func (c *connection) readPayload(reader io.Reader, header frameHeader, payload []byte) error {
	for ; header.kind == frameMessage && len(payload) > fragmentSize; payload = payload[fragmentSize:] {
		if _, err := io.ReadFull(reader, payload[:fragmentSize]); err != nil {
			return err
		}
		if time.Since(c.progressTime) >= c.endpoint.config.PingTimeout/ticksPerTimeout {
			c.progressTime = time.Now()
			if err := c.writeFrame(frameHeader{kind: frameReply}, nil, false); err != nil {
				return err
			}
		}
	}
	_, err := io.ReadFull(reader, payload)
	return err
}

func (c *connection) dispatchFrame(header frameHeader, payload []byte) error {
	switch header.kind {
	case frameRequest:
		c.unansweredCount.Add(1)
		c.endpoint.handleRequest(header.method, Request{Payload: payload, connection: c, callID: header.callID})
	case frameMessage:
		c.endpoint.handleRequest(header.method, Request{Payload: payload, connection: c})
	case frameReply:
		c.finishCall(header.callID, payload, nil)
	case frameFailure:
		c.finishCall(header.callID, nil, &RemoteError{Message: string(payload)})
	case framePing:
		return c.writeFrame(frameHeader{kind: framePong}, nil, false)
	case framePong: // Its read has counted as an answer.
	default:
		return fmt.Errorf("unknown frame kind %d", header.kind)
	}
	return nil
}

func (c *connection) getCloseError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeError
}

// close fails the calls in flight with cause. Only the first call has an effect.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	if c.closeError != nil {
		c.mutex.Unlock()
		return
	}
	calls, socket := c.calls, c.socket
	c.calls, c.closeError = nil, cause
	c.mutex.Unlock()

	close(c.closed)
	c.endpoint.removeConnection(c)
	if socket != nil {
		socket.Close()
	}
	if c.peer == nil {
		return
	}
	c.peer.detachConnection(c, cause)
	err := c.peer.wrapNotSent(cause)
	if socket != nil {
		err = fmt.Errorf("connection to %s failed: %w", c.peer.target.Address, cause)
	}
	for _, call := range calls {
		call.finish(nil, err)
	}
}
