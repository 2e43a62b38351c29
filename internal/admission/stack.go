package admission

import "github.com/baltra/baltradb/internal/sqlstate"

const (
	// MaxCallDepth is the limit on functions, triggers and domain checks that run inside each other.
	MaxCallDepth = 1000
	// maxStackSize bounds every recursion that steps a meter, whatever it passes through. Go ends the process at 1 GB.
	maxStackSize = 32 << 20
	// minChargedStackSize is the granularity at which a stack is charged to the tenant.
	minChargedStackSize = 256 << 10
)

// getStackSize returns the bytes that the calling goroutine's stack holds.
func getStackSize() int

// EnterCall counts one more nested call of the tenant's code, or returns SQLSTATE 54001. LeaveCall follows a success.
func (m *Meter) EnterCall() error {
	const stepsPerCall = 22
	m.CountSteps(stepsPerCall)
	if m.callDepth >= MaxCallDepth {
		return sqlstate.Errorf(sqlstate.StatementTooComplex, "stack depth limit exceeded").
			WithDetail("Functions, triggers and domain checks can be nested %d deep.", MaxCallDepth)
	}
	err := m.checkStack()
	if err == nil {
		m.callDepth++
	}
	return err
}

// LeaveCall ends the innermost call.
func (m *Meter) LeaveCall() { m.callDepth-- }

// GetCallDepth returns the number of calls that have been entered and not left.
func (m *Meter) GetCallDepth() int { return m.callDepth }

// checkStack bounds the goroutine's stack, and charges it until the statement ends.
func (m *Meter) checkStack() error {
	size := int64(getStackSize())
	if size < max(m.reservedStackSize, minChargedStackSize) {
		return nil
	}
	if size > maxStackSize {
		return sqlstate.Errorf(sqlstate.StatementTooComplex, "stack depth limit exceeded").
			WithDetail("A statement can use %d bytes of stack.", maxStackSize)
	}
	// Go doubles a stack that is full.
	reservedSize := min(2*size, maxStackSize)
	if err := m.memory.Reserve(reservedSize - m.reservedStackSize); err != nil {
		return err
	}
	m.reservedStackSize = reservedSize
	return nil
}

func (m *Meter) releaseStack() {
	if m.reservedStackSize > 0 {
		m.memory.Release(m.reservedStackSize)
		m.reservedStackSize = 0
	}
}
