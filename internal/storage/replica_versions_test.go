package storage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
)

func TestRunOnMajorityCountsOnlyVotersThatSucceed(t *testing.T) {
	descriptor := &kv.RangeDescriptor{Replicas: []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: 3}, {NodeID: 4, IsLearner: true}}}
	require.NoError(t, runOnMajority(t.Context(), descriptor, func(ctx context.Context, nodeID kv.NodeID) error {
		if nodeID == 1 {
			<-ctx.Done()
			return ctx.Err()
		}
		return nil
	}), "one voter hangs")
	require.ErrorIs(t, runOnMajority(t.Context(), descriptor, func(_ context.Context, nodeID kv.NodeID) error {
		if nodeID <= 2 {
			return errOldDisk
		}
		return nil
	}), errOldDisk)
}
