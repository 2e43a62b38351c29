package concurrency

// SetDiskBound makes the databases in use behave as if one of their requests were always reading the disk.
func (s *Server) SetDiskBound() {
	s.tenantsMutex.Lock()
	defer s.tenantsMutex.Unlock()
	for _, candidate := range s.tenants {
		candidate.workers.blockedCount.Add(1)
	}
}
