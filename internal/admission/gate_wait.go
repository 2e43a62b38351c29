package admission

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// statementQueueTimeout is how long an overloaded query node delays a statement before it refuses it. A delay costs no CPU time
// and slows a pool down, whereas a refusal makes many pools reconnect. See journal/stable-overload.md.
const statementQueueTimeout = 500 * time.Millisecond

var errOverloaded = sqlstate.Errorf(sqlstate.InsufficientResources, "query node is overloaded").
	WithHint("The statement has not run. Retry it after a short delay.")

// IsSaturated reports whether WaitForTurn may have to wait.
func (m *Meter) IsSaturated() bool {
	if m.watch.coroutine != nil && m.watch.coroutine.IsLoopOverloaded() {
		m.scheduler.closeGate()
	}
	return m.scheduler.gate.isClosed.Load() || m.isInFullSlotQueue()
}

func (m *Meter) isInFullSlotQueue() bool {
	return m.scheduler.isSlotQueueFull.Load() && m.share.isWaitingForSlot.Load()
}

// WaitForTurn precedes the first statement of a transaction. On a saturated node it waits behind other tenants' statements,
// and on an overloaded one it may return SQLSTATE 53000. After a success it does nothing until EndTurn or Stop.
func (m *Meter) WaitForTurn() (err error) {
	switch {
	case m.hasTurn || !m.IsSaturated():
	case !m.hasSlot:
		err = m.waitAtGate()
	case m.isInFullSlotQueue():
		err = errOverloaded
	}
	m.hasTurn = err == nil
	return err
}

// WaitForLaterTurn is WaitForTurn for a later statement of a transaction, which is never shed.
func (m *Meter) WaitForLaterTurn() error {
	if m.hasTurn || m.hasSlot || !m.IsSaturated() || !m.scheduler.gate.isClosed.Load() {
		return nil
	}
	err := m.waitInGateQueue(noDeadline)
	m.hasTurn = err == nil
	return err
}

// EndTurn precedes the client's next request.
func (m *Meter) EndTurn() { m.hasTurn = false }

func (m *Meter) waitAtGate() error {
	s := m.scheduler
	deadline := s.clock.Now() + statementQueueTimeout
	for m.isInFullSlotQueue() {
		if s.clock.Now() >= deadline {
			return errOverloaded
		} else if err := m.awaitGrant(s.clock.AfterFunc(maxQueueTime, m.grant).Stop); err != nil {
			return err
		}
	}
	return m.waitInGateQueue(deadline)
}

func (m *Meter) waitInGateQueue(deadline time.Duration) error {
	s := m.scheduler
	m.share.SetAutoscaled(m.statement.classifier.hasLevel(LevelAutoscaled))
	if s.gate.enqueue(m.share, m, deadline) {
		if err := m.awaitGrant(func() bool { return s.gate.withdraw(m.share, m) }); err != nil {
			return err
		} else if m.isShed {
			return errOverloaded
		}
	}
	m.hasPassedGate = true
	return nil
}

// awaitGrant waits for m.grant, or fails if the statement is canceled and withdraw prevents the grant. The wait is no work of the
// statement, so it is not charged as a Pause is.
func (m *Meter) awaitGrant(withdraw func() bool) error {
	m.endRun()
	m.detachCoroutine()
	defer m.beginRun()
	select {
	case <-m.granted:
	case <-m.ctx.Done():
		if withdraw() {
			return context.Cause(m.ctx)
		}
		<-m.granted
	}
	return nil
}

// EndGateWait implements GatedWork.
func (m *Meter) EndGateWait(isShed bool) {
	m.isShed = isShed
	m.grant()
}

func (m *Meter) leaveGate() {
	m.EndTurn()
	if m.hasPassedGate {
		m.hasPassedGate = false
		m.share.AddGatedCost(m.cpu.chargedCost - sheddingCost)
	}
}
