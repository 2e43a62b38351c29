package mvcc

import (
	"hash/maphash"
	"math"
)

var keyFilterSeed = maphash.MakeSeed()

// keyFilter is a Bloom filter for the few keys of a small commit. A key sets one bit in each word.
type keyFilter [4]uint64

var fullKeyFilter = keyFilter{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}

func (f *keyFilter) addKey(key []byte) {
	hash := maphash.Bytes(keyFilterSeed, key)
	for index := range f {
		f[index] |= 1 << (hash >> (8 * index) % 64)
	}
}

func (f *keyFilter) addChunk(chunk *Chunk) {
	intents := chunk.intents.Load()
	if !chunk.isInline || intents == nil {
		*f = fullKeyFilter
		return
	}
	for index := range *intents {
		f.addKey((*intents)[index].Key)
	}
}

// mayContain is true if f has every key of subset.
func (f *keyFilter) mayContain(subset *keyFilter) bool {
	return subset[0]&^f[0]|subset[1]&^f[1]|subset[2]&^f[2]|subset[3]&^f[3] == 0
}
