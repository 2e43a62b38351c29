package replica

import (
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A tick is late if the log write, a read of the disk or the tick itself is delayed by more than maxDelay.
	maxDelay = 150 * time.Millisecond
	// SlowDelayFactor is the multiple of its peers' delay from which a node's own counts as slow.
	SlowDelayFactor = 3
	// A node is late once it has had slowScore more late ticks than others, and for slowHoldTicks after that. It is also slow if
	// its peers are not as late.
	slowScore     = 10
	slowHoldTicks = int(10 * time.Second / tickInterval)
	// maxScoreStep keeps one pause of the process from making the node slow.
	maxScoreStep = 3
	// diskProbeTicks is the period at which a slow node writes, so that it notices a disk that is still slow.
	diskProbeTicks = 5
)

// slownessMonitor finds out that this node still answers, but is too slow to lead.
type slownessMonitor struct {
	// isSlow implies isLate.
	isLate, isSlow atomic.Bool
	// These are the arguments of SetPeerDelays.
	peerWriteDuration, peerTickDelay atomic.Int64
	// These are the fields of DelayTotals.
	totalWriteTime, totalWriteCount, totalTickDelay, totalTickCount atomic.Int64
	// lastWriteDuration is that of the last log write. The writer's goroutine sets it.
	lastWriteDuration atomic.Int64
	lastTickTime      time.Duration
	// 0 <= score <= slowScore.
	score, lateUntilTick, slowUntilTick int
}

// DelayTotals holds sums since the store's start.
type DelayTotals struct {
	LogWriteTime, TickDelay  time.Duration
	LogWriteCount, TickCount int64
}

// GetDelayTotals does not block.
func (s *Store) GetDelayTotals() DelayTotals {
	m := &s.slowness
	return DelayTotals{
		LogWriteTime: time.Duration(m.totalWriteTime.Load()), LogWriteCount: m.totalWriteCount.Load(),
		TickDelay: time.Duration(m.totalTickDelay.Load()), TickCount: m.totalTickCount.Load(),
	}
}

// SetPeerDelays records the usual duration of a peer's log write, and the delay of its ticks. Each is zero if it is unknown.
func (s *Store) SetPeerDelays(writeDuration, tickDelay time.Duration) {
	s.slowness.peerWriteDuration.Store(int64(writeDuration))
	s.slowness.peerTickDelay.Store(int64(tickDelay))
}

func (m *slownessMonitor) recordWrite(duration time.Duration) {
	m.lastWriteDuration.Store(int64(duration))
	m.totalWriteTime.Add(int64(duration))
	m.totalWriteCount.Add(1)
}

func (m *slownessMonitor) getLastWriteDuration() time.Duration {
	return time.Duration(m.lastWriteDuration.Load())
}

// getWriteTickCount returns the duration of the last or the running log write, up to that at which the node stops serving.
func (s *Store) getWriteTickCount() int {
	return min(stallTicks, max(s.logWriter.writeTickCount-1, int(s.slowness.getLastWriteDuration()/tickInterval)))
}

// IsSlow reports whether this node's disk or processor has recently delayed replication for a second, and much more than
// its peers'. Such a node gives its leaderships to the peers that are not slow.
func (s *Store) IsSlow() bool { return s.slowness.isSlow.Load() }

// HasSlowLog reports whether this node's log writes would make an election take over half a second, whatever those of its peers do.
func (s *Store) HasSlowLog() bool {
	return s.slowness.isLate.Load() && s.slowness.getLastWriteDuration() > maxDelay
}

func (s *Store) isNodeSlow(nodeID kv.NodeID) bool {
	if found, exists := s.peers.byID.Get(nodeID); exists {
		return found.isSlow
	}
	return nodeID == s.config.NodeID && s.IsSlow()
}

func (s *Store) tickSlowness() {
	monitor, now := &s.slowness, s.config.Clock.Now()
	tickDelay, writeDelay := now-monitor.lastTickTime-tickInterval, monitor.getLastWriteDuration()
	readDelay := time.Duration(s.readTickCount.Load()) * tickInterval
	monitor.lastTickTime = now
	monitor.totalTickDelay.Add(int64(max(0, tickDelay)))
	monitor.totalTickCount.Add(1)
	if s.logWriter.isWriting {
		writeDelay = max(writeDelay, now-s.logWriter.startTime)
	} else if writeDelay > maxDelay || monitor.isLate.Load() && s.tickCount%diskProbeTicks == 0 {
		s.saveDiskVersions()
	}
	switch {
	case tickDelay > maxDelay:
		monitor.score += min(1+int(tickDelay/tickInterval), maxScoreStep)
	case max(writeDelay, readDelay) > maxDelay:
		monitor.score++
	default:
		monitor.score = max(0, monitor.score-1)
	}
	if monitor.score >= slowScore {
		monitor.score, monitor.lateUntilTick = slowScore, s.tickCount+slowHoldTicks
		maxWriteDelay := max(maxDelay, SlowDelayFactor*time.Duration(monitor.peerWriteDuration.Load()))
		maxTickDelay := max(maxDelay, SlowDelayFactor*time.Duration(monitor.peerTickDelay.Load()))
		if writeDelay > maxWriteDelay || tickDelay > maxTickDelay || readDelay > maxDelay {
			monitor.slowUntilTick = monitor.lateUntilTick
		}
	}
	monitor.isLate.Store(s.tickCount < monitor.lateUntilTick)
	isSlow := s.tickCount < monitor.slowUntilTick
	if wasSlow := monitor.isSlow.Swap(isSlow); isSlow && !wasSlow {
		s.config.Logger.Warn("this node is slow, and gives up its leaderships; check its disk and its CPU load",
			"log_write_duration", writeDelay, "read_duration", readDelay, "tick_delay", max(0, tickDelay))
	} else if wasSlow && !isSlow {
		s.config.Logger.Info("this node is no longer slow")
	}
	if isSlow {
		s.shedLeaderships()
	}
}

// shedLeaderships starts the transfer of every range that is written, and of a tick's share of the others.
func (s *Store) shedLeaderships() {
	startedCount := 0
	for _, r := range s.directory.byStartKey.Values() {
		if s.checkIdleLeader(r) != nil || !r.isActive && startedCount >= maxCampaignsPerTick {
			continue
		}
		if successor := s.chooseSuccessor(r); successor != 0 {
			startedCount++
			// The next tick repeats a transfer that fails.
			s.shedLeadership(r, successor)
		}
	}
}

func (s *Store) shedLeadership(r *replica, successor kv.NodeID) {
	transfer, unfreeze, hasStoredLocks := s.makeTransfer(successor), func() {}, false
	if holder, isHolder := s.config.Application.(LockHolder); isHolder && r.isActive {
		unfreeze, hasStoredLocks = holder.StoreLocks(r.rangeID)
	}
	previousLastIndex := r.log.GetLastIndex()
	if hasStoredLocks {
		s.acceptCommands(r.leadership)
		s.proposeCommands(r)
	}
	s.runOperation(r, &operation{done: func(error) { unfreeze() }, advance: func(r *replica) (bool, error) {
		if hasStoredLocks && r.log.GetLastIndex() == previousLastIndex && r.operation.tickCount <= transferTimeoutTicks {
			return false, nil // The log does not have the entry with the locks yet.
		}
		return transfer(r)
	}})
}

// chooseSuccessor returns a random voter that has caught up and is not slow, or zero. A slow write counts at once, because disks that
// slow down together report that at different ticks.
func (s *Store) chooseSuccessor(r *replica) (successor kv.NodeID) {
	candidateCount := 0
	for _, member := range listVoters(r.descriptor) {
		if member.ReplicaID == r.id {
			continue
		}
		hasSlowWrite := time.Duration(s.getPeer(member.NodeID).writeTickCount)*tickInterval > maxDelay
		if !hasSlowWrite && !s.isNodeSlow(member.NodeID) && s.getFollowerStatus(r, member).IsCaughtUp {
			if candidateCount++; s.random.IntN(candidateCount) == 0 {
				successor = member.NodeID
			}
		}
	}
	return successor
}
