package verify

import (
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

const (
	counterSchema = `
		CREATE TABLE counters (id int PRIMARY KEY, value bigint NOT NULL, guard int NOT NULL);
		INSERT INTO counters VALUES (1, 0, 0)`
	incrementSQL        = `UPDATE counters SET value = value + 1, guard = $2 WHERE id = $1`
	invalidIncrementSQL = `UPDATE counters SET value = value + 1, guard = NULL WHERE id = $1 RETURNING value`
	readCounterSQL      = `SELECT value FROM counters WHERE id = $1`
)

var (
	incrementStep   = history.Step{Action: history.Increment}
	readCounterStep = history.Step{Action: history.ReadCounter}
	compareStep     = history.Step{Action: history.Compare}
)

// makeCounterScenario updates one row. Its clients are also the probes that measure unavailability.
func makeCounterScenario() scenario {
	return scenario{
		name: history.Counter, schema: counterSchema, clientCount: 3, interval: 20 * time.Millisecond,
		runOperation: runCounterOperation, readFinalState: readCounter,
	}
}

// makeHotRowScenario has enough clients that updates queue on each query node, with failing ones among them.
func makeHotRowScenario() scenario {
	hotRow := makeCounterScenario()
	hotRow.clientCount, hotRow.interval = 12, 15*time.Millisecond
	return hotRow
}

// makeCheckedHotRowScenario adds a CHECK constraint, so that query nodes must compute and verify each new row.
func makeCheckedHotRowScenario() scenario {
	checked := makeHotRowScenario()
	checked.schema += "; ALTER TABLE counters ADD CHECK (value >= 0)"
	return checked
}

// makeThrottleScenario offers several times the work that throttledBudget admits.
func makeThrottleScenario() scenario {
	throttle := makeCounterScenario()
	throttle.name = history.Throttle
	return throttle
}

// makeIdleScenario increments the counter of a random one of databases, on a new connection each time.
func makeIdleScenario(databases []string) scenario {
	return scenario{
		name: history.Counter, clientCount: 1, interval: 200 * time.Millisecond,
		runOperation: func(s *session) {
			visitor := s.fork(databases[s.random.IntN(len(databases))])
			defer visitor.disconnect()
			visitor.recordStatement(incrementStep, incrementSQL+" RETURNING value", 1, 0)
		},
	}
}

func runCounterOperation(s *session) {
	switch choice := s.random.IntN(20); {
	case choice < 5:
		readCounter(s)
	case choice == 5:
		s.record(func() { s.query(history.Step{Action: history.Violate}, invalidIncrementSQL, 1) })
	case choice == 6:
		s.recordTransaction(func() { s.query(incrementStep, incrementSQL+" RETURNING value", 1, 0) })
	case choice == 7:
		s.recordTransaction(func() {
			s.query(incrementStep, incrementSQL, 1, 0)
			if s.random.IntN(2) == 0 {
				// This reads the result of the same increment.
				s.query(incrementStep, readCounterSQL, 1)
			}
		})
	case choice < 11:
		s.record(func() { s.query(incrementStep, incrementSQL, 1, 0) })
	default:
		s.record(func() { s.query(incrementStep, incrementSQL+" RETURNING value", 1, 0) })
	}
}

func readCounter(s *session) {
	s.record(func() { s.query(readCounterStep, readCounterSQL, 1) })
}
