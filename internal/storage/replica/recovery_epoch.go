package replica

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// The first forced recovery from a disk that a witness contradicts starts a new recovery epoch of that disk. Only the replicas of the
// disk's current epoch serve: those that a recovery has created in it, and the right sides of their splits. Witnesses remember the
// epoch with the disk version, so their evidence from earlier epochs expires, and a later rollback of the disk is exposed again.

// diskEpochID takes the place of a range ID in the key of the disk's own epoch.
const diskEpochID kv.RangeID = 0

// HasRecoveryEpoch reports whether a range has been recovered from this disk while it was known to be old.
func (s *Store) HasRecoveryEpoch() bool { return s.bootRecords.recoveryEpoch.Load() != 0 }

// hasLostWrites reports whether the disk may lack replicas, entries and votes of every range that was not recovered from it.
func (s *Store) hasLostWrites() bool { return s.IsOld() || s.HasRecoveryEpoch() }

// isSuspended reports whether r, which may be nil, takes no part in its range because the disk is old. Any goroutine may call it.
func (s *Store) isSuspended(r *replica) bool {
	if s.IsOld() {
		return true
	}
	epoch := s.bootRecords.recoveryEpoch.Load()
	return epoch != 0 && (r == nil || r.recoveryEpoch.Load() != epoch)
}

// IsSuspended reports whether the local replica of a range is no part of any majority, because the disk is old.
func (s *Store) IsSuspended(rangeID kv.RangeID) bool {
	s.directory.mutex.RLock()
	defer s.directory.mutex.RUnlock()
	return s.isSuspended(s.directory.byID[rangeID])
}

// chooseRecoveryEpoch returns the epoch of a replica that is recovered now.
func (s *Store) chooseRecoveryEpoch() uint64 {
	epoch := s.bootRecords.recoveryEpoch.Load()
	if s.IsOld() {
		return max(epoch, s.bootRecords.maxWitnessedEpoch) + 1
	}
	return epoch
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
