package sql

import "github.com/baltra/baltradb/internal/sql/notification"

// GetListener returns nil before the session's first LISTEN.
func (s *Session) GetListener() *notification.Listener { return s.runner.GetListener() }

// DeliverNotifications adds the undelivered notifications to the output, unless a transaction is open. It precedes ReadyForQuery.
func (s *Session) DeliverNotifications() error {
	listener := s.GetListener()
	if listener == nil || s.IsInTransaction() {
		return nil
	}
	s.runner.AwaitOwnNotifications()
	for range listener.CountPages() {
		s.Output = listener.AppendPage(s.Output)
		if !s.IsOutputFull() {
			continue
		} else if err := s.Flush(); err != nil {
			return err
		}
	}
	// A session that has missed a notification must not report that it is ready.
	return s.GetFatalCause()
}
