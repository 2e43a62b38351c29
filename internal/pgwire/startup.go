package pgwire

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/peer"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// startupTimeout bounds the time from a connection's acceptance to its authentication.
	startupTimeout = 30 * time.Second
	scramMechanism = "SCRAM-SHA-256"
	// boundSCRAMMechanism is scramMechanism with channel binding.
	boundSCRAMMechanism = "SCRAM-SHA-256-PLUS"

	// The codes that a startup packet can have in place of a protocol version.
	cancelRequestCode = 1234<<16 | 5678
	tlsRequestCode    = 1234<<16 | 5679
	gssRequestCode    = 1234<<16 | 5680
)

// startupParameters is the content of a startup message.
type startupParameters struct {
	userName, databaseName string
	settings               [][2]string
	// unknownExtensions lists the requested protocol options.
	unknownExtensions []string
}

// startNegotiation is the first stage of a connection.
func (c *connection) startNegotiation() error {
	c.hasReadDeadline, c.startupDeadline = true, makeDeadline(startupTimeout)
	_ = c.socket.SetDeadline(c.startupDeadline)
	c.isIdle.Store(true)
	if err := c.readProxyHeader(); err != nil {
		return err
	} else if err := c.input.fill(c.socket, 1); err != nil {
		return err
	} else if c.input.data[c.input.start] == tlsHandshakeRecord && c.canStartTLS() {
		return c.queueKeyExchange()
	}
	return c.negotiate()
}

func (c *connection) handleStartupMessage(version uint32, fields fieldReader) error {
	c.isIdle.Store(false)
	if err := c.checkTransport(); err != nil {
		return err
	}
	parameters, err := decodeStartup(version, fields)
	if err != nil {
		return err
	}
	if version != pgproto3.ProtocolVersion30 || len(parameters.unknownExtensions) > 0 {
		negotiation := &pgproto3.NegotiateProtocolVersion{
			NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: parameters.unknownExtensions,
		}
		if err := c.sendStartupMessage(negotiation); err != nil {
			return err
		}
	}
	return c.queueLogin(parameters)
}

// startSession authenticates the client, and leaves its session resumed.
func (c *connection) startSession(parameters startupParameters) error {
	ctx, cancel := context.WithDeadlineCause(context.Background(), c.startupDeadline, sql.ErrLoginTimeout)
	defer cancel()
	c.ticket.CancelOnEviction(cancel)
	login, response, err := c.startLogin(ctx, parameters)
	if err != nil {
		return err
	}
	output, err := c.authenticate(ctx, login, response)
	if err != nil {
		return err
	}
	return c.openSession(login, parameters.settings, output)
}

// negotiate answers the requests that can precede the startup message, up to the next step that needs admission.
func (c *connection) negotiate() error {
	const maxPacketCount = 3 // A request for GSSAPI, a request for TLS, and the startup message.
	for c.startupPacketCount < maxPacketCount {
		c.startupPacketCount++
		frame, err := c.input.readFrame(c.transport, 0)
		if err != nil {
			return err
		}
		fields := fieldReader{remaining: frame[lengthSize:]}
		switch version := fields.readUnsigned(4); version {
		case cancelRequestCode:
			c.server.handleCancelRequest(fields)
			return io.EOF
		case peer.RequestCode:
			socket, peers := c.socket, c.server.options.Engine.GetPeers()
			if c.tcp != nil {
				socket = c.tcp.GetTCPConn()
			}
			c.isHandedOver = c.transport == c.socket && !c.isTunnel && peers != nil && peers.Accept(socket, fields.remaining)
			return io.EOF
		case tlsRequestCode, gssRequestCode:
			if version == tlsRequestCode && c.canStartTLS() {
				return c.acceptTLSRequest()
			} else if _, err := c.transport.Write([]byte{'N'}); err != nil {
				return err
			}
		default:
			return c.handleStartupMessage(version, fields)
		}
	}
	return newFatalError(sqlstate.ProtocolViolation, "repeated encryption request")
}

func (c *connection) acceptTLSRequest() error {
	if !c.input.isEmpty() {
		return newFatalError(sqlstate.ProtocolViolation, "received unencrypted data after SSL request")
	} else if _, err := c.socket.Write([]byte{'S'}); err != nil {
		return err
	}
	return c.queueKeyExchange()
}

func (c *connection) checkTransport() error {
	if c.server.isDraining.Load() {
		return newFatalError(sqlstate.CannotConnectNow, "the database system is shutting down")
	}
	address, _ := c.socket.RemoteAddr().(*net.TCPAddr)
	isLocal := address != nil && address.IP.IsLoopback() && !c.hasRemoteProxySource
	if c.transport != c.socket || c.isTunnel || c.server.options.AllowPlaintext || isLocal {
		return nil
	}
	return newFatalError(sqlstate.InvalidAuthorizationSpecification, "connections from other hosts require TLS").
		WithHint("Connect with sslmode=require or sslmode=verify-full.")
}

func decodeStartup(version uint32, fields fieldReader) (parameters startupParameters, err error) {
	if version>>16 != pgproto3.ProtocolVersion30>>16 {
		return parameters, newFatalError(sqlstate.FeatureNotSupported,
			"unsupported frontend protocol %d.%d: server supports 3.0 to 3.0", version>>16, uint16(version))
	}
	for name := fields.readString(); name != ""; name = fields.readString() {
		name, value := strings.Clone(name), strings.Clone(fields.readString())
		switch {
		case name == "user":
			parameters.userName = strings.ToValidUTF8(value, "?")
		case name == "database":
			parameters.databaseName = strings.ToValidUTF8(value, "?")
		case strings.HasPrefix(name, "_pq_."):
			parameters.unknownExtensions = append(parameters.unknownExtensions, name)
		default:
			parameters.settings = append(parameters.settings, [2]string{name, value})
		}
	}
	parameters.databaseName = cmp.Or(parameters.databaseName, parameters.userName)
	return parameters, fields.finish()
}

func (c *connection) sendStartupMessage(outgoing pgproto3.BackendMessage) error {
	_, err := c.transport.Write(appendMessage(nil, outgoing))
	return err
}

func (c *connection) readAuthenticationResponse() (fieldReader, error) {
	response, err := c.input.readMessage(c.transport)
	if err == nil && response.kind != 'p' {
		err = newFatalError(sqlstate.ProtocolViolation, "expected a password response, got message type %d", response.kind)
	}
	return fieldReader{remaining: response.body}, err
}

// startLogin reads the database's header while the first authentication request makes its round trip, and returns the
// client's response.
func (c *connection) startLogin(ctx context.Context, parameters startupParameters) (*sql.Login, fieldReader, error) {
	var request pgproto3.BackendMessage = &pgproto3.AuthenticationSASL{AuthMechanisms: c.listMechanisms()}
	if c.isTunnel {
		request = &pgproto3.AuthenticationCleartextPassword{}
	}
	if err := c.sendStartupMessage(request); err != nil {
		return nil, fieldReader{}, err
	}
	login, loginError := c.server.options.Engine.StartLogin(ctx, parameters.userName, parameters.databaseName)
	// Closing a socket with unread input would reset it, and the client could lose the error.
	response, err := c.readAuthenticationResponse()
	if loginError != nil {
		err = sqlstate.Convert(loginError)
	}
	return login, response, err
}

func (c *connection) listMechanisms() []string {
	if c.certificateHash == nil {
		return []string{scramMechanism}
	}
	return []string{boundSCRAMMechanism, scramMechanism}
}

// authenticate takes the client's first response, and returns the messages that must precede AuthenticationOk.
func (c *connection) authenticate(ctx context.Context, login *sql.Login, fields fieldReader) ([]byte, error) {
	if c.isTunnel {
		return nil, login.CheckPassword(ctx, strings.Clone(fields.readString()))
	}
	conversation, err := login.StartConversation(c.certificateHash)
	if err != nil {
		return nil, sqlstate.Convert(err)
	}
	mechanism, clientFirst := fields.readString(), fields.readBytes(int(fields.readUnsigned(lengthSize)))
	if !slices.Contains(c.listMechanisms(), mechanism) {
		return nil, newFatalError(sqlstate.ProtocolViolation, "client selected an invalid SASL authentication mechanism")
	}
	if isBound := bytes.HasPrefix(clientFirst, []byte("p=")); isBound != (mechanism == boundSCRAMMechanism) {
		return nil, newFatalError(sqlstate.ProtocolViolation, "SCRAM channel binding flag does not match mechanism %s", mechanism)
	}
	serverFirst, err := conversation.RespondToFirst(clientFirst)
	if err != nil {
		return nil, err
	}
	if err := c.sendStartupMessage(&pgproto3.AuthenticationSASLContinue{Data: serverFirst}); err != nil {
		return nil, err
	}
	if fields, err = c.readAuthenticationResponse(); err != nil {
		return nil, err
	}
	serverFinal, err := login.FinishConversation(ctx, conversation, fields.remaining)
	return appendMessage(nil, &pgproto3.AuthenticationSASLFinal{Data: serverFinal}), err
}

func (c *connection) openSession(login *sql.Login, settings [][2]string, output []byte) error {
	output = appendMessage(output, &pgproto3.AuthenticationOk{})
	// Authentication is long work, so it has not used the event loop.
	if c.tcp != nil {
		c.tcp.SetReader(c.task)
		c.resumeSession = func(*eventloop.Task) { c.runStage(func() error { return c.serveMessages(c.continueIdleRead(nil)) }) }
	}
	c.sender.Transport = c.socket
	session, err := login.OpenSession(sql.SessionOptions{
		Client: c, ClientAddress: c.socket.RemoteAddr().String(), Parameters: settings, Abort: c.abort, Coroutine: c.task,
		IsDisconnected: c.isClosedByPeer,
	})
	if err != nil {
		_, _ = c.transport.Write(output)
		return sqlstate.Convert(err)
	}
	c.ticket.Release()
	if err := c.ticket.GetRefusal(); err != nil {
		session.Close()
		return err
	}
	c.session, c.input.account = session, session.GetMemoryAccount()
	c.input.paceInput = session.PaceInput
	if tunnel, isTunnel := c.socket.(Tunnel); isTunnel {
		tunnel.SetSession(session)
	}
	c.publishedSession.Store(session)
	session.Resume()
	output, start := beginMessage(append(session.Output, output...), 'K')
	session.Output = endMessage(appendCancelKey(output, session.GetCancelKey()), start)
	return c.sendReady()
}
