package admission

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission/thread"
	"github.com/baltra/baltradb/internal/clock"
)

const (
	tickInterval = 10 * time.Millisecond
	// idleTickCount is the number of ticks without a statement after which the watchdog sleeps.
	idleTickCount = 100
	// A statement's client is checked every minClientCheckInterval, or less often if more than 300 statements are running.
	minClientCheckInterval, clientCheckIntervalPerStatement = 30 * time.Millisecond, 100 * time.Microsecond
	// minStallTime is the CPU time without a step that distinguishes a stall from a descheduled thread.
	minStallTime     = 2 * time.Millisecond
	interruptTimeout = 2 * time.Millisecond
	reportTimeout    = 5 * time.Second
)

// WatchdogConfig configures a Watchdog.
type WatchdogConfig struct {
	Scheduler *Scheduler
	// Memory is the node's account.
	Memory *MemoryAccount
	// Interrupter may be nil. A statement then ends at its next step.
	Interrupter *thread.Interrupter
	// UsesEventLoop reports whether sessions run on the event loop now. Nil means never.
	UsesEventLoop func() bool
	// CountInterrupt is called for each statement that had to be interrupted.
	CountInterrupt func()
	Logger         *slog.Logger
}

// Watchdog contains the statements whose code does not meter itself. It charges a stalled statement, which is one that
// has run for a whole tick without a step, and interrupts it when it is canceled or over its budget. It ends statements
// whose clients have disconnected, and those that fill the heap outside their memory accounts.
type Watchdog struct {
	config WatchdogConfig

	mutex sync.Mutex
	// added holds the meters that have started a statement since they were last removed from statements.
	added     []*Meter
	isRunning bool

	// These belong to the watchdog's goroutine.
	statements []*watchedStatement
	heap       heapMonitor
}

// watchedStatement is what the last tick saw of a meter.
type watchedStatement struct {
	meter                      *Meter
	number, progress           int64
	startedAt, clientCheckedAt time.Duration
	// activeAt is the last time at which the statement was seen to have run.
	activeAt time.Duration
	// stallTime is the CPU time of the current stall. It counts in Share.stalledCount from minStallTime on.
	stallTime time.Duration
	// minUnaccountedSize is the least heapMonitor.unaccountedSize during the statement.
	minUnaccountedSize int64
	// hasNeighbors is set once a statement of another tenant has run during this one.
	hasNeighbors bool
}

func (s *watchedStatement) isStalled() bool { return s.stallTime >= minStallTime }

func (s *watchedStatement) setStallTime(stallTime time.Duration) {
	wasStalled := s.isStalled()
	s.stallTime = stallTime
	if s.isStalled() && !wasStalled {
		s.meter.share.stalledCount.Add(1)
	} else if wasStalled && !s.isStalled() {
		s.meter.share.stalledCount.Add(-1)
	}
}

// fail ends the statement at its next step, or by an interrupt. It does not affect a later statement.
func (s *watchedStatement) fail(cause error) {
	s.meter.watch.failure.Store(&statementFailure{s.number, cause})
}

// NewWatchdog returns a watchdog, which has a goroutine only while statements run.
func NewWatchdog(config WatchdogConfig) *Watchdog { return &Watchdog{config: config} }

func (w *Watchdog) addMeter(m *Meter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.added = append(w.added, m)
	if !w.isRunning {
		w.isRunning = true
		go w.run()
	}
}

func (w *Watchdog) run() {
	var added []*Meter
	for idleCount := 0; ; idleCount++ {
		time.Sleep(tickInterval)
		w.mutex.Lock()
		added, w.added = w.added, added[:0]
		sessionCount := len(added) + len(w.statements)
		if sessionCount > 0 {
			idleCount = 0
		}
		w.isRunning = idleCount < idleTickCount
		w.mutex.Unlock()
		if idleCount == idleTickCount {
			return
		}
		for _, m := range added {
			if !tryUnlist(m) {
				w.statements = append(w.statements, &watchedStatement{meter: m})
			}
		}
		w.recordNeighbors(added)
		clear(added)
		w.tick(clock.System.Now())
		// The probe wakes several threads, and fewer sessions than processors cannot saturate them.
		if sessionCount >= w.config.Scheduler.getProcessorCount() {
			w.config.Scheduler.closeGateIfBusy(w.getBusyDelay())
		}
	}
}

func (w *Watchdog) getBusyDelay() time.Duration {
	if w.config.UsesEventLoop != nil && w.config.UsesEventLoop() {
		return eventLoopBusyDelay
	}
	return busyDelay
}

// tryUnlist reports whether m is stopped, in which case its next statement adds it again.
func tryUnlist(m *Meter) bool {
	if m.watch.statementNumber.Load()%2 == 1 {
		return false
	}
	m.watch.isListed.Store(false)
	return m.watch.statementNumber.Load()%2 == 0 || !m.watch.isListed.CompareAndSwap(false, true)
}

func (w *Watchdog) tick(now time.Duration) {
	w.statements = slices.DeleteFunc(w.statements, func(s *watchedStatement) bool {
		if number := s.meter.watch.statementNumber.Load(); number != s.number {
			s.setStallTime(0)
			*s = watchedStatement{
				meter: s.meter, number: number, startedAt: now, clientCheckedAt: now, minUnaccountedSize: w.heap.unaccountedSize,
			}
		}
		return s.number%2 == 0 && tryUnlist(s.meter)
	})
	if len(w.statements) > 0 {
		w.heap.readMetrics(w.config.Memory.GetUsed())
		w.limitHeap(now)
	}
	clientCheckInterval := max(minClientCheckInterval, time.Duration(len(w.statements))*clientCheckIntervalPerStatement)
	for _, s := range w.statements {
		if now-s.clientCheckedAt >= clientCheckInterval {
			s.clientCheckedAt = now
			s.meter.watch.owner.CheckClient()
		}
		progress := s.meter.watch.progress.Load()
		if progress != watchdogExcluded {
			s.activeAt = now
		}
		if progress != s.progress || progress == watchdogExcluded {
			s.progress = progress
			s.setStallTime(0)
		}
		if progress != watchdogExcluded {
			w.inspectRun(s)
		}
	}
}

// inspectRun reads a run's CPU time. If the run is stalled, it charges that time, and interrupts the run if it must end.
func (w *Watchdog) inspectRun(s *watchedStatement) {
	m := s.meter
	m.watch.mutex.Lock()
	defer m.watch.mutex.Unlock()
	if !m.watch.progress.CompareAndSwap(s.progress, watchdogInside) {
		return
	}
	defer m.watch.progress.CompareAndSwap(watchdogInside, s.progress)
	if usedTime, isKnown := m.measureRun(); isKnown {
		m.cpu.usedTime += usedTime
		s.setStallTime(s.stallTime + usedTime)
	}
	if !s.isStalled() || m.watch.interruptCause != nil {
		return
	}
	if (!m.IsAdmissionDeferred() || s.stallTime >= maxDeferredTime) && m.watch.isReporting.CompareAndSwap(false, true) {
		cost := m.takeCharge()
		m.watch.reportedCost.Add(int64(cost))
		go reportStall(*s, m.watch.deferralCount.Load(), cost, m.cpu.chargedCost+m.cpu.otherCost)
	}
	if cause := m.getFailure(); cause != nil && w.config.Interrupter != nil && w.config.Interrupter.Interrupt(m.watch.thread, interruptTimeout) {
		m.watch.interruptCause = cause
		w.config.CountInterrupt()
	}
}

func reportStall(s watchedStatement, deferralCount int64, cost, statementCost Cost) {
	defer s.meter.watch.isReporting.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	if err := s.meter.watch.owner.ReportStalledCost(ctx, cost, statementCost); err != nil && ctx.Err() == nil {
		s.meter.watch.refusal.Store(&stallRefusal{statementFailure{s.number, err}, deferralCount})
	}
}
