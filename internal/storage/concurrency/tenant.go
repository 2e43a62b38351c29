package concurrency

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/locktable"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// tenant is a node's state for one database name. It survives splits and merges, and exists only while the database is
// in use.
type tenant struct {
	prefix []byte
	share  admission.Share
	// exportShare serves the backup of the database's changes, whose many steps would each wait for all queued scans in share.
	exportShare admission.Share
	// referenceCount is the number of unanswered operations. It rises from zero only under Server.tenantsMutex.
	referenceCount atomic.Int64
	// requestSize is their memory.
	requestSize atomic.Int64
	replies     tenantReplies
	workers     tenantWorkers
	// absenceFilter is nil before the first insert.
	absenceFilter atomic.Pointer[mvcc.AbsenceFilter]

	mutex      spinMutex
	lastUsedAt time.Duration
	// views has one element per led range that holds a part of the database.
	views []*view

	bucket admission.Limiter
	// bucketBudget is the budget that the bucket's deficit is relative to. It changes when a header is proposed.
	bucketBudget admission.Budget
	// unstoredUsage is the cost and the throttles that the usage record lacks.
	unstoredUsage kv.Usage
	// reservations has the growth of large blocks by transaction ID. An entry counts while locks has its transaction.
	reservations map[uint64]storageReservation

	// locks is nil until a transaction needs it. It serves only lockView, the latest view of the home range.
	locks               *locktable.Table
	lockView            *view
	isLockTickScheduled bool
	lockRecovery        lockRecovery

	sequences map[uint32]*sequenceCache

	// queueMutex guards the following fields, so that arriving writes do not contend with the one being evaluated.
	queueMutex spinMutex
	// writeQueue is the database's latch: writes are evaluated one at a time, by whoever set isWriting.
	writeQueue []*operation
	// isWriting changes only under queueMutex.
	isWriting atomic.Bool
	// hasContinuation is set while a later turn is scheduled.
	hasContinuation bool
}

func (s *Server) acquireTenant(prefix []byte) *tenant {
	s.tenantsMutex.RLock()
	found := s.tenants[string(prefix)]
	if found != nil {
		found.referenceCount.Add(1)
	}
	s.tenantsMutex.RUnlock()
	if found != nil {
		return found
	}
	s.tenantsMutex.Lock()
	defer s.tenantsMutex.Unlock()
	if found = s.tenants[string(prefix)]; found == nil {
		found = &tenant{prefix: bytes.Clone(prefix)}
		s.tenants[string(prefix)] = found
	}
	found.referenceCount.Add(1)
	return found
}

// evictTenant forgets an unreferenced tenant for which isEvictableLocked holds.
func (s *Server) evictTenant(candidate *tenant, isEvictableLocked func() bool) {
	s.tenantsMutex.Lock()
	defer s.tenantsMutex.Unlock()
	if candidate.referenceCount.Load() != 0 || s.tenants[string(candidate.prefix)] != candidate {
		return
	}
	candidate.mutex.Lock()
	defer candidate.mutex.Unlock()
	if home := candidate.lockView; home != nil && home.locksStoredAt != 0 && !home.leader.isStopped.Load() {
		// A new view of the same leadership might not look for the stored lock table.
		home.deleteStoredLocksLocked(s.config.Clock.Now())
	} else if isEvictableLocked() {
		delete(s.tenants, string(candidate.prefix))
		for _, evicted := range candidate.views {
			evicted.endStreamLocked()
		}
	}
}

// getViewLocked returns the database's state in the range that owner leads, and loads it if necessary.
func (a *attempt) getViewLocked(owner *leader) (*view, error) {
	t := a.tenant
	for _, candidate := range t.views {
		if candidate.leader == owner {
			return candidate, nil
		}
	}
	if owner.isStopped.Load() {
		return nil, errNotLeader
	}
	isPredecessor := func(old *view) bool { return old.leader.span.Overlaps(owner.span) }
	t.views = slices.DeleteFunc(t.views, func(old *view) bool { return isPredecessor(old) && old.leader.isStopped.Load() })
	loaded, err := loadView(t, owner, a.now)
	if err == nil && loaded.isHome {
		err = a.adoptLocksLocked(loaded)
	}
	if err == nil {
		t.views = append(t.views, loaded)
	}
	return loaded, err
}

// maxWritesPerTurn bounds the queued writes that one goroutine evaluates before it yields to other tenants.
const maxWritesPerTurn = 16

// enqueueWrite evaluates op once the writes before it have been evaluated.
func (t *tenant) enqueueWrite(op *operation) {
	t.queueMutex.Lock()
	t.writeQueue = append(t.writeQueue, op)
	t.drainIfIdleAndUnlock(op.server)
}

func (t *tenant) drainIfIdleAndUnlock(server *Server) {
	wasWriting := t.isWriting.Swap(true)
	t.queueMutex.Unlock()
	switch {
	case wasWriting:
	case t.workers.isDiskBound():
		// The latch must not wait in the queue of the workers.
		t.workers.countDispatch()
		server.workers.StartTask(func() { t.drainWrites(server, nil) })
	default:
		t.drainWrites(server, nil)
	}
}

// drainWrites holds the latch. pacer is nil outside a scheduler slot.
func (t *tenant) drainWrites(server *Server, pacer *admission.Pacer) {
	for writeCount := 0; ; writeCount++ {
		t.queueMutex.Lock()
		switch {
		case len(t.writeQueue) == 0:
			t.writeQueue = nil
			t.isWriting.Store(false)
			t.queueMutex.Unlock()
			return
		case t.writeQueue[0].isLarge && (pacer == nil || writeCount > 0):
			t.queueMutex.Unlock()
			server.config.Scheduler.SubmitPaced(&t.share, func(pacer *admission.Pacer) { t.drainWrites(server, pacer) })
			return
		case writeCount == maxWritesPerTurn:
			t.endTurnAndUnlock(server)
			return
		}
		next := t.writeQueue[0]
		t.writeQueue[0], t.writeQueue = nil, t.writeQueue[1:]
		t.queueMutex.Unlock()
		next.evaluate(pacer)
	}
}

// endTurnAndUnlock releases the latch with writes left, so that the goroutine of the next arrival can take a turn. On a busy
// node that comes sooner than the continuation, which waits behind all other runnable work.
func (t *tenant) endTurnAndUnlock(server *Server) {
	t.isWriting.Store(false)
	hadContinuation := t.hasContinuation
	t.hasContinuation = true
	t.queueMutex.Unlock()
	if !hadContinuation {
		server.config.Scheduler.ContinueShortWork(func() {
			t.queueMutex.Lock()
			t.hasContinuation = false
			t.drainIfIdleAndUnlock(server)
		})
	}
}
