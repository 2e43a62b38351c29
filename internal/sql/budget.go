package sql

import (
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// throttleDelay precedes the reply 53400, and so bounds a tight retry loop by its number of connections.
const throttleDelay = 5 * time.Millisecond

// throttleLogInterval is the least time between two log records for one database.
const throttleLogInterval = time.Minute

// logThrottle names a throttled database in the log, since the metrics have no label for it.
func (s *Session) logThrottle() {
	now, nextTime := clock.System.Now(), s.tenant.nextThrottleLogTime.Load()
	if int64(now) >= nextTime && s.tenant.nextThrottleLogTime.CompareAndSwap(nextTime, int64(now+throttleLogInterval)) {
		s.engine.options.Logger.Info("database is over its budget", "database", s.tenant.Name)
	}
}

// checkBudget repeats a recent throttle, and then waits at the overload gate. A refused statement adds no debt, or a tenant
// that keeps asking would never be admitted again.
func (s *Session) checkBudget() error {
	s.unadmittedStepCount = 0
	if err := s.admitWork(s.runner.GetStage()); err != nil {
		return err
	} else if s.runner.IsNewWork() {
		return s.meter.WaitForTurn()
	} else if s.runner.IsLongTransaction() && !s.meter.IsCommitting() {
		return s.meter.WaitForLaterTurn()
	}
	return nil
}

// PaceActivityQuery lets a throttled app find and cancel its statements, at the rate of its logins.
func (c *connection) PaceActivityQuery() {
	c.meter.Pause()
	ctx := c.environment.StatementContext
	if sqlstate.HasCode(c.tenant.Storage.ReportRunningCost(ctx, admission.StageNew, 0, 0), sqlstate.ConfigurationLimitExceeded) {
		c.engine.throttledLoginPacer.DelayRefusal(ctx, c.tenant.Name)
	}
	c.meter.Resume()
	c.meter.SwitchToExemptStatement()
}

// waitBeforeParsing moves the wait of checkBudget before all work on text, so that a refusal is cheap.
func (s *Session) waitBeforeParsing(text string) error {
	if !s.meter.IsSaturated() || !s.runner.IsNewWork() || compiler.MayBeExemptFromBudget(text) {
		return nil
	}
	s.startStatementTimer()
	return s.failOnError(s.meter.WaitForTurn())
}

// waitBeforeBinding is waitBeforeParsing for a prepared statement.
func (s *Session) waitBeforeBinding(statementName string) error {
	if !s.meter.IsSaturated() {
		return nil
	} else if prepared := s.executor.Portals.GetPrepared(statementName); prepared != nil {
		return s.waitBeforeParsing(prepared.Text)
	}
	return nil
}

func (s *Session) admitWork(stage admission.Stage) error {
	err := s.tenant.Storage.AdmitStatement(s.environment.StatementContext, s.environment.Meter, stage)
	if err != nil {
		s.meter.DiscardRefusedCost()
	}
	return err
}

// The approximate steps of work that no budget refuses, and their sum from which it is paced.
const (
	stepsPerMessage, stepsPerScriptStatement, stepsPerReply = 2, 32, 128
	maxUnadmittedStepCount                                  = 1024
)

// PaceMessage precedes each of the client's messages. needsReply is set if the message ends with a flush.
func (s *Session) PaceMessage(needsReply bool) {
	if needsReply {
		s.meter.EndTurn()
		s.paceUnadmitted(stepsPerReply)
	} else {
		s.paceUnadmitted(stepsPerMessage)
	}
}

// paceUnadmitted schedules a long run of work without an admitted statement, such as empty queries, Sync, or BEGIN and
// ROLLBACK. That is never refused, so a database in debt is delayed instead.
func (s *Session) paceUnadmitted(stepCount int) {
	if s.unadmittedStepCount += stepCount; s.unadmittedStepCount < maxUnadmittedStepCount {
		return
	}
	s.unadmittedStepCount = 0
	_ = s.meter.Step(maxUnadmittedStepCount) // A cancellation recurs in the next statement.
	if s.meter.ShouldReport() {
		s.tenant.Storage.Charge(s.meter.TakeUnreportedCost())
	}
	if sqlstate.HasCode(s.admitWork(admission.StageNew), sqlstate.ConfigurationLimitExceeded) {
		s.meter.Pause()
		time.Sleep(throttleDelay)
		s.meter.Resume()
	}
}

// PaceInput is admission.Meter.PaceInput, between statements or within Wait.
func (s *Session) PaceInput(size int) { s.meter.PaceInput(size) }

// NewInputPacer returns Session.PaceInput for a connection without a session. All of those count as one tenant.
func (e *Engine) NewInputPacer() func(size int) {
	return admission.NewMeter(e.scheduler, &e.sessionlessShare, nil).PaceInput
}
