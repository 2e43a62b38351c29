package admission

// earlyCheck is a freshness check that was sent after the client's messages had arrived, and before their handling. It stands for the
// statement's own check only until the meter first pauses, because what the session waits for may have to be visible afterwards.
type earlyCheck struct {
	// version is zero if there was no successful check.
	version         uint64
	isValid, wasDue bool
}

// SetEarlyCheck follows Start. version is the result of the check, or zero.
func (m *Meter) SetEarlyCheck(version uint64) {
	m.earlyCheck = earlyCheck{version: version, isValid: true}
}

// TakeEarlyCheck precedes a freshness check. Unless it returns zero, that version replaces the check.
func (m *Meter) TakeEarlyCheck() (version uint64) {
	if !m.earlyCheck.isValid {
		return 0
	}
	version, m.earlyCheck = m.earlyCheck.version, earlyCheck{wasDue: true}
	return version
}

// WasEarlyCheckDue reports whether a freshness check was the first wait after SetEarlyCheck.
func (m *Meter) WasEarlyCheckDue() bool { return m.earlyCheck.wasDue }
