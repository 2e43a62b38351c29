package verify

import (
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// Every row has a new primary key, so only the unique indexes and the foreign key make writers conflict.
const constraintSchema = `
	CREATE TABLE parents (id bigint PRIMARY KEY, family bigint UNIQUE, {padding});
	CREATE TABLE children (id bigint PRIMARY KEY, family bigint UNIQUE REFERENCES parents (family))`

// operationsPerFamily bounds the search for a linearization.
const operationsPerFamily = 50

// makeConstraintScenario races inserts and deletes of one parent and its one child.
func makeConstraintScenario() scenario {
	var operationCount atomic.Int64
	return scenario{
		name: history.Constraints, schema: constraintSchema, clientCount: 3, interval: 20 * time.Millisecond,
		runOperation: func(s *session) { runConstraintOperation(s, operationCount.Add(1)) },
		readFinalState: func(s *session) {
			s.record(func() {
				for family := range operationCount.Load()/operationsPerFamily + 1 {
					s.query(history.Step{Action: history.CountFamily, Key: family}, countFamilySQL, family)
				}
			})
		},
	}
}

const countFamilySQL = `SELECT (SELECT count(*) FROM parents WHERE family = $1), (SELECT count(*) FROM children WHERE family = $1)`

func runConstraintOperation(s *session, id int64) {
	family := id / operationsPerFamily
	send := func(action history.Action, statement string, arguments ...any) {
		s.recordStatement(history.Step{Action: action, Key: family}, statement, arguments...)
	}
	switch s.random.IntN(5) {
	case 0:
		send(history.InsertParent, `INSERT INTO parents (id, family) VALUES ($1, $2)`, id, family)
	case 1:
		send(history.InsertChild, `INSERT INTO children VALUES ($1, $2)`, id, family)
	case 2:
		send(history.DeleteParent, `DELETE FROM parents WHERE family = $1 RETURNING id`, family)
	case 3:
		send(history.DeleteChild, `DELETE FROM children WHERE family = $1 RETURNING id`, family)
	default:
		send(history.CountFamily, countFamilySQL, family)
	}
}
