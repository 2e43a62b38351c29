package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

const (
	acknowledgedAppends = "acknowledged appends"
	discardedAppends    = "discarded appends"
	ambiguousAppends    = "appends of unknown outcome"
	transactions        = "transactions"
	antiDependencies    = "anti-dependencies"
	crossNodeReads      = "reads of another node's acknowledged write"
)

// listAppend is the one append of an element.
type listAppend struct {
	key int64
	// writer indexes listChecker.operations.
	writer int
	// isDiscarded reports that the transaction failed, or rolled back to a savepoint before the append.
	isDiscarded bool
}

// listChecker checks the lists of one database. Elements are unique and lists only grow, so the final state gives the
// order of each list's writes, and every read tells which writes preceded it. A cycle in those dependencies means that
// no serial order exists.
//
// A transaction that did not commit counts as read-only: what it was shown must be a committed state too.
type listChecker struct {
	durability, serializability, realTime *Result

	operations []*history.Operation
	appends    map[int64]listAppend
	// keys are sorted, and include every list that anyone tried to append to.
	keys       []int64
	finalLists map[int64][]int64
	// dependencies has the indexes of operations as its first vertexes.
	dependencies graph
}

func checkLists(report *Report, operations []*history.Operation) {
	c := &listChecker{
		durability: report.GetResult(Durability), serializability: report.GetResult(Serializability), realTime: report.GetResult(RealTime),
		operations: operations, appends: map[int64]listAppend{}, finalLists: map[int64][]int64{}, dependencies: make(graph, len(operations)),
	}
	finalRead := c.durability.findFinalRead(operations)
	if finalRead == nil {
		return
	}
	c.indexAppends()
	for _, step := range finalRead.Steps {
		maps.Copy(c.finalLists, c.decodeLists(finalRead, step))
	}
	c.checkSurvivors(c.orderWrites())
	for index := range operations {
		c.checkReads(index)
	}
	c.serializability.Evidence[transactions] += len(operations)
	if c.reportCycle(c.serializability) {
		return
	}
	c.addRealTimeOrder()
	c.reportCycle(c.realTime)
}

// replaySteps calls visit with each step and the appends that are in effect before it, and returns those at the end.
func replaySteps(operation *history.Operation, visit func(step history.Step, ownAppends []history.Step)) (ownAppends []history.Step) {
	savepoint := 0
	for _, step := range operation.Steps {
		visit(step, ownAppends)
		switch step.Action {
		case history.Append:
			ownAppends = append(ownAppends, step)
		case history.Savepoint:
			savepoint = len(ownAppends)
		case history.RollbackToSavepoint:
			ownAppends = ownAppends[:savepoint]
		}
	}
	return ownAppends
}

func (c *listChecker) indexAppends() {
	for index, operation := range c.operations {
		keptAppends := replaySteps(operation, func(step history.Step, _ []history.Step) {
			if step.Action == history.Append {
				c.appends[step.Value] = listAppend{key: step.Key, writer: index, isDiscarded: true}
				c.keys = append(c.keys, step.Key)
			}
		})
		for _, step := range keptAppends {
			c.appends[step.Value] = listAppend{key: step.Key, writer: index, isDiscarded: operation.Outcome == history.Failed}
		}
	}
	slices.Sort(c.keys)
	c.keys = slices.Compact(c.keys)
}

// decodeLists returns the lists that a step read, empty ones included. It returns nil for any other step.
func (c *listChecker) decodeLists(operation *history.Operation, step history.Step) map[int64][]int64 {
	if !step.IsAnswered || step.Action != history.ReadLists && step.Action != history.ReadElements {
		return nil
	}
	lists := map[int64][]int64{}
	for index, _ := slices.BinarySearch(c.keys, step.Key); index < len(c.keys) && c.keys[index] <= step.LastKey; index++ {
		lists[c.keys[index]] = nil
	}
	for _, row := range step.Rows {
		var list []int64
		isExpected := len(row) >= 2
		if isExpected {
			list, isExpected = lists[row[0]]
		}
		switch {
		case isExpected && step.Action == history.ReadLists && list == nil:
			lists[row[0]] = row[1:]
		case isExpected && step.Action == history.ReadElements && row[1] == int64(len(list)):
			lists[row[0]] = append(list, row[2:]...)
		default:
			c.serializability.addViolation("row %v is duplicated, out of sequence or outside the predicate:%v", row, operation)
		}
	}
	return lists
}

// orderWrites adds the write-write dependencies, and returns the set of the elements in the final state.
func (c *listChecker) orderWrites() map[int64]bool {
	isPresent := map[int64]bool{}
	for _, key := range c.keys {
		list := c.finalLists[key]
		for position, element := range list {
			appended, exists := c.appends[element]
			switch {
			case !exists || appended.key != key:
				c.durability.addViolation("list %d of %s holds %d, which nobody appended to it", key, c.operations[0].Database, element)
			case isPresent[element]:
				c.durability.addViolation("element %d was applied twice:%v", element, c.operations[appended.writer])
			case appended.isDiscarded:
				c.durability.addViolation("discarded element %d is in list %d:%v", element, key, c.operations[appended.writer])
			case position > 0:
				if previous, exists := c.appends[list[position-1]]; exists {
					c.dependencies.addEdge(previous.writer, appended.writer, "wrote before")
				}
			}
			isPresent[element] = true
		}
	}
	return isPresent
}

// checkSurvivors checks that an acknowledged transaction left all its appends, and an ambiguous one all or none.
func (c *listChecker) checkSurvivors(isPresent map[int64]bool) {
	presentCounts, missingCounts := make([]int, len(c.operations)), make([]int, len(c.operations))
	for element, appended := range c.appends {
		switch {
		case appended.isDiscarded:
			c.durability.Evidence[discardedAppends]++
		case isPresent[element]:
			presentCounts[appended.writer]++
		default:
			missingCounts[appended.writer]++
		}
	}
	for index, operation := range c.operations {
		presentCount, missingCount := presentCounts[index], missingCounts[index]
		if operation.Outcome == history.Committed {
			c.durability.Evidence[acknowledgedAppends] += presentCount + missingCount
		} else {
			c.durability.Evidence[ambiguousAppends] += presentCount + missingCount
		}
		if missingCount > 0 && (operation.Outcome == history.Committed || presentCount > 0) {
			c.durability.addViolation("%d of %d appends are lost:%v", missingCount, presentCount+missingCount, operation)
		}
	}
}

func (c *listChecker) checkReads(reader int) {
	operation := c.operations[reader]
	replaySteps(operation, func(step history.Step, ownAppends []history.Step) {
		lists := c.decodeLists(operation, step)
		for _, key := range slices.Sorted(maps.Keys(lists)) {
			var ownElements []int64
			for _, own := range ownAppends {
				if own.Key == key {
					ownElements = append(ownElements, own.Value)
				}
			}
			list := lists[key]
			if length := len(list) - len(ownElements); length >= 0 && slices.Equal(list[length:], ownElements) {
				c.orderRead(reader, key, list[:length])
			} else {
				c.serializability.addViolation("list %d does not end with the transaction's own appends %v:%v", key, ownElements, operation)
			}
		}
	})
}

// orderRead places a read between the writer of the last element that it saw and the writer of the next one.
func (c *listChecker) orderRead(reader int, key int64, list []int64) {
	operation, finalList := c.operations[reader], c.finalLists[key]
	if len(list) > len(finalList) || !slices.Equal(list, finalList[:len(list)]) {
		c.serializability.addViolation("list %d was read as %v, which is no prefix of its final value %v:%v", key, list, finalList, operation)
		return
	}
	if len(list) > 0 {
		if last, exists := c.appends[list[len(list)-1]]; exists {
			c.dependencies.addEdge(last.writer, reader, "was read by")
			if writer := c.operations[last.writer]; writer.Outcome == history.Committed && writer.End < operation.Start && writer.Node != operation.Node {
				c.realTime.Evidence[crossNodeReads]++
			} else if last.writer == reader {
				c.serializability.addViolation("list %d shows a later append of the same transaction:%v", key, operation)
			}
		}
	}
	if len(list) < len(finalList) {
		if next, exists := c.appends[finalList[len(list)]]; exists && next.writer != reader {
			c.dependencies.addEdge(reader, next.writer, "did not see")
			c.serializability.Evidence[antiDependencies]++
		}
	}
}

// addRealTimeOrder orders each operation after all that ended before its start. A chain of one vertex per end keeps the
// number of edges linear. An operation of unknown outcome has no end.
func (c *listChecker) addRealTimeOrder() {
	var endedIndexes []int
	for index, operation := range c.operations {
		if operation.Outcome != history.Unknown {
			endedIndexes = append(endedIndexes, index)
		}
	}
	slices.SortFunc(endedIndexes, func(a, b int) int { return cmp.Compare(c.operations[a].End, c.operations[b].End) })
	firstVertex := len(c.operations)
	c.dependencies = append(c.dependencies, make(graph, len(endedIndexes))...)
	ends := make([]time.Duration, len(endedIndexes))
	for rank, index := range endedIndexes {
		ends[rank] = c.operations[index].End
		c.dependencies.addEdge(index, firstVertex+rank, "")
		c.dependencies.addEdge(firstVertex+max(rank-1, 0), firstVertex+rank, "")
	}
	for index, operation := range c.operations {
		if count := countBefore(ends, operation.Start); count > 0 {
			c.dependencies.addEdge(firstVertex+count-1, index, "ended before the start of")
		}
	}
}

// reportCycle reports whether the dependencies have a cycle, and adds one to result.
func (c *listChecker) reportCycle(result *Result) bool {
	cycle := slices.DeleteFunc(c.dependencies.findCycle(), func(edge edge) bool { return edge.target >= len(c.operations) })
	if len(cycle) == 0 {
		return false
	}
	var text strings.Builder
	for _, edge := range cycle {
		fmt.Fprintf(&text, "\n  %s%v", edge.reason, c.operations[edge.target])
	}
	result.addViolation("%d transactions form a cycle; the last one%s", len(cycle), &text)
	return true
}
