package concurrency

import (
	"sync"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
)

const (
	// maxWorkerCount bounds the disk reads of one database that overlap.
	maxWorkerCount = 64
	// dispatchCountPerMiss is the number of a database's requests that start on workers after one has blocked. Its workers then cost
	// in proportion to its misses.
	dispatchCountPerMiss = 4
)

// tenantWorkers runs the short requests of a database that is reading from the disk, so that they occupy no connection and
// no Raft loop. See journal/disk-reads.md.
type tenantWorkers struct {
	// blockedCount is the number of running evaluations that have blocked.
	blockedCount atomic.Int32
	// blockedScanCount counts those of long reads instead, such as an export's, which say little about the next short request.
	blockedScanCount atomic.Int32
	// dispatchCount is the remainder of dispatchCountPerMiss.
	dispatchCount atomic.Int32

	mutex        sync.Mutex
	runningCount int
	// queue is empty unless runningCount is maxWorkerCount.
	queue []func()
}

// isDiskBound reports whether the database's next request is likely to block, perhaps behind one of its own.
func (w *tenantWorkers) isDiskBound() bool {
	return w.blockedCount.Load() > 0 || w.dispatchCount.Load() > 0 || invariants.VaryValue("isDiskBound", false, true)
}

func (w *tenantWorkers) countDispatch() {
	if w.dispatchCount.Load() > 0 {
		w.dispatchCount.Add(-1)
	}
}

func (w *tenantWorkers) startTask(server *Server, task func()) {
	w.countDispatch()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.runningCount == maxWorkerCount {
		w.queue = append(w.queue, task)
		return
	}
	w.runningCount++
	server.workers.StartTask(func() {
		for ; task != nil; task = w.takeTask() {
			task()
		}
	})
}

// takeTask returns nil if the calling worker must end.
func (w *tenantWorkers) takeTask() (task func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		w.runningCount, w.queue = w.runningCount-1, nil
		return nil
	}
	task, w.queue[0], w.queue = w.queue[0], nil, w.queue[1:]
	return task
}

// diskObserver is the blocking.Observer of one evaluation.
type diskObserver struct {
	server *Server
	tenant *tenant
	// pacer is nil outside a scheduler slot.
	pacer      *admission.Pacer
	isScan     bool
	hasBlocked bool
	// heldSize is the size of the large blocks that were read. It counts as a reply, so that few reads of huge rows overlap.
	heldSize int64
}

// ObserveBlocking implements blocking.Observer.
func (o *diskObserver) ObserveBlocking(readSize int) {
	if readSize == 0 {
		// The database's next scans start in a slot.
		o.tenant.share.ChargeInlineCredit(o.server.config.Clock.Now(), maxReplyCost)
		return
	}
	if !o.hasBlocked {
		o.hasBlocked = true
		o.getBlockedCount().Add(1)
		if !o.isScan {
			o.tenant.workers.dispatchCount.Store(dispatchCountPerMiss)
		}
	}
	if readSize >= minCountedSize {
		o.heldSize += int64(readSize)
		o.server.requestMemory.replies.addSize(&o.tenant.replies, int64(readSize))
	}
	if o.getBlockedCount().Load() <= maxWorkerCount {
		o.pacer.ReleaseSlot()
	}
}

func (o *diskObserver) getBlockedCount() *atomic.Int32 {
	if o.isScan {
		return &o.tenant.workers.blockedScanCount
	}
	return &o.tenant.workers.blockedCount
}

// finish ends the evaluation. The caller holds no mutex.
func (o *diskObserver) finish() {
	if o.hasBlocked {
		o.getBlockedCount().Add(-1)
	}
	if o.heldSize > 0 {
		o.server.requestMemory.replies.addSize(&o.tenant.replies, -o.heldSize)
		o.server.wakeNextRead()
	}
}

// slotReleaser is the blocking.Observer of background work, for which no request waits.
type slotReleaser struct{ pacer *admission.Pacer }

// ObserveBlocking implements blocking.Observer.
func (r slotReleaser) ObserveBlocking(int) { r.pacer.ReleaseSlot() }
