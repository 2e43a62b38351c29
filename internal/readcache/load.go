package readcache

import (
	"bytes"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/pagetree"
	"github.com/baltra/baltradb/internal/panics"
)

// No statement waits for the requests of this file. They need no confirmed leader, because the state at an applied version is the same
// on every replica. Any failure drops the copy.

func (c *databaseCopy) callHome(request *message.Request) (response message.Response, isAnswered bool) {
	request.Flags = message.FlagSkipConfirm | message.FlagLarge
	err := c.database.source.CallHome(c.database.cache.ctx, request, &response)
	return response, err == nil
}

func (c *databaseCopy) readStream(position message.StreamPosition) *message.StreamUpdate {
	if response, isAnswered := c.callHome(&message.Request{Body: &message.ReadStream{StreamPosition: position}}); isAnswered {
		return &response.StreamUpdates[0]
	}
	return &message.StreamUpdate{Outcome: message.StreamEnded}
}

// startTask runs task in the background, and drops the copy if it panics.
func (c *databaseCopy) startTask(task func()) {
	c.database.cache.config.Runtime.Go(func() {
		if panics.Run(task) != nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.dropLocked()
		}
	})
}

// load reads the database at the version of its stream's end.
func (c *databaseCopy) load() {
	defer c.database.cache.finishLoad()
	var tree *pagetree.Tree
	start := c.readStream(message.StreamPosition{})
	if start.Outcome == message.StreamCurrent {
		tree = c.readTree(start.Version)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if tree == nil || c.isDropped || !c.resizeLocked(int64(tree.GetSize())) {
		c.dropLocked()
		return
	}
	c.position = start.Start
	c.states[0] = state{tree: tree, firstVersion: start.Version, lastVersion: start.Version, schemaVersion: start.SchemaVersion}
}

// readTree returns nil if it fails.
func (c *databaseCopy) readTree(snapshot kv.Version) *pagetree.Tree {
	tree := new(pagetree.Tree)
	var entries []pagetree.Entry
	for read := (kv.Read{Start: keys.RelativeSpan.Start, End: keys.RelativeSpan.End}); ; {
		body := &message.Read{Reads: []kv.Read{read}, SkipsPages: true}
		response, isAnswered := c.callHome(&message.Request{Body: body, Snapshot: snapshot})
		if !isAnswered {
			return nil
		}
		entries = entries[:0]
		for _, pair := range response.Results[0].Pairs {
			entries = append(entries, pagetree.Entry{Key: pair.Key, Value: pair.Value})
		}
		if tree, _ = tree.ApplyWrites(entries); !c.recordLoadedSize(int64(tree.GetSize())) {
			return nil
		} else if !read.Advance(response.Results[0]) || bytes.Compare(read.Start, read.End) >= 0 {
			return tree
		}
	}
}

// recordLoadedSize returns false if a load of size bytes exceeds the memory, or what its misses have paid for.
func (c *databaseCopy) recordLoadedSize(size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.database.loadedSize.Store(size)
	c.loadCost = computeLoadCost(size)
	c.credit = c.loadCost
	isPaid := c.loadCost <= maxLoadCostPerMiss*c.missCount || c.database.cache.config.Mode == ModeAlways
	return isPaid && !c.isDropped && c.resizeLocked(max(c.size, size))
}

// catchUp fetches the events that did not fit in the reply to a freshness check.
func (c *databaseCopy) catchUp() {
	position := c.getPosition()
	c.applyUpdate(position.Offset, c.readStream(position))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCatchingUp = false
}
