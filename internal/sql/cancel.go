package sql

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var errCanceled = sqlstate.Errorf(sqlstate.QueryCanceled, "canceling statement due to user request")

// CancelKey authorizes the cancellation of a session's statements.
type CancelKey struct {
	ProcessID, Secret uint32
}

// nodeTagMask selects the bits of a process ID that are a hash of the node's address.
const nodeTagMask = 1<<10 - 1

func makeNodeTag(nodeAddress string) uint32 {
	return crc32.ChecksumIEEE([]byte(nodeAddress)) & nodeTagMask
}

// MayBelongTo reports whether the node with the given Options.NodeAddress can have issued k.
func (k CancelKey) MayBelongTo(nodeAddress string) bool {
	return k.ProcessID&nodeTagMask == makeNodeTag(nodeAddress)
}

// cancellation holds the context of a session's statements. One context serves until it is canceled, so a statement
// normally creates none.
type cancellation struct {
	key CancelKey
	// timer is nil unless statement_timeout applies. It fires at deadline.
	timer    *time.Timer
	deadline time.Time

	// mutex guards cancel and fatalCause against Interrupt.
	mutex  sync.Mutex
	cancel context.CancelCauseFunc
	// fatalCause cancels every later context too.
	fatalCause error
}

// sessionRegistry finds sessions by process ID.
type sessionRegistry struct {
	mutex    sync.Mutex
	sessions map[uint32]*Session
}

// GetCancelKey returns the key that Engine.Cancel accepts for the session.
func (s *Session) GetCancelKey() CancelKey { return s.cancellation.key }

// reserveKey gives s its cancel key, which has no effect before publish.
func (r *sessionRegistry) reserveKey(s *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sessions == nil {
		r.sessions = map[uint32]*Session{}
	}
	for key, isTaken := &s.cancellation.key, true; isTaken || key.ProcessID == 0; _, isTaken = r.sessions[key.ProcessID] {
		var random [8]byte
		_, _ = rand.Read(random[:]) // It never fails.
		key.ProcessID = binary.BigEndian.Uint32(random[:])&math.MaxInt32&^nodeTagMask | makeNodeTag(s.engine.options.NodeAddress)
		key.Secret = binary.BigEndian.Uint32(random[4:])
	}
	r.sessions[s.cancellation.key.ProcessID] = nil
}

func (r *sessionRegistry) publish(s *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.tenant.sessions == nil {
		s.tenant.sessions = map[*Session]struct{}{}
	}
	r.sessions[s.cancellation.key.ProcessID], s.tenant.sessions[s] = s, struct{}{}
}

func (r *sessionRegistry) remove(s *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.sessions, s.cancellation.key.ProcessID)
	delete(s.tenant.sessions, s)
	if len(s.tenant.sessions) == 0 {
		s.tenant.sessions = nil
	}
}

func (r *sessionRegistry) list(state *tenantState) []*Session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(state.sessions))
}

// Cancel cancels the running statement of this node's session with the given key, and reports whether there is such
// a session.
func (e *Engine) Cancel(key CancelKey) bool {
	e.sessions.mutex.Lock()
	s := e.sessions.sessions[key.ProcessID]
	e.sessions.mutex.Unlock()
	if s == nil || subtle.ConstantTimeEq(int32(s.cancellation.key.Secret), int32(key.Secret)) == 0 {
		return false
	}
	s.Interrupt(errCanceled)
	return true
}

// Interrupt makes the running statement, if any, fail with cause. If its severity is FATAL, so does every later one.
func (s *Session) Interrupt(cause *sqlstate.Error) {
	c := &s.cancellation
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cause.Severity == SeverityFatal {
		c.fatalCause = cause
		if s.options.Abort != nil {
			s.options.Abort()
		}
	}
	c.cancel(cause)
}

// GetFatalCause returns the FATAL error with which the session was interrupted, or nil. It is safe for concurrent use.
func (s *Session) GetFatalCause() error {
	s.cancellation.mutex.Lock()
	defer s.cancellation.mutex.Unlock()
	return s.cancellation.fatalCause
}

// startContext starts the meter, with a new context if the last one was canceled.
func (s *Session) startContext() {
	if ctx := s.environment.StatementContext; ctx == nil || ctx.Err() != nil {
		c := &s.cancellation
		c.mutex.Lock()
		s.environment.StatementContext, c.cancel = context.WithCancelCause(context.Background())
		if c.fatalCause != nil {
			c.cancel(c.fatalCause)
		}
		c.mutex.Unlock()
	}
	s.meter.Start(s.environment.StatementContext)
}

// startStatementTimer enforces statement_timeout until stopStatementTimer, unless a timer is running.
func (s *Session) startStatementTimer() {
	if timeout := s.runner.Session.GetSettings().StatementTimeout; timeout > 0 && s.cancellation.timer == nil {
		cancel := s.cancellation.cancel
		s.cancellation.timer = time.AfterFunc(timeout, func() { cancel(kv.ErrStatementTimeout) })
		s.cancellation.deadline = time.Now().Add(timeout)
	}
}

// RestartStatementTimer implements command.Connection.
func (c *connection) RestartStatementTimer() {
	if state := &c.cancellation; state.timer != nil && state.timer.Stop() {
		state.timer = nil
		(*Session)(c).startStatementTimer()
	}
}

// TimeRepetition implements command.Connection.
func (c *connection) TimeRepetition() (endRepetition func()) {
	state, timeout := &c.cancellation, c.runner.Session.GetSettings().StatementTimeout
	if state.timer == nil && timeout > 0 {
		(*Session)(c).startStatementTimer()
		return func() {
			// An expired timer stays, and fails the running statement.
			if state.timer.Stop() {
				state.timer = nil
			}
		}
	} else if state.timer == nil || !state.timer.Stop() {
		return func() {}
	}
	remainingTime := time.Until(state.deadline)
	if timeout > 0 {
		state.timer.Reset(timeout)
	}
	return func() {
		if timeout == 0 || state.timer.Stop() {
			state.timer.Reset(remainingTime)
			state.deadline = time.Now().Add(remainingTime)
		}
	}
}

func (s *Session) stopStatementTimer() {
	c := &s.cancellation
	if c.timer != nil && !c.timer.Stop() {
		// The timer's function may not have run yet, and must not affect the next statement.
		c.cancel(kv.ErrStatementTimeout)
		s.startContext()
	}
	c.timer = nil
}
