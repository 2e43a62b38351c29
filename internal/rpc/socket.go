package rpc

import (
	"errors"
	"net"
	"sync"
	"syscall"
)

// socket is a TCP connection whose Write, after stopBlocking, never waits: what the kernel does not accept is kept for
// drainOverflow. It lies below TLS, so that any goroutine may write on an encrypted connection too.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn

	mutex         sync.Mutex
	isNonBlocking bool
	overflow      []byte
	// input and writeError are the argument and the result of writeInput, which is bound once to avoid allocations.
	input      []byte
	writeError error
	writeInput func(descriptor uintptr) bool
}

func newSocket(connection *net.TCPConn) (*socket, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: connection, raw: raw}
	s.writeInput = func(descriptor uintptr) bool {
		writtenSize, err := syscall.Write(int(descriptor), s.input)
		if err == nil {
			s.input = s.input[writtenSize:]
		} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
			s.writeError = err
		}
		return true
	}
	return s, nil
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
		return s.TCPConn.Write(data)
	}
	s.input = data
	if len(s.overflow) == 0 {
		if err := s.raw.Write(s.writeInput); err != nil {
			return 0, err
		}
	}
	s.overflow, s.input = append(s.overflow, s.input...), nil
	return len(data), s.writeError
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
		_, err := s.TCPConn.Write(pending)
		s.mutex.Lock()
		if err != nil {
			return err
		}
		s.overflow = s.overflow[len(pending):]
	}
	s.overflow = nil
	return nil
}
