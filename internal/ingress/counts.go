package ingress

import (
	"hash/maphash"
	"math"
)

// nameKey is the hash of a TLS server name or of a database's name. Zero stands for none.
type nameKey uint64

var nameSeeds = [classCount]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// connectionCounts holds the number of open connections, with or without a session, that have queued a step under each name.
type connectionCounts map[nameKey]int32

// countConnection replaces *key, under which a connection is counted. It returns the number of other connections with name.
// The empty name stands for any number of databases.
func (c connectionCounts) countConnection(key *nameKey, class stepClass, name string) (otherCount int) {
	c.removeConnection(key)
	if name == "" {
		return math.MaxInt
	}
	*key = nameKey(maphash.String(nameSeeds[class], name) | 1)
	c[*key]++
	return int(c[*key] - 1)
}

func (c connectionCounts) removeConnection(key *nameKey) {
	if c[*key] > 1 {
		c[*key]--
	} else {
		delete(c, *key)
	}
	*key = 0
}
