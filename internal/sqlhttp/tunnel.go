package sqlhttp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/sql"
)

func (h *Handler) serveTunnel(writer http.ResponseWriter, request *http.Request) {
	if accepted := acceptTunnel(writer, request); accepted != nil {
		h.wire.ServeTunnel(accepted, ingress.GetTicket(request.Context()))
	}
}

// acceptTunnel returns nil if it has answered the request with an error.
func acceptTunnel(writer http.ResponseWriter, request *http.Request) *tunnel {
	recorder := &hijackRecorder{ResponseWriter: writer}
	socket, err := websocket.Accept(recorder, request, &websocket.AcceptOptions{
		OriginPatterns: []string{"*"}, OnPingReceived: func(context.Context, []byte) bool { return recorder.transport.admitPing() },
	})
	if err != nil {
		return nil
	}
	return startTunnel(socket, recorder.transport)
}

// hijackRecorder keeps the connection that a WebSocket takes over.
type hijackRecorder struct {
	http.ResponseWriter
	transport *frameLimiter
}

// Hijack implements http.Hijacker.
func (r *hijackRecorder) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	hijacked, buffers, err := http.NewResponseController(r.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	r.transport = newFrameLimiter(hijacked)
	return r.transport, buffers, nil
}

// A tunnel reads at most maxQueuedSize bytes ahead of its session, in chunks of up to chunkSize bytes. It queues more
// than one chunk only while the session's database has spare memory.
const chunkSize, maxQueuedSize = 8 << 10, 128 << 10

// closeTimeout bounds the wait for a client's Close frame, which delays the stop of the node.
const closeTimeout = 500 * time.Millisecond

// tunnel is a WebSocket's byte stream. It reads ahead, because only a read notices a Close frame, which must cancel the
// running statement. Its deadlines are those of pipe and transport: a deadline of websocket.NetConn closes the WebSocket,
// after which the reason for ending the session could not be sent.
type tunnel struct {
	net.Conn
	socket    *websocket.Conn
	transport *frameLimiter
	// pipe yields what has been read.
	pipe     net.Conn
	hasEnded atomic.Bool
	// session is nil before the login. unpacedFrameCount counts the frames with payload that it has not been charged for.
	session           atomic.Pointer[sql.Session]
	unpacedFrameCount atomic.Int64
}

func startTunnel(socket *websocket.Conn, transport *frameLimiter) *tunnel {
	reader, writer := net.Pipe()
	t := &tunnel{Conn: websocket.NetConn(context.Background(), socket, websocket.MessageBinary), socket: socket, transport: transport, pipe: reader}
	chunks := make(chan []byte)
	go t.receiveChunks(chunks)
	go t.forwardChunks(chunks, writer)
	return t
}

// forwardChunks joins the chunks that arrive while a write blocks, so that small frames fill the queue no sooner than large ones.
func (t *tunnel) forwardChunks(chunks <-chan []byte, writer net.Conn) {
	joinedChunks := make(chan []byte)
	defer close(joinedChunks)
	go func() {
		defer writer.Close()
		for chunk := range joinedChunks {
			_, _ = writer.Write(chunk) // It fails only after Close, which also ends receiveChunks.
		}
	}()
	var queue [][]byte
	for queuedSize, reservedSize := 0, 0; chunks != nil || len(queue) > 0; {
		input, output, first := chunks, joinedChunks, []byte(nil)
		if len(queue) == 0 {
			output = nil
		} else {
			first = queue[0]
		}
		requiredSize := queuedSize / chunkSize * chunkSize
		if reservedSize = t.resizeReservation(reservedSize, requiredSize); reservedSize < requiredSize || queuedSize >= maxQueuedSize {
			input = nil
		}
		select {
		case chunk, isOpen := <-input:
			queuedSize += len(chunk)
			if last := len(queue) - 1; !isOpen {
				chunks = nil
			} else if last >= 0 && len(queue[last])+len(chunk) <= chunkSize {
				queue[last] = append(queue[last], chunk...)
			} else {
				queue = append(queue, chunk)
			}
		case output <- first:
			queue, queuedSize = slices.Delete(queue, 0, 1), queuedSize-len(first)
		}
	}
}

// resizeReservation returns the bytes that the queue holds in the session's account, which the session's end releases.
func (t *tunnel) resizeReservation(reservedSize, requiredSize int) int {
	session := t.session.Load()
	switch growth := int64(requiredSize - reservedSize); {
	case growth < 0:
		session.GetMemoryAccount().Release(-growth)
	case growth > 0 && (session == nil || !session.GetMemoryAccount().TryReserveSpare(growth)):
		return reservedSize
	}
	return requiredSize
}

func (t *tunnel) receiveChunks(chunks chan<- []byte) {
	defer close(chunks)
	defer t.hasEnded.Store(true)
	for buffer := make([]byte, chunkSize); ; {
		size, err := t.Conn.Read(buffer)
		if size > 0 {
			t.transport.recordPayload(size)
			t.unpacedFrameCount.Add(1)
			chunks <- bytes.Clone(buffer[:size])
		}
		if err != nil {
			return
		}
	}
}

// IsClosedByPeer implements pgwire.Tunnel.
func (t *tunnel) IsClosedByPeer() bool { return t.hasEnded.Load() }

// NetConn returns the transport, as that of tls.Conn does.
func (t *tunnel) NetConn() net.Conn { return t.transport.Conn }

// SetSession implements pgwire.Tunnel.
func (t *tunnel) SetSession(session *sql.Session) { t.session.Store(session) }

func (t *tunnel) Read(destination []byte) (int, error) {
	// A frame takes as long to receive as equivalentFrameSize bytes.
	const minPacedFrameCount, equivalentFrameSize = 256, 1000
	if session := t.session.Load(); session != nil && t.unpacedFrameCount.Load() >= minPacedFrameCount {
		session.PaceInput(int(t.unpacedFrameCount.Swap(0)) * equivalentFrameSize)
	}
	return t.pipe.Read(destination)
}

// Close exchanges the Close frames first, because closing the stream during a read would drop the transport without them.
func (t *tunnel) Close() error {
	time.AfterFunc(closeTimeout, t.transport.cancelWaits)
	return errors.Join(t.pipe.Close(), t.transport.SetDeadline(time.Now().Add(closeTimeout)), t.socket.Close(websocket.StatusNormalClosure, ""), t.Conn.Close())
}

func (t *tunnel) SetDeadline(deadline time.Time) error {
	return errors.Join(t.SetReadDeadline(deadline), t.SetWriteDeadline(deadline))
}

func (t *tunnel) SetReadDeadline(deadline time.Time) error { return t.pipe.SetReadDeadline(deadline) }

func (t *tunnel) SetWriteDeadline(deadline time.Time) error {
	return t.transport.SetWriteDeadline(deadline)
}
