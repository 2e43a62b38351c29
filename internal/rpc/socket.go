package rpc

import (
	"net"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/rawio"
)

// nonBlockingConn is a *rawio.Conn, or a connection of a simulated Config.Network.
type nonBlockingConn interface {
	net.Conn
	TryWrite(data []byte) (int, error)
	GetMinRoundTrip() time.Duration
	SetReader(reader *eventloop.Task)
}

func makeNonBlockingConn(connection net.Conn) (nonBlockingConn, error) {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		return rawio.NewConn(tcp)
	}
	return connection.(nonBlockingConn), nil
}

// discardUnsentBytesAtClose keeps the kernel from retransmitting requests after their calls have failed, or after the process has ended.
func discardUnsentBytesAtClose(dialed net.Conn, lane Lane) error {
	if tcp, isTCP := dialed.(*net.TCPConn); isTCP && lane == LaneRequest {
		return tcp.SetLinger(0)
	}
	return nil
}

// socket is a TCP connection whose Write, after stopBlocking, never waits: what the kernel does not accept is kept for
// drainOverflow. It lies below TLS, so that any goroutine may write on an encrypted connection too.
type socket struct {
	nonBlockingConn
	// remoteVersions is set by the handshake of the dialing side.
	remoteVersions versionRange

	mutex         sync.Mutex
	isNonBlocking bool
	overflow      []byte
}

func (s *socket) stopBlocking() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isNonBlocking = true
}

// Write implements net.Conn.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isNonBlocking {
		return s.nonBlockingConn.Write(data)
	}
	writtenSize := 0
	if len(s.overflow) == 0 {
		var err error
		if writtenSize, err = s.TryWrite(data); err != nil {
			return 0, err
		}
	}
	s.overflow = append(s.overflow, data[writtenSize:]...)
	return len(data), nil
}

func (s *socket) hasOverflow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.overflow) > 0
}

// drainOverflow blocks until the kernel has accepted every written byte.
func (s *socket) drainOverflow() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.overflow) > 0 {
		pending := s.overflow
		s.mutex.Unlock()
		_, err := s.nonBlockingConn.Write(pending)
		s.mutex.Lock()
		if err != nil {
			return err
		}
		s.overflow = s.overflow[len(pending):]
	}
	s.overflow = nil
	return nil
}
