package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/rpc"
)

const (
	retryDelay = 50 * time.Millisecond
	// handlerTimeout ends the work for a caller that has gone.
	handlerTimeout = 5 * time.Minute
)

// ErrNotLeader is returned by the handler of a range's procedure to redirect the caller.
var ErrNotLeader = errors.New("node does not lead the range")

// Failure is an error that a procedure's handler returned.
type Failure string

func (f Failure) Error() string { return string(f) }

// Procedure is the name of a control-plane call, whose request and reply travel as JSON.
type Procedure[Request, Reply any] string

// None is the request or reply of a procedure that has none.
type None struct{}

type envelope[Reply any] struct {
	Reply   Reply
	Failure Failure
}

// CallNode calls the procedure on one node.
func (p Procedure[Request, Reply]) CallNode(
	ctx context.Context, endpoint *rpc.Endpoint, address string, nodeID kv.NodeID, request Request,
) (Reply, error) {
	peer := endpoint.GetPeer(rpc.Target{Address: address, NodeID: nodeID, Lane: rpc.LaneControl})
	return p.call(request, func(encoded []byte) ([]byte, error) { return peer.Call(ctx, rpc.MethodNodeControl, encoded) })
}

// CallRange calls the procedure on the leader of the range that holds clusterKey. It retries until a handler has
// answered or ctx is done, so the procedure must be idempotent.
func (p Procedure[Request, Reply]) CallRange(
	ctx context.Context, router *routing.Router, clusterKey []byte, request Request,
) (Reply, error) {
	return p.call(request, func(encoded []byte) (reply []byte, err error) {
		err = Retry(ctx, func() error {
			reply, err = router.SendControl(ctx, clusterKey, encoded)
			return err
		})
		return reply, err
	})
}

func (p Procedure[Request, Reply]) call(request Request, send func([]byte) ([]byte, error)) (Reply, error) {
	var result envelope[Reply]
	body, err := json.Marshal(request)
	if err != nil {
		return result.Reply, err
	}
	encoded, err := send(append(codec.AppendBytes(nil, p), body...))
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err == nil && result.Failure != "" {
		err = result.Failure
	}
	return result.Reply, err
}

// Retry calls attempt until it succeeds, or returns its last error once ctx is done.
func Retry(ctx context.Context, attempt func() error) error {
	for delay := time.Millisecond; ; delay = min(2*delay, retryDelay) {
		err := attempt()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; last error: %w", context.Cause(ctx), err)
		case <-time.After(delay):
		}
	}
}

// Mux serves procedures, each call on its own goroutine. It is a kv.Handler for rpc.MethodRangeControl.
type Mux struct {
	ctx context.Context

	mutex    sync.Mutex
	handlers map[string]func(ctx context.Context, clusterKey, body []byte) (any, error)
	running  sync.WaitGroup
}

// NewMux returns a mux that serves until ctx is done.
func NewMux(ctx context.Context) *Mux {
	return &Mux{ctx: ctx, handlers: map[string]func(context.Context, []byte, []byte) (any, error){}}
}

// HandleNode sets the handler of CallNode.
func (p Procedure[Request, Reply]) HandleNode(mux *Mux, handler func(context.Context, Request) (Reply, error)) {
	p.HandleRange(mux, func(ctx context.Context, _ []byte, request Request) (Reply, error) { return handler(ctx, request) })
}

// HandleRange sets the handler of CallRange.
func (p Procedure[Request, Reply]) HandleRange(
	mux *Mux, handler func(ctx context.Context, clusterKey []byte, request Request) (Reply, error),
) {
	mux.mutex.Lock()
	defer mux.mutex.Unlock()
	mux.handlers[string(p)] = func(ctx context.Context, clusterKey, body []byte) (any, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		return handler(ctx, clusterKey, request)
	}
}

// HandleNodeRequest is the rpc.Handler of rpc.MethodNodeControl.
func (m *Mux) HandleNodeRequest(request rpc.Request) {
	m.serve(nil, request.Payload, func(reply []byte) { request.Reply(reply) }, request.Fail)
}

// Handle implements kv.Handler.
func (m *Mux) Handle(clusterKey, request []byte, responder kv.Responder) {
	m.serve(clusterKey, request, func(reply []byte) { responder.Reply(reply, true) }, func(error) { responder.Redirect() })
}

// serve calls reply with the handler's result, or decline if the caller should try another node.
func (m *Mux) serve(clusterKey, request []byte, reply func([]byte), decline func(error)) {
	decoder := codec.NewDecoder(request)
	name := string(decoder.ReadBytes())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	handler := m.handlers[name]
	if handler == nil || m.ctx.Err() != nil {
		decline(fmt.Errorf("node does not serve procedure %q now", name))
		return
	}
	m.running.Go(func() {
		ctx, cancel := context.WithTimeout(m.ctx, handlerTimeout)
		defer cancel()
		result, err := handler(ctx, clusterKey, decoder.ReadRest())
		if errors.Is(err, ErrNotLeader) {
			decline(err)
			return
		}
		wrapped := envelope[any]{Reply: result}
		if err != nil {
			wrapped = envelope[any]{Failure: Failure(err.Error())}
		}
		if encoded, err := json.Marshal(wrapped); err != nil {
			decline(err)
		} else {
			reply(encoded)
		}
	})
}

// Wait returns when no handler is running. The mux's context must be done.
func (m *Mux) Wait() {
	m.mutex.Lock()
	clear(m.handlers)
	m.mutex.Unlock()
	m.running.Wait()
}
