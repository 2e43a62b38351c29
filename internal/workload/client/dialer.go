package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"

	"github.com/coder/websocket"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"
	"golang.org/x/sys/unix"
)

// Dialer opens connections to one database. Unlike a driver, it runs PBKDF2 only once, so that one generator can log in
// as often as many machines do. It is safe for concurrent use.
type Dialer struct {
	// SourceAddress, unless it is nil, is the local address of the connections.
	SourceAddress net.IP
	cluster       *Cluster
	name          string
	scram         *scram.Client
}

// NewDialer returns a Dialer for a database that CreateDatabase created.
func (c *Cluster) NewDialer(name string) (*Dialer, error) {
	scramClient, err := scram.SHA256.NewClient(name, c.Admin.DerivePassword(name), "")
	return &Dialer{cluster: c, name: name, scram: scramClient}, err
}

func (d *Dialer) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	if d.SourceAddress == nil {
		return makeDialFunc(d.cluster.Network)(ctx, protocol, address)
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: d.SourceAddress}, Control: postponePortSelection}
	return d.cluster.Network.MakeDialFunc(dialer)(ctx, protocol, address)
}

// MakeHTTPEndpoint returns the endpoint of the query node at nodeIndex, with a new connection for each request.
func (d *Dialer) MakeHTTPEndpoint(nodeIndex int) HTTPEndpoint {
	transport := &http.Transport{DialContext: d.dialSocket, TLSClientConfig: d.cluster.configs[nodeIndex].TLSConfig, DisableKeepAlives: true}
	return HTTPEndpoint{URL: d.cluster.HTTPEndpoints[nodeIndex].URL, Client: &http.Client{Transport: transport}}
}

// ConnectWebSocket connects through the WebSocket endpoint of the query node at nodeIndex.
func (d *Dialer) ConnectWebSocket(ctx context.Context, nodeIndex int) (*Connection, error) {
	endpoint := d.MakeHTTPEndpoint(nodeIndex)
	socket, _, err := websocket.Dial(ctx, endpoint.URL+"/v2", &websocket.DialOptions{HTTPClient: endpoint.Client}) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return nil, err
	}
	return d.startSession(ctx, websocket.NetConn(context.Background(), socket, websocket.MessageBinary), nil)
}

// Connect connects through the SQL port of the query node at nodeIndex. The connection has the deadline of ctx.
func (d *Dialer) Connect(ctx context.Context, nodeIndex int) (*Connection, error) {
	return d.connectWithTemplate(ctx, *d.cluster.configs[nodeIndex])
}

// ConnectToEntryPoint connects to the address that Cluster.Connect would choose.
func (d *Dialer) ConnectToEntryPoint(ctx context.Context) (*Connection, error) {
	return d.cluster.connectToEntryPoint(ctx, d.name, func(config pgconn.Config) (*Connection, error) { return d.connectWithTemplate(ctx, config) })
}

func (d *Dialer) connectWithTemplate(ctx context.Context, config pgconn.Config) (*Connection, error) {
	network, address := pgconn.NetworkAddress(config.Host, config.Port)
	socket, err := d.dialSocket(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return d.startSession(ctx, socket, config.TLSConfig)
}

func (d *Dialer) startSession(ctx context.Context, socket net.Conn, tlsConfig *tls.Config) (*Connection, error) {
	deadline, _ := ctx.Deadline()
	transport, err := socket, socket.SetDeadline(deadline)
	if err == nil && tlsConfig != nil {
		transport, err = tls.Client(socket, tlsConfig), requestTLS(socket)
	}
	if err == nil {
		err = d.logIn(pgproto3.NewFrontend(transport, transport))
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	wire, err := pgconn.Construct(&pgconn.HijackedConn{Conn: transport, ParameterStatuses: map[string]string{}, Config: d.cluster.configs[0]})
	return &Connection{wire: wire, statementNames: map[string]string{}}, err
}

func requestTLS(socket net.Conn) error {
	request, err := new(pgproto3.SSLRequest).Encode(nil)
	if err == nil {
		_, err = socket.Write(request)
	}
	if err == nil {
		_, err = io.ReadFull(socket, request[:1])
	}
	if err == nil && request[0] != 'S' {
		return errors.New("the server refused TLS")
	}
	return err
}

func (d *Dialer) logIn(frontend *pgproto3.Frontend) error {
	conversation := d.scram.NewConversation()
	frontend.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": d.name}})
	for {
		if err := frontend.Flush(); err != nil {
			return err
		}
		received, err := frontend.Receive()
		var response string
		switch received := received.(type) {
		case *pgproto3.AuthenticationCleartextPassword:
			frontend.Send(&pgproto3.PasswordMessage{Password: d.cluster.Admin.DerivePassword(d.name)})
		case *pgproto3.AuthenticationSASL:
			response, err = conversation.Step("")
			frontend.Send(&pgproto3.SASLInitialResponse{AuthMechanism: "SCRAM-SHA-256", Data: []byte(response)})
		case *pgproto3.AuthenticationSASLContinue:
			response, err = conversation.Step(string(received.Data))
			frontend.Send(&pgproto3.SASLResponse{Data: []byte(response)})
		case *pgproto3.AuthenticationSASLFinal:
			_, err = conversation.Step(string(received.Data))
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(received)
		case *pgproto3.ReadyForQuery:
			return nil
		}
		if err != nil {
			return fmt.Errorf("logging in: %w", err)
		}
	}
}

// postponePortSelection lets connect choose the local port. bind would search for one that no socket in TIME_WAIT has.
func postponePortSelection(_, _ string, socket syscall.RawConn) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlError, err)
}
