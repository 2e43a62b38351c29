// Package network abstracts the opening of sockets, so that a simulation can replace them. A connection of System is an
// unwrapped *net.TCPConn.
package network

import (
	"context"
	"net"
	"net/netip"

	"github.com/baltra/baltradb/internal/rawio"
)

// Network opens the sockets of one process. It is safe for concurrent use.
type Network interface {
	// Listen opens a TCP listener, whose address is a *net.TCPAddr.
	Listen(address string) (net.Listener, error)
	// ListenPacket opens a UDP socket.
	ListenPacket(address netip.AddrPort) (PacketConn, error)
	// MakeDialFunc returns the equivalent of dialer.DialContext.
	MakeDialFunc(dialer *net.Dialer) DialFunc
}

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, protocol, address string) (net.Conn, error)

// PacketConn is a UDP socket. After Close, ReadPacket returns net.ErrClosed.
type PacketConn interface {
	ReadPacket(buffer []byte) (size int, source netip.AddrPort, err error)
	WritePacket(packet []byte, target netip.AddrPort) error
	Close() error
}

// System is the operating system's network.
var System Network = systemNetwork{}

type systemNetwork struct{}

func (systemNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (systemNetwork) ListenPacket(address netip.AddrPort) (PacketConn, error) {
	return rawio.ListenPacket(address)
}

func (systemNetwork) MakeDialFunc(dialer *net.Dialer) DialFunc { return dialer.DialContext }
