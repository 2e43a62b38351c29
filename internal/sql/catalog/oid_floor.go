package catalog

// OIDFloor holds the lowest OIDs that an Editor may allocate, for stored objects and for those of schema pg_temp.
type OIDFloor struct{ Stored, Temporary OID }

// maxSkippedOIDCount bounds the OIDs that an OIDFloor makes one allocation skip, so that rollbacks cannot exhaust them.
const maxSkippedOIDCount = 1 << 20

// Raise returns the higher of each pair of OIDs.
func (f OIDFloor) Raise(other OIDFloor) OIDFloor {
	return OIDFloor{Stored: max(f.Stored, other.Stored), Temporary: max(f.Temporary, other.Temporary)}
}

// skipOIDs returns the first OID from next on that f allows.
func (f OIDFloor) skipOIDs(next OID) OID {
	floor := f.Stored
	if IsTemporary(next) {
		floor = f.Temporary
	}
	if floor > next && floor-next <= maxSkippedOIDCount {
		return floor
	}
	return next
}

// GetNextOID returns an OID above those of all stored objects.
func (c *Catalog) GetNextOID() OID { return c.counters.nextOID }
