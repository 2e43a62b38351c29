// Package nameserver answers DNS queries for NAME.ZONE with the query nodes that should get that database's new connections.
// It is authoritative for one zone, and never asks storage whether a database exists.
package nameserver

import (
	"context"
	"errors"
	"net"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"
)

// maxConnectionCount bounds the TCP connections, each of which the library closes after a few idle seconds.
const maxConnectionCount = 1024

// Server is a name server's sockets.
type Server struct {
	udp, tcp *dns.Server
}

// Listen opens address for UDP and TCP.
func Listen(address string, handler *Handler) (*Server, error) {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &Server{
		udp: &dns.Server{PacketConn: socket, Handler: handler, UDPSize: maxPacketSize},
		tcp: &dns.Server{Listener: netutil.LimitListener(listener, maxConnectionCount), Handler: handler},
	}, nil
}

// Serve answers until ctx ends or a socket fails, and then closes the sockets.
func (s *Server) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, server := range []*dns.Server{s.udp, s.tcp} {
		// Shutdown fails only before the start.
		server.NotifyStartedFunc = func() { context.AfterFunc(ctx, func() { _ = server.Shutdown() }) }
		group.Go(server.ActivateAndServe)
	}
	return group.Wait()
}
