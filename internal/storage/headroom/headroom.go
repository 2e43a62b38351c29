// Package headroom measures how many more bytes a storage node can take. A node exits when its disk is full, so offers of
// replicas, snapshots and writes all stop at thresholds of this one figure. See journal/disk-headroom.md.
package headroom

import (
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The reserve is maxReserveBytes, or 3/8 of a smaller disk. It is for light writers, repairs, deletions and the log.
	maxReserveBytes = 3 << 30
	// A small snapshot may restore a range's majority at little risk. It leaves minSnapshotReserveBytes, or a twelfth of the
	// reserve if that is more, plus snapshotReserveFactor times its size. The minimum covers new log segments and a flush.
	minSnapshotReserveBytes, snapshotReserveFactor = 128 << 20, 8
	// replicaSizeFactor covers a new replica's history, and the log from which it catches up.
	replicaSizeFactor = 2
	// UnlimitedBytes is the headroom of a filesystem that does not tell its usage. Sums with it do not overflow.
	UnlimitedBytes = math.MaxInt64 / 4
)

// Figure is one measurement.
type Figure struct {
	// Bytes is the free space less the reserve, the compaction debt and the reservations. It is negative within the reserve.
	Bytes int64
	// debtBytes ends without anyone's action, and reservedBytes is for the replicas that are being received.
	reserveBytes, debtBytes, reservedBytes int64
}

// getStepBytes returns the distance between two thresholds.
func (f Figure) getStepBytes() int64 { return f.reserveBytes / 3 }

// IsLow reports whether the reserve is in use even once the compactions have finished. Heavy writers are then refused.
func (f Figure) IsLow() bool { return f.Bytes+f.debtBytes < 0 }

// IsFull is IsLow for a third of the reserve. Only deletions are then accepted.
func (f Figure) IsFull() bool { return f.Bytes+f.debtBytes < -f.getStepBytes() }

// AwaitsCompactions reports whether only the compaction debt uses the reserve. Bulk writers then wait.
func (f Figure) AwaitsCompactions() bool { return f.Bytes < 0 && !f.IsLow() }

// FitsReplica reports whether the node can accept a replica of sizeBytes. Only a repair may use the reserve. Any other move
// leaves a margin, so that the node does not soon have to give the replica away.
func (f Figure) FitsReplica(sizeBytes int64, isRepair bool) bool {
	if isRepair {
		return f.Bytes-replicaSizeFactor*sizeBytes >= -f.getStepBytes()
	}
	return f.Bytes-replicaSizeFactor*sizeBytes >= f.getStepBytes()
}

// GetSnapshotBytes returns what a snapshot may still write if its size is sizeBytes. It may be negative. A snapshot uses up
// a reservation, and may take two thirds of the reserve, so that a node that refuses writes can catch up with deletions.
func (f Figure) GetSnapshotBytes(sizeBytes int64) int64 {
	smallReserveBytes := max(minSnapshotReserveBytes, f.getStepBytes()/4) + snapshotReserveFactor*min(sizeBytes, maxReserveBytes)
	return f.Bytes + f.reservedBytes + f.reserveBytes - min(f.getStepBytes(), smallReserveBytes)
}

// GetHistoryBytes returns the size of the values that one commit may replace or delete. It leaves a third of the reserve, and
// as much as the history for the log and for compactions. It may be negative.
func (f Figure) GetHistoryBytes() int64 { return (f.Bytes + f.debtBytes + 2*f.getStepBytes()) / 2 }

// Meter measures the disk that holds Directory. It is safe for concurrent use.
type Meter struct {
	FS        vfs.FS
	Directory string

	debtBytes, reservedBytes atomic.Int64
}

// SetDebt records the space that running and due compactions may need.
func (m *Meter) SetDebt(debtBytes int64) { m.debtBytes.Store(debtBytes) }

// HasDebt reports whether the last SetDebt recorded any.
func (m *Meter) HasDebt() bool { return m.debtBytes.Load() > 0 }

// SetReserved records the size of the replicas that the node has accepted and not yet received.
func (m *Meter) SetReserved(reservedBytes int64) { m.reservedBytes.Store(reservedBytes) }

// Measure may wait for the disk.
func (m *Meter) Measure() Figure {
	usage, err := m.FS.GetDiskUsage(m.Directory)
	if err != nil {
		return Figure{Bytes: UnlimitedBytes}
	}
	figure := Figure{reserveBytes: int64(min(maxReserveBytes, usage.TotalBytes/8*3)), debtBytes: m.debtBytes.Load(), reservedBytes: m.reservedBytes.Load()}
	figure.Bytes = int64(min(usage.AvailBytes, UnlimitedBytes)) - figure.reserveBytes - figure.debtBytes - figure.reservedBytes
	return figure
}

// WithReserved returns the figure for other reservations.
func (f Figure) WithReserved(reservedBytes int64) Figure {
	f.Bytes, f.reservedBytes = f.Bytes+f.reservedBytes-reservedBytes, reservedBytes
	return f
}
