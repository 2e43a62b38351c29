package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// grpcWindowSize is large enough that a write never waits for flow control.
const grpcWindowSize = 128 << 20

var grpcStreamDescription = grpc.StreamDesc{StreamName: "Frames", ServerStreams: true, ClientStreams: true}

// grpcConn carries each batch of frames as one message of a bidirectional gRPC stream.
type grpcConn struct {
	net.Conn
	stream interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	unread []byte
}

func (c *grpcConn) Write(data []byte) (int, error) { return len(data), c.stream.SendMsg(data) }

func (c *grpcConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if err := c.stream.RecvMsg(&c.unread); err != nil {
			return 0, err
		}
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

type bytesCodec struct{}

func (bytesCodec) Name() string { return "bytes" }

func (bytesCodec) Marshal(value any) ([]byte, error) {
	data, _ := value.([]byte)
	return append([]byte(nil), data...), nil
}

func (bytesCodec) Unmarshal(data []byte, value any) error {
	if target, isBytes := value.(*[]byte); isBytes {
		*target = data
	}
	return nil
}

// runGRPCClient calls serve with a gRPC stream over an established connection.
func runGRPCClient(established net.Conn, serve func(net.Conn)) error {
	client, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return established, nil }),
		grpc.WithStaticStreamWindowSize(grpcWindowSize), grpc.WithStaticConnWindowSize(grpcWindowSize),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{}), grpc.MaxCallRecvMsgSize(MaxPayloadSize)))
	if err != nil {
		return err
	}
	defer client.Close()
	stream, err := client.NewStream(context.Background(), &grpcStreamDescription, "/node/Frames")
	if err == nil {
		serve(&grpcConn{Conn: established, stream: stream})
	}
	return err
}

// runGRPCServer calls serve with the first gRPC stream of an established connection.
func runGRPCServer(established net.Conn, serve func(net.Conn)) error {
	listener := &singleListener{connection: established, done: make(chan struct{})}
	return grpc.NewServer(grpc.ForceServerCodec(bytesCodec{}), grpc.MaxRecvMsgSize(MaxPayloadSize),
		grpc.StaticStreamWindowSize(grpcWindowSize), grpc.StaticConnWindowSize(grpcWindowSize),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			defer close(listener.done)
			serve(&grpcConn{Conn: established, stream: stream})
			return nil
		})).Serve(listener)
}

// singleListener returns one connection, and fails once done is closed.
type singleListener struct {
	connection net.Conn
	isAccepted bool
	done       chan struct{}
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		<-l.done
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.connection, nil
}

func (l *singleListener) Addr() net.Addr { return l.connection.LocalAddr() }

func (*singleListener) Close() error { return nil }
