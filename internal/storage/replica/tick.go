package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	tickInterval = 100 * time.Millisecond
	// A node whose log write or read of a table takes stallTicks stops serving until it ends, and fails after stallFailureTicks.
	stallTicks        = 15
	stallFailureTicks = 300
	// maxRequiredStallTicks bounds the write through which a required voter serves, because commits wait for it without a timeout.
	maxRequiredStallTicks = 50
	// electionWriteCount is the number of consecutive log writes that an election takes.
	electionWriteCount = 4
	// This long after its last write, a node flushes the engine and then returns deleted space.
	idleFlushTicks   = 100
	idleReclaimTicks = 150
	// History expires without a write, and few nodes are ever idle, so space is also returned periodically.
	reclaimIntervalTicks = 450
)

// handleTimer runs outside the loop, so that it notices when the engine blocks the loop.
func (s *Store) handleTimer() {
	if s.isHalted.Load() || !s.checkError(s.config.Engine.GetFailure()) {
		return
	}
	s.config.Clock.AfterFunc(clock.GetAlignedDelay(s.config.Clock.Now()+s.config.TickPhase, tickInterval), s.handleTimer)
	s.sampleReads()
	s.inbox.mutex.Lock()
	s.inbox.hasTick = true
	s.inbox.missedTickCount++
	missedTickCount := s.inbox.missedTickCount
	s.wakeLoopAndUnlock()
	s.checkError(checkStall("the storage engine", missedTickCount))
	// A check may wait for the disk, and the next timer does not wait for this one.
	if !s.congestionMutex.TryLock() {
		return
	}
	defer s.congestionMutex.Unlock()
	if s.hasWritten.Swap(false) || s.isEngineCongested.Load() || s.headroom.HasDebt() {
		s.runGuarded(func() error {
			s.isEngineCongested.Store(s.measureCongestion())
			return nil
		})
	}
}

func (s *Store) sampleReads() {
	if s.config.SampleReads == nil {
		return
	}
	tickCount := s.config.SampleReads()
	if s.readTickCount.Swap(int64(tickCount)) <= stallTicks && tickCount > stallTicks && s.config.OnReadStall != nil {
		s.config.OnReadStall()
	}
	s.checkError(checkStall("a read of the storage engine", tickCount))
}

// HasStalledRead reports whether a read of the disk hangs. Further requests would wait behind it, so other replicas should get them.
func (s *Store) HasStalledRead() bool { return s.readTickCount.Load() > stallTicks }

func checkStall(component string, tickCount int) error {
	if tickCount <= stallFailureTicks {
		return nil
	}
	return fmt.Errorf("the disk has stalled: %s made no progress for %v", component, stallFailureTicks*tickInterval)
}

func (s *Store) handleTick() {
	s.tickCount++
	s.awaitStalledBulkWrite()
	s.applier.queueDeferredTasks()
	if s.logWriter.isWriting {
		s.logWriter.writeTickCount++
	}
	if !s.checkError(checkStall("the Raft log", s.logWriter.writeTickCount)) {
		return
	}
	s.saveCheckpoint()
	s.tickSlowness()
	s.tickCatchUp()
	s.tickPeers()
	s.tickLogReports()
	s.updateServing()
	if !s.bootRecords.isVerified {
		return
	}
	records := &s.bootRecords
	records.isSaveDue = records.isSaveDue || records.hasUnsavedDiskVersions && s.tickCount%diskVersionSaveIntervalTicks == 0
	if records.isSaveDue && !s.logWriter.isWriting {
		s.saveDiskVersions()
	}
	s.tickDamage()
	s.tickReplicas()
	s.tickOutgoingSnapshots()
	s.tickIncomingSnapshots()
	s.tickChecksums()
	s.maintainEngine()
}

// getPhaseTicks returns this node's offset within periodTicks. Replicas hold the same garbage, and must not compact it
// together. Fibonacci hashing spreads consecutive node IDs evenly.
func (s *Store) getPhaseTicks(periodTicks int) int {
	_, fraction := math.Modf(float64(s.config.NodeID-1) * math.Phi)
	return int(fraction * float64(periodTicks))
}

func (s *Store) maintainEngine() {
	switch s.tickCount - s.applier.lastCommitTick {
	case idleFlushTicks:
		s.runInBackground(s.config.Engine.Flush, func() {})
	case idleReclaimTicks + s.getPhaseTicks(idleReclaimTicks):
		s.runInBackground(func() error { return s.config.Engine.ReclaimSpace(s.lifetime) }, func() {})
	}
	if s.tickCount >= reclaimIntervalTicks && s.tickCount%reclaimIntervalTicks == s.getPhaseTicks(reclaimIntervalTicks) {
		writtenBytes := s.applier.writtenBytes
		s.applier.writtenBytes = 0
		s.runInBackground(func() error { return s.config.Engine.ReclaimSpaceIfQuiet(s.lifetime, writtenBytes) }, func() {})
	}
}

// updateServing decides whether this node takes part in replication, and tells its peers of a change.
func (s *Store) updateServing() {
	s.updateBootRecords()
	writeTickCount := s.logWriter.writeTickCount
	isLogUsable := writeTickCount <= stallTicks || writeTickCount <= maxRequiredStallTicks && s.isRequiredVoter()
	isServing := s.bootRecords.isVerified && isLogUsable && !s.HasStalledRead() && !s.isHalted.Load()
	if s.isServing.Swap(isServing) == isServing {
		return
	}
	if !isServing {
		s.config.Logger.Warn("the disk is stalled, so this node stops serving until it answers",
			"stall_duration", stallTicks*tickInterval, "is_read", s.HasStalledRead())
	}
	s.sendHeartbeats(batchMessage)
}

// isRequiredVoter reports whether a node with a stalled log write does better to stay in service: a range has no faster majority,
// and no range that it leads has one. Out of service it would drop the votes and acknowledgements that the write releases.
func (s *Store) isRequiredVoter() (isRequired bool) {
	// A peer counts once the stall has outlasted an election on its disk. Otherwise equally slow nodes would leave the range to each other.
	isFasterPeer := func(nodeID kv.NodeID) bool {
		return nodeID != s.config.NodeID && s.isNodeLive(nodeID) &&
			stallTicks+electionWriteCount*s.getPeer(nodeID).writeTickCount < s.logWriter.writeTickCount
	}
	for _, r := range s.directory.byStartKey.Values() {
		if r.isLeader() && HasQuorum(r.descriptor, isFasterPeer) {
			return false
		}
		isRequired = isRequired || len(r.descriptor.Replicas) > 1 && s.hasLiveQuorum(r.descriptor) && !HasQuorum(r.descriptor, isFasterPeer)
	}
	return isRequired
}

func (s *Store) tickReplicas() {
	s.campaignBudget = maxCampaignsPerTick
	for _, r := range s.active {
		if !r.isActive || r.isDestroyed {
			continue
		}
		if r.merge != nil {
			s.supportMerge(r)
		}
		s.tickQuarantine(r)
		if r.isLeader() {
			s.tickLeader(r)
		} else {
			s.tickFollower(r)
		}
		s.publishStatus(r)
	}
	s.active = slices.DeleteFunc(s.active, func(r *replica) bool {
		r.isListedActive = r.isActive && !r.isDestroyed
		return !r.isListedActive
	})
}

// activateReplica makes an initialized replica tick.
func (s *Store) activateReplica(r *replica) {
	if r.isActive || !r.isInitialized() {
		return
	}
	r.isActive, r.silentTickCount = true, 0
	if !r.isListedActive {
		r.isListedActive = true
		s.active = append(s.active, r)
	}
}
