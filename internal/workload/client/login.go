package client

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/baltra/baltradb/internal/network"
)

// LoginTimes are the ends of the steps of a login, in their order. Those of the SCRAM exchange are zero if there was none.
type LoginTimes struct {
	// Connect ends the TCP handshake, and TLS the TLS handshake, if any.
	Connect, TLS time.Time
	// Startup is the server's first message, Challenge its SCRAM challenge, Proof the end of the client's PBKDF2, and Ready the end of the login.
	Startup, Challenge, Proof, Ready time.Time
}

// loginObserver lies between the driver and its socket.
type loginObserver struct {
	dial   network.DialFunc
	reader io.Reader
	writer io.Writer
	times  LoginTimes
}

func (o *loginObserver) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	socket, err := o.dial(ctx, protocol, address)
	// The driver also dials for a cancel request, on another goroutine.
	if o.times.Ready.IsZero() {
		o.times = LoginTimes{Connect: time.Now()}
	}
	return socket, err
}

func (o *loginObserver) buildFrontend(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
	o.reader, o.writer = reader, writer
	return pgproto3.NewFrontend(o, o)
}

func (o *loginObserver) Read(buffer []byte) (int, error) {
	const codeOffset, codeEnd = 5, 9
	size, err := o.reader.Read(buffer)
	if o.times.Startup.IsZero() {
		o.times.Startup = time.Now()
	}
	if o.times.Ready.IsZero() && size >= codeEnd && buffer[0] == 'R' && binary.BigEndian.Uint32(buffer[codeOffset:]) == pgproto3.AuthTypeSASLContinue {
		o.times.Challenge = time.Now()
		// This thread may have been the one that polls the network. Gosched starts another, or else the other connections
		// would receive nothing during PBKDF2, which separate clients do not suffer.
		runtime.Gosched()
	}
	return size, err
}

func (o *loginObserver) Write(data []byte) (int, error) {
	if !o.times.Challenge.IsZero() && o.times.Proof.IsZero() {
		o.times.Proof = time.Now()
	}
	size, err := o.writer.Write(data)
	// The first write performs the TLS handshake.
	if o.times.TLS.IsZero() {
		o.times.TLS = time.Now()
	}
	return size, err
}

// GetLoginTimes returns the zero value for a connection of a Dialer.
func (c *Connection) GetLoginTimes() LoginTimes { return c.login.times }

// GetServerAddress returns the remote address of the socket.
func (c *Connection) GetServerAddress() string { return c.wire.Conn().RemoteAddr().String() }
