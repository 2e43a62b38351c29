package pagetree

import (
	"bytes"
	"encoding/binary"
)

// offsetSize is that of one element of a page's offset table.
const offsetSize = 4

// page is an immutable sorted list of entries without pointers. It starts with a table of offsets: those of each entry's key and
// value, and then the page's length. The empty page has no entry.
type page []byte

func makePage(entries []Entry) page {
	tableSize := (2*len(entries) + 1) * offsetSize
	built := make(page, tableSize, offsetSize+getEntriesSize(entries))
	for index, entry := range entries {
		binary.LittleEndian.PutUint32(built[2*index*offsetSize:], uint32(len(built)))
		built = append(built, entry.Key...)
		binary.LittleEndian.PutUint32(built[(2*index+1)*offsetSize:], uint32(len(built)))
		built = append(built, entry.Value...)
	}
	binary.LittleEndian.PutUint32(built[tableSize-offsetSize:], uint32(len(built)))
	return built
}

// getEntriesSize returns the bytes that entries take in a page.
func getEntriesSize(entries []Entry) (size int) {
	for index := range entries {
		size += 2*offsetSize + len(entries[index].Key) + len(entries[index].Value)
	}
	return size
}

func (p page) getCount() int {
	if len(p) == 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(p)) / (2 * offsetSize)
}

// getString returns the bytes between two consecutive offsets.
func (p page) getString(offsetIndex int) []byte {
	offsets := binary.LittleEndian.Uint64(p[offsetIndex*offsetSize:])
	return p[uint32(offsets) : offsets>>32 : offsets>>32]
}

func (p page) getKey(index int) []byte { return p.getString(2 * index) }

func (p page) getValue(index int) []byte { return p.getString(2*index + 1) }

// search returns the number of entries below key, and whether the next one has key.
func (p page) search(key []byte) (index int, isFound bool) {
	for end := p.getCount(); index < end; {
		middle := (index + end) / 2
		switch order := bytes.Compare(p.getKey(middle), key); {
		case order == 0:
			return middle, true
		case order < 0:
			index = middle + 1
		default:
			end = middle
		}
	}
	return index, false
}

// appendEntries appends the entries [start, end).
func (p page) appendEntries(entries []Entry, start, end int) []Entry {
	for index := start; index < end; index++ {
		entries = append(entries, Entry{p.getKey(index), p.getValue(index)})
	}
	return entries
}
