package sql

import (
	"context"
	"time"
)

// throttleDelay precedes the reply 53400, and so bounds a tight retry loop by its number of connections.
const throttleDelay = 5 * time.Millisecond

// checkBudget repeats a recent throttle. A refused statement adds no debt, or a tenant that keeps asking would never
// be admitted again.
func (s *Session) checkBudget() error {
	err := s.tenant.database.CheckBudget()
	if err != nil {
		s.meter.TakeUnreportedCost()
	}
	return err
}

// sleep waits without metering the time. It returns early, with an error, if the statement is canceled.
func (s *Session) sleep(duration time.Duration) error {
	return s.Wait(func(ctx context.Context) error {
		select {
		case <-time.After(duration):
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
}
