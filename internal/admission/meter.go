package admission

import (
	"context"
	"math"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/prefetch"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// stepsPerCheck spaces the clock readings about 5 µs apart.
	stepsPerCheck = 128
	// ReportThreshold is the unreported cost that is reported without waiting for a request to carry it.
	ReportThreshold = Cost(5 * time.Millisecond)
)

// Reporter sends a meter's unreported cost to the tenant's token bucket.
type Reporter interface {
	// ReportCost returns SQLSTATE 53400 if the budget is exhausted.
	ReportCost(ctx context.Context) error
}

// Meter measures and limits one session's work on a query node. It is not safe for concurrent use.
//
// Work counts between Start and Stop, except between Pause and Resume; each such interval is a run. Every wait (for
// storage, a lock, the client or a timer) must be paused, because a run may hold one of the scheduler's slots. A run of a
// watched meter is locked to its thread, so it must end on the goroutine that began it.
type Meter struct {
	// Footprint has the objects that the session's runs use. Each Resume prefetches them.
	Footprint prefetch.Footprint
	// ReplicaCount is that of the last replicated command, or zero. It scales the price of ChargeReplication.
	ReplicaCount int

	scheduler  *Scheduler
	share      *Share
	memory     *MemoryAccount
	reporter   Reporter
	commit     commitState
	statement  classifiedStatement
	earlyCheck earlyCheck
	ctx        context.Context // Step is called from loops that have no context.

	// owedCost is the part of totalCost that DiscardRefusedCost leaves.
	// isRefused is set until a statement runs after a refusal, so that the COMMIT of a refused block is as free as its ROLLBACK.
	owedCost  Cost
	isRefused bool
	// commitShape is that of the transaction's last statement that wrote, if hasWritten is set, or else of its last one.
	commitShape uint64
	hasWritten  bool

	remainingSteps int
	// stepAllowance is what remains of the limit of RunWithStepLimit, if hasStepLimit is set.
	stepAllowance int
	hasStepLimit  bool
	// pauseDepth is zero during a run. A stopped meter is paused.
	pauseDepth int
	cpu        cpuAccount
	waits      waitCounts
	watch      watchState

	// sliceTime is the CPU time since Start or since the last scheduling decision, up to cpu.settledAt.
	sliceTime time.Duration
	// isLong is set once the statement has outlasted its first slice.
	isLong, hasSlot bool
	// isShed is the outcome of a wait at the gate.
	isShed, hasPassedGate, hasTurn bool
	granted                        chan struct{}
	grant                          func()

	unreportedCost, totalCost      Cost
	usedSize, reservedSize         int64
	reservedStackSize, workingSize int64
	callDepth                      int
}

// NewMeter returns a stopped meter. The share and the memory account belong to the tenant.
func NewMeter(scheduler *Scheduler, share *Share, memory *MemoryAccount) *Meter {
	granted := make(chan struct{}, 1)
	return &Meter{
		scheduler: scheduler, share: share, memory: memory, ctx: context.Background(), pauseDepth: 1,
		remainingSteps: stepsPerCheck, granted: granted, grant: func() { granted <- struct{}{} },
	}
}

// NewUnlimitedMeter returns a stopped meter for the cluster's own work.
func NewUnlimitedMeter() *Meter {
	return NewMeter(NewScheduler(clock.System, 1), new(Share), NewMemoryAccount(nil, math.MaxInt64))
}

// Start begins a statement. Step fails with the cause of ctx once that is done.
func (m *Meter) Start(ctx context.Context) {
	m.Stop()
	m.ctx, m.sliceTime, m.remainingSteps, m.waits = ctx, 0, stepsPerCheck, waitCounts{}
	m.cpu = cpuAccount{startCost: m.GetTotalCost()}
	m.isLong = m.share.stalledCount.Load() > 0
	m.watch.startStatement(m)
	m.Resume()
	if m.isLong {
		// A stalled statement occupies a processor, so the tenant's other statements wait for a slot at their first step.
		m.remainingSteps, m.cpu.stepCount = 0, m.cpu.stepCount-stepsPerCheck
	}
}

// StepStatement accounts for the start of one statement of a pipeline or a script.
func (m *Meter) StepStatement() error {
	m.waits, m.statement.hasRun = waitCounts{}, true
	return m.Step(stepsPerStatement)
}

// Stop ends a statement. It does nothing on a stopped meter.
func (m *Meter) Stop() {
	m.PauseForNetwork()
	m.pauseDepth = 1
	m.watch.endStatement()
	m.leaveGate()
	m.releaseStack()
	m.releaseWorkingMemory(m.workingSize)
}

// Pause ends the run and gives up the slot before a wait. Calls nest.
func (m *Meter) Pause() {
	m.PauseForNetwork()
	m.detachCoroutine()
}

// PauseForNetwork is Pause before a wait that the event loop supports: a call to another node, or a write to the client.
func (m *Meter) PauseForNetwork() {
	m.earlyCheck.isValid = false
	if m.pauseDepth++; m.pauseDepth > 1 {
		return
	}
	m.endRun()
	if m.hasSlot {
		m.scheduler.release(m.share, m.sliceTime)
		m.hasSlot, m.sliceTime = false, 0
	}
}

// Resume ends a Pause.
func (m *Meter) Resume() {
	if m.endPause() {
		m.ChargeWait()
	}
}

// endPause reports whether a run has begun.
func (m *Meter) endPause() bool {
	if m.pauseDepth--; m.pauseDepth != 0 {
		return false
	}
	m.Footprint.LoadObjects()
	m.cpu.stepCount += stepsPerResume
	m.cpu.otherCost = m.totalCost + Cost(m.watch.reportedCost.Load()) - m.cpu.startCost - m.cpu.chargedCost
	m.beginRun()
	return true
}

// Step accounts for stepCount units of work of about stepCost each, such as one row through one operator or 64 processed
// bytes. It may wait for a slot, so long work is stepped before it is done. It fails if the statement is canceled, its
// budget is exhausted or its stack is too deep.
func (m *Meter) Step(stepCount int) error {
	if m.remainingSteps -= stepCount; m.remainingSteps > 0 {
		return nil
	}
	return m.check()
}

// StepCost is Step for work that has been done on this thread, and whose modelled cost is known.
func (m *Meter) StepCost(cost Cost) error { return m.Step(int(cost / stepCost)) }

// largeValueSize is the size of a value on which one call may run for many time slices.
const largeValueSize = 64 << 10

// StepValue is Step before work on a value of size bytes. If the value is large, the statement first reserves its memory and
// waits for a slot. Two long calls without one would occupy two processors.
func (m *Meter) StepValue(stepCount, size int) error {
	if size < largeValueSize || m.pauseDepth > 0 {
		return m.Step(stepCount)
	}
	if err := m.ReserveWorkingMemory(size); err != nil {
		return err
	}
	if !m.hasSlot {
		m.isLong, stepCount = true, max(stepCount, m.remainingSteps)
	}
	return m.Step(stepCount)
}

// CountSteps is Step for code that cannot fail. The next Step does the checks.
func (m *Meter) CountSteps(stepCount int) { m.remainingSteps -= stepCount }

// RunWithStepLimit calls run, in which Step fails as for a canceled statement after about stepCount steps. It reports whether
// that limit was exceeded. Calls do not nest.
func (m *Meter) RunWithStepLimit(stepCount int, run func()) (isExceeded bool) {
	m.stepAllowance, m.hasStepLimit = stepCount, true
	defer func() { m.hasStepLimit = false }()
	run()
	return m.stepAllowance < 0
}

func (m *Meter) check() error {
	stepCount := m.takeSteps()
	if m.hasStepLimit && m.stepAllowance < 0 {
		// The announced work does not happen.
		m.cpu.stepCount -= max(stepCount-stepsPerCheck, 0)
		return sqlstate.Errorf(sqlstate.QueryCanceled, "the step limit is exceeded")
	}
	announcedTime := time.Duration(stepCount) * time.Duration(stepCost)
	if err := m.getFailure(); err != nil || m.pauseDepth > 0 {
		return err
	}
	if err := m.checkStack(); err != nil {
		return err
	}
	m.watch.excludeWatchdog()
	now := m.scheduler.clock.Now()
	if m.sliceTime+now-m.cpu.settledAt+announcedTime < TimeSlice && m.isLong == m.hasSlot {
		m.watch.admitWatchdog()
		return nil
	}
	return m.endSlice(now, announcedTime)
}

// endSlice charges the slice, and waits until the statement may run for another.
func (m *Meter) endSlice(now, announcedTime time.Duration) error {
	m.settleTime(now)
	m.watch.admitWatchdog()
	m.detachCoroutine()
	if m.isReportDue() && m.reporter != nil && !m.IsCommitted() {
		if err := m.reporter.ReportCost(m.ctx); err != nil {
			return err
		}
	}
	if !m.isLong && announcedTime < maxCredit && m.scheduler.takeCredit(m.share, max(m.sliceTime, announcedTime)) {
		m.sliceTime = 0
		return nil
	}
	m.endRun()
	if m.hasSlot {
		m.scheduler.transferSlot(m.share, m.sliceTime, m.grant)
	} else {
		m.scheduler.acquire(m.share, m.grant)
	}
	m.waitForGrant()
	m.isLong, m.hasSlot, m.sliceTime = true, true, 0
	m.beginRun()
	return m.getFailure()
}

func (m *Meter) isReportDue() bool {
	if m.IsAdmissionDeferred() {
		return m.totalCost >= Cost(m.commit.deferredUntilCost.Load())
	}
	return m.ShouldReport() || m.isCommitDue()
}

func (m *Meter) waitForGrant() {
	if len(m.granted) == 0 {
		m.scheduler.watchForStalls()
	}
	<-m.granted
	m.scheduler.yield()
}

// getFailure returns why the statement must end, or nil.
func (m *Meter) getFailure() error {
	if m.IsCommitted() {
		return nil
	} else if m.ctx.Err() != nil {
		return context.Cause(m.ctx)
	}
	return m.watch.getFailure()
}

// Charge adds cost that is not running time.
func (m *Meter) Charge(cost Cost) {
	m.unreportedCost += cost
	m.totalCost += cost
}

// RecordStorageCost adds cost that storage has already taken from the bucket.
func (m *Meter) RecordStorageCost(cost Cost) { m.totalCost += cost }

// ShouldReport reports whether the unreported cost has reached ReportThreshold.
func (m *Meter) ShouldReport() bool { return m.unreportedCost >= ReportThreshold }

// TakeUnreportedCost returns the cost that has not reached the bucket yet, and resets it.
func (m *Meter) TakeUnreportedCost() Cost {
	cost := m.unreportedCost
	m.unreportedCost = 0
	return cost
}

// GetTotalCost returns all cost since the meter's creation, storage's included.
func (m *Meter) GetTotalCost() Cost {
	var unsettledCost Cost
	if m.pauseDepth == 0 {
		// A short run is charged its steps, so it needs no reading of a clock.
		unsettledCost = Cost(m.cpu.stepCount+stepsPerCheck-m.remainingSteps) * stepCost
		if m.isMeasured() || unsettledCost >= Cost(toleratedTime) || m.cpu.isRunMeasured {
			m.watch.excludeWatchdog()
			m.settleTime(m.scheduler.clock.Now())
			m.watch.admitWatchdog()
			unsettledCost = 0
		}
	}
	return m.totalCost + unsettledCost + Cost(m.watch.reportedCost.Load())
}

// SetReporter sets the receiver of a long statement's cost, which may be nil.
func (m *Meter) SetReporter(reporter Reporter) { m.reporter = reporter }
