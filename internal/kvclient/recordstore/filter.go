package recordstore

import (
	"hash/maphash"
	"math/bits"
)

// keysPerFilterWord gives about one false positive in 200 lookups.
const keysPerFilterWord = 4

var filterSeed = maphash.MakeSeed()

// filter is a Bloom filter that touches one word per key.
type filter []uint64

func newFilter(keyCount int) filter { return make(filter, keyCount/keysPerFilterWord+1) }

func hashKey(key []byte) uint64 { return maphash.Bytes(filterSeed, key) }

func (f filter) locate(hash uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f filter) add(hash uint64) {
	word, mask := f.locate(hash)
	*word |= mask
}

func (f filter) mayContain(hash uint64) bool {
	word, mask := f.locate(hash)
	return *word&mask == mask
}
