package storage

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestConcurrentAllocatorsReturnDistinctIDs(t *testing.T) {
	const allocatorCount, idCount = 16, 40
	system := storagetest.NewCluster(t).OpenSystemDatabase()
	var mutex sync.Mutex
	nodeIDs, rangeIDs := map[kv.NodeID]bool{founderNodeID: true}, map[kv.RangeID]bool{systemRangeID: true, firstRangeID: true}
	var group errgroup.Group
	for range allocatorCount {
		group.Go(func() error {
			local := &allocator{system: system}
			for range idCount {
				nodeID, err := local.allocateNodeID(t.Context())
				if err != nil {
					return err
				}
				rangeID, err := local.allocateRangeID(t.Context())
				if err != nil {
					return err
				}
				mutex.Lock()
				nodeIDs[nodeID], rangeIDs[rangeID] = true, true
				mutex.Unlock()
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Len(t, nodeIDs, 1+allocatorCount*idCount)
	require.Len(t, rangeIDs, 2+allocatorCount*idCount)
}
