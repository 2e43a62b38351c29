package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

func TestInterruptedFinalizationIsReportedBesideBlockingNodes(t *testing.T) {
	for _, nodeIDs := range [][]uint64{nil, {2}} {
		status := adminapi.UpgradeStatus{ActiveVersion: 4, RequiredVersion: 5, TargetVersion: 5, BlockingNodeIDs: nodeIDs}
		require.Contains(t, describeUpgradeStep(status), "interrupted, so there is no rollback")
	}
}
