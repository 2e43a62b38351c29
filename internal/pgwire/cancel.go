package pgwire

import (
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/sql"
)

const (
	// Cancel requests are unauthenticated. They make the node list its peers once per peerListLifetime, or once per
	// peerRefreshInterval if no listed peer has their keys.
	peerListLifetime    = 5 * time.Second
	peerRefreshInterval = 500 * time.Millisecond
	forwardTimeout      = 2 * time.Second
	// maxForwardCount bounds the requests that are being forwarded. Others are dropped, as the protocol allows.
	maxForwardCount = 64
)

// handleCancelRequest serves the fields after the request code. A load balancer can deliver a request to any node, which
// passes it to the one that issued its key. A forwarded request has one more byte, and is not forwarded again.
func (s *Server) handleCancelRequest(fields fieldReader) {
	key := sql.CancelKey{ProcessID: fields.readUnsigned(4), Secret: fields.readUnsigned(4)}
	peers := s.options.Engine.GetPeers()
	if s.options.Engine.Cancel(key) || fields.finish() != nil || peers == nil {
		return
	}
	addresses := peers.ListAddresses(peerListLifetime)
	if !slices.ContainsFunc(addresses, key.MayBelongTo) {
		// The key's node may have just started. After this wait, the list is newer than the request.
		time.Sleep(peerRefreshInterval)
		addresses = peers.ListAddresses(peerRefreshInterval)
	}
	select {
	case s.forwardSlots <- struct{}{}:
		defer func() { <-s.forwardSlots }()
	default:
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	for _, address := range addresses {
		if key.MayBelongTo(address) {
			s.forwardCancelRequest(ctx, address, key)
		}
	}
}

// forwardCancelRequest returns once the peer has handled the request, which clients wait for. The protocol has no
// way to report a failure.
func (s *Server) forwardCancelRequest(ctx context.Context, address string, key sql.CancelKey) {
	socket, err := cmp.Or(s.options.Network, network.System).MakeDialFunc(new(net.Dialer))(ctx, "tcp", address)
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
