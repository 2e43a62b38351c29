package advisory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestTransactionIDsAreUniqueWhateverTheClocksShow(t *testing.T) {
	database, startTime := storagetest.NewCluster(t).AddDatabase("test"), time.Now()
	var allocators [3]IDAllocator
	var lastIDs [len(allocators)]int64
	isIssued := map[int64]bool{}
	for _, offset := range []time.Duration{0, 0, -time.Hour, tagLeaseDuration, time.Hour, time.Hour, 0} {
		for index := range allocators {
			allocator, now := &allocators[index], startTime.Add(offset)
			if index == 0 && offset == 0 {
				// A node that restarts forgets its lease.
				*allocator, lastIDs[index] = IDAllocator{}, 0
			}
			id := allocator.TryAllocate(now)
			if id == 0 {
				require.NoError(t, allocator.Renew(t.Context(), database, nil, now))
				id = allocator.TryAllocate(now)
			}
			require.Greater(t, id, lastIDs[index])
			require.GreaterOrEqual(t, id, types.TimestampFromTime(now)<<tagBitCount)
			require.False(t, isIssued[id])
			lastIDs[index], isIssued[id] = id, true
		}
	}
}
