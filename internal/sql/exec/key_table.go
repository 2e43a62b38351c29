package exec

import (
	"math/rand/v2"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	initialSlotCount = 16
	// keyOverheadSize covers the slots of one key at the lowest load factor.
	keyOverheadSize = 40
)

var integerFamilies = []types.Family{
	types.FamilyBool, types.FamilyInt, types.FamilyOID, types.FamilyDate, types.FamilyTime, types.FamilyTimestamp, types.FamilyTimestampTZ,
}

// keyTable numbers distinct keys in the order of their insertion. NULL equals NULL.
//
// It is an open-addressing table with linear probing. The high bits of a key's hash select its slot.
type keyTable struct {
	keys        *rowBuffer
	keyTypes    []*types.Type
	comparators []func(a, b types.Datum) int
	slots       []keySlot
	// isInteger is set if a key is one integer. Its hash then identifies it, so a probe need not read the key.
	isInteger bool
	// touchedSum keeps the loads of touch from being optimized away.
	touchedSum uint32
}

// keySlot is empty if number is 0.
type keySlot struct {
	hashHigh, hashLow uint32
	number            uint32 // The key's number plus one.
}

// integerHashSeed is random, so that a tenant cannot choose colliding values.
var integerHashSeed = rand.Uint64()

// hashInteger is a bijection: each step can be undone.
func hashInteger(value int64) uint64 {
	hash := (uint64(value) ^ integerHashSeed) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>32) * 0xd6e8feb86659fd93
}

func (e *execution) newKeyTable(keyTypes []*types.Type) *keyTable {
	table := &keyTable{keys: e.newRowBuffer(len(keyTypes)), keyTypes: keyTypes, comparators: listComparators(keyTypes)}
	table.isInteger = len(keyTypes) == 1 && slices.Contains(integerFamilies, keyTypes[0].Family)
	e.addCloser(table.reset)
	return table
}

func listComparators(keyTypes []*types.Type) []func(a, b types.Datum) int {
	comparators := make([]func(a, b types.Datum) int, len(keyTypes))
	for i, keyType := range keyTypes {
		comparators[i] = keyType.GetComparator()
	}
	return comparators
}

// equalKeys reports whether two keys are not distinct.
func equalKeys(comparators []func(a, b types.Datum) int, a, b []types.Datum) bool {
	for i, compare := range comparators {
		if a[i].IsNull() != b[i].IsNull() || !a[i].IsNull() && compare(a[i], b[i]) != 0 {
			return false
		}
	}
	return true
}

func hasNull(values []types.Datum) bool { return slices.ContainsFunc(values, types.Datum.IsNull) }

func (t *keyTable) reset() {
	t.keys.reset()
	t.slots = resetSlice(t.slots)
}

func (t *keyTable) getHomeSlot(hashHigh uint32) int {
	return int(uint64(hashHigh) * uint64(len(t.slots)) >> 32)
}

func (t *keyTable) hashKey(key []types.Datum) (hash uint64) {
	if t.isInteger {
		return hashInteger(key[0].GetInt())
	}
	for i, keyType := range t.keyTypes {
		hash = keyType.Hash(hash, key[i])
	}
	return hash
}

// prefetchSlot loads the slot of key into the processor's cache. The misses of consecutive calls overlap.
func (t *keyTable) prefetchSlot(key []types.Datum) {
	if len(t.slots) > 0 {
		t.touchedSum += t.slots[t.getHomeSlot(uint32(t.hashKey(key)>>32))].number
	}
}

func (t *keyTable) getProbeStepCount() int {
	if t.isInteger {
		return 1
	}
	return 3 + 3*len(t.keyTypes)
}

// probe returns the slot that holds key or would, with the key's hash, and the key's number or -1.
func (t *keyTable) probe(key []types.Datum) (slot int, hash uint64, number int) {
	// NULL shares the hash of 0.
	isExact := t.isInteger && key[0].GetInt() != 0
	t.keys.memory.execution.meter.CountSteps(t.getProbeStepCount())
	hash = t.hashKey(key)
	for slot = t.getHomeSlot(uint32(hash >> 32)); t.slots[slot].number != 0; slot = (slot + 1) & (len(t.slots) - 1) {
		if entry := &t.slots[slot]; entry.hashHigh == uint32(hash>>32) && entry.hashLow == uint32(hash) {
			if number = int(entry.number) - 1; isExact || equalKeys(t.comparators, t.keys.getRow(number), key) {
				return slot, hash, number
			}
		}
	}
	return slot, hash, -1
}

// find returns the number of key, or -1.
func (t *keyTable) find(key []types.Datum) int {
	if t.keys.rowCount == 0 {
		return -1
	}
	_, _, number := t.probe(key)
	return number
}

// insert returns the number of key, and whether it had to be added. It does not retain the slice.
func (t *keyTable) insert(key []types.Datum) (number int, isNew bool, err error) {
	if 8*t.keys.rowCount >= 5*len(t.slots) {
		t.grow()
	}
	slot, hash, number := t.probe(key)
	if number >= 0 {
		return number, false, nil
	}
	number = t.keys.rowCount
	t.slots[slot] = keySlot{uint32(hash >> 32), uint32(hash), uint32(number + 1)}
	if err := t.keys.appendRow(key); err != nil {
		return 0, false, err
	}
	return number, true, t.keys.memory.grow(keyOverheadSize)
}

func (t *keyTable) grow() {
	previous := t.slots
	if len(previous) == 0 {
		t.slots = append(previous, make([]keySlot, initialSlotCount)...)
		return
	}
	t.slots = make([]keySlot, 2*len(previous))
	mask := len(t.slots) - 1
	for _, entry := range previous {
		if entry.number == 0 {
			continue
		}
		slot := t.getHomeSlot(entry.hashHigh)
		for t.slots[slot].number != 0 {
			slot = (slot + 1) & mask
		}
		t.slots[slot] = entry
	}
}

// noRow ends a chain of a rowIndex.
const noRow = -1

// rowIndex is a hash table of rows. The rows of one key are chained in the order of their insertion.
type rowIndex struct {
	keys   *keyTable
	rows   *rowBuffer
	chains []rowChain // By key number.
	links  []int32    // By row: the next row with the same key.
}

type rowChain struct{ first, last int32 }

func (e *execution) newRowIndex(keyTypes []*types.Type, width int) *rowIndex {
	index := &rowIndex{keys: e.newKeyTable(keyTypes), rows: e.newRowBuffer(width)}
	e.addCloser(index.reset)
	return index
}

func (x *rowIndex) reset() {
	x.keys.reset()
	x.rows.reset()
	x.chains, x.links = resetSlice(x.chains), resetSlice(x.links)
}

// linkLastRow files the row that was just appended to x.rows under key. A key with a NULL matches nothing.
func (x *rowIndex) linkLastRow(key []types.Datum) error {
	row := int32(len(x.links))
	x.links = append(x.links, noRow)
	if hasNull(key) {
		return nil
	}
	number, isNew, err := x.keys.insert(key)
	switch {
	case err != nil:
		return err
	case isNew:
		x.chains = append(x.chains, rowChain{row, row})
	default:
		x.links[x.chains[number].last], x.chains[number].last = row, row
	}
	return nil
}

// findFirst returns the first row with the given key, or noRow.
func (x *rowIndex) findFirst(key []types.Datum) int32 {
	if number := x.keys.find(key); number >= 0 {
		return x.chains[number].first
	}
	return noRow
}
