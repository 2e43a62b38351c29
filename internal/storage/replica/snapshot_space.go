package replica

import "math"

// A snapshot takes disk space beside the replica that it replaces, and a node exits when its disk is full. So a follower
// without that space stays behind, and its leader offers the snapshot again.

const (
	// Snapshots leave maxSnapshotReserveBytes free, or an eighth of a smaller disk. That is half of what writes leave, so a node
	// that refuses writes can still catch up with deletions.
	maxSnapshotReserveBytes   = 1 << 30
	spaceWarningIntervalTicks = 600
)

// measureFreeSpace runs in the background. A filesystem that does not tell its usage counts as large.
func (s *Store) measureFreeSpace() {
	usage, err := s.config.Engine.FS.GetDiskUsage(s.config.Engine.Directory)
	if err != nil {
		usage.AvailBytes = math.MaxInt64
	}
	freeBytes := int64(min(usage.AvailBytes, math.MaxInt64))
	s.freeDiskBytes.Store(freeBytes)
	s.snapshots.availableBytes.Store(freeBytes - int64(min(maxSnapshotReserveBytes, usage.TotalBytes/8)))
}

// hasSpaceForOffer exempts a snapshot of one batch, and the rest of a resumed one, whose size is unknown.
func (s *Store) hasSpaceForOffer(offer *snapshotOffer) bool {
	sizeBytes := offer.state.sizeBytes
	return offer.resumePoint != nil || sizeBytes <= int64(maxBufferedChunkCount*s.config.SnapshotChunkBytes) || s.checkSnapshotSpace(offer, sizeBytes)
}

// hasSpaceForChunk covers what an offer does not tell: the range's history, and other writers of the disk.
func (s *Store) hasSpaceForChunk(incoming *incomingSnapshot) bool {
	return incoming.data.chunkCount < maxBufferedChunkCount || s.checkSnapshotSpace(&incoming.snapshotOffer, 0)
}

// checkSnapshotSpace reports whether sizeBytes fit. If not, it measures again for the next offer, because an idle node does not.
func (s *Store) checkSnapshotSpace(offer *snapshotOffer, sizeBytes int64) bool {
	availableBytes := s.snapshots.availableBytes.Load()
	if sizeBytes <= availableBytes {
		return true
	}
	if s.tickCount >= s.snapshots.nextSpaceWarningTick {
		s.snapshots.nextSpaceWarningTick = s.tickCount + spaceWarningIntervalTicks
		s.config.Logger.Warn("refused a snapshot for lack of disk space, so the replica stays behind: enlarge the disk, add storage nodes or delete data",
			"range_id", offer.state.descriptor.RangeID, "size_bytes", offer.state.sizeBytes, "available_bytes", max(0, availableBytes))
	}
	s.runInBackground(func() error {
		s.measureFreeSpace()
		return nil
	}, func() {})
	return false
}
