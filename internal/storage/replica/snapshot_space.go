package replica

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/headroom"
)

// A snapshot takes disk space beside the replica that it replaces, and a node exits when its disk is full. The range's size
// predicts that space badly, because it omits the history and the compression. So the receiver measures before each write, and a
// transfer that has not fitted sets a lower bound for the next ones.

const (
	// largeSnapshotBytes is a size at which a snapshot gets no exception from the reserve.
	largeSnapshotBytes = 1 << 30
	// transferRetryDelay is how long a receiver refuses a range's offers after a failure.
	transferRetryDelay = 3 * time.Second
	// transferFailureLifetime bounds the use of a lower bound, because a range shrinks as its history expires.
	transferFailureLifetime = 2 * time.Minute
)

// errStaging marks a failure of an installation that has not changed the engine.
var errStaging = errors.New("cannot write the snapshot's tables")

// transferFailure describes the last failed receipt of a range. Its times are those of Config.Clock.
type transferFailure struct {
	requiredBytes         int64
	retryTime, expiryTime time.Duration
}

// transferFailures is safe for concurrent use.
type transferFailures struct {
	mutex     sync.Mutex
	byRangeID map[kv.RangeID]transferFailure
}

func (f *transferFailures) findFailure(rangeID kv.RangeID, now time.Duration) (failure transferFailure, exists bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.byRangeID, func(_ kv.RangeID, other transferFailure) bool { return now >= other.expiryTime })
	failure, exists = f.byRangeID[rangeID]
	return failure, exists
}

func (f *transferFailures) setFailure(rangeID kv.RangeID, failure transferFailure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byRangeID == nil {
		f.byRangeID = map[kv.RangeID]transferFailure{}
	}
	f.byRangeID[rangeID] = failure
}

func (f *transferFailures) removeFailure(rangeID kv.RangeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.byRangeID, rangeID)
}

// GetHeadroomMeter returns the meter of the node's disk, whose compaction debt the store keeps current.
func (s *Store) GetHeadroomMeter() *headroom.Meter { return &s.headroom }

// measureCongestion reports whether bulk writers should wait for this node. It may wait for the disk.
func (s *Store) measureCongestion() bool {
	s.headroom.SetDebt(s.config.Engine.MeasureCompactionDebt())
	return s.config.Engine.IsCongested() || engine.IsHeapCongested() || s.headroom.HasDebt() && s.headroom.Measure().AwaitsCompactions()
}

// RemoveSnapshotsFromFullDisk precedes engine.Open, which needs free space. directory is engine.Options.Directory.
func RemoveSnapshotsFromFullDisk(fs vfs.FS, directory string) error {
	if meter := (&headroom.Meter{FS: fs, Directory: directory}); meter.Measure().GetSnapshotBytes(largeSnapshotBytes) > 0 {
		return nil
	}
	lock, err := engine.LockDirectory(fs, directory)
	if err != nil {
		return nil // The engine is new, or engine.Open reports the same error.
	}
	return errors.Join(fs.RemoveAll(fs.PathJoin(directory, snapshotDirectoryName)), lock.Close())
}

// LacksSnapshotSpace reports whether a snapshot of the range has recently failed, and still does not fit. It may wait for the disk.
func (s *Store) LacksSnapshotSpace(rangeID kv.RangeID) bool {
	_, hasFailed := s.snapshots.failures.findFailure(rangeID, s.config.Clock.Now())
	return hasFailed && s.checkSnapshotSpace(rangeID, 0) != nil
}

func (s *Store) checkSnapshotSpace(rangeID kv.RangeID, writtenBytes int64) error {
	failure, _ := s.snapshots.failures.findFailure(rangeID, s.config.Clock.Now())
	sizeBytes := max(writtenBytes, failure.requiredBytes)
	if availableBytes := s.headroom.Measure().GetSnapshotBytes(sizeBytes); availableBytes <= failure.requiredBytes {
		return fmt.Errorf("%w: %d bytes are free above the reserve; enlarge the disk, add storage nodes or delete data", syscall.ENOSPC, max(0, availableBytes))
	}
	return nil
}

func (s *Store) isTransferDelayed(rangeID kv.RangeID) bool {
	now := s.config.Clock.Now()
	failure, _ := s.snapshots.failures.findFailure(rangeID, now)
	return now < failure.retryTime
}

// writeSnapshotMessage runs in the background. An error ends only the transfer, because the engine does not know its files.
func (s *Store) writeSnapshotMessage(incoming *incomingSnapshot, message []byte) (result messageResult) {
	rangeID := incoming.state.descriptor.RangeID
	var err error
	// A snapshot of one batch is no larger than a few log entries.
	if incoming.hasTables || incoming.isResumable || incoming.nextNumber > maxBufferedChunkCount {
		// The size takes one call per table, so it is measured only below the full reserve.
		if err = s.checkSnapshotSpace(rangeID, largeSnapshotBytes); err != nil {
			err = s.checkSnapshotSpace(rangeID, incoming.data.sumFileBytes())
		}
		if err == nil {
			s.snapshots.failures.removeFailure(rangeID)
		}
	}
	if err == nil {
		result, err = incoming.data.addMessage(message)
	}
	if err != nil {
		s.recordTransferFailure(incoming, err)
		return messageResult{hasFailed: true}
	}
	return result
}

// recordTransferFailure runs in the background, before the snapshot's files are removed.
func (s *Store) recordTransferFailure(incoming *incomingSnapshot, err error) {
	rangeID, now := incoming.state.descriptor.RangeID, s.config.Clock.Now()
	failure, isRepeated := s.snapshots.failures.findFailure(rangeID, now)
	if !isRepeated {
		failure.expiryTime = now + transferFailureLifetime
		if errors.Is(err, syscall.ENOSPC) {
			// The margin keeps the removal of these files from admitting the next attempt.
			failure.requiredBytes = incoming.data.sumFileBytes() * 5 / 4
		}
		s.config.Logger.Warn("cannot receive a snapshot, so the replica stays behind", "range_id", rangeID, "required_bytes", failure.requiredBytes, "error", err)
	}
	failure.retryTime = now + transferRetryDelay
	s.snapshots.failures.setFailure(rangeID, failure)
}
