package rawio

import (
	"cmp"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/eventloop"
)

// descriptorOwner is an *eventloop.Socket or, in Go's poller, a *net.TCPConn or an *os.File.
type descriptorOwner interface {
	SyscallConn() (syscall.RawConn, error)
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
	Close() error
}

// SetReader lets the event loop poll c whenever that is enabled. Only reader may then read.
func (c *Conn) SetReader(reader *eventloop.Task) { c.reader, c.peek = reader, c.peekOnce }

// RemoveReader undoes SetReader. Only that task may call it, and no write may be running.
func (c *Conn) RemoveReader() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.reader = nil
	if c.socket == nil {
		return nil
	}
	return c.changePoller()
}

func (c *Conn) prepareTaskRead() {
	if isEnabled := c.reader.CountRead(); isEnabled != (c.socket != nil) && c.writeMutex.TryLock() {
		// After a failure, such as a lack of file descriptors, c keeps its poller.
		_ = c.changePoller()
		c.writeMutex.Unlock()
	}
	if c.socket == nil {
		c.reader.Detach()
	} else if c.isDrained {
		c.socket.WaitForInput()
	}
}

// changePoller moves c to a duplicate of its descriptor, because only closing removes one from Go's poller.
func (c *Conn) changePoller() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var duplicate int
	var duplicationError error
	err := c.raw.Control(func(descriptor uintptr) {
		duplicate, duplicationError = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := cmp.Or(err, duplicationError); err != nil {
		return err
	}
	var next descriptorOwner
	if c.socket != nil {
		next = os.NewFile(uintptr(duplicate), "tcp")
	} else if next, err = eventloop.NewSocket(duplicate, c.reader); err != nil {
		return err
	}
	raw, err := next.SyscallConn()
	if err := cmp.Or(err, next.SetReadDeadline(c.readDeadline), next.SetWriteDeadline(c.writeDeadline)); err != nil {
		return cmp.Or(err, next.Close())
	}
	defer c.owner.Close()
	c.owner, c.raw, c.isDrained = next, raw, false
	c.socket, _ = next.(*eventloop.Socket)
	return nil
}
