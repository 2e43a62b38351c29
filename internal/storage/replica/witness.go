package replica

import (
	"fmt"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// A witness is a place other than a peer that remembers this node's disk version. Unlike a peer, it does not show that a newer
// replica exists, as when every disk has been restored. So its evidence keeps the node out of service, and discards nothing.

// oldDiskAdvice offers only a forced recovery. Serving from a disk that is known to be old would issue versions twice, mix two histories in
// the backup, and revive deleted databases.
const oldDiskAdvice = "start this node's peers, which replace it if they have newer replicas; " +
	"if none will return, use `baltradb backup restore`, or start this node with --accept-old-disk and use `baltradb range recover`; " +
	"to return a whole cluster to copies, stop all nodes, query nodes too, and start them with an empty backup store"

// GetDiskVersion returns what a witness should remember of this node, or nil until the node has verified its disk.
func (s *Store) GetDiskVersion() []byte {
	if published := s.bootRecords.published.Load(); published != nil {
		return published.append(nil)
	}
	return nil
}

// RefreshDiskVersion calls done with the result of GetDiskVersion, which then covers every durable log write.
func (s *Store) RefreshDiskVersion(done func(version []byte)) {
	s.postTask(func() {
		if !s.isHalted.Load() && s.bootRecords.isVerified {
			s.updateBootRecords()
		}
		done(s.GetDiskVersion())
	})
}

// HasHeardAllPeers reports whether every node that shares a range has checked the disk since the start.
func (s *Store) HasHeardAllPeers() bool { return s.bootRecords.hasHeardAllPeers.Load() }

// CheckDiskVersion compares the disk with an earlier result of GetDiskVersion, which witness has remembered. Unless the disk
// is old or the store has halted, it then calls done(true), from the loop.
func (s *Store) CheckDiskVersion(remembered []byte, witness string, done func(isCurrent bool)) {
	s.postTask(func() {
		if difference := s.compareDiskVersion(remembered); difference != "" {
			s.handleOldDisk(fmt.Errorf("the data directory is an old copy: %s %s; %s", witness, difference, oldDiskAdvice))
		} else if len(remembered) > 0 {
			s.bootRecords.recordConfirmation(readDiskVersion(new(codec.NewDecoder(remembered))))
		}
		done(!s.bootRecords.isOld.Load() && !s.isHalted.Load())
	})
}

// CheckForRollback is CheckDiskVersion for a version that may come from a run that an operator has discarded. If the disk lacks
// it, a starting node only waits for its peers, as a copy does.
func (s *Store) CheckForRollback(remembered []byte, done func(isRolledBack bool)) {
	s.postTask(func() {
		isRolledBack := s.compareDiskVersion(remembered) != ""
		if isRolledBack && !s.bootRecords.isVerified && !s.config.AcceptsOldDisk {
			s.log.MarkCopy()
		}
		done(isRolledBack)
	})
}

// compareDiskVersion describes a new contradiction between the disk and a witness, or returns an empty string.
func (s *Store) compareDiskVersion(remembered []byte) string {
	decoder := codec.NewDecoder(remembered)
	version := readDiskVersion(&decoder)
	s.bootRecords.maxWitnessedEpoch = max(s.bootRecords.maxWitnessedEpoch, version.recoveryEpoch)
	// The first start of a disk has no past, whatever an earlier holder of its node ID reported.
	if decoder.Err() != nil || s.isHalted.Load() || s.bootRecords.isOld.Load() || s.getDiskVersion().bootCount == 1 {
		return ""
	}
	return s.bootRecords.describeDifference(version, s.log.GetDurableSequence())
}

// IsOld reports whether a witness has shown that the disk lacks writes, and no range has been recovered from it since.
func (s *Store) IsOld() bool { return s.bootRecords.isOld.Load() }

// handleOldDisk keeps a node that has not served yet running, so that a peer that returns can replace it.
func (s *Store) handleOldDisk(err error) {
	s.bootRecords.isOld.Store(true)
	if s.bootRecords.isVerified {
		s.checkError(err)
	} else {
		s.bootRecords.isWithheld.Store(true)
		s.config.Logger.Error("this node neither votes nor answers", "error", err)
	}
}

// IsWithheld reports whether the node stays out of service because its disk is old, or is copied or unconfirmed and too few peers have checked it.
func (s *Store) IsWithheld() bool { return s.bootRecords.isWithheld.Load() }

// FinishWitnessCheck ends the wait of Config.AwaitsWitnesses.
func (s *Store) FinishWitnessCheck() {
	s.postUnlessHalted(func() {
		s.bootRecords.hasAskedWitnesses = true
		s.updateServing()
	})
}

// Replacement is the evidence that a peer has lost its disk.
type Replacement uint8

const (
	// PresumedReplacement means that the successor has no ID yet, or that the peer's address is unknown. It counts only for a confirmed disk.
	PresumedReplacement Replacement = iota + 1
	// KnownReplacement means that a node has joined the cluster at the peer's address.
	KnownReplacement
)

// ReportReplacement records that a peer will never check this disk.
func (s *Store) ReportReplacement(nodeID kv.NodeID, evidence Replacement) {
	s.postUnlessHalted(func() {
		if replaced, isKnown := s.peers.byID.Get(nodeID); isKnown {
			replaced.replacement = max(replaced.replacement, evidence)
		}
	})
}

// ReportNewerDescriptors lets a starting node wait for the present voters of its ranges, because a removed one may have stopped for good.
// Another voter of each descriptor must have applied it, so that those voters have every entry that the removed ones helped to commit.
func (s *Store) ReportNewerDescriptors(descriptors []*kv.RangeDescriptor) {
	s.postUnlessHalted(func() { s.bootRecords.newerDescriptors = descriptors })
}

// verifyDisk reports whether a starting node may now take part in replication.
func (s *Store) verifyDisk() bool {
	records := &s.bootRecords
	if records.isOld.Load() && !s.config.AcceptsOldDisk || s.config.AwaitsWitnesses && !records.hasAskedWitnesses {
		return false
	}
	if !records.hasHeardAllPeers.Load() && s.tickCount <= verificationTimeoutTicks {
		return false
	}
	isTrusted := records.isConfirmed && !records.isRemounted || s.config.AcceptsOldDisk || !s.config.AwaitsWitnesses
	if isTrusted && !s.log.IsCopy() || s.hasHeardEveryMajority() {
		return true
	}
	if !records.isWithheld.Swap(true) {
		cause := "neither the backup store nor a node that has kept running confirms that the data directory is current"
		if s.log.IsCopy() {
			cause = "the data directory was copied or restored"
		} else if records.isRemounted {
			cause = "the volume may have been rolled back, because the machine has rebooted or the filesystem is not known to have stayed mounted"
		}
		s.config.Logger.Warn(cause + ", so this node waits for its peers before it votes or answers; " +
			"if one will not return, start this node once with --accept-old-disk, which loses any commit that only that peer had")
	}
	return false
}
