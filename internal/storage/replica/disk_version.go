package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// maxBootRecordCount applies once every peer has checked the disk. Until then, any record may be the one that exposes it.
	maxBootRecordCount = 64
	// verificationTimeoutTicks is how long a starting node waits for every peer's disk version.
	verificationTimeoutTicks = 10
	// diskVersionSaveIntervalTicks is how often changed disk versions of peers are written to the log.
	diskVersionSaveIntervalTicks = 10
	// bootCountBits is the width of the boot count in a start order.
	bootCountBits = 28
)

// diskVersion is a point in the history of a node's disk. Peers remember the latest, and the node checks at every
// message that its disk still contains that point.
type diskVersion struct {
	recoveryEpoch, bootCount uint64
	// bootID is random, and tells apart two starts from copies of one disk.
	bootID uint64
	// sequence is the log's durable sequence number.
	sequence uint64
}

// getStartOrder puts the epoch first, because a forced recovery discards the starts that its disk lacks. Storage formats 1 and 2 have
// only the boot count.
func (w diskVersion) getStartOrder() uint64 { return w.recoveryEpoch<<bootCountBits | w.bootCount }

func (w diskVersion) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, w.getStartOrder()), w.bootID), w.sequence)
}

func readDiskVersion(decoder *codec.Decoder) diskVersion {
	startOrder := decoder.ReadUint()
	return diskVersion{
		recoveryEpoch: startOrder >> bootCountBits, bootCount: startOrder & (1<<bootCountBits - 1), bootID: decoder.ReadUint(), sequence: decoder.ReadUint(),
	}
}

// bootRecords holds the latest starts of this disk.
type bootRecords struct {
	// boots is consecutive and ends with the current start. Each earlier one has the sequence at which it ended.
	boots []diskVersion
	// isVerified means that verifyDisk has succeeded, and isOld that a witness remembers a point that the disk lacks,
	// and no forced recovery has followed.
	isVerified        bool
	isOld             atomic.Bool
	hasAskedWitnesses bool
	// isConfirmed means that the disk contains the last version that the backup store, or a node that has kept running, received from an earlier start.
	isConfirmed bool
	// isRemounted means that the volume may have been rolled back in place since the log was last known to be complete. A confirmation
	// is then no proof, because the node may have acknowledged writes after the version that it confirms.
	isRemounted bool
	mountID     string
	// newerDescriptors is set by ReportNewerDescriptors.
	newerDescriptors []*kv.RangeDescriptor
	// latestEpoch is that of the disk's last recovery, and maxWitnessedEpoch the highest that a witness has remembered since the start.
	latestEpoch, maxWitnessedEpoch uint64
	// hasRecovered means that latestEpoch comes from this start.
	hasRecovered bool
	// minEpoch is the lowest recovery epoch whose replicas serve, and whose disk versions are evidence. It is zero unless the disk has lost writes.
	minEpoch atomic.Uint64
	// isWithheld means that the disk, and no longer the start, keeps the node out of service.
	isWithheld       atomic.Bool
	hasHeardAllPeers atomic.Bool
	// published is the disk version at the last tick of a verified node.
	published atomic.Pointer[diskVersion]
	// hasUnsavedDiskVersions refers to the peers' disk versions.
	hasUnsavedDiskVersions bool
	// isSaveDue makes them join the next log write. One of their own, right after a running write, would delay the answer to
	// the peer's next message, which doubles each step of an election on a slow disk.
	isSaveDue bool
}

// describeDifference returns an empty string if the disk contains the remembered point, or has given it up in a recovery.
func (h *bootRecords) describeDifference(remembered diskVersion, currentSequence uint64) string {
	oldest, current := h.boots[0], h.boots[len(h.boots)-1]
	if remembered.recoveryEpoch > h.latestEpoch {
		return fmt.Sprintf("saw recovery epoch %d, but the disk has epoch %d", remembered.recoveryEpoch, h.latestEpoch)
	} else if remembered.recoveryEpoch < h.minEpoch.Load() || remembered.bootCount < oldest.bootCount {
		return ""
	}
	boot := h.boots[min(remembered.bootCount, current.bootCount)-oldest.bootCount]
	if boot.bootCount == current.bootCount {
		boot.sequence = currentSequence
	}
	if remembered.bootID == boot.bootID && remembered.sequence <= boot.sequence {
		return ""
	}
	return fmt.Sprintf("saw log sequence %d in start %d (ID %x), but the disk has sequence %d in start %d (ID %x)",
		remembered.sequence, remembered.bootCount, remembered.bootID,
		boot.sequence, boot.bootCount, boot.bootID)
}

// recordConfirmation takes a remembered point that describeDifference has accepted.
func (h *bootRecords) recordConfirmation(remembered diskVersion) {
	if !h.isVerified && !h.isConfirmed {
		h.isConfirmed = slices.ContainsFunc(h.boots[:len(h.boots)-1], func(boot diskVersion) bool { return boot.bootID == remembered.bootID })
	}
}

func (s *Store) getDiskVersion() diskVersion {
	current := s.bootRecords.boots[len(s.bootRecords.boots)-1]
	current.recoveryEpoch, current.sequence = s.bootRecords.latestEpoch, s.log.GetDurableSequence()
	return current
}

// updateDiskVersion reports whether a batch comes from the peer's latest start that is known to have a current disk.
func (s *Store) updateDiskVersion(from *peer, header batchHeader) bool {
	known, reported := from.diskVersion, header.sender
	isSameBoot := reported.bootID == known.bootID
	isVerifiedRestart := reported.getStartOrder() > known.getStartOrder() && (header.hasVerifiedDisk || known.bootCount == 0)
	if isVerifiedRestart || isSameBoot && reported.sequence > known.sequence {
		from.diskVersion, s.bootRecords.hasUnsavedDiskVersions = reported, true
	}
	from.isDiskVersionObserved = from.isDiskVersionObserved || header.isServing && from.diskVersion.bootID == reported.bootID
	return isSameBoot || isVerifiedRestart
}

// recoverBootRecords reads the log's metadata, and adds this start to it.
func (s *Store) recoverBootRecords() error {
	minEpoch, err := s.readEpoch(minEpochID)
	if err != nil {
		return err
	}
	s.bootRecords.minEpoch.Store(minEpoch)
	if s.bootRecords.latestEpoch, err = s.readEpoch(latestEpochID); err != nil {
		return err
	}
	var boots []diskVersion
	if metadata := s.log.GetMetadata(); metadata != nil {
		decoder := codec.NewDecoder(metadata)
		for range decoder.ReadCount() {
			boots = append(boots, readDiskVersion(&decoder))
		}
		for decoder.HasMore() {
			s.getPeer(kv.NodeID(decoder.ReadUint())).diskVersion = readDiskVersion(&decoder)
		}
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("read the boot records: %w", err)
		}
	}
	current := diskVersion{bootCount: 1, bootID: s.bootID}
	if len(boots) > 0 {
		previous := &boots[len(boots)-1]
		previous.sequence, current.bootCount = s.log.GetDurableSequence(), previous.bootCount+1
	}
	s.bootRecords.boots = append(boots, current)
	if err := s.recoverMountID(); err != nil {
		return err
	}
	if s.config.AcceptsOldDisk {
		s.config.Logger.Warn("this node waits for no peer even if its data directory is a copy; remove --accept-old-disk before the next start")
		s.log.MarkCurrent()
	}
	s.saveDiskVersions()
	return nil
}

// recoverMountID sets isRemounted, which only tickLogReports clears.
func (s *Store) recoverMountID() error {
	records := &s.bootRecords
	mountID, err := s.log.ReadMountID()
	if err != nil {
		return err
	}
	records.mountID = cmp.Or(s.config.MountID, mountID)
	isSameMount, err := s.log.CompareMountID(records.mountID)
	// A log without an ID is new, or comes from a release up to 063643c6, whose upgrade must be possible beside a failed node.
	if errors.Is(err, fs.ErrNotExist) || s.config.AcceptsOldDisk {
		return s.log.SaveMountID(records.mountID)
	}
	records.isRemounted = s.config.AwaitsWitnesses && !isSameMount
	return err
}

func (s *Store) saveDiskVersions() {
	metadata := codec.AppendUint(nil, len(s.bootRecords.boots))
	for _, boot := range s.bootRecords.boots {
		metadata = boot.append(metadata)
	}
	for _, other := range s.peers.byID.Values() {
		metadata = other.diskVersion.append(codec.AppendUint(metadata, other.nodeID))
	}
	s.log.SetMetadata(metadata)
	s.bootRecords.hasUnsavedDiskVersions, s.bootRecords.isSaveDue = false, false
}

// updateBootRecords advances the verification of the disk.
func (s *Store) updateBootRecords() {
	records := &s.bootRecords
	isSilent := func(other *peer) bool { return other.sharesRange && !other.hasReportedLogs }
	if !records.hasHeardAllPeers.Load() && !s.peers.isMembershipStale && !slices.ContainsFunc(s.peers.byID.Values(), isSilent) {
		records.hasHeardAllPeers.Store(true)
	}
	if records.isVerified = records.isVerified || s.verifyDisk(); !records.isVerified || records.isOld.Load() {
		return
	}
	records.isWithheld.Store(s.IsRecoveredOldDisk())
	if records.hasHeardAllPeers.Load() {
		records.boots = records.boots[max(0, len(records.boots)-maxBootRecordCount):]
	}
	records.published.Store(new(s.getDiskVersion()))
}
