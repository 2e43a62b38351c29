package kv

import (
	"context"
	"errors"
	"fmt"
)

// Sender delivers encoded requests to the leaders of ranges. It is safe for concurrent use.
type Sender interface {
	// Locate returns the cached descriptor of the range that holds clusterKey. It is a hint, and never nil.
	Locate(ctx context.Context, clusterKey []byte) (*RangeDescriptor, error)
	// Send makes one delivery attempt to the presumed leader of the range that holds clusterKey, and returns the
	// Handler's reply, which the caller owns. It does not retain request. It returns as soon as the connection fails
	// or the node stops answering pings.
	//
	// After ErrNotDelivered, no Handler has acted or will act on the request. After any other error one may. Either way
	// the Sender has learned what it could, so the caller retries, with a backoff from the third attempt.
	Send(ctx context.Context, clusterKey, request []byte) ([]byte, error)
}

// ErrNotDelivered means that the target was unreachable or did not lead the range.
var ErrNotDelivered = errors.New("request was not delivered to the range's leader")

// ErrRedirected is ErrNotDelivered from a node that has answered. It may have evaluated the request, without an effect, until it lost its leadership.
var ErrRedirected = fmt.Errorf("%w: redirected", ErrNotDelivered)

// Handler serves the requests of Sender.Send on a storage node.
type Handler interface {
	// Handle does not block, and may retain clusterKey and request. It calls one method of responder, once, from any
	// goroutine.
	Handle(clusterKey, request []byte, responder Responder)
}

// Responder answers one request. Its methods do not block.
type Responder interface {
	// Reply sends the reply, and does not retain it. If attachRanges is set, the sender's range cache is outdated, and
	// the node's descriptors for the database of the request's key are sent along.
	Reply(reply []byte, attachRanges bool)
	// DelegateConfirmation precedes Reply, and reports whether the sender has asked voter, and discards the reply
	// unless that confirms. It is called until it returns true or Reply follows, and the sender's later reads use
	// the voter of the last call.
	DelegateConfirmation(voter ConfirmingVoter) bool
	// Redirect makes Send return ErrNotDelivered, after it has learned the descriptors and leader known to this node.
	Redirect()
}

// BacklogReporter is a Responder whose Reply may return before the reply is sent.
type BacklogReporter interface {
	// GetBacklogSize returns the unsent bytes of the large replies to the same sender.
	GetBacklogSize() int
}
