package rawio

import (
	"syscall"
	"unsafe"

	"github.com/baltra/baltradb/internal/eventloop"
)

// ErrWouldBlock is the result of an IdleReader without input. It is a temporary net.Error, so a tls.Conn stays usable after it.
var ErrWouldBlock error = syscall.EAGAIN

// SuspendReader follows ErrWouldBlock. After its body has returned, the task of SetReader calls next when a read may succeed or fail.
func (c *Conn) SuspendReader(next func(*eventloop.Task)) {
	if c.socket != nil {
		c.reader.SuspendOnSocket(c.socket, next)
	} else {
		c.reader.SuspendOnWaiter(c, next)
	}
}

// BlockForInput implements eventloop.InputWaiter.
func (c *Conn) BlockForInput() {
	// The next read repeats an error.
	_ = c.raw.Read(c.peek)
	c.hasPeeked = false
}

// peekOnce must check the socket before the wait, because Go forgets earlier readiness at the start of each read.
func (c *Conn) peekOnce(descriptor uintptr) (isDone bool) {
	if c.hasPeeked {
		return true
	}
	c.hasPeeked = true
	var first byte
	_, _, errorNumber := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&first)), 1, syscall.MSG_PEEK, 0, 0)
	return errorNumber != syscall.EAGAIN
}
