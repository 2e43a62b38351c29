package rpc

import (
	"context"
	"sync"

	"github.com/baltra/baltradb/internal/eventloop"
)

// Call is a request in flight. It needs exactly one Wait or Cancel.
type Call struct {
	connection *connection
	callID     uint64
	// finished is set once, after payload and err.
	finished eventloop.Event
	payload  []byte
	err      error
}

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
	callPool.Put(c)
	return payload, err
}

func (c *Call) finish(payload []byte, err error) {
	c.payload, c.err = payload, err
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
