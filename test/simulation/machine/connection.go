package machine

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/eventloop"
)

// maxNonBlockingWriteSize makes large frames take the path of a full send buffer.
const maxNonBlockingWriteSize = 32 << 10

// connection is one end of a TCP connection. Its receive buffer is unbounded, and it has one reader at a time.
type connection struct {
	network *Network
	process *Process
	address netip.AddrPort
	peer    *connection
	wakeUp  chan struct{}

	segments                    []segment
	readDeadline, writeDeadline time.Time
	isClosed, isReset           bool
}

// segment is one write. Its data is nil for the end of the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

func (p *Process) addConnectionLocked(port uint16) *connection {
	c := &connection{network: p.machine.network, process: p, address: netip.AddrPortFrom(p.machine.address, port), wakeUp: make(chan struct{}, 1)}
	c.network.connections[c] = struct{}{}
	return c
}

func (c *connection) wakeReader() {
	select {
	case c.wakeUp <- struct{}{}:
	default:
	}
}

func (c *connection) checkUsableLocked(operation string, deadline time.Time) error {
	var cause error
	switch {
	case c.isClosed:
		cause = net.ErrClosed
	case !deadline.IsZero() && !time.Now().Before(deadline):
		cause = os.ErrDeadlineExceeded
	case c.isReset && c.canReceiveLocked():
		cause = syscall.ECONNRESET
	default:
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Addr: c.RemoteAddr(), Err: cause}
}

func (c *connection) canReceiveLocked() bool {
	return !c.process.isPaused && !c.peer.process.isPaused && c.network.isLinkUpLocked(c.peer.process.machine, c.process.machine)
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		size, retryTime, err := c.tryRead(buffer)
		if size > 0 || err != nil {
			return size, err
		}
		var timeout <-chan time.Time
		if !retryTime.IsZero() {
			timeout = time.After(time.Until(retryTime))
		}
		select {
		case <-c.wakeUp:
		case <-timeout:
		}
	}
	return 0, nil
}

// tryRead returns the data that has arrived, or else the time of the next arrival or of the deadline, which may be zero.
func (c *connection) tryRead(buffer []byte) (size int, retryTime time.Time, err error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	retryTime = c.readDeadline
	if err := c.checkUsableLocked("read", c.readDeadline); err != nil || !c.canReceiveLocked() {
		return 0, retryTime, err
	}
	for len(c.segments) > 0 && size < len(buffer) {
		next := &c.segments[0]
		switch {
		case next.arrivalTime.After(time.Now()):
			if retryTime.IsZero() || next.arrivalTime.Before(retryTime) {
				retryTime = next.arrivalTime
			}
			return size, retryTime, nil
		case next.data == nil && size == 0:
			return 0, retryTime, io.EOF
		case next.data == nil:
			return size, retryTime, nil
		}
		copiedSize := copy(buffer[size:], next.data)
		size, next.data = size+copiedSize, next.data[copiedSize:]
		if len(next.data) == 0 {
			c.segments = c.segments[1:]
		}
	}
	return size, retryTime, nil
}

// Write implements net.Conn.
func (c *connection) Write(data []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if err := c.checkUsableLocked("write", c.writeDeadline); err != nil || len(data) == 0 {
		return 0, err
	}
	c.sendLocked(bytes.Clone(data))
	return len(data), nil
}

func (c *connection) sendLocked(data []byte) {
	c.peer.segments = append(c.peer.segments, segment{data, time.Now().Add(c.network.drawDelayLocked())})
	if len(c.peer.segments) == 1 {
		c.peer.wakeReader()
	}
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	c.isClosed = true
	delete(c.network.connections, c)
	c.sendLocked(nil)
	c.wakeReader()
}

// LocalAddr implements net.Conn.
func (c *connection) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.address) }

// RemoteAddr implements net.Conn.
func (c *connection) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

// SetDeadline implements net.Conn.
func (c *connection) SetDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline, &c.writeDeadline)
}

// SetReadDeadline implements net.Conn.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline)
}

// SetWriteDeadline implements net.Conn.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.writeDeadline)
}

func (c *connection) setDeadlines(deadline time.Time, fields ...*time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for _, field := range fields {
		*field = deadline
	}
	c.wakeReader()
	return nil
}

// TryWrite corresponds to rawio.Conn.TryWrite.
func (c *connection) TryWrite(data []byte) (int, error) {
	return c.Write(data[:min(len(data), maxNonBlockingWriteSize)])
}

// GetMinRoundTrip corresponds to rawio.Conn.GetMinRoundTrip.
func (*connection) GetMinRoundTrip() time.Duration { return 0 }

// SetReader does nothing, because the event loop polls only file descriptors.
func (*connection) SetReader(*eventloop.Task) {}
