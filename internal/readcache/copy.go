package readcache

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pagetree"
)

const (
	// maxStateCount is the number of recent states that a copy keeps. No transaction pins one: it continues at home instead.
	maxStateCount = 4
	// After a failed check, reads bypass the copy for a time that doubles with each further one.
	minBypassDuration, maxBypassDuration = 10 * time.Millisecond, time.Second
	// maxExtraCredit is the cost of a burst of writes, in reads, that a copy survives beyond that of its load.
	maxExtraCredit = 256
	// One in homeReadPeriod transactions reads at home, whose reply updates the hints on the budget, the size and the confirming voter.
	homeReadPeriod = 256
)

// state is a database's content at every version from firstVersion through lastVersion.
type state struct {
	tree                                     *pagetree.Tree
	firstVersion, lastVersion, schemaVersion kv.Version
	// unsharedSize is the memory of tree that the next state does not use.
	unsharedSize int
}

// databaseCopy follows one change stream, from its load until it is dropped.
type databaseCopy struct {
	database *database
	// missCount is the number of reads that have started the load.
	missCount int64

	mutex sync.Mutex
	// loadCost is in reads.
	loadCost int64
	// position is that of states[0].
	position                message.StreamPosition
	isDropped, isCatchingUp bool
	// credit is the reads less the cost of the writes. readCount counts all reads, of which sweptReadCount preceded sweptAt.
	credit, readCount, sweptReadCount int64
	txnCount                          int64
	bypassUntil, bypassDuration       time.Duration
	// states has the newest first. All are zero during the load, and after the drop.
	states  [maxStateCount]state
	sweptAt time.Duration
	// size is what the copy counts in Statistics.Size.
	size int64
}

func (c *databaseCopy) findStateLocked(target kvclient.CacheTarget) *state {
	if newest := &c.states[0]; newest.schemaVersion != target.SchemaVersion || newest.lastVersion < target.MinVersion {
		return nil
	} else if target.Snapshot == 0 {
		return newest
	}
	for index := range c.states {
		found := &c.states[index]
		if found.firstVersion <= target.Snapshot && target.Snapshot <= found.lastVersion && found.schemaVersion == target.SchemaVersion {
			return found
		}
	}
	return nil
}

func (c *databaseCopy) isBypassedLocked() bool {
	return c.bypassDuration != 0 && c.database.cache.config.Runtime.Now() < c.bypassUntil
}

func (c *databaseCopy) covers(target kvclient.CacheTarget) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBypassedLocked() {
		return false
	} else if target.Snapshot == 0 {
		c.txnCount++
		// The check brings a later schema.
		return c.states[0].tree != nil && !c.isCatchingUp && c.states[0].schemaVersion <= target.SchemaVersion && c.txnCount%homeReadPeriod != 0
	}
	return c.findStateLocked(target) != nil
}

// useState returns the state of target, and counts a read. Its tree is nil if there is none.
func (c *databaseCopy) useState(target kvclient.CacheTarget) state {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.findStateLocked(target)
	if found == nil {
		return state{}
	}
	c.readCount, c.credit = c.readCount+1, min(c.credit+1, c.loadCost+maxExtraCredit)
	return *found
}

func (c *databaseCopy) getPosition() message.StreamPosition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.position
}

// applyUpdate takes the answer to a read of the stream at startOffset. Answers may arrive in any order.
func (c *databaseCopy) applyUpdate(startOffset uint64, update *message.StreamUpdate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	runtime := c.database.cache.config.Runtime
	switch {
	case c.isDropped:
	case update.Outcome == message.StreamCurrent:
		c.bypassDuration = 0
		c.applyEventsLocked(startOffset, update)
	case update.Outcome == message.StreamUnavailable:
		if now := runtime.Now(); now >= c.bypassUntil {
			c.bypassDuration = min(max(2*c.bypassDuration, minBypassDuration), maxBypassDuration)
			c.bypassUntil = now + c.bypassDuration
		}
	case update.Outcome != message.StreamBehind:
		c.dropLocked()
	case !c.isCatchingUp:
		c.isCatchingUp = true
		c.startTask(c.catchUp)
	}
}

// applyEventsLocked applies those of update's events that the copy lacks. It releases the mutex while it builds the next tree, so that
// a long catch-up delays no freshness check.
func (c *databaseCopy) applyEventsLocked(startOffset uint64, update *message.StreamUpdate) {
	endOffset := startOffset + uint64(len(update.Events))
	for !c.isDropped && c.position.Offset < endOffset {
		offset := c.position.Offset
		tree, replacedSize, eventCount, err := c.buildTreeLocked(update.Events[offset-startOffset:])
		if err != nil {
			c.dropLocked()
		} else if !c.isDropped && c.position.Offset == offset {
			c.position.Offset = endOffset
			c.credit -= int64((replacedSize+writtenBytesPerRead/2)/writtenBytesPerRead + eventCount/eventsPerRead)
			c.addStateLocked(tree, replacedSize, update)
		}
	}
	switch newest := &c.states[0]; {
	case c.isDropped || c.position.Offset != endOffset:
	case update.SchemaVersion > newest.schemaVersion:
		c.addStateLocked(newest.tree, 0, update)
	default:
		newest.lastVersion = max(newest.lastVersion, update.Version)
	}
}

// buildTreeLocked returns the newest tree with encodedEvents applied. It releases the mutex meanwhile, and holds it again even after a panic.
func (c *databaseCopy) buildTreeLocked(encodedEvents []byte) (tree *pagetree.Tree, replacedSize, eventCount int, err error) {
	tree = c.states[0].tree
	c.mutex.Unlock()
	defer c.mutex.Lock()
	events, err := message.DecodeStreamEvents(encodedEvents)
	tree, replacedSize = tree.ApplyWrites(mergeWrites(events))
	return tree, replacedSize, len(events), err
}

func (c *databaseCopy) addStateLocked(tree *pagetree.Tree, replacedSize int, update *message.StreamUpdate) {
	c.states[0].unsharedSize = replacedSize
	copy(c.states[1:], c.states[:])
	c.states[0] = state{tree: tree, firstVersion: update.Version, lastVersion: update.Version, schemaVersion: update.SchemaVersion}
	size := tree.GetSize()
	for index := range c.states {
		size += c.states[index].unsharedSize
	}
	if !c.resizeLocked(int64(size)) || c.credit < 0 && c.database.cache.config.Mode == ModeAuto {
		c.dropLocked()
	}
}

// mergeWrites returns the last write of each key, in key order.
func mergeWrites(events []message.StreamEvent) []pagetree.Entry {
	writes := make([]pagetree.Entry, 0, 4*len(events))
	for _, event := range slices.Backward(events) {
		for _, write := range event.Writes {
			writes = append(writes, pagetree.Entry{Key: write.Key, Value: write.Value})
		}
	}
	slices.SortStableFunc(writes, func(left, right pagetree.Entry) int { return bytes.Compare(left.Key, right.Key) })
	return slices.CompactFunc(writes, func(left, right pagetree.Entry) bool { return bytes.Equal(left.Key, right.Key) })
}

// resizeLocked returns false if the copy has outgrown its own limit or the cache, and must be dropped.
func (c *databaseCopy) resizeLocked(size int64) bool {
	cache, growth := c.database.cache, size-c.size
	c.size = size
	return (cache.Statistics.Size.Add(growth) <= cache.config.Size || growth <= 0) && size <= cache.getMaxDatabaseSize()
}

func (c *databaseCopy) dropLocked() {
	if !c.isDropped {
		c.isDropped, c.states = true, [maxStateCount]state{}
		c.resizeLocked(0)
		c.database.forgetCopy(c.readCount >= c.loadCost && c.credit >= 0)
	}
}

// dropIfColderThan drops a copy that gets fewer reads per byte and second than minDensity. It reports whether the copy is dropped.
func (c *databaseCopy) dropIfColderThan(minDensity float64, now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The margin keeps a short sample from evicting a copy by chance.
	if float64(c.readCount-c.sweptReadCount+loadReadCount) < minDensity*float64(c.size)*(now-c.sweptAt).Seconds() {
		c.dropLocked()
	}
	return c.isDropped
}

// dropIfIdle reports whether the copy is dropped.
func (c *databaseCopy) dropIfIdle(now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readCount == c.sweptReadCount && now-c.sweptAt >= sweepInterval {
		c.dropLocked()
	}
	c.sweptReadCount, c.sweptAt = c.readCount, now
	return c.isDropped
}
