package pgwire

import (
	"errors"
	"runtime/debug"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A connection runs in up to three stages, each on a goroutine of its own: until its key exchange, until its login, and its session.
// In between it waits for admission without a goroutine, whose stack each garbage collection would scan. See
// journal/connection-admission.md.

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
			err = sqlstate.Errorf(sqlstate.InternalError, "internal error: %v", cause)
		}
	}()
	return stage()
}

// makeResumeFunc returns a callback for the admission queue, which calls run on a new goroutine.
func (c *connection) makeResumeFunc(run func()) func(error) {
	return func(err error) {
		if err != nil {
			go c.closeWithCause(err)
		} else {
			go run()
		}
	}
}

func (c *connection) queueKeyExchange() error {
	serverName, err := c.readServerName()
	if err != nil {
		return err
	}
	c.ticket.QueueKeyExchange(serverName, c.makeResumeFunc(func() { c.runStage(c.startTLS) }))
	return errStageQueued
}

func (c *connection) queueLogin(parameters startupParameters) error {
	runTask := func(task *eventloop.Task) {
		c.task = task
		c.runStage(func() error { return c.runSession(parameters) })
	}
	c.ticket.QueueLogin(parameters.databaseName, c.makeResumeFunc(func() {
		if c.isTunnel {
			runTask(new(eventloop.Task))
		} else {
			eventloop.Run(runTask)
		}
	}))
	return errStageQueued
}
