package admission

import "sync/atomic"

// commitState follows the COMMIT of a block, whatever statements its deferred triggers and replays consist of. Its first
// allowance of work is at StageCommit. Those statements can loop, so each further ReportThreshold is asked for at
// StageLongCommit.
type commitState struct {
	// allowance is zero outside a COMMIT. The watchdog's reports read it.
	allowance atomic.Int64
	// startCost is the meter's total cost before the COMMIT, which may run until that reaches admittedCost.
	startCost, admittedCost Cost
	// deferredUntilCost is zero, or the total cost at which the deferral of DeferAdmission ends. The watchdog reads it.
	deferredUntilCost atomic.Int64
	// isCommitted is the last argument of SetCommitted. The watchdog reads it.
	isCommitted atomic.Bool
}

// StartCommit begins a COMMIT. allowance must be positive.
func (m *Meter) StartCommit(allowance Cost) {
	m.commit.allowance.Store(int64(allowance))
	if !m.statement.hasRun {
		m.statement.hasRun, m.statement.isCommit = true, true
	}
	m.commit.startCost, m.commit.admittedCost = m.totalCost, m.totalCost+allowance
}

// SetCommitted states whether the running statement has committed. While it has, no cancellation, budget or interrupt
// ends it, because its client must learn the outcome. The memory limits still apply.
func (m *Meter) SetCommitted(isCommitted bool) {
	if m.IsCommitted() != isCommitted {
		m.commit.isCommitted.Store(isCommitted)
	}
}

// IsCommitted returns the last argument of SetCommitted.
func (m *Meter) IsCommitted() bool { return m.commit.isCommitted.Load() }

// EndCommit follows a transaction. It ends its COMMIT, if one is running.
func (m *Meter) EndCommit() {
	m.hasWritten = false
	m.EndDeferral()
	if m.IsCommitting() {
		m.commit.allowance.Store(0)
	}
}

// GetCommitAllowance returns the argument of StartCommit, or zero outside a COMMIT. Any goroutine may call it.
func (m *Meter) GetCommitAllowance() Cost { return Cost(m.commit.allowance.Load()) }

// IsCommitting reports whether a COMMIT is running.
func (m *Meter) IsCommitting() bool { return m.GetCommitAllowance() != 0 }

func (m *Meter) isCommitDue() bool { return m.IsCommitting() && m.totalCost >= m.commit.admittedCost }

// ExtendCommit reports whether the COMMIT must be admitted at StageLongCommit before it continues, and returns its cost
// beyond the allowance.
func (m *Meter) ExtendCommit() (excessCost Cost, needsAdmission bool) {
	if !m.isCommitDue() {
		return 0, false
	}
	m.commit.admittedCost = m.totalCost + ReportThreshold
	return m.totalCost - m.commit.startCost - m.GetCommitAllowance(), true
}
