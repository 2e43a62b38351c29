package table

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"
	"time"
)

// rowIDGenerator issues the keys of rows without a primary key, with no coordination between nodes: a nanosecond
// timestamp that strictly increases within the process, then a random process ID. Rows therefore scan in insertion
// order, up to the clock skew between query nodes, and uniqueness does not depend on any clock.
type rowIDGenerator struct {
	lastTimestamp atomic.Int64
	processID     [8]byte
}

var rowIDs = newRowIDGenerator()

func newRowIDGenerator() *rowIDGenerator {
	generator := new(rowIDGenerator)
	rand.Read(generator.processID[:])
	return generator
}

func (g *rowIDGenerator) appendRowID(key []byte) []byte {
	now := time.Now().UnixNano()
	for {
		last := g.lastTimestamp.Load()
		if timestamp := max(now, last+1); g.lastTimestamp.CompareAndSwap(last, timestamp) {
			return append(binary.BigEndian.AppendUint64(key, uint64(timestamp)), g.processID[:]...)
		}
	}
}
