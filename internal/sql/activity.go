package sql

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

const (
	maxQueryTextSize = 1 << 10
	// activityPeerListAge is how long a new query node can be missing from pg_stat_activity.
	activityPeerListAge = 2 * time.Second
	activityTimeout     = 2 * time.Second
	// activityRequestCost is the charge for each query node that is asked, and activitySessionCost for each session.
	activityRequestCost = admission.RequestUnit
	activitySessionCost = admission.RequestUnit / 16
	// exitTimeout bounds the wait for a terminated session to release its locks.
	exitTimeout = time.Second
	// endSessionsTimeout bounds the wait of EndSessions for a query node that does not answer.
	endSessionsTimeout = 200 * time.Millisecond
)

var errTerminated = &sqlstate.Error{
	Severity: SeverityFatal, Code: sqlstate.AdminShutdown, Message: "terminating connection due to administrator command",
}

// publishedActivity is what other goroutines can see of a session.
type publishedActivity struct {
	mutex sync.Mutex
	// session lacks the fields that query and settings hold.
	session  activity.Session
	query    []byte
	settings *settings.Values
	// closed is closed when the session has released everything. It is nil until someone waits for that.
	closed chan struct{}
}

// publishStatement marks the session as active.
func (s *Session) publishStatement(text string, now time.Time) {
	a := &s.activity
	a.mutex.Lock()
	a.query, a.settings = append(a.query[:0], text[:min(len(text), maxQueryTextSize)]...), s.runner.Session.GetSettings()
	a.session.State, a.session.QueryTime, a.session.StateChangeTime = activity.Active, now, now
	a.session.TransactionTime = s.runner.GetStartTime()
	a.mutex.Unlock()
}

// publishIdle marks the session as waiting for its client.
func (s *Session) publishIdle() {
	state := activity.Idle
	switch {
	case s.runner.GetStatus() == transaction.StatusFailed:
		state = activity.IdleInAborted
	case s.runner.IsStarted():
		state = activity.IdleInTransaction
	}
	a := &s.activity
	a.mutex.Lock()
	if a.session.State != state {
		a.session.State, a.session.StateChangeTime = state, time.Now()
	}
	a.session.TransactionTime, a.settings = s.runner.GetStartTime(), s.runner.Session.GetSettings()
	a.mutex.Unlock()
}

// describe is safe for concurrent use.
func (s *Session) describe() activity.Session {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	described := a.session
	described.ProcessID, described.ClientAddress = int32(s.cancellation.key.ProcessID), s.options.ClientAddress
	described.Query = strings.TrimSpace(strings.ToValidUTF8(string(a.query), ""))
	described.ApplicationName, _ = a.settings.Get("application_name")
	described.AdvisoryLocks = s.runner.AdvisoryLocks.List()
	return described
}

// sessionRequest asks a query node for the sessions of one incarnation of a database, or signals one of them.
type sessionRequest struct {
	Database    string
	Incarnation kv.Version
	// SignaledID is zero for a listing. Otherwise the reply has only that session, if the node has it.
	SignaledID    int32
	IsTermination bool
	// Cause, if set, ends the sessions, and the reply is empty. MinIdleTime, unless zero, spares those that were busy since.
	Cause       *sqlstate.Error
	MinIdleTime time.Duration
}

func (e *Engine) listSessions(userName string, incarnation kv.Version) []*Session {
	if state := e.tenants.find(userName); state != nil && state.Incarnation == incarnation {
		return e.sessions.list(state)
	}
	return nil
}

func (e *Engine) serveSessionRequest(request sessionRequest) (described []activity.Session) {
	sessions := e.listSessions(request.Database, request.Incarnation)
	if request.Cause == nil {
		// The admin API's own session has no client. It takes no lock, and an app must not end it.
		isInternal := func(s *Session) bool { return s.options.ClientAddress == "" }
		sessions = append(sessions, slices.DeleteFunc(e.listSessions(tenant.MakeOperatorName(request.Database), request.Incarnation), isInternal)...)
	}
	for _, s := range sessions {
		switch {
		case request.Cause != nil:
			if current := s.describe(); request.MinIdleTime == 0 || current.State != activity.Active && time.Since(current.StateChangeTime) >= request.MinIdleTime {
				s.Interrupt(request.Cause)
			}
			continue
		case request.SignaledID == 0:
		case request.SignaledID != int32(s.cancellation.key.ProcessID):
			continue
		case request.IsTermination:
			s.terminate()
		default:
			s.Interrupt(errCanceled)
		}
		described = append(described, s.describe())
	}
	return described
}

// terminate returns once the session has ended, or after exitTimeout.
func (s *Session) terminate() {
	a := &s.activity
	a.mutex.Lock()
	if a.closed == nil {
		a.closed = make(chan struct{})
	}
	closed := a.closed
	a.mutex.Unlock()
	s.Interrupt(errTerminated)
	select {
	case <-closed:
	case <-time.After(exitTimeout):
	}
}

func (a *publishedActivity) publishClosed() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.closed != nil {
		close(a.closed)
	}
}

func (e *Engine) handleSessionRequest(encoded []byte) ([]byte, error) {
	var request sessionRequest
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	return json.Marshal(e.serveSessionRequest(request))
}

// EndSessions ends the sessions of an incarnation on every query node, apart from the operator's and, unless minIdleTime is
// zero, those that were busy since. Storage refuses the next statement of any that remains.
func (e *Engine) EndSessions(name string, incarnation kv.Version, cause *sqlstate.Error, minIdleTime time.Duration) {
	waiting, stopWaiting := context.WithTimeout(context.Background(), endSessionsTimeout)
	go func() {
		defer stopWaiting()
		e.askNodes(context.Background(), sessionRequest{Database: name, Incarnation: incarnation, Cause: cause, MinIdleTime: minIdleTime})
	}()
	<-waiting.Done()
}

// askNodes is Engine.askNodes for the session's database, and charges the work.
func (s *Session) askNodes(ctx context.Context, request sessionRequest) (sessions []activity.Session, unreachableCount int) {
	request.Database, request.Incarnation = s.tenant.Name, s.tenant.Incarnation
	sessions, askedCount, unreachableCount := s.engine.askNodes(ctx, request)
	s.meter.Charge(admission.Cost(askedCount)*activityRequestCost + admission.Cost(len(sessions))*activitySessionCost)
	return sessions, unreachableCount
}

// askNodes sends request to every query node that can have a matching session.
func (e *Engine) askNodes(ctx context.Context, request sessionRequest) (sessions []activity.Session, askedCount, unreachableCount int) {
	options := &e.options
	var addresses []string
	if options.Peers != nil {
		addresses = slices.DeleteFunc(slices.Clone(options.Peers.ListAddresses(activityPeerListAge)), func(address string) bool {
			return address == options.NodeAddress || request.SignaledID != 0 && !CancelKey{ProcessID: uint32(request.SignaledID)}.MayBelongTo(address)
		})
	}
	ctx, cancel := context.WithTimeout(ctx, activityTimeout)
	defer cancel()
	encoded, _ := json.Marshal(request) // It has only strings and numbers.
	replies, failures := make([][]activity.Session, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			reply, err := options.Peers.Call(ctx, address, rpc.MethodSessions, encoded)
			failures[index] = err
			if err == nil {
				failures[index] = json.Unmarshal(reply, &replies[index])
			}
		})
	}
	sessions = e.serveSessionRequest(request)
	group.Wait()
	sessions = append(sessions, slices.Concat(replies...)...)
	return sessions, len(addresses), len(slices.DeleteFunc(failures, func(err error) bool { return err == nil }))
}

func (c *connection) ListSessions(ctx context.Context) ([]activity.Session, int) {
	return (*Session)(c).askNodes(ctx, sessionRequest{})
}

func (c *connection) SignalSession(ctx context.Context, processID int32, isTermination bool) (bool, error) {
	switch {
	case processID == 0:
		return false, nil
	case processID == c.GetBackendPID() && isTermination:
		c.Interrupt(errTerminated) // No exception handler can keep the session open.
		return false, errTerminated
	case processID == c.GetBackendPID():
		return false, errCanceled
	case c.options.isReadOnly:
		return false, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to signal another session with the read-only password")
	}
	sessions, unreachableCount := (*Session)(c).askNodes(ctx, sessionRequest{SignaledID: processID, IsTermination: isTermination})
	if len(sessions) == 0 && ctx.Err() != nil {
		return false, context.Cause(ctx)
	} else if len(sessions) == 0 && unreachableCount > 0 {
		return false, sqlstate.Errorf(sqlstate.CannotConnectNow, "the query node of the session with PID %d does not answer", processID)
	}
	return len(sessions) > 0, nil
}
