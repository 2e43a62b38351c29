package inverted

import (
	"cmp"
	"slices"
)

const (
	// minSampleCount is the number of rows below which they are checked rather than narrowed by another request.
	minSampleCount = 32
	// minProbeCount is the number of rows with a costly check from which their entries are looked up first.
	minProbeCount = 12
	// Reading this many entries costs as much as fetching a row; as that and computing a similarity; and as that and
	// evaluating an index expression.
	entriesPerRow, entriesPerComparedRow, entriesPerCostlyRow = 16, 128, 512
)

// Position identifies a row, and orders as its key does: it is positionMarker and the row's key without its index ID.
type Position = string

// The bounds of all positions.
const (
	StartPosition = Position(rune(positionMarker))
	EndPosition   = Position(rune(positionMarker + 1))
)

// Window holds the candidate rows of a query from the end of the previous window up to End.
type Window struct {
	Positions []Position // Ascending.
	End       Position
	// IsExact is set if every one of the rows satisfies the query's condition.
	IsExact bool
}

// countBefore returns the number of the window's positions that are less than end.
func (w Window) countBefore(end Position) int {
	count, _ := slices.BinarySearch(w.Positions, end)
	return count
}

// mergeNode is the state of one node of a Query.
type mergeNode struct {
	query *Query
	list  *postingList // Set for a term.
	// args lacks the operands that are no longer read. Every row is assumed to satisfy those.
	args []*mergeNode
}

// merge returns the window that the buffered entries determine.
func (s *Search) merge(n *mergeNode) (Window, error) {
	if n.list != nil {
		return Window{n.list.positions, n.list.end, n.query.isExact}, nil
	}
	windows, total := make([]Window, len(n.args)), 0
	for i, arg := range n.args {
		var err error
		if windows[i], err = s.merge(arg); err != nil {
			return Window{}, err
		}
		total += len(windows[i].Positions)
	}
	const positionsPerStep = 4
	if err := s.Meter.Step(1 + total/positionsPerStep); err != nil {
		return Window{}, err
	}
	if n.query.isIntersection() {
		return s.intersect(n, windows)
	}
	for hasDropped := true; hasDropped; {
		windows, hasDropped = n.dropCommonArgs(windows)
	}
	result := selectFrequent(windows, n.getMinCount())
	result.IsExact = result.IsExact && n.query.isExact && len(n.args) == len(n.query.args)
	return result, nil
}

// getMinCount returns the number of the remaining operands that must select a row.
func (n *mergeNode) getMinCount() int { return n.query.minCount - (len(n.query.args) - len(n.args)) }

// dropCommonArgs stops reading the operands with the most entries, if the others select few more rows without them. It
// returns the windows of the remaining operands.
func (n *mergeNode) dropCommonArgs(windows []Window) (_ []Window, hasDropped bool) {
	minCount, end, maxCount := n.getMinCount(), findCommonEnd(windows), 0
	for _, window := range windows {
		maxCount = max(maxCount, window.countBefore(end))
	}
	if minCount <= 1 || end == EndPosition || maxCount < minSampleCount {
		return windows, false
	}
	var keptArgs []*mergeNode
	var keptWindows, samples []Window
	savedEntryCount := 0
	for i, window := range windows {
		count := window.countBefore(end)
		if window.End != EndPosition && 2*count >= maxCount {
			savedEntryCount += count
			continue
		}
		keptArgs, keptWindows = append(keptArgs, n.args[i]), append(keptWindows, window)
		samples = append(samples, Window{Positions: window.Positions[:count], End: end})
	}
	keptMinCount := minCount - (len(windows) - len(keptWindows))
	if keptMinCount < 1 {
		return windows, false
	}
	addedRowCount := len(selectFrequent(samples, keptMinCount).Positions) - len(selectFrequent(windows, minCount).Positions)
	if addedRowCount*entriesPerComparedRow >= savedEntryCount {
		return windows, false
	}
	n.args = keptArgs
	return keptWindows, true
}

func findCommonEnd(windows []Window) Position {
	end := EndPosition
	for _, window := range windows {
		end = min(end, window.End)
	}
	return end
}

// intersect narrows the window of the rarest operand by the others. It stops reading an operand whose entries cost more
// than the rows that they reject, so the result does not depend on the length of a common term's list.
func (s *Search) intersect(n *mergeNode, windows []Window) (Window, error) {
	order := make([]int, len(windows))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(windows[b].End, windows[a].End), cmp.Compare(len(windows[a].Positions), len(windows[b].Positions)))
	})
	if list := n.args[order[0]].list; list != nil {
		list.isProbed = false // One operand must remain to supply candidates.
	}
	result := windows[order[0]]
	result.IsExact = result.IsExact && n.query.isExact && len(n.args) == len(n.query.args)
	// The loop drops an operand by setting it to nil, because order has the indexes of the others.
	defer func() { n.args = slices.DeleteFunc(n.args, func(arg *mergeNode) bool { return arg == nil }) }()
	for _, index := range order[1:] {
		other, list := windows[index], n.args[index].list
		isProbed := list != nil && list.isProbed
		if other.End == s.start && !isProbed && len(result.Positions)*s.getRowCost() > s.requestedCount {
			// The entries of a term prefix tell nothing until all are read, which is still cheaper than the rows.
			return Window{End: s.start}, nil
		}
		coveredCount := result.countBefore(other.End)
		kept, uncovered := filterPositions(result.Positions[:coveredCount], other.Positions), result.Positions[coveredCount:]
		if s.HasCostlyCheck && list != nil && !list.query.isTermPrefix && len(uncovered) >= minProbeCount &&
			(isProbed || len(other.Positions) > entriesPerRow*coveredCount) {
			list.isProbed = true
			found, err := s.probe(list, uncovered)
			if err != nil {
				return Window{}, err
			}
			result.Positions, result.IsExact = append(kept, found...), result.IsExact && other.IsExact
			continue
		}
		gain := entriesPerRow * (coveredCount - len(kept))
		if s.HasCostlyCheck && result.IsExact {
			gain = entriesPerCostlyRow * coveredCount
		}
		isUseful := gain > other.countBefore(result.End)
		if !isUseful && other.End != EndPosition && len(result.Positions) >= minSampleCount {
			n.args[index] = nil
		}
		if isUseful && len(uncovered) >= minSampleCount {
			result.End, uncovered = other.End, nil
		}
		result.Positions, result.IsExact = append(kept, uncovered...), result.IsExact && other.IsExact && len(uncovered) == 0
	}
	return result, nil
}

// getRowCost returns the number of entries that cost as much to read as a candidate row costs to check.
func (s *Search) getRowCost() int {
	if s.HasCostlyCheck {
		return entriesPerCostlyRow
	}
	return entriesPerRow
}

// filterPositions returns a new slice with those of positions that are in allowed.
func filterPositions(positions, allowed []Position) (kept []Position) {
	visitCommon(positions, allowed, func(index int) { kept = append(kept, positions[index]) })
	return kept
}

// visitCommon calls visit with the index of each of positions that is in others.
func visitCommon(positions, others []Position, visit func(index int)) {
	for i := 0; i < len(positions) && len(others) > 0; {
		order := cmp.Compare(positions[i], others[0])
		if order == 0 {
			visit(i)
		}
		if order <= 0 {
			i++
		}
		if order >= 0 {
			others = others[1:]
		}
	}
}

// selectFrequent returns the positions that at least minCount of windows have.
func selectFrequent(windows []Window, minCount int) Window {
	result := Window{End: findCommonEnd(windows), IsExact: !slices.ContainsFunc(windows, func(window Window) bool { return !window.IsExact })}
	lists := make([][]Position, len(windows))
	for i, window := range windows {
		lists[i] = window.Positions[:window.countBefore(result.End)]
	}
	// A selected position is missing from at most this many lists, so it is in one of any more than that.
	maxMissingCount := len(lists) - minCount
	slices.SortFunc(lists, func(a, b []Position) int { return len(a) - len(b) })
	result.Positions = uniteLists(lists[:max(0, maxMissingCount+1)])
	if minCount == 1 {
		return result
	}
	candidates, counts := result.Positions, make([]int, len(result.Positions))
	for _, list := range lists {
		visitCommon(candidates, list, func(index int) { counts[index]++ })
	}
	result.Positions = nil
	for i, count := range counts {
		if count >= minCount {
			result.Positions = append(result.Positions, candidates[i])
		}
	}
	return result
}

func uniteLists(lists [][]Position) []Position {
	if len(lists) <= 1 {
		return slices.Concat(lists...)
	}
	left, right := uniteLists(lists[:len(lists)/2]), uniteLists(lists[len(lists)/2:])
	united := make([]Position, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		order := cmp.Compare(left[0], right[0])
		united = append(united, min(left[0], right[0]))
		if order <= 0 {
			left = left[1:]
		}
		if order >= 0 {
			right = right[1:]
		}
	}
	return append(append(united, left...), right...)
}
