package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/kv"
)

func loadSecret(t testing.TB, secret string) *Credentials {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(secret), 0o600))
	credentials, err := LoadCredentials(path)
	require.NoError(t, err)
	return credentials
}

func startEndpoint(t testing.TB, config Config) *Endpoint {
	if config.PingTimeout == 0 {
		config.PingTimeout = time.Minute
	}
	endpoint := NewEndpoint(config)
	t.Cleanup(endpoint.Close)
	return endpoint
}

func startEchoServer(t testing.TB, config Config) (*Endpoint, Target) {
	server := startEndpoint(t, config)
	server.Handle(MethodKV, func(request Request) { request.Reply(request.Payload) })
	address, err := server.Listen("127.0.0.1:0")
	require.NoError(t, err)
	return server, Target{Address: address.String()}
}

func runWithEachSecurity(t *testing.T, test func(t *testing.T, config Config)) {
	t.Run("plaintext", func(t *testing.T) { test(t, Config{}) })
	t.Run("tls", func(t *testing.T) { test(t, Config{Credentials: loadSecret(t, strings.Repeat("a", 32))}) })
}

func TestConcurrentCallsOfAllSizes(t *testing.T) {
	runWithEachSecurity(t, func(t *testing.T, config Config) {
		_, target := startEchoServer(t, config)
		peer := startEndpoint(t, config).GetPeer(target)
		sizes := []int{0, 1, 100, fragmentSize - headerSize, fragmentSize, fragmentSize + 1, 2*fragmentSize - headerSize, 1 << 20}
		var group errgroup.Group
		for worker := range 32 {
			group.Go(func() error {
				for round := range 24 {
					expected := bytes.Repeat([]byte{byte(worker + round)}, sizes[(worker+round)%len(sizes)])
					reply, err := peer.Call(t.Context(), MethodKV, expected[:len(expected)/2], expected[len(expected)/2:])
					if err != nil || !bytes.Equal(expected, reply) {
						return errors.Join(errors.New("reply differs from the request"), err)
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestMessagesKeepOrderWhileReceiverIsBlocked(t *testing.T) {
	runWithEachSecurity(t, func(t *testing.T, config Config) {
		server, target := startEchoServer(t, config)
		received := make(chan uint32)
		server.Handle(MethodRaft, func(request Request) { received <- binary.BigEndian.Uint32(request.Payload) })
		peer := startEndpoint(t, config).GetPeer(target)
		const messageCount = 1000
		for index := range uint32(messageCount) {
			require.NoError(t, peer.Send(MethodRaft, binary.BigEndian.AppendUint32(nil, index), make([]byte, index*50)))
		}
		for expected := range uint32(messageCount) {
			require.Equal(t, expected, <-received)
		}
	})
}

func TestSmallReplyOvertakesLargeReply(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	requests := make(chan Request, 2)
	server.Handle(MethodKV, func(request Request) { requests <- request })
	stream, _, err := startEndpoint(t, Config{}).dial(t.Context(), target, 0)
	require.NoError(t, err)
	defer stream.Close()
	for _, callID := range []uint64{1, 2} {
		_, err = stream.Write(appendFrame(nil, frameHeader{kind: frameRequest, method: MethodKV, callID: callID}))
		require.NoError(t, err)
	}
	const largeSize = 64 << 20
	(<-requests).Reply(make([]byte, largeSize))
	(<-requests).Reply()

	precedingSize := 0
	for encoded := make([]byte, headerSize); ; {
		_, err := io.ReadFull(stream, encoded)
		require.NoError(t, err)
		header, err := decodeHeader(encoded)
		require.NoError(t, err)
		if header.kind == frameReply {
			break
		}
		_, err = io.CopyN(io.Discard, stream, int64(header.size))
		require.NoError(t, err)
		precedingSize += header.size
	}
	require.Less(t, precedingSize, largeSize/2)
}

func TestFullQueueRefusesMessages(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	server.Handle(MethodRaft, func(Request) { <-t.Context().Done() })
	peer := startEndpoint(t, Config{}).GetPeer(target)
	var err error
	for payload, count := make([]byte, 16<<20), 0; err == nil && count < 64; count++ {
		err = peer.Send(MethodRaft, payload)
	}
	require.ErrorIs(t, err, errQueueFull)
	require.ErrorIs(t, err, ErrNotSent)
}

func TestPingTimeoutFailsCallToUnresponsivePeer(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	server.Handle(MethodKV, func(Request) { <-t.Context().Done() })
	_, err := startEndpoint(t, Config{PingTimeout: time.Second}).GetPeer(target).Call(t.Context(), MethodKV)
	require.ErrorIs(t, err, errPingTimeout)
	require.NotErrorIs(t, err, ErrNotSent)
}

func TestPingsKeepSlowCallAlive(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	server.Handle(MethodKV, func(request Request) { time.AfterFunc(2*time.Second, func() { request.Reply() }) })
	_, err := startEndpoint(t, Config{PingTimeout: time.Second}).GetPeer(target).Call(t.Context(), MethodKV)
	require.NoError(t, err)
}

func TestReceiverReportsProgressOfALargeMessage(t *testing.T) {
	server := startEndpoint(t, Config{})
	accepted, message := newConnection(server, nil), frameHeader{kind: frameMessage, size: 3 * fragmentSize}
	incomplete := bytes.NewReader(make([]byte, 2*fragmentSize))
	require.Error(t, accepted.readPayload(incomplete, message, make([]byte, message.size)))
	require.Equal(t, appendFrame(nil, frameHeader{kind: frameReply}), accepted.writer.queued, "one reply per interval")
	require.NoError(t, newConnection(server, nil).dispatchFrame(frameHeader{kind: frameReply}, nil))
}

func TestCanceledCallLeavesConnectionUsable(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	requests := make(chan Request, 1)
	server.Handle(MethodRaft, func(request Request) { requests <- request; cancel() })
	peer := startEndpoint(t, Config{}).GetPeer(target)
	_, err := peer.Call(ctx, MethodRaft)
	require.ErrorIs(t, err, context.Canceled)
	(<-requests).Reply([]byte("late"))
	reply, err := peer.Call(t.Context(), MethodKV, []byte("next"))
	require.NoError(t, err)
	require.Equal(t, "next", string(reply))
}

func TestIdleConnectionClosesAndReopens(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	peer := startEndpoint(t, Config{PingTimeout: time.Second, IdleTimeout: time.Millisecond}).GetPeer(target)
	for range 2 {
		// The idle timeout may close the connection before the request is written, which is safe to retry.
		_, err := peer.Call(t.Context(), MethodKV)
		for errors.Is(err, ErrNotSent) && errors.Is(err, errIdle) {
			_, err = peer.Call(t.Context(), MethodKV)
		}
		require.NoError(t, err)
		require.Eventually(t, func() bool { return server.GetConnectionCount() == 0 }, time.Minute, time.Millisecond)
	}
}

func TestRaftConnectionIsKeptOnlyBesideHeartbeats(t *testing.T) {
	_, target := startEchoServer(t, Config{})
	endpoint := startEndpoint(t, Config{IdleTimeout: 1000 * time.Hour})
	getPeer := func(lane Lane) *Peer { return endpoint.GetPeer(Target{Address: target.Address, Lane: lane}) }
	require.True(t, getPeer(LaneRequest).isKeptOpen())
	require.False(t, getPeer(LaneRaft).isKeptOpen())
	_, err := getPeer(LaneHeartbeat).Call(t.Context(), MethodKV)
	require.NoError(t, err)
	require.True(t, getPeer(LaneRaft).isKeptOpen())
	require.False(t, getPeer(LaneBulk).isKeptOpen())
}

func TestPeerReconnectsAfterRestart(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	server.Close()
	peer := startEndpoint(t, Config{}).GetPeer(target)
	_, err := peer.Call(t.Context(), MethodKV)
	require.ErrorIs(t, err, ErrNotSent)

	_, err = startEndpoint(t, Config{}).Listen(target.Address)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := peer.Call(t.Context(), MethodKV)
		_, hasNoHandler := errors.AsType[*RemoteError](err)
		return hasNoHandler
	}, time.Minute, time.Millisecond)
}

func TestOnlyAClosedListenerIsAnExit(t *testing.T) {
	runWithEachSecurity(t, func(t *testing.T, config Config) {
		server, target := startEchoServer(t, config)
		server.SetIdentity("", 7)
		target.NodeID, target.Lane = 7, LaneHeartbeat
		client, exits := startEndpoint(t, config), make(chan kv.NodeID, 2)
		client.HandleExit(func(nodeID kv.NodeID) { exits <- nodeID })
		peer := client.GetPeer(target)
		peer.checkExit()
		require.Empty(t, exits)

		_, err := peer.Call(t.Context(), MethodKV)
		require.NoError(t, err)
		server.Close()
		require.EqualValues(t, 7, <-exits)
	})
}

func TestHandshakeRefusesMismatches(t *testing.T) {
	credentials := loadSecret(t, strings.Repeat("a", 32)+"\r\n")
	server, target := startEchoServer(t, Config{Credentials: credentials})
	server.SetIdentity("first", 1)
	for expected, testCase := range map[string]struct {
		credentials *Credentials
		clusterID   string
		target      Target
	}{
		"only one side has":         {nil, "first", target},
		"different cluster secrets": {loadSecret(t, strings.Repeat("b", 32)), "first", target},
		`not "second"`:              {credentials, "second", target},
		"not node 2":                {loadSecret(t, strings.Repeat("a", 32)), "first", Target{Address: target.Address, NodeID: 2}},
	} {
		client := startEndpoint(t, Config{Credentials: testCase.credentials})
		client.SetIdentity(testCase.clusterID, 0)
		_, err := client.GetPeer(testCase.target).Call(t.Context(), MethodKV)
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorIs(t, err, ErrNotSent)
		require.ErrorContains(t, err, expected)
	}
	require.ErrorContains(t, server.checkHello(hello{versionRange: versionRange{Min: 3}}), "share no cluster version")
}

func TestServerRefusesClientWithOtherSecret(t *testing.T) {
	_, target := startEchoServer(t, Config{Credentials: loadSecret(t, strings.Repeat("a", 32))})
	other := loadSecret(t, strings.Repeat("b", 32))
	other.tlsConfig.VerifyConnection = nil
	_, err := startEndpoint(t, Config{Credentials: other}).GetPeer(target).Call(t.Context(), MethodKV)
	require.ErrorContains(t, err, "bad certificate")
}

func TestPlaintextNeedsLoopback(t *testing.T) {
	endpoint := startEndpoint(t, Config{})
	require.NoError(t, endpoint.checkPlaintextAllowed(net.IPv6loopback, "address"))
	for _, ip := range []net.IP{nil, net.IPv4zero, net.IPv4(192, 0, 2, 1)} {
		require.ErrorContains(t, endpoint.checkPlaintextAllowed(ip, "address"), "cluster secret file is required")
	}
}

func TestShortSecretIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte("short"), 0o600))
	_, err := LoadCredentials(path)
	require.ErrorContains(t, err, "expected at least 32")
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	_, target := startEchoServer(t, Config{})
	client := startEndpoint(t, Config{})
	for _, frame := range [][]byte{
		appendFrame(nil, frameHeader{kind: frameRequest, size: MaxPayloadSize + 1}),
		appendFrame(nil, frameHeader{kind: 99}),
		appendFrame(nil, frameHeader{kind: frameFragment, size: 1}, []byte{0}),
	} {
		stream, _, err := client.dial(t.Context(), target, 0)
		require.NoError(t, err)
		_, err = stream.Write(frame)
		require.NoError(t, err)
		_, err = stream.Read(make([]byte, 1))
		require.Error(t, err)
		stream.Close()
	}
	_, err := client.GetPeer(target).Call(t.Context(), MethodKV)
	require.NoError(t, err)
}

func TestStreamCarriesBytes(t *testing.T) {
	runWithEachSecurity(t, func(t *testing.T, config Config) {
		server, target := startEchoServer(t, config)
		expected := bytes.Repeat([]byte("stream"), 1<<20)
		var group sync.WaitGroup
		defer group.Wait()
		group.Add(1)
		server.HandleStream(MethodGossip, func(stream net.Conn) {
			defer group.Done()
			defer stream.Close()
			_, _ = stream.Write(expected)
		})
		stream, err := startEndpoint(t, config).DialStream(t.Context(), target, MethodGossip)
		require.NoError(t, err)
		defer stream.Close()
		received, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received))
	})
}

func TestSelectCallReturnsTheAnsweredCall(t *testing.T) {
	server, target := startEchoServer(t, Config{})
	server.Handle(MethodConfirm, func(Request) {})
	peer := startEndpoint(t, Config{PingTimeout: time.Hour}).GetPeer(target)
	startCall := func(method Method) *Call {
		call, err := peer.StartCall(method)
		require.NoError(t, err)
		return call
	}
	for index := range 1000 {
		calls, answeredIndex := []*Call{startCall(MethodKV), startCall(MethodConfirm)}, index%2
		calls[0], calls[answeredIndex] = calls[answeredIndex], calls[0]
		require.Same(t, calls[answeredIndex], SelectCall(t.Context(), calls[0], calls[1]))
		_, err := calls[answeredIndex].Wait(t.Context())
		require.NoError(t, err)
		calls[1-answeredIndex].Cancel()
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	first := startCall(MethodConfirm)
	require.Same(t, first, SelectCall(ctx, first, startCall(MethodConfirm)))
}
