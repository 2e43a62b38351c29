package recordstore

import (
	"bytes"
	"math/bits"
)

// hashTable maps keys to records, by linear probing. A slot is zero, or holds 32 bits of the key's hash, which are not
// zero, above the location.
type hashTable []uint64

func newHashTable(capacity int) hashTable { return make(hashTable, capacity*3/2+1) }

func (t hashTable) getCapacity() int { return len(t) * 2 / 3 }

// findSlot returns the slot of key, which is zero if there is none, and the hash bits that belong in it.
func (t hashTable) findSlot(records *arena, key []byte) (slot *uint64, hashBits uint64) {
	hash := hashKey(key)
	index, _ := bits.Mul64(hash, uint64(len(t)))
	for hashBits = (hash | 1) << 32; ; index++ {
		if index == uint64(len(t)) {
			index = 0
		}
		if slot = &t[index]; *slot == 0 || (*slot>>32 == hashBits>>32 && bytes.Equal(records.getKey(location(*slot)), key)) {
			return slot, hashBits
		}
	}
}

func (t hashTable) set(records *arena, at location) {
	slot, hashBits := t.findSlot(records, records.getKey(at))
	*slot = hashBits | uint64(at)
}

// get returns nil if the table has no record of key.
func (t hashTable) get(records *arena, key []byte) Record {
	if slot, _ := t.findSlot(records, key); *slot != 0 {
		return records.get(location(*slot))
	}
	return nil
}
