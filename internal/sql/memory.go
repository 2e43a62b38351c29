package sql

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/transaction"
)

// reclaimInterval is the time that a session gets to release its memory.
const reclaimInterval = 50 * time.Millisecond

// commitGracePeriod is how long reclaiming spares a COMMIT, whose error clients tend to ignore. Its deferred triggers may never end.
const commitGracePeriod = 5 * time.Second

// chargeIdleMemory drops what an idle session can build again, and charges the rest that has no charge of its own.
func (s *Session) chargeIdleMemory() {
	s.executor.Compiler.ReleaseLargeEntries()
	s.runner.ReleaseCatalog()
	s.environment.ReleaseDomainChecks(transaction.FreeStateSize)
	stateSize := s.runner.Session.GetStateSize()
	if reset := s.executor.GetResetSettings(); reset != s.runner.Session.GetSettings() {
		stateSize += max(0, reset.GetMemorySize()-transaction.FreeStateSize)
	}
	size := int64(max(0, stateSize+s.executor.Portals.GetUnnamedPortalSize()-transaction.FreeStateSize))
	if size != s.idleSize {
		s.GetMemoryAccount().ReserveAllocated(size - s.idleSize)
		s.idleSize = size
	}
}

// reserveLoginSettings makes the first charge of chargeIdleMemory one that can fail.
func (s *Session) reserveLoginSettings(initial *settings.Values) error {
	size := int64(initial.GetMemorySize() - transaction.FreeStateSize)
	if size <= 0 {
		return nil
	}
	err := s.GetMemoryAccount().Reserve(size)
	if err == nil {
		s.idleSize = size
	}
	return err
}

// memoryReclaimer takes memory from the tenant that holds the most, while smaller ones overdraw the node's account.
type memoryReclaimer struct {
	engine    *Engine
	node      *admission.MemoryAccount
	isRunning atomic.Bool
}

// startReclaiming is the argument of admission.MemoryAccount.SetReclaimer.
func (r *memoryReclaimer) startReclaiming() {
	if r.isRunning.CompareAndSwap(false, true) {
		go func() {
			defer r.isRunning.Store(false)
			for startTime := time.Now(); r.interruptLargestHolder(time.Since(startTime) < commitGracePeriod); {
				time.Sleep(reclaimInterval)
			}
		}()
	}
}

// heldMemory is the size of a session's account at one moment.
type heldMemory struct {
	session *Session
	size    int64
}

// findLargestHolder returns the sessions of the tenant whose sessions and catalogs hold the most, largest first, or
// nil if that is within what every tenant may use.
func (r *sessionRegistry) findLargestHolder() (largest []heldMemory) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sessions, sizes, largestSize := map[*tenantState][]heldMemory{}, map[*tenantState]int64{}, int64(admission.SmallTenantSize)
	for _, s := range r.sessions {
		if s == nil {
			continue
		}
		// The latest catalog is released only with the tenant's last session.
		if size, catalogSize := s.GetMemoryAccount().GetUsed(), s.tenant.Schemas.GetChargedSize(); size > 0 || catalogSize > 0 {
			if sessions[s.tenant] == nil {
				sizes[s.tenant] = catalogSize
			}
			sessions[s.tenant] = append(sessions[s.tenant], heldMemory{s, size})
			if sizes[s.tenant] += size; sizes[s.tenant] > largestSize {
				largest, largestSize = sessions[s.tenant], sizes[s.tenant]
			}
		}
	}
	slices.SortFunc(largest, func(left, right heldMemory) int { return cmp.Compare(right.size, left.size) })
	return largest
}

// interruptLargestHolder fails running statements and closes sessions that wait for their clients, until their memory covers the
// node's excess. It reports whether there was any.
func (r *memoryReclaimer) interruptLargestHolder(sparesCommits bool) (isInterrupted bool) {
	excessSize := r.node.GetExcessSize()
	if excessSize <= 0 {
		return false
	}
	for _, held := range r.engine.sessions.findLargestHolder() {
		if sparesCommits && held.session.meter.IsCommitting() {
			isInterrupted = true
			continue
		}
		cause := admission.NewNodeMemoryError(r.engine.options.MemoryLimit).
			WithDetail("This database holds the most: this session %d bytes, and its schema %d.", held.size, held.session.tenant.Schemas.GetChargedSize()).
			WithHint("Close unused cursors and prepared statements, and drop unused temporary tables.")
		if held.session.describe().State != activity.Active || held.session.clientWait.GetDuration() >= reclaimInterval {
			cause.Severity = SeverityFatal
		}
		r.engine.options.Logger.Warn("reclaiming query memory", "database", held.session.tenant.Name, "bytes", held.size)
		held.session.Interrupt(cause)
		if isInterrupted, excessSize = true, excessSize-held.size; excessSize <= 0 {
			break
		}
	}
	return isInterrupted
}
