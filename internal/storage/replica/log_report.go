package replica

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A starting node may have lost acknowledged entries without any peer remembering it. So it asks each peer where its logs end,
// and helps to elect no replica whose log is behind a live peer's. Of three replicas, that peer can win with this node's
// vote. A copied or remounted disk also obeys the reports of peers that have failed since. See journal/bugs/old-disk-votes.md.

// logReportIntervalTicks is how often a peer whose logs were ahead is asked again, because a leader may truncate them.
const logReportIntervalTicks = 10

type logPosition struct{ term, index uint64 }

func (p logPosition) isBehind(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

func getCandidatePosition(request *raftpb.Message) logPosition {
	return logPosition{term: request.GetLogTerm(), index: request.GetIndex()}
}

func (r *replica) getLogPosition() logPosition {
	index := r.log.GetLastIndex()
	term, _ := r.log.Term(index)
	return logPosition{term: term, index: index}
}

// reportedLog is the end of a peer's log of a range, in which this node's replica has replicaID.
type reportedLog struct {
	replicaID kv.ReplicaID
	logPosition
}

// logReport is what a peer has said about its logs since this node started.
type logReport struct {
	hasReportedLogs bool
	// aheadLogs holds the logs that this node's have not reached.
	aheadLogs map[kv.RangeID]reportedLog
}

func (s *Store) queryLogs(to *peer) { s.sendAlone(to, batchMessage, UrgentClass, logQueryRecord, nil) }

// answerLogQuery lists the ranges that this node could lead and that have a replica on the peer.
func (s *Store) answerLogQuery(to *peer) {
	var payload []byte
	for _, r := range s.directory.byStartKey.Values() {
		local, _ := r.descriptor.FindReplica(s.config.NodeID)
		if member, isMember := r.descriptor.FindReplica(to.nodeID); isMember && !local.IsLearner && !s.isSuspended(r) {
			position := r.getLogPosition()
			for _, field := range [...]uint64{uint64(r.rangeID), uint64(member.ReplicaID), r.term.Load(), position.term, position.index} {
				payload = codec.AppendUint(payload, field)
			}
		}
	}
	s.sendAlone(to, batchMessage, UrgentClass, logReportRecord, payload)
}

// handleLogReport keeps a peer's first report. A later one only lowers it, so that the logs of a busy peer are reached too.
func (s *Store) handleLogReport(from *peer, payload *codec.Decoder) {
	logs := map[kv.RangeID]reportedLog{}
	for payload.HasMore() {
		rangeID, replicaID, term := kv.RangeID(payload.ReadUint()), kv.ReplicaID(payload.ReadUint()), payload.ReadUint()
		reported := reportedLog{replicaID, logPosition{term: payload.ReadUint(), index: payload.ReadUint()}}
		switch earlier, isAhead := from.aheadLogs[rangeID]; {
		case !from.hasReportedLogs:
			logs[rangeID] = reported
			if r := s.directory.byID[rangeID]; r != nil && r.id == replicaID && r.isInitialized() {
				s.adoptTerm(r, term)
			}
		case !isAhead || earlier.replicaID != replicaID:
		case earlier.isBehind(reported.logPosition):
			logs[rangeID] = earlier
		default:
			logs[rangeID] = reported
		}
	}
	from.logReport = logReport{hasReportedLogs: true, aheadLogs: logs}
	s.updateServing()
}

// adoptTerm makes a replica refuse the leaders before a peer's term, and a vote in that term, which its disk may have lost.
func (s *Store) adoptTerm(r *replica, term uint64) {
	if term > r.term.Load() {
		r.minVoteTerm = term + 1
		s.stepRaft(r, makeRaftMessage(raftpb.MsgAppResp, r.id, r.id, term))
	}
}

// CheckObsolescence calls done with whether the local replica of a range is gone, or behind that of a peer that serves.
func (s *Store) CheckObsolescence(rangeID kv.RangeID, done func(isObsolete bool)) {
	s.postTask(func() {
		done(s.directory.byID[rangeID] == nil || slices.ContainsFunc(s.peers.byID.Values(), func(other *peer) bool {
			_, isAhead := other.aheadLogs[rangeID]
			return isAhead && other.isLive && !other.hasLostWrites
		}))
	})
}

// isElectable reports whether r may help to elect a replica, itself included, whose log ends at candidate.
func (s *Store) isElectable(r *replica, candidate logPosition) bool {
	if s.isSuspended(r) {
		return false
	}
	isElectable := true
	s.peers.byID.Scan(func(_ kv.NodeID, other *peer) bool {
		if reported, isAhead := other.aheadLogs[r.rangeID]; isAhead && (other.isLive || s.log.IsCopy() || s.bootRecords.isRemounted) {
			isElectable = reported.replicaID != r.id || !candidate.isBehind(reported.logPosition)
		} else if other.isLive && other.sharesRange && !other.hasReportedLogs {
			isElectable = false
		}
		return isElectable
	})
	return isElectable
}

// mayVote reports whether r may step a message, which it may unless that can elect a replica that lacks acknowledged entries.
func (s *Store) mayVote(r *replica, message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgPreVote:
		// Raft rejects an outdated request with its own term, which the candidate needs.
		return message.GetTerm() <= r.term.Load() || s.isElectable(r, getCandidatePosition(message))
	case raftpb.MsgVote:
		return message.GetTerm() >= r.minVoteTerm && s.isElectable(r, getCandidatePosition(message))
	case raftpb.MsgPreVoteResp:
		return message.GetReject() || s.isElectable(r, r.getLogPosition())
	}
	return true
}

func (s *Store) tickLogReports() {
	isCaughtUp := true
	for _, other := range s.peers.byID.Values() {
		maps.DeleteFunc(other.aheadLogs, func(rangeID kv.RangeID, reported reportedLog) bool {
			r := s.directory.byID[rangeID]
			return r != nil && (r.id > reported.replicaID || r.id == reported.replicaID && !r.getLogPosition().isBehind(reported.logPosition))
		})
		isCaughtUp = isCaughtUp && len(other.aheadLogs) == 0
		isDue := !other.hasReportedLogs || len(other.aheadLogs) > 0 && s.tickCount%logReportIntervalTicks == 0
		if isDue && other.hasVerifiedDisk && s.getSilentTickCount(other) <= livenessTimeoutTicks {
			s.queryLogs(other)
		}
	}
	records := &s.bootRecords
	if !isCaughtUp || !records.isVerified || records.isOld.Load() {
		return
	}
	if s.log.IsCopy() {
		s.awaitSync(syncWaiter{callback: func() {
			s.log.MarkCurrent()
			s.logWriter.checkpointSequence = 0
		}})
	}
	if records.isRemounted {
		records.isRemounted = false
		s.awaitSync(syncWaiter{callback: func() {
			s.runInBackground(func() error { return s.log.SaveMountID(records.mountID) }, func() {})
		}})
	}
}

// hasHeardEveryMajority reports whether each majority of each range that includes this node has a peer that has reported its logs.
func (s *Store) hasHeardEveryMajority() bool {
	return !slices.ContainsFunc(s.directory.byStartKey.Values(), func(r *replica) bool {
		return !s.hasHeardVoters(r.descriptor) && !s.hasHeardNewerVoters(r.descriptor)
	})
}

// hasHeardNewerVoters covers all keys of local, because the replica may still apply splits, and then vote in their right sides.
func (s *Store) hasHeardNewerVoters(local *kv.RangeDescriptor) bool {
	var heardSpans []keys.Span
	for _, newer := range s.bootRecords.newerDescriptors {
		_, isMember := newer.FindReplica(s.config.NodeID)
		isLater := newer.Generation > local.Generation && !hasRecoveryBetween(local.Generation, newer.Generation)
		if isMember && isLater && newer.Span.Overlaps(local.Span) && s.hasHeardVoters(newer) {
			heardSpans = append(heardSpans, newer.Span)
		}
	}
	return len(local.Span.Subtract(heardSpans)) == 0
}

// hasHeardVoters is hasHeardEveryMajority for one descriptor. A replaced peer is the lost minority, so only a disk that is known to be
// a copy waits for it.
func (s *Store) hasHeardVoters(descriptor *kv.RangeDescriptor) bool {
	voterCount, silentCount := 1, 0
	for _, member := range listVoters(descriptor) {
		if member.NodeID != s.config.NodeID {
			voterCount++
			other := s.getPeer(member.NodeID)
			isReplaced := other.replacement == KnownReplacement || other.replacement == PresumedReplacement && s.bootRecords.isConfirmed
			if !other.hasReportedLogs && (!isReplaced || s.log.IsCopy()) {
				silentCount++
			}
		}
	}
	if descriptor.FindOutgoingNode() != 0 {
		voterCount--
	}
	return silentCount == 0 || 2*(silentCount+1) <= voterCount
}

// findDivergence returns an index at which a leader's append contradicts an entry that r knows to be committed, or zero.
func findDivergence(r *replica, message *raftpb.Message) uint64 {
	commitIndex := r.log.GetHardState().Commit
	isDifferent := func(index, term uint64) bool {
		localTerm, err := r.log.Term(index)
		return index <= commitIndex && err == nil && localTerm != term
	}
	if isDifferent(message.GetIndex(), message.GetLogTerm()) {
		return message.GetIndex()
	}
	for _, entry := range message.Entries {
		if isDifferent(entry.GetIndex(), entry.GetTerm()) {
			return entry.GetIndex()
		}
	}
	return 0
}
