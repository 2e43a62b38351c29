// Package routing delivers requests to the leaders of ranges.
//
// A Router caches the range map and learns from three sources: redirects, replies with attached routes, and the
// directories. The directories are the oldest live storage nodes of three failure domains. Every node publishes the
// routes of its replicas to them when a route or a directory changes, so they hold the whole map in memory, and routing
// depends on no range being available.
package routing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/rpc"
)

var (
	errUnknownAddress = errors.New("its address is unknown")
	errNotLeader      = errors.New("it does not lead the range")
	errLeaderless     = errors.New("it knows no leader, so a majority of the replicas may be down or cut off")
)

// Config configures NewRouterWithConfig. Every field is required.
type Config struct {
	Transport Transport
	Runtime   clock.Runtime
	// SeedAddresses are storage nodes through which the router finds the directories.
	SeedAddresses []string
	Logger        *slog.Logger
}

// Router is a kv.Sender.
type Router struct {
	config Config
	cache  *cache
	// peers maps a kv.NodeID to its Peer in rpc.LaneRequest.
	peers sync.Map
	// voterBootIDs maps a kv.NodeID to its boot ID in the last kv.ConfirmingVoter that named it.
	voterBootIDs sync.Map
	// lateAnswerTimes maps a kv.NodeID to the time at which a read has last waited lateAnswerDelay for its confirmation.
	lateAnswerTimes      sync.Map
	confirmationDeadline sharedDeadline
	outages              outageTable
	warnings             warningLimiter

	mutex              sync.Mutex
	directoryAddresses []string
}

// NewRouter returns a router on endpoint that finds the directories through the storage nodes at seedAddresses.
func NewRouter(endpoint *rpc.Endpoint, seedAddresses []string) *Router {
	return NewRouterWithConfig(Config{
		Transport: endpointTransport{endpoint}, Runtime: eventloop.Runtime, SeedAddresses: seedAddresses, Logger: endpoint.GetLogger(),
	})
}

// NewRouterWithConfig returns a router with an empty cache.
func NewRouterWithConfig(config Config) *Router {
	return &Router{config: config, cache: newCache(), outages: outageTable{outages: map[kv.NodeID]outage{}}}
}

// drawIndex returns a random index below count.
func (r *Router) drawIndex(count int) int { return int(r.config.Runtime.Random() % uint64(count)) }

// Locate implements kv.Sender.
func (r *Router) Locate(ctx context.Context, clusterKey []byte) (*kv.RangeDescriptor, error) {
	cached, err := r.resolveEntry(ctx, clusterKey)
	if err != nil {
		return nil, err
	}
	return cached.descriptor, nil
}

// Send implements kv.Sender.
func (r *Router) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	return r.send(ctx, rpc.MethodKV, clusterKey, request)
}

// SendControl is Send for the handler of rpc.MethodRangeControl.
func (r *Router) SendControl(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	return r.send(ctx, rpc.MethodRangeControl, clusterKey, request)
}

func (r *Router) send(ctx context.Context, method rpc.Method, clusterKey, request []byte) ([]byte, error) {
	cached, err := r.resolveEntry(ctx, clusterKey)
	if err != nil {
		return nil, err
	}
	nodeID := kv.NodeID(cached.target.Load())
	reply, err := r.call(ctx, cached, nodeID, method, clusterKey, request)
	if err == nil || method != rpc.MethodKV || !errors.Is(err, rpc.ErrNotSent) {
		return reply, err
	}
	if relayID := r.chooseRelay(cached, nodeID, r.config.Runtime.Now()); relayID != 0 {
		return r.call(ctx, cached, relayID, rpc.MethodRelay, clusterKey, request)
	}
	return nil, err
}

var prefixPool = sync.Pool{New: func() any { return new([]byte) }}

// call sends a request for the range of cached to one node.
func (r *Router) call(ctx context.Context, cached *entry, nodeID kv.NodeID, method rpc.Method, clusterKey, request []byte) ([]byte, error) {
	peer := r.findPeer(nodeID)
	if peer == nil {
		r.recordFailure(cached, nodeID, clusterKey, errUnknownAddress)
		return nil, fmt.Errorf("%w: node %d: %w", kv.ErrNotDelivered, nodeID, errUnknownAddress)
	}
	confirmation := noConfirmation
	if method == rpc.MethodKV && message.AcceptsConfirmingVoter(request) {
		r.predictVoter(cached)
		confirmation = r.startConfirmation(&cached.voter, message.Type(request[0]) == message.TypeOpen)
	}
	prefix := prefixPool.Get().(*[]byte)
	*prefix = codec.AppendBytes(append((*prefix)[:0], confirmation.voter.encoded...), clusterKey)
	call, err := peer.StartCall(method, *prefix, request)
	prefixPool.Put(prefix)
	var encoded []byte
	if err == nil {
		encoded, err = call.Wait(ctx)
	}
	decoder := codec.NewDecoder(encoded)
	flags := replyFlags(decoder.ReadUint())
	if err := r.finishConfirmation(&cached.voter, confirmation, flags&needsConfirmation != 0); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, r.translateFailure(ctx, cached, nodeID, clusterKey, err)
	}
	if flags&isLost != 0 {
		return nil, errRelayFailed
	}
	if flags&isRedirect != 0 {
		cause := errNotLeader
		if flags&isLeaderless != 0 {
			cause = errLeaderless
		}
		r.recordFailure(cached, nodeID, clusterKey, cause)
	} else if cached.outage.Load() != nil {
		r.endRangeOutage(cached)
	}
	var voter kv.ConfirmingVoter
	if flags&hasVoter != 0 {
		voter = kv.ReadConfirmingVoter(&decoder)
	}
	if flags&hasUpdate != 0 {
		if err := r.applyUpdate(&decoder); err != nil {
			return nil, err
		}
	}
	if flags&hasVoter != 0 {
		r.recordVoter(clusterKey, voter)
	}
	if flags&isRedirect != 0 {
		return nil, kv.ErrRedirected
	}
	return decoder.ReadRest(), decoder.Err()
}

func (r *Router) translateFailure(ctx context.Context, cached *entry, nodeID kv.NodeID, key []byte, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	r.recordFailure(cached, nodeID, key, err)
	// A routed handler never fails a call, so a remote error comes from a node that has no handler yet.
	if _, isRemote := errors.AsType[*rpc.RemoteError](err); isRemote || errors.Is(err, rpc.ErrNotSent) {
		return fmt.Errorf("%w: %w", kv.ErrNotDelivered, err)
	}
	return err
}

// recordFailure makes the next request try another replica. All of them may have moved, so it also asks a directory.
func (r *Router) recordFailure(cached *entry, nodeID kv.NodeID, clusterKey []byte, cause error) {
	cached.advanceTarget(nodeID, r.drawIndex(len(cached.descriptor.Replicas)))
	r.recordRangeFailure(cached, nodeID, cause)
	if cached.isLookingUp.CompareAndSwap(false, true) {
		span := makePointSpan(clusterKey)
		r.config.Runtime.Go(func() { r.refreshEntry(cached, span) })
	}
}

func (r *Router) findPeer(nodeID kv.NodeID) Peer {
	value, _ := r.peers.Load(nodeID)
	peer, _ := value.(Peer)
	return peer
}

func (r *Router) applyUpdate(decoder *codec.Decoder) error {
	received, err := readUpdate(decoder)
	if err == nil {
		r.insertUpdate(received)
	}
	return err
}

func (r *Router) insertUpdate(received update) {
	for nodeID, address := range received.addresses {
		if peer := r.findPeer(nodeID); peer == nil || peer.GetTarget().Address != address {
			r.peers.Store(nodeID, r.config.Transport.GetPeer(rpc.Target{Address: address, NodeID: nodeID, Lane: rpc.LaneRequest}))
		}
	}
	r.cache.insertRoutes(received.routes)
}

// ListRoutes returns the cached routes that overlap span, in key order.
func (r *Router) ListRoutes(span keys.Span) []Route {
	routes, _ := r.cache.listRoutes(span, 0)
	return routes
}

// makePointSpan returns a span that holds only key, and does not alias it.
func makePointSpan(key []byte) keys.Span {
	end := keys.MakeSuccessor(key)
	return keys.Span{Start: end[:len(key)], End: end}
}
