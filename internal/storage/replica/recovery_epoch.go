package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// The first forced recovery after each start begins a higher recovery epoch of its disk. A recovered replica and the right sides of its
// splits keep the epoch of the recovery, and every other replica has zero. The disk version contains the latest epoch. If the disk lacks a
// remembered version, the replicas of higher epochs were therefore recovered after the loss, and their recovery has accepted it. Only those
// serve from then on. Evidence from the earlier epochs expires, and a later rollback of the disk is exposed again.

// The disk's own epochs are stored under these range IDs, which no range has.
const (
	minEpochID    kv.RangeID = 0
	latestEpochID kv.RangeID = math.MaxUint64
)

// IsRecoveredOldDisk reports whether the disk is known to be old, and serves only the ranges that were recovered from it.
func (s *Store) IsRecoveredOldDisk() bool { return s.bootRecords.minEpoch.Load() != 0 }

// hasLostWrites reports whether the disk may lack replicas, entries and votes of every range that was not recovered from it.
func (s *Store) hasLostWrites() bool { return s.IsOld() || s.IsRecoveredOldDisk() }

// isSuspended reports whether r, which may be nil, takes no part in its range because the disk is old. Any goroutine may call it.
func (s *Store) isSuspended(r *replica) bool {
	if s.IsOld() {
		return true
	}
	minEpoch := s.bootRecords.minEpoch.Load()
	return minEpoch != 0 && (r == nil || r.recoveryEpoch.Load() < minEpoch)
}

// IsSuspended reports whether the local replica of a range is no part of any majority, because the disk is old.
func (s *Store) IsSuspended(rangeID kv.RangeID) bool {
	s.directory.mutex.RLock()
	defer s.directory.mutex.RUnlock()
	return s.isSuspended(s.directory.byID[rangeID])
}

// chooseRecoveryEpoch returns the epoch of a replica that is recovered at wallTime, and the disk's minEpoch from then on. The time
// puts the epoch above those of recoveries that the disk has lost, if no witness remembers them.
func (s *Store) chooseRecoveryEpoch(wallTime time.Time) (epoch, minEpoch uint64) {
	records := &s.bootRecords
	epoch = max(records.latestEpoch, records.maxWitnessedEpoch) + 1
	// No rollback lies between two recoveries of one start. An increment for each range would put the epoch ahead of the time.
	if records.hasRecovered && records.maxWitnessedEpoch <= records.latestEpoch {
		epoch = records.latestEpoch
	}
	epoch = max(epoch, uint64(max(0, wallTime.Unix())))
	if s.IsOld() {
		return epoch, epoch
	}
	return epoch, records.minEpoch.Load()
}

// checkRememberedVersion returns the reason to stop the store if the disk lacks a version that the peer reporterID remembers.
func (s *Store) checkRememberedVersion(remembered diskVersion, reporterID kv.NodeID) error {
	difference := s.bootRecords.describeDifference(remembered, s.log.GetDurableSequence())
	if difference == "" {
		return nil
	}
	isRecoveredLater := func(r *replica) bool { return r.recoveryEpoch.Load() > remembered.recoveryEpoch }
	if !slices.ContainsFunc(s.directory.byStartKey.Values(), isRecoveredLater) {
		return fmt.Errorf("%w: node %d %s", ErrStaleDisk, reporterID, difference)
	}
	// That replica may be the only one of its range. The others are suspended by a restart, because they may lead or have requests.
	if err := s.config.Engine.SetDurably(appendLocalKey(nil, epochKind, minEpochID), codec.AppendUint(nil, remembered.recoveryEpoch+1)); err != nil {
		return err
	}
	return fmt.Errorf("%w: node %d %s", ErrRecoveredOldDisk, reporterID, difference)
}

func listEpochWrites(rangeID kv.RangeID, epoch uint64) []localWrite {
	if epoch == 0 {
		return nil
	}
	return []localWrite{{appendLocalKey(nil, epochKind, rangeID), codec.AppendUint(nil, epoch)}}
}

// readEpoch returns zero if none is stored.
func (s *Store) readEpoch(rangeID kv.RangeID) (uint64, error) {
	value, err := s.config.Engine.Get(appendLocalKey(nil, epochKind, rangeID))
	decoder := codec.NewDecoder(value)
	return decoder.ReadUint(), err
}
