package rawio

import (
	"net"
	"slices"
)

// PrefixedConn reads bytes that were already received before those of Conn.
type PrefixedConn struct {
	net.Conn
	Prefix []byte
}

// AddPrefix copies prefix. It does not nest a connection that is a *PrefixedConn.
func AddPrefix(connection net.Conn, prefix []byte) *PrefixedConn {
	if prefixed, isPrefixed := connection.(*PrefixedConn); isPrefixed {
		return &PrefixedConn{prefixed.Conn, slices.Concat(prefix, prefixed.Prefix)}
	}
	return &PrefixedConn{connection, slices.Concat(prefix)}
}

// Read implements net.Conn.
func (c *PrefixedConn) Read(destination []byte) (int, error) {
	if len(c.Prefix) == 0 {
		return c.Conn.Read(destination)
	}
	size := copy(destination, c.Prefix)
	if c.Prefix = c.Prefix[size:]; len(c.Prefix) == 0 {
		c.Prefix = nil
	}
	return size, nil
}

// NetConn returns the wrapped connection, as that of tls.Conn does.
func (c *PrefixedConn) NetConn() net.Conn { return c.Conn }

// UnwrapConn returns the socket below all connections that have a NetConn method.
func UnwrapConn(connection net.Conn) net.Conn {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		return UnwrapConn(wrapper.NetConn())
	}
	return connection
}
