package pgwire

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rawio"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// lingerTimeout is how long a failed connection discards input, so that closing it does not reset it before the
// client has read the error.
const lingerTimeout = time.Second

// evictedLingerTimeout is short, because no limit counts an evicted connection.
const evictedLingerTimeout = 20 * time.Millisecond

var (
	errShutdown        = newFatalError(sqlstate.AdminShutdown, "terminating connection due to administrator command")
	errIdleTransaction = newFatalError(sqlstate.IdleInTransactionSessionTimeout, "terminating connection due to idle-in-transaction timeout")
	errIdleSession     = newFatalError(sqlstate.IdleSessionTimeout, "terminating connection due to idle-session timeout")
)

func newFatalError(code sqlstate.Code, format string, args ...any) *sqlstate.Error {
	err := sqlstate.Errorf(code, format, args...)
	err.Severity = sql.SeverityFatal
	return err
}

// connection is the state of one client. It is the sql.Client of its session.
type connection struct {
	server *Server
	socket net.Conn
	// tcp is socket if the event loop can poll that, and otherwise nil.
	tcp    *rawio.Conn
	ticket *ingress.Ticket
	// task is nil until the login has been admitted.
	task               *eventloop.Task
	resumeSession      func(*eventloop.Task)
	startupDeadline    time.Time
	startupPacketCount int
	// transport is socket, or TLS over it.
	transport net.Conn
	// certificateHash is nil unless the transport supports channel binding.
	certificateHash []byte
	isTunnel        bool
	// isAwaitingTLS is set while the client expects a TLS record, and the handshake has not started.
	isAwaitingTLS bool
	// hasRemoteProxySource is set if the PROXY header names a client address that is not loopback.
	hasRemoteProxySource bool
	input                inputBuffer
	idleReader           rawio.IdleReader
	// session is nil until the client has authenticated. publishedSession is the same, for other goroutines.
	session          *sql.Session
	publishedSession atomic.Pointer[sql.Session]
	// isIdle is set while the connection waits for a message outside a transaction.
	isIdle atomic.Bool

	// pendingCheck is set from startEarlyCheck until finishEarlyCheck.
	pendingCheck kv.PendingCheck

	sender          output.Sender
	hasReadDeadline bool
	// hasFailedSend is set once the client may have been sent a part of a message, which nothing can follow.
	hasFailedSend bool
	// isHandedOver is set once the socket belongs to the network of query nodes.
	isHandedOver bool
	// isSkipping is set from an error in the extended protocol until Sync.
	isSkipping bool
}

// closeWithCause reports err to the client if it is a *sqlstate.Error.
func (c *connection) closeWithCause(err error) {
	defer c.server.removeConnection(c)
	if c.task != nil {
		c.task.Detach()
	}
	var output []byte
	if c.session != nil {
		output = c.session.Output
		c.input.release()
		c.session.Close()
	}
	if refusal := c.ticket.GetRefusal(); refusal != nil && !c.isHandedOver {
		err = refusal
	}
	if sqlError, ok := errors.AsType[*sqlstate.Error](err); ok && !c.hasFailedSend {
		c.reportFatalError(output, sqlError)
	}
	if c.hasFailedSend {
		_ = c.socket.Close() // TLS would send an alert after an incomplete record.
	} else if !c.isHandedOver {
		_ = c.transport.Close()
	}
}

// serveMessages continues after next and err, the result of a read between statements. It returns why the connection ended, or
// errStageQueued.
func (c *connection) serveMessages(next message, err error) error {
	for err == nil {
		if err = c.handleMessage(next); err == nil {
			next, err = c.readStatementMessage()
		}
	}
	return err
}

func (c *connection) reportFatalError(output []byte, cause *sqlstate.Error) {
	fatal := *cause
	fatal.Severity = sql.SeverityFatal
	_ = c.transport.SetDeadline(time.Now().Add(lingerTimeout))
	output = appendError(output, 'E', &fatal)
	if c.isAwaitingTLS {
		output = tlsRefusal
	}
	if _, err := c.transport.Write(output); err != nil {
		return
	}
	switch {
	case c.tcp == nil || c.tcp.CloseWrite() != nil:
	case c.ticket.GetRefusal() != nil:
		_ = c.socket.SetReadDeadline(time.Now().Add(evictedLingerTimeout))
		_, _ = io.CopyN(io.Discard, c.socket, maxStartupMessageSize)
	default:
		// A client reads the error only after it has sent the rest of its message.
		paceInput := c.server.options.Engine.NewInputPacer()
		_, _ = io.CopyN(io.Discard, admission.NewPacedReader(c.socket, func(size int) {
			paceInput(size)
			_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		}), 2*MaxMessageSize)
	}
}

// readStatementMessage returns the next message between statements. The session is suspended while it waits.
func (c *connection) readStatementMessage() (message, error) {
	if next, ok := c.input.takeMessage(); ok {
		return next, nil
	}
	c.session.Suspend()
	c.isIdle.Store(!c.session.IsInTransaction() && c.input.isEmpty())
	return c.continueIdleRead(c.startIdleTimeout())
}

// continueIdleRead reads a message unless err is set, and resumes the session. If there is no input, it suspends the task instead.
func (c *connection) continueIdleRead(err error) (next message, _ error) {
	if err == nil && c.tcp != nil && c.input.isEmpty() {
		if err = c.input.fillPooled(&c.idleReader); errors.Is(err, rawio.ErrWouldBlock) {
			c.tcp.SuspendReader(c.resumeSession)
			return next, errStageQueued
		}
	} else if c.input.isEmpty() {
		c.input.dropCharged()
	}
	if err == nil && c.startEarlyCheck() {
		return next, errStageQueued
	}
	checkedVersion := c.finishEarlyCheck()
	if err == nil {
		next, err = c.input.readMessage(c.transport)
	}
	err = c.convertReadError(err)
	c.isIdle.Store(false)
	c.session.Resume()
	c.session.SetEarlyCheck(checkedVersion)
	return next, err
}

// readCopyMessage returns the next message in the middle of a statement.
func (c *connection) readCopyMessage() (next message, err error) {
	next, ok := c.input.takeMessage()
	if !ok {
		err = c.session.Wait(func(context.Context) error {
			if err = c.startIdleTimeout(); err == nil {
				next, err = c.input.readMessage(c.transport)
			}
			return c.convertReadError(err)
		})
	}
	return next, err
}

// startIdleTimeout fails if the session has been aborted.
func (c *connection) startIdleTimeout() error {
	timeout, _ := c.session.GetIdleTimeout()
	if timeout > 0 || c.hasReadDeadline {
		c.hasReadDeadline = timeout > 0
		_ = c.transport.SetReadDeadline(makeDeadline(timeout))
	}
	// A later abort ends the read, because the deadline is not set again.
	return c.session.GetFatalCause()
}

// convertReadError replaces an expired deadline by its reason.
func (c *connection) convertReadError(err error) error {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	switch _, isInTransaction := c.session.GetIdleTimeout(); {
	case c.session.GetFatalCause() != nil:
		return c.session.GetFatalCause()
	case c.server.isDraining.Load():
		return errShutdown
	case isInTransaction:
		return errIdleTransaction
	}
	return errIdleSession
}

// isClosedByPeer is sql.SessionOptions.IsDisconnected.
func (c *connection) isClosedByPeer() bool {
	tunnel, isTunnel := c.socket.(Tunnel)
	return isTunnel && tunnel.IsClosedByPeer() || rawio.IsClosedByPeer(c.socket)
}

// abort ends a wait for the client.
func (c *connection) abort() {
	_ = c.socket.SetReadDeadline(time.Now())
	c.sender.Abort()
}

func makeDeadline(timeout time.Duration) time.Time {
	if timeout == 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}

// Send implements sql.Client. A client that does not read cannot hold a transaction or a result past the send timeout.
func (c *connection) Send(output []byte) error {
	c.task.YieldToBatch()
	if err := c.sender.Send(c.transport, output, c.session.GetSendTimeout()); err != nil {
		c.hasFailedSend = true
		return err
	}
	if c.isTunnel {
		// The tunnel answers pings by itself, also after this deadline.
		_ = c.transport.SetWriteDeadline(time.Time{})
	}
	return nil
}
