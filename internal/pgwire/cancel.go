package pgwire

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/sql"
)

const (
	// peerListLifetime bounds how often cancel requests, which are unauthenticated, make the node list its peers.
	peerListLifetime = 5 * time.Second
	forwardTimeout   = 2 * time.Second
	// maxForwardCount bounds the requests that are being forwarded. Others are dropped, as the protocol allows.
	maxForwardCount = 64
)

// cancelForwarder passes a cancel request to the query node that issued its key, because a load balancer can deliver
// it to any node.
type cancelForwarder struct {
	slots chan struct{}

	mutex     sync.Mutex
	addresses []string
	listedAt  time.Time
}

// handleCancelRequest serves the fields after the request code. A forwarded request has one more byte than a
// client's, and is not forwarded again.
func (s *Server) handleCancelRequest(fields fieldReader) {
	key := sql.CancelKey{ProcessID: fields.readUnsigned(4), Secret: fields.readUnsigned(4)}
	if s.options.Engine.Cancel(key) || fields.finish() != nil || s.options.ListPeers == nil {
		return
	}
	select {
	case s.forwarder.slots <- struct{}{}:
		defer func() { <-s.forwarder.slots }()
	default:
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	for _, address := range s.listPeers(ctx) {
		if key.MayBelongTo(address) {
			forwardCancelRequest(ctx, address, key)
		}
	}
}

func (s *Server) listPeers(ctx context.Context) []string {
	f := &s.forwarder
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.listedAt) >= peerListLifetime {
		if addresses, err := s.options.ListPeers(ctx); err == nil {
			f.addresses = addresses
		}
		f.listedAt = time.Now()
	}
	return f.addresses
}

// forwardCancelRequest returns once the peer has handled the request, which clients wait for. The protocol has no
// way to report a failure.
func forwardCancelRequest(ctx context.Context, address string, key sql.CancelKey) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer socket.Close()
	deadline, _ := ctx.Deadline()
	_ = socket.SetDeadline(deadline)
	request := appendCancelKey(appendInt32(make([]byte, lengthSize), cancelRequestCode), key)
	if _, err := socket.Write(endMessage(append(request, 0), 0)); err == nil {
		_, _ = io.Copy(io.Discard, socket)
	}
}

func appendCancelKey(output []byte, key sql.CancelKey) []byte {
	return appendInt32(appendInt32(output, int32(key.ProcessID)), int32(key.Secret))
}
