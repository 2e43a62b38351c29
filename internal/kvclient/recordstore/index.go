package recordstore

import (
	"bytes"
	"slices"
)

const (
	// maxScannedTailLength is the most unsorted records that a lookup compares one by one.
	maxScannedTailLength = 8
	// minHashedCount is the number of records from which a hash table saves most lookups from sorting the tail.
	minHashedCount = 128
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
	// newest is nil, or covers locations.
	newest hashTable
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
	if count >= i.newest.getCapacity() {
		i.newest = nil
	} else {
		i.newest.set(records, at)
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
	records.sort(i.locations[i.sortedCount:], getCommonPrefixLength(i.lowestKey, i.highestKey))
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

func getCommonPrefixLength(left, right []byte) (length int) {
	for length < min(len(left), len(right)) && left[length] == right[length] {
		length++
	}
	return length
}

// find returns the newest version of key whose tag isAccepted, or nil.
func (i *index) find(records *sorter, key []byte, isAccepted func(Tag) bool) (Record, error) {
	hasLongTail := len(i.locations)-i.sortedCount > maxScannedTailLength
	if i.newest == nil && hasLongTail && len(i.locations) >= minHashedCount {
		i.buildHashTable(records)
	}
	if i.newest != nil {
		if record := i.newest.get(records.arena, key); record == nil || isAccepted(record.GetTag()) {
			return record, records.err
		}
	}
	if hasLongTail {
		i.sortTail(records)
	}
	for _, at := range slices.Backward(i.locations[i.sortedCount:]) {
		if record := records.arena.get(at); bytes.Equal(record.GetKey(), key) && isAccepted(record.GetTag()) {
			return record, records.err
		}
	}
	for ordinal := len(i.runStarts); ordinal >= 0 && records.err == nil; ordinal-- {
		if found, err := findInRun(cursor{arena: records.arena, locations: i.getRun(ordinal)}, key, isAccepted); found != nil || err != nil {
			return found, err
		}
	}
	return nil, records.err
}

// buildHashTable relies on each key's versions being in order of age, as they are within and across runs.
func (i *index) buildHashTable(records *sorter) {
	i.newest = newHashTable(2 * len(i.locations))
	for batch := range slices.Chunk(i.locations, stepBatchSize) {
		for _, at := range batch {
			i.newest.set(records.arena, at)
		}
		records.step(4 * len(batch))
	}
}
