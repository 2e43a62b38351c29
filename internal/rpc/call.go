package rpc

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/eventloop"
)

// Call is a request in flight. It needs exactly one Wait or Cancel.
type Call struct {
	connection *connection
	callID     uint64
	// finished is set once, after payload and err.
	finished eventloop.Event
	// selector is the event of a SelectCall, if there is one, and becomes finishedSelector before finished is set.
	selector atomic.Pointer[eventloop.Event]
	payload  []byte
	err      error
}

var finishedSelector eventloop.Event

var callPool = sync.Pool{New: func() any { return new(Call) }}

func (c *connection) startCall(method Method, parts [][]byte) (*Call, error) {
	call := callPool.Get().(*Call)
	c.mutex.Lock()
	if c.closeError != nil {
		c.mutex.Unlock()
		return nil, c.peer.wrapNotSent(c.closeError)
	}
	c.lastCallID++
	header := frameHeader{kind: frameRequest, method: method, callID: c.lastCallID}
	callCount := len(c.calls)
	call.connection, call.callID, c.calls[header.callID] = c, header.callID, call
	c.mutex.Unlock()

	c.activity.recordUse()
	var err error
	if eventloop.IsAttached() {
		err = c.writeInBatch(header, parts)
	} else {
		err = c.writeFrame(header, parts, callCount >= batchingThreshold)
	}
	if err != nil {
		c.finishCall(header.callID, nil, c.peer.wrapNotSent(err))
	}
	return call, nil
}

// Wait returns the reply, which the caller owns, or the cause of ctx if that is done first.
func (c *Call) Wait(ctx context.Context) ([]byte, error) {
	if !c.finished.Wait(ctx) {
		c.abandon(context.Cause(ctx))
	}
	return c.release()
}

// SelectCall returns a call that has finished, or first once ctx is done. Both still need their Wait or Cancel.
func SelectCall(ctx context.Context, first, second *Call) *Call {
	selector := new(eventloop.Event)
	for _, call := range []*Call{first, second} {
		if call.selector.Swap(selector) == &finishedSelector {
			return call
		}
	}
	if selector.Wait(ctx) && first.selector.Load() != &finishedSelector {
		return second
	}
	return first
}

// Cancel discards the reply.
func (c *Call) Cancel() {
	c.abandon(nil)
	_, _ = c.release()
}

// abandon finishes the call with cause, or waits for the goroutine that is finishing it.
func (c *Call) abandon(cause error) {
	c.connection.finishCall(c.callID, nil, cause)
	c.finished.Wait(context.Background())
}

func (c *Call) release() ([]byte, error) {
	payload, err := c.payload, c.err
	c.connection, c.payload, c.err = nil, nil, nil
	c.selector.Store(nil)
	callPool.Put(c)
	return payload, err
}

func (c *Call) finish(payload []byte, err error) {
	c.payload, c.err = payload, err
	if selector := c.selector.Swap(&finishedSelector); selector != nil {
		selector.Set()
	}
	c.finished.Set()
}

// finishCall delivers a call's result, unless it already has one.
func (c *connection) finishCall(callID uint64, payload []byte, err error) {
	c.mutex.Lock()
	call := c.calls[callID]
	delete(c.calls, callID)
	c.mutex.Unlock()
	if call != nil {
		call.finish(payload, err)
	}
}
