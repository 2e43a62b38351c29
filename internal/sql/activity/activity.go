// Package activity describes the sessions and locks of one database, for pg_stat_activity and pg_locks. Nothing is
// stored: a query asks every query node, and the database's home range.
package activity

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
)

// State is the column of pg_stat_activity with that name.
type State string

// The states.
const (
	Active            State = "active"
	Idle              State = "idle"
	IdleInTransaction State = "idle in transaction"
	IdleInAborted     State = "idle in transaction (aborted)"
)

// Session is the state of one session at one moment. A zero time stands for none.
type Session struct {
	ProcessID                                              int32
	State                                                  State
	RoleOID                                                uint32 // The role that has logged in.
	ApplicationName, ClientAddress, Query                  string
	StartTime, TransactionTime, QueryTime, StateChangeTime time.Time
	AdvisoryLocks                                          []AdvisoryLock
}

// AdvisoryLock is an advisory lock that a session holds or awaits.
type AdvisoryLock struct {
	builtins.AdvisoryLock
	IsGranted bool
}

// Snapshot is the activity of a database. Its parts are collected at slightly different moments.
type Snapshot struct {
	Sessions []Session
	Locks    []kv.LockInfo
}

// Monitor is implemented by a session that can observe and signal the sessions of its database.
type Monitor interface {
	// GetActivity returns the same snapshot throughout a statement.
	GetActivity() (*Snapshot, error)
	// SignalSession cancels a session's statement or, with isTermination, ends the session. It reports whether the
	// database has that session.
	SignalSession(processID int32, isTermination bool) (bool, error)
}

// FindSession returns the session with the given ID, or nil.
func (s *Snapshot) FindSession(processID int32) *Session {
	if index := slices.IndexFunc(s.Sessions, func(session Session) bool { return session.ProcessID == processID }); index >= 0 {
		return &s.Sessions[index]
	}
	return nil
}

// FindAwaited returns the advisory lock that the session waits for, or nil.
func (s *Session) FindAwaited() *AdvisoryLock {
	if index := slices.IndexFunc(s.AdvisoryLocks, func(lock AdvisoryLock) bool { return !lock.IsGranted }); index >= 0 {
		return &s.AdvisoryLocks[index]
	}
	return nil
}

// ListBlockers returns the sorted IDs of the sessions that hold what the given one waits for.
func (s *Snapshot) ListBlockers(processID int32) (blockerIDs []int32) {
	for _, lock := range s.Locks {
		for _, blockerID := range lock.BlockerSessionIDs {
			if int32(lock.SessionID) == processID {
				blockerIDs = append(blockerIDs, int32(blockerID))
			}
		}
	}
	if waiter := s.FindSession(processID); waiter != nil && waiter.FindAwaited() != nil {
		awaited := waiter.FindAwaited()
		for _, holder := range s.Sessions {
			if holder.ProcessID != processID && slices.ContainsFunc(holder.AdvisoryLocks, func(held AdvisoryLock) bool {
				return held.IsGranted && held.Key == awaited.Key && held.IsPair == awaited.IsPair && (!held.IsShared || !awaited.IsShared)
			}) {
				blockerIDs = append(blockerIDs, holder.ProcessID)
			}
		}
	}
	slices.Sort(blockerIDs)
	return slices.Compact(blockerIDs)
}

// FindDeadlock returns the sessions of a cycle of waits through the given one, or nil.
func (s *Snapshot) FindDeadlock(processID int32) (cycle []*Session) {
	isVisited := map[int32]bool{}
	var visit func(waiterID int32) bool
	visit = func(waiterID int32) bool {
		waiter := s.FindSession(waiterID)
		if waiter == nil || isVisited[waiterID] {
			return waiter != nil && waiterID == processID
		}
		isVisited[waiterID] = true
		isInCycle := slices.ContainsFunc(s.ListBlockers(waiterID), visit)
		if isInCycle {
			cycle = append(cycle, waiter)
		}
		return isInCycle
	}
	visit(processID)
	return cycle
}
