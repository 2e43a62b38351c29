package ingress

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/baltra/baltradb/internal/rawio"
)

// ConfigureHTTPServer registers the connections of an HTTP/1 server, and queues the key exchanges of its TLSConfig. A handler calls
// Ticket.Release once a request has authenticated.
func (c *Controller) ConfigureHTTPServer(server *http.Server) {
	if server.TLSConfig != nil {
		server.TLSConfig = server.TLSConfig.Clone()
		server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, GetTicket(hello.Context()).waitForTurn(hello.Context(), classKeyExchange, hello.ServerName)
		}
	}
	var tickets sync.Map
	server.ConnContext = func(ctx context.Context, transport net.Conn) context.Context {
		ticket := c.Register(rawio.UnwrapConn(transport))
		tickets.Store(transport, ticket)
		return context.WithValue(ctx, ticketKey{}, ticket)
	}
	server.ConnState = func(transport net.Conn, state http.ConnState) {
		value, _ := tickets.Load(transport)
		switch ticket, _ := value.(*Ticket); state {
		case http.StateNew:
		case http.StateActive:
			ticket.moveTo(&c.unauthenticated)
		case http.StateIdle:
			ticket.paceUnauthenticatedRequest()
			ticket.MarkIdle()
			if ticket.GetRefusal() != nil {
				_ = ticket.socket.Close()
			}
		case http.StateHijacked: // The handler closes the ticket.
			tickets.Delete(transport)
		case http.StateClosed:
			tickets.Delete(transport)
			ticket.Close()
		}
	}
}

// paceUnauthenticatedRequest follows a response. No budget pays for a request without credentials, so it delays its connection's
// next request as a login does. The response itself never waits, because it can be that of a health check.
func (t *Ticket) paceUnauthenticatedRequest() {
	c := t.controller
	c.mutex.Lock()
	needsTurn := t.owner == &c.unauthenticated && t.lastStep == nil
	c.mutex.Unlock()
	if needsTurn {
		resumed := make(chan struct{})
		t.QueueLogin("", func(error) { close(resumed) })
		<-resumed
	}
}

// MarkIdle follows a request. The Controller may close the connection until the next Release.
func (t *Ticket) MarkIdle() { t.moveTo(&t.controller.idle) }

// GetSocket returns the registered connection, or nil for a nil Ticket.
func (t *Ticket) GetSocket() net.Conn {
	if t == nil {
		return nil
	}
	return t.socket
}
