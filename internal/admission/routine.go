package admission

import "time"

// A routine's COMMIT can put its database into debt, and a refusal after it would invite a retry of committed work. So the routine asks
// the budget again only once it has further work: at its next query or COMMIT, or after maxDeferredTime of other computation.

// maxDeferredTime far exceeds the CPU time that a page fault or an assist of the garbage collector adds to a routine's last statements.
const maxDeferredTime = 100 * time.Millisecond

// DeferAdmission follows a routine's COMMIT or ROLLBACK. It cancels the refusal of any earlier stall, whose report runs concurrently.
func (m *Meter) DeferAdmission() {
	running := &m.statement
	running.transactionCost, running.transactionEndCost = m.totalCost-max(running.transactionEndCost, running.getOwnStartCost()), m.totalCost
	m.commit.deferredUntilCost.Store(int64(m.totalCost + Cost(maxDeferredTime)))
	m.watch.deferralCount.Add(1)
}

// IsAdmissionDeferred holds from DeferAdmission until EndDeferral or EndCommit.
func (m *Meter) IsAdmissionDeferred() bool { return m.commit.deferredUntilCost.Load() != 0 }

// EndDeferral returns the previous result of IsAdmissionDeferred.
func (m *Meter) EndDeferral() (wasDeferred bool) {
	return m.IsAdmissionDeferred() && m.commit.deferredUntilCost.Swap(0) != 0
}

// PaceRoutine precedes each query, COMMIT and ROLLBACK of a routine. It ends a deferral, and sends any report that is due.
func (m *Meter) PaceRoutine() error {
	if !m.IsAdmissionDeferred() {
		return nil
	}
	m.ClassifyRunningCost()
	if m.IsExpensiveInDebt() || m.ShouldReport() {
		return m.reporter.ReportCost(m.ctx)
	}
	m.EndDeferral()
	return nil
}
