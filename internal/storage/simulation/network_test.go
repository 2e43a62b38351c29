package simulation

import (
	"bytes"
	"hash/crc32"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const networkLatency = 200 * time.Microsecond

type link struct {
	from, to kv.NodeID
}

// network delivers the stores' messages. Without faults each link keeps their order.
type network struct {
	// Half of the duplicates are truncated, as malformed input.
	lossRate, duplicationRate float64
	// delayRate is the share of messages that are delayed by up to maxDelay, and so reordered.
	delayRate    float64
	maxDelay     time.Duration
	extraLatency time.Duration
	blocked      map[link]bool
	// filter drops the messages for which it returns false.
	filter func(route link, class replica.MessageClass) bool
	// maxBulkMessageBytes, if set, drops the longer messages of BulkClass, as a slow link times them out.
	maxBulkMessageBytes int
	// maxLogMessageBytes does the same for LogClass.
	maxLogMessageBytes int
	// logBytesPerSecond, if set, is the rate of each link's messages of LogClass. logQueueEndTimes holds when its queue is empty.
	logBytesPerSecond int
	logQueueEndTimes  map[link]time.Duration

	messageCounts [replica.BulkClass + 1]int
	// digest covers every message sent, so equal digests mean equal runs.
	digest uint32
}

type transport struct {
	cluster *cluster
	process *process
	from    kv.NodeID
}

func (t transport) Send(to kv.NodeID, class replica.MessageClass, message []byte) {
	c, route := t.cluster, link{t.from, to}
	if t.process.isEnded || c.blocked[route] || c.filter != nil && !c.filter(route, class) {
		return
	}
	if class == replica.BulkClass && c.maxBulkMessageBytes > 0 && len(message) > c.maxBulkMessageBytes ||
		class == replica.LogClass && c.maxLogMessageBytes > 0 && len(message) > c.maxLogMessageBytes {
		return
	}
	c.messageCounts[class]++
	c.digest = crc32.Update(c.digest, crc32.IEEETable, message)
	message = bytes.Clone(message)
	if class == replica.LogClass && c.logBytesPerSecond > 0 {
		c.logQueueEndTimes[route] = max(c.logQueueEndTimes[route], c.now) + time.Duration(len(message))*time.Second/time.Duration(c.logBytesPerSecond)
		c.AfterFunc(c.logQueueEndTimes[route]-c.now, func() { c.deliver(route, message) })
	} else if !c.drawBool(c.lossRate) {
		c.deliver(route, message)
	}
	if c.drawBool(c.duplicationRate) {
		c.deliver(route, message[:min(len(message), c.random.IntN(2*len(message)))])
	}
}

func (c *cluster) deliver(route link, message []byte) {
	c.AfterFunc(c.drawLatency(), func() {
		if receiver := c.findNode(route.to); receiver != nil && receiver.store != nil {
			store := receiver.store
			receiver.process.run(func() { store.Receive(route.from, bytes.Clone(message)) })
		}
	})
}

func (c *cluster) drawLatency() time.Duration {
	if !c.drawBool(c.delayRate) {
		return networkLatency + c.extraLatency
	}
	// Most delays are short, and a few reach maxDelay.
	return networkLatency + c.extraLatency + c.drawDuration(c.maxDelay>>c.random.IntN(10))
}

// isolate cuts a node off in both directions.
func (c *cluster) isolate(isolated *node) {
	for _, other := range c.nodes {
		c.blocked[link{isolated.id, other.id}], c.blocked[link{other.id, isolated.id}] = true, true
	}
}

func (c *cluster) healPartitions() { clear(c.blocked) }
