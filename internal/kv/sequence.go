package kv

// Advance allocates between 1 and count consecutive values after state, without wrapping around between them. It
// returns the first value, their number and the state after them, or ErrSequenceExhausted.
func (s Sequence) Advance(state SequenceState, count int) (first int64, allocatedCount int, next SequenceState, err error) {
	first = state.LastValue
	if state.IsCalled {
		switch {
		case s.countValuesAfter(first) > 0:
			first += s.Increment
		case !s.Cycle:
			return 0, 0, state, ErrSequenceExhausted
		case s.Increment > 0:
			first = s.Min
		default:
			first = s.Max
		}
	}
	extraCount := min(uint64(max(count, 1)-1), s.countValuesAfter(first))
	return first, int(extraCount) + 1, SequenceState{LastValue: first + int64(extraCount)*s.Increment, IsCalled: true}, nil
}

// countValuesAfter returns the number of increments that fit between value and the limit.
func (s Sequence) countValuesAfter(value int64) uint64 {
	switch {
	case s.Increment > 0 && value < s.Max:
		return uint64(s.Max-value) / uint64(s.Increment)
	case s.Increment < 0 && value > s.Min:
		return uint64(value-s.Min) / uint64(-s.Increment)
	}
	return 0
}

// IsBefore reports whether state precedes other in the direction of the increment.
func (s Sequence) IsBefore(state, other SequenceState) bool {
	if state.LastValue == other.LastValue {
		return !state.IsCalled && other.IsCalled
	}
	return (state.LastValue < other.LastValue) == (s.Increment > 0)
}
