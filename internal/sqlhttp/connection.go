package sqlhttp

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/rawio"
)

// maxEmptyLinesSize is the number of CR and LF bytes that may follow a body, as in net/http (RFC 9112, section 2.2).
const maxEmptyLinesSize = 4

// connection is a keep-alive connection that has left net/http after a successful query. It is served as one of the wire protocol is:
// in the event loop, and without a stack or a buffer while it is idle. It returns to net/http for any request but that of a plainExchange.
// See journal/http-logins.md.
type connection struct {
	handler *Handler
	server  *http.Server
	// ctx has the values of the connection's context, and is never done.
	ctx        context.Context
	address    string
	socket     *rawio.Conn
	transport  net.Conn
	idleReader rawio.IdleReader
	task       *eventloop.Task
	// resume is serveRequests, which is bound once.
	resume       func(*eventloop.Task)
	stopDraining func() bool
	// skippableSize is the remainder of maxEmptyLinesSize before the next request.
	skippableSize int
	// credentials are those of connectionString, which the last request had.
	connectionString string
	credentials      credentials
	isFinished       bool
}

// takeOverConnection follows a successful query, whose response has a Content-Length.
func (h *Handler) takeOverConnection(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	socket, isTCP := ingress.GetTicket(request.Context()).GetSocket().(*rawio.Conn)
	if !isTCP || request.Close || !request.ProtoAtLeast(1, 1) || controller.Flush() != nil {
		return
	}
	// The server waits for this request only until Hijack.
	h.connections.Add(1)
	hijacked, buffers, err := controller.Hijack()
	if err != nil {
		h.connections.Done()
		return
	}
	unread, _ := buffers.Peek(buffers.Reader.Buffered())
	transport := rawio.AddPrefix(hijacked, unread)
	c := &connection{
		handler: h, server: request.Context().Value(http.ServerContextKey).(*http.Server), ctx: context.WithoutCancel(request.Context()),
		address: request.RemoteAddr, socket: socket, transport: transport.Conn, idleReader: rawio.MakeIdleReader(socket, transport.Conn),
	}
	c.resume = func(*eventloop.Task) { c.serveRequests(nil) }
	c.stopDraining = context.AfterFunc(h.drainContext, func() { _ = socket.SetReadDeadline(time.Now()) })
	go eventloop.RunPooled(func(task *eventloop.Task) {
		c.task = task
		socket.SetReader(task)
		c.startIdleTime()
		c.serveRequests(transport.Prefix)
	})
}

func (c *connection) startIdleTime() {
	c.skippableSize = maxEmptyLinesSize
	ingress.GetTicket(c.ctx).MarkIdle()
	_ = c.socket.SetReadDeadline(time.Now().Add(c.server.IdleTimeout))
	if c.handler.drainContext.Err() != nil {
		_ = c.socket.SetReadDeadline(time.Now())
	}
}

var exchangePool = sync.Pool{New: func() any { return new(plainExchange) }}

// serveRequests runs until the connection has no input, after unread.
func (c *connection) serveRequests(unread []byte) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.ErrorLog.Printf("panic serving %s: %v\n%s", c.address, cause, debug.Stack())
			c.finish(nil)
		}
	}()
	current := exchangePool.Get().(*plainExchange)
	defer exchangePool.Put(current)
	input := current.input[:]
	size, err := copy(input, unread), error(nil)
	if size < len(unread) {
		c.finish(unread)
		return
	}
	for {
		skippedSize := min(size-len(bytes.TrimLeft(input[:size], "\r\n")), c.skippableSize)
		size, c.skippableSize = copy(input, input[skippedSize:size]), c.skippableSize-skippedSize
		switch requestSize, isPlain := current.parseRequest(input[:size]); {
		case !isPlain:
			c.finish(input[:size])
			return
		case requestSize <= size:
			if current.serveRequest(c) != nil {
				c.finish(nil)
				return
			}
			size = copy(input, input[requestSize:size])
			c.startIdleTime()
		case size == 0 && errors.Is(err, rawio.ErrWouldBlock):
			c.socket.SuspendReader(c.resume)
			return
		case err != nil && !errors.Is(err, rawio.ErrWouldBlock):
			c.finish(nil)
			return
		case size == 0:
			size, err = c.idleReader.Read(input)
		default:
			var readSize int
			readSize, err = c.transport.Read(input[size:])
			size += readSize
		}
	}
}

// finish returns the connection to net/http with unread, the start of a request, or closes it if there is none.
func (c *connection) finish(unread []byte) {
	if c.isFinished {
		_ = c.transport.Close() // The first call has panicked.
		return
	}
	c.isFinished = true
	c.task.Detach()
	defer c.handler.connections.Done()
	c.stopDraining()
	ingress.GetTicket(c.ctx).Close()
	listener := singleListener{connection: rawio.AddPrefix(c.transport, unread), address: c.socket.LocalAddr()}
	if len(unread) > 0 && c.socket.RemoveReader() == nil {
		// It fails after the one connection, or before it if the server has stopped.
		_ = c.server.Serve(&listener)
	}
	if listener.connection != nil {
		_ = c.transport.Close()
	}
}

// singleListener accepts one connection.
type singleListener struct {
	connection net.Conn
	address    net.Addr
}

func (l *singleListener) Accept() (accepted net.Conn, _ error) {
	if accepted, l.connection = l.connection, nil; accepted == nil {
		return nil, net.ErrClosed
	}
	return accepted, accepted.SetDeadline(time.Time{})
}

func (l *singleListener) Addr() net.Addr { return l.address }

func (*singleListener) Close() error { return nil }
