package concurrency

import (
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// operationSize is the memory of a request besides its encoding.
	operationSize = 1 << 10
	// A request of up to smallRequestSize is shed only if it starts a transaction. The others end work, or free memory.
	smallRequestSize = 4 << 10
	// A new transaction is shed once it has queued for maxQueueTime, with minBacklogCount other requests of its database.
	maxQueueTime, minBacklogCount = time.Second, 32
)

// requestMemory counts the unanswered requests of a node.
type requestMemory struct {
	size atomic.Int64
	// tenantCount is the number of tenants that have any.
	tenantCount atomic.Int64
	replies     replyMemory
	// proposedSize counts the large commands in flight, each of which is in memory several times.
	proposedSize atomic.Int64
	hugeWrites   hugeWritePacer
}

// reserveMemory returns nil, or the reply that sheds the operation. A full node sheds for the databases that hold more
// than an equal share, and one that holds twice its limit for all. Either way, releaseMemory must follow.
func (o *operation) reserveMemory(encodedSize int) *message.Response {
	node, limit := &o.server.requestMemory, o.server.config.RequestMemorySize
	o.memorySize = int64(encodedSize + operationSize)
	nodeSize, tenantSize := node.size.Add(o.memorySize)-o.memorySize, o.tenant.requestSize.Add(o.memorySize)-o.memorySize
	if tenantSize == 0 {
		node.tenantCount.Add(1)
	}
	if nodeSize < limit {
		return nil
	}
	isOverShare := tenantSize*node.tenantCount.Load() >= limit
	switch {
	case encodedSize > smallRequestSize && (isOverShare || nodeSize >= 2*limit):
		return &message.Response{Status: message.StatusBusy}
	case isOverShare && o.canBeShed():
		return &message.Response{Status: message.StatusOverloaded}
	}
	return nil
}

func (o *operation) releaseMemory() {
	if o.replySize > 0 {
		o.server.releaseReply(&o.tenant.replies, o.responder, o.replySize, 0)
	}
	o.server.requestMemory.size.Add(-o.memorySize)
	if o.tenant.requestSize.Add(-o.memorySize) == 0 {
		o.server.requestMemory.tenantCount.Add(-1)
	}
}

func (m *requestMemory) addProposedSize(size int) {
	if max(size, -size) >= minCountedSize {
		m.proposedSize.Add(int64(size))
	}
}

// isCongested reports whether a large write should wait, because the node's commands in flight fill their memory, or an
// engine is close to a write stall.
func (a *attempt) isCongested() bool {
	config := &a.server.config
	return a.server.requestMemory.proposedSize.Load() >= config.RequestMemorySize/2 ||
		a.now-a.arrivedAt < maxCongestionWait && config.IsCongested != nil && config.IsCongested()
}

// admitCommand reserves the memory of a command with large rows until the attempt ends, by when a proposal has taken it over.
// Attempts run concurrently, so isCongested alone would admit one of each database. The write of a huge row is also refused for
// as long as a replica is congested, and until its turn.
func (a *attempt) admitCommand(replacedSize int) error {
	const minReservedSize, minHugeSize = 2 << 20, 2 * maxReplacedSize
	config, size := &a.server.config, a.memorySize+int64(replacedSize)
	if !a.isLarge || size < minReservedSize {
		return nil
	}
	// A command takes about twelve times its size. A deletion is admitted anyway, so that the row can go.
	if size > max(config.RequestMemorySize, minHugeSize) && a.memorySize >= minReservedSize {
		return message.StatusRowExceedsMemory
	}
	a.reservedSize += size
	if a.server.requestMemory.proposedSize.Add(size)-a.reservedSize >= config.RequestMemorySize/2 ||
		size >= minHugeSize && (config.IsCongested != nil && config.IsCongested() || !a.admitHugeWrite(size)) {
		return message.StatusBusy
	}
	return nil
}

func (a *attempt) releaseCommand(server *Server) {
	if a.reservedSize != 0 {
		server.requestMemory.proposedSize.Add(-a.reservedSize)
		a.reservedSize = 0
	}
}

// canBeShed reports whether the operation's transaction has had no effect.
func (o *operation) canBeShed() bool {
	return o.request.Stage == admission.StageNew && !o.hasFlag(message.FlagResend)
}

// queueIfSaturated reports whether the gate has taken the operation over. Large operations queue for a slot instead.
func (o *operation) queueIfSaturated() bool {
	return !o.isLarge && o.canBeShed() && o.server.config.Scheduler.QueueIfSaturated(&o.tenant.share, o, o.arrivedAt)
}

// EndGateWait implements admission.GatedWork.
func (o *operation) EndGateWait(isShed bool) {
	if isShed {
		go o.sendResponse(&message.Response{Status: message.StatusOverloaded})
		return
	}
	o.hasPassedGate = true
	go o.startEvaluation()
}

// hasQueuedTooLong reports whether a request that is not admitted yet should be shed. Each database has its own queues,
// and the scheduler serves the least served first, so only one that asks for more than its share gets here. A later wait,
// as for a handover or a change of the header, is no overload.
func (a *attempt) hasQueuedTooLong() bool {
	return a.request.Stage == admission.StageNew && a.firstAttemptAt-a.arrivedAt > maxQueueTime && a.tenant.referenceCount.Load() > minBacklogCount
}
