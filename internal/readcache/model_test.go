package readcache_test

import (
	"slices"
	"testing"
)

// The model explores every interleaving of one database's two leaderships, one copy and two reads. A message is delayed by
// postponing the step that receives it, and a node is paused in the same way. A content is the set of the commits in it.

const modelCommitCount = 2

// rule is a part of the protocol that a mutant omits.
type rule string

const (
	ruleVoter       rule = "a voter confirms the leadership"
	ruleSeal        rule = "a leadership that ends within its term names no voter"
	ruleClosedRound rule = "no read joins a round that has been sent"
	ruleIntents     rule = "intents make the stream unavailable"
	ruleGap         rule = "a dropped event ends the stream for its readers"
	ruleStreamID    rule = "a position is valid only in its own stream"
	ruleEviction    rule = "the eviction of a database ends its stream"
	ruleIncarnation rule = "a deletion or restore ends the stream"
	ruleSchema      rule = "a read needs the schema that it was planned with"
	ruleReplyOrder  rule = "an overtaken reply is ignored"
	ruleMinVersion  rule = "a read needs the version that its round has checked"
)

type content uint8

// snapshot.version is the highest applied version. Commit i has version i+1, and a deletion or restore the next one.
type snapshot struct {
	commits                content
	version, schemaVersion uint8
	isReplaced             bool
}

type modelLeader struct {
	applied snapshot
	// intents are the commits with unresolved chunks, and isPartlyResolved is set between two chunks of a staged commit.
	intents, decided           content
	isPartlyResolved, isSealed bool
	// The stream has the commits in published, but has dropped those in dropped. A position is the set of the events before it.
	streamID           uint8
	published, dropped content
	isStreamDetached   bool
}

type modelCopy struct {
	snapshot
	streamID uint8
	position content
}

type readPhase uint8

const (
	phaseIdle readPhase = iota
	phaseSent
	phaseAnswered
	phaseJoined
	phaseWoken
	phaseDone
)

type modelRead struct {
	phase readPhase
	// required is what had been acknowledged when the read began.
	required    snapshot
	leaderIndex uint8
	isConfirmed bool
	// request has the position that was sent. reply.commits are the events after it.
	request modelCopy
	reply   snapshot
}

type modelState struct {
	leaders                                          [2]modelLeader
	leaderIndex, commitCount, streamCount, loadCount uint8
	hasNewTerm                                       bool
	acknowledged                                     snapshot
	cached                                           modelCopy
	reads                                            [2]modelRead
	isViolated                                       bool
}

type explorer struct {
	omitted   rule
	visited   map[modelState]struct{}
	pending   []modelState
	readCount int
}

func (e *explorer) applies(candidate rule) bool { return candidate != e.omitted }

func (e *explorer) addStep(s modelState, step func(*modelState)) {
	step(&s)
	if _, isVisited := e.visited[s]; !isVisited {
		e.visited[s], e.pending = struct{}{}, append(e.pending, s)
	}
}

func (e *explorer) addLeaderSteps(s modelState) {
	addStep := func(isEnabled bool, step func(*modelState, *modelLeader)) {
		if isEnabled {
			e.addStep(s, func(s *modelState) {
				l := &s.leaders[s.leaderIndex]
				step(s, l)
				s.acknowledged = l.applied
				s.acknowledged.commits |= l.decided
			})
		}
	}
	applyCommit := func(l *modelLeader, commit content) {
		l.applied.commits |= commit
		if l.streamID != 0 && !l.isStreamDetached {
			l.published |= commit
		}
	}
	current, commit := s.leaders[s.leaderIndex], content(1)<<s.commitCount
	canCommit := s.commitCount < modelCommitCount && !current.applied.isReplaced
	for _, isDDL := range []bool{false, true} {
		addStep(canCommit && (!isDDL || s.commitCount == 0), func(s *modelState, l *modelLeader) {
			s.commitCount++
			applyCommit(l, commit)
			l.applied.version = s.commitCount
			if isDDL {
				l.applied.schemaVersion = s.commitCount
			}
		})
	}
	// The first commit may have two phases. The second can then overtake it.
	addStep(canCommit && s.commitCount == 0, func(s *modelState, l *modelLeader) { l.intents, s.commitCount = commit, 1 })
	addStep(current.intents != current.decided, func(_ *modelState, l *modelLeader) { l.intents = 0 })
	addStep(current.intents != current.decided, func(_ *modelState, l *modelLeader) {
		l.decided, l.applied.version = l.intents, max(l.applied.version, 1)
	})
	addStep(current.decided != 0, func(_ *modelState, l *modelLeader) {
		if l.isPartlyResolved = !l.isPartlyResolved; !l.isPartlyResolved {
			applyCommit(l, l.decided)
			l.intents, l.decided = 0, 0
		}
	})
	addStep(canCommit && s.commitCount == 0, func(_ *modelState, l *modelLeader) {
		l.applied.isReplaced = true
		if e.applies(ruleIncarnation) {
			l.streamID = 0
		}
	})
	addStep(current.dropped != current.published, func(_ *modelState, l *modelLeader) { l.dropped = l.published })
	addStep(current.streamID != 0, func(_ *modelState, l *modelLeader) {
		if l.isStreamDetached = !e.applies(ruleEviction); !l.isStreamDetached {
			l.streamID, l.published, l.dropped = 0, 0, 0
		}
	})
	// A failover leaves the old leader unaware. A split or a merge keeps the term, so only the old leader knows.
	for _, isFailover := range []bool{false, true} {
		addStep(s.leaderIndex == 0, func(s *modelState, l *modelLeader) {
			s.leaders[1] = modelLeader{applied: l.applied, intents: l.intents, decided: l.decided, isPartlyResolved: l.isPartlyResolved}
			s.leaderIndex, s.hasNewTerm, l.isSealed = 1, isFailover, !isFailover
		})
	}
}

// addLoadSteps lets either leader start a stream, for this query node or for another.
func (e *explorer) addLoadSteps(s modelState, leaderIndex uint8) {
	if l := s.leaders[leaderIndex]; l.streamID == 0 && s.streamCount < 2 && !l.applied.isReplaced {
		e.addStep(s, func(s *modelState) { s.streamCount++; s.leaders[leaderIndex].streamID = s.streamCount })
	} else if l.streamID != 0 && s.loadCount < 2 && (l.intents == 0 || !e.applies(ruleIntents)) {
		e.addStep(s, func(s *modelState) {
			s.cached, s.loadCount = modelCopy{l.applied, l.streamID, l.published}, s.loadCount+1
		})
	}
}

func (e *explorer) isCurrent(l modelLeader, request modelCopy) bool {
	return l.streamID != 0 && (l.streamID == request.streamID || !e.applies(ruleStreamID)) && (!l.isSealed || !e.applies(ruleSeal)) &&
		(l.dropped&^request.position == 0 || !e.applies(ruleGap)) && (l.intents == 0 || !e.applies(ruleIntents))
}

// addReadSteps omits the failures of a read, after which it goes to home and changes nothing here.
func (e *explorer) addReadSteps(s modelState, index int) {
	addStep := func(isEnabled bool, step func(*modelState, *modelRead)) {
		if isEnabled {
			e.addStep(s, func(s *modelState) { step(s, &s.reads[index]) })
		}
	}
	read, first := s.reads[index], s.reads[0]
	canBegin := read.phase == phaseIdle && s.cached.streamID != 0 && (index == 0 || first.phase != phaseIdle)
	for leaderIndex := range s.leaderIndex + 1 {
		addStep(canBegin, func(s *modelState, r *modelRead) {
			*r = modelRead{phase: phaseSent, required: s.acknowledged, leaderIndex: leaderIndex}
			r.request.streamID, r.request.position = s.cached.streamID, s.cached.position
			// A voter is most likely to confirm at once.
			r.isConfirmed = leaderIndex == s.leaderIndex || !s.hasNewTerm || !e.applies(ruleVoter)
		})
	}
	addStep(canBegin && first.phase == phaseAnswered && !e.applies(ruleClosedRound), func(s *modelState, r *modelRead) {
		*r = modelRead{phase: phaseJoined, required: s.acknowledged}
	})
	l := s.leaders[read.leaderIndex]
	addStep(read.phase == phaseSent && read.isConfirmed && e.isCurrent(l, read.request), func(_ *modelState, r *modelRead) {
		r.phase, r.reply = phaseAnswered, snapshot{commits: l.published &^ l.dropped &^ r.request.position, version: l.applied.version, schemaVersion: l.applied.schemaVersion}
	})
	addStep(read.phase == phaseAnswered, func(s *modelState, r *modelRead) {
		end, c := r.request.position|r.reply.commits, &s.cached
		if c.streamID == r.request.streamID && (c.position&^end == 0 || !e.applies(ruleReplyOrder)) {
			if end != c.position || r.reply.version > c.version {
				c.version, c.schemaVersion = r.reply.version, r.reply.schemaVersion
			}
			c.commits, c.position = c.commits|r.reply.commits, end
		}
		*r = modelRead{phase: phaseWoken, required: r.required, reply: snapshot{version: r.reply.version}}
		if joined := &s.reads[1]; joined.phase == phaseJoined {
			joined.phase, joined.reply = phaseWoken, r.reply
		}
	})
	addStep(read.phase == phaseWoken && (s.cached.version >= read.reply.version || !e.applies(ruleMinVersion)), func(s *modelState, r *modelRead) {
		served := s.cached.snapshot
		if !e.applies(ruleSchema) {
			served.schemaVersion = 0
		}
		// The transaction may continue at home with this snapshot, so it must be exact, whatever happens to undecided commits.
		expected := (s.acknowledged.commits | s.leaders[s.leaderIndex].intents) & (1<<served.version - 1)
		s.isViolated = served.commits != expected || r.required.commits&^served.commits != 0 || served.schemaVersion < r.required.schemaVersion || r.required.isReplaced
		*r = modelRead{phase: phaseDone}
		e.readCount++
	})
}

func (e *explorer) findViolation() bool {
	e.visited, e.pending = map[modelState]struct{}{}, []modelState{{}}
	for len(e.pending) > 0 {
		level := e.pending
		if slices.ContainsFunc(level, func(s modelState) bool { return s.isViolated }) {
			return true
		}
		e.pending = nil
		for _, s := range level {
			e.addLeaderSteps(s)
			for leaderIndex := range s.leaderIndex + 1 {
				e.addLoadSteps(s, leaderIndex)
			}
			for index := range s.reads {
				e.addReadSteps(s, index)
			}
		}
	}
	return false
}

func TestModelServesOnlyCurrentSnapshots(t *testing.T) {
	var e explorer
	if e.findViolation() || e.readCount == 0 {
		t.Errorf("the model has a stale or inexact read, or none at all: readCount = %d", e.readCount)
	}
	t.Logf("%d states, %d reads", len(e.visited), e.readCount)
}

func TestModelNeedsEveryRule(t *testing.T) {
	for _, omitted := range []rule{
		ruleVoter, ruleSeal, ruleClosedRound, ruleIntents, ruleGap, ruleStreamID, ruleEviction, ruleIncarnation, ruleSchema, ruleReplyOrder, ruleMinVersion,
	} {
		if e := (explorer{omitted: omitted}); !e.findViolation() {
			t.Errorf("the model has no violation without the rule %q", omitted)
		}
	}
}
