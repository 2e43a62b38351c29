package machine

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/network"
)

const (
	acceptQueueLength  = 1024
	firstEphemeralPort = 1 << 15
)

type listener struct {
	process *Process
	address netip.AddrPort
	// accepted is closed when the listener leaves Machine.listeners.
	accepted chan *connection
}

// Listen implements network.Network.
func (p *Process) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	p.machine.network.mutex.Lock()
	defer p.machine.network.mutex.Unlock()
	if p.isKilled || p.machine.listeners[parsed.Port()] != nil {
		return nil, syscall.EADDRINUSE
	}
	opened := &listener{process: p, address: parsed, accepted: make(chan *connection, acceptQueueLength)}
	p.machine.listeners[parsed.Port()] = opened
	return opened, nil
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.accepted; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

// Addr implements net.Listener.
func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

// Close implements net.Listener.
func (l *listener) Close() error {
	l.process.machine.network.applyChange(l.closeLocked)
	return nil
}

func (l *listener) closeLocked() {
	if listeners := l.process.machine.listeners; listeners[l.address.Port()] == l {
		delete(listeners, l.address.Port())
		close(l.accepted)
		for queued := range l.accepted {
			queued.closeLocked()
		}
	}
}

// MakeDialFunc implements network.Network. It applies only dialer.Timeout.
func (p *Process) MakeDialFunc(dialer *net.Dialer) network.DialFunc {
	return func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if dialer.Timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, dialer.Timeout)
			defer cancel()
		}
		target, err := netip.ParseAddrPort(address)
		if err != nil {
			return nil, err
		}
		dialed, err := p.dialAddress(ctx, target)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: protocol, Addr: net.TCPAddrFromAddrPort(target), Err: err}
		}
		return dialed, nil
	}
}

func (p *Process) dialAddress(ctx context.Context, address netip.AddrPort) (*connection, error) {
	n := p.machine.network
	var target *Machine
	var roundTrip time.Duration
	if !n.waitUntil(ctx.Done(), func() bool {
		target, roundTrip = n.machines[address.Addr()], 2*n.drawDelayLocked()
		return p.isKilled || target != nil && !p.isPaused && n.isLinkUpLocked(p.machine, target) && n.isLinkUpLocked(target, p.machine)
	}) || clock.SystemRuntime.Sleep(ctx, roundTrip) != nil {
		return nil, ctx.Err()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p.isKilled || target.isOff {
		return nil, syscall.EHOSTUNREACH
	}
	listener := target.listeners[address.Port()]
	if listener == nil || len(listener.accepted) == acceptQueueLength {
		return nil, syscall.ECONNREFUSED
	}
	p.machine.dialCount++
	dialed, accepted := p.addConnectionLocked(firstEphemeralPort|p.machine.dialCount), listener.process.addConnectionLocked(address.Port())
	dialed.peer, accepted.peer = accepted, dialed
	listener.accepted <- accepted
	return dialed, nil
}
