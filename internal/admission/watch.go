package admission

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/admission/thread"
)

// Owner is the session of a watched meter. The watchdog calls it from other goroutines.
type Owner interface {
	// CheckClient cancels the statement's context if the client has disconnected. It must not block.
	CheckClient()
	// ReportStalledCost charges cost for a statement that has cost statementCost in all. An error ends the statement.
	ReportStalledCost(ctx context.Context, cost, statementCost Cost) error
	// GetDatabaseName names the tenant in the log.
	GetDatabaseName() string
}

// The values of watchState.progress other than a run's counter.
const (
	watchdogExcluded = 0
	watchdogInside   = -1
)

// watchState is what a meter shares with the watchdog.
//
// While progress is positive, the watchdog may lock mutex and swap it for watchdogInside. Until it unlocks, the run
// cannot end, and the watchdog owns Meter.ctx, thread, and the times and costs of Meter.cpu.
type watchState struct {
	// watchdog is nil if the meter is not watched.
	watchdog  *Watchdog
	owner     Owner
	thread    thread.Thread
	coroutine Coroutine
	mutex     sync.Mutex

	// statementNumber is odd during a statement. progress is a copy of checkCount, or one of the constants above.
	statementNumber, progress atomic.Int64
	checkCount                int64
	isListed                  atomic.Bool

	failure atomic.Pointer[statementFailure]
	// refusal applies only until deferralCount, which counts the calls of DeferAdmission, changes.
	refusal       atomic.Pointer[stallRefusal]
	deferralCount atomic.Int64
	// interruptCause is set from an interrupt until its panic is recovered. mutex guards it.
	interruptCause error
	// reportedCost is what the watchdog has charged in the meter's stead, and isReporting is set while it does.
	reportedCost atomic.Int64
	isReporting  atomic.Bool
}

// statementFailure is the watchdog's reason to end one statement.
type statementFailure struct {
	statementNumber int64
	cause           error
}

// stallRefusal is the error of a ReportStalledCost for a stall that was seen at deferralCount.
type stallRefusal struct {
	statementFailure
	deferralCount int64
}

// SetWatchdog has a stopped meter watched.
func (m *Meter) SetWatchdog(watchdog *Watchdog, owner Owner) {
	m.watch.watchdog, m.watch.owner = watchdog, owner
}

func (w *watchState) startStatement(m *Meter) {
	if w.watchdog == nil {
		return
	}
	w.statementNumber.Add(1)
	if !w.isListed.Load() && w.isListed.CompareAndSwap(false, true) {
		w.watchdog.addMeter(m)
	}
}

func (w *watchState) endStatement() {
	if w.statementNumber.Load()%2 == 1 {
		w.statementNumber.Add(1)
	}
}

func (w *watchState) excludeWatchdog() {
	if w.progress.Swap(watchdogExcluded) == watchdogInside {
		w.mutex.Lock()
		defer w.mutex.Unlock()
	}
}

func (w *watchState) admitWatchdog() {
	w.checkCount++
	w.progress.Store(w.checkCount)
}

func (w *watchState) getFailure() error {
	if failure := w.failure.Load(); failure != nil && failure.statementNumber == w.statementNumber.Load() {
		return failure.cause
	}
	if refusal := w.refusal.Load(); refusal != nil && refusal.statementNumber == w.statementNumber.Load() && refusal.deferralCount == w.deferralCount.Load() {
		return refusal.cause
	}
	return nil
}

// RunInterruptible calls action. If the statement must end and action does not step the meter, the watchdog unwinds it
// with a panic, and the result is the reason. Other panics pass through.
func (m *Meter) RunInterruptible(action func() error) (err error) {
	hasReturned := false
	defer func() {
		if hasReturned {
			return
		}
		m.watch.mutex.Lock()
		defer m.watch.mutex.Unlock()
		if m.watch.interruptCause != nil {
			_ = recover()
			err, m.watch.interruptCause = m.watch.interruptCause, nil
		}
	}()
	err = thread.Run(action)
	hasReturned = true
	return err
}
