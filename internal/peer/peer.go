// Package peer connects query nodes to each other. Its connections use the SQL port, so they need no configuration: a
// startup packet with RequestCode hands a connection over to the node transport, which authenticates it.
package peer

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/panics"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/workerpool"
)

// RequestCode takes the place of the protocol version in a peer's startup packet.
const RequestCode = 1234<<16 | 7001

// listTimeout bounds Config.ListAddresses.
const listTimeout = 2 * time.Second

// Config configures a Network.
type Config struct {
	// ListAddresses returns the SQL address of every live query node.
	ListAddresses func(ctx context.Context) ([]string, error)
	// Secret is the same on every node. It keeps out the clients of a cluster that has no Credentials.
	Secret      []byte
	Credentials *rpc.Credentials
	Logger      *slog.Logger
	// MaxVersion is rpc.Config.MaxVersion.
	MaxVersion clusterconfig.Version
	// Network is rpc.Config.Network.
	Network network.Network
}

// Network is one query node's connections to the others. It is safe for concurrent use.
type Network struct {
	config       Config
	proof        []byte
	endpoint     *rpc.Endpoint
	listing      atomic.Pointer[listing]
	refresh      singleflight.Group
	handlers     *workerpool.Pool
	stopHandlers context.CancelFunc
}

type listing struct {
	addresses []string
	time      time.Time
}

// NewNetwork returns a network without connections.
func NewNetwork(config Config) *Network {
	signer := hmac.New(sha256.New, config.Secret)
	signer.Write([]byte("baltradb query node"))
	lifetime, stop := context.WithCancel(context.Background())
	n := &Network{config: config, proof: signer.Sum(nil), handlers: workerpool.New(lifetime.Done()), stopHandlers: stop}
	const headerSize = 8
	greeting := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(headerSize+len(n.proof))), RequestCode)
	n.endpoint = rpc.NewEndpoint(rpc.Config{
		Credentials: config.Credentials, Logger: config.Logger, Network: config.Network, MaxVersion: config.MaxVersion, Greeting: append(greeting, n.proof...),
	})
	n.listing.Store(&listing{})
	return n
}

// Close fails every call.
func (n *Network) Close() {
	n.endpoint.Close()
	n.stopHandlers()
}

// RequireVersion is rpc.Endpoint.RequireVersion.
func (n *Network) RequireVersion(version clusterconfig.Version) error {
	return n.endpoint.RequireVersion(version)
}

// Accept reports whether proof, the body of a startup packet with RequestCode, is valid. It then owns connection.
func (n *Network) Accept(connection net.Conn, proof []byte) bool {
	isValid := hmac.Equal(proof, n.proof)
	if isValid {
		go n.endpoint.ServeGreeted(connection)
	}
	return isValid
}

// Handle makes handler answer the calls of method, each on its own goroutine. A panic fails the call.
func (n *Network) Handle(method rpc.Method, handler func(request []byte) (reply []byte, err error)) {
	n.endpoint.Handle(method, func(request rpc.Request) {
		n.handlers.StartTask(func() {
			var reply []byte
			err := panics.Catch(func() (err error) {
				reply, err = handler(request.Payload)
				return err
			})
			if err != nil {
				request.Fail(err)
			} else {
				request.Reply(reply)
			}
		})
	})
}

// Call is rpc.Peer.Call for the query node at address.
func (n *Network) Call(ctx context.Context, address string, method rpc.Method, request []byte) ([]byte, error) {
	return n.endpoint.GetPeer(rpc.Target{Address: address}).Call(ctx, method, request)
}

// ListAddresses returns the live query nodes, this one included, as of at most maxAge ago. If they cannot be listed, it
// returns the last known ones. The caller does not modify the result.
func (n *Network) ListAddresses(maxAge time.Duration) []string {
	if time.Since(n.listing.Load().time) >= maxAge {
		<-n.startRefresh()
	}
	return n.listing.Load().addresses
}

// GetKnownAddresses is ListAddresses that does not wait: it refreshes an older result in the background.
func (n *Network) GetKnownAddresses(maxAge time.Duration) []string {
	current := n.listing.Load()
	if time.Since(current.time) >= maxAge && n.listing.CompareAndSwap(current, &listing{current.addresses, time.Now()}) {
		n.startRefresh()
	}
	return current.addresses
}

func (n *Network) startRefresh() <-chan singleflight.Result {
	return n.refresh.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
		defer cancel()
		addresses, err := n.config.ListAddresses(ctx)
		if err != nil {
			addresses = n.listing.Load().addresses
		}
		n.listing.Store(&listing{slices.Sorted(slices.Values(addresses)), time.Now()})
		return nil, nil
	})
}
