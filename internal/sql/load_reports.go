package sql

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/steering"
)

// reportCost passes a statement's cost on to Options.Loads, in amounts that keep that lock out of most statements.
func (s *Session) reportCost(cost admission.Cost) {
	state, loads := s.tenant, s.engine.options.Loads
	if loads != nil && admission.Cost(state.unreportedCost.Add(int64(cost))) >= steering.WorkQuantum*admission.RequestUnit {
		loads.AddWork(state.userName, admission.Cost(state.unreportedCost.Swap(0)).ToRequestUnits())
	}
}

// reportSessionCountLocked follows each change of state.sessionCount.
func (r *tenantRegistry) reportSessionCountLocked(state *tenantState) {
	if r.options.Loads != nil && state.sessionCount >= steering.MinCountedSessionCount-1 {
		r.options.Loads.SetSessionCount(state.userName, state.sessionCount)
	}
}
