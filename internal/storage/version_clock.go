package storage

import (
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	// maxClockOriginError bounds how far nodeRecord.VersionClockOrigin is late, and so how often it is written.
	maxClockOriginError = 10 * time.Minute
	// minWallClockYear excludes a wall clock that has not been set, whose origin would be kept as the earliest.
	minWallClockYear = 2026
)

// GetVersionClock implements membership.VersionClock.
func (n *node) GetVersionClock() kv.Version { return n.server.GetVersionClock() }

// ObserveVersionClock implements membership.VersionClock.
func (n *node) ObserveVersionClock(version kv.Version) {
	n.server.ObserveVersionClock(version)
	if time.Now().Year() < minWallClockYear {
		return
	}
	origin := time.Now().Round(0).Add(-time.Duration(n.server.GetVersionClock()) * time.Microsecond)
	if stored := n.getRecord().VersionClockOrigin; !stored.IsZero() && stored.Sub(origin) < maxClockOriginError {
		return
	}
	if err := n.updateRecord(func(record *nodeRecord) error {
		record.VersionClockOrigin = origin
		return nil
	}); err != nil {
		n.logger.Error("cannot store the origin of the version clock", "error", err)
	}
}

// estimateVersionClock includes the time for which the node was down, which no peer may be left to tell.
func (n *node) estimateVersionClock() kv.Version {
	if origin := n.getRecord().VersionClockOrigin; !origin.IsZero() {
		return kv.Version(max(0, time.Since(origin).Microseconds()))
	}
	return 0
}
