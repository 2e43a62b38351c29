package eventloop

import (
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/invariants"
)

// The requests of one round share a write to each storage node, a wake-up there, a Raft append and its syncs. A round starts one
// period after the previous one, so a request that follows a pause does not wait. See journal/request-rounds.md.
const (
	// The period is roundTripsPerPeriod times the round trip to storage, within these bounds.
	roundTripsPerPeriod            = 2.5
	minRoundPeriod, maxRoundPeriod = 400 * time.Microsecond, 2 * time.Millisecond
	// While it holds tasks, an idle loop polls pollsPerRound times per period, so that several events share a wake-up.
	pollsPerRound = 3
	// A shorter sleep than minSleepTime costs more than it saves.
	minSleepTime = 50 * time.Microsecond
)

// Rounds delays requests that no other transaction waits for, so that they are sent together.
type Rounds interface {
	// HoldsCaller reports whether the caller's next request should wait for a round.
	HoldsCaller() bool
	// WaitForRound returns when the next round starts. The requests that its callers then make share their writes.
	WaitForRound()
}

// ProcessRounds holds only attached tasks.
var ProcessRounds Rounds = processRounds{}

type processRounds struct{}

// getSimulatedRoundPeriod lets a simulation, which has no attached task, cover shared requests.
func getSimulatedRoundPeriod() time.Duration {
	return invariants.VaryValue("simulatedRoundPeriod", 0, maxRoundPeriod)
}

func (processRounds) HoldsCaller() bool {
	if t := findAttachedTask(); t != nil {
		return t.waitsForRounds(processLoop.rounds.getPeriod())
	}
	return getSimulatedRoundPeriod() > 0
}

// waitsForRounds exempts a task that has had a reply within the last period. Its requests depend on each other, as those of a join, of
// a page or of a batch job do, so rounds would limit its rate.
func (t *Task) waitsForRounds(period time.Duration) bool {
	return t.resumeTime-t.replyTime >= period
}

func (processRounds) WaitForRound() {
	if t := findAttachedTask(); t != nil {
		t.yieldIfAttached(yieldRound)
	} else if period := getSimulatedRoundPeriod(); period > 0 {
		time.Sleep(period)
	}
}

// SetRoundTrip sets the usual round trip to storage, from which the period of the rounds follows.
func SetRoundTrip(roundTrip time.Duration) { processLoop.rounds.roundTrip.Store(int64(roundTrip)) }

// roundSchedule holds the tasks of the next round. The loop's mutex guards all of it but roundTrip.
type roundSchedule struct {
	roundTrip                   atomic.Int64
	held                        taskQueue
	lastRoundTime, lastPollTime time.Duration
}

func (s *roundSchedule) getRoundTrip() time.Duration { return time.Duration(s.roundTrip.Load()) }

func (s *roundSchedule) getPeriod() time.Duration {
	return max(minRoundPeriod, min(time.Duration(float64(s.getRoundTrip())*roundTripsPerPeriod), maxRoundPeriod))
}

// releaseIfDue moves the held tasks to batch if their round is due, and reports whether it did.
func (s *roundSchedule) releaseIfDue(now time.Duration, batch *taskQueue) bool {
	if s.held.getLength() == 0 || s.lastRoundTime+s.getPeriod()-now >= minSleepTime {
		return false
	}
	s.held.moveTo(batch, s.held.getLength())
	s.lastRoundTime = now
	return true
}

// getPollDelay returns how long an idle loop sleeps before it polls. Just after a round, the next one is likely to get tasks too.
func (s *roundSchedule) getPollDelay(now time.Duration) time.Duration {
	period := s.getPeriod()
	pollTime := s.lastRoundTime + period/pollsPerRound
	if s.held.getLength() > 0 {
		pollTime = min(s.lastPollTime+period/pollsPerRound, s.lastRoundTime+period)
	}
	if pollTime-now < minSleepTime {
		return 0
	}
	return pollTime - now
}

func (l *loop) holdForRound(t *Task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rounds.held.push(t)
}

// startRoundIfDue reports whether it has added the held tasks to the batch of w.
func (l *loop) startRoundIfDue(w *worker) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rounds.releaseIfDue(w.now, &w.batch)
}
