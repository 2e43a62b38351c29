package admission

// GetAvailableMemorySize returns the bytes that the tenant's meters can still reserve together.
func (m *Meter) GetAvailableMemorySize() int64 {
	tenant := m.memory
	if tenant.isSession {
		tenant = tenant.parent
	}
	return -tenant.GetExcessSize()
}
