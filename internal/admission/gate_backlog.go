package admission

// These methods let work without a tenant pace itself as the gate does.

// GetProcessorCount returns the number of processors that the node uses now.
func (s *Scheduler) GetProcessorCount() int { return s.getProcessorCount() }

// Yield lets the requests that have arrived run first.
func (s *Scheduler) Yield() { s.yield() }

// HasBacklog reports whether more statements wait at the gate than one round admits, and have for a while.
func (s *Scheduler) HasBacklog() bool { return s.gate.hasBacklog.Load() }
