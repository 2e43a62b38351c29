package replica

// commitStallTicks exceeds two log writes of maxRequiredStallTicks, the leader's and a follower's.
const commitStallTicks = 2*maxRequiredStallTicks + 10

// commitStall is the time for which a leader's commands have waited at one commit index.
type commitStall struct {
	commitIndex uint64
	tickCount   int
}

// tickCommitStall ends a leadership whose followers answer heartbeats but acknowledge no entry, as while the only live one receives
// a snapshot. Requests then fail as they do without a leader. r stays Raft's leader, because a new term would restart the snapshot.
func (s *Store) tickCommitStall(r *replica) {
	if !r.leadership.hasCommands() {
		r.commitStall = commitStall{}
		return
	}
	if commitIndex := r.rawNode.BasicStatus().GetCommit(); commitIndex != r.commitStall.commitIndex || commitIndex >= r.log.GetLastIndex() {
		r.commitStall = commitStall{commitIndex: commitIndex}
	} else if r.commitStall.tickCount++; r.commitStall.tickCount > commitStallTicks {
		s.config.Logger.Warn("no majority acknowledges the entries of a range, so its leader refuses requests until one does",
			"range_id", r.rangeID, "stall_duration", commitStallTicks*tickInterval)
		r.abandonedEntryCount = len(r.leadership.entrySizes)
		s.stopLeadership(r)
	}
}
