package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/invariants"
)

func TestOnlyARollbackEndsAFailedBlock(t *testing.T) {
	for event, expected := range map[transactionEvent]transactionState{
		eventFail: stateFailedBlock, eventRestoreBlock: stateFailedBlock, eventRestoreImplicit: stateFailedBlock,
		eventRollBackToSavepoint: stateBlock, eventEnd: stateIdle,
	} {
		state := stateFailedBlock
		state.apply(event)
		require.Equal(t, expected, state, "event %d", event)
	}
}

func TestOnlyAPostponedReplayRestoresLostWrites(t *testing.T) {
	state := writesLost
	state.apply(eventStartReplay)
	require.Equal(t, writesLost, state)
	state.apply(eventPostponeReplay)
	state.apply(eventStartReplay)
	require.Equal(t, writesIntact, state)
}

func TestIrreversibleEffectForbidsRetryInEitherOrder(t *testing.T) {
	for _, events := range [][]scopeEvent{{eventOpenScope, eventForbidRetry}, {eventForbidRetry, eventOpenScope}} {
		var state scopeState
		for _, event := range events {
			state.apply(event)
		}
		require.Equal(t, scopeIrreversible, state, "events %v", events)
	}
}

func TestInvalidStatesFailAssertions(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("needs the build tag invariants or race")
	}
	require.Panics(t, func() { new(transactionState).apply(eventBeginBlock) })
	require.Panics(t, func() { new(writeState).apply(eventPostponeReplay) })
	require.Panics(t, (&Runner{retryScope: retryScope{state: scopeRetryable}}).checkInvariants)
	require.NotPanics(t, new(Runner).checkInvariants)
}
