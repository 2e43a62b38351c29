package rpc

import (
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
)

// exitCheckDelays are the waits before each attempt to connect. An exiting process may close its listener last.
var exitCheckDelays = [...]time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond}

// HandleExit sets a function, which must not block, that learns of a node whose connection in LaneHeartbeat has ended and
// whose machine then refused a new one. That is how a process ends; a network failure or a pause gives a timeout.
func (e *Endpoint) HandleExit(handler func(nodeID kv.NodeID)) { e.exitHandler.Store(&handler) }

// checkExit runs after the other side has closed an established connection.
func (p *Peer) checkExit() {
	e := p.endpoint
	handler := e.exitHandler.Load()
	if handler == nil || p.target.Lane != LaneHeartbeat {
		return
	}
	for _, delay := range exitCheckDelays {
		if clock.SystemRuntime.Sleep(e.ctx, delay) != nil {
			return
		}
		if e.IsPortClosed(p.target.Address) {
			(*handler)(p.target.NodeID)
			return
		}
	}
}

// IsPortClosed reports whether the host of address refuses a new connection, so that no process listens there.
func (e *Endpoint) IsPortClosed(address string) bool {
	dialer := net.Dialer{Timeout: e.config.PingTimeout}
	probe, err := e.config.Network.MakeDialFunc(&dialer)(e.ctx, "tcp", e.MapAddress(address))
	if err == nil {
		probe.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
