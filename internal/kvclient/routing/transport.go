package routing

import (
	"context"

	"github.com/baltra/baltradb/internal/rpc"
)

// Transport is the part of an rpc.Endpoint that routing uses, with the same contracts. The simulation has its own.
type Transport interface {
	GetPeer(target rpc.Target) Peer
	Handle(method rpc.Method, handler func(payload []byte, replier Replier))
	// SelectCall is rpc.SelectCall.
	SelectCall(ctx context.Context, first, second Call) Call
}

// Peer is an rpc.Peer. A request is the concatenation of prefix and body, which it does not retain.
type Peer interface {
	GetTarget() rpc.Target
	StartCall(method rpc.Method, prefix, body []byte) (Call, error)
}

// Call is an rpc.Call.
type Call interface {
	Wait(ctx context.Context) ([]byte, error)
	Cancel()
}

// Replier answers an rpc.Request. A reply is the concatenation of prefix and body.
type Replier interface {
	Reply(prefix, body []byte)
	Fail(err error)
}

func callPeer(ctx context.Context, peer Peer, method rpc.Method, request []byte) ([]byte, error) {
	call, err := peer.StartCall(method, nil, request)
	if err != nil {
		return nil, err
	}
	return call.Wait(ctx)
}

type endpointTransport struct{ endpoint *rpc.Endpoint }

func (t endpointTransport) GetPeer(target rpc.Target) Peer {
	return endpointPeer{t.endpoint.GetPeer(target)}
}

func (t endpointTransport) Handle(method rpc.Method, handler func([]byte, Replier)) {
	t.endpoint.Handle(method, func(request rpc.Request) { handler(request.Payload, endpointReplier{request}) })
}

func (endpointTransport) SelectCall(ctx context.Context, first, second Call) Call {
	return rpc.SelectCall(ctx, first.(*rpc.Call), second.(*rpc.Call))
}

type endpointPeer struct{ *rpc.Peer }

func (p endpointPeer) StartCall(method rpc.Method, prefix, body []byte) (Call, error) {
	return p.Peer.StartCall(method, prefix, body)
}

type endpointReplier struct{ rpc.Request }

func (r endpointReplier) Reply(prefix, body []byte) { r.Request.Reply(prefix, body) }
