package exec

import (
	"bytes"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Approximate costs of storage work, in nanoseconds.
const (
	roundTripTime   = 60_000
	seekTime        = 4_000
	scannedPairTime = 500
	// minLoadTime is the cost of lookups from which loading the index starts.
	minLoadTime = 2_000_000
	// maxIndexCacheSize is the size in bytes at which loading is abandoned.
	maxIndexCacheSize = 64 << 20
)

// indexCache replaces the lookups of a join or a correlated subquery by one scan, when they turn out to be many.
//
// The planner has no statistics, so it always chooses the index. The cache spends as much on loading the whole index
// as the lookups have cost so far. A query therefore costs at most about twice as much as the better strategy.
type indexCache struct {
	execution *execution
	whole     kv.Read
	remaining kv.Read
	// entryBuilder is set if the entries are derived from a scan of the table, which is far cheaper than following them.
	entryBuilder *entryBuilder
	// lookedUpPairTime and loadedPairTime are the costs of one pair of a lookup and of whole.
	lookedUpPairTime, loadedPairTime int
	// credit is the cost of the lookups that has not been matched by loading.
	credit int
	pairs  []kv.Pair
	// positions finds a key in pairs. It is built by the first point read of the complete cache.
	positions    map[string]int32
	positionSize int // The memory of one element of positions, or 0 if there will be none.
	isComplete   bool
	isAbandoned  bool
	memory       memoryCharge
}

// newIndexCache returns nil where reading the whole index would widen a writer's read set, or cannot pay.
func (e *execution) newIndexCache(node *plan.Scan) *indexCache {
	if !node.IsCorrelated || e.statement == nil || e.statement.ModifiesData || e.statement.LocksRows {
		return nil
	}
	cache := &indexCache{execution: e, lookedUpPairTime: scannedPairTime, memory: memoryCharge{execution: e}}
	if node.IsPointLookup() {
		cache.positionSize = keyOverheadSize
	}
	indexID := node.Index.ID
	if node.FollowsEntries() {
		cache.lookedUpPairTime += seekTime
		cache.entryBuilder = e.newEntryBuilder(node)
	}
	cache.loadedPairTime = cache.lookedUpPairTime
	if cache.entryBuilder != nil {
		indexID, cache.loadedPairTime = node.Table.Primary.ID, 2*scannedPairTime
	}
	span := keys.MakeIndexSpan(indexID)
	cache.whole = kv.Read{Start: span.Start, End: span.End, Follow: node.FollowsEntries() && cache.entryBuilder == nil}
	cache.remaining = cache.whole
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
	c.credit += roundTripTime + readCount*seekTime + pairCount*c.lookedUpPairTime
	for c.credit >= minLoadTime && !c.isComplete && !c.isAbandoned {
		c.remaining.Limit = c.credit / c.loadedPairTime
		results, err := c.execution.read([]kv.Read{c.remaining}, kv.LockNone)
		if err != nil {
			return err
		}
		loaded := results[0].Pairs
		if c.entryBuilder != nil {
			if loaded, err = c.entryBuilder.buildEntries(loaded); err != nil {
				return err
			}
		}
		if size := measurePairs(loaded) + len(loaded)*c.positionSize; c.memory.size+size > maxIndexCacheSize || c.memory.grow(size) != nil {
			c.reset()
			c.isAbandoned = true
			return nil
		}
		c.pairs = append(c.pairs, loaded...)
		c.credit -= roundTripTime + len(loaded)*c.loadedPairTime
		if c.isComplete = !c.remaining.Advance(results[0]); c.isComplete && c.entryBuilder != nil {
			return sortMetered(c.execution.meter, c.pairs, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
		}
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

// entryBuilder converts rows into the pairs that reading their entries in a secondary index would return, with only the
// columns that the scan needs. The keys equal the stored ones, so a read that started in storage can continue here.
type entryBuilder struct {
	execution *execution
	node      *plan.Scan
	decoder   *table.Decoder
	encoder   *table.IndexEncoder
	row       []types.Datum
}

// newEntryBuilder returns nil unless the index has an entry for every row, keyed by plain columns.
func (e *execution) newEntryBuilder(node *plan.Scan) *entryBuilder {
	index := node.Table.GetIndex(node.Index.OID)
	keyColumnIDs := index.GetKeyColumnIDs()
	if index.Predicate != "" || node.KeyColumn != 0 || slices.Contains(keyColumnIDs, 0) {
		return nil
	}
	// The encoder can fail only to compile an expression.
	encoder, _ := table.NewIndexEncoder(node.Table, index, nil)
	b := &entryBuilder{execution: e, node: node, encoder: encoder, row: e.newScratch(len(node.Columns))}
	slots := make([]int, len(node.Columns))
	for position, id := range node.Columns {
		if slots[position] = -1; id != 0 || slices.Contains(keyColumnIDs, node.Table.Columns[position].ID) {
			slots[position] = position
		}
	}
	b.decoder = table.NewDecoder(node.Table, slots)
	return b
}

func (b *entryBuilder) buildEntries(rows []kv.Pair) ([]kv.Pair, error) {
	// The entries share one array, so it is sliced only after it has stopped growing.
	var data []byte
	ends := make([][2]int, len(rows))
	for i, row := range rows {
		err := b.decoder.Decode(row.Value, b.row)
		if err == nil {
			data, err = b.encoder.AppendEntryKey(data, row.Key, b.row)
		}
		if err != nil {
			return nil, err
		}
		keyEnd := len(data)
		data = table.AppendRow(data, b.node.Table, b.row)
		ends[i] = [2]int{keyEnd, len(data)}
	}
	entries, start := make([]kv.Pair, len(rows)), 0
	for i, end := range ends {
		entries[i], start = kv.Pair{Key: data[start:end[0]], Value: data[end[0]:end[1]]}, end[1]
	}
	return entries, b.execution.meter.Step(2 * len(rows))
}
