package check

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

type operations = []*history.Operation

// commit returns an operation that ran from second start to second end.
func commit(start, end int, steps ...history.Step) *history.Operation {
	return &history.Operation{
		Database: "shop", Start: time.Duration(start) * time.Second, End: time.Duration(end) * time.Second,
		Outcome: history.Committed, Steps: steps,
	}
}

// fail returns an operation whose last step got an error.
func fail(code string, start, end int, steps ...history.Step) *history.Operation {
	operation := commit(start, end, steps...)
	operation.Outcome, operation.Error = history.Failed, &history.Error{SQLState: code}
	if code == "40003" {
		operation.Outcome = history.Unknown
	}
	last := &steps[len(steps)-1]
	last.IsAnswered, last.Rows = false, nil
	return operation
}

func finish(steps ...history.Step) *history.Operation {
	operation := commit(100, 101, steps...)
	operation.IsFinal = true
	return operation
}

func makeStep(action history.Action, rows ...[]int64) history.Step {
	return history.Step{Action: action, IsAnswered: true, Rows: rows}
}

func appendTo(key, element int64) history.Step {
	return history.Step{Action: history.Append, Key: key, Value: element, IsAnswered: true}
}

// readLists reads the lists 0 to 9. Each row is a key and its elements.
func readLists(rows ...[]int64) history.Step {
	return history.Step{Action: history.ReadLists, LastKey: 9, IsAnswered: true, Rows: rows}
}

func makeRow(values ...int64) []int64 { return values }

func checkOperations(scenario history.Scenario, recorded operations) *Report {
	for _, operation := range recorded {
		operation.Scenario = scenario
	}
	return CheckHistory(&history.History{Operations: recorded})
}

type testCase struct {
	name string
	// expectedCheck is empty for a valid history.
	expectedCheck, expectedText string
	operations                  operations
}

func runTestCases(t *testing.T, scenario history.Scenario, testCases []testCase) {
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			report := checkOperations(scenario, testCase.operations)
			if testCase.expectedCheck == "" {
				for _, result := range report.Results {
					require.Empty(t, result.Violations)
				}
				return
			}
			violations := report.GetResult(testCase.expectedCheck).Violations
			require.NotEmpty(t, violations)
			require.Contains(t, violations[0], testCase.expectedText)
			require.ErrorContains(t, report.GetError(), testCase.expectedCheck)
		})
	}
}

func TestLists(t *testing.T) {
	savepoint, rollback := makeStep(history.Savepoint), makeStep(history.RollbackToSavepoint)
	runTestCases(t, history.Lists, []testCase{
		{"concurrent read misses a write", "", "", operations{commit(1, 3, appendTo(0, 1)), commit(2, 4, readLists()), finish(readLists(makeRow(0, 1)))}},
		{"ambiguous commit has no effect", "", "", operations{fail("40003", 1, 2, appendTo(0, 1), appendTo(1, 2)), finish(readLists())}},
		{"ambiguous commit applies late", "", "", operations{fail("40003", 1, 2, appendTo(0, 1)), commit(3, 4, readLists()), finish(readLists(makeRow(0, 1)))}},
		{"savepoint", "", "", operations{
			commit(1, 2, appendTo(0, 1), savepoint, appendTo(0, 2), readLists(makeRow(0, 1, 2)), rollback, appendTo(0, 3), readLists(makeRow(0, 1, 3))),
			finish(readLists(makeRow(0, 1, 3))),
		}},
		{"lost write", Durability, "1 of 1 appends are lost", operations{commit(1, 2, appendTo(0, 1)), finish(readLists())}},
		{"failed write applied", Durability, "discarded element", operations{fail("57P03", 1, 2, appendTo(0, 1)), finish(readLists(makeRow(0, 1)))}},
		{"rollback to savepoint ignored", Durability, "discarded element", operations{commit(1, 2, savepoint, appendTo(0, 1), rollback), finish(readLists(makeRow(0, 1)))}},
		{"ambiguous commit half applied", Durability, "1 of 2 appends", operations{fail("40003", 1, 2, appendTo(0, 1), appendTo(1, 2)), finish(readLists(makeRow(0, 1)))}},
		{"ambiguous commit applied twice", Durability, "applied twice", operations{fail("40003", 1, 2, appendTo(0, 1)), finish(readLists(makeRow(0, 1, 1)))}},
		{"foreign element", Durability, "nobody appended", operations{commit(1, 2, appendTo(0, 1)), finish(readLists(makeRow(0, 1, 7)))}},
		{"dirty read", Serializability, "no prefix", operations{fail("40001", 1, 4, appendTo(0, 1)), commit(2, 3, readLists(makeRow(0, 1))), finish(readLists())}},
		{"own write missed", Serializability, "own appends", operations{commit(1, 2, appendTo(0, 1), readLists()), finish(readLists(makeRow(0, 1)))}},
		{"write cycle", Serializability, "2 transactions form a cycle", operations{
			commit(1, 2, appendTo(0, 1), appendTo(1, 2)), commit(1, 2, appendTo(0, 3), appendTo(1, 4)), finish(readLists(makeRow(0, 1, 3), makeRow(1, 4, 2))),
		}},
		{"write skew on absent rows", Serializability, "2 transactions form a cycle", operations{
			commit(1, 2, readLists(), appendTo(0, 1)), commit(1, 2, readLists(), appendTo(1, 2)), finish(readLists(makeRow(0, 1), makeRow(1, 2))),
		}},
		{"read skew in a failed transaction", Serializability, "2 transactions form a cycle", operations{
			commit(1, 2, appendTo(0, 1), appendTo(1, 2)), fail("40001", 1, 2, readLists(makeRow(0, 1)), history.Step{}), finish(readLists(makeRow(0, 1), makeRow(1, 2))),
		}},
		{"long fork", Serializability, "4 transactions form a cycle", operations{
			commit(1, 2, appendTo(0, 1)), commit(1, 2, appendTo(1, 2)), commit(1, 2, readLists(makeRow(0, 1))), commit(1, 2, readLists(makeRow(1, 2))),
			finish(readLists(makeRow(0, 1), makeRow(1, 2))),
		}},
		{"phantom gives two elements one position", Serializability, "out of sequence", operations{
			commit(1, 2, appendTo(0, 1)), commit(1, 2, appendTo(0, 2)), finish(makeStep(history.ReadElements, makeRow(0, 0, 1), makeRow(0, 0, 2))),
		}},
		{"index differs from table", Serializability, "cycle", operations{commit(1, 2, appendTo(0, 1)), finish(readLists(), readLists(makeRow(0, 1)))}},
		{"stale read", RealTime, "ended before the start", operations{commit(1, 2, appendTo(0, 1)), commit(3, 4, readLists()), finish(readLists(makeRow(0, 1)))}},
	})
}

func TestCounter(t *testing.T) {
	increment := func(value int64) history.Step { return makeStep(history.Increment, makeRow(value)) }
	read := func(values ...int64) history.Step { return makeStep(history.ReadCounter, values) }
	for scenario, name := range counterChecks {
		runTestCases(t, scenario, []testCase{
			{"valid", "", "", operations{commit(1, 3, increment(2)), commit(2, 4, read(0), increment(1)), fail("40003", 5, 6, increment(0)), finish(read(3, 3))}},
			{"lost update", name, "two increments returned 1", operations{commit(1, 3, increment(1)), commit(2, 4, increment(1))}},
			{"stale read", name, "expected 1 to 1", operations{commit(1, 2, makeStep(history.Increment)), finish(read(0))}},
			{"applied twice", name, "expected 0 to 1", operations{fail("40003", 1, 2, increment(0)), finish(read(2))}},
			{"failed increment applied", name, "expected 0 to 0", operations{fail("40001", 1, 2, increment(0)), finish(read(1))}},
			{"read goes back", name, "went back", operations{fail("40003", 1, 2, increment(0)), commit(3, 4, read(1)), finish(read(0))}},
			{"half of a change", name, "several versions", operations{commit(1, 4, increment(1)), commit(2, 3, read(0, 1))}},
			{"index differs from table", name, "part of a transaction", operations{commit(1, 2, makeStep(history.Compare, makeRow(5, 6)))}},
			{"check constraint ignored", name, "not enforced", operations{commit(1, 2, makeStep(history.Violate))}},
		})
	}
}

func TestConstraints(t *testing.T) {
	parent, child, deletion := makeStep(history.InsertParent), makeStep(history.InsertChild), makeStep(history.DeleteParent, makeRow(1))
	const illegal = "no serial order"
	runTestCases(t, history.Constraints, []testCase{
		{"valid", "", "", operations{
			fail("23503", 1, 2, child), fail("40003", 3, 4, parent), fail("23505", 5, 6, parent), commit(7, 9, child), fail("23503", 8, 9, deletion),
			finish(makeStep(history.CountFamily, makeRow(1, 1))),
		}},
		{"duplicate", Constraints, illegal, operations{commit(1, 2, parent), commit(1, 2, parent)}},
		{"orphan", Constraints, illegal, operations{commit(1, 2, parent), commit(3, 4, child), commit(3, 4, deletion)}},
		{"error without cause", Constraints, illegal, operations{commit(1, 2, parent), commit(3, 4, deletion), fail("23505", 5, 6, parent)}},
	})
}

func TestSequence(t *testing.T) {
	allocate := func(value int64) history.Step { return makeStep(history.Allocate, makeRow(value)) }
	runTestCases(t, history.Sequence, []testCase{
		{"gaps and concurrency", "", "", operations{commit(1, 3, allocate(2)), commit(2, 4, allocate(1)), commit(5, 6, allocate(9))}},
		{"reused after a rollback", Sequences, "returned twice", operations{fail("40001", 1, 2, allocate(1), history.Step{}), commit(3, 4, allocate(1))}},
		{"decreasing", Sequences, "1 followed 2", operations{commit(1, 2, allocate(2)), commit(3, 4, allocate(1))}},
	})
}

func TestDeletion(t *testing.T) {
	access, deletion := makeStep(history.Access), makeStep(history.DeleteDatabase)
	runTestCases(t, history.Deletion, []testCase{
		{"valid", "", "", operations{commit(1, 4, deletion), commit(2, 3, access), fail("57P04", 2, 3, access), fail("28P01", 5, 6, access)}},
		{"answer after deletion", Deletion, "deleted database answered", operations{commit(1, 2, deletion), commit(3, 4, access)}},
		{"lost database", Deletion, "missing before", operations{fail("28P01", 1, 2, access), commit(3, 4, deletion)}},
		{"old tables under a reused name", Deletion, "not empty", operations{commit(1, 2, makeStep(history.CountTables, makeRow(1)))}},
		{"old lock under a reused name", Deletion, "lock of its predecessor", operations{fail("55P03", 1, 2, makeStep(history.CountTables))}},
	})
}

func TestErrors(t *testing.T) {
	failWith := func(recorded history.Error) operations {
		operation := fail("", 1, 2, history.Step{})
		operation.Error = &recorded
		return operations{operation}
	}
	throttleError := history.Error{SQLState: "53400", Hint: "retry after 20 ms"}
	runTestCases(t, history.Throttle, []testCase{
		{"throttled", "", "", failWith(throttleError)},
		{"no hint", Throttling, "does not match", failWith(history.Error{SQLState: "53400"})},
		{"hang", Errors, "no answer", failWith(history.Error{IsTimeout: true})},
		{"undocumented", Errors, "XX000 is not documented", failWith(history.Error{SQLState: "XX000"})},
		{"code of another scenario", Errors, "23505 is not documented", failWith(history.Error{SQLState: "23505"})},
		{"neighbor's error in a batch", Errors, "valid row", failWith(history.Error{SQLState: "23502"})},
	})
	runTestCases(t, history.Counter, []testCase{{"throttled under budget", Throttling, "under its budget", failWith(throttleError)}})
}

func TestShortHistoryIsInconclusive(t *testing.T) {
	report := checkOperations(history.Lists, operations{commit(1, 2, appendTo(0, 1))})
	for _, result := range report.Results {
		require.Equal(t, "inconclusive", result.getVerdict(), result.Name)
	}
	require.Contains(t, report.GetResult(Durability).Gaps, "the final state of shop could not be read")
	require.Error(t, report.GetError())
}

func TestOutages(t *testing.T) {
	increment := makeStep(history.Increment)
	recorded := operations{commit(0, 0, increment), fail("57P03", 0, 2, increment), commit(0, 5, increment), commit(0, 1)}
	for _, operation := range recorded {
		operation.Scenario = history.Counter
	}
	recorded[3].Scenario = history.Lists
	outages := findOutages(&history.History{Header: history.Header{Duration: 7 * time.Second}, Operations: recorded})
	require.Equal(t, []Outage{{0, 5, "shop"}, {5, 2, "shop"}}, outages)
}

func TestSavedHistory(t *testing.T) {
	expected := &history.History{Header: history.Header{Seed: 7}, Operations: operations{fail("40003", 1, 2, appendTo(0, 1)), finish(readLists(makeRow(0, 1)))}}
	var file bytes.Buffer
	require.NoError(t, expected.Write(&file))
	loaded, err := history.Read(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
	_, err = history.Read(bytes.NewReader(file.Bytes()[:file.Len()-30]))
	require.ErrorContains(t, err, "unexpected EOF")
	_, err = history.Read(bytes.NewReader([]byte(`{"format_version": 1}`)))
	require.ErrorContains(t, err, "not a history file")
}

func TestStorageBudgets(t *testing.T) {
	measure := func(size int64) history.Step {
		return history.Step{Action: history.MeasureSize, Value: 100, IsAnswered: true, Rows: [][]int64{{size}}}
	}
	runTestCases(t, history.Storage, []testCase{
		{"refused growth", "", "", operations{fail("53400", 1, 2, makeStep(history.Grow)), finish(measure(110))}},
		{"unbounded growth", StorageBudgets, "exceed the budget", operations{finish(measure(300))}},
		{"refused read", StorageBudgets, "was refused", operations{fail("53400", 1, 2, measure(0))}},
		{"refused COMMIT", Commits, "for a budget", operations{fail("53400", 1, 2, makeStep(history.Grow), makeStep(history.Commit))}},
	})
}

func TestReplacedPasswords(t *testing.T) {
	runTestCases(t, history.Password, []testCase{
		{"refused", "", "", operations{fail("28P01", 1, 2, makeStep(history.UseReplacedPassword))}},
		{"accepted", HTTP, "replaced password", operations{commit(1, 2, makeStep(history.UseReplacedPassword))}},
	})
}

func TestConflictAtCommitNeedsFault(t *testing.T) {
	recorded := &history.History{Operations: operations{
		fail("40001", 1, 2, makeStep(history.Increment)), fail("40001", 1, 2, makeStep(history.Increment), makeStep(history.Commit)),
	}}
	require.Zero(t, CheckHistory(recorded).GetResult(Commits).ViolationCount)
	recorded.HasNoFaults = true
	require.Equal(t, 1, CheckHistory(recorded).GetResult(Commits).ViolationCount)
}

func TestErrorsOfFailuresNeedFault(t *testing.T) {
	begin, increment := history.Step{SQL: "BEGIN"}, makeStep(history.Increment)
	for operation, expectedCount := range map[*history.Operation]int{
		fail("40001", 1, 2, begin, increment): 0, fail("40P01", 1, 2, begin, increment): 0,
		fail("40001", 1, 2, increment): 1, fail("40P01", 1, 2, increment): 1, fail("55P03", 1, 2, begin, increment): 1,
		fail("40003", 1, 2, increment): 1, fail("57P01", 1, 2, increment): 1, fail("57P03", 1, 2, increment): 1, fail("", 1, 2, increment): 1,
	} {
		recorded := &history.History{Operations: operations{operation}}
		require.Zero(t, CheckHistory(recorded).GetResult(Errors).ViolationCount, operation.GetSQLState())
		recorded.HasNoFaults = true
		require.Equal(t, expectedCount, CheckHistory(recorded).GetResult(Errors).ViolationCount, operation.GetSQLState())
	}
}
