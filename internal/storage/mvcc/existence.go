package mvcc

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
)

// Existence records whether a key had a record, for a later CacheScope.IsCurrent. The zero value records nothing.
type Existence struct {
	// Cost is what a Reader charges for the same read.
	Cost      admission.Cost
	IsPresent bool

	fingerprint uint16
	nonce       uint64
	stripe      *cacheStripe
	changeCount uint64
}

var recordBufferPool = sync.Pool{New: func() any { return new([maxCachedRecordSize]byte) }}

// StartAbsence returns what to record if a read of key, which must follow, finds no record.
func (s CacheScope) StartAbsence(dataPrefix, key []byte) Existence {
	stripe, fingerprint := s.Cache.getStripe(s.appendKey(make([]byte, 0, 128), dataPrefix, key))
	return Existence{Cost: admission.SeekCost, fingerprint: fingerprint, nonce: s.Nonce, stripe: stripe, changeCount: stripe.getChangeCount()}
}

// FindAbsence returns the zero Existence if key has a record or the read fails.
func (s CacheScope) FindAbsence(engine *pebble.DB, dataPrefix, key []byte) Existence {
	absence := s.StartAbsence(dataPrefix, key)
	// DB.Get expects a key to exist, so it skips the last level's filters and reads a data block.
	iterator, err := engine.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return Existence{}
	}
	isFound := iterator.SeekPrefixGE(slices.Concat(keys.DataSpace[:], dataPrefix, key))
	if iterator.Close() != nil || isFound {
		return Existence{}
	}
	return absence
}

// IsGap reports true only if no key from firstKey to lastKey has a record or a tombstone.
func IsGap(engine *pebble.DB, dataPrefix, firstKey, lastKey []byte) bool {
	start := slices.Concat(keys.DataSpace[:], dataPrefix, firstKey)
	iterator, err := engine.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: slices.Concat(keys.DataSpace[:], dataPrefix, lastKey, []byte{0})})
	if err != nil {
		return false
	}
	// The limit stops the iterator at the first key above start, even if that is deleted.
	state := iterator.SeekGEWithLimit(start, keys.MakeSuccessor(start))
	return iterator.Close() == nil && state == pebble.IterExhausted
}

// FindPresence returns the zero Existence if key has no record that the cache can hold, or the read fails.
func (s CacheScope) FindPresence(engine *pebble.DB, dataPrefix, key []byte) Existence {
	presence, buffer := s.StartAbsence(dataPrefix, key), recordBufferPool.Get().(*[maxCachedRecordSize]byte)
	defer recordBufferPool.Put(buffer)
	record, err := s.appendRecord(buffer[:0], dataPrefix, key, func(extended []byte) ([]byte, error) {
		value, closer, err := engine.Get(slices.Concat(keys.DataSpace[:], dataPrefix, key))
		if err != nil {
			return extended, err
		} else if len(value) <= maxCachedRecordSize {
			extended = append(extended, value...)
		}
		return extended, closer.Close()
	})
	if err != nil || len(record) == 0 {
		return Existence{}
	}
	presence.IsPresent, presence.Cost = true, presence.Cost+admission.ReadByteCost*admission.Cost(len(record))
	return presence
}

// IsCurrent reports true only if no change of the key has been recorded since existence was read.
func (s CacheScope) IsCurrent(existence Existence) bool {
	return existence.nonce == s.Nonce && !existence.stripe.mayHaveChanged(existence.fingerprint, existence.changeCount)
}
