package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type transactionOutcome uint8

const (
	outcomeUnknown transactionOutcome = iota
	outcomeCommitted
	outcomeAborted
)

// transactionRecord is one attempt as its client saw it. Every row is a list to which transactions append their own
// index in the history, so a row's final value is the order of its writes.
type transactionRecord struct {
	outcome            transactionOutcome
	startTime, endTime time.Duration
	reads              []rowRead
	writtenRows        []int
}

type rowRead struct {
	row     int
	writers []int
}

// checkHistory checks that a history is atomic, applied exactly once, and serializable in an order that respects real
// time. finalRows holds the rows after the last transaction.
func checkHistory(history []*transactionRecord, finalRows [][]int) error {
	graph := make(dependencyGraph, len(history))
	appliedRows := make([][]int, len(history))
	for row, writers := range finalRows {
		for position, writer := range writers {
			appliedRows[writer] = append(appliedRows[writer], row)
			if position > 0 {
				graph.addEdge(writers[position-1], writer)
			}
		}
	}
	for index, record := range history {
		isApplied := record.outcome == outcomeCommitted || len(appliedRows[index]) > 0
		if !isApplied {
			continue
		}
		if record.outcome == outcomeAborted || !slices.Equal(appliedRows[index], slices.Sorted(slices.Values(record.writtenRows))) {
			return fmt.Errorf("transaction %d (%+v) is applied to rows %v", index, *record, appliedRows[index])
		}
		for _, read := range record.reads {
			writers, count := finalRows[read.row], len(read.writers)
			if count > len(writers) || !slices.Equal(read.writers, writers[:count]) {
				return fmt.Errorf("transaction %d read %v, which is not a prefix of row %d: %v", index, read.writers, read.row, writers)
			}
			if count > 0 {
				graph.addEdge(writers[count-1], index)
			}
			if count < len(writers) {
				graph.addEdge(index, writers[count])
			}
		}
	}
	if cycle := graph.addRealTimeEdges(history).findCycle(); cycle != nil {
		return describeCycle(history, cycle)
	}
	return nil
}

func describeCycle(history []*transactionRecord, cycle []int) error {
	description := ""
	for _, index := range cycle {
		if index < len(history) {
			description += fmt.Sprintf("\ntransaction %d: %+v", index, *history[index])
		}
	}
	return fmt.Errorf("the history has a dependency cycle:%s", description)
}

// dependencyGraph holds each vertex's successors.
type dependencyGraph [][]int

func (g dependencyGraph) addEdge(from, to int) {
	if from != to {
		g[from] = append(g[from], to)
	}
}

// addRealTimeEdges orders each transaction after those acknowledged before it began, through a chain of one extra
// vertex per acknowledgment.
func (g dependencyGraph) addRealTimeEdges(history []*transactionRecord) dependencyGraph {
	var acknowledged []int
	for index, record := range history {
		if record.outcome == outcomeCommitted {
			acknowledged = append(acknowledged, index)
		}
	}
	slices.SortFunc(acknowledged, func(a, b int) int { return cmp.Compare(history[a].endTime, history[b].endTime) })
	g = append(g, make(dependencyGraph, len(acknowledged))...)
	for position, index := range acknowledged {
		g.addEdge(index, len(history)+position)
		g.addEdge(len(history)+max(0, position-1), len(history)+position)
	}
	for index, record := range history {
		earlierCount := sort.Search(len(acknowledged), func(position int) bool {
			return history[acknowledged[position]].endTime >= record.startTime
		})
		if earlierCount > 0 {
			g.addEdge(len(history)+earlierCount-1, index)
		}
	}
	return g
}

func (g dependencyGraph) findCycle() []int {
	isVisited, isOnPath := make([]bool, len(g)), make([]bool, len(g))
	var path []int
	var visit func(vertex int) []int
	visit = func(vertex int) []int {
		if isOnPath[vertex] {
			return path[slices.Index(path, vertex):]
		}
		if isVisited[vertex] {
			return nil
		}
		isVisited[vertex], isOnPath[vertex], path = true, true, append(path, vertex)
		for _, successor := range g[vertex] {
			if cycle := visit(successor); cycle != nil {
				return cycle
			}
		}
		isOnPath[vertex], path = false, path[:len(path)-1]
		return nil
	}
	for vertex := range g {
		if cycle := visit(vertex); cycle != nil {
			return cycle
		}
	}
	return nil
}

func TestHistoryCheckerFindsAnomalies(t *testing.T) {
	makeRecord := func(startTime, endTime time.Duration, writtenRows []int, reads ...rowRead) *transactionRecord {
		return &transactionRecord{outcomeCommitted, startTime, endTime, reads, writtenRows}
	}
	cases := []struct {
		name, expectedError string
		history             []*transactionRecord
		finalRows           [][]int
	}{
		{"lost write", "is applied to rows []", []*transactionRecord{makeRecord(0, 1, []int{0})}, [][]int{nil}},
		{"repeated write", "is applied to rows [0 0]", []*transactionRecord{makeRecord(0, 1, []int{0})}, [][]int{{0, 0}}},
		{"partial write", "is applied to rows [1]", []*transactionRecord{{writtenRows: []int{0, 1}}}, [][]int{nil, {0}}},
		{"aborted write", "is applied", []*transactionRecord{{outcome: outcomeAborted, writtenRows: []int{0}}}, [][]int{{0}}},
		{"dirty read", "not a prefix", []*transactionRecord{{}, makeRecord(0, 1, nil, rowRead{0, []int{0}})}, [][]int{nil}},
		{"stale read", "cycle", []*transactionRecord{makeRecord(0, 1, []int{0}), makeRecord(2, 3, nil, rowRead{row: 0})}, [][]int{{0}}},
		{"write skew", "cycle", []*transactionRecord{
			makeRecord(0, 9, []int{0}, rowRead{row: 1}), makeRecord(0, 9, []int{1}, rowRead{row: 0}),
		}, [][]int{{0}, {1}}},
	}
	for _, testCase := range cases {
		require.ErrorContains(t, checkHistory(testCase.history, testCase.finalRows), testCase.expectedError, testCase.name)
	}
}
