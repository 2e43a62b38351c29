package replica

import (
	"time"

	"github.com/baltra/baltradb/internal/invariants"
)

// A round is the commands that a node proposes in one iteration of its loop. They share two syncs, two messages and their wake-ups,
// which cost more than the commands themselves. So a busy node holds new commands until its last round is committed.
// See journal/write-cost.md.

const (
	// A node holds commands once minRoundCommandCount arrive per commit delay, and only until maxHeldCommandCount have collected.
	minRoundCommandCount, maxHeldCommandCount = 3, 16
	// maxRoundDuration bounds the delay that a slow range causes the others.
	maxRoundDuration = 10 * time.Millisecond
	// roundSmoothingDivisor is the inverse weight of the last round in the means.
	roundSmoothingDivisor = 8
)

// proposalRound describes the last round. It belongs to the loop.
type proposalRound struct {
	// leadership has proposed the round's last entry, at lastIndex. It is nil unless the round holds commands.
	leadership          *leadership
	lastIndex           uint64
	startTime, deadline time.Duration
	// commandCount counts the commands since the last startRound.
	commandCount int
	// meanInterval and meanCommandCount are those of the recent rounds.
	meanInterval     time.Duration
	meanCommandCount float64
}

// holdsCommandsLocked reports whether a later iteration of the loop will take the submitted commands.
func (i *inbox) holdsCommandsLocked() bool {
	return i.isLogWriting || i.isRoundOpen && !i.hasDueCommands
}

func (i *inbox) countCommandLocked(command *Command) {
	i.submittedCount++
	i.hasDueCommands = i.hasDueCommands || !command.MayWait || i.submittedCount >= maxHeldCommandCount || len(command.Batch) > maxSmallCommandBytes
}

// startRound follows the handleReady of each range that has proposed commands.
func (s *Store) startRound() {
	round := &s.applier.round
	if round.commandCount == 0 {
		return
	}
	now, delay := s.config.Clock.Now(), &s.peers.commitDelay
	round.meanInterval += (min(now-round.startTime, 4*maxRoundDuration) - round.meanInterval) / roundSmoothingDivisor
	round.meanCommandCount += (float64(round.commandCount) - round.meanCommandCount) / roundSmoothingDivisor
	round.startTime, round.deadline, round.commandCount = now, now+delay.GetTimeout(minCommitTimeout, maxRoundDuration), 0
	round.lastIndex = round.leadership.replica.log.GetLastIndex()
	minCount := invariants.VaryValue("minRoundCommandCount", minRoundCommandCount, 0)
	if round.meanCommandCount*float64(delay.GetMean()) < float64(minCount)*float64(round.meanInterval) {
		round.leadership = nil
	}
	s.inbox.mutex.Lock()
	s.inbox.isRoundOpen = round.leadership != nil
	s.inbox.hasEvents = s.inbox.hasEvents || len(s.inbox.proposers) > 0 && !s.inbox.holdsCommandsLocked()
	s.inbox.mutex.Unlock()
}

// finishRound accepts the held commands once the round is committed or overdue.
func (s *Store) finishRound() {
	round := &s.applier.round
	if last := round.leadership; last == nil || round.commandCount > 0 ||
		!last.isStopped && last.replica.log.GetHardState().Commit < round.lastIndex && s.config.Clock.Now() < round.deadline {
		return
	}
	s.inbox.mutex.Lock()
	round.leadership, s.inbox.isRoundOpen = nil, false
	acceptedCount := len(s.events.proposers)
	if !s.inbox.holdsCommandsLocked() {
		s.takeProposersLocked()
	}
	s.inbox.mutex.Unlock()
	for _, proposer := range s.events.proposers[acceptedCount:] {
		s.acceptCommands(proposer)
	}
}

func (s *Store) takeProposersLocked() {
	inbox := &s.inbox
	s.events.proposers = append(s.events.proposers, inbox.proposers...)
	clear(inbox.proposers)
	inbox.proposers, inbox.submittedCount, inbox.hasDueCommands = inbox.proposers[:0], 0, false
}
