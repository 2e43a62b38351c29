package admission

import "time"

// A statement's waits cost CPU time on other threads and nodes, which its own thread's clock does not show. RequestUnit includes
// that of the few waits of an ordinary statement, on nodes where concurrent requests share their wake-ups. A loop of serial
// requests shares none. See journal/containment.md.
const (
	// waitCost is the transport's work for each wait after the first freeWaitCount.
	waitCost, freeWaitCount = Cost(40 * time.Microsecond), 16
	// loopWaitCost adds the wake-ups of a query node, a leader and a follower. It applies after maxOrdinaryWaitCount waits, or once
	// the statement pays replicationCost.
	loopWaitCost, maxOrdinaryWaitCount = Cost(200 * time.Microsecond), 256
	// replicationCost is the log writes and messages of each command after the first freeWaitCount.
	replicationCost = Cost(time.Millisecond)
)

// waitCounts counts the waits of one statement.
type waitCounts struct{ total, outputs, replications int }

func (w *waitCounts) isLoop() bool {
	return w.total > maxOrdinaryWaitCount || w.replications > freeWaitCount
}

// ChargeWait accounts for a wait. Resume calls it, so others do only for further requests within one Pause.
func (m *Meter) ChargeWait() {
	switch m.waits.total++; {
	case m.waits.isLoop():
		m.Charge(loopWaitCost)
	case m.waits.total > freeWaitCount:
		m.Charge(waitCost)
	}
}

// ChargeConfirmation accounts for a wait in which a majority of voterCount has confirmed a leadership. loopWaitCost covers one
// follower. With more, the query node cannot ask them itself, so each also wakes the leader again.
func (m *Meter) ChargeConfirmation(voterCount int) {
	if furtherCount := voterCount/2 - 1; furtherCount > 0 && m.waits.isLoop() {
		m.Charge(Cost(furtherCount) * loopWaitCost)
	}
}

// ChargeReplication accounts for a wait that has included the replication of a command.
func (m *Meter) ChargeReplication() {
	if m.waits.replications++; m.waits.replications > freeWaitCount {
		m.Charge(ScaleWriteCost(replicationCost, m.ReplicaCount))
	}
}

// ResumeAfterOutput is Resume after a write to the client, which wakes no other node.
func (m *Meter) ResumeAfterOutput() {
	if m.waits.outputs++; m.endPause() && m.waits.outputs > freeWaitCount {
		m.Charge(waitCost)
	}
}
