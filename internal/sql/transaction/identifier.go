package transaction

import (
	"math/rand/v2"
	"sync/atomic"
)

const processBitCount = 12

var (
	// lastIDTime is the time part of the latest result of AllocateID.
	lastIDTime atomic.Int64
	// processBits separate the IDs of two nodes, unless both have drawn the same value.
	processBits = rand.Int64N(1 << processBitCount)
)

// AllocateID returns the txid_current() of a transaction that starts at startTime, a timestamptz. It derives from the
// time because storage numbers only commits. The results of one process increase strictly, whatever its clock does.
func AllocateID(startTime int64) int64 {
	for {
		lastTime := lastIDTime.Load()
		nextTime := max(startTime, lastTime+1)
		if lastIDTime.CompareAndSwap(lastTime, nextTime) {
			return nextTime<<processBitCount | processBits
		}
	}
}
