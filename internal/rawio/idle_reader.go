package rawio

import (
	"crypto/tls"
	"errors"
	"net"
)

// IdleReader reads the first bytes of a request without waiting for them.
type IdleReader struct {
	socket    *Conn
	transport net.Conn
	buffers   tlsBuffers
}

// MakeIdleReader returns a reader of transport, which is socket or a tls.Conn over it that has finished its handshake.
func MakeIdleReader(socket *Conn, transport net.Conn) IdleReader {
	reader := IdleReader{socket: socket, transport: transport}
	if secured, isTLS := transport.(*tls.Conn); isTLS {
		reader.buffers = makeTLSBuffers(secured)
	}
	return reader
}

// Read returns ErrWouldBlock in place of waiting. Conn.SuspendReader may then follow.
func (r *IdleReader) Read(destination []byte) (int, error) {
	r.buffers.acquire()
	r.socket.isNonBlocking = true
	size, err := r.transport.Read(destination)
	r.socket.isNonBlocking = false
	if errors.Is(err, ErrWouldBlock) && size == 0 {
		r.buffers.release()
	}
	return size, err
}
