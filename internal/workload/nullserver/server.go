// Package nullserver makes the round trips of a first query, with TLS and SCRAM, and does no other work. Its latency is
// the share of the network and the client in that of a cluster.
package nullserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	// password protects nothing, since the server has no data.
	password       = "null"
	iterationCount = 4096
	peerTimeout    = 5 * time.Second
	// maxIdlePeerCount bounds the open connections to peers that no client is using.
	maxIdlePeerCount = 64
)

// NewTarget returns a client of the null server at address. A nil tlsConfig means plaintext.
func NewTarget(address string, tlsConfig *tls.Config) (*client.PostgreSQL, error) {
	target, err := client.NewPostgreSQL("postgres://null:" + password + "@" + address + "/null?sslmode=disable")
	if err == nil && tlsConfig != nil {
		target.SetTLSConfig(tlsConfig)
	}
	return target, err
}

type server struct {
	peerAddresses []string
	tlsConfig     *tls.Config
	scram         *scram.Server
	idlePeers     chan *client.Connection
}

// Serve answers the clients of listener until ctx ends. A nil tlsConfig means plaintext. The null servers at
// peerAddresses, if any, stand for the storage nodes.
func Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, peerAddresses []string) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	scramClient, err := scram.SHA256.NewClient("", password, "")
	if err != nil {
		return err
	}
	credentials, err := scramClient.GetStoredCredentialsWithError(scram.KeyFactors{Salt: password, Iters: iterationCount})
	if err != nil {
		return err
	}
	s := &server{peerAddresses: peerAddresses, tlsConfig: tlsConfig, idlePeers: make(chan *client.Connection, maxIdlePeerCount)}
	s.scram, err = scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	for err == nil {
		var socket net.Conn
		if socket, err = listener.Accept(); err == nil {
			go func() {
				defer socket.Close()
				_ = s.serveClient(ctx, socket) // The client reports the failure.
			}()
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *server) serveClient(ctx context.Context, socket net.Conn) error {
	backend, conversation := pgproto3.NewBackend(socket, socket), s.scram.NewConversation()
	backend.SetMaxBodyLen(64 << 10)
	received, err := backend.ReceiveStartupMessage()
	if _, requestsTLS := received.(*pgproto3.SSLRequest); requestsTLS && s.tlsConfig != nil {
		if _, err := socket.Write([]byte("S")); err != nil {
			return err
		}
		return s.serveClient(ctx, tls.Server(socket, s.tlsConfig))
	}
	for ; err == nil; received, err = backend.Receive() {
		if err := s.answerMessage(ctx, backend, conversation, received); err != nil {
			return err
		}
	}
	return err
}

func (s *server) answerMessage(ctx context.Context, backend *pgproto3.Backend, conversation *scram.ServerConversation, received pgproto3.FrontendMessage) (err error) {
	var response string
	var authenticationType uint32
	switch received := received.(type) {
	case *pgproto3.StartupMessage:
		authenticationType = pgproto3.AuthTypeSASL
		backend.Send(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{"SCRAM-SHA-256"}})
	case *pgproto3.SASLInitialResponse:
		authenticationType = pgproto3.AuthTypeSASLContinue
		response, err = conversation.Step(string(received.Data))
		err = cmp.Or(err, s.callPeer(ctx))
		backend.Send(&pgproto3.AuthenticationSASLContinue{Data: []byte(response)})
	case *pgproto3.SASLResponse:
		response, err = conversation.Step(string(received.Data))
		backend.Send(&pgproto3.AuthenticationSASLFinal{Data: []byte(response)})
		backend.Send(&pgproto3.AuthenticationOk{})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	case *pgproto3.Parse, *pgproto3.Bind, *pgproto3.Describe, *pgproto3.Execute:
		return nil
	case *pgproto3.Sync:
		err = s.callPeer(ctx)
		backend.Send(&pgproto3.EmptyQueryResponse{})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	default:
		err = fmt.Errorf("unexpected message %T", received)
	}
	if err != nil {
		return err
	} else if err := backend.SetAuthType(authenticationType); err != nil {
		return err
	}
	return backend.Flush()
}

// callPeer makes one round trip on a connection that stays open. A query node makes one to storage in a login, and one in the join.
func (s *server) callPeer(ctx context.Context) (err error) {
	if len(s.peerAddresses) == 0 {
		return nil
	}
	var connection *client.Connection
	select {
	case connection = <-s.idlePeers:
	default:
		if connection, err = s.connectToPeer(ctx); err != nil {
			return err
		}
	}
	connection.SetDeadline(time.Now().Add(peerTimeout))
	if _, err := connection.Query(""); err != nil {
		connection.Close()
		return err
	}
	select {
	case s.idlePeers <- connection:
	default:
		connection.Close()
	}
	return nil
}

func (s *server) connectToPeer(ctx context.Context) (*client.Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	target, err := NewTarget(s.peerAddresses[rand.IntN(len(s.peerAddresses))], nil)
	if err != nil {
		return nil, err
	}
	return target.Connect(ctx, "null")
}
