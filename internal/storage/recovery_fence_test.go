package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/recovery"
)

func TestFenceFollowsTheRecoveryVersion(t *testing.T) {
	for name, test := range map[string]struct {
		state       clusterconfig.RecoveryState
		plan        *recovery.Plan
		lostVersion kv.Version
		expected    []keys.Span
	}{
		"finished":           {state: clusterconfig.RecoveryState{Version: 5, FinishedVersion: 5}},
		"unknown plan":       {state: clusterconfig.RecoveryState{Version: 5}, expected: []keys.Span{keys.DatabasesSpan}},
		"superseded plan":    {state: clusterconfig.RecoveryState{Version: 5}, plan: &recovery.Plan{Version: 4}, expected: []keys.Span{keys.DatabasesSpan}},
		"lost":               {lostVersion: 5, expected: []keys.Span{keys.ClusterSpan}},
		"lost and recovered": {state: clusterconfig.RecoveryState{Version: 6, FinishedVersion: 6}, lostVersion: 5},
	} {
		n, record := new(node), nodeRecord{LostVersion: test.lostVersion}
		record.Settings, record.RecoveryPlan = test.state.MakeSettings(), test.plan
		n.updateFence(&record)
		require.Equal(t, test.expected, *n.fencedSpans.Load(), name)
	}
}

func TestOnlyAPossibleSurvivorCountsAsUnreachable(t *testing.T) {
	view := &membership.View{Members: []membership.Member{{NodeID: 1, IsLive: true}, {NodeID: 2, IsReplaced: true}, {NodeID: 3, IsDraining: true}, {NodeID: 4}}}
	require.True(t, hasUnreachableMember(view, nil))
	require.False(t, hasUnreachableMember(view, []kv.NodeID{4}))
}
