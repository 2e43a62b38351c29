package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/workerpool"
)

const acceptRetryDelay = 50 * time.Millisecond

var errEndpointClosed = errors.New("endpoint is closed")

// Config configures an Endpoint.
type Config struct {
	// Credentials turn on mutual TLS. Without them, only loopback addresses are allowed.
	Credentials *Credentials
	Logger      *slog.Logger
	// PingTimeout is the silence after which a connection or a step of a handshake fails. The default is 1 s.
	PingTimeout time.Duration
	// IdleTimeout is the time after which an unused connection closes. The default is 10 minutes, and so
	// 10 s for a connection that no tenant's request needs.
	IdleTimeout time.Duration
	// Greeting, if set, starts each dialed connection, for a port that another protocol shares. That protocol's server
	// reads it and calls ServeGreeted.
	Greeting []byte
	// MapAddress returns the address to send to in place of another node's advertised one. Tests break links with it.
	MapAddress func(address string) string
	// Network defaults to network.System.
	Network network.Network
	// UsesEventLoop lets the event loop read the replies in LaneRequest. Set it if most callers are that loop's tasks.
	UsesEventLoop bool
	// MaxVersion defaults to clusterconfig.LatestVersion. Tests lower it to run a node as an earlier release.
	MaxVersion clusterconfig.Version
}

// StreamHandler serves one byte stream on its own goroutine, and closes it.
type StreamHandler func(stream net.Conn)

// Endpoint is one process's side of the transport. It is safe for concurrent use.
type Endpoint struct {
	config Config
	// ctx is canceled by Close.
	ctx            context.Context
	cancel         context.CancelFunc
	supportContext context.Context
	endSupport     context.CancelCauseFunc
	cork           cork
	// readers runs the successors of frameReaders.
	readers *workerpool.Pool
	// oldBinaryLog keeps the repeated attempts of an old binary from filling the log.
	oldBinaryLog   sync.Once
	identity       atomic.Pointer[identity]
	exitHandler    atomic.Pointer[func(kv.NodeID)]
	handlers       [256]atomic.Pointer[Handler]
	streamHandlers [256]atomic.Pointer[StreamHandler]

	mutex           sync.RWMutex
	listener        net.Listener
	peers           map[Target]*Peer
	connections     map[*connection]struct{}
	requiredVersion clusterconfig.Version
	recoveryState   clusterconfig.RecoveryState
}

// NewEndpoint returns an endpoint that belongs to no cluster yet.
func NewEndpoint(config Config) *Endpoint {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Network = cmp.Or(config.Network, network.System)
	config.PingTimeout = cmp.Or(config.PingTimeout, time.Second)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, 10*time.Minute)
	config.MaxVersion = cmp.Or(config.MaxVersion, clusterconfig.LatestVersion)
	e := &Endpoint{config: config, peers: map[Target]*Peer{}, connections: map[*connection]struct{}{}}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.supportContext, e.endSupport = context.WithCancelCause(context.Background())
	e.readers = workerpool.New(e.ctx.Done())
	e.identity.Store(&identity{})
	go e.runMonitor()
	return e
}

// GetNetwork returns Config.Network.
func (e *Endpoint) GetNetwork() network.Network { return e.config.Network }

// GetLogger returns Config.Logger.
func (e *Endpoint) GetLogger() *slog.Logger { return e.config.Logger }

// SetIdentity makes later handshakes name this node, and refuse other clusters. A query node's nodeID is zero.
// A new clusterID closes the dialed connections, which may lead to another cluster.
func (e *Endpoint) SetIdentity(clusterID string, nodeID kv.NodeID) {
	if e.identity.Swap(&identity{ClusterID: clusterID, NodeID: nodeID}).ClusterID == clusterID {
		return
	}
	for _, connection := range e.listConnections() {
		if connection.peer != nil {
			connection.close(errIdle)
		}
	}
}

// Handle sets the handler of a method's calls and messages. Until then, calls fail and messages are dropped.
func (e *Endpoint) Handle(method Method, handler Handler) { e.handlers[method].Store(&handler) }

// HandleStream sets the handler of a method's streams.
func (e *Endpoint) HandleStream(method Method, handler StreamHandler) {
	e.streamHandlers[method].Store(&handler)
}

func (e *Endpoint) handleRequest(method Method, request Request) {
	if handler := e.handlers[method].Load(); handler != nil {
		(*handler)(request)
	} else {
		request.Fail(fmt.Errorf("node does not serve method %d yet", method))
	}
}

// GetPeer returns the sender for target. It opens no connection.
func (e *Endpoint) GetPeer(target Target) *Peer {
	e.mutex.RLock()
	peer := e.peers[target]
	e.mutex.RUnlock()
	if peer != nil {
		return peer
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.peers[target] == nil {
		e.peers[target] = &Peer{endpoint: e, target: target}
	}
	return e.peers[target]
}

// MapAddress applies Config.MapAddress, if it is set.
func (e *Endpoint) MapAddress(address string) string {
	if e.config.MapAddress == nil {
		return address
	}
	return e.config.MapAddress(address)
}

// DialStream opens a connection of its own to the target's StreamHandler.
func (e *Endpoint) DialStream(ctx context.Context, target Target, method Method) (net.Conn, error) {
	stream, _, err := e.dial(ctx, target, method)
	return stream, err
}

// Listen accepts connections on address until Close, and returns the bound address. It is called at most once.
func (e *Endpoint) Listen(address string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if err := e.checkPlaintextAllowed(resolved.IP, address); err != nil {
		return nil, err
	}
	listener, err := e.config.Network.Listen(resolved.String())
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	e.listener = listener
	e.mutex.Unlock()
	go e.acceptConnections(listener)
	return listener.Addr().(*net.TCPAddr), nil
}

func (e *Endpoint) acceptConnections(listener net.Listener) {
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			e.config.Logger.Warn("cannot accept a node connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go e.serveOrClose(accepted)
	}
}

func (e *Endpoint) serveOrClose(accepted net.Conn) {
	if err := e.serveAccepted(accepted); err != nil {
		e.config.Logger.Debug("refused a node connection", "remote", accepted.RemoteAddr(), "error", err)
		accepted.Close()
	}
}

// ServeGreeted acknowledges the Config.Greeting that the caller has read from accepted, and serves the connection.
func (e *Endpoint) ServeGreeted(accepted net.Conn) {
	_, _ = accepted.Write([]byte{0}) // After a failure, the handshake fails too.
	e.serveOrClose(accepted)
}

// addConnection reports false if the endpoint is closed.
func (e *Endpoint) addConnection(connection *connection) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return false
	}
	e.connections[connection] = struct{}{}
	return true
}

func (e *Endpoint) removeConnection(connection *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.connections, connection)
}

func (e *Endpoint) listConnections() []*connection {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.Collect(maps.Keys(e.connections))
}

// GetConnectionCount returns the number of dialed and accepted connections, without streams.
func (e *Endpoint) GetConnectionCount() int {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return len(e.connections)
}

// CloseAcceptedConnections fails the calls that other nodes have made to this one. They may connect again.
func (e *Endpoint) CloseAcceptedConnections() {
	for _, connection := range e.listConnections() {
		if connection.peer == nil {
			connection.close(errEndpointClosed)
		}
	}
}

// Close stops listening and fails every call. A handler that is running may finish later.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.cancel()
	if e.listener != nil {
		e.listener.Close()
	}
	e.mutex.Unlock()
	for _, connection := range e.listConnections() {
		connection.close(errEndpointClosed)
	}
}
