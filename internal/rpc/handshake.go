package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	// The first byte of a connection selects its security, so that a mismatch gets a clear error.
	plaintextPreface = 'B'
	tlsPreface       = 'S'
	// acceptTimeout bounds how long a client that sends nothing holds a connection.
	acceptTimeout = 10 * time.Second
)

// ErrRefused means that the configurations of the two sides do not match, so that a retry does not help.
var ErrRefused = errors.New("connection is not allowed")

type identity struct {
	ClusterID string    `json:"cluster_id"`
	NodeID    kv.NodeID `json:"node_id"`
}

// hello is the dialing side's first message. The answer is the reason for a refusal, or an empty string, and then the
// accepting side's versionRange.
type hello struct {
	versionRange
	Source       identity  `json:"source"`
	TargetNodeID kv.NodeID `json:"target_node_id"`
	// RecoveryVersion is the clusterconfig.RecoveryState.Version that Source knows.
	RecoveryVersion kv.Version `json:"recovery_version,omitempty"`
	// StreamMethod is zero for a connection of frames.
	StreamMethod Method `json:"stream_method"`
}

func (e *Endpoint) checkPlaintextAllowed(ip net.IP, address string) error {
	if e.config.Credentials == nil && !ip.IsLoopback() {
		return fmt.Errorf("%w: %s is not a loopback address, so a cluster secret file is required", ErrRefused, address)
	}
	return nil
}

func (e *Endpoint) getPreface() byte {
	if e.config.Credentials == nil {
		return plaintextPreface
	}
	return tlsPreface
}

// exchangePrefaces fails unless both sides use the same security.
func (e *Endpoint) exchangePrefaces(socket *socket) error {
	preface := []byte{e.getPreface()}
	if _, err := socket.Write(preface); err != nil {
		return err
	}
	if _, err := io.ReadFull(socket, preface); err != nil {
		return err
	}
	switch preface[0] {
	case e.getPreface():
		return nil
	case plaintextPreface, tlsPreface:
		return fmt.Errorf("%w: only one side has a cluster secret file", ErrRefused)
	default:
		return fmt.Errorf("%w: the other side is not a baltradb storage node", ErrRefused)
	}
}

func (e *Endpoint) dial(ctx context.Context, target Target, streamMethod Method) (net.Conn, *socket, error) {
	if err := e.checkNotLost(target.NodeID); err != nil {
		return nil, nil, err
	}
	// The kernel of a paused process still accepts connections, so each step has its own timeout.
	dialer := net.Dialer{Timeout: e.config.PingTimeout, Control: func(_, address string, _ syscall.RawConn) error {
		host, _, _ := net.SplitHostPort(address)
		return e.checkPlaintextAllowed(net.ParseIP(host), target.Address)
	}}
	dialed, err := e.config.Network.MakeDialFunc(&dialer)(ctx, "tcp", e.MapAddress(target.Address))
	if err != nil {
		return nil, nil, err
	}
	if err := discardUnsentBytesAtClose(dialed, target.Lane); err != nil {
		dialed.Close()
		return nil, nil, err
	} else if err := e.sendGreeting(dialed); err != nil {
		dialed.Close()
		return nil, nil, err
	}
	stream, socket, err := e.secureConnection(dialed, tls.Client, time.Now().Add(e.config.PingTimeout))
	if err == nil {
		// TLS and the hello take two more round trips.
		err = socket.SetDeadline(time.Now().Add(2 * e.config.PingTimeout))
	}
	if err == nil {
		socket.remoteVersions, err = e.sendHello(stream, hello{
			versionRange: e.getVersionRange(), Source: *e.identity.Load(), TargetNodeID: target.NodeID, StreamMethod: streamMethod,
			RecoveryVersion: e.getRecoveryState().Version,
		})
	}
	if err != nil {
		dialed.Close()
		return nil, nil, err
	}
	return stream, socket, nil
}

// sendGreeting waits for the acknowledgment, so that the other protocol's server buffers none of the handshake.
func (e *Endpoint) sendGreeting(dialed net.Conn) error {
	if e.config.Greeting == nil {
		return nil
	}
	if err := dialed.SetDeadline(time.Now().Add(e.config.PingTimeout)); err != nil {
		return err
	}
	if _, err := dialed.Write(e.config.Greeting); err != nil {
		return err
	}
	_, err := io.ReadFull(dialed, make([]byte, 1))
	return err
}

func (e *Endpoint) secureConnection(
	connection net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, deadline time.Time,
) (net.Conn, *socket, error) {
	raw, err := makeNonBlockingConn(connection)
	if err != nil {
		return nil, nil, err
	}
	socket := &socket{nonBlockingConn: raw}
	if err := socket.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if err := e.exchangePrefaces(socket); err != nil {
		return nil, nil, err
	}
	if e.config.Credentials == nil {
		return socket, socket, nil
	}
	return wrap(socket, e.config.Credentials.tlsConfig), socket, nil
}

func (e *Endpoint) sendHello(stream net.Conn, message hello) (remote versionRange, err error) {
	if err := writeHandshakeMessages(stream, message); err != nil {
		return remote, err
	}
	var refusal string
	if err := readHandshakeMessage(stream, &refusal); err != nil {
		return remote, err
	}
	if refusal == ErrNodeLost.Error() {
		e.endSupport(ErrNodeLost)
	}
	err = readHandshakeMessage(stream, &remote)
	if supportError := e.checkSupport(remote.Min); supportError != nil {
		return remote, fmt.Errorf("%w: %w", ErrRefused, supportError)
	} else if refusal != "" {
		return remote, fmt.Errorf("%w: %s", ErrRefused, refusal)
	} else if err != nil {
		return remote, err
	}
	if err := e.checkVersionRange(remote); err != nil {
		return remote, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return remote, stream.SetDeadline(time.Time{})
}

func (e *Endpoint) serveAccepted(accepted net.Conn) error {
	stream, socket, err := e.secureConnection(accepted, tls.Server, time.Now().Add(acceptTimeout))
	if err != nil {
		return err
	}
	var message hello
	if err := readHandshakeMessage(stream, &message); err != nil {
		return err
	}
	// A node of another cluster gets no versionRange, which could make it exit.
	if clusterID := e.identity.Load().ClusterID; message.Source.ClusterID != "" && message.Source.ClusterID != clusterID {
		err := fmt.Errorf("node belongs to cluster %q, not %q", clusterID, message.Source.ClusterID)
		return errors.Join(err, writeHandshakeMessages(stream, err.Error()))
	}
	if err := e.checkHello(message); err != nil {
		return errors.Join(err, writeHandshakeMessages(stream, err.Error(), e.getVersionRange()))
	}
	if err := errors.Join(writeHandshakeMessages(stream, "", e.getVersionRange()), stream.SetDeadline(time.Time{})); err != nil {
		return err
	}
	if message.StreamMethod != 0 {
		(*e.streamHandlers[message.StreamMethod].Load())(stream)
		return nil
	}
	connection := newConnection(e, nil)
	connection.sourceNodeID = message.Source.NodeID
	if !e.addConnection(connection) {
		return errEndpointClosed
	}
	connection.setRemoteVersions(message.versionRange)
	connection.serve(stream, socket)
	return nil
}

func (e *Endpoint) checkHello(message hello) error {
	local := e.identity.Load()
	switch {
	case message.TargetNodeID != 0 && message.TargetNodeID != local.NodeID:
		return fmt.Errorf("address belongs to node %d, not node %d", local.NodeID, message.TargetNodeID)
	case message.StreamMethod != 0 && e.streamHandlers[message.StreamMethod].Load() == nil:
		return fmt.Errorf("node does not serve streams of method %d yet", message.StreamMethod)
	}
	return cmp.Or(e.checkSourceNotLost(message), e.checkVersionRange(message.versionRange))
}

func writeHandshakeMessages(stream io.Writer, messages ...any) error {
	var buffer []byte
	for _, message := range messages {
		encoded, err := json.Marshal(message)
		if err != nil {
			return err
		}
		buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(len(encoded))), encoded...)
	}
	_, err := stream.Write(buffer)
	return err
}

func readHandshakeMessage(stream io.Reader, message any) error {
	var size uint16
	if err := binary.Read(stream, binary.LittleEndian, &size); err != nil {
		return err
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(stream, encoded); err != nil {
		return err
	}
	return json.Unmarshal(encoded, message)
}
