package ingress

import (
	"hash/crc32"
	"math"
	"time"
)

const (
	// shareTimeConstant is the age at which an arrival counts 1/e.
	shareTimeConstant = time.Second
	// counterCount bounds the memory of one attribute. Values whose hashes collide share a counter.
	counterCount = 4096
)

// The attributes of a connection. The name is the TLS server name for a key exchange, and the database for a login.
const (
	attributePeer = iota
	attributeSource
	attributePort
	attributeName
	attributeCount
)

// attributes holds results of hashAttribute. An unknown value is zero, as the empty one is.
type attributes [attributeCount]uint16

func hashAttribute(value string) uint16 {
	return uint16(crc32.ChecksumIEEE([]byte(value)) % counterCount)
}

// decayingCounter counts recent events.
type decayingCounter struct {
	count      float64
	updateTime time.Duration
}

func (c *decayingCounter) increment(now time.Duration) float64 {
	c.count, c.updateTime = 1+c.count*math.Exp(min(0, float64(c.updateTime-now))/float64(shareTimeConstant)), now
	return c.count
}

// shareTable estimates which part of the recent arrivals has had each value of each attribute.
type shareTable struct {
	total    decayingCounter
	counters [attributeCount][counterCount]decayingCounter
}

// recordArrival returns the shares of values, each between 0 and 1.
func (t *shareTable) recordArrival(values attributes, now time.Duration) (shares [attributeCount]float64) {
	totalCount := t.total.increment(now)
	for index, value := range values {
		shares[index] = t.counters[index][value].increment(now) / totalCount
	}
	return shares
}
