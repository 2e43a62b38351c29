package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundStartsOnePeriodAfterThePreviousOne(t *testing.T) {
	const period, startTime = maxRoundPeriod, time.Hour
	var schedule roundSchedule
	var batch taskQueue
	schedule.roundTrip.Store(int64(3 * time.Millisecond))
	require.Zero(t, schedule.getPollDelay(startTime), "an idle loop waits for input")
	schedule.held.push(new(Task))
	require.True(t, schedule.releaseIfDue(startTime, &batch), "a request after a pause does not wait")

	now, pollCount := startTime, 0
	for schedule.held.push(new(Task)); !schedule.releaseIfDue(now, &batch); pollCount++ {
		require.Less(t, pollCount, 2*pollsPerRound, "the loop does not sleep")
		schedule.lastPollTime = now
		now += schedule.getPollDelay(now)
		schedule.held.push(new(Task))
	}
	require.InDelta(t, startTime+period, now, float64(minSleepTime))
	require.Equal(t, pollsPerRound, pollCount)
	require.Equal(t, 2+pollCount, batch.getLength())
	require.False(t, schedule.releaseIfDue(now+period, &batch), "an empty round does not delay the next request")
}

func TestRoundsDoNotHoldDependentRequests(t *testing.T) {
	const period, replyTime = maxRoundPeriod, time.Hour
	require.True(t, (&Task{replyTime: replyTime, resumeTime: replyTime + period}).waitsForRounds(period))
	require.False(t, (&Task{replyTime: replyTime, resumeTime: replyTime + period/2}).waitsForRounds(period))
}
