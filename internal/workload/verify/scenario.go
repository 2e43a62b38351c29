package verify

import (
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// scenario is a kind of client in one database.
type scenario struct {
	name history.Scenario
	// schema creates the tables. paddingColumn in it is replaced by a column whose default sets the size of a row.
	schema string
	// clientCount clients each wait for interval, on average, between calls of runOperation.
	clientCount  int
	interval     time.Duration
	runOperation func(*session)
	// readFinalState, if set, reads everything that the clients wrote.
	readFinalState func(*session)
}

const paddingColumn = "{padding}"

// makeTenantScenarios returns the scenarios of a database under full load.
func makeTenantScenarios() []scenario {
	return []scenario{
		makeListScenario(), makeCounterScenario(), makeConstraintScenario(), makeSequenceScenario(), makeLockScenario(),
		makeAggregateScenario(),
	}
}
