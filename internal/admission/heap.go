package admission

import (
	"runtime/metrics"
	"slices"
	"time"
)

const (
	// Accounts hold estimates, and slices have spare capacity. accountedPercent of an account counts as explained.
	accountedPercent = 150
	// The heap is under pressure when its live part exceeds pressurePercent of the runtime's memory limit, and nearly full
	// from nearlyFullPercent. It is critical when all of the runtime's memory exceeds criticalPercent of the limit.
	pressurePercent, nearlyFullPercent, criticalPercent = 55, 85, 108
	// maxInactiveTime separates the statements that may have allocated from those that wait.
	maxInactiveTime = 200 * time.Millisecond
)

// heapMonitor compares the Go heap with the memory accounts.
type heapMonitor struct {
	samples []metrics.Sample
	// cycleCount is the number of garbage collections, and peakAccountedSize the node's account since the last one.
	cycleCount, peakAccountedSize int64
	// unaccountedSize is the live heap at the last collection, less what the accounts explain.
	unaccountedSize                           int64
	isUnderPressure, isNearlyFull, isCritical bool
	// nextCycleCount is the collection that first reflects the end of the last victim.
	nextCycleCount int64
}

func (h *heapMonitor) readMetrics(accountedSize int64) {
	if h.samples == nil {
		h.samples = []metrics.Sample{
			{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"},
			{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		}
	}
	metrics.Read(h.samples)
	getValue := func(index int) int64 { return int64(h.samples[index].Value.Uint64()) }
	cycleCount, liveSize, limit, usedSize := getValue(0), getValue(1), getValue(2), getValue(3)-getValue(4)-getValue(5)
	h.isUnderPressure, h.isCritical = liveSize > limit/100*pressurePercent, usedSize/criticalPercent > limit/100
	h.isNearlyFull = liveSize > limit/100*nearlyFullPercent
	h.peakAccountedSize = max(h.peakAccountedSize, accountedSize)
	if cycleCount != h.cycleCount {
		h.unaccountedSize = max(0, liveSize-h.peakAccountedSize*accountedPercent/100)
		h.cycleCount, h.peakAccountedSize = cycleCount, accountedSize
	}
}

// limitHeap ends the statements of one tenant if memory has grown outside the accounts.
//
// Go does not attribute memory to goroutines. The suspects are the active statements during which the unaccounted heap has
// grown by more than a tenant may use. Among them a stalled one is chosen, or else the youngest, since any older one has
// run without causing growth. If other tenants have run beside a suspect, the growth may be theirs. It is
// then ended only to save the node, and its error does not blame its database.
func (w *Watchdog) limitHeap(now time.Duration) {
	h := &w.heap
	var victim *watchedStatement
	isCauseKnown := false
	for _, s := range w.statements {
		if s.startedAt == now || h.unaccountedSize < s.minUnaccountedSize {
			s.minUnaccountedSize = h.unaccountedSize
		}
		hasGrown := h.cycleCount >= h.nextCycleCount && h.unaccountedSize-s.minUnaccountedSize > s.meter.memory.limit*accountedPercent/100
		isAtRisk := h.isNearlyFull || h.isUnderPressure && !s.hasNeighbors
		isSuspect := s.isStalled() && (hasGrown && (!s.hasNeighbors || h.isUnderPressure) || h.isCritical) || hasGrown && isAtRisk && now-s.activeAt < maxInactiveTime
		if isSuspect && s.meter.watch.getFailure() == nil && (victim == nil || s.isStalled() && !victim.isStalled() ||
			s.isStalled() == victim.isStalled() && s.startedAt > victim.startedAt) {
			victim, isCauseKnown = s, hasGrown && !s.hasNeighbors
		}
	}
	if victim == nil {
		return
	}
	// A collection that is in progress may have marked the victim's memory already.
	h.nextCycleCount = h.cycleCount + 2
	w.config.Logger.Warn("ending statements that use memory outside their account",
		"database", victim.meter.watch.owner.GetDatabaseName(), "unaccounted_bytes", h.unaccountedSize)
	cause := newMemoryLimitError(victim.meter.memory.limit)
	if !isCauseKnown {
		cause = NewNodeMemoryError(w.config.Memory.limit)
	}
	for _, s := range w.statements {
		if s.meter.share == victim.meter.share && (s == victim || s.startedAt < now) {
			s.fail(cause)
		}
	}
}

// recordNeighbors sets hasNeighbors of the statements if they, and the meters that have started one since the last tick,
// belong to several tenants.
func (w *Watchdog) recordNeighbors(started []*Meter) {
	if len(w.statements) == 0 {
		return
	}
	share := w.statements[0].meter.share
	if slices.ContainsFunc(started, func(m *Meter) bool { return m.share != share }) ||
		slices.ContainsFunc(w.statements, func(s *watchedStatement) bool { return s.meter.share != share }) {
		for _, s := range w.statements {
			s.hasNeighbors = true
		}
	}
}
