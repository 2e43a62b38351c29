package contention

import (
	"slices"
	"time"
)

// pattern is the schema and the concurrent requests of one kind of app.
type pattern struct {
	name string
	// tables has one script per table.
	tables []string
	roles  []role
	// violationQuery returns no row after any serial execution.
	violationQuery string
}

// role is one kind of client of a pattern.
type role struct {
	// name is empty if the pattern has one role.
	name string
	// clientCount is zero for as many clients as the measurement has.
	clientCount int
	// isAutocommit omits BEGIN and COMMIT around run.
	isAutocommit        bool
	hasSecondConnection bool
	// thinkTime and a random part of thinkTimeJitter separate statements. interval separates operations.
	thinkTime, thinkTimeJitter, interval time.Duration
	run                                  func(*operation)
	// storedQuery returns the sum of operation.writeCount over the committed operations. It is empty for a reader.
	storedQuery string
}

var patterns = slices.Concat(contentPatterns, blockPatterns, mixedPatterns, expandORMPatterns(), hotPatterns)
