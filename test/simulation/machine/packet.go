package machine

import (
	"bytes"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/network"
)

const packetQueueLength = 256

type packet struct {
	data   []byte
	source netip.AddrPort
}

type packetSocket struct {
	process *Process
	address netip.AddrPort
	// received is closed when the socket leaves Machine.packetSockets.
	received chan packet
}

// ListenPacket implements network.Network.
func (p *Process) ListenPacket(address netip.AddrPort) (network.PacketConn, error) {
	p.machine.network.mutex.Lock()
	defer p.machine.network.mutex.Unlock()
	if p.isKilled || p.machine.packetSockets[address.Port()] != nil {
		return nil, syscall.EADDRINUSE
	}
	opened := &packetSocket{process: p, address: address, received: make(chan packet, packetQueueLength)}
	p.machine.packetSockets[address.Port()] = opened
	return opened, nil
}

// ReadPacket implements network.PacketConn.
func (s *packetSocket) ReadPacket(buffer []byte) (int, netip.AddrPort, error) {
	received, isOpen := <-s.received
	if !isOpen {
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	s.process.waitUntilResumed()
	return copy(buffer, received.data), received.source, nil
}

// WritePacket implements network.PacketConn.
func (s *packetSocket) WritePacket(data []byte, address netip.AddrPort) error {
	n := s.process.machine.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.machines[address.Addr().Unmap()]
	if target == nil || s.process.isKilled || s.process.isPaused || !n.isLinkUpLocked(s.process.machine, target) ||
		n.random.Float64() < n.conditions.PacketLossRate {
		return nil
	}
	sent := packet{bytes.Clone(data), s.address}
	time.AfterFunc(n.drawDelayLocked(), func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if socket := target.packetSockets[address.Port()]; socket != nil && len(socket.received) < packetQueueLength {
			socket.received <- sent
		}
	})
	return nil
}

// Close implements network.PacketConn.
func (s *packetSocket) Close() error {
	s.process.machine.network.applyChange(s.closeLocked)
	return nil
}

func (s *packetSocket) closeLocked() {
	if sockets := s.process.machine.packetSockets; sockets[s.address.Port()] == s {
		delete(sockets, s.address.Port())
		close(s.received)
	}
}
