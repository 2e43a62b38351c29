package membership

import (
	"bytes"
	"context"
	"errors"
	"net"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/rpc"
)

const maxPacketSize = 64 << 10

// transport is a memberlist.Transport on the node's one port: packets use UDP, and streams the rpc endpoint.
type transport struct {
	endpoint   *rpc.Endpoint
	socket     network.PacketConn
	advertised *net.UDPAddr
	packets    chan *memberlist.Packet
	streams    chan net.Conn
	ctx        context.Context
	cancel     context.CancelFunc
}

func newTransport(config Config) (*transport, error) {
	advertised, err := net.ResolveUDPAddr("udp", config.Local.Address)
	if err != nil {
		return nil, err
	}
	socket, err := config.Endpoint.GetNetwork().ListenPacket(config.ListenAddress.AddrPort())
	if err != nil {
		return nil, err
	}
	t := &transport{
		endpoint: config.Endpoint, socket: socket, advertised: advertised,
		packets: make(chan *memberlist.Packet), streams: make(chan net.Conn),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	config.Endpoint.HandleStream(rpc.MethodGossip, func(stream net.Conn) {
		select {
		case t.streams <- stream:
		case <-t.ctx.Done():
			stream.Close()
		}
	})
	go t.receivePackets()
	return t, nil
}

func (t *transport) receivePackets() {
	buffer := make([]byte, maxPacketSize)
	for {
		size, source, err := t.socket.ReadPacket(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || size == 0 {
			continue
		}
		select {
		case t.packets <- &memberlist.Packet{Buf: bytes.Clone(buffer[:size]), From: net.UDPAddrFromAddrPort(source), Timestamp: time.Now()}:
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *transport) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return t.advertised.IP, t.advertised.Port, nil
}

func (t *transport) WriteTo(packet []byte, address string) (time.Time, error) {
	target, err := net.ResolveUDPAddr("udp", t.endpoint.MapAddress(address))
	if err == nil {
		err = t.socket.WritePacket(packet, target.AddrPort())
	}
	return time.Now(), err
}

func (t *transport) DialTimeout(address string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	return t.endpoint.DialStream(ctx, rpc.Target{Address: address}, rpc.MethodGossip)
}

func (t *transport) PacketCh() <-chan *memberlist.Packet { return t.packets }

func (t *transport) StreamCh() <-chan net.Conn { return t.streams }

func (t *transport) Shutdown() error {
	t.cancel()
	return t.socket.Close()
}
