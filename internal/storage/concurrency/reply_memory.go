package concurrency

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// minCountedSize is the size from which a reply or a command counts toward its node's limit.
	minCountedSize = 64 << 10
	// maxTenantReplySize is the size of a database's unsent replies at which its reads wait.
	maxTenantReplySize = 8 << 20
	// A reply counts until its connection's backlog is at most maxSentBacklogSize, and holds back its database's reads
	// for at most maxReplyHoldTime. It is then stalled, and holds back only the connections that have a backlog.
	maxSentBacklogSize                    = 1 << 20
	backlogPollInterval, maxReplyHoldTime = 2 * time.Millisecond, time.Second
	stalledPollInterval                   = 50 * time.Millisecond
)

// replyMemory bounds the large replies that a node has computed and not sent. A read of a few bytes can return 16 MiB, and
// its reply shares a connection with those of all other databases.
type replyMemory struct {
	// size changes only under mutex.
	size atomic.Int64
	// stalledSize counts the stalled replies, which size does not.
	stalledSize atomic.Int64
	// hasWaiters is set while waiting is not empty.
	hasWaiters atomic.Bool

	mutex sync.Mutex
	// waiting holds the tenants that have waiting reads, in the order of their turns.
	waiting []*tenantReplies
}

// tenantReplies is a tenant's part of a replyMemory, whose mutex guards it.
type tenantReplies struct {
	size    int64
	waiters []*operation
}

// mustWaitLocked holds only while some reply counts, whose release then wakes a waiter.
func (m *replyMemory) mustWaitLocked(replies *tenantReplies, limit int64) bool {
	return replies.size >= maxTenantReplySize || replies.size > 0 && m.size.Load() >= limit
}

func (m *replyMemory) addSize(replies *tenantReplies, size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.size.Add(size)
	replies.size += size
}

// mayHaveLargeReply reports whether the operation reads rows or a catalog. A login gets only a small catalog.
func (o *operation) mayHaveLargeReply() bool {
	open, isOpen := o.request.Body.(*message.Open)
	return len(o.footprint.reads) > 0 || isOpen && open.LoadsCatalog && o.request.Incarnation != 0
}

func hasBacklog(responder kv.Responder) bool {
	reporter, isReporter := responder.(kv.BacklogReporter)
	return isReporter && reporter.GetBacklogSize() > maxSentBacklogSize
}

// waitForReplyMemory reports whether the operation is a read that has been queued behind its database's unsent replies.
func (o *operation) waitForReplyMemory() bool {
	node, replies := &o.server.requestMemory.replies, &o.tenant.replies
	if node.size.Load() == 0 || !o.mayHaveLargeReply() {
		return false
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if !node.mustWaitLocked(replies, o.server.config.RequestMemorySize) {
		return false
	}
	if len(replies.waiters) == 0 {
		node.waiting = append(node.waiting, replies)
		node.hasWaiters.Store(true)
	}
	// Its reply is probably large too.
	o.isLarge, replies.waiters = true, append(replies.waiters, o)
	return true
}

// wakeNextRead runs one waiting read, if any may run. The end of its evaluation wakes the next one.
func (s *Server) wakeNextRead() {
	node := &s.requestMemory.replies
	if !node.hasWaiters.Load() {
		return
	}
	node.mutex.Lock()
	index := slices.IndexFunc(node.waiting, func(replies *tenantReplies) bool { return !node.mustWaitLocked(replies, s.config.RequestMemorySize) })
	if index < 0 {
		node.mutex.Unlock()
		return
	}
	replies := node.waiting[index]
	woken := replies.waiters[0]
	replies.waiters, node.waiting = slices.Delete(replies.waiters, 0, 1), slices.Delete(node.waiting, index, index+1)
	if len(replies.waiters) > 0 {
		node.waiting = append(node.waiting, replies)
	}
	node.hasWaiters.Store(len(node.waiting) > 0)
	node.mutex.Unlock()
	woken.run()
}

// holdReply counts a large encoded reply. If the first replies of many databases have filled the node to twice its limit, or
// stalled ones to its limit and the connection has a backlog, it replaces that of a read by message.StatusBusy.
func (o *operation) holdReply(reply []byte) []byte {
	node, limit := &o.server.requestMemory.replies, o.server.config.RequestMemorySize
	switch {
	case len(reply) < minCountedSize:
		return reply
	case !o.mayHaveLargeReply():
	case len(reply) > maxSentBacklogSize && node.size.Load() >= 2*limit, node.stalledSize.Load() >= limit && hasBacklog(o.responder):
		return (&message.Response{Status: message.StatusBusy}).Append(nil)
	}
	o.replySize = int64(len(reply))
	node.addSize(&o.tenant.replies, o.replySize)
	return reply
}

// releaseReply stops counting a reply of size bytes, which responder has had for heldTime, once it has been sent.
func (s *Server) releaseReply(replies *tenantReplies, responder kv.Responder, size int64, heldTime time.Duration) {
	isUnsent := hasBacklog(responder)
	if isUnsent && heldTime < maxReplyHoldTime {
		s.config.Clock.AfterFunc(backlogPollInterval, func() { s.releaseReply(replies, responder, size, heldTime+backlogPollInterval) })
		return
	}
	if isUnsent {
		s.requestMemory.replies.stalledSize.Add(size)
		s.releaseStalledReply(responder, size)
	}
	s.requestMemory.replies.addSize(replies, -size)
	s.wakeNextRead()
}

// releaseStalledReply stops counting a stalled reply of size bytes once it has been sent, or its connection has closed.
func (s *Server) releaseStalledReply(responder kv.Responder, size int64) {
	if hasBacklog(responder) {
		s.config.Clock.AfterFunc(stalledPollInterval, func() { s.releaseStalledReply(responder, size) })
	} else {
		s.requestMemory.replies.stalledSize.Add(-size)
	}
}
