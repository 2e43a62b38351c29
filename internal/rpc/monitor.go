package rpc

import (
	"errors"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/clock"
)

// ticksPerTimeout is the number of monitor ticks in Config.PingTimeout. The monitor counts ticks and not time, so that
// a pause of this process does not fail its peers.
const ticksPerTimeout = 5

// messagePingTickCount is the number of ticks between two pings of a connection that carries only one-way messages.
// Nobody waits for those, and a ping per heartbeat would triple an idle cluster's traffic.
const messagePingTickCount = 4 * ticksPerTimeout

// shortIdleDivisor shortens the idle timeout of the lanes in which no tenant would wait for the next handshake.
const shortIdleDivisor = 60

var (
	errPingTimeout = errors.New("peer does not answer pings")
	errIdle        = errors.New("connection was idle")
)

// activity records a connection's traffic since the monitor's last tick.
type activity struct {
	wasUsed, hasReceived atomic.Bool
	// The counts of consecutive ticks belong to the monitor.
	silentTickCount, idleTickCount, unpingedTickCount int
}

func (a *activity) recordUse() {
	if !a.wasUsed.Load() {
		a.wasUsed.Store(true)
	}
}

func (e *Endpoint) runMonitor() {
	interval := e.config.PingTimeout / ticksPerTimeout
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-clock.AfterAligned(interval):
		}
		e.cork.flushDelayed() // A handler may be stuck on the disk.
		connections := e.listConnections()
		publishRoundTrip(connections)
		for _, connection := range connections {
			if connection.peer != nil {
				connection.checkActivity(int(e.config.IdleTimeout / interval))
			}
		}
	}
}

// checkActivity pings a dialed connection whose traffic is unanswered, and closes a silent or idle one. The accepting
// side relies on TCP keep-alives.
func (c *connection) checkActivity(maxIdleTickCount int) {
	c.mutex.Lock()
	isEstablished, hasCalls := c.socket != nil, len(c.calls) > 0
	c.mutex.Unlock()
	if !isEstablished {
		return
	}
	if !c.peer.isKeptOpen() {
		maxIdleTickCount /= shortIdleDivisor
	}
	a := &c.activity
	a.unpingedTickCount++
	if wasUsed := a.wasUsed.Swap(false); wasUsed || hasCalls {
		a.idleTickCount = 0
	} else if a.idleTickCount++; a.idleTickCount > maxIdleTickCount {
		c.close(errIdle)
		return
	}
	switch {
	case a.hasReceived.Swap(false):
		a.silentTickCount = 0
	case a.silentTickCount >= ticksPerTimeout-1:
		c.close(errPingTimeout)
	case a.silentTickCount > 0:
		a.silentTickCount++
	case hasCalls || (a.idleTickCount == 0 && a.unpingedTickCount >= messagePingTickCount):
		a.silentTickCount, a.unpingedTickCount = 1, 0
		// If the queue is full, the peer is not reading, and the ping timeout applies all the same.
		_ = c.writeFrame(frameHeader{kind: framePing}, nil, false)
	}
}

// isKeptOpen reports whether a tenant's request may need the connection. In LaneRaft, that is so while the two nodes
// share a range, and therefore exchange heartbeats.
func (p *Peer) isKeptOpen() bool {
	if p.target.Lane != LaneRaft {
		return p.target.Lane == LaneRequest
	}
	heartbeatTarget := p.target
	heartbeatTarget.Lane = LaneHeartbeat
	return p.endpoint.GetPeer(heartbeatTarget).established.Load() != nil
}
