package sql

import (
	"context"
	"io"
	"iter"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/prefetch"
	"github.com/baltra/baltradb/internal/sql/command"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Session is one client's connection to a database. Only Interrupt is safe for concurrent use.
//
// A method that returns an error has also failed the transaction, and the error is a *sqlstate.Error. If its severity
// is FATAL, the caller reports it and closes the session.
type Session struct {
	// Output holds what the client has not been sent yet. The caller appends its own messages between calls, and
	// sends them with Flush.
	Output []byte

	engine       *Engine
	tenant       *tenantState
	options      SessionOptions
	meter        *admission.Meter
	environment  exec.Environment
	cancellation cancellation
	activity     publishedActivity
	buffer       output.Buffer
	clientWait   output.ClientWait
	executor     *command.Executor
	runner       *transaction.Runner
	// repeatedCost is the part of the meter's total that RecordRepetition has attributed.
	repeatedCost admission.Cost
	// inputHash is that of the text of StartEarlyCheck until the next Suspend, and otherwise zero.
	inputHash uint32
	// idleSize is what chargeIdleMemory has reserved.
	idleSize int64
	// unadmittedStepCount is the work of the messages since the budget last admitted or delayed the session.
	unadmittedStepCount int
	// reportedSettings is what the client was last told.
	reportedSettings *settings.Values
}

// SessionOptions configures a session.
type SessionOptions struct {
	Client Client
	// ClientAddress is the "host:port" of the connection's peer.
	ClientAddress string
	// IsDisconnected, if set, is called from another goroutine during a long statement. It must not block.
	IsDisconnected func() bool
	// Parameters are the startup parameters as the client has sent them; see settings.Values.WithStartupParameters.
	Parameters [][2]string
	// IsSingleRequest is set for a session that serves one HTTP request. Its output is sent only by Flush, and it is
	// not charged for a handshake.
	IsSingleRequest bool
	// Abort, if set, is called from any goroutine after an Interrupt that is FATAL. It ends a wait for the client.
	Abort func()
	// Coroutine is set if the session may share its thread with others.
	Coroutine admission.Coroutine
	// isReadOnly is Login.isReadOnly.
	isReadOnly bool
}

// newSession returns a session that can be metered. It runs statements only after initialize.
func newSession(engine *Engine, state *tenantState, options SessionOptions) *Session {
	memory := state.Memory.NewSessionAccount()
	s := &Session{
		engine: engine, tenant: state, options: options,
		meter: admission.NewMeter(engine.scheduler, &state.share, memory),
	}
	s.meter.SetWatchdog(engine.watchdog, (*meterOwner)(s))
	s.meter.SetClassifier(state.Storage.GetClassifier())
	s.meter.SetCoroutine(options.Coroutine)
	s.environment.Meter, s.buffer = s.meter, output.MakeBuffer(options.Client, &s.Output, memory, s.meter, &s.clientWait)
	return s
}

func (s *Session) initialize(snapshot *schema.Snapshot, initial *settings.Values) {
	config := command.Config{
		Connection: (*connection)(s), Database: &s.tenant.Database, Environment: &s.environment, Output: &s.buffer,
		Caches: s.engine.compilerCaches, Quotas: &s.tenant.quotas, Settings: initial, Schema: snapshot,
		IsBuffered: s.options.IsSingleRequest, IsReadOnly: s.options.isReadOnly,
	}
	if !s.engine.options.DisableRowBatching && s.tenant.userName == s.tenant.Name && !s.options.isReadOnly {
		config.HotRows = &s.tenant.hotRows
	}
	s.executor = command.NewExecutor(config)
	s.runner = s.executor.Runner
	s.meter.Footprint = prefetch.MakeFootprint(s.meter, s, s.runner, s.executor, s.executor.Compiler, s.tenant, s.tenant.Storage, s.tenant.Memory, s.tenant.Schemas)
}

// connection implements command.Connection, whose methods are not part of Session's API.
type connection Session

func (c *connection) GetBackendPID() int32 { return int32((*Session)(c).GetCancelKey().ProcessID) }

func (c *connection) GetClientAddress() string { return c.options.ClientAddress }

func (c *connection) CheckBudget() error { return (*Session)(c).checkBudget() }

func (c *connection) Interrupt(cause *sqlstate.Error) { (*Session)(c).Interrupt(cause) }

// Close rolls back the transaction and releases everything that the session holds.
func (s *Session) Close() {
	s.stopStatementTimer()
	s.releaseResources()
	s.GetMemoryAccount().Close()
	s.engine.sessions.remove(s)
	s.activity.publishClosed()
	s.engine.tenants.release(s.tenant, s.options.isReadOnly)
	s.engine.metrics.sessionCount.Dec()
}

func (s *Session) releaseResources() {
	s.meter.Stop()
	s.meter.SwitchStatement()
	s.runner.Close()
	s.executor.Portals.Close()
	s.buffer.ReleaseCharge()
	s.tenant.Storage.Charge(s.meter.TakeUnreportedCost())
}

// Resume starts metering. Call it when the client's messages arrive, before passing them to the session.
func (s *Session) Resume() {
	s.startContext()
	s.buffer.Acquire()
	s.runner.RecordInput()
}

// Suspend stops metering. Call it before waiting for the client's next statement.
func (s *Session) Suspend() {
	s.stopStatementTimer()
	s.meter.Stop()
	s.meter.SwitchStatement()
	s.buffer.Release()
	s.trainCheckPredictor()
	s.publishIdle()
	s.executor.ReleaseActivity()
	s.runner.MarkIdle()
	defer s.chargeIdleMemory()
	if s.runner.HasStorageTransaction() {
		return
	}
	s.executor.Portals.ReleaseReusedPortal()
	// Work that fails, or needs no storage, would otherwise never reach the budget.
	if s.meter.ShouldReport() {
		s.tenant.Storage.Charge(s.meter.TakeUnreportedCost())
	}
}

// Wait runs wait, which blocks on the client in the middle of a statement, without metering it.
func (s *Session) Wait(wait func(ctx context.Context) error) error {
	s.clientWait.Start()
	defer s.clientWait.End()
	return s.runner.Client.WaitForClient(func() error { return s.runner.Wait(wait) })
}

// Fail fails the transaction because of err, and returns the error for the client. The caller uses it for an error
// of its own, such as a malformed message.
func (s *Session) Fail(err error) error {
	s.stopStatementTimer()
	s.startContext()
	converted := s.runner.Verifier.VerifyFailure(transaction.ConvertError(err))
	s.engine.metrics.recordError(string(converted.Code))
	s.runner.Fail()
	if sqlstate.HasCode(converted, sqlstate.ConfigurationLimitExceeded) {
		s.logThrottle()
		_ = s.executor.Sleep(throttleDelay) // A cancellation only ends the delay.
	}
	return converted
}

// Flush sends the output. The statements that produced it can no longer be retried.
func (s *Session) Flush() error { return s.runner.Flush() }

// FlushLast is a cheaper Flush, after which only Suspend or Close may be called.
func (s *Session) FlushLast() error {
	s.meter.Stop()
	return s.Flush()
}

// IsOutputFull reports whether a long pipeline should be flushed before its next message.
func (s *Session) IsOutputFull() bool { return s.buffer.IsFull() }

// ReadInput is transaction.ClientStream.ReadInput.
func (s *Session) ReadInput(request func() io.Reader) (io.Reader, error) {
	return s.runner.Client.ReadInput(request)
}

// Stream sends the output so far in the middle of a statement, if the buffer is full. The statement can then no longer
// be retried.
func (s *Session) Stream() error {
	if !s.buffer.IsFull() {
		return nil
	}
	return s.runner.Client.StreamRows()
}

// GetStatus returns the state of the transaction block.
func (s *Session) GetStatus() transaction.Status { return s.runner.GetStatus() }

// IsInTransaction reports whether a transaction, implicit or explicit, is open.
func (s *Session) IsInTransaction() bool { return s.runner.IsStarted() }

// GetMemoryAccount returns the session's part of the tenant's account, for the caller's large buffers.
func (s *Session) GetMemoryAccount() *admission.MemoryAccount { return s.meter.GetMemoryAccount() }

// GetIdleTimeout returns how long the client may now stay silent, or zero for no limit. Messages that have only
// prepared or described statements count as no transaction.
func (s *Session) GetIdleTimeout() (timeout time.Duration, isInTransaction bool) {
	if s.runner.IsBlock() || s.runner.HasStorageTransaction() {
		return s.runner.Session.GetSettings().IdleInTransactionTimeout, true
	}
	return s.runner.Session.GetSettings().IdleSessionTimeout, false
}

// GetSendTimeout returns how long the client may leave its output unread, or zero for no limit.
func (s *Session) GetSendTimeout() time.Duration {
	if timeout := s.runner.Session.GetSettings().IdleInTransactionTimeout; timeout > 0 {
		return timeout
	}
	timeout, _ := s.GetIdleTimeout()
	return timeout
}

// TakeParameterChanges yields the reported run-time parameters that have changed since the last call, or is nil.
func (s *Session) TakeParameterChanges() iter.Seq2[string, string] {
	previous, current := s.reportedSettings, s.runner.Session.GetSettings()
	if previous == current {
		return nil
	}
	s.reportedSettings = current
	return current.ListChanges(previous)
}
