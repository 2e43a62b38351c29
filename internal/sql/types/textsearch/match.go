package textsearch

import "slices"

// positionSet is the set of positions at which matches of a part of a query end.
type positionSet struct {
	positions    []int // Ascending.
	isComplement bool  // The set holds every position but those.
	width        int   // The distance from the start of a match to its end.
	// isUnknown is set if a lexeme occurs that has no positions.
	isUnknown bool
}

func (s positionSet) isEmpty() bool { return len(s.positions) == 0 && !s.isComplement && !s.isUnknown }

func (s positionSet) complement() positionSet {
	s.isComplement = !s.isComplement
	return s
}

// intersect returns the intersection of the sets after adding an offset to the positions of each.
func intersect(left, right positionSet, leftOffset, rightOffset, width int) positionSet {
	result := positionSet{isComplement: left.isComplement && right.isComplement, width: width}
	if result.isUnknown = left.isUnknown || right.isUnknown; result.isUnknown {
		return result
	}
	for x, y := left.positions, right.positions; len(x)+len(y) > 0; {
		isInLeft := len(y) == 0 || len(x) > 0 && x[0]+leftOffset <= y[0]+rightOffset
		isInRight := len(x) == 0 || len(y) > 0 && y[0]+rightOffset <= x[0]+leftOffset
		var position int
		if isInLeft {
			position, x = x[0]+leftOffset, x[1:]
		}
		if isInRight {
			position, y = y[0]+rightOffset, y[1:]
		}
		if isMember := isInLeft != left.isComplement && isInRight != right.isComplement; isMember != result.isComplement {
			result.positions = append(result.positions, position)
		}
	}
	return result
}

// matcher evaluates a query against a document. Its first error is sticky.
type matcher struct {
	meter Meter
	// locate returns the positions of an operand.
	locate func(operand *Query) positionSet
	err    error
}

func (m *matcher) step(count int) bool {
	if m.err == nil {
		m.err = m.meter.Step(count)
	}
	return m.err == nil
}

func (m *matcher) matches(query *Query) bool {
	switch query.operator {
	case Not:
		return !m.matches(query.right)
	case And:
		return m.matches(query.left) && m.matches(query.right)
	case Or:
		return m.matches(query.left) || m.matches(query.right)
	}
	set := m.findPositions(query)
	return !set.isEmpty() && (!set.isUnknown || query.operator == operatorNone)
}

// findPositions evaluates a query inside a phrase, where all operators apply to single positions.
func (m *matcher) findPositions(query *Query) (set positionSet) {
	const positionsPerStep = 16
	switch {
	case m.err != nil:
	case query.operator == operatorNone:
		set = m.locate(query)
	case query.operator == Not:
		set = m.findPositions(query.right).complement()
	default:
		set = combinePositions(query, m.findPositions(query.left), m.findPositions(query.right))
	}
	m.step(1 + len(set.positions)/positionsPerStep)
	return set
}

func combinePositions(query *Query, left, right positionSet) positionSet {
	switch {
	case query.operator == Or && left.isEmpty() && right.isEmpty(), query.operator != Or && (left.isEmpty() || right.isEmpty()):
		return positionSet{}
	case query.operator == FollowedBy:
		return intersect(left, right, query.distance+right.width, 0, left.width+query.distance+right.width)
	case left.isEmpty():
		return right
	case right.isEmpty():
		return left
	}
	// Matches of different widths are aligned at their starts.
	width := max(left.width, right.width)
	if query.operator == And {
		return intersect(left, right, width-left.width, width-right.width, width)
	}
	return intersect(left.complement(), right.complement(), width-left.width, width-right.width, width).complement()
}

// Matches is the operator @@.
func (v Vector) Matches(meter Meter, query *Query) (bool, error) {
	m := matcher{meter: meter}
	m.locate = func(operand *Query) (set positionSet) {
		entries := v.findEntries(operand)
		for _, entry := range entries {
			set.isUnknown = set.isUnknown || len(entry.Occurrences) == 0
			for _, occurrence := range entry.Occurrences {
				if operand.acceptsWeight(occurrence.GetWeight()) {
					set.positions = append(set.positions, occurrence.GetPosition())
				}
			}
		}
		if len(entries) > 1 && m.step(len(entries)) {
			slices.Sort(set.positions)
			set.positions = slices.Compact(set.positions)
		}
		return set
	}
	isMatch := query != nil && m.matches(query)
	return isMatch, m.err
}
