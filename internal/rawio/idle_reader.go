package rawio

import (
	"crypto/tls"
	"errors"
	"net"

	"github.com/baltra/baltradb/internal/prefetch"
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

// MakeFootprint returns the objects that a read or a write of the transport uses.
func (r *IdleReader) MakeFootprint() prefetch.Footprint {
	objects := []any{r.socket}
	if secured, isTLS := r.transport.(*tls.Conn); isTLS {
		objects = append(append(objects, secured), listCipherStates(secured)...)
	}
	return prefetch.MakeFootprint(objects...)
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
