// Package rawio reads and writes TCP sockets, and syncs files, without telling Go's scheduler about the system calls.
//
// The sockets are non-blocking, so the calls are short. An ordinary call wakes the runtime's monitor thread whenever
// the process was idle, and that thread then polls every 20 µs; at low concurrency, this costs more than the request.
// See journal/transport.md.
package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/baltra/baltradb/internal/eventloop"
)

// Conn is a TCP connection with cheaper reads and writes.
type Conn struct {
	net.Conn
	tcp         *net.TCPConn
	read, write operation
	// readMutex guards read and isDrained.
	readMutex sync.Mutex
	// reader is nil unless the event loop may poll the connection. isDrained is set if the last read has left no input.
	reader                   *eventloop.Task
	isDrained, isNonBlocking bool
	// peek is peekOnce, which is bound once.
	hasPeeked bool
	peek      func(descriptor uintptr) (isDone bool)

	// The reader replaces owner, raw and socket while it holds both mutexes. Writes hold writeMutex, and all else mutex.
	mutex, writeMutex sync.Mutex
	owner             descriptorOwner
	raw               syscall.RawConn
	// socket is nil unless the event loop polls the connection.
	socket                      *eventloop.Socket
	readDeadline, writeDeadline time.Time
}

// operation holds the argument and results of run, which is bound once so that a call allocates nothing.
type operation struct {
	number              uintptr
	buffer              []byte
	size                int
	errorNumber         syscall.Errno
	mayWait, wouldBlock bool
	run                 func(descriptor uintptr) (isDone bool)
}

// NewConn wraps connection, which must not be read or written directly afterwards.
func NewConn(connection *net.TCPConn) (*Conn, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: connection, tcp: connection, owner: connection, raw: raw, read: operation{number: syscall.SYS_READ}, write: operation{number: syscall.SYS_WRITE}}
	c.read.run, c.write.run = c.read.callSystem, c.write.callSystem
	return c, nil
}

// GetTCPConn returns the wrapped connection, for a new owner. It must precede SetReader.
func (c *Conn) GetTCPConn() *net.TCPConn { return c.tcp }

// Listener wraps the TCP connections that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, isTCP := accepted.(*net.TCPConn); isTCP {
		return NewConn(tcp)
	}
	return accepted, err
}

func (o *operation) callSystem(descriptor uintptr) bool {
	for {
		size, _, errorNumber := syscall.RawSyscall(o.number, descriptor, uintptr(unsafe.Pointer(&o.buffer[0])), uintptr(len(o.buffer)))
		switch errorNumber {
		case 0:
			o.size = int(size)
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			o.wouldBlock = !o.mayWait
			return o.wouldBlock
		default:
			o.errorNumber = errorNumber
		}
		return true
	}
}

func (o *operation) prepare(buffer []byte, mayWait bool) {
	o.buffer, o.mayWait, o.wouldBlock, o.size, o.errorNumber = buffer, mayWait, false, 0, 0
}

func (o *operation) finish(name string, err error) (int, error) {
	o.buffer = nil
	if err == nil && o.errorNumber != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, o.errorNumber)}
	}
	return o.size, err
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.isNonBlocking && c.isDrained {
		c.isDrained = false
		return 0, ErrWouldBlock
	} else if c.reader != nil {
		c.prepareTaskRead()
	}
	c.read.prepare(buffer, !c.isNonBlocking)
	size, err := c.read.finish("read", c.raw.Read(c.read.run))
	c.isDrained = size > 0 && size < len(buffer)
	if c.read.wouldBlock {
		return 0, ErrWouldBlock
	} else if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

// Write implements net.Conn. An expired deadline fails it only if the peer has left no space for data.
func (c *Conn) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		var size int
		size, err = c.writeOnce(data[writtenSize:], true)
		writtenSize += size
	}
	return writtenSize, err
}

// TryWrite writes as much of data as the kernel accepts without waiting.
func (c *Conn) TryWrite(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	return c.writeOnce(data, false)
}

// maxWriteSize bounds one system call, during which the garbage collector cannot stop the thread.
const maxWriteSize = 256 << 10

func (c *Conn) writeOnce(data []byte, mayWait bool) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.write.prepare(data[:min(len(data), maxWriteSize)], mayWait)
	err := c.raw.Write(c.write.run)
	if errors.Is(err, os.ErrDeadlineExceeded) && c.retryWrite() {
		err = nil
	}
	return c.write.finish("write", err)
}

// retryWrite makes one attempt after the deadline, which may have passed while this process was not scheduled.
func (c *Conn) retryWrite() (isDone bool) {
	return c.raw.Control(func(descriptor uintptr) { isDone = c.write.run(descriptor) }) == nil && isDone
}
