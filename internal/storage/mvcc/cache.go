package mvcc

import (
	"encoding/binary"
	"hash/maphash"
	"sync"

	"github.com/VictoriaMetrics/fastcache"
)

// maxCachedRecordSize keeps a few large rows from evicting many small ones.
const maxCachedRecordSize = 4 << 10

// Cache holds the records of recently read or updated keys, outside the Go heap. An entry belongs to one leadership,
// through which every change of its key passes. Scans bypass it. It holds no absent key, so an insert need not touch it.
type Cache struct {
	entries *fastcache.Cache
	seed    maphash.Seed
	stripes [8192]cacheStripe
}

// cacheStripe keeps a reader from storing a record that was replaced while it read the engine.
type cacheStripe struct {
	mutex       sync.Mutex
	changeCount uint64
	// fingerprints is a ring buffer that identifies the keys of the last changes.
	fingerprints [8]uint16
}

func (s *cacheStripe) addChangeLocked(fingerprint uint16) {
	s.fingerprints[s.changeCount%uint64(len(s.fingerprints))] = fingerprint
	s.changeCount++
}

// mayHaveChanged is true if a key with fingerprint has changed since getChangeCount returned changeCount.
func (s *cacheStripe) mayHaveChanged(fingerprint uint16, changeCount uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	const capacity = uint64(len(s.fingerprints))
	for ; changeCount < s.changeCount; changeCount++ {
		if s.changeCount-changeCount > capacity || s.fingerprints[changeCount%capacity] == fingerprint {
			return true
		}
	}
	return false
}

func (s *cacheStripe) getChangeCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changeCount
}

// NewCache returns a cache that grows to about size bytes.
func NewCache(size int) *Cache { return &Cache{entries: fastcache.New(size), seed: maphash.MakeSeed()} }

// Close releases the cache's memory.
func (c *Cache) Close() { c.entries.Reset() }

// CacheScope is the part of a Cache that one leadership uses.
type CacheScope struct {
	Cache *Cache
	Nonce uint64
}

func (s CacheScope) appendKey(buffer, dataPrefix, key []byte) []byte {
	return append(append(binary.LittleEndian.AppendUint64(buffer, s.Nonce), dataPrefix...), key...)
}

func (c *Cache) getStripe(cacheKey []byte) (_ *cacheStripe, fingerprint uint16) {
	hash := maphash.Bytes(c.seed, cacheKey)
	return &c.stripes[hash%uint64(len(c.stripes))], uint16(hash >> 48)
}

// appendRecord appends the encoded record of key to buffer: the cached one, or else the one that load appends.
func (s CacheScope) appendRecord(buffer, dataPrefix, key []byte, load func([]byte) ([]byte, error)) ([]byte, error) {
	cacheKey := s.appendKey(make([]byte, 0, 128), dataPrefix, key)
	if extended, isFound := s.Cache.entries.HasGet(buffer, cacheKey); isFound {
		return extended, nil
	}
	stripe, _ := s.Cache.getStripe(cacheKey)
	changeCount := stripe.getChangeCount()
	extended, err := load(buffer)
	if encoded := extended[len(buffer):]; err == nil && len(encoded) > 0 && len(encoded) <= maxCachedRecordSize {
		stripe.mutex.Lock()
		if stripe.changeCount == changeCount {
			s.Cache.entries.Set(cacheKey, encoded)
		}
		stripe.mutex.Unlock()
	}
	return extended, err
}

// RecordInsert is Update for a key that had no record.
func (s CacheScope) RecordInsert(dataPrefix, key []byte) {
	stripe, fingerprint := s.Cache.getStripe(s.appendKey(make([]byte, 0, 128), dataPrefix, key))
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.addChangeLocked(fingerprint)
}

// Update must follow every applied change of key, before anything relies on that change. A version of zero means that
// the new record is not known.
func (s CacheScope) Update(dataPrefix, key []byte, record *Record) {
	cacheKey := s.appendKey(make([]byte, 0, 128), dataPrefix, key)
	stripe, fingerprint := s.Cache.getStripe(cacheKey)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.addChangeLocked(fingerprint)
	if record.Version == 0 || !record.Exists() || len(record.Value) > maxCachedRecordSize {
		s.Cache.entries.Del(cacheKey)
	} else {
		s.Cache.entries.Set(cacheKey, record.append(make([]byte, 0, 512)))
	}
}
