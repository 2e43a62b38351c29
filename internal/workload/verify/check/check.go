// Package check judges a recorded history against the documented guarantees.
package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// The names of the checks.
const (
	Durability      = "durability"
	Serializability = "serializability"
	RealTime        = "real time"
	Counters        = "counters"
	BulkWrites      = "bulk writes"
	Loads           = "loads and index builds"
	Aggregates      = "aggregates"
	Constraints     = "constraints"
	Sequences       = "sequences"
	AdvisoryLocks   = "advisory locks"
	AtomicDDL       = "atomic DDL"
	Throttling      = "throttling"
	Deletion        = "deletion"
	Restores        = "restores"
	Dumps           = "dumps"
	Savepoints      = "savepoints"
	SkipLocked      = "skip locked"
	TemporaryTables = "temporary tables"
	Pipelines       = "pipelines"
	HTTP            = "HTTP"
	StorageBudgets  = "storage budgets"
	Commits         = "commits"
	Errors          = "errors"
)

// requirements give, for each check, what it must have seen at least how often for a pass to mean anything.
var requirements = []struct {
	name      string
	minCounts map[string]int
}{
	{Durability, map[string]int{acknowledgedAppends: 100, discardedAppends: 10}},
	{Serializability, map[string]int{transactions: 100, antiDependencies: 100}},
	{RealTime, map[string]int{crossNodeReads: 20}},
	{Counters, map[string]int{increments: 100, observations: 100}},
	{BulkWrites, map[string]int{increments: 2, observations: 4}},
	{Loads, map[string]int{increments: 2, observations: 4}},
	{Aggregates, map[string]int{increments: 10, observations: 20}},
	{Constraints, map[string]int{uniqueViolations: 10, foreignKeyViolations: 10}},
	{Sequences, map[string]int{sequenceValues: 100}},
	{AdvisoryLocks, map[string]int{increments: 20}},
	{AtomicDDL, map[string]int{increments: 2, observations: 50}},
	{Throttling, map[string]int{throttleErrors: 10, recoveries: 2}},
	{Deletion, map[string]int{refusedAccesses: 9, reusedNames: 1}},
	{Restores, map[string]int{clonedStates: 8, restores: 2, refusedRestore: 12}},
	{Dumps, map[string]int{increments: 5, observations: 15}},
	{Savepoints, map[string]int{increments: 10, observations: 30}},
	{SkipLocked, map[string]int{increments: 20, observations: 20}},
	{TemporaryTables, map[string]int{increments: 2, observations: 4}},
	{Pipelines, map[string]int{increments: 20, observations: 20}},
	{HTTP, map[string]int{increments: 20, observations: 20, refusedPasswords: 3}},
	{StorageBudgets, map[string]int{throttleErrors: 10, recoveries: 2, measurements: 5}},
	{Commits, map[string]int{committedBlocks: 100}},
	{Errors, map[string]int{checkedErrors: 10}},
}

// counterChecks names the check of each scenario that keeps a counter.
var counterChecks = map[history.Scenario]string{
	history.Counter: Counters, history.Bulk: BulkWrites, history.Load: Loads, history.Aggregates: Aggregates,
	history.Lock: AdvisoryLocks, history.Schema: AtomicDDL, history.Throttle: Throttling,
	history.Dump: Dumps, history.Savepoints: Savepoints, history.Queue: SkipLocked, history.Temporary: TemporaryTables,
	history.Pipeline: Pipelines, history.HTTP: HTTP,
}

const maxExampleCount = 3

// Result is the result of one check.
type Result struct {
	Name string `json:"name"`
	// Evidence counts what the check saw.
	Evidence       map[string]int `json:"evidence"`
	ViolationCount int            `json:"violation_count"`
	// Violations holds the first few of each kind, with the operations involved.
	Violations []string `json:"violations,omitempty"`
	// Gaps say why the history is not enough to conclude.
	Gaps []string `json:"gaps,omitempty"`

	countsByFormat map[string]int
}

func (r *Result) addViolation(format string, arguments ...any) {
	r.ViolationCount++
	r.countsByFormat[format]++
	if r.countsByFormat[format] <= maxExampleCount {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

func (r *Result) addGap(format string, arguments ...any) {
	if len(r.Gaps) < maxExampleCount {
		r.Gaps = append(r.Gaps, fmt.Sprintf(format, arguments...))
	}
}

// findFinalRead returns the successful final read among the operations of one scenario in one database. Without one
// it adds a gap, and returns nil.
func (r *Result) findFinalRead(operations []*history.Operation) *history.Operation {
	for _, operation := range operations {
		if operation.IsFinal && operation.Outcome == history.Committed {
			return operation
		}
	}
	r.addGap("the final state of %s could not be read", operations[0].Database)
	return nil
}

// CheckHistory runs all checks.
func CheckHistory(recorded *history.History) *Report {
	report := &Report{Header: recorded.Header, OutcomeCounts: map[history.Outcome]int{}, ErrorCounts: map[string]int{}}
	for _, requirement := range requirements {
		report.Results = append(report.Results, &Result{Name: requirement.name, Evidence: map[string]int{}, countsByFormat: map[string]int{}})
	}
	groups := groupBy(recorded.Operations, func(operation *history.Operation) string {
		return operation.Database + " " + string(operation.Scenario)
	})
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		checkScenario(report, groups[key])
	}
	checkCommits(report.GetResult(Commits), recorded)
	checkErrors(report, recorded)
	report.Outages = findOutages(recorded)
	for index, requirement := range requirements {
		result := report.Results[index]
		for _, evidence := range slices.Sorted(maps.Keys(requirement.minCounts)) {
			if count, minCount := result.Evidence[evidence], requirement.minCounts[evidence]; count < minCount {
				result.addGap("saw %d %s, expected at least %d", count, evidence, minCount)
			}
		}
	}
	return report
}

// checkScenario checks the operations of one scenario in one database.
func checkScenario(report *Report, operations []*history.Operation) {
	scenario := operations[0].Scenario
	if name, hasCounter := counterChecks[scenario]; hasCounter {
		checkCounter(report.GetResult(name), operations)
	}
	switch scenario {
	case history.Lists:
		checkLists(report, operations)
	case history.Throttle:
		countRecoveries(report.GetResult(Throttling), operations)
	case history.Constraints:
		checkConstraints(report.GetResult(Constraints), operations)
	case history.Sequence:
		checkSequence(report.GetResult(Sequences), operations)
	case history.Deletion:
		checkDeletion(report.GetResult(Deletion), operations)
	case history.Restore:
		checkRestores(report.GetResult(Restores), operations)
	case history.Password:
		checkPasswords(report.GetResult(HTTP), operations)
	case history.Storage:
		checkStorage(report.GetResult(StorageBudgets), operations)
	default:
		if counterChecks[scenario] == "" {
			report.GetResult(Errors).addGap("scenario %q has no checker", scenario)
		}
	}
}

// groupBy keeps the order within each group.
func groupBy[Key comparable, Item any](items []Item, getKey func(Item) Key) map[Key][]Item {
	groups := map[Key][]Item{}
	for _, item := range items {
		key := getKey(item)
		groups[key] = append(groups[key], item)
	}
	return groups
}
