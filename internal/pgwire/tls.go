package pgwire

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/rawio"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// tlsHandshakeRecord is the first byte of a TLS handshake. No valid startup packet is long enough to begin with it.
	tlsHandshakeRecord  = 0x16
	applicationProtocol = "postgresql"
)

// tlsRefusal is the fatal alert internal_error (RFC 8446, section 6). An SQLSTATE would need the key exchange for which the node has no time.
var tlsRefusal = []byte{0x15, 3, 3, 0, 2, 2, 80}

// tlsEndpoint is one certificate with the configuration that serves it. The key of session tickets depends on the
// certificate, so a resumed session has seen the same certificate as a new one.
type tlsEndpoint struct {
	config *tls.Config
	// certificateHash is the tls-server-end-point channel binding of RFC 5929. It is nil for a signature algorithm that
	// defines none, such as Ed25519.
	certificateHash []byte
}

// newTLSEndpoint derives the ticket key from the private key, so that every node with the certificate resumes a session.
// TLS 1.3 keeps forward secrecy with such a key; TLS 1.2 would not, and gets no tickets.
func newTLSEndpoint(certificate *tls.Certificate, minVersion uint16) (*tlsEndpoint, error) {
	leaf, err := x509.ParseCertificate(certificate.Certificate[0])
	if err != nil {
		return nil, err
	}
	privateKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: minVersion, Certificates: []tls.Certificate{*certificate}, NextProtos: []string{applicationProtocol}}
	configWithoutTickets := config.Clone()
	configWithoutTickets.SessionTicketsDisabled = true
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
			return config, nil
		}
		return configWithoutTickets, nil
	}
	config.SetSessionTicketKeys([][sha256.Size]byte{sha256.Sum256(slices.Concat([]byte("session tickets"), privateKey, leaf.Raw))})
	binding, _ := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}})
	return &tlsEndpoint{config: config, certificateHash: binding.Data}, nil
}

// tlsEndpointCache holds the endpoint of the current certificate.
type tlsEndpointCache struct{ current atomic.Pointer[tlsEndpoint] }

func (c *tlsEndpointCache) getEndpoint(template *tls.Config) (*tlsEndpoint, error) {
	certificate, err := template.GetCertificate(&tls.ClientHelloInfo{})
	if err != nil {
		return nil, err
	}
	endpoint := c.current.Load()
	if endpoint == nil || !slices.EqualFunc(endpoint.config.Certificates[0].Certificate, certificate.Certificate, bytes.Equal) {
		if endpoint, err = newTLSEndpoint(certificate, template.MinVersion); err == nil {
			c.current.Store(endpoint)
		}
	}
	return endpoint, err
}

func (c *connection) canStartTLS() bool {
	return c.server.options.TLSConfig != nil && !c.isTunnel && c.transport == c.socket
}

// readServerName buffers the first TLS record, and returns the server name of its ClientHello, or "". The name only orders the queue
// of key exchanges. crypto/tls validates the record later, and would need a goroutine for the wait.
func (c *connection) readServerName() (string, error) {
	const recordHeaderSize, recordLengthOffset = 5, 3
	if err := c.input.fill(c.socket, recordHeaderSize); err != nil || c.input.data[c.input.start] != tlsHandshakeRecord {
		return "", err
	}
	recordLength := min(maxStartupMessageSize, int(binary.BigEndian.Uint16(c.input.data[c.input.start+recordLengthOffset:])))
	if err := c.input.fill(c.socket, recordHeaderSize+recordLength); err != nil {
		return "", err
	}
	return findServerName(c.input.data[c.input.start+recordHeaderSize:][:recordLength]), nil
}

// findServerName follows RFC 8446, section 4.1.2, and RFC 6066, section 3.
func findServerName(clientHello []byte) string {
	const serverNameExtension = 0
	fields := fieldReader{remaining: clientHello}
	fields.readBytes(4 + 2 + 32)                   // The message header, the version and the random value.
	for _, prefixSize := range [...]int{1, 2, 1} { // The session ID, the cipher suites and the compression methods.
		fields.readBytes(int(fields.readUnsigned(prefixSize)))
	}
	for fields.readBytes(2); len(fields.remaining) > 0; {
		kind, extension := fields.readUnsigned(2), fieldReader{remaining: fields.readBytes(int(fields.readUnsigned(2)))}
		if kind == serverNameExtension {
			extension.readBytes(2 + 1) // The length of the list, and the type of its first name.
			return string(extension.readBytes(int(extension.readUnsigned(2))))
		}
	}
	return ""
}

// startTLS performs the handshake that c.input begins, makes the result the transport, and continues the negotiation.
func (c *connection) startTLS() error {
	endpoint, err := c.server.endpoints.getEndpoint(c.server.options.TLSConfig)
	if err != nil {
		return err
	}
	transport := tls.Server(&rawio.PrefixedConn{Conn: c.socket, Prefix: c.input.data[c.input.start:c.input.end]}, endpoint.config)
	c.transport, c.certificateHash, c.input, c.isAwaitingTLS = transport, endpoint.certificateHash, inputBuffer{}, false
	if err := transport.Handshake(); err != nil {
		return err
	} else if c.startupPacketCount == 0 && transport.ConnectionState().NegotiatedProtocol != applicationProtocol {
		return newFatalError(sqlstate.ProtocolViolation, "received direct SSL connection request without ALPN protocol negotiation extension")
	}
	return c.negotiate()
}
