package pgwire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"slices"
	"sync/atomic"

	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// tlsHandshakeRecord is the first byte of a TLS handshake. No valid startup packet is long enough to begin with it.
	tlsHandshakeRecord  = 0x16
	applicationProtocol = "postgresql"
)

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
		if err := ingress.WaitForKeyExchange(hello); err != nil {
			return nil, err
		} else if slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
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

// startTLS performs the handshake on source, and makes the result the transport.
func (c *connection) startTLS(ctx context.Context, source net.Conn) (protocol string, err error) {
	endpoint, err := c.server.endpoints.getEndpoint(c.server.options.TLSConfig)
	if err != nil {
		return "", err
	}
	transport := tls.Server(source, endpoint.config)
	c.transport, c.certificateHash = transport, endpoint.certificateHash
	err = transport.HandshakeContext(context.WithoutCancel(ctx)) // The socket has the deadline.
	return transport.ConnectionState().NegotiatedProtocol, err
}

// acceptDirectTLS starts TLS if the client begins with a handshake, which saves the round trip of the SSL request.
func (c *connection) acceptDirectTLS(ctx context.Context) error {
	if err := c.input.fill(c.socket, 1); err != nil || c.input.data[c.input.start] != tlsHandshakeRecord || !c.canStartTLS() {
		return err
	}
	received := c.input.data[c.input.start:c.input.end]
	c.input = inputBuffer{}
	protocol, err := c.startTLS(ctx, prefixedConnection{Conn: c.socket, reader: io.MultiReader(bytes.NewReader(received), c.socket)})
	if err == nil && protocol != applicationProtocol {
		return newFatalError(sqlstate.ProtocolViolation, "received direct SSL connection request without ALPN protocol negotiation extension")
	}
	return err
}

// prefixedConnection reads bytes that were already received before those of Conn.
type prefixedConnection struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConnection) Read(destination []byte) (int, error) { return c.reader.Read(destination) }
