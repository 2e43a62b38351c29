// Package pgwire serves PostgreSQL's wire protocol 3.0: TLS, SCRAM-SHA-256 with channel binding, the simple and
// extended query protocols, COPY and cancellation.
//
// Each connection is one task of the event loop. It takes whole pipelines from one read, decodes messages in place, and answers
// with one write per Sync.
package pgwire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/rawio"
	"github.com/baltra/baltradb/internal/sql"
)

const (
	// acceptRetryDelay follows a failed accept, which normally means that file descriptors are exhausted.
	acceptRetryDelay  = 50 * time.Millisecond
	drainPollInterval = 10 * time.Millisecond
)

// Options configures a Server. Engine is required.
type Options struct {
	Engine *sql.Engine
	// TLSConfig, if set, is offered to every client. Only its MinVersion and GetCertificate are used.
	TLSConfig *tls.Config
	// AllowPlaintext accepts connections without TLS from addresses other than loopback.
	AllowPlaintext bool
	Logger         *slog.Logger
	// Network opens the connections that forward cancel requests. It defaults to network.System.
	Network network.Network
}

// Server serves client connections. It is safe for concurrent use.
type Server struct {
	options    Options
	isDraining atomic.Bool
	// forwardSlots bounds the cancel requests that are being forwarded.
	forwardSlots chan struct{}
	endpoints    tlsEndpointCache

	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*connection]struct{}
}

// NewServer returns a server without listeners.
func NewServer(options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	return &Server{
		options: options, connections: map[*connection]struct{}{},
		forwardSlots: make(chan struct{}, maxForwardCount),
	}
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	listener = s.options.Engine.GetIngress().PaceListener(listener)
	for !s.isDraining.Load() {
		socket, err := rawio.Listener{Listener: listener}.Accept()
		switch {
		case err == nil:
			ticket := s.options.Engine.GetIngress().Register(socket)
			go s.startConnection(&connection{socket: socket, ticket: ticket})
		case s.isDraining.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.options.Logger.Warn("cannot accept a SQL connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

// Tunnel is a connection inside another protocol, which the client can close without closing the transport.
type Tunnel interface {
	net.Conn
	// IsClosedByPeer does not block, and is safe for concurrent use.
	IsClosedByPeer() bool
	// SetSession names the session that pays for the other protocol's framing and buffers.
	SetSession(session *sql.Session)
}

// ServeTunnel takes over a connection whose transport the caller has secured, and may return before closing it. The client
// sends its password in cleartext, as Neon's driver does over a WebSocket.
func (s *Server) ServeTunnel(socket Tunnel, ticket *ingress.Ticket) {
	s.startConnection(&connection{socket: socket, ticket: ticket, isTunnel: true})
}

func (s *Server) startConnection(c *connection) {
	c.server, c.transport = s, c.socket
	c.tcp, _ = c.socket.(*rawio.Conn)
	s.mutex.Lock()
	s.connections[c] = struct{}{}
	s.mutex.Unlock()
	c.runStage(c.startNegotiation)
}

func (s *Server) removeConnection(c *connection) {
	c.ticket.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

// Shutdown stops accepting connections, and closes each one when it is outside a transaction. When ctx is done, it
// interrupts the remaining ones and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	s.isDraining.Store(true)
	s.mutex.Lock()
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
	s.mutex.Unlock()
	var err error
	for {
		if s.interruptConnections(err != nil) == 0 {
			return err
		}
		time.Sleep(drainPollInterval)
		err = ctx.Err()
	}
}

// interruptConnections ends the idle connections, or all of them, and returns the number that are still open.
func (s *Server) interruptConnections(isForced bool) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if isForced {
			if session := c.publishedSession.Load(); session != nil {
				session.Interrupt(errShutdown)
			}
			_ = c.socket.SetDeadline(time.Now())
		} else if c.isIdle.Load() {
			_ = c.socket.SetReadDeadline(time.Now())
		}
	}
	return len(s.connections)
}
