package concurrency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

func TestCommandsForgetOnlyExpiredEpochs(t *testing.T) {
	const epochCount = 20
	s := newScript(t)
	commitAndListEpochs := func() ([]uint32, error) {
		commit := &message.Commit{Mutations: []message.Mutation{parseMutation("a:1")}}
		s.sendRequest("commit", scriptPrefix, &message.Request{Incarnation: scriptIncarnation, Body: commit})
		s.advanceClock(0)
		watermarks := mvcc.DecodeWatermarks(s.ranges[0].state)
		return watermarks.AppendEpochsAfter(nil, scriptIncarnation)
	}
	for index := range epochCount {
		epochs, err := commitAndListEpochs()
		require.NoError(t, err)
		require.Len(t, epochs, index+1)
		s.server.ObserveVersionClock(mvcc.GetEpochEnd(s.server.history.Now()) + 1)
	}
	stateSize := len(s.ranges[0].state)
	s.server.RaiseHistoryFloor(epochCount - 1)
	_, err := commitAndListEpochs()
	require.ErrorIs(t, err, message.StatusTooOld)
	require.Less(t, len(s.ranges[0].state), stateSize/2)
}
