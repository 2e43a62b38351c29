package recordstore

import (
	"bytes"
	"slices"
)

const (
	// maxScannedTailLength is the most unsorted records that a lookup compares one by one.
	maxScannedTailLength = 8
	// minFilteredCount is the number of records from which a filter saves most lookups from sorting the tail.
	minFilteredCount = 128
)

// index holds the records in memory whose keys have one index ID. They are sorted only when something reads them, into
// runs that at least double in length toward the oldest. Records that arrive in key order are never sorted.
type index struct {
	// lowestKey, highestKey and flags, the union of the tags' flags, also cover the records on disk.
	lowestKey, highestKey []byte
	flags                 uint8
	// locations holds the runs, oldest first, and from sortedCount on the unsorted tail.
	locations   []location
	sortedCount int
	// runStarts has the start of each run but the first.
	runStarts []int
	// filter is nil, or covers locations.
	filter filter
}

func (i *index) add(records *arena, at location) {
	key, count := records.getKey(at), len(i.locations)
	isHighest := bytes.Compare(key, i.highestKey) > 0
	if isHighest {
		i.highestKey = key
	} else if bytes.Compare(key, i.lowestKey) < 0 {
		i.lowestKey = key
	}
	if i.sortedCount == count && (isHighest || count == 0 || bytes.Compare(key, records.getKey(i.locations[count-1])) >= 0) {
		i.sortedCount++
	}
	i.locations = append(i.locations, at)
	if count >= i.filter.getCapacity() {
		i.filter = nil
	} else {
		i.filter.add(hashKey(key))
	}
}

// getRun returns the run with the given ordinal, which is at most len(i.runStarts).
func (i *index) getRun(ordinal int) []location {
	start, end := 0, i.sortedCount
	if ordinal > 0 {
		start = i.runStarts[ordinal-1]
	}
	if ordinal < len(i.runStarts) {
		end = i.runStarts[ordinal]
	}
	return i.locations[start:end]
}

// sortTail makes the tail a run.
func (i *index) sortTail(records *sorter) {
	if i.sortedCount == len(i.locations) {
		return
	}
	records.sort(i.locations[i.sortedCount:])
	i.runStarts, i.sortedCount = append(i.runStarts, i.sortedCount), len(i.locations)
	for count := len(i.runStarts); count > 0; count-- {
		older, newer := i.getRun(count-1), i.getRun(count)
		if len(older) > 2*len(newer) {
			break
		}
		records.merge(older[:len(older)+len(newer)], len(older))
		i.runStarts = i.runStarts[:count-1]
	}
}

// prepareLookup reports false if key is certainly not in memory. Otherwise it leaves a short tail.
func (i *index) prepareLookup(records *sorter, key []byte) bool {
	hasLongTail := len(i.locations)-i.sortedCount > maxScannedTailLength
	if i.filter == nil && hasLongTail && len(i.locations) >= minFilteredCount {
		i.filter = newFilter(4 * len(i.locations))
		for batch := range slices.Chunk(i.locations, stepBatchSize) {
			for _, at := range batch {
				i.filter.add(hashKey(records.arena.getKey(at)))
			}
			records.step(len(batch))
		}
	}
	if i.filter != nil && !i.filter.mayContain(hashKey(key)) {
		return false
	}
	if hasLongTail {
		i.sortTail(records)
	}
	return true
}
