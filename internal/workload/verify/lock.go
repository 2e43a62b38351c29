package verify

import (
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

const (
	lockSchema     = `CREATE TABLE guarded (id int PRIMARY KEY, value bigint); INSERT INTO guarded VALUES (1, 0)`
	readGuardedSQL = `SELECT value FROM guarded WHERE id = 1`
	// maxLockHoldTime separates a critical section's read from its write.
	maxLockHoldTime = 40 * time.Millisecond
)

// makeLockScenario reads a counter in one transaction and writes it in another. Only the advisory lock prevents a lost
// update.
func makeLockScenario() scenario {
	return scenario{
		name: history.Lock, schema: lockSchema, clientCount: 3, interval: 50 * time.Millisecond,
		runOperation:   runCriticalSection,
		readFinalState: func(s *session) { s.record(func() { s.query(readCounterStep, readGuardedSQL) }) },
	}
}

func runCriticalSection(s *session) {
	isHeld := false
	hasSucceeded := s.record(func() {
		if isHeld = acquireLock(s); !isHeld {
			return
		}
		value := getSingleValue(s.query(readCounterStep, readGuardedSQL))
		time.Sleep(time.Duration(s.random.Int64N(int64(maxLockHoldTime))))
		s.query(incrementStep, `UPDATE guarded SET value = $1 WHERE id = 1 RETURNING value`, value+1)
	})
	// The end of a session releases its lock too.
	if !hasSucceeded || s.random.IntN(20) == 0 {
		s.disconnect()
	} else if isHeld && !s.record(func() { s.execute(history.Step{}, `SELECT pg_advisory_unlock(1)`) }) {
		s.disconnect()
	}
}

func acquireLock(s *session) bool {
	if s.random.IntN(2) == 0 {
		s.execute(history.Step{}, `SELECT pg_advisory_lock(1)`)
		return !s.hasFailed()
	}
	result := getSingleValue(s.query(history.Step{}, `SELECT pg_try_advisory_lock(1)::int`))
	return result == 1
}
