package transaction

import "slices"

// maxSequenceChangeCount bounds the changes that one execution of a unit records.
const maxSequenceChangeCount = 4096

// sequenceChange is a nextval with its result, or a setval.
type sequenceChange struct {
	valueRequest
	first          int64
	allocatedCount int
}

// sequenceChanges lets the retry of a unit repeat the results of a sequence that the unit has set. A second setval would
// move the sequence back below the values that other sessions have taken since the first.
type sequenceChanges struct {
	// current are those of the running execution, and earlier those of previous ones that it has not reached.
	current, earlier []sequenceChange
}

// add reports false, and does nothing, if the list is full.
func (c *sequenceChanges) add(change sequenceChange) bool {
	if len(c.current) == maxSequenceChangeCount {
		return false
	}
	c.current = append(c.current, change)
	return true
}

// rewind precedes a retry. A sequence that the unit has not set allocates new values.
func (c *sequenceChanges) rewind() {
	changes, isSet := slices.Concat(c.current, c.earlier), map[int64]bool{}
	for _, change := range changes {
		isSet[change.key] = isSet[change.key] || change.kind == sequenceAssignment
	}
	*c = sequenceChanges{earlier: slices.DeleteFunc(changes, func(change sequenceChange) bool { return !isSet[change.key] })}
}

// takeEarlier returns the result of request from an earlier execution, or else a change without a result. A setval passes
// the changes of its sequence that precede an equal one, or all of them if there is none.
func (c *sequenceChanges) takeEarlier(request valueRequest) (change sequenceChange, found bool) {
	change.valueRequest = request
	isDone := false
	c.earlier = slices.DeleteFunc(c.earlier, func(earlier sequenceChange) bool {
		if isDone || earlier.key != request.key {
			return false
		} else if earlier.valueRequest == request {
			change, found = earlier, true
		}
		isDone = found || request.kind == sequenceValues
		return found || request.kind == sequenceAssignment
	})
	return change, found
}
