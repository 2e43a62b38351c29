package kvclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateCommits offers offeredCount commits per millisecond, on 500 connections, to a queue that serves up to servedCount and
// stands still during stall. It returns the refusals, and the duration of the last commit.
func simulateCommits(offeredCount, servedCount int, baseDuration, stall time.Duration) (refusedCount int, duration time.Duration) {
	var load commitLoad
	var startTimes []time.Duration
	for now := time.Second; now < 5*time.Second; now += time.Millisecond {
		isStalled := now >= 2*time.Second && now < 2*time.Second+stall
		for count := 0; count < servedCount && !isStalled && len(startTimes) > 0 && now-startTimes[0] >= baseDuration; count++ {
			duration, startTimes = now-startTimes[0], startTimes[1:]
			load.finishCommit(duration, true)
		}
		for range min(offeredCount, 500-len(startTimes)) {
			if load.startCommit(now, true) {
				startTimes = append(startTimes, now)
			} else {
				refusedCount++
			}
		}
	}
	return refusedCount, duration
}

func TestOnlyLastingCommitOverloadIsRefused(t *testing.T) {
	refusedCount, duration := simulateCommits(6, 2, 2*time.Millisecond, 0)
	require.Positive(t, refusedCount)
	require.Less(t, duration, maxCommitDelay)
	refusedCount, _ = simulateCommits(2, 4, 200*time.Millisecond, 0)
	require.Zero(t, refusedCount, "a slow network is no overload")
	refusedCount, _ = simulateCommits(2, 4, 2*time.Millisecond, 1500*time.Millisecond)
	require.Zero(t, refusedCount, "a failover is no overload")
}
