package rpc

import (
	"context"
	"sync"
)

// ResultHandler receives the result of a call, once. It runs on the connection's reader goroutine, so it must not block.
type ResultHandler interface {
	// HandleResult owns reply.
	HandleResult(reply []byte, err error)
}

type callResult struct {
	reply []byte
	err   error
}

// resultChannel is the ResultHandler of a blocking call.
type resultChannel chan callResult

func (c resultChannel) HandleResult(reply []byte, err error) { c <- callResult{reply, err} }

var resultChannels = sync.Pool{New: func() any { return make(resultChannel, 1) }}

func (c *connection) call(ctx context.Context, method Method, parts [][]byte) ([]byte, error) {
	results := resultChannels.Get().(resultChannel)
	defer resultChannels.Put(results)
	callID := c.startCall(results, method, parts)
	select {
	case result := <-results:
		return result.reply, result.err
	case <-ctx.Done():
		c.finishCall(callID, nil, context.Cause(ctx))
		result := <-results
		return result.reply, result.err
	}
}

// startCall does not block. If the request cannot be sent, handler runs before it returns.
func (c *connection) startCall(handler ResultHandler, method Method, parts [][]byte) (callID uint64) {
	c.mutex.Lock()
	if err := c.closeError; err != nil {
		c.mutex.Unlock()
		handler.HandleResult(nil, c.peer.wrapNotSent(err))
		return 0
	}
	c.lastCallID++
	header := frameHeader{kind: frameRequest, method: method, callID: c.lastCallID}
	expectsMore := len(c.calls) >= batchingThreshold
	c.calls[header.callID] = handler
	c.mutex.Unlock()

	c.activity.recordUse()
	if err := c.writeFrame(header, parts, expectsMore); err != nil {
		c.finishCall(header.callID, nil, c.peer.wrapNotSent(err))
	}
	return header.callID
}

// finishCall delivers a call's result, unless it already has one.
func (c *connection) finishCall(callID uint64, reply []byte, err error) {
	c.mutex.Lock()
	handler := c.calls[callID]
	delete(c.calls, callID)
	c.mutex.Unlock()
	if handler != nil {
		handler.HandleResult(reply, err)
	}
}
