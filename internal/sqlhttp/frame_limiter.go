package sqlhttp

import (
	"context"
	"net"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// Each receipt of payload, which the session pays for, also covers one frame header.
	maxFrameHeaderSize, maxCredit = 14, 4 * chunkSize
	// unpaidRate is in bytes per second. unpaidBurstSize covers a chunk whose payload has not been recorded yet.
	unpaidRate, unpaidBurstSize = 1 << 10, 2 * chunkSize
	// pongCost is in bytes.
	pongCost = 64
)

// frameLimiter is the transport of a WebSocket. It limits the rate of the frames that reach no session, and so no budget: empty
// frames and control frames. Package websocket reports none of the former, so it counts the bytes beyond the payload.
type frameLimiter struct {
	net.Conn
	// credit is negative for bytes that the next Read must wait for.
	credit      atomic.Int64
	unpaid      *rate.Limiter
	waitContext context.Context
	cancelWaits context.CancelFunc
}

func newFrameLimiter(transport net.Conn) *frameLimiter {
	l := &frameLimiter{Conn: transport, unpaid: rate.NewLimiter(unpaidRate, unpaidBurstSize)}
	l.waitContext, l.cancelWaits = context.WithCancel(context.Background())
	return l
}

func (l *frameLimiter) Read(destination []byte) (int, error) {
	if debt := -l.credit.Load(); debt > 0 {
		if err := l.unpaid.WaitN(l.waitContext, int(debt)); err != nil {
			return 0, err
		}
		l.credit.Add(debt)
	}
	size, err := l.Conn.Read(destination[:min(len(destination), chunkSize)])
	l.credit.Add(-int64(size))
	return size, err
}

// recordPayload follows the receipt of size bytes for the session.
func (l *frameLimiter) recordPayload(size int) {
	l.credit.Add(min(int64(size)+maxFrameHeaderSize, maxCredit-l.credit.Load()))
}

// admitPing waits until a pong may be sent.
func (l *frameLimiter) admitPing() bool { return l.unpaid.WaitN(l.waitContext, pongCost) == nil }
