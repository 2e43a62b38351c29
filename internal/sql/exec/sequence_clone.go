package exec

import "maps"

// Clone returns an independent copy, with which a session restores currval and lastval before it executes again.
func (s *SequenceState) Clone() *SequenceState {
	cloned := *s
	cloned.currentValues = maps.Clone(s.currentValues)
	return &cloned
}
