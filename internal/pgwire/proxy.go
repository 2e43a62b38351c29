package pgwire

import (
	"encoding/binary"
	"net/netip"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// A header of version 2 of the PROXY protocol has the signature, a command, an address family and the length of the rest. For TCP,
// the rest starts with the source and destination addresses, and then the two ports.
const (
	proxySignature                                        = "\r\n\r\n\x00\r\nQUIT\n"
	proxyFamilyOffset, proxyLengthOffset, proxyHeaderSize = 13, 14, 16
)

// proxyAddressSizes has the families TCP over IPv4 and over IPv6.
var proxyAddressSizes = map[byte]int{0x11: 4, 0x21: 16}

// readProxyHeader consumes the header with which a load balancer may begin a connection. No valid startup packet is long enough to
// begin with the signature's first byte.
func (c *connection) readProxyHeader() error {
	if err := c.input.fill(c.socket, 1); err != nil || c.isTunnel || c.input.data[c.input.start] != proxySignature[0] {
		return err
	} else if err := c.input.fill(c.socket, proxyHeaderSize); err != nil {
		return err
	}
	header := c.input.data[c.input.start:]
	addressSize, size := proxyAddressSizes[header[proxyFamilyOffset]], proxyHeaderSize+int(binary.BigEndian.Uint16(header[proxyLengthOffset:]))
	if string(header[:len(proxySignature)]) != proxySignature || size > maxStartupMessageSize {
		return newFatalError(sqlstate.ProtocolViolation, "invalid PROXY protocol header")
	} else if err := c.input.fill(c.socket, size); err != nil {
		return err
	}
	fields := fieldReader{remaining: c.input.data[c.input.start:][proxyHeaderSize:size]}
	c.input.start += size
	source, isTCP := netip.AddrFromSlice(fields.readBytes(addressSize))
	fields.readBytes(addressSize + 2)
	if destinationPort := fields.readUnsigned(2); isTCP && !fields.hasFailed {
		c.ticket.SetOrigin(source, uint16(destinationPort))
		c.hasRemoteProxySource = !source.IsLoopback()
	}
	return nil
}
