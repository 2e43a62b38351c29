package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
)

// redialInterval is the minimum time between a failure and the next connection attempt.
const redialInterval = 20 * time.Millisecond

// Target names the other end of a connection.
type Target struct {
	Address string
	// NodeID is checked in the handshake, because a new node can take over an address. Zero accepts any node.
	NodeID kv.NodeID
	Lane   Lane
}

// Peer sends to one Target. It is safe for concurrent use.
type Peer struct {
	endpoint *Endpoint
	target   Target
	// established is the current connection once its handshake has succeeded.
	established atomic.Pointer[connection]

	mutex   sync.Mutex
	current *connection
	// failure is why the last connection closed, at failedAt.
	failure  error
	failedAt time.Time
}

// GetTarget returns the argument of Endpoint.GetPeer.
func (p *Peer) GetTarget() Target { return p.target }

// Call sends the concatenation of parts, which it does not retain, and returns the reply, which the caller owns. After
// any error but ErrNotSent, the handler may have run.
func (p *Peer) Call(ctx context.Context, method Method, parts ...[]byte) ([]byte, error) {
	call, err := p.StartCall(method, parts...)
	if err != nil {
		return nil, err
	}
	return call.Wait(ctx)
}

// StartCall is the first half of Call. It does not block, and its only error is ErrNotSent.
func (p *Peer) StartCall(method Method, parts ...[]byte) (*Call, error) {
	connection := p.established.Load()
	if connection == nil {
		var recentFailure error
		// Callers try another node at once, in place of waiting for one more handshake timeout.
		if connection, recentFailure = p.connect(); recentFailure != nil {
			return nil, p.wrapNotSent(recentFailure)
		}
	}
	return connection.startCall(method, parts)
}

// Send queues the concatenation of parts as a one-way message, without blocking. Messages may be lost, and those that
// share a connection keep their order.
func (p *Peer) Send(method Method, parts ...[]byte) error {
	connection := p.established.Load()
	if connection == nil {
		var recentFailure error
		if connection, recentFailure = p.connect(); connection == nil {
			return p.wrapNotSent(recentFailure)
		}
	}
	connection.activity.recordUse()
	if err := connection.writeFrame(frameHeader{kind: frameMessage, method: method}, parts, false); err != nil {
		return p.wrapNotSent(err)
	}
	return nil
}

// connect returns the current connection, and starts one if necessary. It returns an error if the peer has failed
// recently; only then can the connection be nil.
func (p *Peer) connect() (*connection, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	age := time.Since(p.failedAt)
	if age > 2*p.endpoint.config.PingTimeout {
		p.failure = nil
	}
	if p.current == nil && (p.failure == nil || age >= redialInterval) {
		created := newConnection(p.endpoint, p)
		p.current = created
		go eventloop.Run(func(task *eventloop.Task) { p.runConnection(created, task) })
	}
	return p.current, p.failure
}

func (p *Peer) runConnection(connection *connection, task *eventloop.Task) {
	if !p.endpoint.addConnection(connection) {
		connection.close(errEndpointClosed)
		return
	}
	stream, socket, err := p.endpoint.dial(p.endpoint.ctx, p.target, 0)
	if err != nil {
		connection.close(err)
		return
	}
	connection.setRemoteVersions(socket.remoteVersions)
	if p.endpoint.config.UsesEventLoop && p.target.Lane == LaneRequest {
		connection.loopRoundTrip.Store(int64(socket.GetMinRoundTrip()))
		task.MarkDispatcher()
		socket.SetReader(task)
	}
	p.mutex.Lock()
	if p.current == connection {
		p.failure = nil
		p.established.Store(connection)
	}
	p.mutex.Unlock()
	connection.serve(stream, socket)
	task.Detach()
	if cause := connection.getCloseError(); errors.Is(cause, io.EOF) || errors.Is(cause, syscall.ECONNRESET) || errors.Is(cause, syscall.EPIPE) {
		p.checkExit()
	}
}

func (p *Peer) detachConnection(connection *connection, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != connection {
		return
	}
	p.current = nil
	p.established.Store(nil)
	if !errors.Is(cause, errIdle) {
		p.failure, p.failedAt = cause, time.Now()
	}
}

func (p *Peer) wrapNotSent(cause error) error {
	return fmt.Errorf("%w to %s: %w", ErrNotSent, p.target.Address, cause)
}
