package exec

import (
	"bytes"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Approximate costs of storage work, in nanoseconds.
const (
	roundTripTime   = 60_000
	seekTime        = 2_000
	scannedPairTime = 200
	// minLoadTime is the cost of lookups from which loading the index starts.
	minLoadTime = 1_000_000
	// maxIndexCacheSize is the size in bytes at which loading is abandoned.
	maxIndexCacheSize = 32 << 20
)

// indexCache replaces the lookups of a join or a correlated subquery by one scan, when they turn out to be many.
//
// The planner has no statistics, so it always chooses the index. The cache spends as much on loading the whole index
// as the lookups have cost so far. A query therefore costs at most about twice as much as the better strategy.
type indexCache struct {
	execution *execution
	whole     kv.Read
	remaining kv.Read
	pairTime  int // The cost of reading one pair.
	// credit is the cost of the lookups that has not been matched by loading.
	credit int
	pairs  []kv.Pair
	// positions finds a key in pairs. It is built by the first point read of the complete cache.
	positions   map[string]int32
	isComplete  bool
	isAbandoned bool
	memory      memoryCharge
}

// newIndexCache returns nil where reading the whole index would widen a writer's read set, or cannot pay.
func (e *execution) newIndexCache(node *plan.Scan) *indexCache {
	if !node.IsCorrelated || e.statement == nil || e.statement.ModifiesData || e.statement.LocksRows {
		return nil
	}
	span := keys.MakeIndexSpan(node.Index.ID)
	whole := kv.Read{Start: span.Start, End: span.End, Follow: node.FollowsEntries()}
	cache := &indexCache{execution: e, whole: whole, remaining: whole, pairTime: scannedPairTime,
		memory: memoryCharge{execution: e}}
	if whole.Follow {
		cache.pairTime += seekTime
	}
	e.onClose(cache.reset)
	return cache
}

func (c *indexCache) reset() {
	c.remaining, c.credit, c.pairs, c.isComplete, c.isAbandoned = c.whole, 0, nil, false, false
	c.positions = nil
	c.memory.clear()
}

// recordRequest accounts for one round trip of lookups, and loads more of the index if they have paid for it.
func (c *indexCache) recordRequest(readCount, pairCount int) error {
	c.credit += roundTripTime + readCount*seekTime + pairCount*c.pairTime
	for c.credit >= minLoadTime && !c.isComplete && !c.isAbandoned {
		c.remaining.Limit = c.credit / c.pairTime
		results, err := c.execution.read([]kv.Read{c.remaining}, kv.LockNone)
		if err != nil {
			return err
		}
		loaded := results[0].Pairs
		if size := measurePairs(loaded) + len(loaded)*keyOverheadSize; c.memory.size+size > maxIndexCacheSize || c.memory.grow(size) != nil {
			c.reset()
			c.isAbandoned = true
			return nil
		}
		c.pairs = append(c.pairs, loaded...)
		c.credit -= roundTripTime + len(loaded)*c.pairTime
		c.isComplete = !c.remaining.Advance(results[0])
	}
	return nil
}

// find returns the result of read from the complete cache.
func (c *indexCache) find(read kv.Read) []kv.Pair {
	if read.End == nil {
		return c.findKey(read.Start)
	}
	pairs := c.pairs[searchPairs(c.pairs, read.Start):]
	if pairs = pairs[:searchPairs(pairs, read.End)]; read.Reverse {
		pairs = slices.Clone(pairs)
		slices.Reverse(pairs)
	}
	return pairs
}

func (c *indexCache) findKey(key []byte) []kv.Pair {
	if c.positions == nil {
		c.positions = make(map[string]int32, len(c.pairs))
		for position := range c.pairs {
			c.positions[types.NewBytes(c.pairs[position].Key).Text()] = int32(position)
		}
	}
	if position, ok := c.positions[string(key)]; ok {
		return c.pairs[position : position+1]
	}
	return nil
}

// searchPairs returns the number of pairs below key.
func searchPairs(pairs []kv.Pair, key []byte) int {
	return sort.Search(len(pairs), func(i int) bool { return bytes.Compare(pairs[i].Key, key) >= 0 })
}
