package replica

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// Heartbeats report the disk version, so they are more frequent while it changes.
	heartbeatIntervalTicks, idleHeartbeatIntervalTicks = 3, 5
	// peerRetentionTicks is how long a silent node that shares no range is remembered.
	peerRetentionTicks = int(time.Hour / tickInterval)
	// maxBatchHeaderLength covers the message type, two disk versions, two tick counts and five flags.
	maxBatchHeaderLength = 1 + 8*binary.MaxVarintLen64 + 5
)

// peer is another node. Its timeouts count ticks, so a pause of this node expires nobody.
type peer struct {
	nodeID kv.NodeID
	// sharesRange is this node's view, and expectsHeartbeats the peer's.
	sharesRange, expectsHeartbeats bool
	liveness
	load                               []byte
	isCongested, isSlow, hasLostWrites bool
	link                               linkQuality
	// writeTickCount is the peer's getWriteTickCount.
	writeTickCount int
	// These are the last ticks at which a follower on the peer had advanced, and had been stalled for brokenLinkTicks.
	lastAdvanceTick, lastStallTick int
	// heartbeatCount is the number of heartbeats sent to the peer.
	heartbeatCount uint64

	// diskVersion is the latest that the peer has reported after verifying its disk against the previous one.
	diskVersion diskVersion
	// hasVerifiedDisk means that this node has compared its own disk with the disk version that the peer remembers.
	hasVerifiedDisk bool
	// isDiskVersionObserved means that the peer has sent diskVersion since this node's start, while it served.
	isDiskVersionObserved bool
	// replacement is the strongest evidence that ReportReplacement has received.
	replacement Replacement
	logReport

	outbox
}

type peerTable struct {
	byID btree.Map[kv.NodeID, *peer]
	// unsent holds the peers whose outbox is not empty. A timer runs the loop for those that wait.
	unsent        []*peer
	timer         clock.Timer
	timerDeadline time.Duration
	// commitDelay is the time from a proposal to its commit.
	commitDelay clock.DelayEstimator
	// isMembershipStale means that a descriptor has changed since sharesRange was computed.
	isMembershipStale bool
	statuses          atomic.Pointer[[]PeerStatus]
	followerOrder     atomic.Pointer[[]kv.NodeID]
	// heartbeatTick and heartbeatDiskVersion are those of the last periodic heartbeat.
	heartbeatTick        int
	heartbeatDiskVersion diskVersion
}

// batchHeader starts every batch, so every batch is also a heartbeat.
type batchHeader struct {
	sender diskVersion
	// receiver is what the sender remembers of the receiver.
	receiver diskVersion
	// silentTickCount is the time since the sender last heard the receiver.
	silentTickCount                                                             int
	writeTickCount                                                              int
	hasVerifiedDisk, isServing, sharesRange, isCongested, isSlow, hasLostWrites bool
	// isReceiverObserved is peer.isDiskVersionObserved.
	isReceiverObserved bool
}

func (s *Store) appendBatchHeader(buffer []byte, to *peer) []byte {
	buffer = to.diskVersion.append(s.getDiskVersion().append(buffer))
	buffer = codec.AppendUint(codec.AppendUint(buffer, s.getSilentTickCount(to)), s.getWriteTickCount())
	for _, flag := range [...]bool{to.hasVerifiedDisk, s.isServing.Load(), to.sharesRange, s.isLocallyCongested(), s.IsSlow(), s.hasLostWrites(), to.isDiskVersionObserved} {
		buffer = codec.AppendBool(buffer, flag)
	}
	return buffer
}

func readBatchHeader(decoder *codec.Decoder) batchHeader {
	return batchHeader{
		sender: readDiskVersion(decoder), receiver: readDiskVersion(decoder),
		silentTickCount: int(decoder.ReadUint()), writeTickCount: int(min(decoder.ReadUint(), stallTicks)),
		hasVerifiedDisk: decoder.ReadBool(), isServing: decoder.ReadBool(),
		sharesRange: decoder.ReadBool(), isCongested: decoder.ReadBool(), isSlow: decoder.ReadBool(), hasLostWrites: decoder.ReadBool(),
		isReceiverObserved: decoder.ReadBool(),
	}
}

// ListPeers returns the nodes that share a range with this one.
func (s *Store) ListPeers() []PeerStatus {
	if statuses := s.peers.statuses.Load(); statuses != nil {
		return slices.Clone(*statuses)
	}
	return nil
}

func (s *Store) getPeer(nodeID kv.NodeID) *peer {
	found, exists := s.peers.byID.Get(nodeID)
	if !exists {
		found = &peer{nodeID: nodeID, liveness: liveness{lastHeardTick: s.tickCount, downTick: s.tickCount}}
		s.peers.byID.Set(nodeID, found)
	}
	return found
}

func (s *Store) sendHeartbeats(messageType byte) {
	var load []byte
	if s.config.GetLoad != nil {
		load = s.config.GetLoad()
	}
	for _, to := range s.peers.byID.Values() {
		if to.sharesRange || to.expectsHeartbeats {
			to.heartbeatCount++
			stamp := heartbeatStamp{sequence: to.heartbeatCount, sendTime: s.config.Clock.Now()}
			s.sendAlone(to, messageType, UrgentClass, loadRecord, append(stamp.append(nil), load...))
		}
	}
}

// acceptHeader updates a peer's liveness and disk version, and reports whether the batch comes from its current start, and
// whether that is live.
func (s *Store) acceptHeader(from *peer, header batchHeader) (isAccepted, isLive bool) {
	if !s.checkError(s.checkRememberedVersion(header.receiver, from.nodeID)) {
		return false, false
	}
	isNewBoot := header.sender.bootID != from.diskVersion.bootID
	if !isNewBoot && s.tickCount < from.ignoredUntilTick {
		return false, false
	}
	if header.isReceiverObserved {
		s.bootRecords.recordConfirmation(header.receiver)
	}
	isFirstContact, wasSilent := !from.hasVerifiedDisk, s.getSilentTickCount(from) > livenessTimeoutTicks
	from.hasVerifiedDisk, from.expectsHeartbeats = true, header.sharesRange
	if isNewBoot && header.sender.getStartOrder() > from.diskVersion.getStartOrder() {
		s.setPeerLiveness(from, false)
		from.outageCount, from.ignoredUntilTick, from.link = 0, 0, linkQuality{}
	}
	isAccepted = s.updateDiskVersion(from, header)
	if isAccepted {
		from.lastHeardTick, from.isCongested, from.isSlow = s.tickCount, header.isCongested, header.isSlow
		from.writeTickCount, from.hasLostWrites = header.writeTickCount, header.hasLostWrites
	}
	if isFirstContact {
		s.queryLogs(from)
	} else if !header.hasVerifiedDisk || isAccepted && wasSilent {
		s.sendAlone(from, batchMessage, UrgentClass, probeRecord, nil)
	} else if isAccepted && header.silentTickCount >= probeTicks {
		s.sendProbe(from)
	}
	// A peer that does not hear this node cannot lead it, and its messages would only delay an election.
	isLive = header.isServing && header.silentTickCount <= livenessTimeoutTicks
	if isAccepted {
		s.setPeerLiveness(from, isLive)
	}
	return isAccepted, isLive
}

func (s *Store) tickPeers() {
	if s.peers.isMembershipStale {
		s.findSharingPeers()
	}
	var statuses []PeerStatus
	isCongested := false
	for _, other := range s.peers.byID.Values() {
		s.tickLiveness(other)
		if other.sharesRange {
			isCongested = isCongested || other.isLive && other.isCongested
			status := PeerStatus{NodeID: other.nodeID, IsLive: other.isReportedLive, IsLossy: other.link.isLossy || s.isLosingAppends(other), Load: other.load}
			if !status.IsLive {
				status.DownFor = time.Duration(s.tickCount-other.downTick) * tickInterval
			}
			statuses = append(statuses, status)
		} else if s.getSilentTickCount(other) > peerRetentionTicks {
			s.peers.byID.Delete(other.nodeID)
			s.confirmer.removePeer(other.nodeID)
		}
	}
	s.peers.statuses.Store(&statuses)
	s.isPeerCongested.Store(isCongested)
	if !s.bootRecords.isVerified {
		s.sendHeartbeats(batchMessage)
	} else if elapsedTicks, current := s.tickCount-s.peers.heartbeatTick, s.getDiskVersion(); elapsedTicks >= idleHeartbeatIntervalTicks ||
		elapsedTicks >= heartbeatIntervalTicks && current != s.peers.heartbeatDiskVersion {
		s.peers.heartbeatTick, s.peers.heartbeatDiskVersion = s.tickCount, current
		s.sendHeartbeats(heartbeatMessage)
	}
}

func (s *Store) findSharingPeers() {
	s.peers.isMembershipStale = false
	sharing := make(map[kv.NodeID]bool)
	for _, r := range s.directory.byStartKey.Values() {
		for _, member := range r.descriptor.Replicas {
			if member.NodeID != s.config.NodeID && !sharing[member.NodeID] {
				sharing[s.getPeer(member.NodeID).nodeID] = true
			}
		}
	}
	for _, other := range s.peers.byID.Values() {
		if sharing[other.nodeID] && !other.sharesRange {
			other.downTick = s.tickCount
		}
		other.sharesRange = sharing[other.nodeID]
	}
}
