package sql

import (
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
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

// checkBudget repeats a recent throttle. A refused statement adds no debt, or a tenant that keeps asking would never
// be admitted again.
func (s *Session) checkBudget() error {
	err := s.tenant.Storage.AdmitStatement(s.environment.StatementContext, s.environment.Meter, s.executor.Runner.GetStage())
	if err != nil {
		s.meter.TakeUnreportedCost()
	}
	return err
}

// PaceInput is admission.Meter.PaceInput, between statements or within Wait.
func (s *Session) PaceInput(size int) { s.meter.PaceInput(size) }

// NewInputPacer returns Session.PaceInput for a connection without a session. All of those count as one tenant.
func (e *Engine) NewInputPacer() func(size int) {
	return admission.NewMeter(e.scheduler, &e.sessionlessShare, nil).PaceInput
}
