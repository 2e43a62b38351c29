package command

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// activityCache holds the snapshot that the statement with the given time has taken.
type activityCache struct {
	snapshot      *activity.Snapshot
	statementTime int64
}

// collectActivity also returns the number of query nodes whose sessions are missing.
func (e *Executor) collectActivity(ctx context.Context) (snapshot *activity.Snapshot, unreachableCount int, err error) {
	locks, err := e.database.Storage.ListLocks(ctx)
	if err != nil {
		return nil, 0, err
	}
	snapshot = &activity.Snapshot{Locks: locks}
	snapshot.Sessions, unreachableCount = e.connection.ListSessions(ctx)
	return snapshot, unreachableCount, nil
}

func (h *host) GetActivity() (snapshot *activity.Snapshot, err error) {
	if cached := h.activity; cached.snapshot != nil && cached.statementTime == h.environment.StatementTime {
		return cached.snapshot, nil
	}
	e, unreachableCount := (*Executor)(h), 0
	err = e.Runner.Wait(func(ctx context.Context) (err error) {
		snapshot, unreachableCount, err = e.collectActivity(ctx)
		return err
	})
	if err != nil {
		return nil, err
	} else if unreachableCount > 0 {
		e.addWarning(sqlstate.Warning, fmt.Sprintf("the sessions of %d query nodes that do not answer are omitted", unreachableCount))
	}
	h.activity = activityCache{snapshot, h.environment.StatementTime}
	return snapshot, nil
}

// ReleaseActivity keeps an idle session from retaining a snapshot of the others.
func (e *Executor) ReleaseActivity() { e.activity = activityCache{} }

func (h *host) SignalSession(processID int32, isTermination bool) (isFound bool, err error) {
	if err := h.Runner.PrepareIrreversible(); err != nil {
		return false, err
	}
	err = h.Runner.Wait(func(ctx context.Context) (err error) {
		isFound, err = h.connection.SignalSession(ctx, processID, isTermination)
		return err
	})
	if err == nil && !isFound {
		(*Executor)(h).addWarning(sqlstate.Warning, fmt.Sprintf("PID %d is not a PostgreSQL backend process", processID))
	}
	return isFound, err
}

// readLockTimeout exceeds the time after which storage ends the locks of a reader that delays a writer.
const readLockTimeout = 7 * time.Second

// makeDeadlockCheck returns the function that a waiter for an advisory lock calls periodically. Storage does not see
// such waits, so it cannot find their cycles. A snapshot is not atomic, so a cycle counts only if the next shows it too.
// The victim is the advisory waiter whose statement started last.
func (e *Executor) makeDeadlockCheck() func(ctx context.Context) error {
	var previous []*activity.Session
	var foundAt time.Time
	return func(ctx context.Context) error {
		snapshot, _, err := e.collectActivity(ctx)
		if err != nil {
			return nil // The next check may succeed.
		}
		cycle := snapshot.FindDeadlock(e.connection.GetBackendPID())
		isLasting := len(cycle) > 0 && slices.EqualFunc(cycle, previous, func(a, b *activity.Session) bool {
			return a.ProcessID == b.ProcessID && a.QueryTime.Equal(b.QueryTime)
		})
		previous = cycle
		if !isLasting {
			foundAt = time.Now()
			return nil
		}
		// The first member waits for this session. If it does so in storage, and for a read, the cycle ends without a victim.
		if cycle[0].FindAwaited() == nil && e.Runner.HasOnlyRead() && time.Since(foundAt) < readLockTimeout {
			return nil
		}
		own := cycle[len(cycle)-1]
		if slices.ContainsFunc(cycle, func(member *activity.Session) bool {
			return member.FindAwaited() != nil && member.QueryTime.After(own.QueryTime)
		}) {
			return nil
		}
		return sqlstate.Errorf(sqlstate.DeadlockDetected, "deadlock detected").
			WithDetail("Process %d waits for an advisory lock; blocked by process %d.", own.ProcessID, cycle[len(cycle)-2].ProcessID)
	}
}
