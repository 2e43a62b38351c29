package engine

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// corruptionPause follows a compaction that has read a corrupt block. Pebble would repeat one from level 0 at once.
const corruptionPause = time.Second

// compactionScheduler is Pebble's default scheduler without its timer, which wakes an idle node ten times a second. That
// timer notices a higher concurrency limit. The limit rises with flushes, which Pebble also reports.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	// isStarted is set once pebble.Open has succeeded. A failing Open closes what a running compaction uses.
	isStarted atomic.Bool
	isPaused  atomic.Bool
	gate      *compactionGate
}

func newCompactionScheduler(gate *compactionGate) *compactionScheduler {
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), gate: gate}
}

// pausableDatabase allows no compaction during a pause, and one more for each suspended one. The embedded scheduler consults it for every grant.
type pausableDatabase struct {
	pebble.DBForCompaction
	isPaused *atomic.Bool
	gate     *compactionGate
}

// GetAllowedWithoutPermission implements pebble.DBForCompaction.
func (d pausableDatabase) GetAllowedWithoutPermission() int {
	if d.isPaused.Load() {
		return 0
	}
	return d.DBForCompaction.GetAllowedWithoutPermission() + d.gate.getSuspendedCount()
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.ConcurrencyLimitScheduler.Register(goroutineCount, pausableDatabase{database, &s.isPaused, s.gate})
}

// pause starts no compaction for corruptionPause, and reports whether this call began the pause.
func (s *compactionScheduler) pause() bool {
	if s.isPaused.Swap(true) {
		return false
	}
	time.AfterFunc(corruptionPause, func() {
		s.isPaused.Store(false)
		s.UpdateGetAllowedWithoutPermission()
	})
	return true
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
