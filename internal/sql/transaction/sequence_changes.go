package transaction

import "slices"

// maxSequenceChangeCount bounds the changes that one execution of a unit records.
const maxSequenceChangeCount = 4096

// sequenceChange is a nextval with its result, or a setval.
type sequenceChange struct {
	valueRequest
	first          int64
	allocatedCount int
	// repeatCount more calls have followed, each with a first value that is higher by stride.
	repeatCount, stride int64
}

// sequenceChanges lets the retry of a unit repeat the results of a sequence that the unit has set. A second setval would
// move the sequence back below the values that other sessions have taken since the first.
type sequenceChanges struct {
	// current are those of the running execution, and earlier those of previous ones that it has not reached.
	current, earlier []sequenceChange
}

// add reports false, and does nothing, if the list is full.
func (c *sequenceChanges) add(change sequenceChange) bool {
	if len(c.current) > 0 && change.kind == sequenceValues {
		last := &c.current[len(c.current)-1]
		if last.valueRequest == change.valueRequest && last.stride == change.stride && change.first == last.first+(last.repeatCount+1)*last.stride {
			last.repeatCount++
			return true
		}
	}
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

// takeValues returns the result of a nextval from an earlier execution, or else a change without a result.
func (c *sequenceChanges) takeValues(request valueRequest) (change sequenceChange, found bool) {
	index := slices.IndexFunc(c.earlier, func(earlier sequenceChange) bool { return earlier.key == request.key })
	if index < 0 || c.earlier[index].valueRequest != request {
		return sequenceChange{valueRequest: request}, false
	}
	run := &c.earlier[index]
	change = sequenceChange{valueRequest: request, first: run.first, allocatedCount: run.allocatedCount}
	run.first, run.repeatCount = run.first+run.stride, run.repeatCount-1
	if run.repeatCount < 0 {
		c.earlier = slices.Delete(c.earlier, index, index+1)
	}
	return change, true
}

// findAssignment returns the next setval of a sequence in an earlier execution.
func (c *sequenceChanges) findAssignment(key int64) (request valueRequest, found bool) {
	for _, earlier := range c.earlier {
		if earlier.key == key && earlier.kind == sequenceAssignment {
			return earlier.valueRequest, true
		}
	}
	return request, false
}

// passAssignment discards the result of findAssignment and the values before it. Unless that equals request, the values
// after it are void too.
func (c *sequenceChanges) passAssignment(request valueRequest) {
	isPassed, isEqual := false, false
	c.earlier = slices.DeleteFunc(c.earlier, func(earlier sequenceChange) bool {
		switch {
		case earlier.key != request.key:
			return false
		case isPassed:
			return !isEqual && earlier.kind == sequenceValues
		}
		isPassed, isEqual = earlier.kind == sequenceAssignment, earlier.valueRequest == request
		return true
	})
}
