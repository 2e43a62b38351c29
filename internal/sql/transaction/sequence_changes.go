package transaction

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
)

// maxSequenceChangeCount bounds the changes that one execution of a retry scope records.
const maxSequenceChangeCount = 4096

// sequenceChange is a setval, or calls of nextval that have returned consecutive values.
type sequenceChange struct {
	valueRequest
	first, increment int64
	allocatedCount   int
	// version is kv.Txn.GetSequenceVersion.
	version kv.Version
	// followsRead is set if the transaction had read or locked when it allocated one of the values.
	followsRead bool
}

func (c *sequenceChange) getNextValue() int64 { return c.first + int64(c.allocatedCount)*c.increment }

// sequenceChanges lets the retry of a retry scope repeat the results of a sequence that the retry scope has set. A second setval would
// move the sequence back below the values that other sessions have taken since the first.
type sequenceChanges struct {
	// current are those of the running execution, and earlier those of previous ones that it has not reached.
	current, earlier []sequenceChange
	// omittedCounts has the number of values of each sequence that did not fit in current.
	omittedCounts map[int64]int
	// states are the results of the running execution's reads, and earlierStates those that a restart has yet to repeat.
	states, earlierStates []sequenceStateRead
}

type sequenceStateRead struct {
	id    uint32
	state kv.SequenceState
}

// readState repeats the result of an execution whose values are kept, since read would see that execution's changes.
func (c *sequenceChanges) readState(id uint32, read func() (kv.SequenceState, error)) (state kv.SequenceState, err error) {
	if index := slices.IndexFunc(c.earlierStates, func(earlier sequenceStateRead) bool { return earlier.id == id }); index >= 0 {
		state = c.earlierStates[index].state
		c.earlierStates = slices.Delete(c.earlierStates, index, index+1)
	} else if state, err = read(); err != nil {
		return state, err
	}
	if len(c.states) < maxSequenceChangeCount {
		c.states = append(c.states, sequenceStateRead{id, state})
	}
	return state, nil
}

// add reports false, and only counts the values of change, if the list is full.
func (c *sequenceChanges) add(change sequenceChange) bool {
	index := len(c.current) - 1
	for index >= 0 && c.current[index].key != change.key {
		index--
	}
	if index >= 0 && change.kind == sequenceValues {
		last := &c.current[index]
		if last.kind == sequenceValues && last.increment == change.increment && last.version == change.version && last.getNextValue() == change.first {
			last.allocatedCount, last.followsRead = last.allocatedCount+change.allocatedCount, last.followsRead || change.followsRead
			return true
		}
	}
	if len(c.current) == maxSequenceChangeCount {
		if c.omittedCounts == nil {
			c.omittedCounts = map[int64]int{}
		}
		c.omittedCounts[change.key] += change.allocatedCount
		return false
	}
	c.current = append(c.current, change)
	return true
}

// rewind precedes a retry. Unless keepsValues is set, a sequence that the retry scope has not set allocates new values.
func (c *sequenceChanges) rewind(keepsValues bool) {
	changes, isSet := slices.Concat(c.current, c.earlier), map[int64]bool{}
	for _, change := range changes {
		isSet[change.key] = isSet[change.key] || change.kind == sequenceAssignment
	}
	if keepsValues {
		*c = sequenceChanges{earlier: changes, omittedCounts: c.omittedCounts, earlierStates: c.states}
	} else {
		*c = sequenceChanges{earlier: slices.DeleteFunc(changes, func(change sequenceChange) bool { return !isSet[change.key] })}
	}
}

// takeValues returns at most count values that an earlier execution has allocated from the sequence key, or none.
func (c *sequenceChanges) takeValues(key int64, count int) (taken sequenceChange) {
	index := slices.IndexFunc(c.earlier, func(earlier sequenceChange) bool { return earlier.key == key })
	if index < 0 || c.earlier[index].kind != sequenceValues {
		return taken
	}
	run := &c.earlier[index]
	taken = *run
	taken.allocatedCount = min(count, run.allocatedCount)
	run.first, run.allocatedCount = taken.getNextValue(), run.allocatedCount-taken.allocatedCount
	if run.allocatedCount == 0 {
		c.earlier = slices.Delete(c.earlier, index, index+1)
	}
	return taken
}

// countValues returns the number of values that changes have allocated from the sequence key.
func countValues(changes []sequenceChange, key int64) (count int) {
	for _, change := range changes {
		if change.key == key {
			count += change.allocatedCount
		}
	}
	return count
}

// hasAssignment reports whether any execution of the retry scope has set the sequence key.
func (c *sequenceChanges) hasAssignment(key int64) bool {
	isAssignment := func(change sequenceChange) bool { return change.key == key && change.kind == sequenceAssignment }
	return slices.ContainsFunc(c.current, isAssignment) || slices.ContainsFunc(c.earlier, isAssignment)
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
