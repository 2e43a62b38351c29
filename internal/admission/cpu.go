package admission

import (
	"runtime"
	"time"

	"github.com/baltra/baltradb/internal/admission/thread"
)

// A statement is charged for its steps, which do not depend on the machine's load. Its thread's CPU time bounds that
// charge on both sides, so code that steps too little or too much is charged what it took. See journal/containment.md.
const (
	stepCost = Cost(40)
	// stepsPerResume covers a message: its decoding, and the wake-up with cold caches.
	stepsPerResume    = 100
	stepsPerStatement = 100

	// The charge is at least minChargePercent of the CPU time beyond toleratedTime, which covers cold caches. It is at most
	// maxChargePercent of the CPU time, plus toleratedOvercharge.
	minChargePercent, maxChargePercent = 85, 250
	toleratedTime                      = 150 * time.Microsecond
	toleratedOvercharge                = 2 * time.Millisecond
	// The first maxColdCost of steps are tolerated a second time, because code that runs once, such as the planner, is all cold.
	maxColdCost = Cost(500 * time.Microsecond)
	// Page faults and interrupts make single runs take many times their steps. A tenant has maxWaivedCost of that waived, and
	// regains it with each measured run of a short statement, and with each use of cold code.
	maxWaivedCost, waiverPerRun, waiverPerColdUse = Cost(5 * time.Millisecond), Cost(50 * time.Microsecond), Cost(500 * time.Microsecond)

	// A statement that has cost minCollectedCost pays 1% more for each collectedSizePerPercent that its tenant holds.
	minCollectedCost, collectedSizePerPercent, maxCollectionPercent = Cost(5 * time.Millisecond), 2 << 20, 50

	// The CPU clock costs a system call, so a short statement does not read it. When a run has taken toleratedTime more than
	// its steps explain, either its thread was descheduled or its work was unmetered. The tenant's next runs then read the
	// clock from their start: one for each suspectTimePerRun, or measuredRunCount once a reading has confirmed the work.
	measuredRunCount, suspectTimePerRun = 256, 20 * time.Microsecond
	// minMeasuredTime is the least part of a run that is worth a reading, in a statement whose steps cost minMeasuredCost.
	minMeasuredTime, minMeasuredCost = 20 * time.Microsecond, Cost(time.Millisecond)
)

// cpuAccount is the work of one statement.
type cpuAccount struct {
	// stepCount is the steps since settledAt, without those that remainingSteps has counted since the last check.
	stepCount int
	settledAt time.Duration
	// threadTime is the thread's CPU time at settledAt. It is valid if hasThreadTime is set.
	threadTime    time.Duration
	hasThreadTime bool
	// isRunMeasured is set if the run has read the CPU clock at its start.
	isRunMeasured bool

	modelledCost, chargedCost, waivedCost Cost
	// usedTime is CPU time, of which scheduledTime has been added to Meter.sliceTime.
	usedTime, scheduledTime time.Duration
	// startCost is the meter's total cost before the statement. otherCost is what the statement has cost beside chargedCost,
	// as of its last wait.
	startCost, otherCost Cost
}

func (a *cpuAccount) getMinCost() Cost {
	return (Cost(a.usedTime-toleratedTime)-min(a.modelledCost, maxColdCost))*minChargePercent/100 - a.waivedCost
}

// takeCharge returns what the statement owes beyond its earlier charges.
func (a *cpuAccount) takeCharge() Cost {
	maxCost := Cost(a.usedTime)*maxChargePercent/100 + Cost(toleratedOvercharge)
	charge := max(0, min(max(a.modelledCost, a.getMinCost()), maxCost)-a.chargedCost)
	a.chargedCost += charge
	return charge
}

// measureRun returns the run's CPU time since its last reading, or false if it has had none. Without a watchdog, elapsed
// time stands for it.
func (m *Meter) measureRun() (usedTime time.Duration, isKnown bool) {
	a, threadTime := &m.cpu, m.scheduler.clock.Now()
	if m.watch.watchdog != nil {
		threadTime = m.watch.thread.GetCPUTime()
	}
	usedTime, isKnown = threadTime-a.threadTime, a.hasThreadTime
	a.threadTime, a.hasThreadTime = threadTime, true
	return usedTime, isKnown
}

// takeSteps moves the steps since the last check to the account, and returns their number.
func (m *Meter) takeSteps() int {
	const maxStepCount = 1 << 40
	stepCount := min(stepsPerCheck-m.remainingSteps, maxStepCount)
	m.remainingSteps, m.cpu.stepCount = stepsPerCheck, m.cpu.stepCount+stepCount
	m.stepAllowance -= stepCount
	return stepCount
}

// isMeasured reports whether the statement has become long enough for all of its runs to read the CPU clock.
func (m *Meter) isMeasured() bool { return m.isLong || m.cpu.modelledCost >= minMeasuredCost }

func (m *Meter) beginRun() {
	if m.watch.watchdog != nil {
		runtime.LockOSThread()
		m.recordThreadLock(true)
		m.watch.thread = thread.GetCurrent()
	}
	m.cpu.hasThreadTime = false
	m.cpu.isRunMeasured = m.isMeasured() || m.share.measuredRunCount.Load() > 0 && m.share.measuredRunCount.Add(-1) >= 0
	if m.cpu.isRunMeasured {
		m.restoreWaiver(waiverPerRun)
		m.measureRun()
	}
	m.cpu.settledAt = m.scheduler.clock.Now()
	m.watch.admitWatchdog()
}

func (m *Meter) endRun() {
	m.watch.excludeWatchdog()
	m.settleTime(m.scheduler.clock.Now())
	if m.watch.watchdog != nil {
		runtime.UnlockOSThread()
		m.recordThreadLock(false)
	}
}

// settleTime charges the run's work until now. The watchdog must be excluded.
func (m *Meter) settleTime(now time.Duration) {
	a := &m.cpu
	// The steps stay in remainingSteps too, so that frequent pauses do not postpone the next check.
	uncheckedCount := stepsPerCheck - m.remainingSteps
	modelledTime, elapsed := time.Duration(a.stepCount+uncheckedCount)*time.Duration(stepCost), now-a.settledAt
	a.stepCount, a.settledAt = -uncheckedCount, now
	usedTime := min(modelledTime, elapsed)
	if elapsed >= toleratedTime || modelledTime >= toleratedTime || m.isMeasured() && elapsed >= minMeasuredTime {
		measuredTime, isKnown := m.measureRun()
		if isKnown {
			usedTime = max(0, measuredTime)
		} else {
			measuredTime = elapsed
		}
		if measuredTime > modelledTime+toleratedTime && !m.isMeasured() {
			m.share.requireMeasuredRuns(measuredTime-modelledTime, isKnown)
		}
	} else {
		// The next reading must not count this time again.
		a.threadTime += usedTime
	}
	a.modelledCost, a.usedTime = a.modelledCost+Cost(modelledTime), a.usedTime+usedTime
	m.sliceTime, a.scheduledTime = m.sliceTime+a.usedTime-a.scheduledTime, a.usedTime
	m.Charge(m.takeCharge())
}

// takeCharge adds the garbage collector's time, which other threads spend, and which grows with the live heap. Go measures it only
// for the whole process, so a measured share would depend on other tenants.
func (m *Meter) takeCharge() Cost {
	if excessCost := m.cpu.getMinCost() - max(m.cpu.modelledCost, m.cpu.chargedCost); excessCost > 0 {
		waivedCost := max(0, min(excessCost, maxWaivedCost-Cost(m.share.waivedCost.Load())))
		m.share.waivedCost.Add(int64(waivedCost))
		m.cpu.waivedCost += waivedCost
	}
	charge := m.cpu.takeCharge()
	if m.cpu.chargedCost < minCollectedCost {
		return charge
	}
	return charge + charge*Cost(min(m.memory.GetUsed()/collectedSizePerPercent, maxCollectionPercent))/100
}

// ExpectColdCode precedes planning or DDL, whose CPU time depends much on the processor's caches.
func (m *Meter) ExpectColdCode() {
	// The watchdog changes m.cpu under this mutex.
	m.watch.mutex.Lock()
	defer m.watch.mutex.Unlock()
	m.restoreWaiver(waiverPerColdUse)
}

func (m *Meter) restoreWaiver(cost Cost) {
	if waivedCost := m.share.waivedCost.Load(); waivedCost > 0 && Cost(m.cpu.usedTime) < minMeasuredCost {
		m.share.waivedCost.Add(-min(waivedCost, int64(cost)))
	}
}

// requireMeasuredRuns follows a run that has taken excessTime more than its steps explain.
func (s *Share) requireMeasuredRuns(excessTime time.Duration, isCPUTime bool) {
	count := int32(measuredRunCount)
	if !isCPUTime {
		count = int32(min(excessTime/suspectTimePerRun, measuredRunCount))
	}
	s.measuredRunCount.Store(max(count, s.measuredRunCount.Load()))
}
