package engine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler is Pebble's default scheduler without its timer, which wakes an idle node ten times a second. That
// timer notices a higher concurrency limit. The limit rises with flushes, which Pebble also reports.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	// isStarted is set once pebble.Open has succeeded. A failing Open closes what a running compaction uses.
	isStarted atomic.Bool
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *compactionScheduler) start() {
	s.isStarted.Store(true)
	s.UpdateGetAllowedWithoutPermission()
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isStarted.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

// UpdateGetAllowedWithoutPermission starts the waiting compactions that the limit now allows, by releasing an unused
// grant. Pebble calls it under the mutex that starting a compaction needs.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() {
	go func() {
		if isGranted, grant := s.TrySchedule(); isGranted {
			grant.Done()
		}
	}()
}
