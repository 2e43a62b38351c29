package sql

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/sql/command"
	"github.com/baltra/baltradb/internal/sql/hotrow"
	"github.com/baltra/baltradb/internal/sql/settings"
)

const (
	// forwardedSessionSize approximates the memory of a forwarded statement's session and goroutine.
	forwardedSessionSize = 16 << 10
	catalogTimeout       = 10 * time.Second
	// replyLingerTime lets the last replies leave a node that stops, which polls for them at drainPollInterval.
	replyLingerTime, drainPollInterval = 500 * time.Millisecond, 10 * time.Millisecond
)

// forwardingState counts the statements that this node executes for others.
type forwardingState struct {
	runningCount atomic.Int64
	// lingersUntil is a time of clock.System.
	lingersUntil atomic.Int64
	isDraining   atomic.Bool
}

// admit reports whether a statement may run, in which case finish follows it.
func (f *forwardingState) admit() bool {
	f.runningCount.Add(1)
	if f.isDraining.Load() {
		f.runningCount.Add(-1)
		return false
	}
	return true
}

func (f *forwardingState) finish() {
	f.lingersUntil.Store(int64(clock.System.Now() + replyLingerTime))
	f.runningCount.Add(-1)
}

// DrainForwarded declines further statements of other nodes, and waits until the running ones have been answered or ctx
// ends. Only their replies hold large results, so call it before closing Options.Peers.
func (e *Engine) DrainForwarded(ctx context.Context) error {
	f := &e.forwarding
	f.isDraining.Store(true)
	for f.runningCount.Load() > 0 || int64(clock.System.Now()) < f.lingersUntil.Load() {
		if err := ctx.Err(); err != nil {
			return err
		}
		time.Sleep(drainPollInterval)
	}
	return nil
}

// handleForwardedStatement executes a statement on a row that this node owns; see package hotrow.
func (e *Engine) handleForwardedStatement(encoded []byte) ([]byte, error) {
	request, err := hotrow.DecodeRequest(encoded)
	if err != nil {
		return nil, err
	}
	if request.Text == "" {
		if state := e.tenants.find(request.Database); state != nil {
			state.hotRows.Withdraw(request.ID)
		}
		return nil, nil
	}
	refusal := hotrow.Outcome{Err: hotrow.ErrNotForwarded}
	if !e.forwarding.admit() {
		return hotrow.EncodeReply(nil, refusal), nil
	}
	defer e.forwarding.finish()
	state := e.acquireForwardingTenant(request)
	if state == nil {
		return hotrow.EncodeReply(nil, refusal), nil
	}
	defer e.tenants.releaseForwarded(state)
	size := int64(forwardedSessionSize + 2*len(encoded))
	values, err := state.decodeSettings(request.Settings)
	if err != nil || e.options.DisableRowBatching || state.Memory.Reserve(size) != nil {
		return hotrow.EncodeReply(nil, refusal), nil
	}
	defer state.Memory.Release(size)
	s, isReusable := e.openForwardedSession(state, request, values), false
	defer func() {
		s.releaseResources()
		s.executor.Compiler.ReleaseLargeEntries()
		s.executor.ReleaseActivity()
		if isReusable {
			state.forwardedSessions.Put(s)
		}
	}()
	result, outcome := s.executor.ExecuteForwarded(request)
	isReusable = outcome.Err == nil && cap(s.Output) < forwardedSessionSize
	return hotrow.EncodeReply(result, outcome), nil
}

// openForwardedSession returns a started session with the identity of the request's client and the settings in values.
func (e *Engine) openForwardedSession(state *tenantState, request *hotrow.Request, values *settings.Values) *Session {
	s, isReused := state.forwardedSessions.Get().(*Session)
	if !isReused {
		s = newSession(e, state, SessionOptions{Client: new(command.ForwardingClient), IsSingleRequest: true})
	}
	s.options.ClientAddress, s.cancellation.key.ProcessID, s.Output = request.ClientAddress, uint32(request.ProcessID), s.Output[:0]
	s.startContext()
	if isReused {
		s.executor.Reopen(values)
	} else {
		s.initialize(state.Schemas.GetLatest(), values)
	}
	return s
}

// acquireForwardingTenant returns the request's database with a catalog that is as new as the request's, or nil.
func (e *Engine) acquireForwardingTenant(request *hotrow.Request) *tenantState {
	state := e.tenants.acquireForwarded(request.Database, request.Incarnation, nil)
	if state != nil {
		if latest := state.Schemas.GetLatest(); latest != nil && latest.Version >= request.SchemaVersion {
			return state
		}
		defer e.tenants.releaseForwarded(state)
	}
	// One request loads the catalog for all that wait.
	_, _, _ = e.catalogLoads.Do(request.Database, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), catalogTimeout)
		defer cancel()
		database, header, stored, err := e.options.Cluster.OpenDatabase(ctx, request.Database, 0)
		if err != nil {
			return nil, err
		}
		loaded := e.tenants.acquireForwarded(request.Database, header.Incarnation, database)
		defer e.tenants.releaseForwarded(loaded)
		return loaded.Schemas.InstallOpened(ctx, stored, nil)
	})
	loaded := e.tenants.acquireForwarded(request.Database, request.Incarnation, nil)
	if loaded == nil {
		return nil
	} else if latest := loaded.Schemas.GetLatest(); latest == nil || latest.Version < request.SchemaVersion {
		e.tenants.releaseForwarded(loaded)
		return nil
	}
	return loaded
}

// decodeSettings remembers its last result, since the sessions of an application have the same settings.
func (t *tenantState) decodeSettings(encoded string) (*settings.Values, error) {
	if last := t.forwardedSettings.Load(); last != nil && last.encoded == encoded {
		return last.values, nil
	}
	values, err := settings.Decode(encoded)
	if err == nil {
		t.forwardedSettings.Store(&decodedSettings{encoded, values})
	}
	return values, err
}

type decodedSettings struct {
	encoded string
	values  *settings.Values
}
