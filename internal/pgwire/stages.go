package pgwire

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/rawio"
)

// A connection runs in up to three stages, each on a goroutine of its own: until its key exchange, until its login, and its session.
// In between it waits for admission without a goroutine, whose stack each garbage collection would scan. See
// journal/connection-admission.md. A session's stage also ends whenever it waits for its client, and the next input starts another.

// errStageQueued ends a stage that has queued the next one. That may be running already, so the connection must not be accessed.
var errStageQueued = errors.New("the connection's next stage is queued")

// runStage closes the connection unless stage returns errStageQueued.
func (c *connection) runStage(stage func() error) {
	if err := c.runSafely(stage); !errors.Is(err, errStageQueued) {
		c.closeWithCause(err)
	}
}

func (c *connection) runSafely(stage func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.options.Logger.Error("connection panicked", "cause", cause, "stack", string(debug.Stack()))
			// The client gets no SQLSTATE, which would state that its last statement has not committed.
			err = fmt.Errorf("internal error: %v", cause)
		}
	}()
	return stage()
}

// makeResumeFunc returns a callback for the admission queue, which calls body in a new task.
func (c *connection) makeResumeFunc(body func(*eventloop.Task)) func(error) {
	return func(err error) {
		switch {
		case err != nil:
			go c.closeWithCause(err)
		case c.tcp != nil:
			go eventloop.RunPooled(body)
		default:
			go body(new(eventloop.Task))
		}
	}
}

func (c *connection) queueKeyExchange() error {
	c.isAwaitingTLS = true
	serverName, err := c.readServerName()
	if err != nil {
		return err
	}
	c.ticket.QueueKeyExchange(serverName, c.makeResumeFunc(func(*eventloop.Task) { c.runStage(c.startTLS) }))
	return errStageQueued
}

func (c *connection) queueLogin(parameters startupParameters) error {
	if c.tcp != nil {
		c.idleReader = rawio.MakeIdleReader(c.tcp, c.transport)
	}
	c.ticket.QueueLogin(parameters.databaseName, c.makeResumeFunc(func(task *eventloop.Task) {
		c.task = task
		c.runStage(func() error {
			if err := c.startSession(parameters); err != nil {
				return err
			}
			return c.serveMessages(c.readStatementMessage())
		})
	}))
	return errStageQueued
}
